//! Bringing back the packs of series that return after their links were adopted as empty chunks.
//!
//! Such a link stays empty for ever, since a lost frame may have been put again with other bytes. The
//! pack's frames go to the end of the chain, where they decide only those that are still missing.

use std::sync::{Arc, OnceLock};

use anyhow::Result;
use chunkcast_client::{Bytes, ChunkId, Client, Record, RunStage};
use chunkcast_console::block_on;
use chunkcast_series::{Error as SeriesError, PackContents, Series};
use chunkcast_tier::Returned;
use chunkcast_wire::{Chunk, Digest, RecoveryRequest, RecoveryStep};

use super::returned::leave_out;
use crate::output;

pub fn is_stand_in(chunk: &Chunk) -> bool {
    chunk.digest == Digest::of(&[]) && Series::run_of_pack(&chunk.id).is_some()
}

pub fn is_given_up(link: &Record) -> bool {
    is_stand_in(&link.chunk)
}

/// For a run that the cluster holds.
pub fn put_back(client: &Client, Returned { id, copy, servers }: &Returned) -> Result<()> {
    let (pack, chain) = (block_on(client.read_kept_copy(copy, servers))?, Chain::of(client, id)?);
    let put = |link| block_on(client.put(link, pack.clone())).map(drop).map_err(|it| it.error);
    // An earlier run of this may have ended between the link's record and its bytes.
    if let Some(link) = chain.links.iter().find(|it| it.digest == copy.digest) {
        return Ok(put(link.id.clone())?);
    }
    let Some((series, contents, missing)) = unpack_if_needed(client, id, &pack)? else {
        return Ok(());
    };
    let run = Series::run_of_pack(id).expect("only a pack is given up");
    if block_on(client.run_state(run))?.summary.stage == RunStage::Open {
        put_frames(&series, &contents)?;
    } else {
        let link = Chunk { id: chain.end(&[])?, ..copy.clone() };
        let step = RecoveryStep::AddLink(link.clone());
        block_on(client.recovery(None, RecoveryRequest::Step(step)))?;
        put(link.id)?;
    }
    output::note(format_args!("Put back {missing} frames of {id}, which has returned."));
    Ok(())
}

/// The name under which an evicted run's archive needs the pack, once it has gained the `others`.
pub fn link_in_archive(
    client: &Client,
    Returned { id, copy, servers }: &Returned,
    others: &[Returned],
) -> Result<Option<ChunkId>> {
    let needed = unpack_if_needed(client, id, &block_on(client.read_kept_copy(copy, servers))?)?;
    needed.map(|_| Chain::of(client, id)?.end(others)).transpose()
}

/// With the number of its frames that the series lacks, unless that is 0.
fn unpack_if_needed(
    client: &Client,
    id: &ChunkId,
    pack: &Bytes,
) -> Result<Option<(Series, PackContents, usize)>> {
    let run = Series::run_of_pack(id).expect("only a pack is given up");
    let series = block_on(Series::open(client, run))?;
    let Ok(contents) = series.unpack(id, pack) else {
        leave_out(id, "it does not fit the series' description");
        return Ok(None);
    };
    let numbers = Vec::from_iter(contents.frames.iter().map(|(number, _)| *number));
    let stored = block_on(series.read(contents.module, numbers))?;
    let changed = contents.frames.iter().zip(&stored).filter_map(|((number, first), now)| {
        now.as_ref().is_some_and(|now| now != first).then_some(*number)
    });
    let changed = Vec::from_iter(changed);
    if !changed.is_empty() {
        let numbers = output::list(&changed);
        output::note(format_args!(
            "These frames of {id} keep the other bytes that they were given since: {numbers}."
        ));
    }
    let missing = stored.iter().filter(|it| it.is_none()).count();
    Ok((missing > 0).then_some((series, contents, missing)))
}

/// A link's name is the stem, a dot and its number in so many digits.
struct Chain<'a> {
    stem: &'a str,
    digits: usize,
    links: Vec<Chunk>,
}

impl Chain<'_> {
    fn of<'a>(client: &Client, link: &'a ChunkId) -> Result<Chain<'a>> {
        let (stem, number) = link.as_str().rsplit_once('.').expect("it is a pack's name");
        let mut links = Vec::<Chunk>::new();
        loop {
            let page = block_on(client.list(stem, links.last().map(|it| it.id.clone())))?;
            links.extend(page.records.into_iter().map(|it| it.chunk));
            if !page.more {
                return Ok(Chain { stem, digits: number.len(), links });
            }
        }
    }

    /// The first name that is free, and that none of `others` is about to take.
    fn end(&self, others: &[Returned]) -> Result<ChunkId> {
        let Chain { stem, digits, links } = self;
        let taken = || links.iter().map(|it| &it.id).chain(others.iter().map(|it| &it.id));
        let mut names = (0..).map(|number: u64| format!("{stem}.{number:0digits$}"));
        let free = names.find(|name| taken().all(|id| id.as_str() != name));
        Ok(ChunkId::new(&free.expect("there is no last number"))?)
    }
}

fn put_frames(series: &Series, PackContents { module, frames }: &PackContents) -> Result<()> {
    let failure = Arc::new(OnceLock::new());
    let first_failure = failure.clone();
    let writer = series.writer(move |answers| match answers.result {
        Ok(_) | Err(SeriesError::Conflict(_)) => {}
        Err(error) => _ = first_failure.set(error),
    })?;
    frames.iter().try_for_each(|(number, bytes)| writer.put(*module, *number, bytes, 0))?;
    drop(writer);
    failure.get().cloned().map_or(Ok(()), |error| Err(error.into()))
}
