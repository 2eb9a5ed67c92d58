//! How a history speaks of a series. Calls name its frames, which are judged like chunks. The log and
//! the disks know only its packs, which no call names.

use crate::{History, Host};

const MARK: &str = "frame#";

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

/// The chunks of series of which faults have destroyed every copy: the run and first frame of each.
/// Nothing can tell any more which frames such a pack had, so later packs of its block may be
/// unreadable too.
pub(crate) struct LostPacks<'a>(Vec<(&'a str, u64)>);

impl<'a> LostPacks<'a> {
    pub fn new(history: &'a History) -> LostPacks<'a> {
        let was_destroyed = |&holder: &u16| {
            let mut faults = history.faults.iter().filter(|fault| fault.kind.destroys());
            faults.any(|fault| fault.targets.contains(&Host::Server(holder)))
        };
        let lost = history.audit.iter().flat_map(|audit| {
            audit.records.iter().filter(move |record| {
                record.placement.holders.iter().all(was_destroyed)
                    && holds_series(&record.id)
                    && !audit.copies.iter().any(|copy| copy.good && copy.id == record.id)
            })
        });
        LostPacks(Vec::from_iter(lost.filter_map(|record| {
            let (run, name) = record.id.split_at(record.id.rfind('/')? + 1);
            Some((run, name.split('.').nth(2).map_or(Ok(0), str::parse).ok()?))
        })))
    }

    pub fn may_hide(&self, id: &str) -> bool {
        let Some((run, number)) = frame_of(id) else { return false };
        self.0.iter().any(|&(its_run, first)| its_run == run && first <= number)
    }
}
