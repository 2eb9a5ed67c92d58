//! Checks what clients were told during a disaster, pair by pair.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use chunkcast_wire::{Digest, Time};

use super::Disaster;

/// The logs are numbered as they are founded.
pub type Log = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Seal,
    Retire,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fact {
    /// A put was acknowledged.
    Stored(Digest),
    /// A majority has shown the record.
    Recorded(Digest),
    /// A get or an unconfirmed lookup has shown the chunk, perhaps from a minority of any earlier log.
    Read(Digest),
    Absent,
    /// A listing lacks the ID, as it also does if an inner run is retired.
    Unlisted,
    Retired,
    /// A put was told `sealed`.
    Refused,
    Done(Order),
}

#[derive(Clone, Debug)]
pub struct Told {
    /// An ID, or the run of an order.
    pub name: String,
    pub fact: Fact,
    pub log: Log,
    pub invoked: Time,
    pub returned: Time,
}

/// Why one of some logs may lack what earlier ones had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// `--adopt` or `--reopen` has given up what was missing.
    Decision,
    /// Every copy of the run lay on disks that were declared lost.
    WhollyLost,
    /// The servers that were declared lost, with any that have gone back, may be a majority.
    LostOrders,
}

#[derive(Clone, Debug)]
pub struct Excuse {
    pub cause: Cause,
    pub prefix: String,
    pub logs: RangeInclusive<Log>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    #[error("one ID has two contents: {0}")]
    TwoContents(String),
    #[error("a chunk is denied: {0}")]
    NotFound(String),
    #[error("an order is undone: {0}")]
    OrderUndone(String),
    #[error("nobody has asked for this: {0}")]
    MadeUp(String),
    #[error("{0}")]
    Failure(String),
}

type BreachOf = fn(String) -> Breach;

#[derive(Default)]
pub struct Record {
    pub told: Vec<Told>,
    /// When each content was first put under each ID.
    pub offers: BTreeMap<(String, Digest), Time>,
    /// Every order that was sent, whatever came of it.
    pub ordered: Vec<(Order, String)>,
    pub excuses: Vec<Excuse>,
    /// The earliest log that may have had a write of each ID.
    written_in: BTreeMap<String, Log>,
    pub forced: BTreeSet<Log>,
    /// What did not come to pass when all faults were over.
    pub failures: Vec<String>,
}

impl Fact {
    fn content(self) -> Option<Digest> {
        match self {
            Fact::Stored(digest) | Fact::Recorded(digest) | Fact::Read(digest) => Some(digest),
            _ => None,
        }
    }

    fn is_a_majoritys_record(self) -> bool {
        matches!(self, Fact::Stored(_) | Fact::Recorded(_))
    }
}

impl Record {
    pub fn note_write(&mut self, id: &str, log: Log) {
        let earliest = self.written_in.entry(id.into()).or_insert(log);
        *earliest = log.min(*earliest);
    }

    /// A holder serves a client whose map is of an earlier log too. Such a read is an answer of the first
    /// log that has shown a record of those bytes, and that record is judged as well.
    pub fn log_of_answer(&self, id: &str, fact: Fact, clients_log: Log) -> Log {
        let Fact::Read(digest) = fact else { return clients_log };
        let is_its_record = |it: &&Told| {
            it.name == id && it.fact.is_a_majoritys_record() && it.fact.content() == Some(digest)
        };
        let first = self.told.iter().filter(is_its_record).map(|it| it.log).min();
        first.map_or(clients_log, |it| it.max(clients_log))
    }

    pub fn was_ordered(&self, order: Order, id: &str) -> bool {
        self.ordered.iter().any(|(own, run)| *own == order && id.starts_with(run))
    }

    /// A run that no earlier log had written loses nothing, and a lost order frees no other run.
    pub fn excuses_of<'a>(&'a self, id: &'a str) -> impl Iterator<Item = &'a Excuse> {
        self.excuses.iter().filter(move |it| {
            let is_earlier =
                |(id, log): (&String, &Log)| id.starts_with(&it.prefix) && log < it.logs.end();
            id.starts_with(&it.prefix)
                && (it.cause != Cause::WhollyLost || self.written_in.iter().any(is_earlier))
        })
    }

    /// The causes that came to pass after one log, and no later than another.
    fn causes_between(&self, id: &str, earlier: Log, later: Log) -> Vec<Cause> {
        let is_between = |it: &&Excuse| earlier < *it.logs.end() && *it.logs.start() <= later;
        self.excuses_of(id).filter(is_between).map(|it| it.cause).collect()
    }

    /// Whether a later log may do without what `first` has shown of an ID.
    fn may_be_given_up(&self, first: &Told, later: Log) -> bool {
        let since = if matches!(first.fact, Fact::Read(_)) { 0 } else { first.log };
        let causes = self.causes_between(&first.name, since, later);
        let has_order = self.was_ordered(Order::Retire, &first.name);
        causes.iter().any(|&it| it != Cause::LostOrders || has_order)
    }

    /// Once an ID has had two lives, a later recovery can find the marks of either.
    fn may_have_two_lives(&self, one: &Told, other: &Told) -> bool {
        let is_read = |it: &Told| matches!(it.fact, Fact::Read(_));
        let written = self.written_in.get(&one.name);
        let has_struck = |it: &&Excuse| {
            *it.logs.start() <= other.log && written.is_none_or(|log| log < it.logs.end())
        };
        let causes = self.excuses_of(&one.name).filter(has_struck).map(|it| it.cause);
        let causes = Vec::from_iter(causes);
        let is_decided = causes.contains(&Cause::Decision);
        let is_lost = causes.contains(&Cause::WhollyLost)
            || is_decided && causes.contains(&Cause::LostOrders);
        is_lost && one.log != other.log
            || (is_lost || is_decided) && (is_read(one) || is_read(other))
    }

    /// The breach that two answers make, and whether it is excused.
    fn compare(&self, first: &Told, then: &Told) -> Option<(BreachOf, bool)> {
        let is_after = first.returned < then.invoked && first.log <= then.log;
        let orders_may_be_lost =
            || self.causes_between(&then.name, first.log, then.log).contains(&Cause::LostOrders);
        match (first.fact, then.fact) {
            (one, other) if let Some((own, others)) = one.content().zip(other.content()) => {
                let is_rival = first.name == then.name && own != others && first.log <= then.log;
                let is_excused = || {
                    self.may_be_given_up(first, then.log) || self.may_have_two_lives(first, then)
                };
                is_rival.then(|| (Breach::TwoContents as _, is_excused()))
            }
            _ if !is_after || !then.name.starts_with(&first.name) => None,
            (one, Fact::Absent | Fact::Unlisted) if one.content().is_some() => {
                let is_retired =
                    then.fact == Fact::Unlisted && self.was_ordered(Order::Retire, &then.name);
                (!is_retired)
                    .then(|| (Breach::NotFound as _, self.may_be_given_up(first, then.log)))
            }
            (Fact::Retired | Fact::Done(Order::Retire), other) => {
                let is_undone = other.is_a_majoritys_record() || other == Fact::Absent;
                is_undone.then(|| (Breach::OrderUndone as _, orders_may_be_lost()))
            }
            (Fact::Done(Order::Seal), other) if other.is_a_majoritys_record() => {
                let offered = self.offers.get(&(then.name.clone(), other.content()?))?;
                let was_absent = |it: &Told| {
                    (&it.name, it.fact) == (&then.name, Fact::Absent)
                        && first.returned < it.invoked
                        && it.returned < then.invoked
                        && first.log <= it.log
                        && it.log <= then.log
                };
                // A chunk that was given up may come back.
                let may_return =
                    self.excuses_of(&then.name).any(|it| it.cause != Cause::LostOrders);
                let has_grown =
                    first.returned < *offered || !may_return && self.told.iter().any(was_absent);
                has_grown.then(|| (Breach::OrderUndone as _, orders_may_be_lost()))
            }
            _ => None,
        }
    }

    fn is_made_up(&self, Told { name, fact, .. }: &Told) -> bool {
        match *fact {
            Fact::Retired => !self.was_ordered(Order::Retire, name),
            Fact::Refused => {
                !self.was_ordered(Order::Seal, name)
                    && self.excuses_of(name).all(|it| it.cause != Cause::Decision)
            }
            other => {
                other.content().is_some_and(|it| !self.offers.contains_key(&(name.clone(), it)))
            }
        }
    }

    pub fn judge(self) -> Disaster {
        let count = |is: fn(Fact) -> bool| self.told.iter().filter(|it| is(it.fact)).count() as u64;
        let logs = BTreeSet::from_iter(self.told.iter().map(|it| it.log).filter(|&it| it > 0));
        let mut disaster = Disaster {
            successors: logs.len() as u64,
            forced: logs.intersection(&self.forced).count() as u64,
            acknowledged: count(|it| matches!(it, Fact::Stored(_))),
            orders: count(|it| matches!(it, Fact::Done(_))),
            ..Disaster::default()
        };
        for then in &self.told {
            if self.is_made_up(then) {
                disaster.breaches.push(Breach::MadeUp(format!("{then:?}")));
            }
            let pairs =
                self.told.iter().filter_map(|first| Some((first, self.compare(first, then)?)));
            match pairs.min_by_key(|(_, (_, is_excused))| *is_excused) {
                Some((_, (_, true))) => disaster.excused += 1,
                Some((first, (breach, false))) => {
                    disaster.breaches.push(breach(format!("{first:?}, and then {then:?}")));
                }
                None => {}
            }
        }
        disaster.breaches.extend(self.failures.into_iter().map(Breach::Failure));
        disaster
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: &str = "run/0";
    const A: Digest = Digest([1; 32]);
    const B: Digest = Digest([2; 32]);

    /// The answers follow each other. `A` was offered before all, and `B` before the last.
    fn judge(answers: &[(Fact, Log)], excuse: Option<(Cause, Log)>) -> Vec<Breach> {
        let mut record = Record::default();
        record.note_write(ID, 0);
        record.ordered.push((Order::Seal, "run/".into()));
        for (at, &(fact, log)) in (0..).step_by(10).zip(answers) {
            let name = if matches!(fact, Fact::Done(_)) { "run/" } else { ID }.into();
            record.told.push(Told { name, fact, log, invoked: Time(at), returned: Time(at + 1) });
            record.offers.extend([((ID.into(), A), Time(0)), ((ID.into(), B), Time(at))]);
        }
        let excuse =
            excuse.map(|(cause, log)| Excuse { cause, prefix: "run/".into(), logs: log..=log });
        record.excuses.extend(excuse);
        record.judge().breaches
    }

    #[test]
    fn a_decision_gives_up_only_what_its_log_has_not_shown() {
        let (stored, decision) = ((Fact::Stored(A), 0), Some((Cause::Decision, 1)));
        assert!(matches!(judge(&[stored, (Fact::Absent, 1)], None)[..], [Breach::NotFound(_)]));
        assert_eq!(judge(&[stored, (Fact::Absent, 1), (Fact::Stored(B), 1)], decision), []);
        let shown = [stored, (Fact::Recorded(A), 1), (Fact::Stored(B), 2)];
        assert!(matches!(judge(&shown, decision)[..], [Breach::TwoContents(_)]));
    }

    #[test]
    fn only_a_lost_majority_undoes_an_order() {
        for order in [Order::Seal, Order::Retire] {
            let undone = [(Fact::Done(order), 0), (Fact::Stored(B), 1)];
            let breaches = judge(&undone, Some((Cause::WhollyLost, 1)));
            assert!(matches!(breaches[..], [Breach::OrderUndone(_)]));
            assert_eq!(judge(&undone, Some((Cause::LostOrders, 1))), []);
        }
    }

    #[test]
    fn a_sealed_run_takes_back_no_chunk_that_it_has_denied() {
        let grown = [(Fact::Done(Order::Seal), 1), (Fact::Absent, 1), (Fact::Recorded(A), 1)];
        assert!(matches!(judge(&grown, None)[..], [Breach::OrderUndone(_)]));
    }
}
