//! A writer's or reader's host: a client core, the load that calls it, and the conductor's calls.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_check::{self as check, Content, KnownBad, Outcome, Unsynced};
use chunkcast_client::core::{Answer, Call, ClientConfig, ClientCore, Command, Finished};
use chunkcast_client::{Error, Port};
use chunkcast_transfer::{SenderConfig, SenderCounters};
use chunkcast_wire::{
    Addr, Chunk, ChunkId, Core, Digest, Founding, Grant, KeyId, Placement, Reply, Request,
    Retirable, Role, Run, ServerId, SimulatedAdmin, Time, codec,
};
use chunkcast_workload::{self as lab, Action, Host, Load, Payload, READ_TIMEOUT};
use rand::Rng;

use crate::costs::{Bill, Cost};
use crate::following::Follower;
use crate::hollow;
use crate::machine::{CLUSTER, seed_map};
use crate::network::Socket;
use crate::process::{Pid, Program, running};
use crate::series::SeriesHost;
use crate::world::World;

const CLIENTS: Ipv4Addr = Ipv4Addr::new(10, 128, 0, 0);
/// The conductor's tokens start here, far above any load's.
const FIRST_INSPECTION: u64 = 1 << 62;
/// Seeing what a power cut would leave means recovering a copy of the store. So with real stores,
/// only so many acknowledgements are looked into, spread evenly over the load.
const AUDITED_ACKS: f64 = 32.0;
const MAX_PRYINGS: usize = 8;

#[derive(Default)]
pub struct ClientHost {
    pub pid: Option<Pid>,
    pub paused: bool,
    pub load: Option<Load>,
    /// Of its last process.
    pub counters: SenderCounters,
    /// The answers to [`World::start_inspection`], and when they came.
    pub answers: BTreeMap<u64, (Time, Result<Answer, Error>)>,
    /// For each of those, the log that the client then followed.
    pub logs: BTreeMap<u64, Founding>,
    pub follower: Follower,
    pub series: SeriesHost,
    /// If a real `Client` makes all the calls of its process.
    pub port: Option<Port>,
    inspections: u64,
    puts: BTreeMap<u64, Chunk>,
    /// The tokens of the open orders to retire a run.
    retirements: BTreeSet<u64>,
    /// The open inspections of [`World::pry`], and when they began.
    pryings: BTreeMap<u64, (ChunkId, Time)>,
}

impl ClientHost {
    /// The load's last writes may be open for a second after its end.
    pub fn has_open_writes(&self) -> bool {
        !self.puts.is_empty() || self.series.is_writing()
    }

    pub fn is_prying(&self) -> bool {
        !self.pryings.is_empty()
    }
}

pub fn role_of(host: Host) -> Role {
    match host {
        Host::Writer(_) => Role::Writer,
        Host::Reader(_) => Role::Reader,
        _ => Role::Admin,
    }
}

pub fn retire_call(prefix: &str) -> Call {
    let run = Run::new(prefix).expect("a load names only valid runs");
    Call::AskVoter(Request::Retire(SimulatedAdmin.retire(CLUSTER, Retirable::Run(run))))
}

impl World {
    pub fn client(&mut self, host: Host) -> &mut ClientHost {
        self.clients.entry(host).or_default()
    }

    pub fn start_client(&mut self, host: Host) {
        let role = role_of(host);
        let sender = SenderConfig {
            transport: self.transport,
            mtu: self.workload.fabric.mtu.into(),
            rate_limit_bits: self.writer_bound_bits(),
            share_transfers: self.workload.writers.share_transfers,
            seed: self.rng.random(),
        };
        let (config, clock) =
            (ClientConfig { sender, may_write: role.may_write() }, self.new_clock());
        let seed = seed_map(&self.workload);
        let founders = Vec::from_iter(seed.seats.iter().map(|seat| seat.server));
        let verifier = SimulatedAdmin.verifier(CLUSTER).with_first_founders(&founders);
        let core = ClientCore::new(config, seed, clock.read(self.now)).with_verifier(verifier);
        self.client(host);
        let number = self.clients.range(..host).count() as u32;
        let ip = Ipv4Addr::from_bits(CLIENTS.to_bits() + number);
        let grant = self.workload.beamline_of(host).map(|beamline| Grant {
            key: KeyId::limited(&beamline.name, number + 1, role.may_write()),
            beamline: beamline.name.clone(),
            prefixes: Vec::new(),
            expires: None,
        });
        let socket = Socket {
            addr: Addr::new(ip, self.rng.random_range(32_768..61_000)),
            place: self.place(host),
            role,
            key: Some(grant.as_ref().map_or(KeyId::new(number + 1, role.may_write()), |it| it.key)),
        };
        let certificate = grant.as_ref().map(|grant| codec::encode(grant).into());
        let core = core.with_grant(grant.zip(certificate)).with_name(&host.to_string(), 0);
        let pid = self.spawn(host, Program::Client(running(core)), clock, socket);
        self.client(host).pid = Some(pid);
    }

    pub fn end_client(&mut self, host: Host) {
        let now = self.elapsed();
        let client = self.client(host);
        client.port = None;
        client.puts.clear();
        client.pryings.clear();
        client.series = SeriesHost::default();
        client.follower.token = None;
        client.load.iter_mut().for_each(|load| load.abandon(now));
        if let Some(pid) = client.pid.take() {
            self.end_process(pid);
        }
    }

    /// Makes a call outside the load, and returns the token of its answer.
    pub fn start_inspection(&mut self, host: Host, call: Call, timeout: Duration) -> u64 {
        self.start_after_waiting(host, call, Duration::ZERO, timeout)
    }

    /// The same for a call that has stood in a queue.
    pub fn start_after_waiting(
        &mut self,
        host: Host,
        call: Call,
        waited: Duration,
        timeout: Duration,
    ) -> u64 {
        let client = self.client(host);
        client.inspections += 1;
        let token = FIRST_INSPECTION + client.inspections;
        self.command(host, Command::Start { token, call, waited, timeout });
        token
    }

    /// Gives the client's core a command outside the load.
    pub fn command(&mut self, host: Host, command: Command) {
        self.start_call(host, command);
        self.client(host).pid.into_iter().for_each(|pid| self.stir(pid));
    }

    fn start_call(&mut self, host: Host, command: Command) {
        let now = self.now;
        let Some(process) = self.client(host).pid.and_then(|pid| self.process_mut(pid)) else {
            return;
        };
        let now = process.clock.read(now);
        if let Program::Client(client) = &mut process.program {
            client.core.on_input(now, command, &mut client.out);
        }
    }

    pub fn offer_load(&mut self, host: Host) {
        let (now, mut bill) = (self.elapsed(), None::<Bill>);
        while let Some(request) = self.client(host).load.as_mut().and_then(|load| load.next(now)) {
            let bill = bill.get_or_insert_with(|| self.processors.new_bill());
            tracing::debug!("starts {request:?}");
            if self.workload.writers.series && request.action != Action::Retire {
                self.start_frame_call(host, request, bill);
                continue;
            }
            bill.add(Cost::Call, 1);
            let call = match request.action {
                Action::Put(payload) => {
                    bill.add(Cost::PayloadByte, payload.size as usize);
                    let (chunk, bytes) = self.make_chunk(request.id, &payload);
                    self.client(host).puts.insert(request.token, chunk.clone());
                    Call::Put { chunk, bytes }
                }
                Action::Get => Call::Get(request.id),
                Action::Locate => Call::Locate(request.id),
                Action::Retire => {
                    self.client(host).retirements.insert(request.token);
                    retire_call(request.id.as_str())
                }
            };
            let (token, timeout) = (request.token, request.timeout);
            self.start_call(host, Command::Start { token, call, waited: Duration::ZERO, timeout });
        }
        if self.workload.writers.series {
            self.send_due_packs(host);
        }
        if let Some((pid, mut bill)) = self.client(host).pid.zip(bill) {
            bill.add(Cost::CallBatch, 1);
            self.start_worker(pid, &bill, None);
        }
    }

    pub fn load_wakes_at(&self, host: Host) -> Time {
        let ClientHost { load, series, .. } = &self.clients[&host];
        let load = load.as_ref().filter(|load| !load.is_done(self.elapsed()));
        load.map_or(Time::NEVER, |load| Time(self.origin.0 + load.wake_at())).min(series.wake_at())
    }

    pub fn on_finished(&mut self, host: Host, finished: Finished) {
        if let Some(port) = &self.client(host).port {
            return port.finish(finished);
        }
        let Finished { token, result, counters, founding } = finished;
        let (now, elapsed) = (self.now, self.elapsed());
        let client = self.client(host);
        client.counters = counters;
        if let Some((id, began)) = client.pryings.remove(&token) {
            if let Ok(Answer::Reply(Reply::Bytes(bytes))) = result {
                let outcome = Outcome::Read(lab::content_of(&bytes));
                self.record(host, id.as_str(), check::Call::Get, began..now, outcome);
            }
            return;
        }
        if client.follower.token == Some(token) {
            return self.on_followed(host, result);
        }
        if let Some(purpose) = client.series.calls.remove(&token) {
            return self.on_series_answer(host, purpose, result);
        }
        if token > FIRST_INSPECTION {
            client.answers.insert(token, (now, result));
            client.logs.extend(founding.map(|it| (token, it)));
            return;
        }
        match (client.puts.remove(&token), &result) {
            (Some(chunk), Ok(Answer::Placed(placement))) => self.audit_ack(host, &chunk, placement),
            (
                Some(chunk),
                Err(Error::NoMajority | Error::AwaitingVoters | Error::RecoveryInMinority),
            ) => self.pry(host, chunk),
            _ => {}
        }
        let outcome = match self.client(host).retirements.remove(&token) {
            true => self.outcome_of_retiring(result),
            false => self.outcome(result),
        };
        tracing::debug!("token {token} ends: {outcome:?}");
        self.client(host)
            .load
            .iter_mut()
            .for_each(|load| load.answer(elapsed, token, outcome.clone()));
    }

    pub fn make_chunk(&self, id: ChunkId, payload: &Payload) -> (Chunk, Bytes) {
        let size = payload.size;
        if self.hollow {
            return (
                Chunk { id, digest: hollow::digest(payload), size },
                hollow::bytes(size as usize),
            );
        }
        let bytes = payload.bytes();
        (Chunk { id, digest: Digest::of(&bytes), size }, bytes.into())
    }

    pub fn content(&self, payload: &Payload) -> Content {
        match self.hollow {
            true => {
                Content { digest: check::Digest(hollow::digest(payload).0), size: payload.size }
            }
            false => payload.content(),
        }
    }

    pub fn outcome_of_retiring(&self, result: Result<Answer, Error>) -> Outcome {
        match result {
            Ok(Answer::Reply(Reply::Done)) => Outcome::Retired,
            Ok(Answer::Reply(Reply::Located(None))) => Outcome::NotFound,
            result => self.outcome(result),
        }
    }

    pub fn outcome(&self, result: Result<Answer, Error>) -> Outcome {
        match result {
            Ok(Answer::Placed(placement)) => lab::acked(&placement),
            Ok(Answer::Located(located)) => lab::located(&located.record, located.confirmed),
            Ok(Answer::Fetched(fetched)) if self.hollow => {
                Outcome::Read(lab::content(&fetched.chunk))
            }
            // Not verified first, as a real client would: no holder should send wrong bytes at all.
            Ok(Answer::Fetched(fetched)) => Outcome::Read(lab::content_of(&fetched.unchecked())),
            Ok(Answer::Reply(reply)) => Outcome::Failed(format!("{reply:?}")),
            Err(Error::NotFound) => Outcome::NotFound,
            Err(Error::Unavailable | Error::Waiting(_)) => Outcome::Unavailable,
            Err(Error::NoMajority | Error::AwaitingVoters | Error::RecoveryInMinority) => {
                Outcome::NoMajority
            }
            Err(Error::Busy | Error::TooManyClients | Error::NoSpace) => Outcome::Busy,
            Err(Error::Conflict) => Outcome::Conflict,
            Err(Error::Retired) => Outcome::Retired,
            Err(other) => Outcome::Failed(other.to_string()),
        }
    }

    /// Asks some server for bytes that it may hold but that are probably not committed. Our own
    /// client never does so, and thus would not notice a server that gave them out.
    fn pry(&mut self, host: Host, chunk: Chunk) {
        if self.hollow || self.client(host).pryings.len() >= MAX_PRYINGS || self.rng.random() {
            return;
        }
        let server = ServerId(self.rng.random_range(0..self.workload.cluster.servers));
        let began = (chunk.id.clone(), self.now);
        let request = [Request::Read, Request::ReadCommitted][usize::from(chunk.digest.0[0] % 2)];
        let token =
            self.start_inspection(host, Call::AskServer(server, request(chunk)), READ_TIMEOUT);
        self.client(host).pryings.insert(token, began);
    }

    pub fn audit_ack(&mut self, writer: Host, chunk: &Chunk, placement: &Placement) {
        for ServerId(server) in placement.servers() {
            let machine = self.machine(server);
            // Another of its disks may have a good copy.
            if let Some(&since) = machine.known_bad.get(chunk)
                && !machine.chunks.iter().any(|disk| disk.has_synced(chunk))
            {
                let (at_ns, id) = (self.elapsed(), chunk.id.to_string());
                let known_since_ns = since.0.saturating_sub(self.origin.0);
                self.history.known_bad.push(KnownBad { at_ns, id, writer, server, known_since_ns });
            }
        }
        if !self.hollow && self.now < self.audit_ack_at {
            return;
        }
        let pause = Duration::from_secs_f64(self.workload.duration_s / AUDITED_ACKS);
        self.audit_ack_at = self.now + pause;
        for server in placement.servers() {
            if !self.machine(server.0).chunks.iter().any(|disk| disk.has_synced(chunk)) {
                let (at_ns, id, generation) =
                    (self.elapsed(), chunk.id.to_string(), placement.generation);
                let newest =
                    self.voters().map(|(_, core)| core).max_by_key(|it| it.state_machine().index());
                let committed = newest.and_then(|voter| voter.placement_of(&chunk.id).ok()?);
                let committed = committed.as_ref().map(lab::placement);
                let server = server.0;
                self.history.unsynced.push(Unsynced { at_ns, id, generation, server, committed });
            }
        }
    }
}
