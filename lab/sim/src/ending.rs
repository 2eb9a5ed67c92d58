//! After the faults: the cluster must heal, take writes, give every chunk back, and pass an audit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_check::{self as check, Audit, DiskCopy, Outcome};
use chunkcast_client::Error;
use chunkcast_client::core::{Answer, Call};
use chunkcast_wire::{ChunkId, ClusterStatus, MAX_PAGE_RECORDS, Reply, Request, ServerId};
use chunkcast_workload::{self as lab, FaultKind, Host, Payload, READ_TIMEOUT};
use rand::Rng;

use crate::client::retire_call;
use crate::process::Program;
use crate::world::World;

const HEAL_WITHIN: Duration = Duration::from_secs(120);
/// A server rests for a minute between walks, and walks a simulated disk in a few seconds.
const ROUTINE_SCRUB_WITHIN: Duration = Duration::from_secs(70);
const ANSWER_WITHIN: Duration = Duration::from_secs(10);
const OPERATOR_WAITS: Duration = Duration::from_secs(10);
/// A server's minute, less what its clock may be fast.
const DISK_GIVEN_UP_AFTER: lab::Nanos = 59 * lab::SECOND;
const LOOK_EVERY: Duration = Duration::from_millis(100);
const AWAIT_EVERY: Duration = Duration::from_micros(500);
const MAX_OPEN_READS: usize = 64;
const LAST_WRITE_BYTES: u32 = 20_000;

impl World {
    /// Every fault must have been undone, and the history must have the loads' operations.
    pub fn conclude(&mut self) {
        self.restart_servers_whose_disks_hung();
        self.finish_upgrade();
        self.history.healed_ns = Some(self.elapsed());
        if self.workload.disk_bytes().is_some() {
            self.make_room();
        }
        self.await_healing();
        // Rot lies still until something reads it, and on a real disk the routine scrub takes days.
        let rot = self.history.faults.iter().filter(|fault| fault.kind == FaultKind::BitRot);
        let rotten: BTreeSet<Host> = rot.flat_map(|fault| fault.targets.clone()).collect();
        if self.hazards.routine_scrub && !rotten.is_empty() {
            self.run_to(self.now + ROUTINE_SCRUB_WITHIN);
        }
        let ordered = rotten.into_iter().filter(|_| !self.hazards.routine_scrub);
        for server in ordered.filter_map(Host::server).map(ServerId).collect::<Vec<_>>() {
            let scrub = Call::AskServer(server, Request::Scrub);
            if let Err(why) = self.call(Host::Conductor, scrub, HEAL_WITHIN) {
                self.complain(&server.to_string(), format!("does not scrub: {why}"));
            }
        }
        (0..self.workload.writers.count).for_each(|writer| self.write_once(Host::Writer(writer)));
        self.await_healing();
        self.read_back();
        self.check_followers();
        self.await_healing();
        match self.audit() {
            Ok(audit) => {
                self.check_racks(&audit);
                self.history.audit = Some(audit);
            }
            Err(why) => self.complain("audit", why),
        }
    }

    /// Judged by the records and the workload, whatever the leader has counted.
    fn check_racks(&mut self, audit: &Audit) {
        let racks = usize::from(self.workload.cluster.racks).min(chunkcast_wire::REPLICAS);
        let good = audit.copies.iter().filter(|copy| copy.good);
        let surviving = BTreeSet::from_iter(good.map(|copy| &copy.id));
        for record in audit.records.iter().filter(|record| surviving.contains(&record.id)) {
            let holders = &record.placement.holders;
            if BTreeSet::from_iter(holders.iter().map(|&it| self.workload.rack_of(it))).len()
                < racks
            {
                self.complain(&record.id, format!("stays in too few racks, on {holders:?}"));
            }
        }
    }

    /// A server gives up a disk that hangs for a minute, and tries it again only at its next start.
    /// Until then the copies on that disk can be neither used nor freed.
    fn restart_servers_whose_disks_hung(&mut self) {
        for number in 0..self.machines.len() as u16 {
            let hangs = &self.machine(number).ailments.hangs;
            if hangs.iter().any(|hang| hang.end - hang.start >= DISK_GIVEN_UP_AFTER) {
                self.restart(number);
                self.run_to(self.now + OPERATOR_WAITS);
            }
        }
    }

    /// A cluster that may be full can neither heal nor take writes. It must still give every chunk
    /// back, and let every run be retired.
    fn make_room(&mut self) {
        self.run_to(self.now + OPERATOR_WAITS);
        self.read_back();
        self.check_followers();
        let puts = self.history.ops.iter().filter(|op| matches!(op.call, check::Call::Put(_)));
        let prefixes = puts.filter_map(|op| Some(op.id[..=op.id.rfind('/')?].to_owned()));
        for prefix in prefixes.collect::<BTreeSet<_>>() {
            let invoked = self.now;
            let result = self.call(Host::Conductor, retire_call(&prefix), ANSWER_WITHIN);
            let outcome = match result {
                Err(why) => Outcome::Failed(format!("cannot be retired after healing: {why}")),
                answer => self.outcome_of_retiring(answer),
            };
            self.record(Host::Conductor, &prefix, check::Call::Retire, invoked..self.now, outcome);
        }
    }

    /// Runs the world until the call has ended.
    fn call(&mut self, host: Host, call: Call, timeout: Duration) -> Result<Answer, Error> {
        let token = self.start_inspection(host, call, timeout);
        let ended = |world: &mut World| world.client(host).answers.contains_key(&token);
        self.run_until(AWAIT_EVERY, timeout + ANSWER_WITHIN, ended);
        self.client(host).answers.remove(&token).map_or(Err(Error::Stopped), |(_, result)| result)
    }

    pub fn status(&mut self) -> Result<ClusterStatus, String> {
        match self.call(Host::Conductor, Call::AskVoter(Request::Status), ANSWER_WITHIN) {
            Ok(Answer::Reply(Reply::Status(status))) => Ok(*status),
            other => Err(format!("status answers {other:?}")),
        }
    }

    /// What is still amiss, if anything.
    pub fn health(&mut self) -> Result<(), String> {
        let unsettled = |number: &usize| {
            let process = self.machines[*number].server.and_then(|pid| self.process(pid));
            !matches!(process.map(|it| &it.program), Some(Program::Server(it)) if it.core.is_settled())
        };
        if let Some(number) = (0..self.machines.len()).find(unsettled) {
            return Err(format!("server:{number} has not settled"));
        }
        if let Some((host, _)) = self.clients.iter().find(|(_, it)| it.has_open_writes()) {
            return Err(format!("{host} is still writing"));
        }
        if let Some((server, _)) = self.drains_amiss().first() {
            return Err(format!("{server} is still draining"));
        }
        let ClusterStatus { leader, seats, servers, pending_claims, healing, .. } =
            self.status()?;
        let up = servers.iter().filter(|server| server.up && !server.member.fenced).count();
        let voters = self.voters().map(|(number, core)| (ServerId(number), core.seat()));
        let voters: BTreeSet<_> = voters.collect();
        let seated =
            seats.iter().filter(|it| it.joining.is_none() && voters.contains(&(it.server, it.id)));
        let wanted = crate::machine::founding_seats(&self.workload);
        if leader.is_none() || seated.count() < wanted {
            Err(format!("the leader is {leader:?}, of {seats:?}, while these run: {voters:?}"))
        } else if up < self.machines.len() {
            Err(format!("only {up} servers are up"))
        } else if pending_claims > 0 || !healing.surveyed || healing.short[1..] != [0, 0] {
            Err(format!("{pending_claims} claims are pending, and {healing:?}"))
        } else if !healing.balance.is_at_rest() {
            Err(format!("copies are still to be moved: {:?}", healing.balance))
        } else if healing.short[0] == 0 && self.servers_keep_damaged_copies() {
            Err("damaged copies are kept, although every chunk is whole".into())
        } else {
            Ok(())
        }
    }

    fn servers_keep_damaged_copies(&self) -> bool {
        let processes = self.machines.iter().filter_map(|machine| self.process(machine.server?));
        processes
            .map(|process| &process.program)
            .any(|program| matches!(program, Program::Server(it) if it.core.damaged_copies() > 0))
    }

    /// Chunks with no copy left cannot heal. The checker says whether faults excuse them.
    fn await_healing(&mut self) {
        let mut health = Ok(());
        self.run_until(LOOK_EVERY, HEAL_WITHIN, |world| {
            health = world.health();
            health.is_ok()
        });
        if let Err(why) = health {
            self.complain("healing", format!("not over after {HEAL_WITHIN:?}: {why}"));
        }
    }

    fn write_once(&mut self, host: Host) {
        let id = ChunkId::new(&format!("after/{host}")).expect("a short, plain ID");
        let payload = Payload { key: self.rng.random(), size: LAST_WRITE_BYTES };
        let (chunk, bytes) = self.make_chunk(id.clone(), &payload);
        let (invoked, content) = (self.now, lab::content(&chunk));
        let result = self.call(host, Call::Put { chunk, bytes }, ANSWER_WITHIN);
        let outcome = match result {
            Err(why) => Outcome::Failed(format!("{host} cannot write after healing: {why}")),
            placed => self.outcome(placed),
        };
        // Recorded as the conductor's, so that it is checked but is not one of the load's frames.
        self.record(
            Host::Conductor,
            id.as_str(),
            check::Call::Put(content),
            invoked..self.now,
            outcome,
        );
    }

    fn read_back(&mut self) {
        // A read that is still open may yet add to what was promised.
        let is_quiet = |world: &mut World| !world.clients.values().any(|it| it.is_prying());
        self.run_until(AWAIT_EVERY, READ_TIMEOUT + ANSWER_WITHIN, is_quiet);
        let ids = self.history.promised_ids().into_iter().filter_map(|id| ChunkId::new(id).ok());
        let (frames, ids): (Vec<_>, _) = ids.partition(|id| check::frame_of(id.as_str()).is_some());
        self.read_frames_back(frames);
        let mut ids = ids.into_iter();
        let mut open = BTreeMap::new();
        loop {
            for id in ids.by_ref().take(MAX_OPEN_READS - open.len()) {
                let token =
                    self.start_inspection(Host::Conductor, Call::Get(id.clone()), READ_TIMEOUT);
                open.insert(token, (id, self.now));
            }
            let answered = |world: &mut World| !world.client(Host::Conductor).answers.is_empty();
            if open.is_empty()
                || !self.run_until(AWAIT_EVERY, READ_TIMEOUT + ANSWER_WITHIN, answered)
            {
                return;
            }
            for (token, (ended, result)) in
                std::mem::take(&mut self.client(Host::Conductor).answers)
            {
                if let Some((id, invoked)) = open.remove(&token) {
                    let outcome = self.outcome(result);
                    self.record(
                        Host::Conductor,
                        id.as_str(),
                        check::Call::Get,
                        invoked..ended,
                        outcome,
                    );
                }
            }
        }
    }

    fn audit(&mut self) -> Result<Audit, String> {
        let mut audit = Audit::default();
        let mut after = None;
        loop {
            let list = Request::List { prefix: String::new(), after, limit: MAX_PAGE_RECORDS };
            let page = self.call(Host::Conductor, Call::AskVoter(list), ANSWER_WITHIN);
            let Ok(Answer::Reply(Reply::Listed { records, more })) = page else {
                return Err(format!("listing answers {page:?}"));
            };
            audit.records.extend(records.iter().map(lab::record));
            after = records.last().map(|record| record.chunk.id.clone());
            if !more {
                break;
            }
        }
        for (server, machine) in (0..).zip(&self.machines) {
            audit.servers.push(server);
            for disk in &machine.chunks {
                audit.copies.extend(disk.audit()?.into_iter().map(|(chunk, good)| DiskCopy {
                    server,
                    id: chunk.id.to_string(),
                    content: lab::content(&chunk),
                    good,
                }));
            }
        }
        Ok(audit)
    }
}
