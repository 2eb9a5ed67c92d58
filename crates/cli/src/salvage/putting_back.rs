//! `salvage --put-back`. A file is stored only with all its parts, and a pack only where its frames are read.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, anyhow};
use chunkcast_client::{Bytes, ChunkId, Client, Error, ErrorKind, Run};
use chunkcast_files::{
    FileInfo, Files, InParts, Part, folder_of, is_internal, is_undecided, resume_after,
};
use chunkcast_series::core::Layout;
use chunkcast_series::{Error as SeriesError, Series};
use chunkcast_wire::{Digest, MAX_CHUNK_BYTES, chain_and_link, links_before};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::saved::{self, LIST_FILE, Listed, Mark};
use crate::connection::run_tasks;
use crate::exit::{bad_input, code};
use crate::folders::lock;
use crate::output;

const PUTS_AT_ONCE: usize = 8;
const PARTS_AT_ONCE: usize = 4;

/// Which copies are put back, and under what names.
pub struct Choice {
    prefix: String,
    new_prefix: Option<String>,
    marks: &'static [Mark],
}

/// In the order in which they are put back. A pack needs its series' description.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    File,
    Pack,
    Hidden,
}

/// The copy cannot be put back until more is. The others can.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0} in none of these folders, and cannot be read from the cluster; name the other disks' too"
)]
struct Lack(&'static str);

struct PuttingBack<'a> {
    files: Files,
    folders: &'a [PathBuf],
    choice: Choice,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    stored: u64,
    refused: Vec<(ChunkId, anyhow::Error)>,
    files_in_parts: HashSet<ChunkId>,
    /// The hidden chunks that those have taken from the folders.
    used: HashSet<ChunkId>,
    unused: u64,
}

impl Choice {
    pub fn new(prefix: String, new_prefix: Option<String>, unmarked: bool) -> Result<Choice> {
        let is_folder = |it: &str| it.is_empty() || it.ends_with('/');
        if new_prefix.as_deref().is_some_and(|it| is_folder(it) != is_folder(&prefix)) {
            return Err(bad_input("end both --prefix and --as with a slash, or neither"));
        }
        let marks = &Mark::ALL[..if unmarked { 3 } else { 2 }];
        Ok(Choice { new_prefix: new_prefix.filter(|it| *it != prefix), prefix, marks })
    }

    /// A hidden chunk's name does not tell whose it is, so all those beside the prefix are taken.
    fn takes(&self, id: &ChunkId) -> bool {
        let beside = &self.prefix[..self.prefix.rfind('/').map_or(0, |slash| slash + 1)];
        id.as_str().starts_with(&self.prefix) || is_internal(id) && folder_of(id) == beside
    }

    fn name_for(&self, id: &ChunkId) -> Result<ChunkId> {
        match self.new_prefix.as_ref().zip(id.as_str().strip_prefix(&self.prefix)) {
            Some((new, rest)) => Ok(ChunkId::new(&format!("{new}{rest}"))?),
            None => Ok(id.clone()),
        }
    }
}

impl Kind {
    fn of(id: &ChunkId) -> Kind {
        match (is_internal(id), chain_and_link(id.as_str())) {
            (true, _) => Kind::Hidden,
            (false, Some(_)) => Kind::Pack,
            (false, None) => Kind::File,
        }
    }
}

pub fn put_back(client: &Client, folders: &[PathBuf], choice: Choice, json: bool) -> Result<()> {
    folders.iter().try_for_each(|it| saved::intact_copies(&it.join(LIST_FILE)).map(drop))?;
    let (files, tally) = (Files::new(client.clone()), Mutex::default());
    let putting = PuttingBack { files, folders, choice, tally };
    run_tasks(async {
        putting.put_all(Kind::File).await?;
        if putting.choice.new_prefix.is_some() {
            putting.rename_files_of_the_cluster().await?;
        }
        putting.put_all(Kind::Pack).await?;
        putting.put_all(Kind::Hidden).await
    })?;
    let Tally { stored, refused, unused, .. } = std::mem::take(&mut *lock(&putting.tally));
    if json {
        let refused = refused.iter().map(|(id, why)| json!({ "id": id, "why": why.to_string() }));
        output::json(&json!({ "stored": stored, "refused": Vec::from_iter(refused) }))?;
    } else {
        refused.iter().try_for_each(|(id, why)| output::line(format_args!("{id}: {why}")))?;
    }
    output::note(format_args!("The cluster has {}.", output::count(stored, "salvaged chunk")));
    if unused > 0 {
        output::note(format_args!(
            "Left out: {}, such as S3's metadata and the parts of files that neither these folders \
             nor the cluster name.",
            output::count(unused, "hidden chunk")
        ));
    }
    if refused.iter().any(|(_, why)| code(why) == ErrorKind::Sealed) {
        output::note("A closed run takes no new ID. Name a new one: --prefix RUN/ --as NEW/");
    }
    // A run that was retired since is meant to be gone.
    let is_renamed = putting.choice.new_prefix.is_some();
    match refused.into_iter().find(|(_, why)| is_renamed || code(why) != ErrorKind::Retired) {
        None => Ok(()),
        Some((id, why)) => Err(why.context(format!("the IDs listed were not put back, like {id}"))),
    }
}

fn lack(what: &'static str) -> anyhow::Error {
    anyhow!(Error::Unavailable).context(Lack(what))
}

fn chain_of(copy: &Listed) -> Option<&str> {
    chain_and_link(copy.id.as_str()).map(|(chain, _)| chain)
}

impl PuttingBack<'_> {
    fn client(&self) -> &Client {
        self.files.client()
    }

    fn chosen(&self, folder: &Path, kind: Kind) -> Result<impl Iterator<Item = Result<Listed>>> {
        let is_chosen = move |it: &Listed| Kind::of(&it.id) == kind && self.choice.takes(&it.id);
        let copies = saved::intact_copies(&folder.join(LIST_FILE))?;
        Ok(copies.filter(move |it| it.as_ref().map_or(true, is_chosen)))
    }

    /// The packs of one chain go one after another, since the first that has a frame decides it.
    async fn put_all(&self, kind: Kind) -> Result<()> {
        for &mark in self.choice.marks {
            for folder in self.folders {
                let copies = self.chosen(folder, kind)?;
                let copies = copies.filter(|it| it.as_ref().map_or(true, |it| it.mark() == mark));
                let mut copies = copies.peekable();
                let next_turn = || {
                    Some(copies.next()?.and_then(|first| {
                        let chain = chain_of(&first).map(str::to_owned);
                        let is_next = |it: &Result<Listed>| {
                            chain.is_some()
                                && it.as_ref().is_ok_and(|it| chain_of(it) == chain.as_deref())
                        };
                        let rest = std::iter::from_fn(|| copies.next_if(is_next));
                        [Ok(first)].into_iter().chain(rest).collect::<Result<Vec<_>>>()
                    }))
                };
                let put = |turn: Vec<Listed>| async move {
                    for copy in turn {
                        self.put_copy(folder, &copy, kind).await?;
                    }
                    Ok(())
                };
                let turns = stream::iter(std::iter::from_fn(next_turn));
                turns.try_for_each_concurrent(PUTS_AT_ONCE, put).await?;
            }
        }
        Ok(())
    }

    async fn put_copy(&self, folder: &Path, copy: &Listed, kind: Kind) -> Result<()> {
        if kind == Kind::Hidden {
            let tally = &mut *lock(&self.tally);
            if tally.used.contains(&copy.id) {
                return Ok(());
            } else if self.choice.new_prefix.is_some() {
                tally.unused += u64::from(copy.id.as_str().starts_with(&self.choice.prefix));
                return Ok(());
            }
        }
        let bytes = copy.read(folder)?;
        let put = async {
            let name = self.choice.name_for(&copy.id)?;
            match Kind::of(&name) {
                Kind::Pack => self.put_pack(&copy.id, name, bytes).await,
                _ => self.put_whole(&copy.id, name, bytes).await,
            }
        };
        self.note(&copy.id, put.await)
    }

    /// Only what would stop the others too is an error.
    fn note(&self, id: &ChunkId, outcome: Result<()>) -> Result<()> {
        let tally = &mut *lock(&self.tally);
        let Err(why) = outcome else {
            tally.stored += 1;
            return Ok(());
        };
        let kind = code(&why);
        if !why.is::<Lack>() && ErrorKind::TRANSIENT.contains(&kind) || kind == ErrorKind::Denied {
            return Err(why.context(format!("cannot put {id}; this can be repeated")));
        }
        tally.refused.push((id.clone(), why));
        Ok(())
    }

    /// Stores under `name` what the chunk `id` with these bytes stands for.
    async fn put_whole(&self, id: &ChunkId, name: ChunkId, bytes: Bytes) -> Result<()> {
        let Some(file) = InParts::decode(id, &bytes) else {
            return Ok(self.client().put(name, bytes).await.map(drop).map_err(|it| it.error)?);
        };
        lock(&self.tally).files_in_parts.insert(id.clone());
        let parts = self.parts_of(&file).await?;
        let put = |part: &Part| {
            let (file, name, digest) = (&file, &name, part.digest);
            async move {
                self.files.put_part(name, self.hidden(file, digest).await?).await?;
                self.note_use(file, digest)
            }
        };
        let puts = stream::iter(&parts).map(put).buffer_unordered(PARTS_AT_ONCE);
        puts.try_collect::<()>().await?;
        self.files.commit_like(name, &file, parts).await?;
        self.note_use(&file, file.list_digest())
    }

    fn note_use(&self, file: &InParts, digest: Digest) -> Result<()> {
        if self.has_hidden(file, digest)? {
            let tally = &mut *lock(&self.tally);
            tally.stored += u64::from(tally.used.insert(file.hidden_id(digest)?));
        }
        Ok(())
    }

    fn has_hidden(&self, file: &InParts, digest: Digest) -> Result<bool> {
        let id = file.hidden_id(digest)?;
        Ok(self.folders.iter().any(|it| saved::places_of_hidden(it, &id, digest).next().is_some()))
    }

    /// A file's part or list, from any folder or else from the cluster.
    async fn hidden(&self, file: &InParts, digest: Digest) -> Result<Bytes> {
        let id = file.hidden_id(digest)?;
        for folder in self.folders {
            if let Some(bytes) = saved::read_hidden(folder, &id, digest)? {
                return Ok(bytes);
            }
        }
        let bytes = self.readable(id).await?.filter(|it| Digest::of(it) == digest);
        bytes.ok_or_else(|| lack("a part of this file is"))
    }

    async fn readable(&self, id: ChunkId) -> Result<Option<Bytes>> {
        match self.client().get(id).await {
            Err(Error::NotFound | Error::Unavailable | Error::Waiting(_) | Error::Retired) => {
                Ok(None)
            }
            read => Ok(Some(read?)),
        }
    }

    async fn parts_of(&self, file: &InParts) -> Result<Vec<Part>> {
        let list = self.hidden(file, file.list_digest()).await?;
        file.parts_in(&list).context("its list of parts is false")
    }

    /// The cluster may have kept the manifest of a file whose part was salvaged.
    async fn rename_files_of_the_cluster(&self) -> Result<()> {
        let mut prefixes = BTreeSet::new();
        for folder in self.folders {
            for copy in self.chosen(folder, Kind::Hidden)? {
                prefixes.insert(folder_of(&copy?.id).max(&self.choice.prefix).to_owned());
            }
        }
        for prefix in prefixes {
            let (mut after, mut more) = (None, true);
            while more {
                let page = self.client().list_known(&prefix, after).await?;
                (after, more) =
                    (page.records.last().map(|it| resume_after(&it.chunk.id)), page.more);
                for record in page.records.into_iter().filter(|it| !is_undecided(it)) {
                    let id = record.chunk.id.clone();
                    if FileInfo::of_listed(record).is_none()
                        && !lock(&self.tally).files_in_parts.contains(&id)
                    {
                        self.rename_if_salvaged(id).await?;
                    }
                }
            }
        }
        Ok(())
    }

    async fn rename_if_salvaged(&self, id: ChunkId) -> Result<()> {
        let Some(manifest) = self.readable(id.clone()).await? else { return Ok(()) };
        let Some(file) = InParts::decode(&id, &manifest) else { return Ok(()) };
        let parts = match self.parts_of(&file).await {
            Ok(parts) => parts,
            Err(why) => return self.note(&id, Err(why)),
        };
        for digest in parts.iter().map(|it| it.digest).chain([file.list_digest()]) {
            if self.has_hidden(&file, digest)? {
                let put = async { self.put_whole(&id, self.choice.name_for(&id)?, manifest).await };
                return self.note(&id, put.await);
            }
        }
        Ok(())
    }

    /// A pack takes its own name if that continues its chain. Otherwise a writer finds its frames a place.
    async fn put_pack(&self, id: &ChunkId, name: ChunkId, chunk: Bytes) -> Result<()> {
        let pack = self.content(id, &chunk).await?.filter(|it| Series::looks_like_a_pack(it));
        let Some(pack) = pack else { return self.put_whole(id, name, chunk).await };
        let before = links_before(&name).next();
        let continues = match &before {
            Some(link) => self.client().exists(link.clone()).await?,
            None => true,
        };
        let Some(series) = self.series_for(id, &name).await? else {
            return match continues {
                true => self.put_whole(id, name, chunk).await,
                false => Err(lack("the description of this series is")),
            };
        };
        let (module, frames) = series.frames_of_pack(&name, &pack)?;
        let is_known = self.client().exists(name.clone()).await?;
        if continues || is_known {
            match self.put_whole(id, name, chunk).await {
                Ok(()) if continues && (is_known || before.is_none()) => return Ok(()),
                Err(why) if code(&why) != ErrorKind::Conflict => return Err(why),
                // An earlier link may have given its frames other bytes, which only a writer finds out.
                _ => {}
            }
        }
        let write = move || -> Result<_> {
            let writer = series.writer(drop)?;
            frames.iter().try_for_each(|(number, bytes)| writer.put(module, *number, bytes, 0))?;
            Ok(writer.flush())
        };
        match tokio::task::spawn_blocking(write).await?? {
            Err(SeriesError::Cluster(Error::Unavailable)) => {
                Err(lack("an earlier pack of these frames' block is"))
            }
            written => Ok(written?),
        }
    }

    /// A series that came by S3 may have a file in parts for a pack. `None` if it is too large for one.
    async fn content(&self, id: &ChunkId, chunk: &Bytes) -> Result<Option<Bytes>> {
        let Some(file) = InParts::decode(id, chunk) else { return Ok(Some(chunk.clone())) };
        if file.size() > MAX_CHUNK_BYTES as u64 {
            return Ok(None);
        }
        let mut all = Vec::new();
        for part in self.parts_of(&file).await? {
            all.extend(self.hidden(&file, part.digest).await?);
        }
        Ok(Some(all.into()))
    }

    /// The series of the pack `name`. If that is a new name for `id`, it gets the old one's description.
    async fn series_for(&self, id: &ChunkId, name: &ChunkId) -> Result<Option<Series>> {
        let (Ok(old), Ok(run)) = (Run::new(folder_of(id)), Run::new(folder_of(name))) else {
            return Ok(None);
        };
        if !Series::is_described(self.client(), &run).await? {
            let description = Layout::description_id(&old)?;
            let Some(bytes) = self.readable(description.clone()).await? else { return Ok(None) };
            self.put_whole(&description, Layout::description_id(&run)?, bytes).await?;
        }
        match Series::of_run(self.client(), &run).await {
            Err(SeriesError::Cluster(Error::Unavailable)) => {
                Err(lack("the description of this series is"))
            }
            series => Ok(series?),
        }
    }
}
