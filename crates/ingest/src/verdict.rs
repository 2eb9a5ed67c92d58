//! What the cluster holds of a series.
//!
//! The answer comes from the cluster's listing and never from this receiver's counts. Other
//! receivers may have got the rest of the series, and a spooled message must not count as stored.

use std::fmt;
use std::sync::OnceLock;

use chunkcast_client::{ChunkId, Error, Record, Run, RunStage};
use chunkcast_files::{Files, is_undecided};
use serde::Serialize;

use crate::header::{Header, Kind};
use crate::note::{Mark, exists, is_closed};
use crate::resumed::RESUMED_MARK;

/// Follows the name of a message whose own ID held other bytes.
pub const CONFLICT_MARK: &str = ".conflict-";

/// What the cluster holds of a series.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Verdict {
    /// The run that holds the series.
    pub series: String,
    pub complete: bool,
    /// Acknowledged images, of those that the `start` announced.
    pub images: u64,
    /// Unknown if the `start` is missing, or announces no number.
    pub expected: Option<u64>,
    /// Acknowledged images beyond those. A gap among them makes the series incomplete.
    pub extra: u64,
    /// Messages whose IDs held other bytes, so that the series may be a mixture of two.
    pub conflicts: u64,
    /// Messages came for it that it could not take, as it was sealed or retired. The counts are of
    /// what it held by then, which may be an earlier series of the same name.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub diverted: bool,
    /// It went on over another connection, so it is a mixture of two if the detector restarted meanwhile.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub resumed: bool,
    /// It was retired, or evicted to an archive that cannot be read here, so nothing was counted.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unchecked: bool,
    /// It is given on behalf of an earlier receiver: no message of the series has come to this one
    /// from the detector, nor has this one finished the series from the spool.
    #[serde(skip)]
    pub is_inherited: bool,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verdict { series, images, extra, conflicts, .. } = self;
        match self.expected {
            _ if self.complete => write!(f, "{series} is complete: {images} images")?,
            _ if self.unchecked => {
                write!(f, "{series} is INCOMPLETE: it is retired, or its archive is out of reach")?;
            }
            Some(expected) => write!(f, "{series} is INCOMPLETE: {images} of {expected} images")?,
            None => write!(f, "{series} is INCOMPLETE: {images} images, and no start to count by")?,
        }
        if *extra > 0 {
            write!(f, "; {extra} more came than were announced")?;
        }
        if self.diverted {
            write!(f, "; more messages came for it than it could take")?;
        }
        if self.resumed {
            write!(f, "; it is two series if the detector restarted in its course")?;
        }
        match conflicts {
            0 => Ok(()),
            _ => write!(f, "; {conflicts} messages conflict with what it held before"),
        }
    }
}

/// The number of images in a series' `start`, once that has been read. It cannot change, and a
/// `start` may have hundreds of megabytes.
pub type Announced = OnceLock<Option<u64>>;

pub struct Found {
    pub verdict: Verdict,
    pub has_ended: bool,
}

/// `None` if the series `awaits_end` and has none yet, in which case it is not listed.
pub async fn look(
    files: &Files,
    series: &str,
    announced: &Announced,
    awaits_end: bool,
) -> Result<Option<Found>, Error> {
    let client = files.client();
    let is_marked = async |mark: Mark| {
        let is_open = client.run_state(Run::new(series)?).await?.summary.stage == RunStage::Open;
        Ok::<_, Error>(!is_open && unless_freed(mark.is_set(client, series).await)? == Some(true))
    };
    let end = exists(client, ChunkId::new(&format!("{series}/end"))?).await;
    let has_ended = unless_freed(end)? == Some(true) || is_marked(Mark::Ended).await?;
    if awaits_end && !has_ended {
        return Ok(None);
    }
    let unchecked = || Verdict { series: series.into(), unchecked: true, ..Verdict::default() };
    let mut verdict =
        unless_freed(count(files, series, announced).await)?.unwrap_or_else(unchecked);
    verdict.diverted = is_marked(Mark::Diverted).await?;
    verdict.complete &= !verdict.diverted;
    Ok(Some(Found { verdict, has_ended }))
}

/// Whether this run is a series that lacks its `start`, its `end`, or images that were announced.
pub async fn is_unfinished(files: &Files, run: &Run) -> Result<bool, Error> {
    let Ok(start) = ChunkId::new(&format!("{}start", run.prefix())) else { return Ok(false) };
    if !exists(files.client(), start).await? {
        // A quota may have refused it, and taken smaller messages.
        let page = files.client().list(&format!("{}0", run.prefix()), None).await?;
        let is_image = |id: &ChunkId| id.as_str()[run.prefix().len()..].parse::<u64>().is_ok();
        let image = page.records.into_iter().map(|it| it.chunk.id).find(is_image);
        let Some(image) = image else { return Ok(false) };
        return Ok(Header::parse(&files.client().get(image).await?).is_ok());
    }
    let found = look(files, run.stem(), &Announced::new(), false).await?;
    Ok(found.is_some_and(|Found { verdict, has_ended }| {
        verdict.expected.is_some_and(|expected| !has_ended || verdict.images < expected)
    }))
}

/// `None` if the run has left the cluster, and cannot be read here. Waiting may never change that.
fn unless_freed<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(error) if is_closed(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

async fn count(files: &Files, series: &str, announced: &Announced) -> Result<Verdict, Error> {
    let expected = match announced.get() {
        Some(&announced) => announced,
        None => match files.get(ChunkId::new(&format!("{series}/start"))?).await {
            Ok(start) => *announced.get_or_init(|| match Header::parse(&start) {
                Ok(Header { kind: Kind::Start { images }, .. }) => images,
                _ => None,
            }),
            Err(Error::NotFound) => None,
            Err(error) => return Err(error),
        },
    };
    let mut verdict = Verdict { series: series.into(), expected, ..Verdict::default() };
    let (prefix, mut after, mut last) = (format!("{series}/"), None, None);
    loop {
        let page = files.list_records(&prefix, after).await?;
        last = last.max(count_images(&page.files, &mut verdict));
        after = page.next;
        if after.is_none() {
            let has_gap = last.is_some_and(|it| it >= verdict.images + verdict.extra);
            verdict.complete = expected == Some(verdict.images)
                && !has_gap
                && verdict.conflicts == 0
                && !verdict.resumed;
            return Ok(verdict);
        }
    }
}

/// Adds a page of the series' listing to its verdict, and returns the highest index in that page.
fn count_images(records: &[Record], verdict: &mut Verdict) -> Option<u64> {
    let mut last = None;
    for record in records.iter().filter(|it| !is_undecided(it)) {
        let name = &record.chunk.id.as_str()[verdict.series.len() + 1..];
        // Only one spelling of an index counts, so that no image is counted twice.
        let index = name.parse::<u64>().ok().filter(|index| format!("{index:06}") == name);
        match index {
            Some(index) if verdict.expected.is_some_and(|it| index >= it) => verdict.extra += 1,
            Some(_) => verdict.images += 1,
            None => {}
        }
        last = last.max(index);
        verdict.resumed |= name == RESUMED_MARK;
        verdict.conflicts += u64::from(name.contains(CONFLICT_MARK));
    }
    last
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Chunk, Digest, Holder, Placement, ServerId, WITHHELD_DIGEST};

    use super::*;

    #[test]
    fn an_id_that_recover_withholds_is_no_image() {
        let record = |id: &str, digest| {
            let holders = [Holder { server: ServerId(0), incarnation: 0 }; 3];
            let chunk = Chunk { id: id.parse().unwrap(), digest, size: 0 };
            Record::new(chunk, Placement { generation: 1, holders })
        };
        let page = [record("run/000000", Digest::of(b"")), record("run/000001", WITHHELD_DIGEST)];
        let mut verdict = Verdict { series: "run".into(), ..Verdict::default() };
        count_images(&page, &mut verdict);
        assert_eq!(verdict.images, 1);
    }
}
