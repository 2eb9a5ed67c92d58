//! Receipts that a voter signed together share their room, and each comes back as it was given.

use chunkcast_disk::{Disk, prefix_range};
use chunkcast_wire::{Branch, Founding, Receipt, Role, SimulatedKey};

use crate::*;

type Signed = (Frame, Option<Box<Receipt>>);

/// Of two runs and of none, in turn. Some have IDs so long that few fit a page of the journal.
fn frames(count: usize) -> Vec<Frame> {
    let directories = ["a/".into(), format!("b/{}/", "x".repeat(240)), String::new()];
    (0..count).map(|n| Frame::named(&format!("{}{n}", directories[n % 3]), 10)).collect()
}

fn sign(frames: &[Frame], voter: u16) -> Vec<Signed> {
    let claims = Vec::from_iter((0..).zip(frames.iter().map(|frame| frame.chunk.clone())));
    let key = SimulatedKey(ClusterId(1), Role::Server(ServerId(voter)));
    let branches = Branch::sign(claims.chunks(200), Founding::first(1), &key);
    let voucher = Bytes::from("a voucher");
    let receipts = branches.iter().flat_map(|branch| branch.receipts(&voucher));
    frames.iter().cloned().zip(receipts.map(|(_, receipt)| Some(Box::new(receipt)))).collect()
}

fn notes(signed: &[Signed]) -> Vec<Job> {
    let note =
        |(frame, receipt): Signed| Record { receipt, ..Record::new(frame.chunk, placement(1)) };
    signed.iter().cloned().map(note).map(Job::Note).collect()
}

fn all(store: &Store, jobs: impl IntoIterator<Item = Job>) {
    store.run(jobs.into_iter().collect()).into_iter().for_each(|outcome| drop(outcome.unwrap()));
}

fn look_up(store: &Store, frame: &Frame) -> Option<Record> {
    match one(store, Job::Lookup(frame.chunk.id.clone())) {
        Ok(Done::Found(record)) => record,
        other => panic!("{other:?}"),
    }
}

fn check(store: &Store, signed: &[Signed]) {
    for (frame, receipt) in signed {
        assert_eq!(&look_up(store, frame).unwrap().receipt, receipt, "{}", frame.chunk.id);
    }
}

/// The bytes of the table's rows of receipts, lone and shared, after a checkpoint.
fn receipt_bytes(store: Store, disk: &SimDisk) -> usize {
    all(&store, (0..50).map(|n| Frame::new(n, 1).keep()));
    all(&store, (0..50).map(|n| Frame::new(n, 1).free()));
    drop(store);
    let (table, mut bytes) = (disk.table_read_only("index", 1 << 20).unwrap(), 0);
    for range in [b"q", b"t"].map(|kind| prefix_range(kind)) {
        let mut count = |key: &[u8], value: &[u8]| {
            bytes += key.len() + value.len();
            std::ops::ControlFlow::Continue(())
        };
        table.scan_range(&range.start, Some(&range.end), &mut count).unwrap();
    }
    bytes
}

#[test]
fn a_shared_receipt_takes_about_one_hash_and_goes_with_its_run() {
    let (disk, frames) = (SimDisk::new(0), Vec::from_iter(frames(900).into_iter().step_by(3)));
    let (store, signed) = (open(&disk).0, sign(&frames, 0));
    all(&store, frames.iter().map(Frame::keep));
    all(&store, notes(&signed));
    let each = receipt_bytes(store, &disk) / frames.len();
    assert!((20..35).contains(&each), "{each} bytes");

    let store = open(&disk).0;
    check(&store, &signed);
    one(&store, retire("a")).unwrap();
    assert_eq!(receipt_bytes(store, &disk), 0);
}

#[test]
fn a_shared_receipt_stays_until_the_last_of_its_copies_has_gone_or_has_another() {
    for checkpoint_changes in [1, 40, 10_000] {
        let (disk, frames) = (SimDisk::new(0), frames(120));
        let reopen = || {
            disk.drop_unsynced();
            Store::open(disk.shared(), StoreConfig { checkpoint_changes, ..config() }).unwrap().0
        };
        let mut signed = sign(&frames, 0);
        all(&reopen(), frames.iter().map(Frame::keep));
        all(&reopen(), notes(&signed));
        for (voter, again) in (1..).zip([20..21, 10..50, 30..31]) {
            signed.splice(again.clone(), sign(&frames[again.clone()], voter));
            all(&reopen(), notes(&signed[again]));
            check(&reopen(), &signed);
        }
        all(&reopen(), frames.iter().map(|frame| frame.note(2)));
        while !signed.is_empty() {
            let store = reopen();
            all(&store, signed.split_off(signed.len() / 2).iter().map(|(frame, _)| frame.free()));
            check(&store, &signed);
        }
        assert_eq!(receipt_bytes(open(&disk).0, &disk), 0);
    }
}

#[test]
fn a_power_cut_leaves_no_note_without_its_receipt() {
    let (frames, mut torn) = (frames(300), 0);
    let mut signed = sign(&frames[..200], 0);
    signed.extend(frames[200..].chunks(1).flat_map(|alone| sign(alone, 0)));
    for seed in 0..60 {
        let disk = SimDisk::new(seed);
        let store = open(&disk).0;
        all(&store, frames.iter().map(Frame::keep));
        all(&store, notes(&signed[..1]));
        disk.lose_power_after(seed % 4);
        store.run(notes(&signed));
        drop(store);
        disk.revive();

        let store = open(&disk).0;
        let mut noted = signed.clone();
        noted.retain(|(frame, _)| look_up(&store, frame).is_some());
        check(&store, &noted);
        torn += usize::from((2..signed.len()).contains(&noted.len()));
    }
    assert!(torn > 0, "no power cut tore the batch");
}

/// Two runs fill a small store, and their copies are freed and signed anew at random.
#[test]
fn receipts_outlast_compaction_full_disks_and_power_cuts_and_go_with_their_copies() {
    let (mut checked, mut refused) = (0, 0);
    for seed in 0..100 {
        let (disk, rng) = (SimDisk::new(seed), &mut SmallRng::seed_from_u64(seed));
        let config = StoreConfig { segment_bytes: 64 << 10, ..space::small_config(1 << 20) };
        let config = StoreConfig { checkpoint_changes: 40 << (seed % 5), ..config };
        // Each with the receipts that it may have, where `None` stands for no note.
        let mut copies: Vec<(Frame, Vec<Option<Box<Receipt>>>)> = Vec::new();
        let mut names = (0..).map(|n| format!("{}/{n}", ["old", "kept", "kept/deeper"][n % 3]));
        for _ in 0..6 {
            let store = Store::open(disk.shared(), config.clone()).unwrap().0;
            for (frame, receipts) in &copies {
                let receipt = look_up(&store, frame).map(|record| record.receipt.unwrap());
                assert!(receipts.contains(&receipt), "seed {seed}");
                checked += usize::from(receipt.is_some());
            }
            disk.lose_power_after(rng.next_u64() % 400);
            for _ in (0..40).take_while(|_| disk.is_powered()) {
                let new = Vec::from_iter(names.by_ref().take(20).map(|id| Frame::named(&id, 3000)));
                store.run(new.iter().map(Frame::keep).collect());
                copies.extend(new.into_iter().map(|frame| (frame, vec![None])));
                copies.retain(|(frame, may)| {
                    *may != [None] || frame.read(&store) != Err(Failure::Missing)
                });
                let chosen = Vec::from_iter(copies.iter_mut().filter(|_| rng.next_u32() % 3 == 0));
                let signed = sign(&Vec::from_iter(chosen.iter().map(|it| it.0.clone())), 0);
                let job = |(note, (frame, receipt)): (Job, Signed)| match rng.next_u64()
                    % (3 + seed % 25)
                {
                    0 => (frame.free(), None),
                    _ => (note, receipt),
                };
                let (jobs, receipts): (_, Vec<_>) =
                    notes(&signed).into_iter().zip(signed).map(job).unzip();
                for (((_, may), receipt), outcome) in
                    chosen.into_iter().zip(receipts).zip(store.run(jobs))
                {
                    refused += usize::from(outcome == Err(Failure::Full));
                    may.retain(|_| outcome.is_err());
                    may.push(receipt);
                }
                disk.set_full(seed % 4 == 0);
            }
            disk.power_loss();
            disk.revive();
            disk.set_full(false);
        }
        let store = open(&disk).0;
        let kept = copies.iter().filter(|it| it.0.chunk.id.as_str().starts_with("kept/"));
        all(&store, kept.map(|it| it.0.free()).chain([retire("old")]));
        assert_eq!(receipt_bytes(store, &disk), 0, "seed {seed}");
    }
    assert!(checked > 1000 && refused > 0, "{checked} {refused}");
}
