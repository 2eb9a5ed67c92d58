//! Passing workers' turns through the log, and the rule's answers back to them.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use chunkcast_placement::{Command, LogMoment, RecordStore, Records};
use chunkcast_wire::{
    Fact, GROUP_HEARTBEAT, GroupName, GroupReply, GroupRequest, KeyFingerprint, MAX_GROUP_PATIENCE,
    NetOut, Refusal, Reply, Shares, Silence, Time, timeouts,
};

use crate::applier::Applier;
use crate::intake::Intake;
use crate::queries::{Asker, Queries, entries_needed_by_group};

/// One key gets at most half, which is about 1 MB of the log.
const MAX_WAITING: usize = 4096;

const MAX_BEATS: usize =
    1 + (MAX_GROUP_PATIENCE.as_millis() / GROUP_HEARTBEAT.as_millis()) as usize;

/// A large request counts as several.
fn weight(request: &GroupRequest) -> usize {
    let Some((_, turn)) = request.turn() else { return 1 };
    1 + (2 * turn.done.len() + turn.cuts.len()) / 16
}

/// Requests on their way through the log.
pub(crate) struct GroupOrders {
    /// Oldest first, each with its deadline from the next poll on.
    waiting: VecDeque<(Asker, GroupRequest, Option<Time>)>,
    shares: Shares,
    /// The applied index at each heartbeat since the log last could take no turn, the oldest first.
    beats: VecDeque<u64>,
    /// When the next is due, and the index that must be applied by then.
    next_beat: (Time, u64),
    /// The groups whose answers have lately waited for the catalogue. The log bounds their number.
    held: BTreeMap<GroupName, Held>,
}

/// A worker takes no further turn until it is answered, so its silence meanwhile shows nothing.
struct Held {
    until_firm: u64,
    beats_since: u32,
}

impl Default for GroupOrders {
    fn default() -> GroupOrders {
        GroupOrders {
            waiting: VecDeque::new(),
            shares: Shares::new(MAX_WAITING),
            beats: VecDeque::new(),
            next_beat: (Time::ZERO, 0),
            held: BTreeMap::new(),
        }
    }
}

impl GroupOrders {
    pub fn add(
        &mut self,
        asker: Asker,
        request: GroupRequest,
        intake: &mut Intake,
        net: &mut NetOut,
    ) {
        if !self.shares.has_room(asker.from) {
            return asker.reply(Reply::Refused(Refusal::Busy), net);
        }
        self.shares.add(asker.from, weight(&request));
        let key = asker.from.key.beamline().0;
        intake.push(&Command::FollowerGroup { key, request: request.clone() });
        self.waiting.push_back((asker, request, None));
    }

    /// Keeps count as a worker does, for those that live too briefly to see another's silence.
    pub fn beat(&mut self, now: Time, takes_turns: bool, applier: &Applier, last_index: u64) {
        let (applied, firm) =
            (applier.state_machine.index(), applier.state_machine.catalogue().firm());
        let (due_at, due_index) = self.next_beat;
        let has_stalled = now >= due_at + GROUP_HEARTBEAT || now >= due_at && applied < due_index;
        if !takes_turns || has_stalled {
            self.beats.clear();
        }
        if now >= due_at {
            self.next_beat = (now + GROUP_HEARTBEAT, last_index);
            self.beats.push_back(applied);
            self.beats.drain(..self.beats.len().saturating_sub(MAX_BEATS));
            self.held.retain(|_, it| {
                it.beats_since += u32::from(firm >= it.until_firm);
                it.beats_since as usize <= MAX_BEATS
            });
        }
    }

    pub fn outlook(&self, group: &GroupName, patience_beats: u32, applier: &Applier) -> Reply {
        let answered_for = self.held.get(group).map_or(u32::MAX, |it| it.beats_since);
        let silence = |beats| {
            let index = *self.beats.iter().nth_back(beats as usize)?;
            (beats < answered_for).then_some(Silence { index, beats })
        };
        let others = applier.records.groups.other_patiences(group, patience_beats);
        Reply::FollowerGroup(GroupReply::Outlook {
            expel_through: silence(patience_beats).map_or(0, |it| it.index),
            silences: others.into_iter().filter_map(silence).collect(),
        })
    }

    /// The voter's ticks call it often enough for the deadlines.
    pub fn poll(
        &mut self,
        now: Time,
        applier: &mut Applier,
        queries: &mut Queries,
        net: &mut NetOut,
    ) {
        let mut end = |asker: Asker, request: &GroupRequest, reply, entries| {
            self.shares.remove(asker.from, weight(request));
            queries.reply_once_firm(asker, reply, entries, net);
        };
        for (request, reply) in applier.group_replies.drain(..) {
            let until_firm = entries_needed_by_group(&applier.state_machine, &request);
            if let Some((group, _)) = request.turn().filter(|it| it.1.number > 0 && until_firm > 0)
            {
                self.held.insert(group.clone(), Held { until_firm, beats_since: 0 });
            }
            let place = self.waiting.iter().position(|it| it.1 == request);
            if let Some((asker, ..)) = place.and_then(|place| self.waiting.remove(place)) {
                end(asker, &request, reply, until_firm);
            }
        }
        let new = self.waiting.iter_mut().rev().take_while(|it| it.2.is_none());
        new.for_each(|it| it.2 = Some(now + timeouts::GROUP_TURN));
        // It may have been lost with a leader. The worker repeats it.
        while let Some((asker, request, _)) = self.waiting.pop_front_if(|it| it.2 <= Some(now)) {
            end(asker, &request, Reply::Refused(Refusal::Busy), 0);
        }
    }
}

impl Applier {
    pub(crate) fn apply_to_group(&mut self, key: u64, request: GroupRequest) -> io::Result<()> {
        let Applier { state_machine, records, .. } = self;
        let forgotten =
            if let GroupRequest::Forget(name, _) = &request { Some(name) } else { None };
        let name = request.turn().map(|(name, _)| name).or(forgotten);
        let foundings = |records: &RecordStore| name.map(|it| records.groups.foundings_near(it));
        let before = foundings(records);
        let founds =
            request.run_to_join().is_some() && matches!(before, Some([Fact::Group(_, None), _]));
        let must_wait =
            state_machine.catalogue().begun().is_some() && !state_machine.takes_entries();
        let reply = match request.run_to_join() {
            Some(run) if records.is_retired(run.prefix())? => Reply::Retired,
            _ if must_wait && (founds || forgotten.is_some()) => Reply::Refused(Refusal::Busy),
            _ => {
                let (founding, index) = (state_machine.founding(), state_machine.index());
                let at = LogMoment {
                    founding,
                    index,
                    newest: state_machine.commit_numbers().end,
                    newest_inherited: state_machine.newest_inherited_commit(),
                };
                Reply::FollowerGroup(records.groups.apply(KeyFingerprint(key), &request, at))
            }
        };
        let changes = before.into_iter().flatten().zip(foundings(records).into_iter().flatten());
        for (_, fact) in changes.filter(|(before, after)| before != after) {
            if state_machine.takes_entries() {
                state_machine.append(fact, records);
            }
        }
        self.group_replies.push((request, reply));
        Ok(())
    }
}
