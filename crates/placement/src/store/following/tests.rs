use std::ops::Range;
use std::sync::Arc;

use chunkcast_disk::Table;
use chunkcast_disk::sim::SimDisk;
use chunkcast_wire::{ClusterMap, Digest, Founding, Holder, Placement, ServerId};

use super::*;
use crate::Entry;
use crate::rows::record_row;

/// The ring of format 8 held this many commits.
const RING: u64 = 8192 * 1024;

/// IDs sort the other way from the order of their commits.
fn id(number: u64) -> ChunkId {
    format!("run/{:020}", u64::MAX - number).parse().unwrap()
}

fn ordered(numbers: Range<u64>) -> Vec<Commit> {
    numbers.map(|number| Commit { id: id(number), cursor: number + 1 }).collect()
}

fn unordered(numbers: impl DoubleEndedIterator<Item = u64>) -> Vec<Commit> {
    numbers.rev().map(|number| Commit::unordered(id(number))).collect()
}

fn entry() -> Entry {
    let holders = [1, 2, 3].map(|server| Holder { server: ServerId(server), incarnation: 1 });
    Entry::new(Digest([7; 32]), 9, Placement { generation: 1, holders })
}

fn seed() -> ClusterMap {
    ClusterMap::seed("239.1.0.0:1".parse().unwrap(), &[], &[])
}

struct Voter {
    state_machine: StateMachine,
    records: RecordStore,
}

impl Voter {
    fn open(table: Arc<dyn Table>, state_machine: StateMachine) -> Voter {
        let mut records = RecordStore::new(table);
        records.load_feed(&state_machine).unwrap();
        Voter { state_machine, records }
    }

    fn new() -> Voter {
        Voter::open(SimDisk::new(1).shared().table("t", 0).unwrap(), StateMachine::found(seed()))
    }

    /// A table of format 8 with `commits`. The run has the first 5000, and those from `2 * RING` on.
    fn upgraded_at(commits: u64) -> Voter {
        let Voter { mut state_machine, records } = Voter::new();
        let numbers = (0..5000).chain(2 * RING..commits);
        let mut rows =
            Vec::from_iter(numbers.map(|number| record_row(id(number).as_str(), &entry())));
        let page = String::from_iter((2 * RING..commits).map(|number| format!("{}\n", id(number))));
        rows.push((b"\0feed\0\0\0\0\0\0\0\0".to_vec(), Some(page.into_bytes())));
        records.table.commit(rows).unwrap();
        state_machine.set_commits(commits);
        Voter::open(records.table, state_machine)
    }

    fn commit(&mut self, numbers: Range<u64>) {
        for number in numbers.clone() {
            self.records.announce(number, &id(number));
            self.records.insert(id(number), entry()).unwrap();
        }
        self.state_machine.set_commits(numbers.end);
    }

    fn commit_marked(&mut self, numbers: Range<u64>) {
        self.records.mark_new_records(&self.state_machine);
        self.commit(numbers);
    }

    fn restart(&mut self) {
        self.records.begin_checkpoint(&self.state_machine).unwrap().write(Vec::new()).unwrap();
        let state_machine = self.records.saved_state_machine().unwrap().unwrap();
        *self = Voter::open(self.records.table.clone(), state_machine);
    }
}

/// All that the voters give when they answer in turn, and whether any warned of repeats.
fn follow(voters: &[Voter], prefix: &str, mut from: Cursor) -> (Vec<Commit>, bool) {
    let (mut commits, mut after, mut may_repeat) = (Vec::new(), None, false);
    for Voter { state_machine, records } in voters.iter().cycle().take(20) {
        let page =
            records.follow(state_machine.commit_numbers(), prefix, (from, after.as_ref()), &mut 0);
        let page = page.unwrap().unwrap();
        commits.extend(page.commits);
        may_repeat |= page.may_repeat;
        if !page.more {
            return (commits, may_repeat);
        }
        (from, after) = (Cursor::At(page.next), page.after);
    }
    panic!("it takes too many pages");
}

#[test]
fn a_run_is_followed_in_order_however_many_commits_lie_within_it() {
    let mut voters = [Voter::new()];
    let late = 10_000_000_000;
    for first in [0, late] {
        voters[0].commit_marked(first..first + 5);
        voters[0].restart();
    }
    voters[0].commit_marked(late + 5..late + 7);
    let all = [ordered(0..5), ordered(late..late + 7)].concat();
    assert_eq!(follow(&voters, "run/", Cursor::Oldest), (all.clone(), false));
    assert_eq!(follow(&voters, "run/", Cursor::At(3)), (all[3..].to_vec(), false));
}

#[test]
fn chunks_from_before_the_ring_come_once_though_voters_were_upgraded_at_different_points() {
    let (last_lap, marked) = (2 * RING, 2 * RING + 20);
    let mut voters = [last_lap + 10, marked].map(Voter::upgraded_at);
    voters[0].commit(last_lap + 10..marked);
    voters.iter_mut().for_each(|voter| voter.commit_marked(marked..marked + 5));
    let all = [unordered((0..5000).chain(last_lap..marked)), ordered(marked..marked + 5)].concat();
    for _ in 0..2 {
        assert!(follow(&voters, "run/", Cursor::Oldest) == (all.clone(), false));
        assert!(follow(&voters, "run/", Cursor::At(all[7].cursor)) == (all.clone(), false));
        assert!(follow(&voters, "run/", Cursor::At(3)) == (all.clone(), true));
        assert_eq!(follow(&voters, "other/", Cursor::At(3)), (Vec::new(), false));
        let from_ring = follow(&voters, "run/", Cursor::At(last_lap + 4));
        assert_eq!(from_ring, (ordered(last_lap + 4..marked + 5), false));
        voters.iter_mut().for_each(Voter::restart);
        voters.reverse();
    }
}

#[test]
fn a_successor_goes_on_from_its_predecessors_cursors() {
    let mut voter = Voter::new();
    voter.commit_marked(0..10);
    voter.restart();
    let Voter { state_machine, mut records } = voter;
    let founding = Founding { lineage: 1, recoveries: 1, nonce: 9 };
    records.end_log(&state_machine);
    let state_machine = state_machine
        .into_successor(seed().for_successor(founding, ServerId(0)), 1, &mut records)
        .unwrap();
    let (mut voters, first) = ([Voter { state_machine, records }], founding.first_cursor());
    voters[0].restart();
    voters[0].commit_marked(first..first + 3);
    for _ in 0..2 {
        for (cursor, may_repeat) in [(0, false), (4, false), (10, false), (12, true)] {
            let expected = [ordered(cursor..10), ordered(first..first + 3)].concat();
            assert_eq!(follow(&voters, "run/", Cursor::At(cursor)), (expected, may_repeat));
        }
        voters[0].restart();
    }
}
