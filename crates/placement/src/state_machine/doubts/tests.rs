use std::ops::Range;

use chunkcast_wire::*;

use crate::state_machine::opening::Edition;
use crate::{CatalogueCommand, Command, MemoryRecords, Notice, Records, StateMachine};

mod kept_tables;
mod late_copies;
mod members;

const SERVERS: u16 = 8;
const ALL: Range<u16> = 0..SERVERS;
const UNMARKED: ClaimKind = ClaimKind::Inherited { marked: None, damaged: false };
const DOUBTFUL: Outcome = Outcome::Barred(Bar::Doubtful);

fn marked(recoveries: u16) -> ClaimKind {
    ClaimKind::Marked { recoveries, holders: [0, 1, 2].map(ServerId), damaged: false }
}

fn location(server: u16) -> Location {
    Location { server: ServerId(server), rack: server, addr: "10.0.0.1:7000".parse().unwrap() }
}

fn seal(run: &str) -> Retirable {
    Retirable::Step(RunStep::Seal(Run::new(run).unwrap()).into())
}

struct Log {
    state_machine: StateMachine,
    records: MemoryRecords,
    /// The catalogue, as the servers have it.
    entries: Vec<CatalogueEntry>,
    running: Vec<u16>,
    number: u64,
}

/// Passes the catalogue's entries on to a list.
struct Keeping<'a>(&'a mut MemoryRecords, &'a mut Vec<CatalogueEntry>);

impl Records for Keeping<'_> {
    fn add_entry(&mut self, _: u64, entry: &CatalogueEntry) {
        self.1.push(entry.clone());
    }
    fn get(&mut self, id: &ChunkId) -> std::io::Result<Option<crate::Entry>> {
        Records::get(self.0, id)
    }
    fn insert(&mut self, id: ChunkId, entry: crate::Entry) -> std::io::Result<()> {
        Records::insert(self.0, id, entry)
    }
    fn update(&mut self, id: ChunkId, entry: crate::Entry) {
        self.0.update(id, entry)
    }
    fn replace(&mut self, id: ChunkId, old_size: u32, entry: crate::Entry) -> std::io::Result<()> {
        self.0.replace(id, old_size, entry)
    }
    fn totals(&self, target: &Retirable) -> std::io::Result<crate::Totals> {
        self.0.totals(target)
    }
    fn remove(&mut self, target: &Retirable) -> std::io::Result<crate::Totals> {
        Records::remove(self.0, target)
    }
    fn list(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
        limit: usize,
    ) -> std::io::Result<(Vec<Record>, bool)> {
        self.0.list(prefix, after, limit)
    }
    fn add_retirement(&mut self, retirement: &Retirement) {
        self.0.add_retirement(retirement)
    }
    fn set_milestone(&mut self, name: &str, milestone: crate::Milestone) {
        self.0.set_milestone(name, milestone)
    }
    fn milestone(&self, name: &str) -> std::io::Result<Option<crate::Milestone>> {
        self.0.milestone(name)
    }
}

impl Log {
    /// A first log that has these chunks, whose bytes are their IDs.
    fn with(ids: &[&str]) -> Log {
        Log::in_version(Version::SECOND, ids)
    }

    fn in_version(version: Version, ids: &[&str]) -> Log {
        let mut log = Log::without_a_catalogue();
        log.apply(Command::Catalogue(CatalogueCommand::BeginIn(version)));
        log.sync();
        assert_eq!(log.state_machine.active_version(), version);
        ids.iter().for_each(|id| assert!(matches!(log.put(id, id), Outcome::Holder { .. })));
        log
    }

    fn without_a_catalogue() -> Log {
        let seed = ClusterMap::seed(location(0).addr, &Vec::from_iter(ALL.map(location)), &[]);
        let (records, entries, running) = Default::default();
        let mut log =
            Log { state_machine: StateMachine::found(seed), records, entries, running, number: 0 };
        log.apply(Command::FoundWithAll(Founding::first(1)));
        log.start(ALL);
        log
    }

    fn begin_catalogue(&mut self) {
        self.apply(Command::Catalogue(CatalogueCommand::Begin));
        self.sync();
    }

    /// The servers from `heard.end` on are declared lost. Nobody has reported yet.
    fn succeed(mut self, heard: Range<u16>, run_depth: u8, keeps_table: bool) -> Log {
        let epoch = self.state_machine.founding().unwrap();
        let seed = self
            .state_machine
            .map()
            .clone()
            .for_successor(epoch.successor(9).unwrap(), ServerId(0));
        let mut saved = SavedCatalogue::new(epoch, self.state_machine.catalogue().firm());
        saved.entries = (0..).zip(self.entries.clone()).collect();
        if !keeps_table {
            (self.state_machine, self.records) =
                (StateMachine::found(seed.clone()), MemoryRecords::default());
            self.entries.clear();
        }
        let first = seed.seats[0].id.0;
        self.state_machine =
            self.state_machine.into_successor(seed, run_depth, &mut self.records).unwrap();
        saved.into_pages().into_iter().for_each(|page| self.step(RecoveryStep::Inherit(page)));
        self.step(RecoveryStep::Adopt { heard: heard.clone().map(ServerId).collect() });
        self.step(RecoveryStep::DeclareLost((heard.end..SERVERS).map(ServerId).collect()));
        let seat =
            |n| Seat { id: SeatId(first + u64::from(n)), server: ServerId(n), joining: None };
        self.state_machine.set_seats((0..5).map(seat).collect());
        self.running.clear();
        self.start(heard);
        self
    }

    /// With no table. Server 0 has the marked copies of `found`, and three servers are declared lost.
    fn after_a_loss(self, found: &[&str]) -> Log {
        let mut log = self.succeed(0..5, 1, false);
        log.report_marked(0, found);
        log.finish_reports(0..5);
        log
    }

    fn apply(&mut self, command: Command) -> Vec<Notice> {
        let (mut notices, records) =
            (Vec::new(), &mut Keeping(&mut self.records, &mut self.entries));
        self.state_machine.begin_entry(self.state_machine.index() + 1, 1);
        self.state_machine.apply(command, records, &mut notices).unwrap();
        notices
    }

    fn step(&mut self, step: RecoveryStep) {
        self.apply(Command::Recover(step));
    }

    fn start(&mut self, servers: Range<u16>) {
        for server in servers {
            let (location, log) = (location(server), &self.state_machine);
            let replaces = log.counter_base().max(log.session(location.server).0);
            let known = log.map().members[&location.server].incarnations.of(0);
            let session = if known.is_some() { replaces } else { log.recoveries().into() };
            let mark = Mark { session, writes: 0 };
            let incarnation = known.unwrap_or(log.recoveries().into());
            let disks = vec![Some(DiskState { incarnation, mark })];
            let registration = Registration { location, nonce: 1, replaces, disks };
            self.apply(Command::RegisterBuild(registration, Vec::new(), Build::own()));
            self.running.push(server);
        }
        self.sync();
    }

    /// Makes every entry firm.
    fn sync(&mut self) {
        for server in self.running.repeat(2).into_iter().map(ServerId) {
            let (session, length) =
                (self.state_machine.session(server).0, self.state_machine.catalogue().length());
            let synced = CatalogueSynced { session, names: vec![1 + u64::from(server.0)], length };
            self.apply(Command::Catalogue(CatalogueCommand::Synced(server, synced)));
        }
    }

    fn order(&mut self, target: Retirable) {
        self.apply(Command::Retire(SimulatedAdmin.retire(ClusterId(1), target)));
        self.sync();
    }

    fn propose(&mut self, prefix: &str, closes: bool) -> Vec<Notice> {
        let decision = Decision { scope: Scope::under(prefix).owned(), closes };
        let (certificate, signature) = Default::default();
        let decision = SignedDecision { decision, certificate, signature };
        self.apply(Command::Decide { decision, adopted: self.state_machine.reports.adopted })
    }

    fn decide(&mut self, prefix: &str, closes: bool) {
        self.propose(prefix, closes);
        self.sync();
    }

    fn claim(&mut self, server: u16, id: &str, bytes: &str, kind: ClaimKind) -> Outcome {
        self.number += 1;
        let chunk = Chunk::of(id.parse().unwrap(), bytes.as_bytes()).unwrap();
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

    fn put(&mut self, id: &str, bytes: &str) -> Outcome {
        [0, 1, 2].map(|server| self.claim(server, id, bytes, ClaimKind::Holds))[2]
    }

    fn report_marked(&mut self, server: u16, ids: &[&str]) {
        let kind = marked(self.state_machine.recoveries() - 1);
        ids.iter().for_each(|id| {
            assert!(matches!(self.claim(server, id, id, kind), Outcome::Holder { .. }))
        });
    }

    fn finish_reports(&mut self, servers: Range<u16>) {
        for server in servers.map(ServerId) {
            let session = self.state_machine.session(server).0;
            self.apply(Command::Report { server, session, complete: true });
        }
    }

    fn refusal(&self, ids: Scope<&str>) -> Option<Refusal> {
        self.state_machine.knowledge([ids.prefix]).refusal(ids, &self.records).unwrap()
    }

    fn denies(&self, id: &str) -> bool {
        self.refusal(Scope::one(id)).is_none()
            && !self.records.contains_key(&id.parse::<ChunkId>().unwrap())
    }

    fn has(&self, id: &str, bytes: &str) -> bool {
        let entry = (*self.records).get(&id.parse::<ChunkId>().unwrap());
        entry.is_some_and(|it| it.digest == Digest::of(bytes.as_bytes()))
    }

    fn doubts(&self) -> Vec<String> {
        let page = self.state_machine.knowledge([]).doubts("", None, &self.records).unwrap();
        assert_eq!(page.len() as u64, self.state_machine.doubts.count());
        page.iter().map(Doubt::to_string).collect()
    }
}

#[test]
fn a_lost_id_is_neither_denied_nor_written_until_its_disk_is_back() {
    let mut log = Log::with(&["run/c/0/0", "run/c/1/0"]).after_a_loss(&["run/c/0/0"]);
    assert_eq!((log.doubts(), log.put("run/c/1/0", "other")), (vec!["run/".into()], DOUBTFUL));
    for ids in
        [Scope::one("run/c/1/0"), Scope::under("run/c/1/"), Scope::under("ru"), Scope::under("")]
    {
        assert_eq!(log.refusal(ids), Some(Refusal::Doubtful), "{ids:?}");
    }
    assert!(log.denies("run2/0") && matches!(log.put("run2/0", ""), Outcome::Holder { .. }));
    log.order(seal("run/c"));
    assert_eq!(log.records.stage("run/c/0").unwrap(), RunStage::Open);

    log.start(5..7);
    log.report_marked(6, &["run/c/1/0"]);
    log.finish_reports(5..7);
    assert!(
        !log.denies("run/c/2/0") && log.state_machine.has_doubtful_runs(),
        "one disk is missing"
    );
    log.start(7..8);
    log.finish_reports(7..8);
    assert!(
        log.denies("run/c/2/0") && log.has("run/c/1/0", "run/c/1/0") && log.doubts().is_empty()
    );
}

#[test]
fn a_root_is_doubtful_for_a_kept_record_an_order_or_a_late_copy() {
    let mut log = Log::with(&["a/1/x", "a/2/x", "a/y", "b/1/in/x", "c/1/x", "z"]);
    log.order(Retirable::Run("b/1/in".parse().unwrap()));
    log.order(seal("c"));
    let mut log = log.succeed(0..5, 2, true);
    log.finish_reports(0..5);
    let flat = ["(the IDs in no folder)", "a/ (without inner folders)"];
    assert_eq!(log.doubts()[..2], flat);
    assert!(
        log.denies("a/3/x") && !log.denies("a/w") && !log.denies("a/2/w") && log.denies("c/1/w")
    );

    let mut log = log.succeed(0..5, 2, false);
    log.finish_reports(0..5);
    assert_eq!(log.doubts(), ["b/1/", "c/", "c/"], "a root, and a short run");
    log.start(5..6);
    assert!(log.denies("d/1/x"));
    assert_eq!(log.claim(5, "d/1/y", "", UNMARKED), Outcome::Pending);
    assert!(!log.denies("d/1/x"));
}

#[test]
fn a_sealed_run_is_known_when_it_has_its_count_and_never_before() {
    let mut log = Log::with(&["beam/a/0", "beam/a/1", "beam/a/junk/0", "beam/b/0", "beam/b/1"]);
    for order in [seal("beam/a"), seal("beam/b"), Retirable::Run("beam/a/junk".parse().unwrap())] {
        log.order(order);
    }
    let mut log = log.after_a_loss(&["beam/a/0", "beam/a/1", "beam/b/0"]);
    assert!(log.denies("beam/a/2") && log.refusal(Scope::under("beam/a/")).is_none());
    assert_eq!(log.doubts(), ["beam/", "beam/b/"]);
    log.start(5..8);
    log.finish_reports(5..8);
    assert_eq!(log.doubts(), ["beam/b/"], "a disk may have been put back from a backup");
    assert!(log.denies("beam/c/0") && !log.denies("beam/b/1"));
    log.decide("beam/b/", false);
    assert!(log.denies("beam/b/1") && log.put("beam/b/1", "") == Outcome::Barred(Bar::Sealed));

    let mut log = log.succeed(ALL, 1, false);
    log.report_marked(0, &["beam/a/0", "beam/a/1", "beam/b/0"]);
    log.finish_reports(ALL);
    assert!(log.doubts().is_empty(), "the chunk was given up");
}

#[test]
fn a_decision_counts_once_it_is_firm_and_the_newest_one_counts() {
    let mut log = Log::in_version(Version::FIRST, &["run/0", "run/1"]).after_a_loss(&["run/0"]);
    log.propose("run/", true);
    assert!(!log.denies("run/1") && log.put("run/1", "other") == Outcome::Pending);
    log.sync();
    assert!(log.denies("run/1") && log.put("run/1", "other") == Outcome::Barred(Bar::Sealed));
    log.propose("run/1", false);
    assert_eq!(log.put("run/1", "other"), Outcome::Pending);
    log.sync();
    assert!(matches!(log.put("run/1", "other"), Outcome::Holder { .. }));
    assert_eq!(log.put("run/2", ""), Outcome::Barred(Bar::Sealed));

    log.start(5..6);
    assert_eq!(log.claim(5, "run/1", "run/1", marked(0)), Outcome::Superseded);
    assert_eq!(log.claim(5, "run/2", "run/2", marked(0)), Outcome::Superseded);
    assert!(matches!(log.claim(5, "run/0", "run/0", marked(0)), Outcome::Holder { .. }));

    let mut log = log.succeed(0..7, 1, false);
    assert_eq!(log.claim(6, "run/1", "run/1", marked(0)), Outcome::Superseded);
    assert_eq!(log.claim(5, "run/2", "run/2", ClaimKind::Superseded), Outcome::Expired);
    log.finish_reports(0..7);
    assert_eq!(log.put("run/1", "third"), DOUBTFUL, "a disk is missing again");
}

#[test]
fn no_decision_is_taken_while_a_server_reports_or_after_it_has_brought_more() {
    let mut log = Log::with(&["run/0", "run/1"]).after_a_loss(&["run/0"]);
    let (decision, seen) = (Decision { scope: Scope::under("").owned(), closes: false }, 1);
    assert!(log.state_machine.takes_decision(&decision, seen));
    log.start(5..6);
    assert!(!log.state_machine.takes_decision(&decision, seen));
    log.report_marked(5, &["run/1"]);
    log.finish_reports(5..6);
    assert!(!log.state_machine.takes_decision(&decision, seen));
    assert!(log.state_machine.takes_decision(&decision, seen + 1));
}

#[test]
fn in_version_1_a_run_that_was_sealed_after_a_recovery_never_grows() {
    let mut log = Log::in_version(Version::FIRST, &["run/old"]).after_a_loss(&[]);
    log.put("run/new", "");
    log.order(seal("run"));
    log.start(5..6);
    assert_eq!(log.claim(5, "run/old", "run/old", marked(0)), Outcome::Expired);
    assert!(log.denies("run/old") && log.doubts().is_empty());
}

#[test]
fn in_version_1_an_older_mark_waits_for_every_server_that_may_have_a_newer_one() {
    let mut log = Log::in_version(Version::FIRST, &["run/0"]).after_a_loss(&[]);
    log.put("run/0", "later");
    let mut log = log.succeed(ALL, 1, false);
    assert_eq!(log.claim(7, "run/0", "run/0", marked(0)), Outcome::Pending);
    assert_eq!(log.claim(6, "only/0", "", marked(0)), Outcome::Pending);
    log.claim(0, "run/0", "later", marked(1));
    assert_eq!(log.claim(7, "run/0", "run/0", marked(0)), Outcome::Pending);
    log.finish_reports(0..6);
    assert_eq!(log.claim(7, "run/0", "run/0", marked(0)), Outcome::Superseded);
    assert!(matches!(log.claim(6, "only/0", "", marked(0)), Outcome::Holder { .. }));
    assert!(log.has("run/0", "later"));
}

#[test]
fn an_unmarked_copy_counts_only_if_every_disk_has_reported_and_nothing_can_have_refused_it() {
    let mut log = Log::with(&[]).succeed(0..7, 1, false);
    log.apply(Command::Quota("bound".parse().unwrap(), Quota { serial: 1, bytes: Some(9) }));
    let copies =
        [(3, "run/lone", "a"), (3, "run/rivals", "a"), (4, "run/rivals", "b"), (3, "bound/0", "a")];
    for expected in [Outcome::Pending, Outcome::Withheld] {
        copies
            .iter()
            .for_each(|&(at, id, bytes)| assert_eq!(log.claim(at, id, bytes, UNMARKED), expected));
        log.finish_reports(0..7);
    }
    assert_eq!(log.put("run/lone", "a"), DOUBTFUL);
    log.start(7..8);
    log.finish_reports(7..8);
    assert_eq!(log.state_machine.replaced_count(ServerId(3)), 3, "it is asked to claim them again");
    let outcomes = copies.map(|(at, id, bytes)| log.claim(at, id, bytes, ClaimKind::Leftover));
    assert!(matches!(
        outcomes,
        [Outcome::Holder { .. }, Outcome::Withheld, Outcome::Withheld, Outcome::Withheld]
    ));
    assert_eq!(log.doubts(), ["bound/0", "run/rivals"]);
    assert!(log.denies("run/other") && log.refusal(Scope::under("run/")).is_some());
    assert_eq!([log.put("bound/0", "b"), log.put("run/rivals", "a")], [DOUBTFUL; 2]);
    assert!(matches!(log.put("bound/0", "a"), Outcome::Holder { .. }));

    log.decide("run/", false);
    let leftovers = [3, 4, 5].map(|at| log.claim(at, "run/rivals", "a", ClaimKind::Leftover));
    assert!(
        leftovers == [Outcome::GivenUp, Outcome::Expired, Outcome::Expired]
            && log.denies("run/rivals")
            && log.doubts().is_empty()
    );
}

#[test]
fn the_holder_of_a_withheld_copy_is_asked_to_claim_it_only_once() {
    let mut log = Log::with(&[]).succeed(ALL, 1, false);
    [(3, "a"), (4, "b")]
        .into_iter()
        .for_each(|(at, bytes)| _ = log.claim(at, "run/0", bytes, UNMARKED));
    for server in ALL.map(ServerId) {
        let session = log.state_machine.session(server).0;
        log.apply(Command::Report { server, session, complete: false });
    }
    assert_eq!(log.claim(3, "run/0", "a", UNMARKED), Outcome::Withheld);
    assert_eq!(log.state_machine.replaced_count(ServerId(3)), 0, "its report would never end");
}

#[test]
fn a_late_marked_copy_beats_the_unmarked_ones() {
    let mut log = Log::with(&[]).succeed(0..7, 1, false);
    log.claim(3, "run/0", "refused", UNMARKED);
    log.finish_reports(0..7);
    log.start(7..8);
    log.report_marked(7, &["run/0"]);
    log.finish_reports(7..8);
    assert_eq!(log.claim(3, "run/0", "refused", ClaimKind::Leftover), Outcome::Conflict);
    assert!(log.has("run/0", "run/0") && log.doubts().is_empty());
}

#[test]
fn a_root_opens_early_only_while_no_server_has_shown_a_copy_of_it() {
    let mut log = Log::with(&[]).succeed(0..5, 1, false);
    log.report_marked(0, &["old/a/0"]);
    log.finish_reports(0..1);
    let runs = Vec::from(["old", "old/b", "new"].map(|it| Run::new(it).unwrap()));
    assert_eq!([log.put("old/b/0", ""), log.put("new/b/0", "")], [Outcome::Expired; 2]);
    for server in (1..5).map(ServerId) {
        let session = log.state_machine.session(server).0;
        log.apply(Command::LacksRuns { server, session, runs: runs.clone() });
    }
    assert_eq!(log.put("old/b/0", ""), Outcome::Expired);
    assert!(matches!(log.put("new/b/0", ""), Outcome::Holder { .. }) && log.denies("new/c/0"));
}

#[test]
fn an_upgrade_voids_earlier_marks_unless_the_old_successor_is_still_shut() {
    let upgraded_after_reports_of = |servers| {
        let mut log = Log::without_a_catalogue().succeed(0..5, 1, false);
        log.state_machine.edition = Edition::RemembersLosses;
        log.finish_reports(servers);
        log.begin_catalogue();
        log
    };
    let mut log = upgraded_after_reports_of(0..5);
    log.start(5..6);
    assert_eq!(log.claim(5, "run/0", "first", marked(0)), Outcome::Superseded);
    assert!(log.doubts().is_empty() && matches!(log.put("run/0", "later"), Outcome::Holder { .. }));
    let mut log = log.succeed(ALL, 1, false);
    assert_eq!(log.claim(6, "run/0", "first", marked(0)), Outcome::Superseded);

    let mut log = upgraded_after_reports_of(0..4);
    log.report_marked(4, &["run/0"]);
    log.finish_reports(4..5);
    assert_eq!(log.put("any/0", ""), DOUBTFUL);
}

#[test]
fn only_a_doubtful_id_is_filled_with_an_empty_chunk() {
    let mut log = Log::with(&["run/1"]).after_a_loss(&["run/1"]);
    log.step(RecoveryStep::FillGaps(
        ["run/0", "run/1", "new/0"].map(|it| it.parse().unwrap()).into(),
    ));
    assert!(log.has("run/0", "") && log.has("run/1", "run/1") && log.denies("new/0"));
}

#[test]
fn too_many_roots_are_merged_into_wider_ones() {
    let with_many = |version| {
        let mut doubts = super::Doubts::with_run_depth(2);
        let runs = (0..=super::MAX_ROOTS_OF_VERSION_1).map(|n| format!("beam/{n}/"));
        runs.for_each(|it| doubts.add_root(Scope::under(&it), version));
        doubts
    };
    let doubts = with_many(Version::FIRST);
    assert!(
        doubts.count() == 1
            && doubts.has_root_of("beam/new/0")
            && !doubts.has_root_of("other/new/0")
    );
    assert!(!with_many(Version::SECOND).has_root_of("beam/new/0"));
}

#[test]
fn an_empty_chunk_does_not_count_as_one_that_a_sealed_run_has_lost() {
    let mut log = Log::with(&["run/1", "run/2", "run/3"]);
    log.order(seal("run"));
    let mut log = log.after_a_loss(&["run/1", "run/3"]);
    // A writer has left the first gap, and the second is a lost pack.
    let fill = RecoveryStep::FillGaps(["run/0", "run/2"].map(|it| it.parse().unwrap()).into());
    log.step(fill.clone());
    assert!(!log.has("run/0", ""), "the count must be void first");
    log.sync();
    log.step(fill);
    assert!(log.has("run/0", "") && log.has("run/2", ""), "the packs behind it would be hidden");
    assert!(!log.denies("run/4"), "nobody has decided");

    let mut log = log.succeed(0..5, 1, false);
    log.report_marked(0, &["run/0", "run/1", "run/2"]);
    log.finish_reports(0..5);
    assert!(!log.denies("run/3"), "the two fillers make up the count");
}

#[test]
fn a_root_that_has_no_record_stays_doubtful_in_the_next_log() {
    let mut log = Log::with(&["run/0", "run/junk/0"]);
    log.order(Retirable::Run("run/junk".parse().unwrap()));
    let mut log = log.after_a_loss(&[]).succeed(0..5, 1, true);
    log.finish_reports(0..5);
    assert_eq!(log.put("run/0", "other"), DOUBTFUL);
}

#[test]
fn a_decision_gives_up_no_chunk_that_a_later_recovery_loses() {
    let mut log = Log::with(&[]).after_a_loss(&[]);
    log.put("beam/run/0", "");
    log.order(seal("beam"));
    log.decide("", false);
    let mut log = log.succeed(0..5, 2, false);
    log.finish_reports(0..5);
    assert!(!log.denies("beam/run/0"));
}

#[test]
fn a_server_that_came_back_empty_before_the_first_catalogue_has_a_missing_disk() {
    let mut log = Log::without_a_catalogue().succeed(0..7, 1, false);
    let disks = vec![Some(DiskState::default())];
    let registration = Registration {
        location: location(7),
        nonce: 2,
        replaces: log.state_machine.counter_base(),
        disks,
    };
    log.apply(Command::Register(registration));
    assert!(log.state_machine.session(ServerId(7)).1);
    log.running.push(7);
    log.begin_catalogue();
    log.report_marked(0, &["run/0"]);
    log.finish_reports(ALL);
    assert_eq!(log.put("run/1", "other"), DOUBTFUL);
}

#[test]
fn an_id_that_is_withheld_beyond_the_list_stays_doubtful_until_a_decision() {
    let mut log = Log::with(&[]).succeed(ALL, 1, false);
    for n in 0..super::MAX_WITHHELD_IDS {
        log.claim(3, &format!("full/{n}"), "", UNMARKED);
    }
    assert_eq!(log.claim(4, "run/0", "first", UNMARKED), Outcome::Pending);
    log.finish_reports(ALL);
    assert_eq!(log.claim(4, "run/0", "first", ClaimKind::Leftover), Outcome::Withheld);
    assert!(!log.denies("run/0") && log.put("run/0", "other") == DOUBTFUL);
    log.decide("run/", false);
    assert_eq!(log.claim(4, "run/0", "first", ClaimKind::Leftover), Outcome::GivenUp);
    assert!(log.denies("run/0") && !log.denies("full/0"));
}

#[test]
fn a_run_that_is_short_beyond_the_list_stays_doubtful_in_this_log_and_the_next() {
    let mut log = Log::with(&["last/in/0"]).succeed(ALL, 1, false);
    let shortfall = super::Shortfall { chunks: 1, is_given_up: false };
    let listed = &mut log.state_machine.doubts.change().short_runs;
    (0..super::MAX_SHORT_RUNS)
        .for_each(|n| listed.insert(Scope::under(&format!("{n}/")), shortfall));
    let order = SimulatedAdmin.retire(ClusterId(1), seal("last"));
    let records = &mut Keeping(&mut log.records, &mut log.entries);
    log.state_machine.take_order(&order, (0, Some(1)), records, &mut Vec::new()).unwrap();
    log.sync();
    log.finish_reports(ALL);
    assert!(!log.denies("last/in/0"));
    let mut log = log.succeed(ALL, 1, true);
    log.finish_reports(ALL);
    assert!(!log.denies("last/in/0"));
}

#[test]
fn a_sealed_run_gets_its_unmarked_chunks_back_only_if_its_count_leaves_no_choice() {
    let mut log = Log::with(&["sure/0", "sure/1", "unsure/0"]);
    [seal("sure"), seal("unsure")].into_iter().for_each(|it| log.order(it));
    let mut log = log.succeed(0..7, 1, false);
    let ids = ["sure/0", "sure/1", "unsure/0", "unsure/refused"];
    ids.iter().for_each(|id| _ = log.claim(3, id, id, UNMARKED));
    log.finish_reports(0..7);
    assert_eq!(log.claim(3, "sure/0", "sure/0", ClaimKind::Leftover), Outcome::Withheld);
    log.start(7..8);
    log.finish_reports(7..8);
    ids.iter().for_each(|id| _ = log.claim(3, id, id, ClaimKind::Leftover));
    assert_eq!(ids.map(|id| log.has(id, id)), [true, true, false, false]);
    assert!(log.denies("sure/2") && !log.denies("unsure/0"));
}

#[test]
fn a_successor_keeps_the_active_version() {
    use chunkcast_wire::{Build, Version};
    for keeps_table in [false, true] {
        let (mut log, next) = (Log::with(&[]), Version(3));
        log.apply(Command::Activate(next));
        assert_eq!(log.state_machine.active_version(), Version::SECOND, "no build has it");
        for server in ALL {
            let replaces = log.state_machine.session(ServerId(server)).0;
            let disks = vec![Some(DiskState::default())];
            let registration =
                Registration { location: location(server), nonce: 9, replaces, disks };
            let build = Build { newest: next, ..Build::own() };
            log.apply(Command::RegisterBuild(registration, Vec::new(), build));
        }
        log.apply(Command::Activate(next));
        assert_eq!(log.succeed(0..5, 1, keeps_table).state_machine.active_version(), next);
    }
}
