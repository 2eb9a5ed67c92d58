use std::collections::BTreeMap;

use chunkcast_disk::sim::SimDisk;
use chunkcast_wire::{
    Admission, Chunk, Claim, ClaimKind, Claims, ClusterId, ClusterMap, Founding, Location, Mark,
    Outcome, RecoveryStep, Retirable, Run, RunStep, SavedCatalogue, SimulatedAdmin,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::{Command, RecordStore};

struct Log {
    rule: StateMachine,
    records: RecordStore,
    /// Each server's one disk.
    disks: BTreeMap<ServerId, ListedDisk>,
    claims: u64,
}

fn location(server: u16) -> Location {
    Location { server: ServerId(server), rack: server, addr: "10.0.0.1:7000".parse().unwrap() }
}

fn empty_table() -> RecordStore {
    RecordStore::new(SimDisk::new(1).shared().table("t", 0).unwrap())
}

impl Log {
    /// Six servers, all firmly listed.
    fn new() -> Log {
        let rule = StateMachine::found(ClusterMap::seed(location(0).addr, &[], &[]));
        let mut log = Log { rule, records: empty_table(), disks: BTreeMap::new(), claims: 0 };
        log.apply(Command::Found(Founding::first(1)));
        (0..6).for_each(|server| _ = log.wipe(server));
        log.apply(Command::Catalogue(CatalogueCommand::Begin));
        log.sync(0..6);
        assert!(log.is_firm());
        log
    }

    fn apply(&mut self, command: Command) -> Vec<Notice> {
        let mut notices = Vec::new();
        self.rule.begin_entry(self.rule.index() + 1, 1);
        self.rule.apply(command, &mut self.records, &mut notices).unwrap();
        notices
    }

    fn wipe(&mut self, server: u16) -> Admission {
        self.start(server, ListedDisk { name: self.rule.index() + 1, ..ListedDisk::default() })
    }

    fn start(&mut self, server: u16, disk: ListedDisk) -> Admission {
        let newest = self.rule.session(ServerId(server)).0;
        let (location, replaces) = (location(server), newest.max(self.rule.counter_base()));
        let mark =
            Mark { session: if disk.incarnation == 0 { 0 } else { newest.max(1) }, writes: 0 };
        let disks = vec![Some(DiskState { incarnation: disk.incarnation, mark })];
        let request = Registration { location, nonce: self.rule.index(), replaces, disks };
        let [Notice::Admitted { admission, .. }] = &self.apply(Command::Register(request))[..]
        else {
            panic!()
        };
        if let Admission::Welcome { incarnations, .. } = admission {
            self.disks
                .insert(ServerId(server), ListedDisk { incarnation: incarnations.first(), ..disk });
            self.sync_to(ServerId(server), 0);
        }
        admission.clone()
    }

    fn sync_to(&mut self, server: ServerId, length: u64) {
        let (session, names) = (self.rule.session(server).0, vec![self.disks[&server].name]);
        self.apply(Command::Catalogue(CatalogueCommand::Synced(
            server,
            CatalogueSynced { session, names, length },
        )));
    }

    fn sync(&mut self, servers: impl IntoIterator<Item = u16>) {
        servers.into_iter().for_each(|it| self.sync_to(ServerId(it), self.rule.catalogue.length()));
    }

    fn is_firm(&self) -> bool {
        self.rule.catalogue.firm() == self.rule.catalogue.length()
    }

    fn is_listed(&self, server: u16) -> bool {
        self.rule.catalogue_news(ServerId(server)).is_some_and(|it| it.listed_in.is_some())
    }

    fn missing(&self) -> Vec<u16> {
        self.rule.catalogue.roster().missing_disks().map(|(server, _)| server.0).collect()
    }

    fn retire(&mut self, name: &str) -> Vec<Notice> {
        self.apply(Command::Retire(
            SimulatedAdmin.retire(ClusterId(1), Retirable::from_name(name).unwrap()),
        ))
    }

    fn seal(&mut self, run: &str) {
        let target = Retirable::Step(RunStep::Seal(Run::new(run).unwrap()).into());
        self.apply(Command::Retire(SimulatedAdmin.retire(ClusterId(1), target)));
    }

    fn claim(&mut self, server: u16, id: &str) -> Outcome {
        self.claims += 1;
        let (server, chunk) = (ServerId(server), Chunk::of(id.parse().unwrap(), b"x").unwrap());
        let (session, claims) = (
            self.rule.session(server).0,
            vec![Claim { number: self.claims, chunk, kind: ClaimKind::Holds }],
        );
        let notices = self.apply(Command::Claims(Claims {
            server,
            session,
            disk: 0,
            mark: Mark::default(),
            claims,
        }));
        let Some(&Notice::Outcome { outcome, .. }) = notices.first() else { panic!("{notices:?}") };
        outcome
    }

    fn write(&mut self, id: &str) {
        (0..3).for_each(|server| _ = self.claim(server, id));
    }

    /// What a disk has that knows of so many entries, and of so many as firm.
    fn saved(&self, length: u64, firm: u64) -> SavedCatalogue {
        let mut saved = SavedCatalogue::new(self.rule.founding().unwrap(), firm);
        saved.entries.extend((0..length).map(|it| (it, self.records.catalogue_entry(it).unwrap())));
        saved
    }

    fn into_successor(mut self, keeps_table: bool, saved: SavedCatalogue) -> Log {
        let founding = self.rule.founding().unwrap().successor(1).unwrap();
        let seed = self.rule.map().clone().for_successor(founding, ServerId(0));
        if !keeps_table {
            (self.rule, self.records) = (StateMachine::found(seed.clone()), empty_table());
        }
        let rule = self.rule.into_successor(seed, 1, &mut self.records).unwrap();
        let mut log = Log { rule, ..self };
        for page in saved.into_pages() {
            // Any command may be repeated.
            (0..2)
                .for_each(|_| _ = log.apply(Command::Recover(RecoveryStep::Inherit(page.clone()))));
            assert!(log.rule.has_inherited(&page));
        }
        log.apply(Command::Recover(RecoveryStep::Adopt { heard: Vec::new() }));
        log
    }
}

#[test]
fn no_copy_is_released_for_an_order_until_most_servers_have_it() {
    let mut log = Log::new();
    log.write("gone/0");
    log.claim(0, "gone/1");
    assert!(!log.retire("gone/").iter().any(|it| matches!(it, Notice::Outcome { .. })));
    log.seal("shut");
    log.sync(0..3);
    assert_eq!(["gone/0", "gone/1", "shut/0"].map(|id| log.claim(0, id)), [Outcome::Pending; 3]);
    let waits = |name, subject| log.rule.entries_needed_for(name, subject) > 0;
    assert!(
        ["", "go", "gone/0"].iter().all(|it| waits(it, Subject::Chunks))
            && waits("shut/", Subject::Stages)
    );
    assert!(!waits("shut/0", Subject::Chunks) && !waits("other/0", Subject::Groups));
    log.write("other/0");
    assert_eq!(log.rule.counters().chunks, 1);

    let repeats = log.rule.widenings();
    log.sync([3]);
    assert!(log.is_firm() && log.rule.widenings() > repeats);
    assert_eq!(log.claim(0, "gone/1"), Outcome::Retired);
    assert!(matches!(log.claim(0, "shut/0"), Outcome::Barred(_)));
}

#[test]
fn a_wiped_disk_has_no_vote_until_it_is_listed_and_its_forerunner_stays_missing() {
    let mut log = Log::new();
    log.wipe(5);
    log.sync([0, 1, 2, 5]);
    assert!(!log.is_firm() && !log.is_listed(5) && log.is_listed(4));
    log.sync([3]);
    assert!(log.is_firm() && log.is_listed(5));
    assert_eq!((log.missing(), log.rule.catalogue_upkeep(false)), (vec![5], None));

    let outdated = log.rule.catalogue_upkeep(true).unwrap();
    log.apply(Command::Fence { server: ServerId(4), session: 1 });
    log.apply(Command::Catalogue(outdated));
    assert_eq!(log.missing(), [5]);
    log.apply(Command::Catalogue(log.rule.catalogue_upkeep(true).unwrap()));
    assert_eq!((log.missing(), log.rule.catalogue.roster().electors().count()), (vec![], 6));
}

#[test]
fn a_drained_server_is_struck_off_once_it_is_fenced() {
    let mut log = Log::new();
    log.apply(Command::DrainAsOf {
        server: ServerId(5),
        draining: true,
        map_version: log.rule.map().version,
    });
    assert!(!log.is_firm() && log.rule.catalogue.roster().get(ServerId(5)).unwrap().draining);
    log.sync(0..4);
    assert_eq!(log.rule.catalogue_upkeep(true), None);
    log.apply(Command::Fence { server: ServerId(5), session: 1 });
    log.apply(Command::Catalogue(log.rule.catalogue_upkeep(true).unwrap()));
    log.sync(0..4);
    log.retire("run/");
    log.sync(0..3);
    assert!(log.is_firm(), "three of five suffice");
}

#[test]
fn a_log_that_has_lost_half_its_disks_goes_on_once_they_are_lost_for_ever() {
    let mut log = Log::new();
    let old = log.disks.clone();
    [3, 4].into_iter().for_each(|server| _ = log.wipe(server));
    log.sync(0..5);
    assert!(!log.is_firm());
    log.apply(Command::Recover(RecoveryStep::Shrink {
        servers: vec![ServerId(5)],
        disks: [3, 4].map(|it| (ServerId(it), old[&ServerId(it)].name)).into(),
    }));
    log.sync(0..5);
    assert!(log.is_firm() && log.is_listed(3));
    for server in [4, 5] {
        assert_eq!(log.start(server, old[&ServerId(server)]), Admission::Barred { disk: 0 });
    }
    log.wipe(5);
    log.sync(0..6);
    assert!(log.is_listed(5));
}

#[test]
fn a_successor_has_each_seals_count_and_epoch_and_acts_only_with_most_servers() {
    for keeps_table in [false, true] {
        let mut log = Log::new();
        ["run/0", "run/a/0", "run/a/1", "old/0"].into_iter().for_each(|id| log.write(id));
        ["run", "old"].into_iter().for_each(|run| log.seal(run));
        ["run/a/", "old/"].into_iter().for_each(|run| _ = log.retire(run));
        log.sync(0..6);
        let saved = log.saved(log.rule.catalogue.length(), log.rule.catalogue.firm());
        let mut log = log.into_successor(keeps_table, saved);
        let seal = log.records.milestone("run/").unwrap().unwrap().seal.unwrap();
        assert_eq!((seal.recoveries, seal.chunks), (0, 1));
        assert!(log.records.is_retired("old/0").unwrap());
        for server in 0..4 {
            assert!(
                !log.is_listed(0)
                    && log.rule.entries_needed_for("any", Subject::Chunks)
                        > log.rule.catalogue.firm()
            );
            log.start(server, log.disks[&ServerId(server)]);
            log.sync(0..=server);
        }
        assert!(log.is_firm() && log.is_listed(0) && log.missing().is_empty());
    }
}

#[test]
fn a_kept_table_passes_from_successor_to_successor_until_one_has_acted() {
    let mut log = Log::new();
    ["run/0", "old/0"].into_iter().for_each(|id| log.write(id));
    log.retire("old/");
    log.sync(0..6);
    let saved = log.saved(log.rule.catalogue.length(), log.rule.catalogue.firm());
    for _ in 0..3 {
        log = log.into_successor(true, saved.clone());
        assert_eq!(log.rule.catalogue.resumable().map(|it| it.0), Some(saved.epoch));
        log.start(0, log.disks[&ServerId(0)]);
    }
    for server in 0..4 {
        log.start(server, log.disks[&ServerId(server)]);
        log.sync(0..=server);
    }
    assert!(log.is_firm() && log.rule.catalogue.resumable().is_none());
    assert!(log.records.get(&"run/0".parse().unwrap()).unwrap().is_some());
    assert!(log.records.is_retired("old/0").unwrap() && log.missing().is_empty());
}

/// Servers join, are wiped and lag at random, while orders come. Each disk knows of some earlier firm length.
#[test]
fn the_best_catalogue_of_any_majority_has_every_firm_entry() {
    let mut elections = 0;
    for seed in 0..200 {
        let (mut log, mut rng) = (Log::new(), SmallRng::seed_from_u64(seed));
        let first = log.rule.catalogue.length();
        let mut saved = BTreeMap::from_iter(log.disks.keys().map(|&it| (it, (first, 0))));
        for step in 0..60 {
            let (server, catalogue) = (ServerId(rng.random_range(0..11)), &log.rule.catalogue);
            match (rng.random_range(0..12), saved.get(&server).copied()) {
                (0, _) | (1..4, None) => {
                    log.wipe(server.0);
                    saved.insert(server, (0, 0));
                }
                (1, _) | (_, None) => drop(log.retire(&format!("run{step}/"))),
                (_, Some((had, _))) => {
                    let length = rng
                        .random_range(had.max(first)..=2 * catalogue.length())
                        .min(catalogue.length());
                    saved.insert(server, (length, catalogue.firm().min(length)));
                    log.sync_to(server, length);
                }
            }
            let promisers = Vec::from_iter(saved.iter().filter(|_| rng.random_bool(0.6)));
            let Some(&(length, firm)) = promisers.iter().map(|it| it.1).max().filter(|it| it.0 > 0)
            else {
                continue;
            };
            let promises = promisers.iter().map(|&(&it, _)| (it, vec![log.disks[&it]])).collect();
            if log.saved(length, firm).is_majority(&promises) {
                assert!(length >= log.rule.catalogue.firm(), "seed {seed}, step {step}");
                elections += u32::from(log.rule.catalogue.firm() > first);
            }
        }
    }
    assert!(elections > 500, "{elections}");
}
