//! An exhaustive check of the rule for old disks, as `docs/consensus.md` states it.
//!
//! This models the rule, not the code: the real replica has timers and queues that no exhaustive
//! search could cover, and `tests/simulation` checks that it follows the rule. The seats are fixed.
//!
//! Each leader appends one entry, so a log is the set of its entries' terms. Requests for votes and
//! appends stay in the network for ever, and may arrive at any time or never. An answer is recorded
//! at its receiver as soon as it is given, and acted on at any later time, which covers every delay.
//! Timers are left out, so any voter may stand, and any wait may end, at any moment.

use stateright::{Checker, HasDiscoveries, Model, Property};

const MAX_VOTERS: usize = 5;
const TERMS: usize = 5;

/// A set of voters, a bit for each.
type Voters = u8;
/// A set of terms, a bit for each. Every log has the founding entry, of term 0.
type Log = u8;

fn bit(number: impl Into<usize>) -> u8 {
    1 << number.into()
}

fn last_term(log: Log) -> u8 {
    log.ilog2() as u8
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    Follower,
    /// `granted` holds every vote, and `same_boot` those whose voter has not restarted since.
    Candidate {
        granted: Voters,
        same_boot: Voters,
    },
    /// A majority has granted, and the boots in `asked` may confirm.
    Confirming {
        asked: Voters,
        confirmed: Voters,
    },
    /// A leader sends its entry before it has synced it. It is in `acknowledged` once it has.
    Leader {
        acknowledged: Voters,
    },
}

/// What a restarted voter has been told so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Survey {
    /// Those who report first raise their terms to this.
    promise: Option<u8>,
    reported: Voters,
    term: u8,
    leader_of_term_reported: bool,
    newest_log: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    Whole,
    Asking(Survey),
    BelowFloor { floor: u8, again: Option<Survey> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    term: u8,
    log: Log,
    /// Whether its disk was rolled back, and it has not reached its floor since.
    is_old: bool,
    /// For each term, the last entries' terms with which it has asked for votes.
    requests: [u8; TERMS],
    role: Role,
    standing: Standing,
    /// At most one voter.
    vote: Voters,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    voters: [Voter; MAX_VOTERS],
    /// The log of each term's leader, or 0.
    leaders: [Log; TERMS],
    /// The entries that their own leaders committed. A log that has one has all before it too.
    committed: Log,
    two_leaders_in_a_term: bool,
    restarts: u8,
    candidacies: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Intact,
    WithoutItsVote,
    WithoutItsLastEntry,
    AsFounded,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Stand(usize),
    RequestArrives { voter: usize, candidate: usize, term: u8, last: u8 },
    AskForConfirmations(usize),
    Confirm { voter: usize, candidate: usize },
    Win(usize),
    AppendArrives { voter: usize, term: u8 },
    Restart(usize, Disk),
    Report { voter: usize, to: usize },
    AskForPromise(usize),
    Conclude(usize),
    MeasureAgain(usize),
}

/// A part of the rule to leave out, to show that the model would notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Omission {
    Floor,
    LeaderOrPromise,
    LeaderForgetsOldBoot,
    Confirmations,
    LogInConfirmation,
    SpentVote,
    OneOldDiskAtATime,
}

struct Rule {
    voters: usize,
    last_term: u8,
    restarts: u8,
    candidacies: u8,
    omits: Option<Omission>,
}

impl Voter {
    fn raise_term(&mut self, term: u8) {
        if term > self.term {
            self.term = term;
            self.vote = 0;
            self.role = Role::Follower;
        }
    }

    /// Whether a candidate whose last entry has this term is up to date enough.
    fn accepts(&self, last: u8) -> bool {
        last >= last_term(self.log) && !self.has_floor_above(last)
    }

    fn has_floor_above(&self, last: u8) -> bool {
        matches!(self.standing, Standing::BelowFloor { floor, .. } if last < floor)
    }

    fn takes_part(&self) -> bool {
        !matches!(self.standing, Standing::Asking(_))
    }

    fn survey(&mut self) -> Option<&mut Survey> {
        match &mut self.standing {
            Standing::Asking(survey) => Some(survey),
            Standing::BelowFloor { again, .. } => again.as_mut(),
            Standing::Whole => None,
        }
    }

    /// Every set of voters that this one remembers.
    fn for_each_set(&mut self, mut change: impl FnMut(&mut Voters)) {
        change(&mut self.vote);
        match &mut self.role {
            Role::Follower => {}
            Role::Candidate { granted: one, same_boot: other }
            | Role::Confirming { asked: one, confirmed: other } => {
                change(one);
                change(other);
            }
            Role::Leader { acknowledged } => change(acknowledged),
        }
        if let Some(survey) = self.survey() {
            change(&mut survey.reported);
        }
    }
}

impl Rule {
    fn has(&self, part: Omission) -> bool {
        self.omits != Some(part)
    }

    fn is_majority(&self, voters: Voters) -> bool {
        voters.count_ones() as usize > self.voters / 2
    }

    /// Whether these others meet every majority.
    fn is_cover(&self, voters: Voters) -> bool {
        voters.count_ones() as usize >= self.voters - self.voters / 2
    }

    /// Returns `None` if the action cannot happen now.
    fn act(&self, world: &mut World, action: Action) -> Option<()> {
        let voters = &mut world.voters;
        match action {
            Action::Stand(me) => {
                let voter = &mut voters[me];
                let leads = matches!(voter.role, Role::Leader { .. });
                (voter.standing == Standing::Whole && !leads).then_some(())?;
                voter.raise_term(Some(voter.term + 1).filter(|&term| term <= self.last_term)?);
                world.candidacies =
                    Some(world.candidacies + 1).filter(|&it| it <= self.candidacies)?;
                voter.vote = bit(me);
                voter.role = Role::Candidate { granted: bit(me), same_boot: bit(me) };
                voter.requests[usize::from(voter.term)] |= bit(last_term(voter.log));
            }
            Action::RequestArrives { voter: me, candidate, term, last } => {
                let voter = &mut voters[me];
                (voter.takes_part() && !voter.has_floor_above(last) && term >= voter.term)
                    .then_some(())?;
                voter.raise_term(term);
                if voter.vote & !bit(candidate) == 0 && voter.accepts(last) {
                    voter.vote = bit(candidate);
                    if let Voter { term: own, role: Role::Candidate { granted, same_boot }, .. } =
                        &mut voters[candidate]
                        && *own == term
                    {
                        *granted |= bit(me);
                        *same_boot |= bit(me);
                    }
                }
            }
            Action::AskForConfirmations(me) => {
                let Role::Candidate { granted, same_boot } = voters[me].role else { return None };
                self.is_majority(granted).then_some(())?;
                let confirmed = if self.has(Omission::Confirmations) { bit(me) } else { granted };
                voters[me].role = Role::Confirming { asked: same_boot & !confirmed, confirmed };
            }
            Action::Confirm { voter: me, candidate } => {
                let still_votes = voters[me].term == voters[candidate].term
                    && (voters[me].accepts(last_term(voters[candidate].log))
                        || !self.has(Omission::LogInConfirmation));
                let Role::Confirming { asked, confirmed } = &mut voters[candidate].role else {
                    return None;
                };
                (still_votes && *asked & bit(me) != 0).then_some(())?;
                *asked &= !bit(me);
                *confirmed |= bit(me);
            }
            Action::Win(me) => {
                let voter = &mut voters[me];
                let Role::Confirming { confirmed, .. } = voter.role else { return None };
                self.is_majority(confirmed).then_some(())?;
                voter.role = Role::Leader { acknowledged: 0 };
                voter.log |= bit(voter.term);
                let earlier =
                    std::mem::replace(&mut world.leaders[usize::from(voter.term)], voter.log);
                world.two_leaders_in_a_term |= earlier != 0;
            }
            Action::AppendArrives { voter: me, term } => self.append(world, me, term)?,
            Action::Restart(me, disk) => self.restart(world, me, disk)?,
            Action::Report { voter: me, to } => {
                let mut survey = *voters[to].survey().filter(|it| it.reported & bit(me) == 0)?;
                // Further reports could only raise the term and the floor.
                (!self.is_cover(survey.reported)).then_some(())?;
                let voter = &mut voters[me];
                voter.raise_term(survey.promise.unwrap_or(0));
                if let Role::Leader { acknowledged } = &mut voter.role
                    && self.has(Omission::LeaderForgetsOldBoot)
                {
                    *acknowledged &= !bit(to);
                }
                if voter.term >= survey.term {
                    survey.leader_of_term_reported &= voter.term == survey.term;
                    survey.leader_of_term_reported |= matches!(voter.role, Role::Leader { .. });
                    survey.term = voter.term;
                }
                survey.reported |= bit(me);
                survey.newest_log = survey.newest_log.max(last_term(voter.log));
                *voters[to].survey()? = survey;
            }
            Action::AskForPromise(me) => {
                let own_term = voters[me].term;
                let survey = voters[me].survey()?;
                (survey.promise.is_none() && self.is_cover(survey.reported)).then_some(())?;
                let term =
                    Some(survey.term.max(own_term) + 1).filter(|&it| it <= self.last_term)?;
                *survey = Survey { promise: Some(term), ..Survey::default() };
            }
            Action::Conclude(me) => self.conclude(&mut voters[me], me)?,
            Action::MeasureAgain(me) => {
                let promise = Some(voters[me].term);
                let Standing::BelowFloor { again: again @ None, .. } = &mut voters[me].standing
                else {
                    return None;
                };
                *again = Some(Survey { promise, ..Survey::default() });
            }
        }
        Some(())
    }

    /// For the leader itself, this is the end of its fsync.
    fn append(&self, world: &mut World, me: usize, term: u8) -> Option<()> {
        let voter = &mut world.voters[me];
        (voter.takes_part() && term >= voter.term).then_some(())?;
        voter.raise_term(term);
        if !matches!(voter.role, Role::Leader { .. }) {
            voter.role = Role::Follower;
        }
        voter.log = world.leaders[usize::from(term)];
        for leader in world.voters.iter_mut().filter(|it| it.term == term) {
            if let Role::Leader { acknowledged } = &mut leader.role {
                *acknowledged |= bit(me);
                if self.is_majority(*acknowledged) {
                    world.committed |= bit(term);
                }
            }
        }
        Some(())
    }

    fn restart(&self, world: &mut World, me: usize, disk: Disk) -> Option<()> {
        let another_is_old = (0..self.voters).any(|it| it != me && world.voters[it].is_old);
        if disk != Disk::Intact && another_is_old && self.has(Omission::OneOldDiskAtATime) {
            return None;
        }
        world.restarts += 1;
        for other in &mut world.voters {
            if let Role::Candidate { same_boot: boots, .. }
            | Role::Confirming { asked: boots, .. } = &mut other.role
            {
                *boots &= !bit(me);
            }
        }
        let voter = &mut world.voters[me];
        if matches!(voter.role, Role::Leader { acknowledged } if acknowledged & bit(me) == 0) {
            voter.log &= !bit(voter.term);
        }
        voter.role = Role::Follower;
        voter.standing = Standing::Asking(Survey::default());
        match disk {
            Disk::Intact => return Some(()),
            Disk::WithoutItsVote => {}
            Disk::WithoutItsLastEntry => voter.log = voter.log & !bit(last_term(voter.log)) | 1,
            Disk::AsFounded => voter.log = 1,
        }
        voter.term = last_term(voter.log);
        voter.vote = 0;
        voter.is_old = true;
        Some(())
    }

    fn conclude(&self, voter: &mut Voter, me: usize) -> Option<()> {
        let survey = *voter.survey().filter(|survey| self.is_cover(survey.reported))?;
        let old_boot_is_shut_out = survey.leader_of_term_reported || survey.promise.is_some();
        (old_boot_is_shut_out || !self.has(Omission::LeaderOrPromise)).then_some(())?;
        let mut floor = if self.has(Omission::Floor) { survey.newest_log } else { 0 };
        if let Standing::BelowFloor { floor: earlier, .. } = voter.standing {
            floor = floor.min(earlier);
        } else {
            voter.raise_term(survey.term);
            if self.has(Omission::SpentVote) {
                voter.vote = bit(me);
            }
        }
        voter.standing = Standing::BelowFloor { floor, again: None };
        Some(())
    }

    /// Once a set is large enough, it no longer matters who is in it.
    fn forget_names(&self, voter: &mut Voter, me: usize) {
        let others = (bit(self.voters) - 1) & !bit(me);
        match &mut voter.role {
            Role::Confirming { asked, confirmed } if self.is_majority(*confirmed) => {
                *asked = 0;
                *confirmed = others | bit(me);
            }
            Role::Leader { acknowledged } if self.is_majority(*acknowledged) => {
                *acknowledged |= others;
            }
            _ => {}
        }
        if let Some(survey) = voter.survey().filter(|survey| self.is_cover(survey.reported)) {
            survey.reported = others;
        }
    }

    /// Voters are interchangeable, so states that differ only in their names are made one.
    fn sort_voters(&self, world: &mut World) {
        let key = |number: usize| {
            let (mut voter, mut mentions) = (world.voters[number], 0u32);
            voter.for_each_set(|set| *set = set.count_ones() as u8);
            for mut other in world.voters {
                let mut weight = u32::from(other.term) * 97 + 1;
                other.for_each_set(|set| {
                    weight *= 3;
                    mentions += weight * u32::from(*set >> number & 1);
                });
            }
            (number >= self.voters, voter, mentions, number)
        };
        let mut order: [_; MAX_VOTERS] = std::array::from_fn(key);
        order.sort_unstable();
        world.voters = order.map(|(.., number)| world.voters[number]);
        let renamed =
            |set: Voters| (0..MAX_VOTERS).map(|new| (set >> order[new].3 & 1) << new).sum();
        world.voters.iter_mut().for_each(|voter| voter.for_each_set(|set| *set = renamed(*set)));
    }
}

impl Model for Rule {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let (role, standing) = (Role::Follower, Standing::Whole);
        let voter =
            Voter { term: 0, log: 1, is_old: false, requests: [0; TERMS], role, standing, vote: 0 };
        vec![World {
            voters: [voter; MAX_VOTERS],
            leaders: [0; TERMS],
            committed: 1,
            two_leaders_in_a_term: false,
            restarts: 0,
            candidacies: 0,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        for voter in 0..self.voters {
            let own = [Stand, AskForConfirmations, Win, AskForPromise, Conclude, MeasureAgain];
            actions.extend(own.map(|action| action(voter)));
            if world.restarts < self.restarts {
                use Disk::*;
                let disks = [Intact, WithoutItsVote, WithoutItsLastEntry, AsFounded];
                actions.extend(disks.map(|disk| Restart(voter, disk)));
            }
            let led = (1..=self.last_term).filter(|&term| world.leaders[usize::from(term)] != 0);
            actions.extend(led.map(|term| AppendArrives { voter, term }));
            for candidate in (0..self.voters).filter(|&other| other != voter) {
                actions.extend([Confirm { voter, candidate }, Report { voter, to: candidate }]);
                for (term, lasts) in (0..).zip(world.voters[candidate].requests) {
                    let lasts = (0..term).filter(|&last| lasts & bit(last) != 0);
                    actions.extend(lasts.map(|last| RequestArrives {
                        voter,
                        candidate,
                        term,
                        last,
                    }));
                }
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        self.act(&mut next, action)?;
        for (number, voter) in next.voters.iter_mut().enumerate().take(self.voters) {
            self.forget_names(voter, number);
            if let Standing::BelowFloor { floor, .. } = voter.standing
                && last_term(voter.log) >= floor
            {
                voter.standing = Standing::Whole;
                voter.is_old = false;
            }
        }
        if next == *world {
            return None;
        }
        self.sort_voters(&mut next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a term has one leader", |_, world: &World| {
                !world.two_leaders_in_a_term
            }),
            Property::always("a leader has all earlier commits", |_, world: &World| {
                let earlier = |term: usize| world.committed & (bit(term) - 1);
                let mut leaders = world.leaders.iter().enumerate().filter(|(_, log)| **log != 0);
                leaders.all(|(term, log)| earlier(term) & !log == 0)
            }),
        ]
    }
}

fn search(rule: Rule) -> impl Checker<Rule> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    rule.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

/// The voters, the terms, how often voters stand in all, and how often they restart in all.
fn rule([voters, last_term, candidacies, restarts]: [u8; 4], omits: Option<Omission>) -> Rule {
    assert!(usize::from(voters) <= MAX_VOTERS && usize::from(last_term) < TERMS);
    Rule { voters: voters.into(), last_term, candidacies, restarts, omits }
}

fn verify(size: [u8; 4]) {
    let checker = search(rule(size, None));
    checker.assert_properties();
    println!("{size:?}: {} states", checker.unique_state_count());
}

#[test]
fn three_voters_survive_one_old_disk_after_another() {
    verify([3, 2, 2, 2]);
}

#[test]
fn five_voters_survive_an_old_disk() {
    verify([5, 2, 2, 1]);
}

#[test]
#[ignore = "takes minutes and gigabytes; CHUNKCAST_MODEL=5,3,2,1 gives the size"]
fn a_larger_model() {
    let size = std::env::var("CHUNKCAST_MODEL").unwrap_or("3,3,3,2".into());
    let size: Vec<u8> = size.split(',').map(|number| number.parse().unwrap()).collect();
    verify(size.try_into().unwrap());
}

#[test]
#[ignore = "takes half a minute"]
fn a_vote_for_an_earlier_boots_log_must_not_count() {
    let checker = search(rule([5, 2, 3, 1], Some(Omission::LogInConfirmation)));
    assert!(checker.discovery("a leader has all earlier commits").is_some());
}

#[test]
fn every_part_of_the_rule_is_needed() {
    for (omission, size) in [
        (Omission::Floor, [3, 2, 2, 1]),
        (Omission::SpentVote, [3, 1, 2, 2]),
        (Omission::OneOldDiskAtATime, [3, 2, 2, 2]),
        (Omission::LeaderForgetsOldBoot, [5, 2, 2, 1]),
        (Omission::LeaderOrPromise, [5, 2, 2, 1]),
        (Omission::Confirmations, [5, 2, 2, 1]),
    ] {
        let checker = search(rule(size, Some(omission)));
        let steps = checker.discoveries().into_values().map(|it| it.into_actions().len()).min();
        let steps = steps.unwrap_or_else(|| panic!("nothing goes wrong without {omission:?}"));
        println!("without {omission:?}, {steps} steps break a promise");
    }
}
