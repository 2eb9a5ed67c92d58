mod doubts;
mod evictions;
mod losses;
mod refused;
mod withdrawals;

use std::cell::Cell;

use chunkcast_wire::*;

use crate::state_machine::opening::Edition;
use crate::{Command, MemoryRecords, Notice, Records, StateMachine};

const SERVERS: u16 = 8;
const UNMARKED: ClaimKind = ClaimKind::Inherited { marked: None, damaged: false };
const MARKED: ClaimKind =
    ClaimKind::Inherited { marked: Some([ServerId(0), ServerId(1), ServerId(2)]), damaged: false };

/// A disk that an earlier log has admitted.
const USED: Option<DiskState> =
    Some(DiskState { incarnation: 0, mark: Mark { session: 1, writes: 0 } });
const EMPTY: Option<DiskState> =
    Some(DiskState { incarnation: 0, mark: Mark { session: 0, writes: 0 } });

struct Log {
    state_machine: StateMachine,
    records: MemoryRecords,
    number: u64,
}

thread_local! {
    /// The rules of each successor that a test founds.
    static EDITION: Cell<Edition> = const { Cell::new(Edition::RemembersLosses) };
}

fn location(server: u16) -> Location {
    Location { server: ServerId(server), rack: server, addr: "10.0.0.1:7000".parse().unwrap() }
}

fn servers(numbers: impl IntoIterator<Item = u16>) -> Vec<ServerId> {
    numbers.into_iter().map(ServerId).collect()
}

impl Log {
    fn first(found: fn(Founding) -> Command) -> Log {
        let locations: Vec<_> = (0..SERVERS).map(location).collect();
        let state_machine =
            StateMachine::found(ClusterMap::seed(location(0).addr, &locations, &[]));
        let mut log = Log { state_machine, records: MemoryRecords::default(), number: 0 };
        log.apply(found(Founding::first(1)));
        log
    }

    /// The successor of a log that committed `old/1` on servers 0, 1 and 2. `heard` are in touch.
    fn successor(heard: std::ops::Range<u16>) -> Log {
        Log::successor_with(9, heard)
    }

    fn successor_with(nonce: u16, heard: std::ops::Range<u16>) -> Log {
        let mut log = Log::first(Command::Found);
        for server in 0..3 {
            log.register(server);
            log.claim(server, "old/1", b"old", ClaimKind::Holds);
        }
        log.succeed(nonce, heard)
    }

    fn succeed(self, nonce: u16, heard: std::ops::Range<u16>) -> Log {
        let mut log = self;
        let founding = log.state_machine.founding().unwrap().successor(nonce).unwrap();
        let seed = log.state_machine.map().clone().for_successor(founding, ServerId(0));
        log.state_machine = log.state_machine.into_successor(seed, 1, &mut log.records).unwrap();
        log.state_machine.edition = EDITION.get();
        log.register(0);
        assert!(!log.state_machine.session(ServerId(0)).1, "retirements come first");
        log.apply(Command::Recover(RecoveryStep::Adopt { heard: servers(heard.clone()) }));
        heard.for_each(|server| log.register(server));
        log.seat(5);
        log
    }

    /// No table survives, the servers from `lost` on are gone, and the others have no marked copy.
    fn after_losing(lost: std::ops::Range<u16>) -> Log {
        let mut log = Log::successor(0..lost.start);
        log.records = MemoryRecords::default();
        log.report(0..lost.start, false);
        log.apply(Command::Recover(RecoveryStep::DeclareLost(servers(lost))));
        log
    }

    fn seat(&mut self, voters: u16) {
        let first = self.state_machine.map().seats[0].id.0;
        let seat =
            |n| Seat { id: SeatId(first + u64::from(n)), server: ServerId(n), joining: None };
        self.state_machine.set_seats((0..voters).map(seat).collect());
    }

    fn status(&self) -> RecoveryStatus {
        self.state_machine.custody_status().recovery.unwrap()
    }

    /// Whether the record that clients are given is of these bytes, if they are given one.
    fn shows(&mut self, id: &str, bytes: &[u8]) -> Option<bool> {
        let entry = Records::get(&mut self.records, &id.parse().unwrap()).unwrap()?;
        (!self.state_machine.is_unsettled(&entry)).then(|| entry.digest == Digest::of(bytes))
    }

    fn is_shut(&mut self) -> bool {
        let outcome = self.claim(0, "unknown/1", b"", ClaimKind::Holds);
        !self.state_machine.knows_every_chunk() && outcome == Outcome::Expired
    }

    fn apply(&mut self, command: Command) -> Vec<Notice> {
        let mut notices = Vec::new();
        self.state_machine.begin_entry(self.state_machine.index() + 1, 1);
        self.state_machine.apply(command, &mut self.records, &mut notices).unwrap();
        notices
    }

    fn register(&mut self, server: u16) {
        self.register_with(server, vec![USED]);
    }

    fn register_with(&mut self, server: u16, disks: Vec<Option<DiskState>>) {
        let location = location(server);
        let replaces =
            self.state_machine.counter_base().max(self.state_machine.session(location.server).0);
        self.apply(Command::Register(Registration { location, nonce: 1, replaces, disks }));
    }

    fn claim(&mut self, server: u16, id: &str, bytes: &[u8], kind: ClaimKind) -> Outcome {
        self.number += 1;
        let chunk = Chunk::of(id.parse().unwrap(), bytes).unwrap();
        let (server, claims) = (ServerId(server), vec![Claim { number: self.number, chunk, kind }]);
        let (session, mark) = (self.state_machine.session(server).0, Mark::default());
        let notices =
            self.apply(Command::Claims(Claims { server, session, disk: 0, mark, claims }));
        let own = notices.into_iter().find_map(|notice| match notice {
            Notice::Outcome { number, outcome, .. } if number == self.number => Some(outcome),
            _ => None,
        });
        own.unwrap()
    }

    fn report(&mut self, numbers: std::ops::Range<u16>, complete: bool) {
        for server in servers(numbers) {
            let session = self.state_machine.session(server).0;
            self.apply(Command::Report { server, session, complete });
        }
    }
}

#[test]
fn an_unmarked_copy_is_adopted_only_after_every_marked_rival() {
    let mut log = Log::successor(0..SERVERS);
    assert_eq!(log.claim(3, "run/1", b"loser", UNMARKED), Outcome::Pending);
    assert_eq!(log.claim(4, "run/2", b"lone", UNMARKED), Outcome::Pending);
    log.report(1..SERVERS, false);
    assert_eq!(log.claim(3, "run/1", b"loser", UNMARKED), Outcome::Pending, "one is reporting");
    assert!(matches!(
        log.claim(0, "run/1", b"winner", MARKED),
        Outcome::Holder { whole: false, .. }
    ));
    log.report(0..1, false);
    assert_eq!(log.claim(3, "run/1", b"loser", UNMARKED), Outcome::Conflict);
    assert!(!log.state_machine.knows_every_chunk(), "run/2 has no record yet");
    assert!(matches!(log.claim(4, "run/2", b"lone", UNMARKED), Outcome::Holder { .. }));
    log.report(0..SERVERS, true);
    assert!(log.state_machine.knows_every_chunk() && log.state_machine.counters().chunks == 3);
}

#[test]
fn with_three_servers_unheard_no_unknown_id_is_denied_or_accepted() {
    let mut log = Log::successor(0..5);
    log.report(0..5, true);
    assert!(!log.state_machine.knows_every_chunk() && log.state_machine.allows_healing());
    assert!((0..3).all(|it| log.claim(it, "new/1", b"", ClaimKind::Holds) == Outcome::Expired));
    assert!(matches!(log.claim(4, "old/1", b"old", ClaimKind::Holds), Outcome::Holder { .. }));

    log.apply(Command::Recover(RecoveryStep::DeclareLost(servers(5..8))));
    assert!(log.state_machine.knows_every_chunk());
    assert_eq!(log.claim(0, "new/1", b"", ClaimKind::Holds), Outcome::Pending);
    log.register(7);
    assert!(matches!(log.claim(7, "new/1", b"late", MARKED), Outcome::Holder { .. }));
    assert_eq!(log.state_machine.pending_claims(), 0);
}

#[test]
fn a_chunk_whose_only_copy_is_damaged_is_known_and_short() {
    let mut log = Log::successor(0..SERVERS);
    let damaged = ClaimKind::Inherited { marked: Some([ServerId(5); 3]), damaged: true };
    assert_eq!(log.claim(5, "run/1", b"", damaged), Outcome::Pending);
    let entry = Records::get(&mut log.records, &"run/1".parse().unwrap()).unwrap().unwrap();
    assert_eq!(entry.condition(log.state_machine.map()), crate::Condition::Short(0));
    assert_eq!(entry.placement.servers().to_vec(), servers([5, 0, 1]));
}

#[test]
fn generations_and_cursors_start_beyond_the_old_logs() {
    let mut log = Log::successor(0..SERVERS);
    let inherited = log.records.values().next().unwrap().placement;
    let first = log.state_machine.current_placement(inherited).generation;
    let Outcome::Holder { placement, .. } = log.claim(1, "old/1", b"old", MARKED) else { panic!() };
    assert!(first >= 1 << 20 && placement.generation == first + 1);
    assert_eq!(log.state_machine.commit_numbers().start, log.state_machine.counters().commits);
    assert!(log.state_machine.commit_numbers().start >= 1 << 48);
}

#[test]
fn generations_and_cursors_start_beyond_those_of_a_sibling_that_yields() {
    let reached = |nonce| {
        let mut log = Log::successor_with(nonce, 0..SERVERS);
        let start = log.state_machine.commit_numbers().start;
        let generations = [0, 1, 2].map(|server| match log.claim(server, "run/1", b"", MARKED) {
            Outcome::Holder { placement, .. } => placement.generation,
            other => panic!("{other:?}"),
        });
        (generations, start..log.state_machine.counters().commits)
    };
    let (loser, winner) = (reached(9), reached(10));
    assert!(loser.0[2] < winner.0[0] && loser.1.end < winner.1.start);
}

#[test]
fn a_successor_is_in_a_minority_until_most_servers_have_joined_or_are_declared_lost() {
    let mut log = Log::successor(0..3);
    log.register(3);
    assert!(log.state_machine.is_in_minority());
    log.apply(Command::Recover(RecoveryStep::DeclareLost(servers([7]))));
    assert!(!log.state_machine.is_in_minority());
}

#[test]
fn one_unheard_server_keeps_the_successor_shut() {
    let mut log = Log::successor(0..SERVERS - 1);
    log.report(0..SERVERS - 1, true);
    assert!(log.is_shut());
    assert_eq!(log.status().unheard, servers([SERVERS - 1]));
    log.register(SERVERS - 1);
    assert!(log.is_shut(), "it has not reported yet");
    log.report(SERVERS - 1..SERVERS, true);
    assert!(log.state_machine.knows_every_chunk());
}

#[test]
fn a_report_without_one_disk_counts_only_once_that_disk_is_back_or_declared_lost() {
    let disk = USED;
    for comes_back in [true, false] {
        let mut log = Log::successor(0..SERVERS);
        log.register_with(3, vec![disk, None]);
        let session = log.state_machine.session(ServerId(3)).0;
        log.report(0..SERVERS, true);
        assert!(log.is_shut() && log.state_machine.allows_healing());
        assert_eq!(log.status().missing_disks, [(ServerId(3), 1)]);
        if comes_back {
            log.register_with(3, vec![disk, disk]);
            log.apply(Command::Report { server: ServerId(3), session, complete: true });
        } else {
            log.apply(Command::Recover(RecoveryStep::DeclareDisksLost(vec![(ServerId(3), 1)])));
        }
        assert!(log.is_shut(), "the report that counts is yet to come");
        log.report(3..4, true);
        assert!(log.state_machine.knows_every_chunk());
    }
}

#[test]
fn a_successor_opens_only_with_four_voters_or_all_that_it_can_have() {
    let mut log = Log::successor(0..SERVERS);
    log.seat(3);
    log.report(0..SERVERS, true);
    assert!(log.is_shut() && log.status().lacks_only_voters());
    log.seat(4);
    assert!(log.state_machine.knows_every_chunk());

    let mut log = Log::successor(0..3);
    log.seat(3);
    log.report(0..3, true);
    log.apply(Command::Recover(RecoveryStep::DeclareLost(servers(3..SERVERS))));
    assert!(log.state_machine.knows_every_chunk());
}

#[test]
fn servers_that_the_successor_learns_of_late_are_waited_for() {
    let mut log = Log::successor(0..SERVERS);
    log.apply(Command::Recover(RecoveryStep::DoubtCount(true)));
    log.report(0..SERVERS, true);
    assert!(log.is_shut());
    log.apply(Command::Recover(RecoveryStep::Introduce(vec![location(20)])));
    log.apply(Command::Recover(RecoveryStep::DoubtCount(false)));
    log.register(21);
    assert_eq!((log.status().unheard, log.status().reporting), (servers([20]), servers([21])));
    log.apply(Command::Recover(RecoveryStep::DeclareLost(servers([20]))));
    assert!(log.is_shut());
    log.report(21..22, true);
    assert!(log.state_machine.knows_every_chunk());
}

#[test]
fn an_inherited_retirement_deletes_nothing_once_its_name_has_been_free() {
    let inherit = |name| {
        Command::Inherit(SimulatedAdmin.retire(ClusterId(1), Retirable::from_name(name).unwrap()))
    };
    let mut log = Log::successor(0..SERVERS - 1);
    log.apply(inherit("old/"));
    assert_eq!(log.state_machine.counters().chunks, 0);
    log.report(0..SERVERS - 1, true);
    log.apply(Command::Recover(RecoveryStep::DeclareLost(servers([SERVERS - 1]))));
    (0..3).for_each(|server| _ = log.claim(server, "used/1", b"", ClaimKind::Holds));
    log.apply(inherit("used/"));
    log.apply(inherit("unused/"));
    assert_eq!((log.state_machine.counters().chunks, log.state_machine.retirements()), (1, 2));
}

#[test]
fn a_server_from_a_sibling_gets_no_session_or_incarnation_that_it_had_there() {
    let mut log = Log::successor(0..3);
    let had = log.state_machine.counter_base() + 5;
    let disks = vec![Some(DiskState { incarnation: had, ..USED.unwrap() })];
    let location = location(4);
    log.apply(Command::Register(Registration { location, nonce: 1, replaces: had, disks }));
    let incarnation = log.state_machine.map().members[&ServerId(4)].incarnations.first();
    assert_eq!((log.state_machine.session(ServerId(4)).0, incarnation), (had + 1, had + 1));
}

#[test]
fn a_disk_that_does_not_name_its_incarnation_gets_none_that_a_sibling_could_have_given() {
    let nameless = USED;
    let old = (EDITION.get(), chunkcast_wire::FEW_DISKS);
    let new = (Edition::FreesNoName, chunkcast_wire::MAX_DISKS);
    let cases =
        [old, new].into_iter().flat_map(|it| [(it, vec![nameless]), (it, vec![None, nameless])]);
    for ((edition, most), disks) in cases.chain([((old.0, new.1), vec![nameless; 17])]) {
        EDITION.set(edition);
        let mut log = Log::successor(0..3);
        let base = log.state_machine.counter_base();
        let location = location(4);
        log.apply(Command::Register(Registration {
            location,
            nonce: 1,
            replaces: base + 1,
            disks,
        }));
        let given = log.state_machine.map().members[&ServerId(4)].incarnations.0.into_iter().max();
        assert!(given > Some(base + most as u32), "{given:?}");
    }
}

#[test]
fn only_a_foreign_server_that_never_registered_has_a_say_in_which_ids_are_free() {
    let (mut log, late) = (Log::first(Command::FoundAnew), ServerId(SERVERS - 1));
    let asked = |log: &Log| Vec::from_iter(log.state_machine.foreign_since_founding());
    (0..SERVERS - 1).for_each(|server| log.register(server));
    [ServerId(0), late].into_iter().for_each(|server| drop(log.apply(Command::Foreign(server))));
    assert!(log.state_machine.takes_new_ids() && asked(&log) == [late]);
    log.apply(Command::Recover(RecoveryStep::DeclareLost(vec![late])));
    log.apply(Command::Foreign(late));
    assert_eq!(asked(&log), [], "the operator's word lasts");
}

#[test]
fn a_first_log_is_shut_until_every_listed_server_has_registered_or_is_lost() {
    for is_lost in [false, true] {
        let (mut log, late) = (Log::first(Command::FoundWithAll), ServerId(SERVERS - 1));
        (0..late.0).for_each(|server| log.register(server));
        assert!(log.is_shut() && log.state_machine.custody_status().unheard == [late]);
        log.apply(Command::Foreign(late));
        assert!(log.is_shut() && log.state_machine.wait() == Some(Wait::Foreign));
        match is_lost {
            true => _ = log.apply(Command::Recover(RecoveryStep::DeclareLost(vec![late]))),
            false => log.register(late.0),
        }
        log.apply(Command::Foreign(ServerId(20)));
        assert!(log.state_machine.takes_new_ids(), "a stray machine stops ingest");
    }
}

#[test]
fn an_empty_disk_is_refused_until_it_is_mounted_or_declared_lost() {
    // The last is in no map.
    for (server, is_lost) in [(7, false), (7, true), (20, false), (20, true)] {
        let (mut log, id) = (Log::successor(0..7), ServerId(server));
        log.register_with(server, vec![USED, EMPTY]);
        assert_eq!(log.state_machine.session(id).0, 0);
        assert_eq!(log.status().missing_disks, [(id, 1)]);
        assert!(!log.status().unheard.contains(&id));
        if server != 7 {
            log.register(7);
        }
        log.report(0..SERVERS, true);
        assert!(log.is_shut());
        if is_lost {
            log.apply(Command::Recover(RecoveryStep::DeclareDisksLost(vec![(id, 1)])));
        }
        log.register_with(server, vec![USED, if is_lost { EMPTY } else { USED }]);
        log.report(server..server + 1, true);
        assert!(log.state_machine.knows_every_chunk());
    }
}

#[test]
fn a_successor_of_the_release_before_admits_an_empty_disk_and_adopts_an_unmarked_copy() {
    let mut log = Log::after_losing(5..8);
    log.state_machine.edition = codec::decode(&codec::encode(&true)).unwrap();
    assert!(matches!(log.claim(3, "old/1", b"rival", UNMARKED), Outcome::Holder { .. }));
    log.register_with(20, vec![EMPTY]);
    assert!(log.state_machine.session(ServerId(20)).1);
}

#[test]
fn an_old_first_log_is_shut_while_three_servers_are_unheard_or_foreign() {
    let mut log = Log::first(Command::FoundAnew);
    (0..SERVERS - 3).for_each(|server| log.register(server));
    log.apply(Command::Foreign(ServerId(SERVERS - 1)));
    assert!(log.is_shut());
    log.register(SERVERS - 3);
    assert!(log.state_machine.takes_new_ids() && !log.state_machine.knows_every_chunk());
    log.apply(Command::Foreign(ServerId(20)));
    assert!(log.is_shut());
    log.apply(Command::Recover(RecoveryStep::DeclareLost(servers([SERVERS - 1, 20]))));
    assert!(log.state_machine.knows_every_chunk());

    assert!(
        Log::first(Command::Found).state_machine.knows_every_chunk(),
        "old logs replay as they ran"
    );
}

#[test]
fn a_rival_never_takes_the_id_of_a_chunk_that_lost_every_copy_and_record() {
    let mut log = Log::after_losing(5..8);
    assert_eq!(log.claim(3, "old/1", b"rival", UNMARKED), Outcome::Withheld, "a rival took the ID");
    log.report(0..5, true);
    for (server, bytes) in [(2, b"rival"), (3, b"rival"), (4, b"rival"), (1, b"third")] {
        assert_eq!(log.claim(server, "old/1", bytes, ClaimKind::Holds), Outcome::Withheld);
    }
    assert!(log.state_machine.knows_every_chunk() && log.shows("old/1", b"rival").is_none());
    let listed = log.records.list("", None, 1).unwrap().0.remove(0);
    assert_eq!((listed.chunk.digest, listed.chunk.size), (WITHHELD_DIGEST, 0));

    log.register(7);
    assert!(matches!(log.claim(7, "old/1", b"old", MARKED), Outcome::Holder { .. }));
    assert_eq!(log.shows("old/1", b"old"), Some(true));
    assert_eq!(log.claim(3, "old/1", b"rival", ClaimKind::Holds), Outcome::Conflict);
}

#[test]
fn a_rival_never_takes_the_id_of_a_chunk_whose_third_copy_was_lost_earlier() {
    let outcome = Log::after_losing(6..8).claim(3, "old/1", b"rival", UNMARKED);
    assert_eq!(outcome, Outcome::Withheld, "a rival took the ID");
}

#[test]
fn an_unmarked_last_copy_is_adopted_if_no_disk_is_lost_or_on_the_admins_word() {
    let outcome = Log::after_losing(8..8).claim(3, "old/1", b"old", UNMARKED);
    assert!(matches!(outcome, Outcome::Holder { .. }));

    let mut log = Log::after_losing(5..8);
    [3, 4].into_iter().for_each(|server| _ = log.claim(server, "old/1", b"old", UNMARKED));
    log.apply(Command::Recover(RecoveryStep::AdoptWithheld(vec!["old/1".parse().unwrap()])));
    assert_eq!(log.shows("old/1", b"old"), Some(true));
    for server in [3, 4] {
        assert_eq!(log.state_machine.replaced_copies(ServerId(server)).count(), 1);
        let outcome = log.claim(server, "old/1", b"old", ClaimKind::Holds);
        assert!(matches!(outcome, Outcome::Holder { .. }));
    }
    assert_eq!(log.state_machine.pending_claims(), 0);
}

#[test]
fn one_servers_key_cannot_change_the_bytes_of_a_chunk_that_no_voter_remembers() {
    for honest in [&[0, 1][..], &[0, 1, 2]] {
        for liars_turn in 0..=honest.len() {
            let mut log = Log::successor(0..SERVERS);
            for (turn, &server) in honest.iter().enumerate() {
                if turn >= liars_turn {
                    log.claim(7, "run/1", b"made up", MARKED);
                }
                assert!(log.shows("run/1", b"frame") != Some(false), "readers get made-up bytes");
                log.claim(server, "run/1", b"frame", MARKED);
            }
            assert_eq!(log.claim(7, "run/1", b"made up", MARKED), Outcome::Superseded);
            assert_eq!(log.shows("run/1", b"frame"), Some(true), "the true copies are turned away");
            assert_eq!(log.state_machine.counters().bytes, 3 + 5);
        }
    }
}

#[test]
fn a_liar_gets_no_second_witness_by_writing_its_bytes_to_others() {
    let mut log = Log::successor(0..SERVERS);
    log.claim(7, "run/1", b"made up", MARKED);
    assert_eq!(log.claim(5, "run/1", b"made up", ClaimKind::Holds), Outcome::Expired);
    assert_eq!(log.claim(6, "run/1", b"made up", UNMARKED), Outcome::Pending);
    assert_eq!(log.claim(2, "run/1", b"frame", UNMARKED), Outcome::Pending, "it must stay");
    assert_eq!(log.shows("run/1", b"made up"), None);
}

#[test]
fn a_last_copy_is_shown_with_its_receipt_or_once_nobody_is_awaited_and_no_latecomer_changes_it() {
    let proven = |bytes| Command::Proven(Chunk::of("run/1".parse().unwrap(), bytes).unwrap());
    for settles in [proven(b"frame"), Command::Recover(RecoveryStep::DeclareLost(servers([7])))] {
        let mut log = Log::successor(0..SERVERS - 1);
        log.claim(0, "run/1", b"frame", MARKED);
        log.report(0..SERVERS - 1, true);
        log.apply(proven(b"other"));
        assert_eq!(log.shows("run/1", b"frame"), None);
        log.apply(settles);
        assert_eq!(log.shows("run/1", b"frame"), Some(true));
        log.register(7);
        assert_eq!(log.claim(7, "run/1", b"made up", MARKED), Outcome::Superseded);
        assert_eq!(log.shows("run/1", b"frame"), Some(true));
    }
}

/// The key of any former voter can make a receipt.
#[test]
fn a_receipt_does_not_forestall_the_honest_copies_of_servers_in_touch() {
    let mut log = Log::successor(0..SERVERS);
    log.claim(7, "run/1", b"made up", MARKED);
    log.apply(Command::Proven(Chunk::of("run/1".parse().unwrap(), b"made up").unwrap()));
    assert_eq!(log.shows("run/1", b"made up"), None, "readers get made-up bytes");
    for server in [0, 1] {
        log.claim(server, "run/1", b"frame", MARKED);
    }
    assert_eq!(log.shows("run/1", b"frame"), Some(true));
}

#[test]
fn a_last_copy_against_a_liars_is_unreadable_until_a_recovery_without_the_liar() {
    let mut log = Log::successor(0..SERVERS);
    for _ in 0..2 {
        log.claim(7, "run/1", b"made up", MARKED);
        assert_eq!(log.claim(0, "run/1", b"frame", MARKED), Outcome::Conflict);
    }
    log.report(0..SERVERS, true);
    for (server, kind) in [(7, MARKED), (4, UNMARKED), (5, ClaimKind::Holds)] {
        assert_eq!(log.claim(server, "run/1", b"made up", kind), Outcome::Conflict);
    }
    assert!(log.state_machine.knows_every_chunk() && log.shows("run/1", b"frame").is_none());

    let mut log = log.succeed(0, 0..SERVERS - 1);
    log.claim(0, "run/1", b"frame", MARKED);
    log.report(1..SERVERS - 1, true);
    log.apply(Command::Recover(RecoveryStep::DeclareLost(servers([7]))));
    // An older mark waits for the others' reports, and is then claimed again.
    log.claim(0, "run/1", b"frame", MARKED);
    log.report(0..1, true);
    assert_eq!(log.shows("run/1", b"frame"), Some(true));
}

#[test]
fn one_servers_key_cannot_change_the_bytes_of_a_chunk_whose_holders_are_off() {
    let mut log = Log::successor(0..5);
    log.claim(4, "run/1", b"made up", MARKED);
    log.report(0..5, true);
    assert!(log.shows("run/1", b"made up") != Some(true), "readers get made-up bytes");
    assert_eq!(log.claim(3, "run/1", b"made up", ClaimKind::Holds), Outcome::Expired);
    for server in [5, 6] {
        log.register(server);
        log.claim(server, "run/1", b"frame", MARKED);
    }
    assert_eq!(log.shows("run/1", b"frame"), Some(true));
}

#[test]
fn a_successor_refuses_a_store_that_lacks_a_mount_which_its_table_or_the_servers_recall() {
    let at = |mount_depth| vec![Some(Site { mount_depth, ..Site::default() })];
    let admits = |log: &mut Log, mount_depth| {
        let session = log.state_machine.session(ServerId(7)).0;
        let (replaces, disks) = (session.max(log.state_machine.counter_base()), vec![USED]);
        let request = Registration { location: location(7), nonce: 1, replaces, disks };
        log.apply(Command::RegisterAt(request, at(mount_depth)));
        log.state_machine.session(ServerId(7)).0 > session
    };
    let recall = |log: &mut Log, mount_depth| {
        let sites = ServerSites { server: ServerId(7), session: 1, by_disk: at(mount_depth) };
        let step = RecoveryStep::RecallSites(vec![sites]);
        log.apply(Command::Recover(step.clone()));
        assert!(log.state_machine.has_taken_step(&step));
    };
    for (in_table, recalled) in [(None, 2), (Some(1), 2), (Some(2), 1)] {
        let mut log = Log::first(Command::Found);
        assert!(in_table.is_none_or(|depth| admits(&mut log, depth)));
        let log = &mut log.succeed(9, 0..7);
        recall(log, recalled);
        assert!(!admits(log, 1) && log.is_shut());
        assert!(admits(log, 2), "its disk, or a new one");
        recall(log, 3);
        assert!(admits(log, 2), "hearsay has overruled a registration");
    }
}

#[test]
fn a_recalled_disk_that_its_server_omits_is_awaited_until_it_is_offered_or_lost() {
    let (server, sites) = (ServerId(7), |count| vec![Some(Site::default()); count]);
    let register = |log: &mut Log, count| {
        let replaces = log.state_machine.session(server).0.max(log.state_machine.counter_base());
        let request =
            Registration { location: location(7), nonce: 1, replaces, disks: vec![USED; count] };
        log.apply(Command::RegisterAt(request, sites(count)));
        log.report(0..8, true);
    };
    for is_lost in [false, true] {
        let log = &mut Log::successor(0..7);
        let recalled = ServerSites { server, session: 1, by_disk: sites(2) };
        log.apply(Command::Recover(RecoveryStep::RecallSites(vec![recalled])));
        for _ in 0..2 {
            register(log, 1);
            assert!(log.is_shut() && log.status().missing_disks == [(server, 1)]);
        }
        if is_lost {
            log.apply(Command::Recover(RecoveryStep::DeclareDisksLost(vec![(server, 1)])));
        }
        register(log, if is_lost { 1 } else { 2 });
        assert!(!log.is_shut());
    }
}

#[test]
fn a_mount_that_is_recalled_late_is_missed_until_its_disk_has_reported_or_is_lost() {
    let at = |mount_depth| vec![Some(Site { mount_depth, ..Site::default() })];
    let register = |log: &mut Log, mount_depth, session| {
        let replaces =
            log.state_machine.session(ServerId(7)).0.max(log.state_machine.counter_base());
        let disks = vec![Some(DiskState { incarnation: 0, mark: Mark { session, writes: 0 } })];
        let request = Registration { location: location(7), nonce: 1, replaces, disks };
        log.apply(Command::RegisterAt(request, at(mount_depth)));
    };
    let recalled = ServerSites { server: ServerId(7), session: 1, by_disk: at(2) };
    let doubts = |log: &Log| {
        (
            log.state_machine.may_admit_without(&recalled),
            log.state_machine.has_admitted_without(&recalled),
        )
    };
    // A new disk has no copies, and its server may have reported from its others.
    for (session_on_disk, owes_again) in [(Some(1), true), (Some(0), false), (None, false)] {
        let log = &mut Log::successor(0..7);
        assert_eq!(doubts(log), (true, false));
        register(log, 1, 1);
        log.report(1..8, true);
        assert_eq!(doubts(log), (false, true));
        match session_on_disk {
            Some(session) => register(log, 2, session),
            None => {
                log.apply(Command::Recover(RecoveryStep::DeclareDisksLost(vec![(ServerId(7), 0)])));
            }
        }
        assert_eq!(doubts(log), (false, false));
        log.report(0..1, true);
        assert_eq!(log.is_shut(), owes_again);
        log.report(7..8, true);
        assert!(!log.is_shut());
    }
}

impl Log {
    fn lack(&mut self, numbers: std::ops::Range<u16>, run: &str) {
        for server in servers(numbers) {
            let (session, runs) =
                (self.state_machine.session(server).0, vec![Run::new(run).unwrap()]);
            self.apply(Command::LacksRuns { server, session, runs });
        }
    }
}

#[test]
fn a_run_opens_once_every_server_has_reported_or_lacks_it_or_is_lost() {
    let mut log = Log::successor(0..SERVERS - 1);
    assert!(log.is_shut());
    log.report(0..2, true);
    log.lack(2..SERVERS - 1, "unknown");
    assert!(log.is_shut(), "one is silent");
    log.register(2);
    log.apply(Command::Recover(RecoveryStep::DeclareLost(servers([SERVERS - 1]))));
    assert!(log.is_shut(), "one may have other disks now");
    log.lack(2..3, "unknown");
    let outcomes = [0, 1, 2].map(|server| log.claim(server, "unknown/a/1", b"", ClaimKind::Holds));
    assert!(matches!(outcomes[2], Outcome::Holder { whole: true, .. }));
    assert_eq!(log.claim(0, "unknown2/1", b"", ClaimKind::Holds), Outcome::Expired);
    assert!(!log.state_machine.knows_every_chunk());

    let overtaken = ["unknown/", "unknown/a/", "old/"].map(|name| {
        log.state_machine.has_overtaken(&log.records, &Retirable::from_name(name).unwrap()).unwrap()
    });
    assert_eq!(overtaken, [true, true, false]);
    assert_eq!(Vec::from_iter(log.state_machine.map().outlived.clone()), servers([SERVERS - 1]));
}

#[test]
fn every_chunk_of_an_open_run_is_known_unless_a_server_follows_another_log() {
    let names = ["unknown/", "unknown/series.pack.", "unknown/a/1", "unknown", "unknown2/1", ""];
    let known = |log: &Log| {
        let knowledge = log.state_machine.knowledge(names);
        Vec::from_iter(names.into_iter().filter(|it| knowledge.is_open_under(it)))
    };
    let mut log = Log::successor(0..SERVERS);
    assert!(log.is_shut());
    log.lack(1..SERVERS, "unknown");
    assert_eq!(known(&log), names[..0]);
    log.lack(0..1, "unknown");
    assert_eq!(known(&log), names[..3]);
    log.apply(Command::Foreign(ServerId(99)));
    assert_eq!(known(&log), names[..0]);
}

#[test]
fn no_run_opens_while_more_than_reports_keep_the_log_shut() {
    let obstacles: [fn(&mut Log); 3] = [
        |log| log.seat(3),
        |log| log.register_with(1, vec![USED, None]),
        |log| drop(log.apply(Command::Recover(RecoveryStep::DoubtCount(true)))),
    ];
    for obstacle in obstacles {
        let mut log = Log::successor(0..SERVERS);
        obstacle(&mut log);
        assert!(log.is_shut());
        log.lack(0..SERVERS, "unknown");
        assert!(log.is_shut() && !log.state_machine.takes_new_runs());
    }
}

#[test]
fn lookups_leave_room_for_the_runs_that_are_written() {
    let mut log = Log::successor(0..SERVERS);
    log.report(1..SERVERS, true);
    for number in 0..crate::state_machine::new_runs::MAX_OPEN_RUNS {
        if let Some(run) = log.state_machine.run_to_open_for_lookup(&format!("{number}/0")) {
            log.apply(Command::AskAbout(run));
            log.lack(0..1, &number.to_string());
        }
    }
    assert!(log.state_machine.takes_new_runs() && log.is_shut());
    log.lack(0..1, "unknown");
    assert_eq!(log.claim(0, "unknown/1", b"", ClaimKind::Holds), Outcome::Pending);
}

fn link(number: u32) -> String {
    format!("run/series.pack.000000000001024.000.{number:06}")
}

#[test]
fn a_lost_link_is_withheld_from_the_moment_the_log_opens_and_is_adopted_as_an_empty_chunk() {
    let mut log = Log::successor(0..SERVERS);
    for (server, number) in [(0, 5), (1, 1), (2, 4)] {
        assert!(matches!(
            log.claim(server, &link(number), b"pack", MARKED),
            Outcome::Holder { .. }
        ));
    }
    assert_eq!(log.claim(3, &link(3), b"pack", UNMARKED), Outcome::Pending);
    log.report(0..SERVERS, false);
    assert!(matches!(log.claim(3, &link(3), b"pack", UNMARKED), Outcome::Holder { .. }));
    log.report(0..SERVERS, true);
    assert!(log.state_machine.knows_every_chunk());

    let (listed, _) = log.records.list("run/", None, 10).unwrap();
    let withheld = Vec::from_iter(listed.iter().map(|it| it.chunk.digest == WITHHELD_DIGEST));
    assert_eq!(withheld, [true, false, true, false, false, false]);
    assert_eq!(log.state_machine.counters().bytes, 3 + 4 * 4);
    assert_eq!(log.claim(0, &link(2), b"other", ClaimKind::Holds), Outcome::Expired);
    assert_eq!(log.claim(0, &link(6), b"other", ClaimKind::Holds), Outcome::Pending);

    log.apply(Command::Recover(RecoveryStep::AdoptWithheld(vec![link(2).parse().unwrap()])));
    assert_eq!((log.shows(&link(0), b""), log.shows(&link(2), b"")), (None, Some(true)));
}

#[test]
fn a_gap_is_found_behind_records_that_the_successor_has_inherited() {
    let mut log = Log::first(Command::Found);
    (0..3).for_each(|server| log.register(server));
    for (server, number) in (0..3).flat_map(|server| [(server, 1), (server, 2)]) {
        log.claim(server, &link(number), b"pack", ClaimKind::Holds);
    }
    let mut log = log.succeed(9, 0..SERVERS);
    log.claim(0, &link(2), b"pack", MARKED);
    log.claim(0, "run/000002", b"no pack", MARKED);
    let (listed, _) = log.records.list("run/", None, 10).unwrap();
    let ids = Vec::from_iter(listed.iter().map(|it| it.chunk.id.to_string()));
    assert_eq!(ids, ["run/000002".into(), link(0), link(1), link(2)]);
}

/// The others in this module describe only how old logs replay.
#[test]
fn these_rules_hold_in_a_successor_that_frees_no_name_too() {
    EDITION.set(Edition::FreesNoName);
    a_chunk_whose_only_copy_is_damaged_is_known_and_short();
    with_three_servers_unheard_no_unknown_id_is_denied_or_accepted();
    generations_and_cursors_start_beyond_the_old_logs();
    generations_and_cursors_start_beyond_those_of_a_sibling_that_yields();
    a_successor_is_in_a_minority_until_most_servers_have_joined_or_are_declared_lost();
    one_unheard_server_keeps_the_successor_shut();
    a_report_without_one_disk_counts_only_once_that_disk_is_back_or_declared_lost();
    a_successor_opens_only_with_four_voters_or_all_that_it_can_have();
    a_server_from_a_sibling_gets_no_session_or_incarnation_that_it_had_there();
    a_disk_that_does_not_name_its_incarnation_gets_none_that_a_sibling_could_have_given();
    an_empty_disk_is_refused_until_it_is_mounted_or_declared_lost();
    one_servers_key_cannot_change_the_bytes_of_a_chunk_that_no_voter_remembers();
    a_liar_gets_no_second_witness_by_writing_its_bytes_to_others();
    a_last_copy_is_shown_with_its_receipt_or_once_nobody_is_awaited_and_no_latecomer_changes_it();
    a_receipt_does_not_forestall_the_honest_copies_of_servers_in_touch();
    a_last_copy_against_a_liars_is_unreadable_until_a_recovery_without_the_liar();
    one_servers_key_cannot_change_the_bytes_of_a_chunk_whose_holders_are_off();
    a_successor_refuses_a_store_that_lacks_a_mount_which_its_table_or_the_servers_recall();
    a_recalled_disk_that_its_server_omits_is_awaited_until_it_is_offered_or_lost();
    a_mount_that_is_recalled_late_is_missed_until_its_disk_has_reported_or_is_lost();
    every_chunk_of_an_open_run_is_known_unless_a_server_follows_another_log();
    no_run_opens_while_more_than_reports_keep_the_log_shut();
    lookups_leave_room_for_the_runs_that_are_written();
    EDITION.set(Edition::RemembersLosses);
}
