//! Spoils the good answers of a run of real processes, one at a time. Each must be caught.

use chunkcast_check::*;

fn recorded() -> History {
    History::read(&include_bytes!("data/recorded.history")[..]).unwrap()
}

/// The only fault of that run that can excuse anything, and when its excuse ends.
fn outage(history: &History) -> (Nanos, Nanos) {
    let pause = history.faults.iter().find(|fault| fault.kind == FaultKind::Pause).unwrap();
    (pause.start_ns, pause.end_ns.unwrap() + pause.slack_ns + 2 * SECOND)
}

/// Spoils each call to which `spoil` applies, and returns the calls that then drew no violation.
fn missed(spoil: impl Fn(&Op) -> Option<Outcome>) -> Vec<Op> {
    let mut history = recorded();
    let (mut spoiled, mut missed) = (0, Vec::new());
    for at in 0..history.ops.len() {
        let Some(outcome) = spoil(&history.ops[at]) else { continue };
        let good = std::mem::replace(&mut history.ops[at].outcome, outcome);
        if check(&history).is_empty() {
            missed.push(history.ops[at].clone());
        }
        history.ops[at].outcome = good;
        spoiled += 1;
    }
    println!("caught {} of {spoiled}", spoiled - missed.len());
    assert!(spoiled >= 40, "only {spoiled} calls were spoiled");
    missed
}

/// A refusal may pass only if the outage really could have caused it.
fn assert_only_the_outage_excuses(missed: &[Op]) {
    let (from, until) = outage(&recorded());
    let unexplained =
        Vec::from_iter(missed.iter().filter(|op| !(from..=until).contains(&op.return_ns)));
    assert_eq!(unexplained, [] as [&Op; 0]);
}

fn is_good_read(op: &Op) -> bool {
    matches!(op.outcome, Outcome::Read(_) | Outcome::Located { .. } | Outcome::NotFound)
}

#[test]
fn the_recorded_run_is_clean_and_each_excuse_names_the_outage() {
    let history = recorded();
    let Judgement { violations, excuses, unchecked } = judge(&history);
    assert_eq!((violations, unchecked), (vec![], vec![]));
    let until_s = outage(&history).1 as f64 / SECOND as f64;
    assert!(!excuses.is_empty());
    for excuse in excuses {
        assert!(excuse.cause.starts_with("pause of server:"), "{excuse}");
        assert_eq!(excuse.until_s, Some(until_s));
    }
}

#[test]
fn a_read_that_is_refused_or_left_unanswered_is_caught() {
    for bad in [Outcome::Unavailable, Outcome::NoMajority, Outcome::Busy, Outcome::Open] {
        assert_only_the_outage_excuses(&missed(|op| is_good_read(op).then(|| bad.clone())));
    }
}

#[test]
fn a_write_that_is_refused_for_want_of_a_majority_is_caught() {
    for bad in [Outcome::Unavailable, Outcome::NoMajority] {
        assert_only_the_outage_excuses(&missed(|op| op.outcome.settles().then(|| bad.clone())));
    }
}

#[test]
fn a_wrong_answer_is_caught_even_during_the_outage() {
    let history = recorded();
    let acked_before = |read: &Op| {
        let acks = |op: &&Op| matches!(op.outcome, Outcome::Acked(_));
        history.ops.iter().filter(acks).any(|op| op.id == read.id && op.return_ns < read.invoke_ns)
    };
    assert_eq!(
        missed(|op| (is_good_read(op) && acked_before(op)).then_some(Outcome::NotFound)),
        []
    );
    assert_eq!(
        missed(|op| (is_good_read(op) || op.outcome.settles()).then_some(Outcome::Retired)),
        []
    );
    let other_bytes = |op: &Op| match op.outcome {
        Outcome::Read(content) => {
            Some(Outcome::Read(Content { digest: Digest([7; 32]), ..content }))
        }
        _ => None,
    };
    assert_eq!(missed(other_bytes), []);
}

#[test]
fn a_history_with_no_read_back_says_so() {
    let mut history = History { healed_ns: None, ..recorded() };
    history.ops.retain(|op| op.host != Host::Conductor);
    let unchecked = judge(&history).unchecked;
    assert!(unchecked.len() == 1 && unchecked[0].contains("no read-back"), "{unchecked:?}");
}
