//! An exhaustive check of the rule for old disks, as `docs/internals/consensus.md` states it.
//!
//! This models the rule, not the code: the real replica has timers and queues that no exhaustive
//! search could cover, and `tests/simulation` checks that it follows the rule.
//!
//! Each leader appends one entry, so a log is the set of its entries' terms. Requests for votes and
//! appends stay in the network for ever, and may arrive at any time or never. An answer is recorded
//! at its receiver as soon as it is given, and acted on at any later time, which covers every delay.
//! Timers are left out, so any voter may stand, and any wait may end, at any moment.
//!
//! If the seats change, the entry of term 1 is the change, and it concerns the last voter. The log does
//! not grow while a change is uncommitted, so what follows it is again one entry for each leader.
//!
//! A damaged folder passes for an empty one, and may open again with all that it had. The servers are
//! left out: what is checked is that a leader which may lack a commit asks every one of them.

use stateright::{Checker, HasDiscoveries, Model, Property};

const MAX_VOTERS: usize = 7;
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
struct RecoveryRound {
    /// Those who report first raise their terms to this.
    promise: Option<u8>,
    reported: Voters,
    term: u8,
    leader_of_term_reported: bool,
    /// Those who reported, and had not recovered.
    unsure: Voters,
    /// Those whose servers said that their folders are empty.
    emptied: Voters,
    /// Apart from that of the voter who comes or goes, which is `movers_log`.
    newest_log: u8,
    movers_log: u8,
    /// The furthest that any report has seen the change of seats.
    change: Progress,
    /// What that was when the promise was chosen. It is then good only for those seats.
    promise_for: Option<Progress>,
}

/// How far a voter knows the change of seats to have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Progress {
    #[default]
    Unheard,
    Pending,
    Committed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum RecoveryState {
    Whole,
    Asking(RecoveryRound),
    BelowFloor { floor: u8, again: Option<RecoveryRound> },
    Empty { may_reopen: bool },
    Off,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    term: u8,
    log: Log,
    /// Whether its disk was rolled back, and it has not reached its floor since.
    is_old: bool,
    /// The same, but it stays so until no disk is old.
    was_old: bool,
    knows_of_change: bool,
    /// It went on without a cover, or has heard from a voter that did. This is only in memory.
    wants_full_roll_call: bool,
    /// For each term, the last entries' terms with which it has asked for votes.
    requests: [u8; TERMS],
    role: Role,
    recovery_state: RecoveryState,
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
    /// The terms whose leaders knew the change of seats to be committed. Their appends say so.
    informed: Log,
    /// The entries that begin a roll call of every server.
    full_roll_calls: Log,
    two_leaders_in_a_term: bool,
    restarts: u8,
    candidacies: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    /// Intact, and the note says so.
    Noted,
    Intact,
    WithoutItsVote,
    WithoutItsLastEntry,
    AsFounded,
    Empty,
    /// Intact, but reported as empty until it opens.
    Damaged,
    /// Its machine never returns.
    Off,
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
    LearnOfChange(usize),
    Reopen(usize),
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
    /// Without it, voters that have not recovered vouch for each other, as if a wait had run out.
    RecoveredWitnesses,
    JointMajorities,
    /// Without it, voters go on beside empty folders although another voter is silent.
    EveryVoterAnswers,
    /// Without it, only a voter that went on without a cover knows that all servers must be asked.
    DoubtTravels,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Promotion,
    Removal,
}

#[derive(Clone, Debug)]
struct Rule {
    /// With the one that comes or goes.
    voters: usize,
    last_term: u8,
    restarts: u8,
    candidacies: u8,
    /// How many disks may be old or empty at once.
    old_disks: usize,
    /// What a restart may find.
    disks: &'static [Disk],
    /// Whether the search starts where the first voter has just won term 1.
    starts_led: bool,
    /// Whether floors are measured again, which multiplies the states.
    measures_again: bool,
    /// Whether all restarts come at one moment, before anyone stands against the first leader.
    restarts_together: bool,
    /// Whether only one voter at a time is part of the way through gathering reports.
    asks_in_turn: bool,
    /// If not empty, what the restarts find, in turn, in place of `disks`. Only recovered voters restart.
    mix: &'static [Disk],
    change: Option<Change>,
    omits: Option<Omission>,
}

impl RecoveryRound {
    fn has_promise(&self) -> bool {
        self.promise.is_some() && self.promise_for.is_none_or(|it| it == self.change)
    }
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
        matches!(self.recovery_state, RecoveryState::BelowFloor { floor, .. } if last < floor)
    }

    fn takes_part(&self) -> bool {
        matches!(self.recovery_state, RecoveryState::Whole | RecoveryState::BelowFloor { .. })
    }

    fn recovery_round(&mut self) -> Option<&mut RecoveryRound> {
        match &mut self.recovery_state {
            RecoveryState::Asking(recovery_round) => Some(recovery_round),
            RecoveryState::BelowFloor { again, .. } => again.as_mut(),
            RecoveryState::Whole | RecoveryState::Empty { .. } | RecoveryState::Off => None,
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
        if let Some(recovery_round) = self.recovery_round() {
            change(&mut recovery_round.reported);
            change(&mut recovery_round.unsure);
            change(&mut recovery_round.emptied);
        }
    }
}

impl Rule {
    fn has(&self, part: Omission) -> bool {
        self.omits != Some(part)
    }

    fn has_a_bad_disk_too_many(&self) -> bool {
        self.mix.iter().filter(|disk| !matches!(disk, Disk::Intact | Disk::Off)).count()
            > self.old_disks
    }

    /// The voter that comes or goes, if any.
    fn mover(&self) -> Voters {
        self.change.map_or(0, |_| bit(self.voters - 1))
    }

    fn progress(&self, voter: &Voter) -> Progress {
        match voter.knows_of_change {
            true => Progress::Committed,
            false if self.change.is_some() && voter.log & bit(1u8) != 0 => Progress::Pending,
            false => Progress::Unheard,
        }
    }

    /// The seats known to be committed, and those that may be. They are often the same.
    fn electorates(&self, progress: Progress) -> [Voters; 2] {
        let all = bit(self.voters) - 1;
        let (before, after) = match self.change {
            Some(Change::Promotion) => (all & !self.mover(), all),
            _ => (all, all & !self.mover()),
        };
        match progress {
            Progress::Unheard => [before, before],
            Progress::Pending => [before, after],
            Progress::Committed => [after, after],
        }
    }

    /// In the eyes of a voter that has seen the change of seats come so far.
    fn is_majority(&self, voters: Voters, progress: Progress) -> bool {
        let needed = if self.has(Omission::JointMajorities) { 2 } else { 1 };
        let electorates = self.electorates(progress);
        electorates[..needed].iter().all(|all| (voters & all).count_ones() > all.count_ones() / 2)
    }

    /// Whether every majority has a voter that has reported and whose disk is good, if two are bad.
    fn is_cover(&self, recovery_round: &RecoveryRound, me: usize, all: Voters) -> bool {
        let useless = all & !recovery_round.reported;
        let second_may_be_old = all & recovery_round.unsure != 0
            && all & recovery_round.emptied & !recovery_round.reported == 0
            && self.has(Omission::RecoveredWitnesses);
        useless & !bit(me) == 0
            || useless.count_ones() + u32::from(second_may_be_old) <= all.count_ones() / 2
    }

    fn has_cover(&self, recovery_round: &RecoveryRound, me: usize) -> bool {
        let electorates = self.electorates(recovery_round.change);
        electorates.iter().all(|&all| self.is_cover(recovery_round, me, all))
    }

    /// Whether each set of seats has a cover, or else no silent voter and a majority with logs.
    fn has_heard_enough(&self, recovery_round: &RecoveryRound, me: usize) -> bool {
        let RecoveryRound { reported, emptied, .. } = *recovery_round;
        self.electorates(recovery_round.change).iter().all(|&all| {
            let silent = all & !(reported | emptied | bit(me));
            let may_go_on = (silent == 0 || !self.has(Omission::EveryVoterAnswers) && emptied != 0)
                && (all & (reported | bit(me))).count_ones() > all.count_ones() / 2;
            self.is_cover(recovery_round, me, all) || may_go_on
        })
    }

    /// Returns `None` if the action cannot happen now.
    fn act(&self, world: &mut World, action: Action) -> Option<()> {
        let voters = &mut world.voters;
        match action {
            Action::Stand(me) => {
                let voter = &mut voters[me];
                let leads = matches!(voter.role, Role::Leader { .. });
                let votes = self.electorates(self.progress(voter))[0] & bit(me) != 0;
                (voter.recovery_state == RecoveryState::Whole && votes && !leads).then_some(())?;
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
                self.is_majority(granted, self.progress(&voters[me])).then_some(())?;
                let confirmed = if self.has(Omission::Confirmations) { bit(me) } else { granted };
                voters[me].role = Role::Confirming { asked: same_boot & !confirmed, confirmed };
            }
            Action::Confirm { voter: me, candidate } => {
                let still_votes = voters[me].term == voters[candidate].term
                    && (voters[me].accepts(last_term(voters[candidate].log))
                        || !self.has(Omission::LogInConfirmation));
                voters[candidate].wants_full_roll_call |=
                    voters[me].wants_full_roll_call && self.has(Omission::DoubtTravels);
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
                self.is_majority(confirmed, self.progress(voter)).then_some(())?;
                voter.role = Role::Leader { acknowledged: 0 };
                voter.log |= bit(voter.term);
                world.informed |= if voter.knows_of_change { bit(voter.term) } else { 0 };
                world.full_roll_calls |= u8::from(voter.wants_full_roll_call) << voter.term;
                let earlier =
                    std::mem::replace(&mut world.leaders[usize::from(voter.term)], voter.log);
                world.two_leaders_in_a_term |= earlier != 0;
            }
            Action::AppendArrives { voter: me, term } => self.append(world, me, term)?,
            Action::Restart(me, disk) => self.restart(world, me, disk)?,
            Action::Report { voter: me, to } => {
                // A folder that has opened again reports, and stays among the emptied.
                let is_empty = matches!(voters[me].recovery_state, RecoveryState::Empty { .. });
                let heard = |it: &RecoveryRound| {
                    (it.reported | if is_empty { it.emptied } else { 0 }) & bit(me) != 0
                };
                let mut recovery_round = *voters[to].recovery_round().filter(|it| !heard(it))?;
                let is_asked =
                    self.electorates(recovery_round.change).iter().any(|all| all & bit(me) != 0);
                (is_asked && !self.is_finished(&recovery_round, to)).then_some(())?;
                self.report(&mut voters[me], me, to, &mut recovery_round);
                *voters[to].recovery_round()? = recovery_round;
                voters[to].wants_full_roll_call |=
                    voters[me].wants_full_roll_call && self.has(Omission::DoubtTravels);
            }
            Action::AskForPromise(me) => {
                let own_term = voters[me].term;
                let recovery_round = voters[me].recovery_round()?;
                (!recovery_round.has_promise() && self.has_heard_enough(recovery_round, me))
                    .then_some(())?;
                let term = Some(recovery_round.term.max(own_term) + 1)
                    .filter(|&it| it <= self.last_term)?;
                let (promise, change) = (Some(term), recovery_round.change);
                *recovery_round = RecoveryRound {
                    promise,
                    change,
                    promise_for: Some(change),
                    ..RecoveryRound::default()
                };
            }
            Action::LearnOfChange(me) => {
                let has_it = |term: usize| world.leaders[term] & bit(1u8) != 0;
                let is_committed =
                    (1..TERMS).any(|it| world.committed & bit(it) != 0 && has_it(it));
                // A leader learns of it only by committing its one entry.
                let voter = &mut voters[me];
                let may_hear = !matches!(voter.role, Role::Leader { .. })
                    || world.committed & bit(voter.term) != 0;
                (self.progress(voter) == Progress::Pending && is_committed && may_hear)
                    .then_some(())?;
                voter.knows_of_change = true;
            }
            Action::Reopen(me) => {
                let is_damaged = RecoveryState::Empty { may_reopen: true };
                (voters[me].recovery_state == is_damaged).then_some(())?;
                voters[me].recovery_state = self.start_asking(&voters[me]);
            }
            Action::Conclude(me) => self.conclude(&mut voters[me], me)?,
            Action::MeasureAgain(me) => {
                let (promise, change) = (Some(voters[me].term), self.own_progress(&voters[me]));
                let RecoveryState::BelowFloor { again: again @ None, .. } =
                    &mut voters[me].recovery_state
                else {
                    return None;
                };
                *again = Some(RecoveryRound { promise, change, ..RecoveryRound::default() });
            }
        }
        Some(())
    }

    /// A recovery round takes pending seats only from reports.
    fn own_progress(&self, voter: &Voter) -> Progress {
        if voter.knows_of_change { Progress::Committed } else { Progress::Unheard }
    }

    /// Whether further reports could only raise the term and the floor.
    fn is_finished(&self, recovery_round: &RecoveryRound, me: usize) -> bool {
        self.has_cover(recovery_round, me)
            && (self.change.is_none() || recovery_round.change == Progress::Committed)
    }

    fn report(&self, voter: &mut Voter, me: usize, to: usize, recovery_round: &mut RecoveryRound) {
        if matches!(voter.recovery_state, RecoveryState::Empty { .. }) {
            recovery_round.emptied |= bit(me);
            return;
        }
        voter.raise_term(recovery_round.promise.unwrap_or(0));
        if let Role::Leader { acknowledged } = &mut voter.role
            && self.has(Omission::LeaderForgetsOldBoot)
        {
            *acknowledged &= !bit(to);
        }
        if voter.term >= recovery_round.term {
            recovery_round.leader_of_term_reported &= voter.term == recovery_round.term;
            recovery_round.leader_of_term_reported |= matches!(voter.role, Role::Leader { .. });
            recovery_round.term = voter.term;
        }
        recovery_round.reported |= bit(me);
        recovery_round.unsure |=
            if voter.recovery_state == RecoveryState::Whole { 0 } else { bit(me) };
        recovery_round.change = recovery_round.change.max(self.progress(voter));
        match self.mover() == bit(me) {
            true => recovery_round.movers_log = last_term(voter.log),
            false => {
                recovery_round.newest_log = recovery_round.newest_log.max(last_term(voter.log))
            }
        }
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
        voter.knows_of_change |= world.informed & bit(term) != 0;
        for leader in world.voters.iter_mut().filter(|it| it.term == term) {
            let progress = self.progress(leader);
            if let Role::Leader { acknowledged } = &mut leader.role {
                *acknowledged |= bit(me);
                if self.is_majority(*acknowledged, progress) {
                    world.committed |= bit(term);
                }
            }
        }
        Some(())
    }

    fn restart(&self, world: &mut World, me: usize, disk: Disk) -> Option<()> {
        let others_old = (0..self.voters).filter(|&it| it != me && world.voters[it].was_old);
        let is_allowed = match (disk, world.voters[me].recovery_state) {
            (_, RecoveryState::Empty { .. }) => false,
            (_, recovery_state) if !self.mix.is_empty() => recovery_state == RecoveryState::Whole,
            (Disk::Noted, _) if world.voters[me].wants_full_roll_call => false,
            (Disk::Noted, recovery_state) => recovery_state == RecoveryState::Whole,
            (Disk::Intact, _) => true,
            _ => others_old.count() < self.old_disks,
        };
        is_allowed.then_some(())?;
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
        (voter.role, voter.wants_full_roll_call) = (Role::Follower, false);
        match disk {
            Disk::Noted | Disk::Intact | Disk::Damaged | Disk::WithoutItsVote => {}
            Disk::WithoutItsLastEntry => voter.log = voter.log & !bit(last_term(voter.log)) | 1,
            Disk::AsFounded | Disk::Empty | Disk::Off => voter.log = 1,
        }
        // What an append said of the commit is in the same record. Anything else may be lost.
        voter.knows_of_change = voter.log & world.informed != 0;
        voter.recovery_state = match disk {
            Disk::Noted => RecoveryState::Whole,
            Disk::Off => RecoveryState::Off,
            Disk::Empty | Disk::Damaged => {
                RecoveryState::Empty { may_reopen: disk == Disk::Damaged }
            }
            _ => self.start_asking(voter),
        };
        if !matches!(disk, Disk::Noted | Disk::Intact | Disk::Damaged) {
            (voter.term, voter.vote) = (last_term(voter.log), 0);
        }
        if !matches!(disk, Disk::Noted | Disk::Intact | Disk::Off) {
            (voter.is_old, voter.was_old) = (true, true);
        }
        Some(())
    }

    fn start_asking(&self, voter: &Voter) -> RecoveryState {
        let change = self.own_progress(voter);
        RecoveryState::Asking(RecoveryRound { change, ..RecoveryRound::default() })
    }

    fn conclude(&self, voter: &mut Voter, me: usize) -> Option<()> {
        let recovery_round = *voter.recovery_round().filter(|it| self.has_heard_enough(it, me))?;
        let has_cover = self.has_cover(&recovery_round, me);
        voter.wants_full_roll_call |= !has_cover;
        let old_boot_is_shut_out =
            has_cover && recovery_round.leader_of_term_reported || recovery_round.has_promise();
        (old_boot_is_shut_out || !self.has(Omission::LeaderOrPromise)).then_some(())?;
        let mover_votes = self.electorates(recovery_round.change)[0] & self.mover() != 0;
        let newest_log =
            recovery_round.newest_log.max(if mover_votes { recovery_round.movers_log } else { 0 });
        let newest_log = newest_log.max((recovery_round.change == Progress::Committed).into());
        let mut floor = if self.has(Omission::Floor) { newest_log } else { 0 };
        if let RecoveryState::BelowFloor { floor: earlier, .. } = voter.recovery_state {
            floor = floor.min(earlier);
        } else {
            voter.raise_term(recovery_round.term);
            if self.has(Omission::SpentVote) {
                voter.vote = bit(me);
            }
        }
        voter.recovery_state = RecoveryState::BelowFloor { floor, again: None };
        Some(())
    }

    /// Once a set is large enough, it no longer matters who is in it.
    fn forget_names(&self, voter: &mut Voter, me: usize) {
        let others = (bit(self.voters) - 1) & !bit(me);
        // Without joint majorities, one of the old seats may prove to be none of the new.
        let progress = self.progress(voter);
        let stays_so = self.has(Omission::JointMajorities) || progress != Progress::Pending;
        match &mut voter.role {
            Role::Confirming { asked, confirmed }
                if stays_so && self.is_majority(*confirmed, progress) =>
            {
                *asked = 0;
                *confirmed = others | bit(me);
            }
            Role::Leader { acknowledged } if self.is_majority(*acknowledged, progress) => {
                *acknowledged |= others;
            }
            _ => {}
        }
        if let Some(recovery_round) =
            voter.recovery_round().filter(|recovery_round| self.is_finished(recovery_round, me))
        {
            (recovery_round.reported, recovery_round.unsure, recovery_round.emptied) =
                (others, 0, 0);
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
            (number >= self.voters, self.mover() == bit(number), voter, mentions, number)
        };
        let mut order: [_; MAX_VOTERS] = std::array::from_fn(key);
        order.sort_unstable();
        world.voters = order.map(|(.., number)| world.voters[number]);
        let renamed =
            |set: Voters| (0..MAX_VOTERS).map(|new| (set >> order[new].4 & 1) << new).sum();
        world.voters.iter_mut().for_each(|voter| voter.for_each_set(|set| *set = renamed(*set)));
    }
}

impl Model for Rule {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let voter = Voter {
            term: 0,
            log: 1,
            is_old: false,
            was_old: false,
            knows_of_change: false,
            wants_full_roll_call: false,
            requests: [0; TERMS],
            role: Role::Follower,
            recovery_state: RecoveryState::Whole,
            vote: 0,
        };
        let mut world = World {
            voters: [voter; MAX_VOTERS],
            leaders: [0; TERMS],
            committed: 1,
            informed: 0,
            full_roll_calls: 0,
            two_leaders_in_a_term: false,
            restarts: 0,
            candidacies: 0,
        };
        if self.starts_led {
            world.voters[..self.voters].fill(Voter { term: 1, vote: bit(0u8), ..voter });
            (world.voters[0].role, world.voters[0].log) = (Role::Leader { acknowledged: 0 }, 0b11);
            (world.leaders[1], world.candidacies) = (0b11, 1);
        }
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        for voter in 0..self.voters {
            let own = [Stand, AskForConfirmations, Win, AskForPromise, Conclude, MeasureAgain];
            actions.extend(own.map(|action| action(voter)));
            actions.push(Reopen(voter));
            actions.extend(self.change.map(|_| LearnOfChange(voter)));
            if world.restarts < self.restarts {
                let turn = usize::from(world.restarts);
                let disks = self.mix.get(turn..=turn).unwrap_or(self.disks);
                actions.extend(disks.iter().map(|disk| Restart(voter, *disk)));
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
        let is_left_out = match action {
            Action::Restart(..) => false,
            _ if self.restarts_together && (1..self.restarts).contains(&world.restarts) => true,
            Action::Stand(_) => self.restarts_together && world.restarts == 0,
            Action::Report { voter, .. }
                if world.voters[voter].recovery_state == RecoveryState::Off =>
            {
                true
            }
            Action::Report { to, .. } if self.asks_in_turn => (0..self.voters).any(|other| {
                let is_gathering =
                    |it: &mut RecoveryRound| it.reported != 0 && !self.is_finished(it, other);
                other != to && { world.voters[other] }.recovery_round().is_some_and(is_gathering)
            }),
            Action::MeasureAgain(_) => !self.measures_again,
            _ => false,
        };
        (!is_left_out).then_some(())?;
        let mut next = world.clone();
        self.act(&mut next, action)?;
        for (number, voter) in next.voters.iter_mut().enumerate().take(self.voters) {
            self.forget_names(voter, number);
            if let RecoveryState::BelowFloor { floor, .. } = voter.recovery_state
                && last_term(voter.log) >= floor
            {
                voter.recovery_state = RecoveryState::Whole;
                voter.is_old = false;
            }
        }
        if next.voters.iter().all(|voter| !voter.is_old) {
            next.voters.iter_mut().for_each(|voter| voter.was_old = false);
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
            // With a disk too many, it is enough that the leader asks every server.
            Property::always("a leader has all earlier commits", |rule: &Rule, world: &World| {
                let earlier = |term: usize| world.committed & (bit(term) - 1);
                let excuses =
                    if rule.has_a_bad_disk_too_many() { world.full_roll_calls } else { 0 };
                let mut leaders = world.leaders.iter().enumerate().filter(|(_, log)| **log != 0);
                leaders.all(|(term, log)| earlier(term) & !log == 0 || log & excuses != 0)
            }),
            Property::sometimes("a leader follows the restarts", |rule: &Rule, world: &World| {
                let has_followed =
                    world.restarts > 0 && world.leaders[2..].iter().any(|&it| it != 0);
                rule.mix.is_empty() || has_followed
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
    use Disk::*;
    Rule {
        voters: voters.into(),
        last_term,
        candidacies,
        restarts,
        old_disks: if voters > 3 { 2 } else { 1 },
        disks: &[Noted, Intact, WithoutItsVote, WithoutItsLastEntry, AsFounded, Empty],
        starts_led: false,
        measures_again: true,
        restarts_together: false,
        asks_in_turn: false,
        mix: &[],
        change: None,
        omits,
    }
}

fn verify_rule(rule: Rule) {
    let checker = search(rule.clone());
    checker.assert_properties();
    println!("{rule:?}: {} states", checker.unique_state_count());
}

fn verify(size: [u8; 4]) {
    verify_rule(rule(size, None));
}

fn refute(rule: Rule) {
    let checker = search(rule.clone());
    let failures = checker.discoveries().into_iter().filter(|(name, _)| !name.contains("follows"));
    let steps = failures.map(|(_, path)| path.into_actions().len()).min();
    let steps = steps.unwrap_or_else(|| panic!("nothing goes wrong with {rule:?}"));
    println!("{steps} steps break a promise with {rule:?}");
}

/// Starts with a leader, and leaves out what multiplies the states without bearing on covers.
fn narrow_rule(size: [u8; 4]) -> Rule {
    Rule { starts_led: true, disks: &[Disk::AsFounded], measures_again: false, ..rule(size, None) }
}

/// The rule must hold, and must not without `part`.
fn verify_with_need_of(part: Omission, rule: Rule) {
    verify_rule(rule.clone());
    refute(Rule { omits: Some(part), ..rule });
}

#[test]
fn five_voters_survive_two_old_disks_unless_those_vouch_for_each_other() {
    let rule = Rule { restarts_together: true, ..narrow_rule([5, 3, 2, 2]) };
    verify_with_need_of(Omission::RecoveredWitnesses, rule);
}

/// A cover is then five of the six others, so one voter may stay off.
#[test]
fn seven_voters_survive_an_empty_folder_and_an_old_disk() {
    verify_with_need_of(Omission::EveryVoterAnswers, mix_rule(7, &[Disk::Empty, Disk::AsFounded]));
}

#[test]
fn seven_voters_go_on_with_two_old_disks_while_a_third_stays_off() {
    use Disk::*;
    verify_rule(Rule { asks_in_turn: true, ..mix_rule(7, &[Off, AsFounded, AsFounded]) });
}

#[test]
fn seven_voters_survive_two_old_disks_whoever_is_silent() {
    verify_rule(Rule { restarts_together: true, asks_in_turn: true, ..narrow_rule([7, 2, 2, 2]) });
}

#[test]
fn four_voters_survive_two_old_or_empty_disks_at_any_two_moments() {
    let rule = Rule { disks: &[Disk::AsFounded, Disk::Empty], ..narrow_rule([4, 3, 2, 2]) };
    verify_with_need_of(Omission::RecoveredWitnesses, rule);
}

/// These disks are what as many voters find at one moment.
fn mix_rule(voters: u8, mix: &'static [Disk]) -> Rule {
    Rule { mix, restarts_together: true, ..narrow_rule([voters, 3, 2, mix.len() as u8]) }
}

#[test]
fn after_a_power_cut_a_majority_goes_on_beside_empty_folders_and_loses_nothing() {
    use Disk::*;
    verify_rule(mix_rule(5, &[Empty, Empty, Intact, Intact, Intact]));
    verify_rule(mix_rule(3, &[Empty, Intact, Intact]));
}

#[test]
fn an_empty_folder_and_an_old_disk_are_safe_only_if_no_voter_is_silent() {
    let rule = mix_rule(5, &[Disk::Empty, Disk::AsFounded]);
    verify_with_need_of(Omission::EveryVoterAnswers, rule);
}

#[test]
fn a_leader_that_lacks_a_commit_beside_two_empty_folders_asks_every_server() {
    use Disk::*;
    verify_with_need_of(Omission::DoubtTravels, mix_rule(5, &[Empty, Empty, AsFounded]));
    verify_rule(mix_rule(5, &[Empty, Empty, AsFounded, Intact, Intact]));
    verify_rule(mix_rule(5, &[Empty, Empty, AsFounded, AsFounded, AsFounded]));
    verify_rule(mix_rule(3, &[Empty, AsFounded, Intact]));
}

#[test]
fn the_rule_for_empty_folders_holds_while_the_seats_change() {
    use Change::*;
    use Disk::*;
    verify_rule(Rule { change: Some(Removal), ..mix_rule(5, &[Empty, Empty, Intact]) });
    for (voters, change) in [(5, Promotion), (6, Promotion), (6, Removal)] {
        verify_rule(Rule { change: Some(change), ..mix_rule(voters, &[Empty, Empty, AsFounded]) });
    }
}

#[test]
fn the_rule_for_empty_folders_holds_with_restarts_at_any_moments_and_floors_that_fall() {
    use Disk::*;
    let apart = |voters, mix| Rule { restarts_together: false, ..mix_rule(voters, mix) };
    verify_rule(apart(5, &[Empty, Empty, Intact]));
    verify_rule(apart(5, &[Empty, Empty, AsFounded]));
    verify_rule(Rule { last_term: 4, ..apart(3, &[Empty, AsFounded, Intact, Intact]) });
    verify_rule(Rule { measures_again: true, ..apart(3, &[AsFounded, Empty, Intact]) });
    verify_rule(Rule { measures_again: true, ..mix_rule(5, &[Empty, Empty, AsFounded]) });
}

#[test]
fn a_damaged_folder_may_open_again_but_counts_as_a_bad_disk() {
    use Disk::*;
    let rule = mix_rule(3, &[Damaged, AsFounded, Intact]);
    verify_rule(rule.clone());
    refute(Rule { old_disks: 2, ..rule });
}

#[test]
fn a_damaged_folder_may_open_again_among_five_voters() {
    use Disk::*;
    verify_rule(mix_rule(5, &[Damaged, AsFounded]));
    verify_rule(mix_rule(5, &[Damaged, Empty, AsFounded]));
}

/// So the voters alone cannot make this mix safe, and the servers must be asked.
#[test]
fn two_empty_folders_and_an_old_disk_can_lose_a_commit() {
    refute(Rule { old_disks: 3, ..mix_rule(5, &[Disk::Empty, Disk::Empty, Disk::AsFounded]) });
}

#[test]
fn an_old_disk_is_safe_across_a_promotion_with_joint_majorities() {
    let change = Some(Change::Promotion);
    let rule = Rule { change, measures_again: true, ..narrow_rule([4, 2, 3, 1]) };
    verify_with_need_of(Omission::JointMajorities, rule);
}

#[test]
fn an_old_disk_is_safe_across_a_removal() {
    verify_rule(Rule { change: Some(Change::Removal), ..narrow_rule([5, 2, 2, 1]) });
}

#[test]
#[ignore = "takes five minutes and gigabytes, for 17 million states"]
fn two_old_disks_are_safe_across_a_removal() {
    let change = Some(Change::Removal);
    verify_rule(Rule { change, restarts_together: true, ..narrow_rule([5, 3, 2, 2]) });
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
        (Omission::LeaderForgetsOldBoot, [5, 2, 2, 1]),
        (Omission::LeaderOrPromise, [5, 2, 2, 1]),
        (Omission::Confirmations, [5, 2, 2, 1]),
    ] {
        refute(rule(size, Some(omission)));
    }
}

#[test]
fn three_voters_do_not_survive_two_old_disks_at_once() {
    refute(Rule { old_disks: 2, ..rule([3, 2, 2, 2], None) });
}
