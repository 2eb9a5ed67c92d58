//! Checks a recorded history against the promises.
//!
//! This crate knows what clients were promised and nothing of how it is done, and it depends on no
//! other part of chunkcast. It reports only what is certain: where clocks, or the time that a fault
//! took to apply, leave the order of two events open, it assumes the order that breaks no promise.
//!
//! Almost every promise is about one ID, so the operations are sorted by ID and each ID is judged
//! by itself. No search is needed, because a chunk changes once, from absent to present.

mod audit;
mod availability;
mod excuse;
mod faults;
mod frames;
mod history;
mod names;
mod outages;
mod overload;
mod progress;
mod refusals;
mod retirement;
mod safety;
mod space;
mod story;
mod violation;

pub use excuse::Excuse;
pub use frames::*;
pub use history::*;
pub use names::*;
pub use violation::*;

use faults::Faults;
use outages::Outages;
use overload::Overload;
use refusals::Refusals;
use retirement::Retirements;
use space::Space;

/// Every broken promise, at most once for each rule and ID, in the order of the rules.
pub fn check(history: &History) -> Vec<Violation> {
    judge(history).violations
}

/// Like [`check`], and also says what was excused and what could not be checked.
pub fn judge(history: &History) -> Judgement {
    let faults = &Faults::new(history);
    let outages = &Outages::new(&faults.blows, faults.servers_ever, &history.header);
    let refusals = Refusals { history, faults, outages, overload: Overload::new(history) };
    let lost_packs = LostPacks::new(history);
    let mut space = Space::new(history);
    let mut found = Findings::default();
    story::for_each(history, &Retirements::new(history), |story| {
        space.add(story);
        safety::check(story, faults, &mut found);
        retirement::check(story, outages, &mut found);
        availability::check(story, faults, &mut found);
        refusals.check(story, &lost_packs, &mut found);
        audit::check(story, history, faults, &lost_packs, &mut found);
    });
    safety::acknowledgements_name_no_known_bad_copy(&history.known_bad, faults, &mut found);
    progress::check(history, faults, outages, &space.into_fullness(), &lost_packs, &mut found);
    for peak in history.peaks.iter().filter(|peak| peak.over_bound() > 1.0) {
        found.add(Rule::RateBound, &peak.host.to_string(), || {
            format!("sent {} bytes in 100 ms, {:.2} times its bound", peak.bytes, peak.over_bound())
        });
    }
    found.into_judgement(history)
}
