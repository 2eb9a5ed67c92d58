//! The bound on withdrawals.

use super::*;
use crate::state_machine::withdrawals::MAX_WITHDRAWALS;

#[test]
fn in_old_logs_the_oldest_withdrawals_give_way_unless_three_servers_are_silent() {
    let chunk = |number| Chunk::of(format!("run/{number}").parse().unwrap(), b"frame").unwrap();
    let mut log = Log::first(Command::Found);
    log.apply(Command::Quota("run".parse().unwrap(), Quota { serial: 1, bytes: Some(1) }));
    (0..MAX_WITHDRAWALS).for_each(|number| drop(log.apply(Command::WithdrawIfRoom(chunk(number)))));
    for (millis, expected) in [(5000, [true, true, false]), (0, [false, true, true])] {
        for server in servers(5..8) {
            log.apply(Command::Silent { server, session: 0, millis });
        }
        log.apply(Command::WithdrawIfRoom(chunk(MAX_WITHDRAWALS)));
        let stands = |number| log.state_machine.withdrawn_at(&chunk(number)).is_some();
        assert_eq!([0, MAX_WITHDRAWALS / 2, MAX_WITHDRAWALS].map(stands), expected);
    }
}

#[test]
fn silent_servers_neither_hold_up_a_withdrawal_nor_commit_one_that_is_forgotten() {
    let chunk = |number| Chunk::of(format!("run/{number}").parse().unwrap(), b"frame").unwrap();
    let quota = |serial, bytes| Command::Quota("run".parse().unwrap(), Quota { serial, bytes });
    let mut log = Log::first(Command::Found);
    log.apply(quota(1, Some(1)));
    for server in servers(5..8) {
        log.register(server.0);
        log.apply(Command::Silent { server, session: 1, millis: 5000 });
    }
    (0..=MAX_WITHDRAWALS).for_each(|number| drop(log.apply(Command::Withdraw(chunk(number)))));
    let stands = |number| log.state_machine.withdrawn_at(&chunk(number)).is_some();
    assert_eq!([0, MAX_WITHDRAWALS].map(stands), [false, true]);

    log.apply(quota(2, None));
    for server in 5..8 {
        assert_eq!(log.state_machine.session(ServerId(server)), (1, false));
        log.register(server);
        assert_eq!(log.claim(server, "run/0", b"frame", ClaimKind::Leftover), Outcome::Expired);
        log.claim(server, "free/0", b"frame", ClaimKind::Leftover);
    }
    assert_eq!((log.shows("run/0", b"frame"), log.shows("free/0", b"frame")), (None, Some(true)));
}
