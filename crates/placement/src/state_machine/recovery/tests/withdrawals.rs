//! The bound on withdrawals.

use super::*;
use crate::state_machine::withdrawals::MAX_WITHDRAWALS;

#[test]
fn the_oldest_withdrawals_give_way_unless_three_servers_are_silent() {
    let chunk = |number| Chunk::of(format!("run/{number}").parse().unwrap(), b"frame").unwrap();
    let mut log = Log::first(Command::Found);
    log.apply(Command::Quota("run".parse().unwrap(), Quota { serial: 1, bytes: Some(1) }));
    (0..MAX_WITHDRAWALS).for_each(|number| drop(log.apply(Command::Withdraw(chunk(number)))));
    for (millis, expected) in [(5000, [true, true, false]), (0, [false, true, true])] {
        for server in servers(5..8) {
            log.apply(Command::Silent { server, session: 0, millis });
        }
        log.apply(Command::Withdraw(chunk(MAX_WITHDRAWALS)));
        let stands = |number| log.state_machine.withdrawn_at(&chunk(number)).is_some();
        assert_eq!([0, MAX_WITHDRAWALS / 2, MAX_WITHDRAWALS].map(stands), expected);
    }
}
