//! Successors that were founded before they withheld every doubtful copy keep their rules.

use super::*;
use crate::state_machine::opening::Edition;

const OVER_QUOTA: Outcome = Outcome::Barred(Bar::OverQuota);

fn quota(bytes: u64) -> Command {
    Command::Quota("run".parse().unwrap(), Quota { serial: 1, bytes: Some(bytes) })
}

fn earlier_successor() -> Log {
    let mut log = Log::successor(0..SERVERS);
    log.state_machine.edition = Edition::WithholdsGaps;
    log
}

#[test]
fn unmarked_copies_take_no_run_beyond_its_quota() {
    let mut log = earlier_successor();
    log.apply(quota(10));
    assert!(matches!(log.claim(0, "run/0", b"marked", MARKED), Outcome::Holder { .. }));
    log.report(0..SERVERS, false);
    assert_eq!(log.claim(3, "run/1", b"large", UNMARKED), OVER_QUOTA);
    assert!(matches!(log.claim(3, "run/2", b"fits", UNMARKED), Outcome::Holder { .. }));
    assert_eq!(log.claim(4, "run/3", b"seen", UNMARKED), Outcome::Withheld, "either may have won");
    assert_eq!(log.claim(4, "run/1", b"large", UNMARKED), OVER_QUOTA);
}

#[test]
fn a_sealed_run_gets_its_marked_copies_back_and_no_others() {
    let mut log = earlier_successor();
    let target = Retirable::Step(Box::new(RunStep::Seal("run".parse().unwrap())));
    let (certificate, signature) = ("admin".into(), "signed".into());
    log.apply(Command::Inherit(Retirement { target, certificate, signature }));
    assert!(matches!(log.claim(0, "run/0", b"marked", MARKED), Outcome::Holder { .. }));
    log.report(0..SERVERS, false);
    assert!(matches!(log.claim(1, "run/0", b"marked", UNMARKED), Outcome::Holder { .. }));
    assert_eq!(log.claim(3, "run/1", b"late", UNMARKED), Outcome::Barred(Bar::Sealed));
}

#[test]
fn a_quota_releases_no_copy_whose_mark_may_be_on_a_lost_server() {
    let mut log = Log::after_losing(7..SERVERS);
    log.apply(quota(1));
    assert_eq!(log.claim(3, "run/1", b"the last copy", UNMARKED), Outcome::Withheld);
}

#[test]
fn a_lone_claim_beyond_a_quota_is_released_at_once() {
    let mut log = Log::first(Command::Found);
    log.register(0);
    log.apply(quota(1));
    assert_eq!(log.claim(0, "run/1", b"late", ClaimKind::Holds), OVER_QUOTA);
}
