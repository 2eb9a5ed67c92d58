//! Applies a workload's faults on time, and watches for processes that end unasked.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use chunkcast_check::ROLLBACK_NS;
use chunkcast_client::Client;
use chunkcast_wire::ClusterStatus;
use chunkcast_workload::{
    FaultKind, Host, MILLISECOND, Membership, Nanos, SECOND, Schedule, Step, Target, Targets,
    Workload,
};

use super::clients::Clients;
use super::meter::Meter;
use super::{Journal, Progress};
use crate::{Clock, Cluster, Fault, interrupt, membership, status};

const TURN: Nanos = 50 * MILLISECOND;
/// With 600 servers a roll call takes milliseconds, so it is rare and never just before a fault.
const ROLL_CALL_EVERY: Nanos = SECOND;
const STATUS_EVERY: Duration = Duration::from_millis(200);

/// The latest word of the cluster's health, fetched aside so that no fault waits for it.
struct Lookout(Arc<Mutex<Option<ClusterStatus>>>);

impl Lookout {
    fn start(admin: Client) -> Lookout {
        let latest = Arc::new(Mutex::new(status(&admin)));
        let wanted = Arc::downgrade(&latest);
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(STATUS_EVERY);
                let fresh = status(&admin);
                let Some(latest) = wanted.upgrade() else { return };
                let Ok(mut latest) = latest.lock() else { return };
                match (fresh, latest.as_mut()) {
                    (None, Some(stale)) => stale.leader = None,
                    (fresh, _) => *latest = fresh,
                }
            }
        });
        Lookout(latest)
    }

    fn look<T>(&self, at: impl FnOnce(&ClusterStatus) -> T) -> Option<T> {
        self.0.lock().ok()?.as_ref().map(at)
    }
}

/// Copies of disks, made [`ROLLBACK_NS`] ahead of each rollback.
///
/// Whom a rollback hits is drawn only when it fires, so every server that it could hit is copied.
/// Copying costs time and pauses, so a rollback's `leader` is whoever leads when the copy is made.
struct Backups {
    /// When each rollback fires, and its aim.
    due: VecDeque<(Nanos, Targets)>,
    begun: u64,
    under_way: VecDeque<Backup>,
}

struct Backup {
    id: u64,
    fires_at: Nanos,
    leader: Option<u16>,
    copying: JoinHandle<Result<()>>,
}

impl Backups {
    fn new(workload: &Workload) -> Backups {
        let mut due = Vec::new();
        for spec in workload.faults.iter().filter(|spec| spec.kind == FaultKind::Rollback) {
            due.extend(workload.firing_times(spec).map(|at| (at, spec.target.clone())));
        }
        due.sort_by_key(|&(at, _)| at);
        Backups { due: due.into(), begun: 0, under_way: VecDeque::new() }
    }

    fn begin_due(&mut self, now: Nanos, cluster: &Cluster, membership: &Membership) {
        let is_due = |(at, aim): &mut (Nanos, Targets)| {
            *at <= now + ROLLBACK_NS
                && (membership.leader.is_some() || !aim.0.contains(&Target::Leader))
        };
        while let Some((fires_at, aim)) = self.due.pop_front_if(is_due) {
            let in_reach = |&server: &u16| {
                aim.0.iter().any(|&target| match target {
                    Target::Host(host) => host == Host::Server(server),
                    Target::Rack(rack) => cluster.plan.rack_of(server) == rack,
                    Target::Leader => membership.leader == Some(server),
                    Target::Voters(_) => membership.voters.contains(&server),
                    Target::All | Target::Random(_) | Target::NonLeaders(_) => true,
                })
            };
            let servers: Vec<u16> = cluster.servers().into_iter().filter(in_reach).collect();
            let (cluster, id) = (cluster.clone(), self.begun);
            let copying = std::thread::spawn(move || cluster.remember_disks(&servers, id));
            let leader = membership.leader.filter(|_| aim.0.contains(&Target::Leader));
            self.under_way.push_back(Backup { id, fires_at, leader, copying });
            self.begun += 1;
        }
    }

    /// The server that a rollback which is due takes for the leader.
    fn leader_due(&self, now: Nanos) -> Option<u16> {
        self.under_way.front().filter(|backup| backup.fires_at <= now)?.leader
    }

    /// The ID of the oldest copies that no rollback has used, once they are whole.
    fn take(&mut self) -> Result<u64> {
        let Some(Backup { id, copying, .. }) = self.under_way.pop_front() else {
            bail!("no disk was copied")
        };
        copying.join().map_err(|_| anyhow!("copying a disk panicked"))?.map(|()| id)
    }
}

pub struct Conductor {
    clock: Clock,
    drain_end: Nanos,
    schedule: Schedule,
    backups: Backups,
    lookout: Lookout,
}

impl Conductor {
    pub fn new(workload: &Workload, admin: &Client, clock: Clock) -> Conductor {
        Conductor {
            clock,
            drain_end: workload.drain_end_ns(),
            schedule: Schedule::new(workload),
            backups: Backups::new(workload),
            lookout: Lookout::start(admin.clone()),
        }
    }

    /// Returns when the load has drained, or its time is up.
    pub fn conduct(
        &mut self,
        cluster: &mut Cluster,
        clients: &Clients,
        meter: &mut Meter,
        journal: &mut Journal<'_>,
    ) -> Result<()> {
        let mut roll_call_at = 0;
        while self.clock.now() < self.drain_end && !clients.have_drained() {
            while let Some(step) = self.next_step(cluster) {
                let outcome = self.carry_out(&step, cluster, meter, journal);
                self.schedule.done(self.clock.now(), &step);
                (journal.tell)(Progress::Fault {
                    at: Duration::from_nanos(self.clock.now()),
                    step: &step,
                });
                journal.survive(outcome)?;
            }

            let now = self.clock.now();
            let wake = self.schedule.next_at().map_or(now + TURN, |at| at.min(now + TURN));
            if now >= roll_call_at && wake == now + TURN {
                roll_call_at = now + ROLL_CALL_EVERY;
                journal.casualties(&cluster.slots());
                if let Some(casualty) = clients.slots.iter().find_map(|it| it.take_casualty()) {
                    bail!("a part of the history is lost, as {casualty}");
                }
            }
            if wake == now + TURN {
                meter.sample_in_turn(cluster);
            }
            self.lookout.look(|status| meter.on_status(now, status));
            let (chunks, bytes) = self.lookout.look(|it| (it.chunks, it.bytes)).unwrap_or_default();
            (journal.tell)(Progress::Load { at: Duration::from_nanos(now), chunks, bytes });
            interrupt::sleep(self.clock.until(wake))?;
        }
        journal.casualties(&cluster.slots());
        Ok(())
    }

    fn next_step(&mut self, cluster: &Cluster) -> Option<Step> {
        let (now, mut membership) =
            (self.clock.now(), self.lookout.look(membership).unwrap_or_default());
        self.backups.begin_due(now, cluster, &membership);
        membership.leader = self.backups.leader_due(now).or(membership.leader);
        self.schedule.next(now, &membership)
    }

    fn carry_out(
        &mut self,
        step: &Step,
        cluster: &mut Cluster,
        meter: &mut Meter,
        journal: &mut Journal<'_>,
    ) -> Result<()> {
        let mut fault = fault_of(step);
        if step.kind.stops() {
            // After this, neither what they used nor an earlier crash of theirs could be told.
            journal.casualties(&cluster.slots_of(&fault.servers()));
            meter.sample(cluster, &fault.servers());
        }
        if !step.apply {
            return cluster.undo(&fault);
        }
        if step.kind == FaultKind::Rollback {
            fault.id = self.backups.take()?;
        }
        cluster.apply(&fault)
    }

    /// Undoes every fault that is still in force, and returns the record of them all.
    pub fn heal(mut self, cluster: &Cluster) -> Result<Vec<chunkcast_check::Fault>> {
        while !self.backups.under_way.is_empty() {
            self.backups.take()?;
        }
        cluster.start_fabric()?;
        for step in self.schedule.heal(self.clock.now()) {
            cluster.undo(&fault_of(&step))?;
            self.schedule.done(self.clock.now(), &step);
        }
        Ok(self.schedule.into_faults())
    }
}

fn fault_of(step: &Step) -> Fault {
    let &Step { number, kind, factor, one_way, for_ns, .. } = step;
    let lasts = for_ns.filter(|_| kind == FaultKind::BurstLoss).map(Duration::from_nanos);
    Fault { id: number as u64, kind, targets: step.targets.clone(), factor, one_way, lasts }
}
