//! What one successor's losses mean for the next.

use super::*;

/// Servers 5 to 7 were declared lost. That log has lost every table, and all servers are in touch.
fn second_successor() -> Log {
    let mut log = Log::after_losing(5..SERVERS);
    log.report(0..5, true);
    assert!(log.state_machine.knows_every_chunk());
    let (session, founding) =
        (log.state_machine.session(ServerId(0)).0, log.state_machine.founding());
    let mut log = log.succeed(9, 0..0);
    log.records = MemoryRecords::default();
    assert!(session > founding.unwrap().counter_base());
    let current = Some(DiskState { incarnation: 0, mark: Mark { session, writes: 0 } });
    (0..4).for_each(|server| log.register_with(server, vec![current]));
    // This one has a disk back that the last log never saw.
    log.register_with(4, vec![current, USED]);
    (5..SERVERS).for_each(|server| log.register(server));
    log
}

#[test]
fn the_later_bytes_of_an_id_stand_whoever_reports_first() {
    for witnesses in [0..1, 0..3] {
        let mut log = second_successor();
        let claim_first =
            |log: &mut Log| [4, 5, 6].map(|it| log.claim(it, "run/1", b"first", MARKED));
        assert_eq!(claim_first(&mut log), [Outcome::Pending; 3]);
        witnesses.for_each(|server| _ = log.claim(server, "run/1", b"later", MARKED));
        log.report(0..4, false);
        assert_eq!(claim_first(&mut log), [Outcome::Superseded; 3]);
        assert!(matches!(log.claim(5, "run/2", b"last copy", MARKED), Outcome::Holder { .. }));
        log.report(0..SERVERS, true);
        assert_eq!(log.shows("run/1", b"later"), Some(true));
    }
}

#[test]
fn a_latecomers_copy_is_superseded_by_what_was_written_meanwhile() {
    let mut log = Log::after_losing(7..SERVERS);
    log.report(0..7, true);
    (0..3).for_each(|server| _ = log.claim(server, "run/1", b"later", ClaimKind::Holds));
    log.register(7);
    assert_eq!(log.claim(7, "run/1", b"first", MARKED), Outcome::Superseded);
    assert_eq!(log.claim(3, "run/1", b"first", ClaimKind::Holds), Outcome::Conflict);
}

#[test]
fn an_earlier_logs_loss_is_enough_to_withhold_an_unmarked_copy() {
    let mut log = second_successor();
    log.report(0..SERVERS, false);
    assert_eq!(log.claim(3, "run/1", b"failed", UNMARKED), Outcome::Withheld);
}

#[test]
fn withheld_bytes_take_nothing_of_a_quota_until_they_are_adopted() {
    let mut log = Log::successor(0..SERVERS);
    log.apply(Command::Quota("run".parse().unwrap(), Quota { serial: 1, bytes: Some(9) }));
    log.report(0..SERVERS, false);
    assert_eq!(log.claim(3, "run/1", b"doubt", UNMARKED), Outcome::Withheld);
    log.report(0..SERVERS, true);
    assert_eq!(log.claim(0, "run/2", b"frame", ClaimKind::Holds), Outcome::Pending);
    log.apply(Command::Recover(RecoveryStep::AdoptWithheld(vec!["run/1".parse().unwrap()])));
    assert_eq!(log.claim(0, "run/3", b"frame", ClaimKind::Holds), Outcome::Barred(Bar::OverQuota));
    assert_eq!(log.state_machine.counters().bytes, 3 + 5);
}
