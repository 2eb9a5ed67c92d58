use std::collections::BTreeSet;

use bytes::Bytes;
use chunkcast_store::Copy;

use super::*;
use crate::core::tests::chunk;

/// Runs one job to its end, and gives the disks that were asked and the outcome.
fn run(
    disk_set: &mut DiskSet,
    job: Job,
    disk: impl Fn(DiskNumber) -> Outcome,
) -> (Vec<DiskNumber>, Outcome) {
    disk_set.submit(1, None, job);
    let mut asked = Vec::new();
    while let Some((tag, number, _)) = disk_set.to_run.pop() {
        asked.push(number);
        disk_set.on_done(Time::ZERO, tag, disk(number));
    }
    let [(_, _, outcome)] = std::mem::take(&mut disk_set.finished).try_into().unwrap();
    (asked, outcome)
}

fn keep() -> Job {
    Job::keep(chunk(1), Bytes::new())
}

#[test]
fn a_chunk_spills_from_a_full_disk_and_is_found_there() {
    let mut disk_set = DiskSet::new(0..3);
    let (home, _) = run(&mut disk_set, keep(), |_| Ok(Done::Saved));
    let at_home = |failure: Failure| {
        let home = home[0];
        move |disk| if disk == home { Err(failure.clone()) } else { Ok(Done::Saved) }
    };
    let (written, _) = run(&mut disk_set, keep(), at_home(Failure::Full));
    let (searched, found) = run(&mut disk_set, Job::Verify(chunk(1)), at_home(Failure::Missing));
    assert_eq!((written.len(), &searched, found), (2, &written, Ok(Done::Saved)));
    assert!(!disk_set.is_full());
}

#[test]
fn failed_disks_are_dropped_but_for_the_last() {
    let mut disk_set = DiskSet::new(0..3);
    let (asked, outcome) = run(&mut disk_set, keep(), |_| Err(Failure::Failed("no".into())));
    assert_eq!(disk_set.dropped, asked[..2]);
    assert!(disk_set.is_broken() && matches!(outcome, Err(Failure::Failed(_))));
}

#[test]
fn a_read_only_disk_still_serves_reads_but_backs_no_claim() {
    let mut disk_set = DiskSet::new(0..2);
    disk_set.on_read_only(1);
    let only_on_1 = |disk| if disk == 1 { Ok(Done::Saved) } else { Err(Failure::Missing) };
    let read = run(&mut disk_set, Job::Read(chunk(1)), only_on_1);
    assert_eq!(read, (vec![0, 1], Ok(Done::Saved)));
    let verify = run(&mut disk_set, Job::Verify(chunk(1)), only_on_1);
    assert_eq!(verify, (vec![0], Err(Failure::Missing)));
}

#[test]
fn a_failed_disk_that_then_hangs_holds_up_no_read_for_ever() {
    for job in [Job::Read(chunk(1)), Job::Lookup(chunk(1).id)] {
        let mut disk_set = DiskSet::new(0..2);
        disk_set.on_read_only(1);
        disk_set.submit(1, None, job.clone());
        for now in (0..=62).map(|second| Time(second * 1_000_000_000)) {
            while let Some((tag, disk, job)) = disk_set.to_run.pop() {
                let outcome = match job {
                    _ if disk == 1 => continue,
                    Job::Measure => Ok(Done::Measured(Space::default())),
                    Job::Lookup(_) => Ok(Done::Found(None)),
                    _ => Err(Failure::Missing),
                };
                disk_set.on_done(now, tag, outcome);
            }
            assert!(now > Time(59_000_000_000) || disk_set.finished.is_empty(), "it may be slow");
            disk_set.on_tick(now);
        }
        assert!(matches!(disk_set.finished[..], [(1, _, Err(_))]), "{job:?} never ends");
        assert_eq!((disk_set.readable(), &disk_set.dropped[..]), (1, &[1][..]));
        disk_set.finished.clear();
        disk_set.to_run.clear();
        assert_eq!(run(&mut disk_set, job, |_| Err(Failure::Missing)).0, [0]);
    }
}

#[test]
fn a_lookup_fails_if_a_disk_is_dropped_before_it_has_answered() {
    for lost in 0..2 {
        let mut disk_set = DiskSet::new(0..2);
        disk_set.submit(1, None, Job::Lookup(chunk(1).id));
        while let Some((tag, disk, _)) = disk_set.to_run.pop() {
            match disk == lost {
                true => disk_set.on_read_only(disk),
                false => disk_set.on_done(Time::ZERO, tag, Ok(Done::Found(None))),
            }
        }
        assert!(matches!(disk_set.finished[..], [(1, _, Err(_))]), "{:?}", disk_set.finished);
    }
}

#[test]
fn a_release_fails_if_any_disk_refuses_it() {
    for full in 0..3 {
        let disk = |disk| if disk == full { Err(Failure::Full) } else { Ok(Done::Saved) };
        let (_, outcome) = run(&mut DiskSet::new(0..3), Job::Free(chunk(1)), disk);
        assert_eq!(outcome, Err(Failure::Full));
    }
}

#[test]
fn a_disk_is_dropped_for_hanging_but_not_because_the_process_was_frozen() {
    let mut disk_set = DiskSet::new(0..2);
    disk_set.submit(1, None, keep());
    let mut dropped_after = |seconds: std::ops::Range<u64>| {
        seconds.for_each(|at| disk_set.on_tick(Time(at * 1_000_000_000)));
        disk_set.dropped.len()
    };
    assert_eq!([0..1, 600..601, 601..661].map(&mut dropped_after), [0, 0, 1]);
}

#[test]
fn a_stalled_disks_writes_go_to_another_and_what_it_stores_late_is_claimed() {
    let mut disk_set = DiskSet::new(0..2);
    disk_set.submit(1, None, keep());
    let (stuck, home, _) = disk_set.to_run.pop().unwrap();
    for now in (0..4).map(|second| Time(second * 1_000_000_000)) {
        disk_set.on_tick(now);
        for (tag, disk, _) in std::mem::take(&mut disk_set.to_run) {
            if disk != home {
                disk_set.on_done(now, tag, Ok(Done::Saved));
            }
        }
    }
    assert_eq!(std::mem::take(&mut disk_set.finished), [(1, 1 - home, Ok(Done::Saved))]);
    for job in [keep(), Job::Read(chunk(1))] {
        assert_eq!(run(&mut disk_set, job, |_| Ok(Done::Saved)).0, [1 - home]);
    }
    disk_set.on_done(Time(3_000_000_000), stuck, Ok(Done::Saved));
    assert!(disk_set.finished.is_empty() && disk_set.may_have_twice(&chunk(1)));
    assert_eq!(disk_set.late_copies, [(home, chunk(1))]);
}

#[test]
fn the_note_of_a_retry_waits_for_no_stalled_disk() {
    let mut disk_set = DiskSet::new(0..2);
    disk_set.on_written_again(&chunk(1));
    let record = chunkcast_wire::Record::new(chunk(1), crate::core::tests::placement());
    disk_set.submit(1, Some(0), Job::Note(record));
    for now in (0..10).map(|second| Time(second * 1_000_000_000)) {
        disk_set.on_tick(now);
        for (tag, disk, _) in std::mem::take(&mut disk_set.to_run) {
            if disk == 0 {
                disk_set.on_done(now, tag, Ok(Done::Saved));
            }
        }
    }
    assert_eq!(disk_set.finished.len(), 1, "the note waits for the other disk");

    // That disk may still free its copy, so no claim may rest on it.
    disk_set.finished.clear();
    for job in [keep(), Job::Verify(chunk(1))] {
        let failure = if job == keep() { Failure::Full } else { Failure::Missing };
        assert_eq!(run(&mut disk_set, job, |_| Err(failure.clone())).0, [0]);
    }
}

#[test]
fn a_retry_has_a_few_disks_free_its_earlier_copy_and_a_walk_has_them_all() {
    let mut disk_set = DiskSet::new(0..20);
    let (order, _) = run(&mut disk_set, Job::Verify(chunk(1)), |_| Err(Failure::Missing));
    let told_to_free = |disk_set: &mut DiskSet| {
        let record = chunkcast_wire::Record::new(chunk(1), crate::core::tests::placement());
        disk_set.submit(1, Some(order[1]), Job::Note(record));
        let mut told = BTreeSet::new();
        while let Some((tag, disk, job)) = disk_set.to_run.pop() {
            told.extend(matches!(job, Job::Free(_)).then_some(disk));
            disk_set.on_done(Time::ZERO, tag, Ok(Done::Saved));
        }
        assert_eq!(std::mem::take(&mut disk_set.finished), [(1, order[1], Ok(Done::Saved))]);
        told
    };
    disk_set.on_written_again(&chunk(1));
    assert_eq!(told_to_free(&mut disk_set), [order[0], order[2], order[3]].into());

    let copy = || Copy { chunk: chunk(1), noted: None };
    let has_it = |disk| [order[1], order[19]].contains(&disk);
    let listed = |disk| Ok(Done::Listed(Vec::from_iter(has_it(disk).then(copy))));
    run(&mut disk_set, Job::Walk { after: None, limit: 9, begins: true }, listed).1.unwrap();
    disk_set.on_written_again(&chunk(1));
    assert_eq!(told_to_free(&mut disk_set).len(), 19);
}

#[test]
fn a_retry_on_flash_waits_for_no_hard_disk_and_a_late_copy_concerns_a_few() {
    let mut disk_set = DiskSet::new(0..45);
    (1..45).for_each(|disk| disk_set.set_class(disk, DiskClass::Hard));
    let told_to_free = |disk_set: &mut DiskSet| {
        let record = chunkcast_wire::Record::new(chunk(1), crate::core::tests::placement());
        disk_set.submit(2, Some(0), Job::Note(record));
        let (note, ..) = disk_set.to_run.pop().unwrap();
        disk_set.on_done(Time::ZERO, note, Ok(Done::Saved));
        Vec::from_iter(disk_set.to_run.drain(..).map(|(_, disk, _)| disk))
    };
    disk_set.on_written_again(&chunk(1));
    assert_eq!(told_to_free(&mut disk_set), []);

    disk_set.submit(1, None, keep());
    let (stuck, ..) = disk_set.to_run.pop().unwrap();
    for now in (0..4).map(|second| Time(second * 1_000_000_000)) {
        disk_set.on_tick(now);
        for (tag, ..) in std::mem::take(&mut disk_set.to_run) {
            disk_set.on_done(now, tag, Ok(Done::Saved));
        }
    }
    let (_, overtaker, _) = disk_set.finished.pop().unwrap();
    disk_set.on_done(Time::ZERO, stuck, Ok(Done::Saved));
    let told = told_to_free(&mut disk_set);
    assert!(told.len() == LIKELY_DISKS && told.contains(&overtaker), "{told:?}");
}

#[test]
fn a_disk_is_not_hung_while_its_long_job_advances() {
    let mut disk_set = DiskSet::new(0..2);
    disk_set.submit(1, Some(1), Job::SaveIdentity(Default::default()));
    let mut dropped_after = |seconds: std::ops::Range<u64>, measured: Done| {
        for now in seconds.map(|at| Time(at * 1_000_000_000)) {
            disk_set.on_tick(now);
            for (tag, _, job) in std::mem::take(&mut disk_set.to_run) {
                if job == Job::Measure {
                    disk_set.on_done(now, tag, Ok(measured.clone()));
                }
            }
        }
        disk_set.dropped.len()
    };
    assert_eq!(dropped_after(0..600, Done::Advancing), 0);
    assert_eq!(dropped_after(600..662, Done::Measured(Space::default())), 1);
}

#[test]
fn a_job_that_meets_a_shortage_waits_for_as_long_as_that_lasts() {
    let mut disk_set = DiskSet::new(0..2);
    disk_set.submit(1, None, Job::Verify(chunk(1)));
    for second in 0..=100 {
        assert_eq!(disk_set.finished, []);
        let now = Time(second * 1_000_000_000);
        disk_set.on_tick(now);
        let outcome = if second < 100 { Err(Failure::Shortage) } else { Ok(Done::Saved) };
        assert_eq!(disk_set.to_run.len(), 3, "the job, and a measurement of each disk");
        for (tag, ..) in std::mem::take(&mut disk_set.to_run) {
            disk_set.on_done(now, tag, outcome.clone());
        }
    }
    assert!(matches!(disk_set.finished[..], [(1, _, Ok(_))]) && disk_set.dropped.is_empty());
}

/// A report to a successor log would otherwise leave out that disk's copies.
#[test]
fn a_listing_waits_for_the_one_disk_that_meets_a_shortage() {
    for short in 0..2 {
        let mut disk_set = DiskSet::new(0..2);
        disk_set.submit(1, None, Job::Walk { after: None, limit: 9, begins: true });
        let copy = Ok(Done::Listed(vec![Copy { chunk: chunk(1), noted: None }]));
        for outcome in [Err(Failure::Shortage), copy.clone()] {
            assert_eq!(disk_set.finished, []);
            disk_set.on_tick(Time::ZERO);
            disk_set.to_run.retain(|(.., job)| *job != Job::Measure);
            for (tag, disk, _) in std::mem::take(&mut disk_set.to_run) {
                let none = Ok(Done::Listed(Vec::new()));
                let outcome = if disk == short { outcome.clone() } else { none };
                disk_set.on_done(Time::ZERO, tag, outcome);
            }
        }
        assert!(matches!(&disk_set.finished[..], [(1, _, outcome)] if *outcome == copy));
    }
}

#[test]
fn a_disk_that_stays_too_full_for_a_session_is_dropped_if_another_has_room() {
    let session = Job::SaveIdentity(Default::default());
    // A retirement holds up nothing, and a dropped disk would hold up a recovery.
    let retirement = Job::Retire(chunkcast_wire::Run::new("run").unwrap());
    for (job, free_bytes, dropped) in
        [(&session, 0, vec![]), (&session, 1 << 30, vec![1]), (&retirement, 1 << 30, vec![])]
    {
        let mut disk_set = DiskSet::new(0..2);
        disk_set.on_tick(Time::ZERO);
        let space = Space { capacity_bytes: 1 << 30, free_bytes, ..Space::default() };
        for (tag, ..) in std::mem::take(&mut disk_set.to_run) {
            disk_set.on_done(Time::ZERO, tag, Ok(Done::Measured(space)));
        }
        let mut save_at = |seconds: u32, is_full: bool| {
            let now = Time::ZERO + seconds * Duration::from_secs(1);
            // A retirement goes to every disk, and must be repeated if one refuses it.
            disk_set.submit(1, (!matches!(job, Job::Retire(_))).then_some(1), job.clone());
            while let Some((tag, disk, _)) = disk_set.to_run.pop() {
                let is_refused = is_full && disk == 1;
                let outcome = if is_refused { Err(Failure::Full) } else { Ok(Done::Saved) };
                disk_set.on_done(now, tag, outcome);
            }
            (disk_set.finished.pop().unwrap().2.is_ok(), disk_set.dropped.clone())
        };
        assert_eq!(save_at(0, true), (false, vec![]), "a moment's fullness drops no disk");
        assert_eq!(save_at(1, false), (true, vec![]));
        assert_eq!(save_at(10, true), (false, vec![]));
        assert_eq!(save_at(15, true), (false, dropped));
    }
}

#[test]
fn a_chunk_that_lies_on_two_disks_stays_only_on_the_one_that_notes_it() {
    let mut disk_set = DiskSet::new(0..2);
    let listed = |disk| {
        let held = (0..=usize::from(disk)).map(|n| Copy { chunk: chunk(n), noted: None });
        Ok(Done::Listed(held.collect()))
    };
    drop(run(&mut disk_set, Job::Walk { after: None, limit: 9, begins: true }, listed));
    let mut note_on_1 = |index, outcome: Outcome| {
        let record = chunkcast_wire::Record::new(chunk(index), crate::core::tests::placement());
        disk_set.submit(1, Some(1), Job::Note(record));
        let mut others = Vec::new();
        while let Some((tag, disk, job)) = disk_set.to_run.pop() {
            let result = if disk == 1 { outcome.clone() } else { Err(Failure::Full) };
            others.extend((!matches!(job, Job::Note(_))).then_some((disk, job)));
            disk_set.on_done(Time::ZERO, tag, result);
        }
        assert_eq!(std::mem::take(&mut disk_set.finished), [(1, 1, outcome)]);
        others
    };
    assert_eq!(note_on_1(1, Ok(Done::Saved)), []);
    assert_eq!(note_on_1(0, Err(Failure::Missing)), []);
    assert_eq!(note_on_1(0, Ok(Done::Saved)), [(0, Job::Free(chunk(0)))]);
}

#[test]
fn listings_merge_without_skipping_a_copy() {
    let listed = |indices: &[usize]| {
        Ok(Done::Listed(indices.iter().map(|&n| Copy { chunk: chunk(n), noted: None }).collect()))
    };
    let job = Job::List { after: None, limit: 3 };
    let (_, page) = run(&mut DiskSet::new(0..2), job, |disk| match disk {
        0 => listed(&[1, 2, 7]),
        _ => listed(&[2, 5, 6]),
    });
    assert_eq!(page, listed(&[1, 2, 5]));
}

#[test]
fn chunks_go_to_flash_until_it_is_full_and_are_found_on_any_disk() {
    let mut disk_set = DiskSet::new(0..45);
    (0..44).for_each(|disk| disk_set.set_class(disk, DiskClass::Hard));
    let keep = |number| Job::keep(chunk(number), Bytes::new());
    for number in 0..100 {
        assert_eq!(run(&mut disk_set, keep(number), |_| Ok(Done::Saved)).0, [44]);
    }
    assert_eq!(disk_set.class_for_ingest(), DiskClass::Flash);
    let flash_fails =
        |it: Failure| move |disk| if disk == 44 { Err(it.clone()) } else { Ok(Done::Saved) };
    let (written, _) = run(&mut disk_set, keep(100), flash_fails(Failure::Full));
    assert_eq!((written.len(), disk_set.class_for_ingest()), (2, DiskClass::Hard));
    assert_eq!(run(&mut disk_set, Job::Read(chunk(100)), flash_fails(Failure::Missing)).0, written);
}

/// Each disk is offered 120 MB/s, and works in cycles.
#[test]
fn one_hard_disk_of_44_that_is_ten_times_slower_holds_up_next_to_nothing() {
    const SIZE: u32 = 4_000_000;
    let mut disk_set = DiskSet::new(0..44);
    (0..44).for_each(|disk| disk_set.set_class(disk, DiskClass::Hard));
    // For each disk: the writes that wait, those of its cycle, and when that ends.
    let mut disks = vec![(Vec::new(), Vec::new(), 0); 44];
    let mut waits_ms = Vec::new();
    for step in 0..20_000_u64 {
        let now = Time(step * 750_000);
        disk_set.set_time(now);
        let digest = chunkcast_wire::Digest::of(&step.to_le_bytes());
        disk_set.submit(
            step + 1,
            None,
            Job::keep(Chunk { size: SIZE, digest, ..chunk(1) }, Bytes::new()),
        );
        disk_set.to_run.drain(..).for_each(|(tag, disk, _)| disks[usize::from(disk)].0.push(tag));
        for (number, (waiting, cycle, ends_at)) in disks.iter_mut().enumerate() {
            if *ends_at <= now.0 {
                cycle.drain(..).for_each(|tag| disk_set.on_done(now, tag, Ok(Done::Saved)));
                std::mem::swap(waiting, cycle);
                let ms = cycle.len() * if number == 0 { 160 } else { 16 } + cycle.len().min(1) * 50;
                *ends_at = now.0 + ms as u64 * 1_000_000;
            }
        }
        waits_ms.extend(disk_set.finished.drain(..).map(|(tag, ..)| (step + 1 - tag) * 3 / 4));
    }
    waits_ms.sort();
    let [most, longest] = [waits_ms[waits_ms.len() * 995 / 1000], waits_ms[waits_ms.len() - 1]];
    assert!(waits_ms.len() > 19_700 && most < 400 && longest < 1500, "{most} and {longest} ms");
}

#[test]
fn a_lookup_of_a_recent_chunk_begins_where_that_went() {
    let mut disk_set = DiskSet::new(0..44);
    for number in 0..10 {
        let (home, _) =
            run(&mut disk_set, Job::keep(chunk(number), Bytes::new()), |_| Ok(Done::Saved));
        let (asked, _) =
            run(&mut disk_set, Job::Lookup(chunk(number).id), |_| Ok(Done::Found(None)));
        assert_eq!((asked[0], asked.len()), (home[0], 44));
    }
}
