//! A server's machine: its folders, and the processes on it.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use chunkcast_disk::sim::{SimDisk, Snapshot};
use chunkcast_fabric::Class;
use chunkcast_server::{ServerConfig, ServerCore, ServerEffect, founding_of};
use chunkcast_voter::{
    self as voter, Genesis, MemoryNote, VoterConfig, VoterCore, VoterDisk, VoterEffect,
};
use chunkcast_wire::{
    Addr, Chunk, ClusterId, ClusterMap, DiskClass, Equipment, Founding, Location, Role, SeatId,
    ServerId, SimulatedAdmin, SimulatedKey, Time, VoterState, seats_for,
};
use chunkcast_workload::{Host, Workload};
use rand::Rng;

use crate::chunk_disk::{ChunkDisk, ChunkSnapshot};
use crate::disk_work::{Queues, Task};
use crate::hard_disk::classes;
use crate::hazards::Ailments;
use crate::network::Socket;
use crate::process::{Pid, Program, running};
use crate::world::World;

pub const CLUSTER: ClusterId = ClusterId(0x5151_5151);
const MULTICAST: Addr = Addr::new(Ipv4Addr::new(239, 192, 0, 0), 7399);
const SERVERS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);
const SERVER_PORT: u16 = 7400;

pub struct Machine {
    pub chunks: Vec<ChunkDisk>,
    pub voter_folder: SimDisk,
    /// Lost with the power, and never rolled back with the disk.
    pub note: MemoryNote,
    pub server: Option<Pid>,
    pub voter: Option<(Pid, VoterDisk)>,
    /// Whether its processes should run.
    pub up: bool,
    pub has_new_build: bool,
    /// The seat that its process remembers, as a real one does, even while the folder cannot be read.
    known_seat: Option<chunkcast_wire::SeatId>,
    /// Its server has promised to obey no log that has lower seats.
    lowest_seat: SeatId,
    pub paused: bool,
    pub full: bool,
    /// Whether the voter has had work done on a full disk since its last turn, and so may fail.
    pub met_full_disk: bool,
    pub ailments: Ailments,
    /// A share of the disk's normal speed.
    pub disk_speed: f64,
    pub backups: VecDeque<(Time, Vec<ChunkSnapshot>, Snapshot)>,
    pub queues: Queues,
    /// The copies that the disks have told the running server are damaged, and since when.
    pub known_bad: BTreeMap<Chunk, Time>,
}

impl Machine {
    /// The voter's comes last.
    pub fn folders(&self) -> Vec<SimDisk> {
        self.chunks.iter().map(|disk| &disk.folder).chain([&self.voter_folder]).cloned().collect()
    }

    pub fn pids(&self) -> impl Iterator<Item = Pid> + use<> {
        self.server.into_iter().chain(self.voter.as_ref().map(|&(pid, _)| pid))
    }
}

fn location(workload: &Workload, number: u16) -> Location {
    let addr = Addr::new(Ipv4Addr::from_bits(SERVERS.to_bits() + u32::from(number)), SERVER_PORT);
    Location { server: ServerId(number), rack: workload.rack_of(number), addr }
}

pub fn founding_seats(workload: &Workload) -> usize {
    let servers = 0..workload.cluster.servers;
    let usual = seats_for(servers.len(), servers.clone().map(|it| workload.rack_of(it)));
    servers.len().min(workload.seats().unwrap_or(usual))
}

/// Servers are dealt to racks in turn, so the first few are in as many racks as there can be.
fn genesis(workload: &Workload) -> Genesis {
    let servers: Vec<Location> =
        (0..workload.cluster.servers).map(|at| location(workload, at)).collect();
    let voters = servers.iter().take(founding_seats(workload)).map(|at| at.server).collect();
    Genesis { cluster: CLUSTER, multicast: MULTICAST, servers, voters }
}

/// What a cluster file would say.
pub fn seed_map(workload: &Workload) -> ClusterMap {
    let Genesis { multicast, servers, voters, .. } = genesis(workload);
    ClusterMap::seed(multicast, &servers, &voters)
}

impl World {
    /// Racks the next server, founds its seat if it is a first voter, and starts it.
    pub fn add_machine(&mut self) {
        let number = self.machines.len() as u16;
        let (at, place) = (location(&self.workload, number), self.place(Host::Server(number)));
        self.network.add_port(at.addr, place, Class::Bulk);
        self.network.add_port(at.voter_addr(), place, Class::Urgent);
        let voter_folder = SimDisk::new(self.rng.random());
        if usize::from(number) < founding_seats(&self.workload) {
            voter::found(&voter_folder, &genesis(&self.workload), SeatId(u64::from(number) + 1))
                .expect("a new simulated disk takes a seat");
        }
        let disks = classes(&self.workload.disk, number, self.hazards.extra_disks).into_iter();
        let capacity = self.workload.disk_bytes().map(|bytes| bytes / disks.len() as u64);
        let new_disk =
            |class| ChunkDisk::new(at.server, class, self.hollow, capacity, self.rng.random());
        let chunks = disks.map(new_disk).collect();
        self.machines.push(Machine {
            chunks,
            voter_folder,
            note: MemoryNote::default(),
            known_bad: BTreeMap::new(),
            server: None,
            voter: None,
            known_seat: None,
            lowest_seat: SeatId(0),
            up: true,
            has_new_build: false,
            paused: false,
            full: false,
            met_full_disk: false,
            ailments: Ailments::default(),
            disk_speed: 1.0,
            backups: VecDeque::new(),
            queues: Queues::default(),
        });
        self.start_processes(number);
    }

    pub fn machine(&mut self, number: u16) -> &mut Machine {
        &mut self.machines[usize::from(number)]
    }

    pub fn supervise(&mut self) {
        (0..self.machines.len() as u16).for_each(|number| self.start_processes(number));
        self.take_backups();
        self.pursue_hazards();
    }

    /// Starts whatever should run on the machine and does not.
    pub fn start_processes(&mut self, number: u16) {
        let Machine { up: true, paused: false, server, .. } = *self.machine(number) else { return };
        if server.is_none() {
            self.install_build(number);
        }
        let _pose = self.pose_as(Host::Server(number));
        let mut started = if server.is_none() { self.start_server(number) } else { Ok(()) };
        let machine = self.machine(number);
        if started.is_ok()
            && machine.voter.is_none()
            && readable_seat(&machine.voter_folder) >= Some(machine.lowest_seat)
        {
            started = self.start_voter(number);
        }
        self.show_voter_state(number);
        if let Err(why) = started
            && !self.machine(number).full
            && self.machine(number).ailments.failing.is_none()
            && !self.lacks_active_version(number)
        {
            self.complain(&ServerId(number).to_string(), format!("cannot start: {why}"));
        }
    }

    /// As a server's process does for its core.
    fn show_voter_state(&mut self, number: u16) {
        let machine = self.machine(number);
        let state = match machine.voter {
            Some(_) => VoterState::Running,
            None if voter::seat_on(&machine.voter_folder)
                .is_ok_and(|it| it < Some(machine.lowest_seat)) =>
            {
                VoterState::Absent
            }
            None => VoterState::Failed,
        };
        let process = machine.server.and_then(|pid| self.process_mut(pid));
        if let Some(Program::Server(server)) = process.map(|it| &mut it.program) {
            server.core.set_voter_state(state);
        }
    }

    fn socket(&self, number: u16, addr: Addr) -> Socket {
        let (place, role) = (self.place(Host::Server(number)), Role::Server(ServerId(number)));
        Socket { addr, place, role, key: None }
    }

    fn start_server(&mut self, number: u16) -> Result<(), String> {
        let machine = self.machine(number);
        let mut recovered = Vec::new();
        for disk in &mut machine.chunks {
            // A server goes on without a disk that it cannot open.
            recovered.push(match disk.open() {
                Err(why) if machine.ailments.failing.is_none() => return Err(why),
                opened => opened.ok(),
            });
        }
        if recovered.iter().all(Option::is_none) {
            return Err("no disk can be opened".into());
        }
        let bound_to = recovered.iter().flatten().filter_map(founding_of).max();
        machine.lowest_seat = bound_to.map_or(SeatId(0), Founding::lowest_seat);
        let assembler = machine.chunks[0].assembler();
        let (at, clock) = (location(&self.workload, number), self.new_clock());
        let map = seed_map(&self.workload);
        let founders = Vec::from_iter(map.seats.iter().map(|seat| seat.server));
        let verifier = SimulatedAdmin.verifier(CLUSTER).with_first_founders(&founders);
        let equipment = Equipment {
            cores: self.processors.cores() as u32,
            memory_bytes: u64::MAX,
            link_bits: self.workload.server_link_bits(),
            ..Equipment::default()
        };
        let disks = self.machine(number).chunks.iter();
        let hard_disks = disks.filter(|disk| disk.class == DiskClass::Hard).count();
        let config = ServerConfig {
            memory_bytes: ServerConfig::memory_for(equipment)
                .max(ServerConfig::memory_for_hard_disks(equipment, hard_disks)),
            socket_bytes: self.processors.socket_bytes(),
            link_bits: self.workload.server_link_bits().filter(|_| !self.hazards.untold_servers),
            heal_bytes_per_s: ServerConfig::heal_rate_for(self.workload.server_link_bits()),
            ..ServerConfig::new(at, verifier, self.rng.random())
        };
        let core = ServerCore::new(config, map, recovered, assembler, clock.read(self.now));
        let (program, socket) = (Program::Server(running(core)), self.socket(number, at.addr));
        self.machine(number).server =
            Some(self.spawn(Host::Server(number), program, clock, socket));
        Ok(())
    }

    fn start_voter(&mut self, number: u16) -> Result<(), String> {
        let config = VoterConfig {
            seats: self.workload.seats(),
            cluster: CLUSTER,
            me: ServerId(number),
            listen: location(&self.workload, number).voter_addr(),
            verifier: SimulatedAdmin.verifier(CLUSTER),
            signer: Arc::new(SimulatedKey(CLUSTER, Role::Server(ServerId(number)))),
            configured: seed_map(&self.workload),
            seed: self.rng.random(),
            repair_after: Duration::from_secs_f64(self.workload.cluster.repair_after_s),
            copysets: self.workload.cluster.copysets,
            trust_disk: false,
            note: Some(self.machine(number).note.shared()),
        };
        let (folder, clock) = (self.machine(number).voter_folder.shared(), self.new_clock());
        let mut log = chunkcast_consensus::Config::new(CLUSTER, config.seed);
        if self.hazards.short_log {
            (log.retain_bytes, log.absent_retain_bytes, log.segment_bytes) = (512, 0, 8 << 10);
        }
        let (mut core, disk) = VoterCore::open_with(folder, config, log, clock.read(self.now))
            .map_err(|why| why.to_string())?;
        if self.hazards.short_log {
            core.forget_records_early();
        }
        self.machine(number).known_seat = Some(core.seat());
        let socket = self.socket(number, location(&self.workload, number).voter_addr());
        let pid = self.spawn(Host::Server(number), Program::Voter(running(core)), clock, socket);
        self.machine(number).voter = Some((pid, disk));
        Ok(())
    }

    pub fn show_calendar(&mut self, number: u16, since_1970: Duration) {
        let (now, pid) = (self.now, self.machine(number).voter.as_ref().map(|it| it.0));
        if let Some(process) = pid.and_then(|it| self.process_mut(it))
            && let Program::Voter(voter) = &mut process.program
        {
            let input = voter::VoterInput::Calendar(since_1970);
            chunkcast_wire::Core::on_input(
                &mut voter.core,
                process.clock.read(now),
                input,
                &mut voter.out,
            );
        }
    }

    pub fn end_processes(&mut self, number: u16) {
        self.end_voter(number);
        let machine = self.machine(number);
        machine.queues = Queues::default();
        machine.known_seat = None;
        machine.known_bad.clear();
        if let Some(pid) = machine.server.take() {
            self.end_process(pid);
        }
    }

    pub fn end_voter(&mut self, number: u16) {
        self.note_activation();
        let machine = self.machine(number);
        machine.queues.work = Default::default();
        if let Some((pid, _)) = machine.voter.take() {
            self.end_process(pid);
        }
    }

    fn leave_seat(&mut self, number: u16) {
        self.end_voter(number);
        self.machine(number).known_seat = None;
        self.machine(number).voter_folder.wipe();
    }

    /// Does what a server's process does with these.
    pub fn on_server_effect(&mut self, number: u16, pid: Pid, effect: ServerEffect) {
        let folder = self.machine(number).voter_folder.clone();
        let known_seat = self.machine(number).known_seat;
        let own_seat = || known_seat.or_else(|| readable_seat(&folder));
        match effect {
            ServerEffect::Job { tag, disk, job } => {
                self.submit_job(number, pid, Task { tag, disk, job })
            }
            ServerEffect::TakeSeat { seat, map } if own_seat() < Some(seat) => {
                tracing::info!("takes {seat:?}");
                self.leave_seat(number);
                if voter::join(&folder, CLUSTER, seat, &map).is_ok() {
                    self.start_processes(number);
                }
            }
            ServerEffect::LeaveSeatBelow(seat) if own_seat().is_some_and(|own| own < seat) => {
                tracing::info!("leaves its seat");
                self.leave_seat(number);
            }
            ServerEffect::TakeSeat { .. } | ServerEffect::LeaveSeatBelow(_) => {}
            ServerEffect::Unsupported(_) => {
                self.is_finished = true;
                self.restart(number)
            }
            ServerEffect::NotMounted { .. } => unreachable!("no simulated store has a site"),
            ServerEffect::StopVoterBelow(seat) => {
                let holds_one = own_seat().is_some_and(|own| own < seat);
                self.stop_voter_below(number, pid, seat, holds_one);
            }
            ServerEffect::FoundSuccessor { map, from_table, doubting } => {
                tracing::info!(from_table, "founds a successor");
                self.successors.extend(map.founding);
                if from_table {
                    self.end_voter(number)
                } else {
                    self.leave_seat(number)
                }
                match voter::succeed(&folder, CLUSTER, &map, &doubting) {
                    Ok(()) => self.start_processes(number),
                    Err(why) => self.complain(&ServerId(number).to_string(), why.to_string()),
                }
            }
        }
    }

    /// The folder stays, since a successor may start from its table.
    fn stop_voter_below(&mut self, number: u16, server: Pid, seat: SeatId, holds_one: bool) {
        if holds_one {
            self.end_voter(number);
        }
        let machine = self.machine(number);
        machine.lowest_seat = machine.lowest_seat.max(seat);
        let left = holds_one.then(|| voter::settle_table(&machine.voter_folder).ok()).flatten();
        self.show_voter_state(number);
        if let Some(Program::Server(it)) = self.process_mut(server).map(|it| &mut it.program) {
            it.core.on_voter_stopped(seat, left.unwrap_or_default());
            self.stir(server);
        }
    }

    pub fn on_voter_effect(&mut self, number: u16, pid: Pid, effect: VoterEffect) {
        match effect {
            _ if self.process(pid).is_none() => {}
            VoterEffect::Work(work) => self.submit_work(number, pid, work),
            // A simulated voter has a disk of its own.
            VoterEffect::Space { .. } => {}
            VoterEffect::Unseated => self.leave_seat(number),
            VoterEffect::Failed(why) => {
                let is_too_old = self.lacks_active_version(number);
                self.end_voter(number);
                let machine = self.machine(number);
                if !machine.met_full_disk && machine.ailments.failing.is_none() && !is_too_old {
                    self.complain(&ServerId(number).to_string(), why);
                }
            }
        }
    }
}

/// As in a real server, a seat that cannot be read does not stand in the way of a new one.
fn readable_seat(folder: &SimDisk) -> Option<chunkcast_wire::SeatId> {
    voter::seat_on(folder).ok().flatten()
}
