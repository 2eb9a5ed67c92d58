//! `format-3/` is a voter's table as commit fcad07b left it when it was killed in the middle of
//! purging. Of the runs `filler-det00` to `filler-det63`, with ten records of 4 MB each, 00, 01 and
//! 10 to 49 are retired, and so are `beam/b` and `beam/c`. Many of their records are still there.
//! The old `ls` listed 235 chunks, and its `status` still counted 436.

use std::ops::{Bound, ControlFlow};
use std::process;

use chunkcast_disk::{Disk, RealDisk};
use chunkcast_placement::{Command, RecordStore, Records, Totals, scan_table};
use chunkcast_wire::{ClusterId, Retirable, Run, SimulatedAdmin};

const SAVED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-3/.");

fn run(name: &str) -> Retirable {
    Retirable::Run(Run::new(name).unwrap())
}

#[test]
fn a_table_of_format_3_loses_its_retired_records_and_gains_totals() {
    let folder = tempfile::tempdir().unwrap();
    let copied = process::Command::new("cp").args(["-r", SAVED]).arg(folder.path()).status();
    assert!(copied.unwrap().success());
    let open = || {
        let table = RealDisk::open(&folder).unwrap().table("placements-a", 0).unwrap();
        let mut records = RecordStore::new(table);
        let state_machine = records.saved_state_machine().unwrap().unwrap();
        state_machine.restore_unnumbered(&mut records);
        let mut rows = 0;
        let count = |_: &str, _| {
            rows += 1;
            ControlFlow::Continue(())
        };
        scan_table(&**records.table(), Bound::Unbounded, count).unwrap();
        assert_eq!(state_machine.counters().chunks, rows);
        (state_machine, records)
    };

    let (mut state_machine, mut records) = open();
    assert_eq!(
        (state_machine.counters().chunks, state_machine.counters().bytes),
        (235, 880_010_032)
    );
    assert!(records.is_retired("filler-det49/0000000000").unwrap());
    assert_eq!(
        records.totals(&run("beam")).unwrap(),
        Totals { chunks: 4, bytes: 27, ..Totals::default() }
    );
    assert_eq!(
        records.totals(&run("beam/a")).unwrap(),
        Totals { chunks: 3, bytes: 17, ..Totals::default() }
    );

    let retire = Command::Retire(SimulatedAdmin.retire(ClusterId(1), run("beam")));
    state_machine.apply(retire, &mut records, &mut Vec::new()).unwrap();
    records.begin_checkpoint(&state_machine).unwrap().write(Vec::new()).unwrap();
    drop(records);
    assert_eq!(open().0.counters().chunks, 231);
}
