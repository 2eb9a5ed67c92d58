//! How a history speaks of a series. Calls name its frames, which are judged like chunks. The log and
//! the disks know only its packs, which no call names.

use serde::{Deserialize, Serialize};

use crate::story::Timed;
use crate::{History, Host, Nanos, Outcome, Record};

const MARK: &str = "frame#";

/// How a run's frames are dealt into blocks. The hosts take turns of one frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    pub hosts: u16,
    pub block_frames: u32,
}

/// `run` has its closing slash.
pub fn frame_id(run: &str, number: u64) -> String {
    format!("{run}{MARK}{number:09}")
}

/// The inverse of [`frame_id`].
pub fn frame_of(id: &str) -> Option<(&str, u64)> {
    let (run, name) = id.split_at(id.rfind('/')? + 1);
    Some((run, name.strip_prefix(MARK)?.parse().ok()?))
}

/// Whether it is one of the chunks in which a series is stored.
pub fn holds_series(id: &str) -> bool {
    id.rsplit_once('/').is_some_and(|(_, name)| name.starts_with("series."))
}

/// The chunks of series of which faults have destroyed every copy, and how early that may have been.
pub(crate) struct LostPacks<'a> {
    blocks: Option<Blocks>,
    lost: Vec<(&'a Record, Nanos)>,
}

impl<'a> LostPacks<'a> {
    pub fn new(history: &'a History) -> LostPacks<'a> {
        let first_struck = |&holder: &u16| {
            let faults = history.faults.iter().filter(|fault| fault.kind.destroys());
            let its = faults.filter(|fault| fault.targets.contains(&Host::Server(holder)));
            its.map(|fault| fault.start_ns).min()
        };
        let lost = history.audit.iter().flat_map(|audit| {
            audit.records.iter().filter(|it| holds_series(&it.id)).filter_map(move |record| {
                let mut blows = record.placement.holders.iter().map(first_struck);
                let since = blows.try_fold(0, |last, at| Some(at?.max(last)))?;
                let is_kept = audit.copies.iter().any(|copy| copy.good && copy.id == record.id);
                (!is_kept).then_some((record, since))
            })
        });
        LostPacks { blocks: history.header.series, lost: lost.collect() }
    }

    /// Whether the call may have got nowhere for want of one of them.
    pub fn excuse(&self, op: &Timed) -> bool {
        let got_nowhere = matches!(
            op.outcome,
            Outcome::Unavailable | Outcome::Busy | Outcome::Open | Outcome::Unsent
        );
        got_nowhere && self.may_block(op)
    }

    /// Whether the call has not settled, and ended after the loss of one that it may need.
    pub fn may_block(&self, op: &Timed) -> bool {
        let hides = |&(record, since): &(&Record, Nanos)| {
            since <= op.outer().to && self.may_need(&op.id, record) == Some(true)
        };
        !op.outcome.settles() && self.lost.iter().any(hides)
    }

    /// A lost pack's size still tells its last slot, but nothing tells which earlier ones it had.
    fn may_need(&self, frame: &str, record: &Record) -> Option<bool> {
        let (Blocks { hosts, block_frames }, (run, number)) = (self.blocks?, frame_of(frame)?);
        let name = record.id.strip_prefix(run)?;
        let Some(pack) = name.strip_prefix("series.pack.") else {
            return Some(name == "series.json");
        };
        let beyond = number.checked_sub(pack.split('.').next()?.parse().ok()?)?;
        let (hosts, last_slot) = (u64::from(hosts), record.content.size.checked_rem(block_frames)?);
        Some(beyond.checked_rem(hosts)? == 0 && beyond / hosts <= last_slot.into())
    }
}
