//! Chooses the candidate groups: half as many as there are servers, so each server is in about
//! three. It mends the groups that exist, because each changed group costs a multicast join on six
//! servers and a table entry in every switch between them.

use std::collections::BTreeMap;

use chunkcast_wire::{CANDIDATES, Group, GroupId, REPLICAS, ServerId};

pub(crate) struct Plan {
    pub removed: Vec<GroupId>,
    pub added: Vec<Group>,
}

/// What to change in `groups` so that they cover exactly the servers in `racks`.
pub(crate) fn plan(groups: &BTreeMap<GroupId, Group>, racks: &BTreeMap<ServerId, u16>) -> Plan {
    let mut planner = Planner::new(racks);
    planner.adopt(groups);
    for draft in 0..planner.drafts.len() {
        planner.fill(draft);
    }
    while planner.level() {}
    planner.split_into_halves();

    let mut removed = groups.clone();
    let mut added = Vec::new();
    for draft in &planner.drafts {
        match draft.unchanged {
            Some(id) => drop(removed.remove(&id)),
            None => added.push(Group {
                members: draft.members.iter().map(|&at| planner.servers[at].id).collect(),
            }),
        }
    }
    Plan { removed: removed.into_keys().collect(), added }
}

struct Server {
    id: ServerId,
    rack: u16,
    /// How many members its rack may have in one group.
    rack_limit: usize,
    /// The drafts that it is in.
    drafts: Vec<usize>,
}

#[derive(Clone, Default)]
struct Draft {
    /// Indexes into the planner's servers.
    members: Vec<usize>,
    unchanged: Option<GroupId>,
}

struct Planner {
    servers: Vec<Server>,
    drafts: Vec<Draft>,
    width: usize,
}

impl Planner {
    fn new(racks: &BTreeMap<ServerId, u16>) -> Planner {
        let width = racks.len().min(CANDIDATES);
        let mut sizes = BTreeMap::<u16, usize>::new();
        racks.values().for_each(|&rack| *sizes.entry(rack).or_default() += 1);
        let room = |limit| sizes.values().map(|&size| size.min(limit)).sum::<usize>();
        let least = (1..width).find(|&limit| room(limit) >= width).unwrap_or(width);
        let servers = racks.iter().map(|(&id, &rack)| {
            // A rack with a third of the servers gets two places, or many of them would be idle.
            // Two of a chunk's three copies may then share it, but never all three.
            let large = sizes[&rack] * 3 >= racks.len();
            Server { id, rack, rack_limit: least.max(1 + usize::from(large)), drafts: Vec::new() }
        });
        Planner { servers: servers.collect(), drafts: Vec::new(), width }
    }

    /// Keeps what is still right in the old groups, and settles how many there are.
    fn adopt(&mut self, groups: &BTreeMap<GroupId, Group>) {
        for (&id, group) in groups {
            let mut members = Vec::new();
            for member in &group.members {
                if let Ok(at) = self.servers.binary_search_by_key(member, |server| server.id)
                    && self.fits(at, &members)
                {
                    members.push(at);
                }
            }
            let intact = members.len() == group.members.len() && members.len() == self.width;
            self.drafts.push(Draft { members, unchanged: intact.then_some(id) });
        }
        let wanted = match self.servers.len() {
            count if count < REPLICAS => 0,
            count if count < CANDIDATES => 1,
            count => count / 2,
        };
        self.drafts.sort_by_key(|draft| draft.unchanged.is_none());
        self.drafts.resize(wanted, Draft::default());
        for (index, draft) in self.drafts.iter().enumerate() {
            draft.members.iter().for_each(|&at| self.servers[at].drafts.push(index));
        }
    }

    fn rack_mates(&self, at: usize, members: &[usize]) -> usize {
        members.iter().filter(|&&other| self.servers[other].rack == self.servers[at].rack).count()
    }

    fn fits(&self, at: usize, members: &[usize]) -> bool {
        !members.contains(&at) && self.rack_mates(at, members) < self.servers[at].rack_limit
    }

    /// How often a server already shares a group with these. The less, the fewer groups one pair
    /// of failures weakens twice, and the more sources a dead server's copies have.
    fn acquaintance(&self, at: usize, members: &[usize]) -> usize {
        let met = self.servers[at].drafts.iter().flat_map(|&draft| &self.drafts[draft].members);
        met.filter(|other| members.contains(other)).count()
    }

    fn load(&self, at: usize) -> usize {
        self.servers[at].drafts.len()
    }

    fn fill(&mut self, draft: usize) {
        while self.drafts[draft].members.len() < self.width {
            let members = &self.drafts[draft].members;
            let cost = |&at: &usize| {
                let (mates, met) = (self.rack_mates(at, members), self.acquaintance(at, members));
                (self.load(at), mates, met, scatter(draft, at))
            };
            let fitting = (0..self.servers.len()).filter(|&at| self.fits(at, members));
            let at =
                fitting.min_by_key(cost).expect("the rack limits leave room for a whole group");
            self.drafts[draft].members.push(at);
            self.servers[at].drafts.push(draft);
        }
    }

    /// Moves places to servers that have at least two fewer. Returns whether it moved any. Each
    /// move lowers the sum of the squared loads, so repeating this ends.
    fn level(&mut self) -> bool {
        let heaviest = (0..self.servers.len()).map(|at| self.load(at)).max().unwrap_or(0);
        let mut moved = false;
        for light in 0..self.servers.len() {
            if self.load(light) + 2 <= heaviest
                && let Some((draft, place)) = self.place_to_take(light)
            {
                let heavy = std::mem::replace(&mut self.drafts[draft].members[place], light);
                self.drafts[draft].unchanged = None;
                self.servers[heavy].drafts.retain(|&other| other != draft);
                self.servers[light].drafts.push(draft);
                moved = true;
            }
        }
        moved
    }

    fn place_to_take(&self, light: usize) -> Option<(usize, usize)> {
        let places = (0..self.drafts.len()).flat_map(|d| (0..self.width).map(move |p| (d, p)));
        let costed = places.filter_map(|(index, place)| {
            let draft = &self.drafts[index];
            let load = self.load(draft.members[place]);
            if load < self.load(light) + 2 {
                return None;
            }
            let mut rest = draft.members.clone();
            rest.remove(place);
            let cost = (
                std::cmp::Reverse(load),
                self.rack_mates(light, &rest),
                draft.unchanged.is_some(),
                self.acquaintance(light, &rest),
                scatter(index, light),
            );
            self.fits(light, &rest).then_some((cost, (index, place)))
        });
        costed.min().map(|(_, found)| found)
    }

    /// Orders each changed group so that its halves span as many racks as they can, and so that
    /// each server is in first halves about as often as in second ones.
    fn split_into_halves(&mut self) {
        let mut lean = vec![0i32; self.servers.len()];
        let tally = |lean: &mut [i32], members: &[usize]| {
            for (place, &at) in members.iter().enumerate() {
                lean[at] += if place < REPLICAS { 1 } else { -1 };
            }
        };
        let (kept, changed): (Vec<_>, Vec<_>) =
            (0..self.drafts.len()).partition(|&index| self.drafts[index].unchanged.is_some());
        kept.into_iter().for_each(|index| tally(&mut lean, &self.drafts[index].members));
        for index in changed {
            let members = &self.drafts[index].members;
            let masks = (0..1usize << self.width).filter(|m| m.count_ones() as usize == REPLICAS);
            let splits = masks.map(|mask| {
                let half = |bit| (0..self.width).filter(move |place| mask >> place & 1 == bit);
                let order: Vec<_> = half(1).chain(half(0)).map(|place| members[place]).collect();
                let mates = |half: &[usize]| half.iter().map(|&at| self.rack_mates(at, half)).sum();
                let crowding: usize =
                    order.chunks(REPLICAS).map(mates).fold(0, usize::saturating_add);
                let leaning: i32 = order[..REPLICAS].iter().map(|&at| lean[at]).sum();
                (crowding, leaning, scatter(index, mask), order)
            });
            let (.., order) = splits.min().expect("a group has at least three members");
            tally(&mut lean, &order);
            self.drafts[index].members = order;
        }
    }
}

/// Breaks ties without favouring low numbers. Every voter, of any version, must compute the same.
fn scatter(a: usize, b: usize) -> u64 {
    let mixed = ((a as u64) << 32 | b as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

#[cfg(test)]
mod tests;
