//! Disks that return under another number or with no name, and servers that are drained.

use super::*;

impl Log {
    fn start_with(&mut self, server: u16, disks: &[(DiskName, Incarnation)]) {
        let (location, log) = (location(server), &self.state_machine);
        let replaces = log.counter_base().max(log.session(location.server).0);
        let mark = Mark { session: 1, writes: 0 };
        let states = disks.iter().map(|&(_, incarnation)| Some(DiskState { incarnation, mark }));
        let registration = Registration { location, nonce: 1, replaces, disks: states.collect() };
        self.apply(Command::RegisterBuild(registration, Vec::new(), Build::own()));
        let (session, names) = (replaces + 1, disks.iter().map(|it| it.0).collect());
        let synced = CatalogueSynced { session, names, length: 0 };
        self.apply(Command::Catalogue(CatalogueCommand::Synced(location.server, synced)));
        self.sync();
    }

    fn drain(&mut self, servers: Range<u16>, draining: bool) {
        for server in servers.map(ServerId) {
            self.apply(Command::Drain { server, draining });
            // An undrain ends the session.
            self.start(server.0..server.0 + u16::from(!draining));
            if let Some(command) = self.state_machine.catalogue_upkeep(false) {
                self.apply(Command::Catalogue(command));
                self.sync();
            }
        }
    }

    fn electors(&self) -> Vec<u16> {
        self.state_machine.catalogue_status().electors.iter().map(|it| it.0).collect()
    }

    fn takes_orders(&mut self) -> bool {
        self.order(seal(&format!("run{}", self.state_machine.index())));
        self.state_machine.catalogue().firm() == self.state_machine.catalogue().length()
    }
}

#[test]
fn a_disk_that_returns_under_another_number_ends_the_doubt_only_by_its_report() {
    let mut log = Log::with(&["run/0", "run/1"]).succeed(0..7, 1, false);
    log.report_marked(0, &["run/0"]);
    log.start_with(7, &[(99, 0)]);
    log.finish_reports(ALL);
    let replacement = log.state_machine.map().members[&ServerId(7)].incarnations.0[0];
    log.start_with(7, &[(99, replacement), (8, 1)]);
    assert!(!log.denies("run/1"));
    assert!(log.state_machine.session_that_owes_marks(ServerId(7)).is_some());
    log.finish_reports(7..8);
    assert!(log.denies("run/1"));
}

/// Server 7 has two disks, and is off when the first catalogue is written.
fn with_unnamed_disks() -> Log {
    let mut log = Log::without_a_catalogue();
    log.running.retain(|&it| it != 7);
    log.start_with(7, &[(0, 1), (0, 0)]);
    log.apply(Command::Catalogue(CatalogueCommand::BeginIn(Version::SECOND)));
    log.sync();
    log
}

#[test]
fn a_disk_that_was_listed_with_no_name_is_known_by_its_old_incarnation() {
    let mut log = with_unnamed_disks().succeed(0..7, 1, false);
    log.report_marked(0, &["run/0"]);
    log.start_with(7, &[(70, 1), (71, 2)]);
    log.finish_reports(ALL);
    assert!(log.denies("run/1") && log.state_machine.catalogue_status().missing_disks.is_empty());
}

#[test]
fn giving_up_one_unnamed_disk_bars_no_other() {
    let mut log = with_unnamed_disks();
    let lost = log.state_machine.catalogue().roster().get(ServerId(7)).unwrap().disks[1];
    let disks = vec![(ServerId(7), lost.name_or_incarnation())];
    log.step(RecoveryStep::Shrink { servers: Vec::new(), disks });
    assert_eq!(log.state_machine.catalogue_status().barred, [(ServerId(7), lost)]);
}

#[test]
fn most_servers_can_be_drained_and_stopped_and_a_successor_knows_that() {
    for keeps_table in [false, true] {
        let mut log = Log::with(&[]);
        log.drain(3..8, true);
        log.running.retain(|&it| it < 3);
        assert!(log.electors() == [0, 1, 2] && log.takes_orders());
        let mut log = log.succeed(0..3, 1, keeps_table);
        assert!(log.state_machine.catalogue_status().is_established());
        log.finish_reports(0..3);
        assert!(!log.state_machine.has_heard_every_disk(), "they may still hold copies");
    }
}

#[test]
fn a_vote_ends_only_beside_a_working_majority_of_three_and_an_undrain_restores_it() {
    let mut log = Log::with(&[]);
    log.running.retain(|&it| it < 5);
    log.drain(0..3, true);
    assert!(log.electors() == [1, 2, 3, 4, 5, 6, 7] && log.takes_orders());

    let mut log = Log::with(&[]);
    log.drain(0..7, true);
    assert_eq!(log.electors(), [5, 6, 7]);
    log.drain(0..7, false);
    assert_eq!(log.electors(), Vec::from_iter(ALL));
}

#[test]
fn the_first_catalogue_gives_drained_servers_no_vote() {
    let mut log = Log::without_a_catalogue();
    (3..8).for_each(|it| _ = log.apply(Command::Drain { server: ServerId(it), draining: true }));
    log.running.retain(|&it| it < 3);
    log.apply(Command::Catalogue(CatalogueCommand::BeginIn(Version::SECOND)));
    assert!(log.takes_orders());

    let catalogue = log.state_machine.catalogue();
    let mut saved: crate::Catalogue = codec::decode(&codec::encode(catalogue)).unwrap();
    saved.restore_reliefs(catalogue.reliefs());
    assert_eq!(&saved, catalogue);
}
