use chunkcast_store::Done;
use chunkcast_wire::{Archived, ClusterId, Comparison, Placement, RunStep, SimulatedAdmin};

use super::*;
use crate::core::tests::{chunk, placement};

const FIRST: Founding = Founding { lineage: 1, recoveries: 0, nonce: 0 };
const SECOND: Founding = Founding { recoveries: 1, nonce: 900, ..FIRST };

/// A server of the second log has a copy with each of these marks, and carries out an eviction that was
/// compared in `log`. Gives the copies that are left, and how many it counts.
fn evict(marks: &[Founding], log: Founding) -> (Vec<Chunk>, u64) {
    evict_whole(marks, log, None)
}

fn evict_whole(marks: &[Founding], log: Founding, since: Option<u16>) -> (Vec<Chunk>, u64) {
    let mark = |it: &Founding| Placement { generation: it.first_generation() + 1, ..placement() };
    let mut disk =
        BTreeMap::from_iter(marks.iter().enumerate().map(|(n, it)| (chunk(n), mark(it))));
    let (run, place) = ("run".parse().unwrap(), "/tape".into());
    let archived = Archived {
        run,
        place,
        mount: None,
        other_places: Vec::new(),
        manifest: Digest([7; 32]),
        chunks: 1,
        bytes: 0,
        serial: 1,
    };
    let comparison = Comparison { log, retirements: 0, chunks: 1, bytes: 0 };
    let target = Retirable::Step(RunStep::EvictAsCompared(archived, comparison).into());

    let (copies, jobs, purge) =
        (&mut Copies::default(), &mut Jobs::default(), &mut Purge::default());
    let mut bindings = LogBindings::new(&[], 1);
    bindings.bind(SECOND);
    let mut retirements = Retirements::new(SimulatedAdmin.verifier(ClusterId(1)), 0);
    let fact = Fact::Order { order: SimulatedAdmin.retire(ClusterId(1), target), chunks: None };
    let whole = since.map(|since| Fact::EvictedWhole { run: "run".parse().unwrap(), since });
    let facts = whole.into_iter().chain([fact]);
    retirements.page.extend(facts.map(|fact| CatalogueEntry { recoveries: log.recoveries, fact }));
    while !retirements.is_idle() {
        purge.poll(copies, jobs);
        retirements.poll(Time::ZERO, &bindings, purge, copies, jobs);
        for (_, _, job) in Vec::from_iter(jobs.drain_new()) {
            match job {
                Job::List { after, limit } => {
                    let rest = disk.iter().filter(|(it, _)| Some(*it) > after.as_ref()).take(limit);
                    let page =
                        rest.map(|(it, &mark)| Copy { chunk: it.clone(), noted: Some(mark) });
                    retirements.on_listed(Time::ZERO, Some(page.collect()), purge, copies, jobs);
                }
                Job::Free(chunk) => {
                    disk.remove(&chunk);
                    copies.on_done(chunk, 0, Ok(Done::Saved), jobs);
                }
                Job::Retire(run) => {
                    disk.clear();
                    purge.on_done(run, true);
                }
                other => panic!("{other:?}"),
            }
        }
    }
    (disk.into_keys().collect(), retirements.copies_kept())
}

#[test]
fn an_eviction_frees_only_the_copies_that_its_own_log_has_marked() {
    let sibling = Founding { nonce: 100, ..SECOND };
    assert_eq!(evict(&[SECOND; 3000], SECOND), (vec![], 0));
    assert_eq!(evict(&[FIRST; 3], FIRST), (vec![], 0), "the server had missed it");
    assert_eq!(evict(&[FIRST, SECOND], FIRST), (vec![chunk(1)], 1));
    assert_eq!(evict(&[sibling, SECOND], SECOND), (vec![chunk(0)], 1));
    let mut with_late_disk = [SECOND; 3000];
    with_late_disk[999] = FIRST;
    assert_eq!(evict(&with_late_disk, SECOND), (vec![chunk(999)], 1));
}

#[test]
fn an_eviction_frees_older_marks_only_if_a_seal_that_is_as_old_has_counted_them() {
    assert_eq!(evict_whole(&[FIRST, SECOND], SECOND, Some(0)), (vec![], 0));
    assert_eq!(evict_whole(&[FIRST, SECOND], SECOND, Some(1)), (vec![chunk(0)], 1));
}
