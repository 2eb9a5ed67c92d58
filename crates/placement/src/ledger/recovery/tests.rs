use chunkcast_wire::*;

use crate::{Command, Ledger, MemoryRecords, Notice, Records, oldest_in_feed};

const SERVERS: u16 = 8;
const UNMARKED: ClaimKind = ClaimKind::Inherited { marked: None, damaged: false };
const MARKED: ClaimKind =
    ClaimKind::Inherited { marked: Some([ServerId(0), ServerId(1), ServerId(2)]), damaged: false };

struct Log {
    ledger: Ledger,
    records: MemoryRecords,
    number: u64,
}

fn location(server: u16) -> Location {
    Location { server: ServerId(server), rack: server, addr: "10.0.0.1:7000".parse().unwrap() }
}

fn servers(numbers: impl IntoIterator<Item = u16>) -> Vec<ServerId> {
    numbers.into_iter().map(ServerId).collect()
}

impl Log {
    /// The successor of a log that committed `old/1` on servers 0, 1 and 2. `heard` are in touch.
    fn successor(heard: std::ops::Range<u16>) -> Log {
        let locations: Vec<_> = (0..SERVERS).map(location).collect();
        let ledger = Ledger::found(ClusterMap::seed(location(0).addr, &locations, &[]));
        let mut log = Log { ledger, records: MemoryRecords::default(), number: 0 };
        log.apply(Command::Found(Founding::first(1)));
        for server in 0..3 {
            log.register(server);
            log.claim(server, "old/1", b"old", ClaimKind::Holds);
        }
        let founding = Founding::first(1).successor(9).unwrap();
        let seed = log.ledger.map().clone().for_successor(founding, ServerId(0));
        log.ledger = log.ledger.into_successor(seed, &mut log.records);
        log.register(0);
        assert!(!log.ledger.session(ServerId(0)).1, "retirements come first");
        log.apply(Command::Recover(RecoveryStep::Adopt { heard: servers(heard.clone()) }));
        heard.for_each(|server| log.register(server));
        log
    }

    fn apply(&mut self, command: Command) -> Vec<Notice> {
        let mut notices = Vec::new();
        self.ledger.begin_entry(self.ledger.index() + 1, 1);
        self.ledger.apply(command, &mut self.records, &mut notices).unwrap();
        notices
    }

    fn register(&mut self, server: u16) {
        let (location, disks) = (location(server), vec![Some(DiskState::default())]);
        let replaces = self.ledger.counter_base();
        self.apply(Command::Register(Registration { location, nonce: 1, replaces, disks }));
    }

    fn claim(&mut self, server: u16, id: &str, bytes: &[u8], kind: ClaimKind) -> Outcome {
        self.number += 1;
        let chunk = Chunk::of(id.parse().unwrap(), bytes).unwrap();
        let (server, claims) = (ServerId(server), vec![Claim { number: self.number, chunk, kind }]);
        let (session, mark) = (self.ledger.session(server).0, Mark::default());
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
            self.apply(Command::Reported { server, complete });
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
    assert!(!log.ledger.knows_every_chunk(), "run/2 has no record yet");
    assert!(matches!(log.claim(4, "run/2", b"lone", UNMARKED), Outcome::Holder { .. }));
    log.report(0..SERVERS, true);
    assert!(log.ledger.knows_every_chunk() && log.ledger.counters().chunks == 3);
}

#[test]
fn with_three_servers_unheard_no_unknown_id_is_denied_or_accepted() {
    let mut log = Log::successor(0..5);
    log.report(0..5, true);
    assert!(!log.ledger.knows_every_chunk() && log.ledger.allows_healing());
    assert!((0..3).all(|it| log.claim(it, "new/1", b"", ClaimKind::Holds) == Outcome::Expired));
    assert!(matches!(log.claim(4, "old/1", b"old", ClaimKind::Holds), Outcome::Holder { .. }));

    log.apply(Command::Recover(RecoveryStep::DeclareLost(servers([7]))));
    assert!(log.ledger.knows_every_chunk());
    assert_eq!(log.claim(0, "new/1", b"", ClaimKind::Holds), Outcome::Pending);
    log.register(7);
    assert!(matches!(log.claim(7, "new/1", b"late", MARKED), Outcome::Holder { .. }));
    assert_eq!(log.ledger.pending_claims(), 0);
}

#[test]
fn a_chunk_whose_only_copy_is_damaged_is_known_and_short() {
    let mut log = Log::successor(0..SERVERS);
    let damaged = ClaimKind::Inherited { marked: Some([ServerId(5); 3]), damaged: true };
    assert_eq!(log.claim(5, "run/1", b"", damaged), Outcome::Pending);
    let entry = Records::get(&mut log.records, &"run/1".parse().unwrap()).unwrap().unwrap();
    assert_eq!(entry.condition(log.ledger.map()), crate::Condition::Short(0));
    assert_eq!(entry.placement.servers().to_vec(), servers([5, 0, 1]));
}

#[test]
fn generations_and_cursors_start_beyond_the_old_logs() {
    let mut log = Log::successor(0..SERVERS);
    let inherited = log.records.values().next().unwrap().placement;
    let first = log.ledger.current_placement(inherited).generation;
    let Outcome::Holder { placement, .. } = log.claim(1, "old/1", b"old", MARKED) else { panic!() };
    assert!(first >= 1 << 20 && placement.generation == first + 1);
    assert_eq!(oldest_in_feed(log.ledger.counters().commits), 1 << 48);
}
