//! The operator, who runs `recover` and may be wrong about which servers are gone.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use chunkcast_admin::recovery::{Effect, Failure, Loss, Means, Plan, Progress, Recovery, Silence};
use chunkcast_client::core::{Answer, Call};
use chunkcast_wire::{
    Digest, Reply, Request, Role, ServerId, SimulatedAdmin, SimulatedKey, Time, Trust,
};
use chunkcast_workload::Host;
use rand::Rng;

use super::calls::{Asked, Calls, TIMEOUT};
use super::judge::{Cause, Excuse, Fact, Log, Told};
use super::{FIRST_SEED_WITH_UPKEEP, NEAR, Story, one_of};
use crate::machine::{CLUSTER, seed_map};

/// The operator kills a `recover` that takes longer.
const PATIENCE: Duration = Duration::from_secs(90);

/// One run of `recover`.
pub struct Attempt {
    core: Recovery,
    wake_at: Time,
    /// The core's token for each of the client's.
    asks: BTreeMap<u64, u64>,
    orders: Orders,
    first_log: Log,
    /// The operator has agreed to replace the log, or to give servers up.
    is_confirmed: bool,
    /// The runs of which only lost disks have had copies at some moment.
    wholly_lost: BTreeSet<String>,
    /// What is named as lost although it has contents.
    unemptied: Vec<Loss>,
}

/// What the operator types.
#[derive(Clone, Debug, Default)]
pub struct Orders {
    pub lost: Vec<Loss>,
    pub has_authority: bool,
    pub force: bool,
    pub adopt: Vec<String>,
    pub reopen: Vec<String>,
}

impl Story {
    pub(super) fn start_recovering(&mut self) {
        let orders = self.draw_orders();
        self.start_attempt(orders);
        let pause = one_of(&mut self.dice, &[2, 10, 50, 200, 600, 3000]);
        self.wait(Duration::from_millis(pause));
        if self.dice.random() {
            self.abandon_attempt();
        }
    }

    /// If the plain command fails, the operator may fetch the authority's key.
    pub(super) fn recover(&mut self) -> bool {
        let orders = self.draw_orders();
        let may_force = !orders.lost.is_empty() && self.dice.random_bool(0.7);
        self.run_recover(orders.clone())
            || may_force && self.run_recover(Orders { has_authority: true, ..orders })
    }

    fn draw_orders(&mut self) -> Orders {
        self.empty_barred_servers();
        let lost = if self.dice.random_bool(0.8) { self.absent_disks() } else { Vec::new() };
        Orders { lost, force: self.dice.random_bool(0.2), ..Orders::default() }
    }

    /// The operator first looks at what is there, as the command's report does.
    pub(super) fn decide(&mut self, prefix: String) {
        self.look_up_all();
        let prefix = vec![prefix];
        let orders = Orders { force: false, ..self.draw_orders() };
        let closes = self.dice.random();
        self.run_recover(match closes {
            true => Orders { adopt: prefix, ..orders },
            false => Orders { reopen: prefix, ..orders },
        });
    }

    pub(super) fn look_up_all(&mut self) {
        self.calls.ids().for_each(|id| self.ask(NEAR, Asked::Locate(id)));
        self.wait_until(2 * TIMEOUT, |story| story.calls.are_answered());
    }

    /// Nobody may recover them as a second cluster.
    pub(super) fn empty_barred_servers(&mut self) {
        self.abandon_attempt();
        for Loss { server, disk } in std::mem::take(&mut self.barred) {
            self.empty(server.0, |own| disk.is_none_or(|it| usize::from(it) == own));
        }
    }

    /// The servers that do not answer, and the disks that run empty.
    pub(super) fn absent_disks(&mut self) -> Vec<Loss> {
        let mut absent = Vec::new();
        for (number, machine) in (0..).zip(&self.world.machines) {
            let server = ServerId(number);
            let empty = (0..).zip(&machine.chunks).filter(|(_, disk)| disk.was_never_admitted());
            let empty = Vec::from_iter(empty.map(|(disk, _)| Loss { server, disk: Some(disk) }));
            match !machine.up || self.cut.contains(&number) || empty.len() == machine.chunks.len() {
                true => absent.push(Loss { server, disk: None }),
                false => absent.extend(empty),
            }
        }
        absent
    }

    /// Returns whether the command has come to its report. If it calls disks of running servers empty,
    /// the operator names those too.
    pub(super) fn run_recover(&mut self, mut orders: Orders) -> bool {
        if self.run_once(orders.clone()) {
            return true;
        }
        let Err(Failure::Absent { disks, .. }) = &self.last_attempt else { return false };
        let emptied = disks.iter().map(|&(server, disk)| Loss { server, disk: Some(disk) });
        orders.lost.extend(emptied);
        !disks.is_empty() && self.run_once(orders)
    }

    fn run_once(&mut self, orders: Orders) -> bool {
        self.start_attempt(orders);
        let began = self.world.now;
        while self.attempt.is_some() && self.world.now - began < PATIENCE {
            if self.dice.random_bool(0.3) && self.world.now - began < 4 * TIMEOUT {
                self.start_work();
            }
            self.wait_until(TIMEOUT / 8, |story| story.attempt.is_none());
        }
        self.abandon_attempt();
        self.last_attempt.is_ok()
    }

    fn start_attempt(&mut self, mut orders: Orders) {
        self.abandon_attempt();
        // No operator gives up the last disk for ever.
        let is_named = |own: Loss| {
            orders
                .lost
                .iter()
                .any(|it| it.server == own.server && it.disk.is_none_or(|it| Some(it) == own.disk))
        };
        let numbers = 0..=self.world.hazards.extra_disks;
        let disks_of = |server| numbers.clone().map(move |it| Loss { server, disk: Some(it) });
        let mut disks = self.servers().map(ServerId).flat_map(disks_of);
        orders.has_authority &= disks.any(|it| !is_named(it) && self.has_contents(it));
        let Orders { lost, has_authority, force, adopt, reopen } = orders.clone();
        let named = Vec::from_iter(lost.iter().map(Loss::to_string)).join(",");
        self.say(format_args!(
            "recover --lost {named} --adopt {adopt:?} --reopen {reopen:?} (force: {force}, authority: {has_authority})"
        ));
        let plan = Plan { lost, force, adopt, reopen, timeout: TIMEOUT, ..Plan::default() };
        let mut file = self.world.workload.clone();
        if self.lists_added_servers {
            file.cluster.servers = self.world.machines.len() as u16;
        }
        let seed = seed_map(&file);
        let founders = Vec::from_iter(seed.seats.iter().map(|seat| seat.server));
        let means = Means {
            trust: Trust::new(
                SimulatedAdmin.verifier(CLUSTER).with_first_founders(&founders),
                &seed,
            ),
            seed,
            keyed: self.servers().map(ServerId).collect(),
            signer: Rc::new(SimulatedKey(CLUSTER, Role::Admin)),
            authority: has_authority
                .then(|| Rc::new(|it: &[u8]| SimulatedAdmin.sign_as_authority(it)) as _),
            random: self.dice.random(),
        };
        self.attempt = Some(Attempt {
            core: Recovery::new(plan, means),
            wake_at: Time::ZERO,
            asks: BTreeMap::new(),
            is_confirmed: false,
            first_log: self.oldest_live_log(),
            wholly_lost: self.runs_only_on(&orders.lost),
            unemptied: orders.lost.iter().copied().filter(|&it| self.has_contents(it)).collect(),
            orders,
        });
    }

    pub(super) fn pursue_attempt(&mut self) {
        let Some(mut attempt) = self.attempt.take() else { return };
        let (now, answers) = (self.world.now, &mut self.world.client(Host::Conductor).answers);
        for (own, token) in attempt.asks.clone() {
            let Some((_, result)) = answers.remove(&own) else { continue };
            attempt.asks.remove(&own);
            attempt.wake_at = now;
            attempt.core.on_answer(
                token,
                match result {
                    Ok(Answer::Reply(reply)) => Ok(reply),
                    _ => Err(Silence::Unanswered),
                },
            );
        }
        let mut effects = Vec::new();
        if now >= attempt.wake_at {
            match attempt.core.poll(now, &mut effects) {
                Progress::WakeAt(at) => attempt.wake_at = at,
                Progress::Done(result) => {
                    let log = result.map(|it| self.log_of(it.status.custody.founding));
                    return self.end_attempt(attempt, log);
                }
            }
        }
        for effect in effects {
            let (token, answer) = match effect {
                // A real server's guard answers this. No simulated key is ever revoked.
                Effect::Ask { token, request: Request::StandingOrders, .. } => {
                    let (dismissals, void_quotas) = Default::default();
                    (token, Reply::StandingOrders { dismissals, void_quotas })
                }
                Effect::Ask { token, server, addr, request, within } => {
                    let call = Call::AskServerAt(server, addr, request);
                    let own = self.world.start_inspection(Host::Conductor, call, within);
                    attempt.asks.insert(own, token);
                    continue;
                }
                Effect::Note(note) => {
                    self.say(format_args!("recover says: {note}"));
                    // It has come back in another place, or with another index.
                    if let Some((server, _)) = note.split_once(" has a disk that is lost for ever")
                        && self.world.workload.seed >= FIRST_SEED_WITH_UPKEEP
                    {
                        self.barred.extend(server.parse::<Loss>());
                    }
                    continue;
                }
                // A firewall refuses connections in a silent server's name, so a cut passes for a stop.
                Effect::Knock { token, .. } => (token, Reply::Done),
                Effect::Confirm { token, .. } => {
                    attempt.is_confirmed = true;
                    (token, Reply::Done)
                }
            };
            attempt.core.on_answer(token, Ok(answer));
            attempt.wake_at = now;
        }
        self.attempt = Some(attempt);
    }

    pub(super) fn abandon_attempt(&mut self) {
        if let Some(attempt) = self.attempt.take() {
            self.end_attempt(attempt, Err(Failure::Unavailable("it was killed".into())));
            self.restart_client(Host::Conductor);
        }
    }

    /// Records what the operator's words may have cost.
    fn end_attempt(&mut self, attempt: Attempt, result: Result<Log, Failure>) {
        self.say(format_args!("recover ends: {:?}", result.as_ref().map_err(Failure::to_string)));
        let Attempt { orders, first_log, mut wholly_lost, unemptied, is_confirmed, .. } = attempt;
        let is_forced = orders.has_authority && is_confirmed;
        let logs = result.as_ref().map_or(first_log..=self.world.successors.len(), |&it| it..=it);
        let mut excuses = Vec::new();
        wholly_lost.extend(self.runs_only_on(&orders.lost));
        // An order that has survived is a record of its run.
        if !is_forced && self.record.excuses.iter().all(|it| it.cause != Cause::LostOrders) {
            let is_done = |it: &&Told| matches!(it.fact, Fact::Done(_)) && it.log < *logs.start();
            let done = Vec::from_iter(self.record.told.iter().filter(is_done));
            wholly_lost.retain(|run| !done.iter().any(|it| it.name.starts_with(run)));
        }
        excuses.extend(wholly_lost.into_iter().map(|run| (Cause::WhollyLost, run)));
        let decided = [orders.adopt, orders.reopen].concat();
        excuses.extend(decided.into_iter().map(|it| (Cause::Decision, it)));
        let absent = orders.lost.iter().map(|it| it.server.0).chain(self.gone_back.iter().copied());
        let founders = usize::from(self.world.workload.cluster.servers);
        let may_be_half = 2 * BTreeSet::from_iter(absent).len() >= founders;
        if may_be_half && (is_forced || !orders.lost.is_empty() && !self.gone_back.is_empty()) {
            excuses.push((Cause::LostOrders, String::new()));
        }
        if is_forced {
            self.record.forced.extend(logs.clone());
            self.barred.extend(unemptied);
        }
        let excuses =
            excuses.into_iter().map(|(cause, prefix)| Excuse { cause, prefix, logs: logs.clone() });
        self.record.excuses.extend(excuses);
        self.is_restoring &= result.is_err();
        self.last_attempt = result.map(drop);
    }

    /// The oldest successor that a `recover` may now carry on with, or else the next.
    fn oldest_live_log(&self) -> Log {
        let logs = self.world.voters().map(|(_, it)| self.log_of(it.state_machine().founding()));
        logs.filter(|&it| it > 0).min().unwrap_or(self.world.successors.len() + 1)
    }

    pub(super) fn has_contents(&self, Loss { server, disk }: Loss) -> bool {
        let mut disks = (0..).zip(&self.world.machines[usize::from(server.0)].chunks);
        disks.any(|(number, it)| disk.is_none_or(|own| own == number) && !it.was_never_admitted())
    }

    /// The chunks of which some disk that is not lost has a copy.
    fn chunks_beside(&self, lost: &[Loss]) -> BTreeSet<(String, Digest)> {
        let mut chunks = BTreeSet::new();
        for (server, machine) in (0..).map(ServerId).zip(&self.world.machines) {
            for (number, disk) in (0..).zip(&machine.chunks) {
                if !lost
                    .iter()
                    .any(|it| it.server == server && it.disk.is_none_or(|own| own == number))
                {
                    chunks.extend(
                        disk.copies().iter().map(|it| (it.chunk.id.to_string(), it.chunk.digest)),
                    );
                }
            }
        }
        chunks
    }

    /// The runs of which no other disks have a copy. What was declared lost before stays so.
    fn runs_only_on(&self, lost: &[Loss]) -> BTreeSet<String> {
        let was_lost =
            |run: &str| self.record.excuses_of(run).any(|it| it.cause == Cause::WhollyLost);
        let mut runs =
            BTreeSet::from_iter(Calls::runs().filter(|it| !lost.is_empty() || was_lost(it)));
        if !runs.is_empty() {
            let kept = self.chunks_beside(lost);
            runs.retain(|run| !kept.iter().any(|(id, _)| id.starts_with(run)));
        }
        runs
    }
}
