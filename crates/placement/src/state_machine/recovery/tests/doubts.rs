//! What a successor does with all that it cannot be sure of.

use super::*;

fn quota(bytes: Option<u64>) -> Command {
    Command::Quota("run".parse().unwrap(), Quota { serial: 1, bytes })
}

#[test]
fn an_unmarked_copy_under_a_seal_or_a_quota_is_kept_for_the_admin_to_adopt() {
    let seal = Retirable::Step(Box::new(RunStep::Seal("run".parse().unwrap())));
    let seal = Command::Inherit(SimulatedAdmin.retire(ClusterId(1), seal));
    for bar in [seal, quota(Some(1)), quota(Some(1000)), quota(None)] {
        let mut log = Log::successor(0..SERVERS);
        log.apply(bar.clone());
        assert!(matches!(log.claim(0, "run/0", b"marked", MARKED), Outcome::Holder { .. }));
        log.report(0..SERVERS, false);
        assert!(matches!(log.claim(1, "run/0", b"marked", UNMARKED), Outcome::Holder { .. }));
        assert_eq!(log.claim(3, "run/1", b"read", UNMARKED), Outcome::Withheld, "{bar:?}");
        assert_eq!(log.shows("run/1", b"read"), None);
        log.apply(Command::Recover(RecoveryStep::AdoptWithheld(vec!["run/1".parse().unwrap()])));
        assert_eq!(log.shows("run/1", b"read"), Some(true));
    }
}

#[test]
fn of_two_unmarked_rivals_neither_is_adopted_or_freed() {
    let mut log = Log::successor(0..SERVERS);
    let claim_both = |log: &mut Log| {
        [(3, b"lost"), (4, b"read")]
            .map(|(server, bytes)| log.claim(server, "run/1", bytes, UNMARKED))
    };
    assert_eq!(claim_both(&mut log), [Outcome::Pending; 2]);
    log.report(0..SERVERS, false);
    assert_eq!(claim_both(&mut log), [Outcome::Withheld; 2]);
    log.report(0..SERVERS, true);
    assert!(log.state_machine.adoptions.unmarked.is_empty());
}

#[test]
fn one_lost_disk_is_enough_to_withhold_an_unmarked_copy() {
    let mut log = Log::successor(0..SERVERS);
    log.apply(Command::Recover(RecoveryStep::DeclareDisksLost(vec![(ServerId(7), 1)])));
    log.report(0..SERVERS, false);
    assert_eq!(log.claim(3, "run/1", b"rival", UNMARKED), Outcome::Withheld);
}

#[test]
fn a_latecomers_unmarked_copy_does_not_forestall_anothers_marked_one() {
    let mut log = Log::after_losing(6..8);
    (6..8).for_each(|server| log.register(server));
    assert_eq!(log.claim(6, "run/1", b"rival", UNMARKED), Outcome::Pending);
    log.report(6..7, false);
    assert_eq!(log.claim(6, "run/1", b"rival", UNMARKED), Outcome::Withheld);
    log.claim(7, "run/1", b"frame", MARKED);
    assert_eq!(log.shows("run/1", b"frame"), Some(true));
}

#[test]
fn a_successor_keeps_the_quotas_of_its_table() {
    let mut log = Log::first(Command::Found);
    log.apply(quota(Some(1)));
    let mut log = log.succeed(9, 0..SERVERS);
    log.report(0..SERVERS, true);
    assert_eq!(log.claim(0, "run/1", b"frame", ClaimKind::Holds), Outcome::Barred(Bar::OverQuota));
}

#[test]
fn adopted_commits_count_as_inherited_and_new_ones_do_not() {
    assert_eq!(Log::first(Command::Found).state_machine.newest_inherited_commit(), None);
    let mut log = Log::successor(0..SERVERS);
    log.claim(0, "run/0", b"old", MARKED);
    let adopted = log.state_machine.commit_numbers().end;
    log.report(0..SERVERS, true);
    (0..3).for_each(|server| _ = log.claim(server, "run/1", b"new", ClaimKind::Holds));
    assert_eq!(log.state_machine.commit_numbers().end, adopted + 1);
    assert_eq!(log.state_machine.newest_inherited_commit(), Some(adopted));
}

#[test]
fn a_lost_disk_that_returns_owes_a_report_and_its_marks_count() {
    let mut log = Log::successor(0..SERVERS);
    log.apply(Command::Recover(RecoveryStep::DeclareDisksLost(vec![(ServerId(7), 1)])));
    log.report(0..SERVERS, true);
    assert_eq!(log.claim(3, "run/1", b"rival", UNMARKED), Outcome::Withheld);
    log.register_with(7, vec![USED, EMPTY]);
    assert!(!log.state_machine.owes_report(ServerId(7)));
    log.register_with(7, vec![USED, USED]);
    log.claim(7, "run/1", b"frame", MARKED);
    assert_eq!(log.shows("run/1", b"frame"), Some(true));
}

#[test]
fn a_new_run_waits_while_the_use_of_a_quota_around_it_is_unknown() {
    let mut log = Log::successor(0..SERVERS);
    log.apply(quota(Some(1000)));
    let write = |log: &mut Log| log.claim(0, "run/new/0", b"frame", ClaimKind::Holds);
    write(&mut log);
    log.lack(0..SERVERS, "run/new");
    assert_eq!(write(&mut log), Outcome::Expired);
    log.lack(0..SERVERS, "run");
    assert_eq!(write(&mut log), Outcome::Pending);
}

#[test]
fn a_disk_that_a_lost_server_returns_without_stays_lost() {
    let mut log = Log::successor(0..6);
    let by_disk = vec![Some(Site::default()); 2];
    let sites = ServerSites { server: ServerId(7), session: 1, by_disk };
    log.apply(Command::Recover(RecoveryStep::RecallSites(vec![sites])));
    log.apply(Command::Recover(RecoveryStep::DeclareLost(servers(6..8))));
    log.report(0..6, true);
    (6..8).for_each(|server| log.register(server));
    log.report(7..8, true);
    log.report(6..7, false);
    assert!(!log.state_machine.owes_report(ServerId(7)));
    assert_eq!(log.claim(6, "run/1", b"rival", UNMARKED), Outcome::Withheld);
    log.register_with(7, vec![USED, USED]);
    log.claim(7, "run/1", b"frame", MARKED);
    assert_eq!(log.shows("run/1", b"frame"), Some(true));
}
