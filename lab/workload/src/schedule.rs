//! When each fault begins and ends, whom it hits, and the record of that.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_check::Fault;
use chunkcast_wire::REPLICAS;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::{FaultKind, FaultSpec, Host, MILLISECOND, Nanos, SECOND, Target, Targets, Workload};
use crate::{mix, nanos};

/// How long a fault aimed at the leader waits before it looks for one again.
const LEADER_RETRY: Nanos = 50 * MILLISECOND;
/// Beyond `repair_after_s`, how long destroyed copies are taken to be missing.
const HEALING: Nanos = 10 * SECOND;

/// Who leads and who has a seat, at the moment when a fault fires.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    pub leader: Option<u16>,
    pub voters: Vec<u16>,
    /// Those of `voters` that are still joining.
    pub learners: Vec<u16>,
}

/// A fault to apply or to undo.
#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// The same for a fault and for its undoing.
    pub number: usize,
    pub apply: bool,
    pub kind: FaultKind,
    /// An undoing leaves out hosts that another fault still holds in the same way, unless it ends
    /// a partition. For `add_servers`, these are the new servers.
    pub targets: Vec<Host>,
    pub for_ns: Option<Nanos>,
    pub factor: f64,
    pub one_way: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    /// Comes first, so that a fault that repeats without a pause ends before it begins again.
    Undo {
        number: usize,
    },
    Apply {
        spec: usize,
        firing: u64,
    },
}

/// The faults of one run. Take each [`Step`], carry it out, and say when it is [`done`](Self::done).
#[derive(Debug)]
pub struct Schedule {
    workload: Workload,
    rng: SmallRng,
    servers: u16,
    events: BTreeSet<(Nanos, Event)>,
    in_force: BTreeMap<usize, Step>,
    faults: Vec<Fault>,
}

impl Schedule {
    pub fn new(workload: &Workload) -> Schedule {
        let mut events = BTreeSet::new();
        for (spec, fault) in workload.faults.iter().enumerate() {
            let firings = (0..).zip(workload.firing_times(fault));
            events.extend(firings.map(|(firing, at)| (at, Event::Apply { spec, firing })));
        }
        Schedule {
            workload: workload.clone(),
            rng: SmallRng::seed_from_u64(mix(&[workload.seed])),
            servers: workload.cluster.servers,
            events,
            in_force: BTreeMap::new(),
            faults: Vec::new(),
        }
    }

    pub fn next_at(&self) -> Option<Nanos> {
        self.events.first().map(|&(at, _)| at)
    }

    /// A step that is due. Call this just before carrying it out.
    pub fn next(&mut self, now: Nanos, membership: &Membership) -> Option<Step> {
        while self.next_at()? <= now {
            let (_, event) = self.events.pop_first()?;
            let spec = match event {
                Event::Undo { number } => return self.undo(now, number),
                Event::Apply { spec, .. } => self.workload.faults[spec].clone(),
            };
            if membership.leader.is_some() || !spec.target.0.contains(&Target::Leader) {
                return Some(self.apply(now, &spec, membership));
            }
            if now + LEADER_RETRY < self.workload.drain_end_ns() {
                self.events.insert((now + LEADER_RETRY, event));
            }
        }
        None
    }

    pub fn done(&mut self, now: Nanos, step: &Step) {
        let fault = &mut self.faults[step.number];
        let began = fault.end_ns.filter(|_| !step.apply).unwrap_or(fault.start_ns);
        fault.slack_ns = fault.slack_ns.max(now.saturating_sub(began));
    }

    /// Ends the schedule, with the steps that undo every fault still in force.
    pub fn heal(&mut self, now: Nanos) -> Vec<Step> {
        self.events.clear();
        let numbers: Vec<usize> = self.in_force.keys().copied().collect();
        numbers.into_iter().filter_map(|number| self.undo(now, number)).collect()
    }

    pub fn into_faults(self) -> Vec<Fault> {
        self.faults
    }

    fn apply(&mut self, now: Nanos, spec: &FaultSpec, membership: &Membership) -> Step {
        let FaultSpec { kind, factor, one_way, .. } = *spec;
        let targets: Vec<Host> = if kind == FaultKind::AddServers {
            self.servers += spec.count;
            (self.servers - spec.count..self.servers).map(Host::Server).collect()
        } else {
            let aim = Aim {
                servers: self.servers,
                racks: self.workload.cluster.racks,
                membership,
                stopped: self.servers_where(|fault| fault.kind.stops() && fault.end_ns.is_none()),
                harmed: kind.destroys().then(|| self.harmed(now)),
            };
            aim.resolve(&spec.target, &mut self.rng)
        };
        let (number, for_ns) = (self.faults.len(), spec.for_s.map(nanos));
        let lasts = !matches!(kind, FaultKind::AddServers | FaultKind::BitRot);
        self.faults.push(Fault {
            kind,
            targets: targets.clone(),
            start_ns: now,
            end_ns: (!lasts).then_some(now),
            slack_ns: 0,
            one_way,
            voters: membership.voters.clone(),
            learners: membership.learners.clone(),
            drained: Vec::new(),
            hung: Vec::new(),
            silences: Vec::new(),
            failing: Vec::new(),
        });
        let step = Step { number, apply: true, kind, targets, for_ns, factor, one_way };
        if lasts {
            self.in_force.insert(number, step.clone());
            self.events.extend(for_ns.map(|span| (now + span, Event::Undo { number })));
        }
        step
    }

    fn undo(&mut self, now: Nanos, number: usize) -> Option<Step> {
        let mut step = Step { apply: false, ..self.in_force.remove(&number)? };
        self.faults[number].end_ns = Some(now);
        for other in self.in_force.values().filter(|_| step.kind != FaultKind::Partition) {
            if other.kind == step.kind || other.kind.stops() && step.kind.stops() {
                step.targets.retain(|host| !other.targets.contains(host));
            }
        }
        Some(step)
    }

    /// Servers that may still be missing copies. Rot stays until a read or the scrubber finds it.
    fn harmed(&self, now: Nanos) -> BTreeSet<u16> {
        let healing = nanos(self.workload.cluster.repair_after_s) + HEALING;
        self.servers_where(|fault| match fault.kind {
            FaultKind::BitRot => true,
            kind => kind.destroys() && fault.end_ns.is_none_or(|end| now < end + healing),
        })
    }

    fn servers_where(&self, matters: impl Fn(&Fault) -> bool) -> BTreeSet<u16> {
        let faults = self.faults.iter().filter(|fault| matters(fault));
        faults.flat_map(|fault| &fault.targets).filter_map(|host| host.server()).collect()
    }
}

/// Whom `targets` means in a cluster of so many servers and racks, for a fault applied by hand.
pub fn resolve(
    targets: &Targets,
    servers: u16,
    racks: u16,
    membership: &Membership,
    seed: u64,
) -> Vec<Host> {
    let aim = Aim { servers, racks, membership, stopped: BTreeSet::new(), harmed: None };
    aim.resolve(targets, &mut SmallRng::seed_from_u64(seed))
}

struct Aim<'a> {
    servers: u16,
    racks: u16,
    membership: &'a Membership,
    /// Drawn last, as a fault does little to a server that is down already.
    stopped: BTreeSet<u16>,
    /// For a fault that destroys copies: the servers that have lost some. Draws keep these fewer
    /// than a chunk has holders, so they never destroy a last copy.
    harmed: Option<BTreeSet<u16>>,
}

impl Aim<'_> {
    fn resolve(mut self, targets: &Targets, rng: &mut SmallRng) -> Vec<Host> {
        let mut hosts = BTreeSet::new();
        let mut draws = Vec::new();
        let (all, leader) = (0..self.servers, self.membership.leader);
        for &target in &targets.0 {
            match target {
                Target::Host(Host::Server(number)) if number >= self.servers => {}
                Target::Host(host) => hosts.extend([host]),
                Target::Leader => hosts.extend(leader.map(Host::Server)),
                Target::All => hosts.extend(all.clone().map(Host::Server)),
                Target::Rack(rack) => {
                    hosts
                        .extend(all.clone().filter(|at| at % self.racks == rack).map(Host::Server));
                }
                Target::Random(count) => draws.push((count, all.clone().collect())),
                Target::Voters(count) => draws.push((count, self.membership.voters.clone())),
                Target::NonLeaders(count) => {
                    draws.push((count, all.clone().filter(|&at| Some(at) != leader).collect()));
                }
            }
        }
        if let Some(harmed) = &mut self.harmed {
            harmed.extend(hosts.iter().filter_map(|host| host.server()));
        }
        for (count, mut pool) in draws {
            pool.retain(|&server| !hosts.contains(&Host::Server(server)));
            pool.shuffle(rng);
            pool.sort_by_key(|server| self.stopped.contains(server));
            let drawn = pool.into_iter().filter(|&server| self.admit(server));
            hosts.extend(drawn.take(count.into()).map(Host::Server));
        }
        hosts.into_iter().collect()
    }

    fn admit(&mut self, server: u16) -> bool {
        self.harmed.as_mut().is_none_or(|harmed| {
            harmed.contains(&server) || harmed.len() < REPLICAS - 1 && harmed.insert(server)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn schedule(faults: &str) -> Schedule {
        let text = "duration_s = 10\ncluster.servers = 12\nwriters.count = 1\n";
        Schedule::new(&Workload::parse(&format!("{text}fault = [{faults}]"), &[]).unwrap())
    }

    fn steps(mut schedule: Schedule) -> Vec<(Nanos, bool, Vec<Host>)> {
        let membership =
            Membership { leader: Some(1), voters: vec![0, 1, 2, 3, 4], ..Membership::default() };
        let mut steps = Vec::new();
        while let Some(now) = schedule.next_at() {
            let step = schedule.next(now, &membership).unwrap();
            steps.push((now / SECOND, step.apply, step.targets));
        }
        steps
    }

    #[test]
    fn a_repeating_fault_draws_anew_and_the_same_for_one_seed() {
        let fault = r#"{at_s = 1, for_s = 1, every_s = 3, target = "leader,rack:5,voters:2"}"#;
        let all = steps(schedule(fault));
        assert_eq!(all.iter().map(|step| step.0).collect::<Vec<_>>(), [1, 2, 4, 5, 7, 8]);
        let named = [1, 5, 11].map(Host::Server);
        assert!(
            all.iter().all(|(_, _, hit)| hit.len() == 5 && named.iter().all(|at| hit.contains(at)))
        );
        assert!(all.iter().any(|step| step.2 != all[0].2));
        assert_eq!(all, steps(schedule(fault)));
    }

    #[test]
    fn a_server_starts_again_only_when_no_fault_holds_it() {
        let faults = r#"{at_s = 1, for_s = 2, target = "server:3,server:4"},
            {at_s = 2, for_s = 3, kind = "wipe", target = "server:3"}"#;
        let undone = &steps(schedule(faults))[2..];
        assert_eq!(undone, [(3, false, vec![Host::Server(4)]), (5, false, vec![Host::Server(3)])]);
    }

    #[test]
    fn draws_never_harm_three_servers_at_once() {
        let faults = r#"{at_s = 0, for_s = 0.5, every_s = 1, kind = "wipe", target = "random:3"},
            {kind = "bit_rot", target = "random:1"}"#;
        let hit: BTreeSet<Host> =
            steps(schedule(faults)).into_iter().flat_map(|step| step.2).collect();
        assert_eq!(hit.len(), 2);
    }

    #[test]
    fn a_fault_at_the_leader_waits_for_one_and_healing_undoes_it() {
        let mut schedule = schedule(r#"{at_s = 1, target = "leader"}"#);
        assert_eq!(schedule.next(SECOND, &Membership::default()), None);
        let membership = Membership { leader: Some(2), voters: vec![], ..Membership::default() };
        let step = schedule.next(2 * SECOND, &membership).unwrap();
        schedule.done(2 * SECOND + 7, &step);
        assert_eq!(schedule.heal(9 * SECOND)[0].targets, [Host::Server(2)]);
        let Fault { start_ns, end_ns, slack_ns, .. } = schedule.into_faults()[0];
        assert_eq!((start_ns, end_ns, slack_ns), (2 * SECOND, Some(9 * SECOND), 7));
    }
}
