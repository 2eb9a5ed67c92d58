//! What the cluster holds of a series.
//!
//! The answer comes from the cluster's listing and never from this receiver's counts. Other
//! receivers may have got the rest of the series, and a spooled message must not count as stored.

use std::fmt;
use std::sync::OnceLock;

use chunkcast_client::{ChunkId, Error, Run};
use chunkcast_wire::Time;
use serde::Serialize;

use crate::cluster::{Cluster, Page, unless_closed};
use crate::header::{Header, Kind};
use crate::names::{CONFLICT_MARK, RESUMED_MARK};
use crate::note::Mark;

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
    /// An earlier release let it go on over another connection, so it is a mixture of two if the
    /// detector restarted meanwhile.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub resumed: bool,
    /// It was retired, or evicted to an archive that cannot be read here, so nothing was counted.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unchecked: bool,
    /// It is given on behalf of an earlier receiver: no message of the series has come to this one
    /// from the detector, nor has this one finished the series from the spool that it began with.
    #[serde(skip)]
    pub is_inherited: bool,
    /// This receiver took part of the series from the detector.
    #[serde(skip)]
    pub is_received: bool,
    /// A time after which this receiver got its first message of the series from the detector.
    /// There is none until the cluster has its `end`, since peers that were told of it would leave.
    #[serde(skip)]
    pub came_after: Option<Time>,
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
    has_start: bool,
}

impl Found {
    /// Whether the series is known to have neither a `start` nor an image.
    pub fn is_bare(&self) -> bool {
        let Verdict { images, diverted, unchecked, .. } = self.verdict;
        !self.has_start && images == 0 && !diverted && !unchecked
    }
}

/// `None` if the series `awaits_end` and has none yet, in which case it is not listed.
pub async fn look(
    cluster: &impl Cluster,
    series: &str,
    announced: &Announced,
    awaits_end: bool,
) -> Result<Option<Found>, Error> {
    let end = cluster.exists(ChunkId::new(&format!("{series}/end"))?).await;
    let has_ended = unless_closed(end)? == Some(true) || has(cluster, series, Mark::Ended).await?;
    if awaits_end && !has_ended {
        return Ok(None);
    }
    let unchecked = || Verdict { series: series.into(), unchecked: true, ..Verdict::default() };
    let counted = unless_closed(count(cluster, series, announced).await)?;
    let mut verdict = counted.unwrap_or_else(unchecked);
    verdict.diverted = has(cluster, series, Mark::Diverted).await?;
    verdict.complete &= !verdict.diverted;
    Ok(Some(Found { verdict, has_ended, has_start: announced.get().is_some() }))
}

async fn has(cluster: &impl Cluster, series: &str, mark: Mark) -> Result<bool, Error> {
    let is_open = cluster.is_open(Run::new(series)?).await?;
    Ok(!is_open && unless_closed(cluster.exists(mark.id(series)?).await)? == Some(true))
}

async fn count(
    cluster: &impl Cluster,
    series: &str,
    announced: &Announced,
) -> Result<Verdict, Error> {
    if announced.get().is_none()
        && let Some(start) = cluster.get(ChunkId::new(&format!("{series}/start"))?).await?
    {
        announced.get_or_init(|| match Header::parse(&start) {
            Ok(Header { kind: Kind::Start { images }, .. }) => images,
            _ => None,
        });
    }
    let expected = announced.get().copied().flatten();
    let mut verdict = Verdict { series: series.into(), expected, ..Verdict::default() };
    let (prefix, mut after, mut last) = (format!("{series}/"), None, None);
    loop {
        let Page { ids, next } = cluster.list_page(&prefix, after).await?;
        last = last.max(count_images(&ids, &mut verdict));
        after = next;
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
fn count_images(ids: &[ChunkId], verdict: &mut Verdict) -> Option<u64> {
    let mut last = None;
    for id in ids {
        let name = &id.as_str()[verdict.series.len() + 1..];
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
