//! Each file of a real folder is deleted, cut short or flipped, under a running store or a stopped one.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use chunkcast_disk::{Access, Disk, RealDisk};
use chunkcast_store::{CataloguePart, LogBinding, OpenError};
use chunkcast_wire::{CatalogueEntry, Fact, Founding, Retirable, SimulatedAdmin};
use rustix::io::Errno;
use tempfile::TempDir;

use crate::hooked::Hooked;
use crate::*;

const SEGMENT: &str = "segment-0000000000";
const JOURNAL: &str = "journal-000000000000";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Delete,
    Cut,
    FlipFront,
    FlipEnd,
}

impl Harm {
    fn apply(self, path: &Path) {
        let file = fs::File::options().write(true).open(path).unwrap();
        let bytes = fs::read(path).unwrap();
        let flip = |at: usize| file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
        match self {
            Harm::Delete => fs::remove_file(path).unwrap(),
            Harm::Cut => file.set_len(0).unwrap(),
            Harm::FlipFront => flip(9),
            Harm::FlipEnd => flip(bytes.len() - 9),
        }
        file.sync_all().unwrap();
    }
}

fn open_real(folder: &TempDir) -> Result<(Store, Recovered), OpenError> {
    let disk = Arc::new(RealDisk::open(folder).unwrap());
    // A hard disk gets a checkpoint a sixth as often.
    Store::open(disk, StoreConfig { reserve_bytes: 0, is_hard: Some(false), ..config() })
}

/// Most copies are in the index's one checkpoint, and the last only in the journal.
fn filled() -> (TempDir, Store, Vec<Frame>) {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = open_real(&folder).unwrap();
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    let frames = Vec::from_iter((0..50).map(|n| Frame::new(n, 1000)));
    for some in frames.chunks(49) {
        store.run(some.iter().map(Frame::keep).collect());
    }
    (folder, store, frames)
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|it| files_under(&it.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}

fn each_case(harms: &[Harm], check: impl Fn(&Path, Harm)) {
    let (folder, ..) = filled();
    let files = files_under(folder.path());
    assert_eq!(files.len(), 6, "{files:?}");
    for file in &files {
        harms.iter().for_each(|&harm| check(file.strip_prefix(&folder).unwrap(), harm));
    }
}

fn verify(store: &Store, frame: &Frame) -> Result<Done, Failure> {
    one(store, Job::Verify(frame.chunk.clone()))
}

fn passes_a_scrub(store: &Store, frames: &[Frame]) -> bool {
    one(store, Job::Walk { after: None, limit: 100, begins: true }).is_ok()
        && frames.iter().all(|frame| verify(store, frame).is_ok())
}

#[test]
fn after_a_scrub_either_the_damage_is_known_or_a_restart_reads_everything() {
    each_case(&[Harm::Delete, Harm::Cut, Harm::FlipFront, Harm::FlipEnd], |name, harm| {
        let (folder, store, frames) = filled();
        assert!(passes_a_scrub(&store, &frames));
        harm.apply(&folder.path().join(name));
        if passes_a_scrub(&store, &frames) {
            drop(store);
            let (store, recovered) = open_real(&folder).unwrap();
            assert_eq!(recovered.identity, identity(1), "{name:?} {harm:?}");
            assert!(passes_a_scrub(&store, &frames), "{name:?} {harm:?}");
        }
    });
}

#[test]
fn a_start_brings_back_every_copy_whatever_has_happened_to_the_index_or_the_journal() {
    each_case(&[Harm::Delete, Harm::Cut, Harm::FlipFront, Harm::FlipEnd], |name, harm| {
        if !name.starts_with("index.table") && name != JOURNAL {
            return;
        }
        let (folder, store, frames) = filled();
        drop(store);
        harm.apply(&folder.path().join(name));
        let (store, recovered) = open_real(&folder).unwrap();
        assert!(name == JOURNAL || recovered.identity.incarnation == 0, "{name:?} {harm:?}");
        one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(2) })).unwrap();
        assert!(passes_a_scrub(&store, &frames), "{name:?} {harm:?}");
    });
}

#[test]
fn a_missing_or_shortened_file_needs_no_scrub_and_a_failed_store_confirms_nothing() {
    each_case(&[Harm::Delete, Harm::Cut], |name, harm| {
        let (folder, store, frames) = filled();
        frames[0].read(&store).unwrap();
        harm.apply(&folder.path().join(name));
        let has_failed = (0..16).any(|_| one(&store, Job::Measure).is_err());
        assert_eq!(has_failed, name != "label", "{name:?} {harm:?}");
        assert_eq!(verify(&store, &frames[0]).is_err(), has_failed, "{name:?} {harm:?}");
        assert_eq!(one(&store, frames[0].keep()).is_err(), has_failed, "{name:?} {harm:?}");
        drop(store);
        open_real(&folder).unwrap();
    });
}

#[test]
fn nothing_is_confirmed_in_a_file_that_was_just_deleted_or_cut() {
    for name in [SEGMENT, JOURNAL] {
        for harm in [Harm::Delete, Harm::Cut] {
            let (folder, store, frames) = filled();
            frames[0].read(&store).unwrap();
            harm.apply(&folder.path().join(name));
            assert!(name == JOURNAL || verify(&store, &frames[0]).is_err(), "{harm:?}");
            let kept = one(&store, Frame::new(99, 1000).keep());
            assert!(matches!(kept, Err(Failure::Failed(_))), "{name} {harm:?}");
        }
    }
}

#[test]
fn a_scrub_mends_a_header_and_a_destroyed_page_of_the_journal() {
    let (folder, store, frames) = filled();
    let journal = fs::File::options().write(true).open(folder.path().join(JOURNAL)).unwrap();
    let Ok(Done::Kept { mark }) = verify(&store, &frames[49]) else { panic!() };
    journal.write_all_at(&[7; 8192], (mark.pages() - 1) * 8192).unwrap();
    Harm::FlipFront.apply(&folder.path().join(SEGMENT));
    assert!(passes_a_scrub(&store, &frames));
    drop(store);
    assert_eq!(open_real(&folder).unwrap().1.identity, identity(1));
    Harm::Delete.apply(&folder.path().join(JOURNAL));
    assert!(passes_a_scrub(&open_real(&folder).unwrap().0, &frames));
}

#[test]
fn without_direct_io_a_copy_is_still_verified_on_the_device() {
    let bytes_from_devices = || {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|it| it.strip_prefix("read_bytes: ")?.parse::<u64>().ok()).unwrap()
    };
    let [direct, buffered] = [true, false].map(|direct_io| {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let disk = Arc::new(RealDisk::open(&folder).unwrap().with_direct_io(direct_io));
        let (store, _) = Store::open(disk, StoreConfig { reserve_bytes: 0, ..config() }).unwrap();
        let frame = Frame::new(0, 100_000);
        one(&store, frame.keep()).unwrap();
        let before = bytes_from_devices();
        (0..10).for_each(|_| drop(verify(&store, &frame).unwrap()));
        bytes_from_devices() - before >= 500_000
    });
    // A file system in memory has no device to read.
    assert!(buffered || !direct);
}

#[test]
fn no_error_of_any_file_costs_a_copy_once_it_has_passed() {
    const FILES: [&str; 3] = ["label", JOURNAL, SEGMENT];
    let errnos =
        [Errno::IO, Errno::UCLEAN, Errno::BADMSG, Errno::ACCESS, Errno::ROFS, Errno::STALE];
    let errnos = errnos.into_iter().chain([Errno::NOSPC, Errno::DQUOT, Errno::MFILE, Errno::NOMEM]);
    for (name, errno) in errnos.flat_map(|errno| FILES.map(|name| (name, errno))) {
        for is_stopped in [false, true] {
            let (disk, frames) =
                (SimDisk::new(0), Vec::from_iter((0..50).map(|n| Frame::new(n, 1000))));
            let (store, _) = open(&disk);
            one(&store, Job::SaveIdentity(identity(1))).unwrap();
            frames
                .chunks(49)
                .for_each(|some| drop(store.run(some.iter().map(Frame::keep).collect())));
            disk.kill();
            disk.revive();
            let fails = Arc::new(AtomicBool::new(is_stopped));
            let switch = fails.clone();
            let hook = move |opened: &str| match opened == name && fails.load(Relaxed) {
                true => Err(errno.into()),
                false => Ok(()),
            };
            if let Ok((store, _)) = Store::open(Arc::new(Hooked(disk.clone(), hook)), config()) {
                switch.store(true, Relaxed);
                drop(one(&store, Job::SaveIdentity(identity(2))));
                let passes = passes_a_scrub(&store, &frames);
                assert!(!passes || name != SEGMENT || !is_stopped, "{errno}");
                (0..16).for_each(|_| drop(one(&store, Job::Measure)));
            } else {
                assert!(is_stopped);
            }
            disk.kill();
            let (store, _) = open(&disk);
            one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(3) })).unwrap();
            assert!(passes_a_scrub(&store, &frames), "{name} {errno} {is_stopped}");
        }
    }
}

#[test]
fn a_scrub_has_a_damaged_catalogue_fetched_again() {
    let retire = |n| {
        let order =
            SimulatedAdmin.retire(ClusterId(1), Retirable::from_name(&format!("old{n}/")).unwrap());
        CatalogueEntry { recoveries: 0, fact: Fact::Order { order, chunks: None } }
    };
    let part = Some(CataloguePart { entries: (0..3).map(retire).collect(), ..Default::default() });
    let log_binding = LogBinding { founding: Some(Founding::first(1)), ..Default::default() };
    let save = Job::SaveLogBinding { log_binding, part };
    let first_records = |store: &Store| match one(store, Job::ReadCatalogue { offset: 0 }) {
        Ok(Done::CataloguePage(page)) => page.records,
        other => panic!("{other:?}"),
    };
    // The end of the file is its reserve.
    for harm in [Harm::Delete, Harm::Cut, Harm::FlipFront] {
        let (folder, store, frames) = filled();
        one(&store, save.clone()).unwrap();
        let whole = first_records(&store);
        harm.apply(&folder.path().join("catalogue"));
        assert!(passes_a_scrub(&store, &frames));
        assert!((0..2).any(|_| one(&store, Job::Measure) == Ok(Done::LacksCatalogue)), "{harm:?}");
        drop(store);
        let (store, recovered) = open_real(&folder).unwrap();
        one(&store, save.clone()).unwrap();
        assert_eq!((recovered.catalogue.is_damaged, first_records(&store)), (true, whole));
    }
}

#[test]
fn a_bad_sector_costs_a_store_with_no_journal_only_the_copy_that_it_is_in() {
    // In the first header, just after it, and deep in the first payload.
    for (offset, keeps_file) in
        [0, 9000, 90_000].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (disk, frames) = (SimDisk::new(0), [0, 1, 2].map(|n| Frame::new(n, 100_000)));
        let (store, _) = open(&disk);
        one(&store, Job::SaveIdentity(identity(1))).unwrap();
        frames.iter().for_each(|frame| drop(one(&store, frame.keep()).unwrap()));
        disk.kill();
        match keeps_file {
            true => disk.open(JOURNAL, Access::Buffered).unwrap().write_at(8192, &[&[0; 3 * 8192]]),
            false => disk.remove(JOURNAL),
        }
        .unwrap();
        disk.set_bad_sector(SEGMENT, offset);
        let (store, _) = open(&disk);
        one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(2) })).unwrap();
        let are_read = frames.map(|frame| frame.read(&store).is_ok());
        assert_eq!(are_read, [false, true, true], "{offset} {keeps_file}");
    }
}

/// A stopped store with one copy, and a `standing` file.
fn stopped_with_a_copy() -> (SimDisk, Frame) {
    let (disk, frame) = (SimDisk::new(0), Frame::new(0, 1000));
    let (store, _) = open(&disk);
    let bind = Job::SaveLogBinding { log_binding: Default::default(), part: None };
    for job in [Job::SaveIdentity(identity(1)), bind, frame.keep()] {
        one(&store, job).unwrap();
    }
    disk.kill();
    disk.revive();
    (disk, frame)
}

#[test]
fn a_bad_sector_in_the_standing_file_costs_no_copy() {
    let (disk, frame) = stopped_with_a_copy();
    disk.set_bad_sector("standing", 0);
    let opened = Store::open(disk.shared(), config());
    let (store, _) = opened.expect("a bad sector in `standing` keeps the store shut");
    frame.read(&store).unwrap();
}

#[test]
fn an_identity_that_an_unreadable_standing_file_may_overrule_never_counts_again() {
    let (disk, frame) = stopped_with_a_copy();
    let (store, _) = open(&disk);
    disk.set_full(true);
    // The journal runs out of pages, so the last of these are in `standing`.
    (2..200).for_each(|n| drop(one(&store, Job::SaveIdentity(identity(n))).unwrap()));
    disk.kill();
    disk.revive();
    disk.set_full(false);
    let hook = |name: &str| if name == "standing" { Err(Errno::IO.into()) } else { Ok(()) };
    let (store, recovered) = Store::open(Arc::new(Hooked(disk.clone(), hook)), config()).unwrap();
    assert!(recovered.identity.incarnation == 0 && (1..199).contains(&recovered.identity.session));
    let next = Identity { incarnation: 2, ..identity(200) };
    one(&store, Job::SaveIdentity(next)).unwrap();
    disk.kill();
    let (store, recovered) = open(&disk);
    assert_eq!(recovered.identity, next, "the error has passed");
    frame.read(&store).unwrap();
}

#[test]
fn a_full_disk_serves_its_copies_although_its_index_must_be_rebuilt() {
    let (disk, frame) = stopped_with_a_copy();
    disk.open("reindexing", Access::Buffered).unwrap();
    // Something else takes whatever the old index and journal give back.
    disk.set_capacity(0);
    let opened = Store::open(disk.shared(), config());
    let (store, recovered) = opened.expect("a rebuild with no room keeps the store shut");
    frame.read(&store).unwrap();
    assert!(recovered.read_only && verify(&store, &frame).is_err(), "it backs no claim");
}

#[test]
fn a_read_only_disk_serves_its_copies_whatever_has_happened_to_its_journal() {
    for was_rebuilding in [false, true] {
        let (disk, frame) = stopped_with_a_copy();
        disk.remove(JOURNAL).unwrap();
        if was_rebuilding {
            for name in ["reindexing", JOURNAL] {
                disk.open(name, Access::Buffered).unwrap();
            }
        }
        disk.set_read_only(true);
        frame.read(&open(&disk).0).unwrap();
    }
}

#[test]
fn a_rebuilt_index_leaves_out_punched_copies_but_not_dark_frames_or_rot() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    let bytes = Bytes::from(vec![0; 30_000]);
    let dark =
        Frame { chunk: Chunk::of(ChunkId::new("run/dark").unwrap(), &bytes).unwrap(), bytes };
    let frames = [Frame::new(0, 30_000), Frame::new(1, 30_000), dark];
    frames.iter().for_each(|frame| drop(one(&store, frame.keep()).unwrap()));
    disk.kill();
    disk.revive();
    // Each record begins on a block, and takes eight.
    let segment = disk.open(SEGMENT, Access::Direct).unwrap();
    segment.punch_hole(4096..7 * 4096).unwrap();
    segment.punch_hole(9 * 4096..10 * 4096).unwrap();
    disk.remove(JOURNAL).unwrap();
    let (store, _) = open(&disk);
    let read = frames.map(|frame| frame.read(&store));
    assert_eq!(read, [Err(Failure::Missing), Err(Failure::Damaged), Ok(false)]);
}

#[test]
fn a_rebuild_that_found_no_room_ends_once_there_is_some() {
    let (disk, frame) = stopped_with_a_copy();
    disk.open("reindexing", Access::Buffered).unwrap();
    disk.set_capacity(0);
    drop(Store::open(disk.shared(), config()));
    disk.kill();
    disk.set_full(false);
    frame.read(&open(&disk).0).unwrap();
}

#[test]
fn damage_that_a_write_or_a_compaction_finds_is_told_unless_it_is_mended() {
    let (disk, config) = (SimDisk::new(0), StoreConfig { segment_bytes: 4 << 20, ..config() });
    let (store, _) = Store::open(disk.shared(), config).unwrap();
    let told = || {
        (0..3).find_map(|_| match one(&store, Job::Measure) {
            Ok(Done::FoundDamaged(chunks)) => Some(chunks),
            _ => None,
        })
    };
    let frames = Vec::from_iter((0..20).map(|n| Frame::new(n, 300_000)));
    frames.iter().for_each(|frame| drop(one(&store, frame.keep()).unwrap()));
    for offset in [100_000, 400_000] {
        assert!(disk.flip_bit(SEGMENT, offset, 0));
    }
    one(&store, frames[1].keep()).unwrap();
    assert_eq!(told(), None);

    frames[1..].iter().for_each(|frame| drop(one(&store, frame.free()).unwrap()));
    assert_eq!(told(), Some(vec![frames[0].chunk.clone()]));
}
