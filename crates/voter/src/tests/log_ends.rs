//! The last voter's folder has a run's only record at the end of its log. No successor may deny that run.

use std::io;

use chunkcast_consensus::SEAT_FILE;
use chunkcast_disk::sim::{SimDisk, Snapshot};
use chunkcast_disk::{Access, BLOCK_BYTES};

use super::cluster::CLUSTER;
use super::*;
use crate::applier::Applier;
use crate::folder::Slot;
use crate::{settle_table, succeed};

const SURVIVOR: u16 = 0;
/// The commit of the first is known to the survivor, and that of the second may not be.
const LATE_IDS: [&str; 2] = ["known/0", "last/0"];

struct Survivor {
    disk: SimDisk,
    stopped: Snapshot,
    seed: ClusterMap,
    /// The newest file of the log, and where the records end that the last checkpoint covers.
    log: (String, u64),
}

impl Survivor {
    fn new() -> Survivor {
        let mut cluster = Cluster::start(9, 1);
        (0..20).for_each(|number| _ = cluster.write(number..number + 1, &[5, 6, 7]));
        let disk = cluster.disks[&SURVIVOR].clone();
        cluster.run(5 * SECOND);
        // Another checkpoint follows at once, and then none for two seconds.
        cluster.write(20..21, &[5, 6, 7]);
        cluster.run(SECOND / 2);
        let name = disk.shared().list().unwrap().into_iter().rfind(|it| it.starts_with("log-"));
        let file = disk.shared().open_read_only(name.as_ref().unwrap(), Access::Buffered).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        let log = (name.unwrap(), bytes.iter().rposition(|&byte| byte != 0).unwrap() as u64);
        for id in LATE_IDS {
            let chunk = Chunk::of(ChunkId::new(id).unwrap(), b"frame").unwrap();
            (5..8).for_each(|it| cluster.connection(it).claim(chunk.clone(), ClaimKind::Holds));
            cluster.write(0..0, &[5, 6, 7]);
        }
        let map = cluster.voters[&SURVIVOR].core.state_machine().map().clone();
        let founding = map.founding.unwrap().successor(1).unwrap();
        let seed = map.for_successor(founding, ServerId(SURVIVOR));
        cluster.stop_voter(SURVIVOR);
        let survivor = Survivor { stopped: disk.snapshot(), disk, seed, log };
        let records = survivor.table().records;
        assert!(records.find(&ChunkId::new(LATE_IDS[0]).unwrap()).unwrap().is_none());
        survivor
    }

    fn table(&self) -> Applier {
        let disk = self.disk.shared();
        Applier::open(Slot::in_use(&*disk).unwrap().unwrap().open(&*disk).unwrap()).unwrap().0
    }

    fn promise(&self) -> io::Result<Doubting> {
        let StoppedVoter { table, unsettled } = settle_table(&*self.disk.shared())?;
        assert!(table.is_some(), "the table is sound");
        Ok(Doubting { unsettled, ..Doubting::default() })
    }

    fn found(&self, doubting: &Doubting) -> bool {
        succeed(&*self.disk.shared(), CLUSTER, &self.seed, doubting).is_ok()
    }

    fn assert_doubts_every_run(&self, case: &str) {
        let Applier { state_machine, records, .. } = self.table();
        assert_eq!(state_machine.founding(), self.seed.founding, "{case}");
        let doubts = |id| state_machine.doubts(Scope::one(id), &records).unwrap();
        for id in LATE_IDS.into_iter().chain(["run/new"]) {
            assert!(doubts(id), "{case}: {id} looks new");
        }
        assert!(!doubts("new/0"), "{case}");
    }
}

#[test]
fn a_power_cut_at_any_step_of_a_succession_forgets_no_run() {
    let survivor = Survivor::new();
    for operations in 0.. {
        survivor.disk.restore(&survivor.stopped);
        survivor.disk.lose_power_after(operations);
        let is_done = survivor.promise().is_ok_and(|it| survivor.found(&it));
        survivor.disk.power_loss();
        survivor.disk.revive();
        if !is_done {
            assert!(survivor.found(&survivor.promise().unwrap()));
        }
        survivor.assert_doubts_every_run(&format!("after {operations} operations"));
        if is_done {
            break;
        }
    }
}

#[test]
fn a_promise_on_a_full_disk_forgets_no_run() {
    let survivor = Survivor::new();
    survivor.disk.set_full(true);
    let doubting = survivor.promise().unwrap();
    survivor.disk.set_full(false);
    assert!(survivor.found(&doubting));
    survivor.assert_doubts_every_run("on a full disk");
}

#[test]
fn a_rotten_record_does_not_hide_the_end_of_the_log() {
    let survivor = Survivor::new();
    let (name, covered) = &survivor.log;
    for offset in (0..*covered).step_by(997) {
        survivor.disk.restore(&survivor.stopped);
        assert!(survivor.disk.flip_bit(name, offset, 0));
        assert!(survivor.found(&survivor.promise().unwrap()));
        survivor.assert_doubts_every_run(&format!("with rot at {offset}"));
    }
}

#[test]
fn a_bad_sector_in_the_log_costs_neither_the_table_nor_the_end_of_the_log() {
    let survivor = Survivor::new();
    let (name, covered) = &survivor.log;
    assert!(*covered >= BLOCK_BYTES as u64);
    survivor.disk.set_bad_sector(name, 0);
    assert!(survivor.found(&survivor.promise().unwrap()));
    survivor.assert_doubts_every_run("with a bad sector");
}

#[test]
fn a_lost_seat_costs_neither_the_table_nor_the_end_of_the_log() {
    let survivor = Survivor::new();
    type Loss = fn(&SimDisk);
    let losses: [(&str, Loss); 3] = [
        ("rot", |disk| assert!(disk.flip_bit(SEAT_FILE, 6, 0))),
        ("no seat", |disk| disk.shared().remove(SEAT_FILE).unwrap()),
        ("a bad sector", |disk| disk.set_bad_sector(SEAT_FILE, 0)),
    ];
    for (case, lose) in losses {
        survivor.disk.restore(&survivor.stopped);
        lose(&survivor.disk);
        assert!(survivor.found(&survivor.promise().unwrap()), "{case}");
        survivor.assert_doubts_every_run(case);
    }
}

#[test]
fn a_lost_seat_and_a_rotten_first_header_do_not_hide_the_end_of_the_log() {
    const HEADER_BYTES: u64 = 24;
    let survivor = Survivor::new();
    let (name, _) = &survivor.log;
    // With no offset, the header's sector cannot be read.
    for offset in (0..HEADER_BYTES).map(Some).chain([None]) {
        survivor.disk.restore(&survivor.stopped);
        survivor.disk.shared().remove(SEAT_FILE).unwrap();
        match offset {
            Some(offset) => assert!(survivor.disk.flip_bit(name, offset, 0)),
            None => survivor.disk.set_bad_sector(name, 0),
        }
        assert!(survivor.found(&survivor.promise().unwrap()));
        survivor.assert_doubts_every_run(&format!("with rot at {offset:?}"));
    }
}

#[test]
fn a_damaged_table_and_its_log_each_still_name_their_runs() {
    let survivor = Survivor::new();
    let disk = survivor.disk.shared();
    disk.open(Slot::in_use(&*disk).unwrap().unwrap().damage_marker(), Access::Buffered).unwrap();
    let names = |id| {
        let StoppedVoter { table, unsettled } = settle_table(&*disk).unwrap();
        assert_eq!(table, None);
        unsettled.iter().any(|it| it.borrowed().contains(Scope::one(id)))
    };
    assert!(LATE_IDS.into_iter().all(names) && !names("new/0"));
    for name in disk.list().unwrap().iter().filter(|it| it.starts_with("log-")) {
        disk.remove(name).unwrap();
    }
    assert!(names("run/new") && !names(LATE_IDS[0]) && !names("new/0"));
}

#[test]
fn a_folder_that_has_lost_its_marker_still_names_the_runs_of_its_log_and_table() {
    let survivor = Survivor::new();
    let disk = survivor.disk.shared();
    for name in disk.list().unwrap().iter().filter(|it| it.starts_with("use-placements-")) {
        disk.remove(name).unwrap();
    }
    let StoppedVoter { table, unsettled } = settle_table(&*disk).unwrap();
    let names = |id| unsettled.iter().any(|it| it.borrowed().contains(Scope::one(id)));
    assert!(table.is_none() && LATE_IDS.into_iter().all(names) && !names("new/0"));
    for name in disk.list().unwrap().iter().filter(|it| it.starts_with("log-")) {
        disk.remove(name).unwrap();
    }
    assert_eq!(settle_table(&*disk).unwrap().unsettled, [Scope::under("run/").owned()]);
}
