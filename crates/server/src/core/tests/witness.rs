//! What a holder vouches for, and what it keeps as evidence.

use chunkcast_disk::sim::SimDisk;
use chunkcast_store::{Store, StoreConfig};
use chunkcast_wire::{ClaimKind, Duty, Offer, Poll, Stamp, Transmit};

use super::*;
use crate::core::copies::MAX_COPIES_IN_PROGRESS;

#[test]
fn a_holder_does_not_confirm_a_copy_that_it_has_found_damaged_or_whose_disk_has_failed() {
    for failure in [Failure::Damaged, Failure::Missing, Failure::Failed("no".into())] {
        let disk = |job: &Job| match job {
            Job::Verify(_) => Some(Err(failure.clone())),
            Job::Lookup(_) => Some(Ok(Done::Found(Some(Record::new(chunk(0), placement()))))),
            job => empty_disk(job),
        };
        let mut rig = Rig::registered();
        rig.core.copies.want(chunk(0), Want::Inspect, &mut rig.core.jobs);
        rig.run(1, disk);
        let from = Source { addr: "10.0.0.2:7000".parse().unwrap(), key: KeyId::new(1, true) };
        rig.core.on_control(rig.now, from, Control::Ask(chunk(0).id), &mut rig.out.net);
        rig.run(1, disk);
        let said = rig.out.net.transmits.into_iter().filter_map(|transmit| match transmit.body {
            Body::Control(Control::Answer { holding, .. }) => Some(holding),
            _ => None,
        });
        assert_eq!(Vec::from_iter(said), [Holding::Nothing], "{failure}");
    }
}

/// A reader finds the copy damaged, and the disk is slow to read it again.
#[test]
fn a_holder_does_not_confirm_a_copy_that_a_reader_has_found_damaged() {
    for others_in_progress in [0, MAX_COPIES_IN_PROGRESS / 2] {
        let disk = |job: &Job| match job {
            Job::Read(_) => Some(Err(Failure::Damaged)),
            Job::Verify(_) => None,
            Job::Lookup(_) => Some(Ok(Done::Found(Some(Record::new(chunk(0), placement()))))),
            job => empty_disk(job),
        };
        let mut rig = Rig::registered();
        for n in 1..=others_in_progress {
            rig.core.copies.want(chunk(n), Want::Reclaim(jobs::Disks::ALL), &mut rig.core.jobs);
        }
        rig.read(0);
        rig.run(1, disk);
        rig.core.on_control(rig.now, writer(), Control::Ask(chunk(0).id), &mut rig.out.net);
        rig.run(1, disk);
        let confirms = |transmit: &Transmit| {
            matches!(
                transmit.body,
                Body::Control(Control::Answer { holding: Holding::Noted(_), .. })
            )
        };
        assert!(!rig.out.net.transmits.iter().any(confirms), "beside {others_in_progress} others");
    }
}

/// Whether the holder vouches for the first chunk when the writer asks so.
fn vouches(
    rig: &mut Rig,
    question: Control,
    disk: impl Fn(&Job) -> Option<Result<Done, Failure>>,
) -> bool {
    rig.out.net.transmits.clear();
    rig.core.on_control(rig.now, writer(), question, &mut rig.out.net);
    rig.run(1, disk);
    rig.out.net.transmits.iter().any(|transmit| match &transmit.body {
        Body::Control(Control::Answer { holding, .. }) => {
            matches!(holding, Holding::Noted(_) | Holding::Verified(_))
        }
        _ => false,
    })
}

#[test]
fn a_holder_does_not_confirm_a_copy_that_a_write_has_found_damaged_and_not_replaced() {
    for is_full in [true, false] {
        let (disk, bytes) = (SimDisk::new(0), bytes::Bytes::from(vec![7; 5000]));
        let config = StoreConfig::new(ClusterId(1), ServerId(0));
        let (store, recovered) = Store::open(disk.shared(), config).unwrap();
        let run = |job: &Job| store.run(vec![job.clone()]).pop();
        let mut rig = Rig::started_on(vec![Some(recovered)]);
        rig.run(1, run);
        let chunk = Chunk::of(chunk(0).id, &bytes).unwrap();
        run(&Job::keep(chunk.clone(), bytes.clone()));
        run(&Job::Note(Record::new(chunk.clone(), placement())));
        assert!(vouches(&mut rig, Control::Verify(chunk.clone()), run));

        rot(&disk, &bytes);
        disk.set_full(is_full);
        let keep = Want::Keep { bytes, ticket: None, suspects: None, partial: None, turn: None };
        rig.core.copies.want(chunk.clone(), keep, &mut rig.core.jobs);
        rig.run(1, run);
        let is_sound = matches!(run(&Job::Read(chunk.clone())), Some(Ok(_)));
        assert_eq!(is_sound, !is_full);
        assert_eq!(rig.claims.iter().any(|it| it.kind == ClaimKind::Damaged), is_full);
        assert!(is_sound || !vouches(&mut rig, Control::Ask(chunk.id), run));
    }
}

fn rot(disk: &SimDisk, bytes: &[u8]) {
    use chunkcast_disk::{Access, Disk};
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("segment-")) {
        let file = disk.open(name, Access::Buffered).unwrap();
        let mut content = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut content).unwrap();
        if let Some(at) = content.windows(bytes.len()).position(|it| it == bytes) {
            file.write_at(at as u64, &[b"rot!"]).and(file.sync()).unwrap();
        }
    }
}

/// The read goes on to the other disk, which might have the chunk too.
#[test]
fn a_holder_does_not_confirm_a_damaged_copy_while_its_other_disk_hangs() {
    let disk = |job: &Job| match job {
        Job::Verify(_) => Some(Ok(Done::Kept { mark: Mark::default() })),
        Job::Lookup(_) => Some(Ok(Done::Found(Some(Record::new(chunk(0), placement()))))),
        job => empty_disk(job),
    };
    let mut rig = Rig::registered_on(vec![Some(Recovered::default()); 2]);
    assert!(vouches(&mut rig, Control::Verify(chunk(0)), disk));
    assert!(vouches(&mut rig, Control::Ask(chunk(0).id), disk));
    let has_answered = Cell::new(false);
    let harmed = |job: &Job| match job {
        Job::Read(_) | Job::Verify(_) => {
            (!has_answered.replace(true)).then_some(Err(Failure::Damaged))
        }
        job => disk(job),
    };
    rig.read(0);
    rig.run(1, harmed);
    assert!(!vouches(&mut rig, Control::Ask(chunk(0).id), harmed));
}

fn writer() -> Source {
    Source { addr: "10.0.0.2:7000".parse().unwrap(), key: KeyId::new(1, true) }
}

/// The writer has missed whatever it was told before, and polls.
#[test]
fn no_verdict_is_given_or_repeated_once_a_reader_has_found_the_copy_damaged() {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Found {
        Never,
        WhileClaimed,
        WhileNoting,
        AfterTheVerdict,
    }
    for found in [Found::Never, Found::WhileClaimed, Found::WhileNoting, Found::AfterTheVerdict] {
        let disk = |notes: bool| {
            move |job: &Job| match job {
                Job::Keep { .. } => Some(Ok(Done::Kept { mark: Mark::default() })),
                Job::Read(_) | Job::Verify(_) => Some(Err(Failure::Damaged)),
                Job::Note(_) | Job::NoteAt(..) if !notes => None,
                job => empty_disk(job),
            }
        };
        let (mut rig, transfer) = (Rig::registered(), TransferId(1));
        let poll = |rig: &mut Rig| {
            let poll = Poll { stamp: Stamp::of(rig.now), transfers: vec![transfer] };
            rig.core.on_control(rig.now, writer(), Control::Poll(poll), &mut rig.out.net);
        };
        let step = |rig: &mut Rig, step: Found| {
            if step == found {
                rig.read(0);
            }
            poll(rig);
            rig.run(1, disk(step == Found::AfterTheVerdict));
        };
        let offer = Offer {
            transfer,
            serial: 1,
            chunks: vec![chunk(0)],
            chunk_list: None,
            piece_bytes: 1400,
            duties: vec![Duty { server: ServerId(0), keep: true, answer: true }],
            sent: 0,
            repaired: true,
            stamp: Stamp::of(rig.now),
            data_stamp: Stamp::of(rig.now),
            round_trip_us: 100,
            oldest_open: 0,
            age_ms: 0,
            usual_kb_s: 0,
            suspects: None,
            chained: false,
        };
        rig.core.on_control(rig.now, writer(), Control::Offer(offer), &mut rig.out.net);
        rig.run(1, disk(false));
        let number = rig.claims.last().expect("the empty chunk is whole at once").number;
        step(&mut rig, Found::WhileClaimed);
        let holder = Outcome::Holder { placement: placement(), whole: true, existing: false };
        let outcomes = vec![(number, holder)];
        rig.core.on_voter(rig.now, Message::Outcomes { session: 1, outcomes });
        step(&mut rig, Found::WhileNoting);
        rig.run(1, disk(true));
        step(&mut rig, Found::AfterTheVerdict);

        rig.out.net.transmits.clear();
        poll(&mut rig);
        rig.run(1, disk(true));
        let has_verdict = rig.out.net.transmits.iter().any(|transmit| match &transmit.body {
            Body::Control(Control::Status(it)) => {
                it.transfers.iter().any(|it| !it.verdicts.is_empty())
            }
            _ => false,
        });
        assert_eq!(has_verdict, found == Found::Never, "{found:?}");
    }
}

#[test]
fn a_copy_that_was_read_before_its_verdict_came_outlives_a_log_that_has_lost_the_commit() {
    for is_read in [false, true] {
        let disk = SimDisk::new(0);
        let start = || {
            disk.power_loss();
            Store::open(disk.shared(), StoreConfig::new(ClusterId(1), ServerId(0))).unwrap()
        };
        start().0.run(vec![Job::keep(chunk(0), Default::default())]);
        let (store, recovered) = start();
        let mut rig = Rig::started_on(vec![Some(recovered)]);
        rig.run(1, |job| store.run(vec![job.clone()]).pop());
        if is_read {
            let request = Message::Request { number: 0, request: Request::ReadCommitted(chunk(0)) };
            let up = StreamEvent::up_with_usual_key(chunkcast_wire::Role::Reader);
            let proof = StreamEvent::Message(proof(chunk(0), 0));
            for event in [up, proof, StreamEvent::Message(request)] {
                rig.core.on_stream(rig.now, StreamId::Accepted(0), event, &mut rig.out);
            }
            rig.run(1, |job| store.run(vec![job.clone()]).pop());
        }

        let (store, recovered) = start();
        let mut rig = Rig::started_on(vec![Some(recovered)]);
        rig.run(1, |job| store.run(vec![job.clone()]).pop());
        let outcomes = vec![(rig.claims.last().unwrap().number, Outcome::Expired)];
        rig.core.on_voter(rig.now, Message::Outcomes { session: 1, outcomes });
        rig.run(1, |job| store.run(vec![job.clone()]).pop());
        assert_eq!(store.run(vec![Job::Read(chunk(0))])[0].is_ok(), is_read);
        assert_eq!(rig.core.copies.unexplained, u64::from(is_read));
    }
}

#[test]
fn a_resumed_server_gives_up_its_incarnation_however_much_it_has_claimed_since() {
    let claim = |chunks: std::ops::Range<usize>| {
        let mut rig = Rig::registered();
        chunks.for_each(|n| rig.core.copies.claims.open(chunk(n), ClaimKind::Holds, 0));
        let claims = rig.core.copies.claims.take_batch(rig.now).unwrap().1;
        (rig, claims[1].number)
    };
    let ((_, forgotten), (_, own)) = (claim(0..2), claim(2..6));
    for (last_in_the_log, session) in [(own, Some(1)), (forgotten, None)] {
        let (mut rig, _) = claim(2..6);
        let outcomes = vec![(last_in_the_log, Outcome::Pending)];
        rig.core.on_voter(rig.now, Message::Outcomes { session: 1, outcomes });
        assert_eq!(rig.core.session_manager.session(), session);
        let registration = rig.core.session_manager.take_registration(rig.now);
        assert!(registration.is_none_or(|it| it.disks[0].unwrap().incarnation == 0));
    }
}

#[test]
fn a_server_with_no_working_disk_refuses_to_scrub() {
    let (mut rig, stream) = (Rig::registered(), StreamId::Accepted(0));
    rig.read(1);
    rig.run(1, |_| Some(Err(Failure::Failed("no".into()))));
    let request = Message::Request { number: 0, request: Request::Scrub };
    let up = StreamEvent::up_with_usual_key(chunkcast_wire::Role::Admin);
    for event in [up, StreamEvent::Message(request)] {
        rig.core.on_stream(rig.now, stream, event, &mut rig.out);
    }
    rig.core.poll(rig.now, &mut rig.out);
    let refusal = Message::Reply { number: 0, reply: Reply::Refused(Refusal::Unavailable) };
    let mut sent = rig.out.net.stream_ops.iter();
    assert!(sent.any(|(_, op)| matches!(op, StreamOp::Send(it) if *it == refusal)));
}
