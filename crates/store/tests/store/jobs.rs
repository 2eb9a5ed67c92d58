use chunkcast_disk::Disk;
use chunkcast_store::{OpenError, audit};

use crate::*;

#[test]
fn jobs_keep_their_contract() {
    let disk = SimDisk::new(0);
    let (store, recovered) = open(&disk);
    assert_eq!(recovered, Recovered::default());
    let (frame, rival) = (Frame::new(1, 5000), Frame::new(1, 6000));
    let lookup = || one(&store, Job::Lookup(frame.chunk.id.clone()));

    let wrong = Job::keep(frame.chunk.clone(), rival.bytes.slice(1000..));
    let outcomes = store.run(vec![wrong, frame.note(1), frame.free()]);
    assert_eq!(outcomes[..2], [Err(Failure::WrongBytes), Err(Failure::Missing)]);
    assert!(matches!(outcomes[2..], [Ok(Done::Freed { .. })]));

    assert!(store.run(vec![frame.keep(), rival.keep()]).iter().all(Result::is_ok));
    assert_eq!(lookup(), Ok(Done::Found(None)));
    one(&store, frame.note(2)).unwrap();
    let written = store.meter().bytes_written();
    one(&store, frame.note(1)).unwrap();
    one(&store, frame.keep()).unwrap();
    assert_eq!(store.meter().bytes_written(), written);
    let record = Record::new(frame.chunk.clone(), placement(2));
    assert_eq!(lookup(), Ok(Done::Found(Some(record))));

    one(&store, Job::SaveMap("a long map".into())).unwrap();
    one(&store, Job::SaveMap("a map".into())).unwrap();
    disk.drop_unsynced();
    let (_, recovered) = open(&disk);
    assert_eq!((recovered.map, recovered.undecided), (Some("a map".into()), vec![rival.chunk]));
}

#[test]
fn a_provisional_mark_replaces_no_note_and_leaves_its_copy_to_be_claimed() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    let frames = [Frame::new(1, 5000), Frame::new(2, 5000)];
    store.run(vec![frames[0].keep(), frames[1].keep()]);
    one(&store, frames[1].note(1)).unwrap();
    let found = frames.each_ref().map(|Frame { chunk, .. }| {
        one(&store, Job::Note(Record::new(chunk.clone(), placement(2).provisional()))).unwrap();
        one(&store, Job::Lookup(chunk.id.clone())).unwrap()
    });
    let noted = Record::new(frames[1].chunk.clone(), placement(1));
    assert_eq!(found, [Done::Found(None), Done::Found(Some(noted))]);
    disk.drop_unsynced();
    assert_eq!(open(&disk).1.undecided, [frames[0].chunk.clone()]);
}

#[test]
fn a_folder_opens_only_for_its_own_server() {
    let disk = SimDisk::new(0);
    open(&disk);
    let error = |config| Store::open(disk.shared(), config).err().unwrap();
    let other = error(StoreConfig { cluster: ClusterId(9), ..config() });
    assert!(matches!(other, OpenError::OtherCluster { .. }));
    let other = error(StoreConfig { server: ServerId(9), ..config() });
    assert!(matches!(other, OpenError::OtherServer { .. }));
}

#[test]
fn writes_share_syncs_and_add_little() {
    let disk = SimDisk::new(0);
    let (store, _) =
        Store::open(disk.shared(), StoreConfig::new(ClusterId(1), ServerId(2))).unwrap();
    let large = Frame::new(1, 4_000_000);
    one(&store, large.keep()).unwrap();
    one(&store, large.note(1)).unwrap();
    assert!(store.meter().bytes_written() < 4_030_000);

    let before = disk.counters();
    store.run((2..102).map(|n| Frame::new(n, 8000).keep()).collect());
    assert_eq!(disk.counters().syncs - before.syncs, 2);
    assert!(disk.counters().bytes_written - before.bytes_written < 830_000);
}

#[test]
fn freed_space_comes_back_and_the_journal_stays_short() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    let frames = Vec::from_iter((0..1200).map(|n| Frame::new(n, 20_000)));
    frames.iter().for_each(|frame| drop(one(&store, frame.keep())));
    let full = audit(&disk).unwrap().bytes_on_disk;
    store.run(frames.iter().step_by(2).map(Frame::free).collect());
    assert!(audit(&disk).unwrap().bytes_on_disk < full * 2 / 3);
    frames.iter().skip(1).step_by(2).for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
    let more = Vec::from_iter((1200..1800).map(|n| Frame::new(n, 20_000)));
    more.iter().for_each(|frame| drop(one(&store, frame.keep())));
    assert!(audit(&disk).unwrap().bytes_on_disk < full * 7 / 6);
    store.run(frames.iter().chain(&more).map(Frame::free).collect());
    open(&disk);
    assert_eq!(disk.list().unwrap(), ["journal-000000000001", "label"]);
}

#[test]
fn a_full_disk_refuses_chunks_takes_notes_restarts_and_recovers() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    let frames = Vec::from_iter((0..30).map(|n| Frame::new(n, 100)));
    store.run(frames.iter().map(Frame::keep).collect());
    disk.set_full(true);
    let late = Frame::new(99, 100);
    assert_eq!(one(&store, late.keep()), Err(Failure::Full));
    frames.iter().for_each(|frame| assert_eq!(one(&store, frame.note(1)), Ok(Done::Saved)));

    disk.power_loss();
    let (store, _) = open(&disk);
    assert_eq!(frames[0].read(&store), Ok(true));
    let refused = (2..999).find_map(|generation| one(&store, frames[0].note(generation)).err());
    assert_eq!(refused, Some(Failure::Full));
    disk.set_full(false);
    one(&store, late.keep()).unwrap();
}

#[test]
fn a_failed_sync_ends_writing_but_not_reading() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    let (first, second) = (Frame::new(1, 100), Frame::new(2, 100));
    one(&store, first.keep()).unwrap();
    disk.fail_next_sync();
    for job in [second.keep(), second.keep(), first.note(1)] {
        assert!(matches!(one(&store, job), Err(Failure::Failed(_))));
    }
    assert_eq!((first.read(&store), second.read(&store)), (Ok(false), Err(Failure::Missing)));
}

#[test]
fn the_logs_position_is_as_durable_as_a_note_and_costs_no_sync() {
    let disk = SimDisk::new(0);
    let founding = chunkcast_wire::Founding::first(1);
    // Enough for the position to come from checkpoints as well as from the journal.
    for index in 0..30 {
        let (store, _) = open(&disk);
        let position = chunkcast_wire::LogPosition { founding, epoch: 7, index };
        let frame = Frame::new(index, 100);
        one(&store, frame.keep()).unwrap();
        let syncs = disk.counters().syncs;
        one(&store, Job::NoteAt(Record::new(frame.chunk.clone(), placement(1)), position)).unwrap();
        assert!(index > 0 || disk.counters().syncs == syncs + 1);
        disk.drop_unsynced();
        assert_eq!(open(&disk).1.position, Some(position));
    }
}

#[test]
fn a_receipt_is_as_durable_as_its_note_and_goes_with_its_copy() {
    let disk = SimDisk::new(0);
    let found = |store: &Store, frame: &Frame| match one(store, Job::Lookup(frame.chunk.id.clone()))
    {
        Ok(Done::Found(Some(record))) => record.receipt,
        other => panic!("{other:?}"),
    };
    // The longer vouchers take several pages. Receipts come from checkpoints and from the journal.
    let receipt = |n: u64| {
        let (voucher, proof) = (Frame::new(n % 3, 4000 * (n % 3) as usize + 9), Frame::new(n, 190));
        Some(Box::new(chunkcast_wire::Receipt { voucher: voucher.bytes, proof: proof.bytes }))
    };
    let frames = Vec::from_iter((0..30).map(|n| Frame::new(n, 100)));
    for (n, frame) in (0..).zip(&frames) {
        let (store, _) = open(&disk);
        one(&store, frame.keep()).unwrap();
        let record = Record::new(frame.chunk.clone(), placement(1));
        one(&store, Job::Note(Record { receipt: receipt(n), ..record })).unwrap();
        disk.drop_unsynced();
    }
    let (store, _) = open(&disk);
    for (n, frame) in (0..).zip(&frames) {
        one(&store, frame.note(2)).unwrap();
        assert_eq!(found(&store, frame), receipt(n));
        for job in [frame.free(), frame.keep(), frame.note(3)] {
            one(&store, job).unwrap();
        }
        assert_eq!(found(&store, frame), None);
    }
}
