//! Copies that are reported after a decision, a seal or an upgrade, or by a server that takes new chunks too.

use super::*;

fn is_held(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Holder { .. })
}

impl Log {
    fn servers_asked_again(&self) -> Vec<u16> {
        ALL.filter(|&it| self.state_machine.owes_marks(ServerId(it)) && self.running.contains(&it))
            .collect()
    }

    /// Server 7 has marked "first" in the first log, and server 0 has marked "later" in the second.
    fn with_two_contents() -> Log {
        let mut log = Log::with(&["run/0", "run/1"]).after_a_loss(&["run/1"]);
        log.decide("run/", false);
        assert!(is_held(log.put("run/0", "later")));
        log
    }
}

#[test]
fn a_chunk_that_returns_after_a_decision_is_read_unless_its_id_has_other_bytes() {
    for closes in [false, true] {
        let mut log = Log::with(&["run/0", "run/1", "run/2"]).after_a_loss(&["run/0"]);
        log.decide("run/", false);
        log.put("run/1", "other");
        log.decide("run/", closes);
        log.start(5..6);
        assert_eq!(log.claim(5, "run/1", "run/1", marked(0)), Outcome::Superseded);
        assert!(is_held(log.claim(5, "run/2", "run/2", marked(0))) && log.has("run/1", "other"));
    }
}

#[test]
fn an_old_mark_counts_in_a_second_report_and_its_id_is_doubtful_until_then() {
    let mut log = Log::with_two_contents().succeed(ALL, 1, false);
    assert_eq!(log.claim(7, "run/0", "first", marked(0)), Outcome::Withheld);
    assert_eq!(log.claim(7, "run/2", "stale", marked(0)), Outcome::Withheld);
    log.claim(0, "run/0", "later", marked(1));
    log.finish_reports(ALL);
    assert_eq!((log.servers_asked_again(), log.denies("run/2")), (vec![7], false));
    log.finish_reports(7..8);
    assert!(!log.denies("run/2"), "that report is of the session before");

    log.start(7..8);
    assert_eq!(log.claim(7, "run/0", "first", marked(0)), Outcome::Superseded);
    assert!(is_held(log.claim(7, "run/2", "stale", marked(0))));
    log.finish_reports(7..8);
    assert!(log.has("run/0", "later") && log.denies("run/3") && log.doubts().is_empty());
}

#[test]
fn of_two_old_marks_the_younger_has_its_turn_first() {
    let mut log = Log::with_two_contents().succeed(ALL, 1, false).succeed(ALL, 1, false);
    let report = |log: &mut Log, server| {
        let (bytes, age) = if server == 0 { ("later", 1) } else { ("first", 0) };
        log.claim(server, "run/0", bytes, marked(age))
    };
    assert_eq!([7, 0].map(|it| report(&mut log, it)), [Outcome::Withheld; 2]);
    assert_eq!(log.claim(6, "run/0", "third", ClaimKind::Superseded), Outcome::Withheld);
    log.finish_reports(ALL);
    assert_eq!(log.servers_asked_again(), [0]);
    log.start(0..1);
    assert!(is_held(report(&mut log, 0)));
    log.finish_reports(0..1);
    assert_eq!(log.servers_asked_again(), [7]);
}

#[test]
fn an_old_mark_waits_for_a_missing_disk_until_the_operator_gives_that_up() {
    let mut log = Log::with_two_contents().succeed(0..7, 1, false);
    assert_eq!(log.claim(6, "run/0", "first", marked(0)), Outcome::Withheld);
    log.finish_reports(0..7);
    assert!(log.servers_asked_again().is_empty() && !log.denies("run/0"));
    assert!(log.state_machine.custody_status().unaccounted.contains(&ServerId(6)));
    log.decide("run/", false);
    log.step(RecoveryStep::FillGaps(vec!["run/0".parse().unwrap()]));
    assert!(!log.denies("run/0") && !log.has("run/0", ""), "a sound copy is waiting");

    log.step(RecoveryStep::GiveUpRivals(Scope::under("run/").owned()));
    log.start(6..7);
    assert!(is_held(log.claim(6, "run/0", "first", marked(0))));
    log.finish_reports(6..7);
    log.decide("run/", false);
    assert!(log.denies("run/9"));
}

#[test]
fn an_old_mark_needs_no_missing_disk_if_no_log_has_freed_its_id() {
    let mut log = Log::with(&["run/0"]).succeed(ALL, 1, false).succeed(0..7, 1, false);
    assert_eq!(log.claim(6, "run/0", "run/0", marked(0)), Outcome::Withheld);
    log.finish_reports(0..7);
    log.start(6..7);
    assert!(is_held(log.claim(6, "run/0", "run/0", marked(0))));
}

#[test]
fn a_chunk_that_a_seal_may_not_have_counted_voids_the_count() {
    for keeps_table in [false, true] {
        let mut log = Log::with(&["run/0", "run/1", "run/late"]).after_a_loss(&["run/0", "run/1"]);
        log.decide("run/", true);
        log.order(seal("run"));
        log.start(5..6);
        assert_eq!(log.claim(5, "run/late", "run/late", marked(0)), Outcome::Pending);
        log.sync();
        assert!(is_held(log.claim(5, "run/late", "run/late", marked(0))));

        let mut log = log.succeed(0..5, 1, keeps_table);
        log.report_marked(0, &["run/0", "run/late"]);
        log.finish_reports(0..5);
        assert!(!log.denies("run/1") && log.refusal(Scope::under("run/")).is_some());
    }
}

#[test]
fn finishing_the_upgrade_takes_back_what_version_1_has_refused() {
    let mut log = Log::in_version(Version::FIRST, &["run/0", "run/1"]).after_a_loss(&["run/0"]);
    log.decide("run/", true);
    log.start(5..8);
    assert_eq!(log.claim(5, "run/1", "run/1", marked(0)), Outcome::Superseded);
    log.apply(Command::Unexplained { server: ServerId(5), copies: 1 });
    log.finish_reports(5..8);
    log.apply(Command::Activate(Version::SECOND));
    for expected_to_hold in [false, true] {
        assert_eq!(log.servers_asked_again(), [5]);
        log.start(5..6);
        let outcome = log.claim(5, "run/1", "run/1", ClaimKind::Superseded);
        assert_eq!(is_held(outcome), expected_to_hold);
        log.finish_reports(5..6);
    }
}

#[test]
fn neither_a_decision_nor_a_filler_frees_an_unmarked_copy() {
    let mut log = Log::with(&["run/0", "run/1", "run/2"]);
    log.order(seal("run"));
    let mut log = log.succeed(0..5, 1, false);
    ["run/0", "run/1"].into_iter().for_each(|id| _ = log.claim(3, id, id, UNMARKED));
    log.finish_reports(0..5);
    assert!(log.state_machine.custody_status().unaccounted.contains(&ServerId(3)));
    for _ in 0..2 {
        log.step(RecoveryStep::FillGaps(vec!["run/0".parse().unwrap()]));
        log.sync();
    }
    assert_eq!(log.claim(3, "run/0", "run/0", ClaimKind::Leftover), Outcome::GivenUp);
    log.decide("run/", true);
    assert_eq!(log.claim(3, "run/1", "run/1", ClaimKind::Leftover), Outcome::GivenUp);
    log.start(5..6);
    assert_eq!(log.claim(5, "run/2", "run/2", UNMARKED), Outcome::GivenUp);

    let mut log = log.succeed(ALL, 1, false);
    log.claim(5, "run/2", "run/2", UNMARKED);
    log.finish_reports(ALL);
    assert_eq!(log.claim(5, "run/2", "run/2", ClaimKind::Leftover), Outcome::GivenUp);
    assert!(log.doubts().is_empty(), "it needs no second decision");
}

#[test]
fn no_filler_is_made_while_a_server_reports() {
    let mut log = Log::with(&["run/0", "run/1"]).after_a_loss(&["run/1"]);
    log.start(5..6);
    log.step(RecoveryStep::FillGaps(vec!["run/0".parse().unwrap()]));
    assert!(is_held(log.claim(5, "run/0", "run/0", marked(0))));
}

#[test]
fn retiring_a_doubtful_inner_run_leaves_the_outer_one_to_the_missing_disks() {
    let mut log = Log::with(&["shift/good/0", "shift/junk/0", "shift/junk/1"]);
    log.order(seal("shift"));
    let mut log = log.after_a_loss(&["shift/good/0", "shift/junk/0"]);
    log.order(Retirable::Run("shift/junk".parse().unwrap()));
    assert!(!log.denies("shift/good/1"));
    log.start(5..8);
    log.finish_reports(5..8);
    assert!(log.denies("shift/good/1") && log.doubts().is_empty());
}

#[test]
fn a_report_casts_no_doubt_on_a_run_that_began_after_the_recovery() {
    let mut log = Log::with(&["old/0"]).after_a_loss(&["old/0"]);
    log.put("new/0", "new/0");
    log.start(5..6);
    log.claim(5, "new/0", "new/0", marked(1));
    log.claim(5, "new/0", "new/0", UNMARKED);
    log.claim(5, "new/under-way", "", UNMARKED);
    assert_eq!(log.doubts(), ["old/"]);
    assert!(is_held(log.put("new/under-way", "")));
}

#[test]
fn a_folders_marker_casts_no_doubt_on_the_runs_in_it() {
    for keeps_table in [false, true] {
        let mut log = Log::with(&["mx/", "mx/run7/0"]).succeed(0..5, 2, keeps_table);
        log.report_marked(0, &["mx/", "mx/run7/0"]);
        log.finish_reports(0..5);
        assert!(log.denies("mx/run8/0") && !log.denies("mx/run7/1"));
    }
}

#[test]
fn a_pack_behind_a_free_name_keeps_its_series_doubtful_although_every_disk_has_reported() {
    let link = |run, link: u32| format!("beam/{run}/series.pack.{:015}.000.{link:06}", 0);
    let mut log = Log::with(&[]).succeed(ALL, 1, false);
    for (run, number) in [("whole", 2), ("broken", 2), ("whole", 0), ("broken", 0), ("whole", 1)] {
        log.report_marked(0, &[&link(run, number)]);
    }
    log.finish_reports(ALL);
    assert_eq!(log.doubts(), ["beam/broken/"]);
    log.step(RecoveryStep::FillGaps(vec![link("broken", 1).parse().unwrap()]));
    log.decide("beam/", false);
    assert!(log.has(&link("broken", 1), "") && log.doubts().is_empty());
}

#[test]
fn a_late_pack_behind_a_free_name_makes_its_series_doubtful_again() {
    let link = |run, link: u32| format!("beam/{run}/series.pack.{:015}.000.{link:06}", 0);
    let mut log = Log::with(&[]).after_a_loss(&[&link("a", 0), &link("b", 0)]);
    log.decide("beam/", true);
    log.start(5..6);
    log.report_marked(5, &[&link("a", 2), &link("b", 2), &link("b", 1)]);
    log.finish_reports(5..6);
    assert_eq!(log.doubts(), ["beam/a/"]);
    assert!(!log.denies(&link("a", 1)) && log.denies(&link("b", 3)));
    log.step(RecoveryStep::FillGaps(vec![link("a", 1).parse().unwrap()]));
    log.decide("beam/", true);
    assert!(log.has(&link("a", 1), "") && log.denies(&link("a", 3)) && log.doubts().is_empty());
}
