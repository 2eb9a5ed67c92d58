//! What a whole chunk lacks, and which move would mend that.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_placement::{Condition, CopyHealth, Entry, Move, StateMachine, count_distinct};
use chunkcast_wire::{ClusterMap, Location, REPLICAS, ServerId, Space, Time};

use super::levelling::Levelling;
use crate::leader::healer::repair_tasks::{Choice, RepairTasks};
use crate::survey::History;

/// A server gives up no more while so many of its copies are on the move, or moved and not yet freed.
const MAX_LEAVING_PER_SERVER: usize = 256;
/// The last of a server's space is left to writes and to healing.
const MIN_FREE_SHARE: f64 = 0.02;
/// The planner has judged the racks itself, so [`RepairTasks::choose`] is to go by load alone.
const ANY_RACK: History = History { failures: u8::MAX, last_tried: None };

/// Why a copy should move, from the most urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    SecondRack,
    ThirdRack,
    /// One of its holders has too little.
    Room,
}

impl Need {
    pub const ALL: [Need; 3] = [Need::SecondRack, Need::ThirdRack, Need::Room];
}

/// Where the servers stand, and over how many racks a chunk can therefore be spread.
pub(super) struct Racks {
    map: ClusterMap,
    wanted: usize,
}

impl Racks {
    pub fn of(map: &ClusterMap) -> Racks {
        Racks { map: map.clone(), wanted: wanted_racks(map) }
    }

    pub fn map_version(&self) -> u64 {
        self.map.version
    }

    pub fn are_several(&self) -> bool {
        self.wanted > 1
    }

    /// Whether every record has the same need by this later map.
    pub fn are_as_in(&self, map: &ClusterMap) -> bool {
        let mut locations = self.map.members.values().map(|member| member.location);
        self.wanted == wanted_racks(map)
            && locations.all(|old| map.location(old.server).is_some_and(|it| it.rack == old.rack))
    }

    pub fn need(&self, entry: &Entry) -> Option<Need> {
        self.need_in(&self.map, entry)
    }

    /// A chunk with a lost copy has none. Its record will change, and is judged again then.
    pub fn need_in(&self, map: &ClusterMap, entry: &Entry) -> Option<Need> {
        match entry.racks(map) {
            count if count >= self.wanted => None,
            _ if entry.standings(map).contains(&CopyHealth::Lost) => None,
            1 => Some(Need::SecondRack),
            _ => Some(Need::ThirdRack),
        }
    }
}

fn wanted_racks(map: &ClusterMap) -> usize {
    let serving =
        map.members.values().filter(|it| it.takes_writes() && !it.incarnations.is_empty());
    BTreeSet::from_iter(serving.map(|member| member.location.rack)).len().min(REPLICAS)
}

/// What the leader knows of the servers, beyond what the log says.
pub(crate) struct Servers<'a> {
    pub is_up: &'a dyn Fn(ServerId) -> bool,
    pub space: &'a dyn Fn(ServerId) -> Option<Space>,
}

pub(super) enum Plan {
    Move(Move),
    /// The servers that could make one are busy.
    Later,
    Impossible,
}

/// For one round.
pub(super) struct Planner<'a> {
    map: &'a ClusterMap,
    /// The servers that are up and take new copies.
    serving: BTreeMap<ServerId, (Location, Option<Space>)>,
}

impl<'a> Planner<'a> {
    pub fn new(state_machine: &'a StateMachine, servers: &Servers<'_>) -> Planner<'a> {
        let map = state_machine.map();
        let serving = map.members.iter().filter(|&(&server, member)| {
            member.takes_writes() && state_machine.session(server).1 && (servers.is_up)(server)
        });
        let serving = serving.map(|(&id, member)| (id, (member.location, (servers.space)(id))));
        Planner { map, serving: serving.collect() }
    }

    pub fn spaces(&self) -> Vec<(ServerId, Space)> {
        self.serving.iter().filter_map(|(&server, &(_, space))| Some((server, space?))).collect()
    }

    /// Nothing moves while a holder is silent: that copy may be gone, and healing would then follow.
    pub fn plan(
        &self,
        now: Time,
        need: Need,
        entry: &Entry,
        levelling: &Levelling,
        leaving: &dyn Fn(ServerId) -> usize,
        repair_tasks: &mut RepairTasks,
    ) -> Plan {
        let holders = entry.placement.servers().map(|server| self.serving.get(&server).copied());
        let ([Some(a), Some(b), Some(c)], Condition::Settled) =
            (holders, entry.condition(self.map))
        else {
            return Plan::Impossible;
        };
        let (holders, racks) = ([a, b, c], [a, b, c].map(|(at, _)| at.rack));
        let least_racks = count_distinct(racks) + usize::from(need != Need::Room);
        let mut fullest_first: [usize; REPLICAS] = std::array::from_fn(|place| place);
        fullest_first
            .sort_by(|&a, &b| free_share(holders[a].1).total_cmp(&free_share(holders[b].1)));

        let mut plan = Plan::Impossible;
        for place in fullest_first {
            let (Location { server: from, .. }, from_space) = holders[place];
            if need == Need::Room && !levelling.gives(from) {
                continue;
            }
            let suits = |&&(at, space): &&(Location, Option<Space>)| {
                let mut racks = racks;
                racks[place] = at.rack;
                let free_after = free_share(space.map(|it| it.with_more(entry.size.into())));
                count_distinct(racks) >= least_racks
                    && !entry.placement.names(at.server)
                    && free_after >= MIN_FREE_SHARE
                    && (need != Need::Room
                        || free_after > free_share(from_space) && levelling.takes(at.server))
            };
            let targets = Vec::from_iter(self.serving.values().filter(suits).map(|&(at, _)| at));
            match repair_tasks.choose(now, entry, ANY_RACK, &targets, self.map) {
                Choice::Server(to) if leaving(from) < MAX_LEAVING_PER_SERVER => {
                    return Plan::Move(Move { generation: entry.placement.generation, from, to });
                }
                Choice::Server(_) | Choice::AllBusy => plan = Plan::Later,
                Choice::Nobody => {}
            }
        }
        plan
    }
}

/// A server that has yet to report is taken to have room. It refuses copies by itself if not.
fn free_share(space: Option<Space>) -> f64 {
    space.map_or(1.0, |space| space.free_share())
}
