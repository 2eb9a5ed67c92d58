use chunkcast_wire::{Holder, ServerId};

use super::*;
use crate::core::tests::{chunk, placement};

#[derive(Default)]
struct Bench {
    copies: Copies,
    jobs: Jobs,
}

impl Bench {
    fn keep(&mut self) {
        let want = Want::Keep {
            bytes: Bytes::new(),
            ticket: None,
            suspects: None,
            partial: None,
            turn: None,
        };
        self.copies.want(chunk(1), want, &mut self.jobs);
    }

    /// Finishes the one open job, and returns it.
    fn finish(&mut self, result: Result<Done, Failure>) -> Job {
        let [(_, _, job)] = self.jobs.drain_new().collect::<Vec<_>>().try_into().unwrap();
        self.copies.on_done(chunk(1), 0, result, &mut self.jobs);
        job
    }

    fn claim(&mut self) -> Option<(u64, ClaimKind)> {
        self.copies.claims.take_batch(Time::ZERO)?.1.pop().map(|claim| (claim.number, claim.kind))
    }

    fn outcome(&mut self, number: u64, outcome: Outcome) {
        self.copies.on_outcome(Time::ZERO, number, outcome, &mut self.jobs);
    }
}

#[test]
fn a_copy_is_claimed_only_once_durable_and_never_freed_by_time() {
    let mut bench = Bench::default();
    bench.keep();
    assert_eq!(bench.claim(), None);
    bench.finish(Ok(Done::Saved));
    let (number, _) = bench.claim().unwrap();
    bench.copies.on_tick(Time::NEVER, &mut bench.jobs);
    assert_eq!(bench.jobs.drain_new().count(), 0);
    bench.outcome(number, Outcome::Holder { placement: placement(), whole: true, existing: false });
    assert!(matches!(bench.finish(Ok(Done::Saved)), Job::Note(_)));
    assert_eq!(bench.copies.len(), 0);
}

#[test]
fn a_retry_that_meets_a_copy_being_freed_stores_it_again() {
    let mut bench = Bench::default();
    bench.keep();
    bench.finish(Ok(Done::Saved));
    let (number, _) = bench.claim().unwrap();
    bench.outcome(number, Outcome::Expired);
    bench.finish(Ok(Done::Listed(Vec::new())));
    bench.keep();
    assert!(matches!(bench.finish(Ok(Done::Saved)), Job::Free(_)));
    assert_eq!(bench.claim(), None);
    assert!(matches!(bench.finish(Ok(Done::Saved)), Job::Keep { .. }));
    assert!(bench.claim().is_some());
}

#[test]
fn a_retry_that_meets_a_pending_claim_has_the_copy_verified_and_mended_first() {
    let mut bench = Bench::default();
    let send = |bench: &mut Bench, ticket| {
        let (bytes, ticket) = (Bytes::new(), Some(Ticket(ticket)));
        let want = Want::Keep { bytes, ticket, suspects: None, partial: None, turn: None };
        bench.copies.want(chunk(1), want, &mut bench.jobs);
    };
    let won = Outcome::Holder { placement: placement(), whole: true, existing: false };
    send(&mut bench, 1);
    bench.finish(Ok(Done::Saved));
    let (first, _) = bench.claim().unwrap();
    bench.outcome(first, Outcome::Pending);
    bench.copies.reports.clear();

    send(&mut bench, 2);
    bench.outcome(first, won);
    assert_eq!(bench.copies.reports, [], "nothing rests on the copy until it has been read");
    assert!(matches!(bench.finish(Ok(Done::Saved)), Job::Keep { .. }));
    let (second, _) = bench.claim().unwrap();
    bench.outcome(second, won);
    bench.finish(Ok(Done::Saved));
    let placed = Stage::Decided(Verdict::Placed(placement()));
    assert!(bench.copies.reports.ends_with(&[(Ticket(1), placed), (Ticket(2), placed)]));
    assert!(!bench.copies.writers_waiting());
}

#[test]
fn a_committed_copy_outlives_a_log_that_has_no_record_of_it_until_an_admin_says_otherwise() {
    for outcome in [Outcome::Expired, Outcome::Conflict, Outcome::Retired] {
        let mut bench = Bench::default();
        let release = |bench: &mut Bench| {
            bench.copies.want(chunk(1), Want::Reclaim(Disks::ALL), &mut bench.jobs);
            bench.finish(Ok(Done::Saved));
            let (number, _) = bench.claim().unwrap();
            bench.outcome(number, outcome);
        };
        release(&mut bench);
        let marked = chunkcast_store::Copy { chunk: chunk(1), noted: Some(placement()) };
        let job = bench.finish(Ok(Done::Listed(vec![marked])));
        assert!(matches!(job, Job::List { after: Some(after), .. } if after < chunk(1)));
        assert_eq!((bench.jobs.drain_new().count(), bench.copies.len()), (0, 0));
        assert_eq!(bench.copies.unexplained, u64::from(outcome != Outcome::Retired));

        bench.copies.may_discard = true;
        release(&mut bench);
        assert!(matches!(bench.finish(Ok(Done::Saved)), Job::Free(_)));
    }
}

#[test]
fn a_release_that_a_full_disk_refused_is_tried_again_unless_the_copy_is_kept_anew() {
    let mut bench = Bench::default();
    bench.copies.want(chunk(1), Want::Reclaim(Disks::ALL), &mut bench.jobs);
    bench.finish(Ok(Done::Saved));
    let (number, _) = bench.claim().unwrap();
    bench.outcome(number, Outcome::Surplus { placement: placement() });
    bench.finish(Ok(Done::Listed(Vec::new())));
    bench.finish(Err(Failure::Full));
    assert!(bench.copies.in_progress(&chunk(1)), "the lapse is not made good yet");
    bench.copies.on_tick(Time::ZERO, &mut bench.jobs);
    assert!(matches!(bench.finish(Err(Failure::Full)), Job::Free(_)));
    bench.keep();
    assert!(matches!(bench.finish(Ok(Done::Saved)), Job::Keep { .. }));
    bench.copies.on_tick(Time::ZERO, &mut bench.jobs);
    assert_eq!(bench.jobs.drain_new().count(), 0);
}

#[test]
fn a_damaged_copy_that_could_not_be_replaced_is_not_forgotten() {
    let mut bench = Bench::default();
    bench.copies.want(chunk(1), Want::Reclaim(Disks::ALL), &mut bench.jobs);
    bench.finish(Err(Failure::Damaged));
    bench.keep();
    bench.finish(Err(Failure::Full));
    assert!(matches!(bench.finish(Err(Failure::Damaged)), Job::Verify(_)));
    assert_eq!(bench.claim().unwrap().1, ClaimKind::Damaged);
}

#[test]
fn a_wholly_rotten_disk_is_reported_in_bounded_memory() {
    let mut bench = Bench::default();
    for index in 0..3 * MAX_DAMAGED_REMEMBERED {
        bench.copies.want(chunk(index), Want::Inspect, &mut bench.jobs);
        bench.copies.on_done(chunk(index), 0, Err(Failure::Damaged), &mut bench.jobs);
        let (number, _) = bench.claim().unwrap();
        bench.outcome(number, Outcome::Pending);
    }
    assert_eq!(bench.copies.len(), MAX_DAMAGED_REMEMBERED);
}

#[test]
fn a_damaged_copy_is_freed_as_soon_as_it_is_replaced_with_no_timer() {
    let mut bench = Bench::default();
    bench.copies.want(chunk(1), Want::Inspect, &mut bench.jobs);
    bench.finish(Err(Failure::Damaged));
    let (number, _) = bench.claim().unwrap();
    bench.outcome(number, Outcome::Pending);
    assert_eq!(bench.claim(), None);
    bench.copies.on_replaced(chunk(1), false, &mut bench.jobs);
    assert_eq!(bench.jobs.drain_new().count(), 0, "the hint alone frees nothing");
    let (number, _) = bench.claim().unwrap();
    bench.outcome(number, Outcome::Surplus { placement: placement() });
    bench.finish(Ok(Done::Listed(Vec::new())));
    assert!(matches!(bench.finish(Ok(Done::Saved)), Job::Free(_)));
}

#[test]
fn a_rebuilt_copy_survives_the_release_of_the_damaged_one() {
    let mut bench = Bench::default();
    bench.copies.want(chunk(1), Want::Inspect, &mut bench.jobs);
    bench.finish(Err(Failure::Damaged));
    let (number, kind) = bench.claim().unwrap();
    assert_eq!(kind, ClaimKind::Damaged);
    bench.keep();
    bench.outcome(number, Outcome::Surplus { placement: placement() });
    assert!(matches!(bench.finish(Ok(Done::Saved)), Job::Keep { .. }));
    assert_eq!(bench.claim().unwrap().1, ClaimKind::Holds);
}

#[test]
fn a_copy_is_not_freed_on_older_evidence_than_its_own_note() {
    let noted = Placement { generation: 4, ..placement() };
    let holders = placement().holders.map(|it| Holder { server: ServerId(it.server.0 + 5), ..it });
    for (generation, freed) in [(3, false), (4, false), (5, true)] {
        let mut bench = Bench::default();
        bench.copies.want(chunk(1), Want::Reclaim(Disks::ALL), &mut bench.jobs);
        bench.finish(Ok(Done::Saved));
        let (number, _) = bench.claim().unwrap();
        bench.outcome(number, Outcome::Surplus { placement: Placement { generation, holders } });
        let marked = chunkcast_store::Copy { chunk: chunk(1), noted: Some(noted) };
        let first = bench.finish(Ok(Done::Listed(vec![marked])));
        let mut jobs = bench.jobs.drain_new().map(|(_, _, job)| job).chain([first]);
        assert_eq!(jobs.any(|job| matches!(job, Job::Free(_))), freed, "generation {generation}");
        assert_eq!(bench.copies.unexplained, u64::from(!freed));
    }
}

fn report() -> Want {
    Want::Report { placement: placement(), is_noted: true }
}

impl Bench {
    /// Reports a marked copy from a disk that refuses to record the outcome.
    fn report_from_a_full_disk(&mut self, index: usize, outcome: Outcome) {
        self.copies.want(chunk(index), report(), &mut self.jobs);
        self.copies.on_done(chunk(index), 0, Ok(Done::Saved), &mut self.jobs);
        let (number, _) = self.claim().unwrap();
        assert!(self.copies.holds_up_report(&chunk(index)));
        self.outcome(number, outcome);
        if let Outcome::Surplus { .. } = outcome {
            self.copies.on_done(chunk(index), 0, Ok(Done::Listed(Vec::new())), &mut self.jobs);
        }
        self.copies.on_done(chunk(index), 0, Err(Failure::Full), &mut self.jobs);
        self.jobs.drain_new().for_each(drop);
    }
}

#[test]
fn a_report_does_not_wait_while_a_refused_note_or_release_is_tried_again() {
    let held = Outcome::Holder { placement: placement(), whole: true, existing: true };
    for outcome in [held, Outcome::Surplus { placement: placement() }] {
        let mut bench = Bench::default();
        bench.copies.begin_report(&mut bench.jobs);
        bench.report_from_a_full_disk(1, outcome);
        bench.copies.on_tick(Time::ZERO, &mut bench.jobs);
        assert!(!bench.copies.has_unsettled_inherited(), "{outcome:?}");

        // The next successor must hear of the copy all the same.
        bench.copies.want(chunk(1), report(), &mut bench.jobs);
        assert!(bench.copies.has_unsettled_inherited());
        bench.finish(Err(Failure::Full));
        assert!(matches!(bench.finish(Ok(Done::Saved)), Job::Verify(_)));
        assert!(bench.claim().is_some() && bench.copies.has_unsettled_inherited());
    }
}

#[test]
fn a_full_disk_is_reported_in_bounded_memory_and_claimed_again_once_it_has_room() {
    let held = Outcome::Holder { placement: placement(), whole: true, existing: true };
    for outcome in [held, Outcome::Surplus { placement: placement() }] {
        let mut bench = Bench::default();
        bench.copies.begin_report(&mut bench.jobs);
        for index in 0..3 * MAX_REFUSALS {
            bench.report_from_a_full_disk(index, outcome);
            assert!(!bench.copies.holds_up_report(&chunk(index)), "{outcome:?}");
        }
        assert_eq!(bench.copies.len(), MAX_REFUSALS);
        bench.copies.end_report();
        assert!(!bench.copies.take_forgotten());

        bench.copies.on_tick(Time::ZERO, &mut bench.jobs);
        for index in 0..MAX_REFUSALS {
            bench.copies.on_done(chunk(index), 0, Ok(Done::Saved), &mut bench.jobs);
        }
        assert!(bench.copies.take_forgotten() && !bench.copies.take_forgotten());
    }
}

/// No walk would find it for the next successor, and no reader in a minority would be given it.
#[test]
fn a_committed_copy_with_no_note_on_the_disk_is_never_forgotten() {
    let mut bench = Bench::default();
    let held = Outcome::Holder { placement: placement(), whole: true, existing: true };
    let note_is_refused = |bench: &mut Bench| {
        bench.finish(Ok(Done::Saved));
        let (number, _) = bench.claim().unwrap();
        bench.outcome(number, held);
        assert!(matches!(bench.finish(Err(Failure::Full)), Job::Note(_)));
    };
    bench.keep();
    note_is_refused(&mut bench);
    bench.copies.begin_report(&mut bench.jobs);
    note_is_refused(&mut bench);
    (2..2 * MAX_REFUSALS).for_each(|index| bench.report_from_a_full_disk(index, held));

    // The walk goes on while the note is tried again.
    bench.copies.want(chunk(0), report(), &mut bench.jobs);
    bench.copies.on_tick(Time::ZERO, &mut bench.jobs);
    bench.copies.on_done(chunk(1), 0, Err(Failure::Full), &mut bench.jobs);
    assert!(bench.copies.unnoted_record(&chunk(1).id).is_some());
}

/// The server takes the retirement for carried out once the copy is at rest.
#[test]
fn a_report_does_not_undo_a_retirement_that_a_full_disk_has_refused() {
    let mut bench = Bench::default();
    bench.copies.begin_report(&mut bench.jobs);
    bench.copies.want(chunk(1), Want::Discard, &mut bench.jobs);
    bench.finish(Err(Failure::Full));
    bench.copies.want(chunk(1), report(), &mut bench.jobs);
    bench.finish(Ok(Done::Saved));
    let (number, _) = bench.claim().unwrap();
    bench.outcome(number, Outcome::Retired);
    let marked = chunkcast_store::Copy { chunk: chunk(1), noted: Some(placement()) };
    bench.finish(Ok(Done::Listed(vec![marked])));
    assert!(bench.copies.in_progress(&chunk(1)), "the retired copy stays for ever");
    assert!(matches!(bench.finish(Ok(Done::Saved)), Job::Free(_)));
}

#[test]
fn a_rebuilt_copy_is_marked_before_it_is_claimed_and_is_reported_as_marked() {
    let mut bench = Bench::default();
    bench.copies.keep_rebuilt(Record::new(chunk(1), placement()), Bytes::new(), &mut bench.jobs);
    bench.finish(Ok(Done::Saved));
    assert_eq!(bench.claim(), None);
    let mark = Record::new(chunk(1), placement().provisional());
    assert_eq!(bench.finish(Ok(Done::Saved)), Job::Note(mark));
    assert_eq!(bench.claim().unwrap().1, ClaimKind::Holds);
    bench.copies.begin_report(&mut bench.jobs);
    let (number, kind) = bench.claim().unwrap();
    assert!(kind.is_marked());

    // The chunk was made whole again without it, in the same generation.
    bench.outcome(number, Outcome::Surplus { placement: placement() });
    let copy = chunkcast_store::Copy { chunk: chunk(1), noted: Some(placement().provisional()) };
    bench.finish(Ok(Done::Listed(vec![copy])));
    assert_eq!(bench.finish(Ok(Done::Saved)), Job::Free(chunk(1)));
}

/// Another disk may have the marked copy, and may free it by a retirement that this disk has had already.
#[test]
fn a_retry_in_a_retired_run_is_released_on_its_own_disk_alone() {
    let (Bench { mut copies, mut jobs }, ticket) = (Bench::default(), Some(Ticket(1)));
    let want =
        Want::Keep { bytes: Bytes::new(), ticket, suspects: None, partial: None, turn: None };
    copies.want(chunk(1), want, &mut jobs);
    copies.on_done(chunk(1), 3, Ok(Done::Saved), &mut jobs);
    let number = copies.claims.take_batch(Time::ZERO).unwrap().1[0].number;
    copies.on_outcome(Time::ZERO, number, Outcome::Retired, &mut jobs);
    copies.on_done(chunk(1), 3, Ok(Done::Listed(Vec::new())), &mut jobs);
    let asked = Vec::from_iter(jobs.drain_new().skip(1));
    assert!(matches!(asked[..], [(.., Job::List { .. }), (.., Job::Free(_))]));
    assert!(asked.iter().all(|it| it.1 == Disks::one(3)));
}

/// The disks that list and free a copy which disk 3 has, when the log releases it. `wants` come before and after its claim.
fn released_on(wants: [&dyn Fn(&mut Bench); 2]) -> Disks {
    let mut bench = Bench::default();
    wants[0](&mut bench);
    bench.copies.on_done(chunk(1), 3, Ok(Done::Saved), &mut bench.jobs);
    wants[1](&mut bench);
    let (number, _) = bench.claim().unwrap();
    bench.jobs.drain_new().for_each(drop);
    bench.outcome(number, Outcome::Surplus { placement: placement() });
    bench.copies.on_done(chunk(1), 3, Ok(Done::Listed(Vec::new())), &mut bench.jobs);
    match Vec::from_iter(bench.jobs.drain_new())[..] {
        [(_, listed, Job::List { .. }), (_, freed, Job::Free(_))] if listed == freed => freed,
        ref jobs => panic!("{jobs:?}"),
    }
}

fn reclaim(disks: Disks) -> impl Fn(&mut Bench) {
    move |bench| bench.copies.want(chunk(1), Want::Reclaim(disks), &mut bench.jobs)
}

#[test]
fn a_release_spares_the_disks_that_nothing_points_to() {
    let replaced = |is_draining| {
        move |bench: &mut Bench| bench.copies.on_replaced(chunk(1), is_draining, &mut bench.jobs)
    };
    let ends_on_5 = |bench: &mut Bench| {
        let (bytes, ticket) = (Bytes::new(), Some(Ticket(1)));
        let want = Want::Keep { bytes, ticket, suspects: None, partial: None, turn: None };
        bench.copies.want(chunk(1), want, &mut bench.jobs);
        bench.copies.on_done(chunk(1), 5, Ok(Done::Saved), &mut bench.jobs);
    };
    let mut both = Disks::one(3);
    both.add(Disks::one(5));
    assert_eq!(released_on([&Bench::keep, &|_| ()]), Disks::one(3));
    assert_eq!(released_on([&replaced(false), &replaced(false)]), Disks::one(3));
    assert_eq!(released_on([&Bench::keep, &ends_on_5]), both);
    assert_eq!(released_on([&Bench::keep, &reclaim(Disks::one(5))]), both);
    assert_eq!(released_on([&Bench::keep, &reclaim(Disks::ALL)]), Disks::ALL);
    assert_eq!(released_on([&reclaim(Disks::ALL), &|_| ()]), Disks::ALL);
    assert_eq!(released_on([&Bench::keep, &replaced(true)]), Disks::ALL);
}

#[test]
fn a_walk_that_meets_a_copy_which_a_full_disk_has_yet_to_free_still_reaches_the_other_disks() {
    let mut bench = Bench::default();
    bench.keep();
    bench.finish(Ok(Done::Saved));
    let (number, _) = bench.claim().unwrap();
    bench.outcome(number, Outcome::Expired);
    bench.finish(Ok(Done::Listed(Vec::new())));
    bench.finish(Err(Failure::Full));
    reclaim(Disks::ALL)(&mut bench);
    assert_eq!(bench.finish(Ok(Done::Saved)), Job::Verify(chunk(1)));
}
