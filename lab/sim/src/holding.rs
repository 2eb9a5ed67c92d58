//! Draws faults around writers that hold runs, and asks the voters about holds as `tier` does.
//!
//! The rule: an answer that calls itself complete protects the run of every writer that is connected.

use std::time::Duration;

use chunkcast_client::core::{Answer, Call, Command};
use chunkcast_client::{Error, KnownHolds};
use chunkcast_transfer::Transport;
use chunkcast_wire::{Reply, Request, Run};
use chunkcast_workload::{Cluster, FaultKind, Host, Readers, Step, Workload, Writers, mix};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::world::World;
use crate::{Costs, Hazards};

const EVENTS: usize = 24;
const WRITERS: [Host; 3] = [Host::Writer(0), Host::Writer(1), Host::Writer(2)];
const TIMEOUT: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_millis(5);
/// They lie on both sides of the times for which voters must have listened.
const PAUSES_MS: [u64; 6] = [0, 300, 1500, 3200, 9000, 32_000];
const KINDS: [FaultKind; 5] = [
    FaultKind::Kill,
    FaultKind::PowerLoss,
    FaultKind::Pause,
    FaultKind::Partition,
    FaultKind::Partition,
];

/// What one seed came to.
#[derive(Debug, Default)]
pub struct Holding {
    pub breaches: Vec<String>,
    /// How often a complete answer has protected a connected writer's run.
    pub protected: u64,
    /// How often an answer lacked such a run, and was rightly not complete.
    pub withheld: u64,
}

pub fn try_holds(seed: u64) -> Holding {
    let mut dice = SmallRng::seed_from_u64(mix(&[seed, 41]));
    let workload = Workload {
        seed,
        // With over five, a voter that stays away loses its seat to another server.
        cluster: Cluster { servers: dice.random_range(3..=7), ..Cluster::default() },
        writers: Writers { count: WRITERS.len() as _, ..Writers::default() },
        readers: Readers { count: 0, ..Readers::default() },
        ..Workload::default()
    };
    let fabric = crate::trial::fabric_config(&workload).expect("the workload is plain");
    let (transport, hazards) = (Transport::Multicast, Hazards::default());
    let mut world = World::new(&workload, fabric, transport, hazards, Costs::fixed(), false);
    world.boot().expect("a cluster with no faults starts");
    world.origin = world.now;
    WRITERS.iter().for_each(|&it| world.command(it, Command::Hold(run_of(it))));

    let (mut holding, mut faults) = (Holding::default(), Vec::<Step>::new());
    for number in 0..EVENTS {
        if faults.len() > dice.random_range(0..2) {
            let ended = faults.swap_remove(dice.random_range(0..faults.len()));
            world.carry_out(&Step { apply: false, ..ended });
        } else if dice.random_bool(0.15) {
            let writer = *WRITERS.choose(&mut dice).expect("there are some");
            world.end_client(writer);
            world.start_client(writer);
            world.command(writer, Command::Hold(run_of(writer)));
        } else {
            faults.push(draw_fault(&mut dice, &world, &faults, number));
            world.carry_out(faults.last().expect("it was just drawn"));
        }
        let pause = *PAUSES_MS.choose(&mut dice).expect("there are some");
        world.run_to(world.now + Duration::from_millis(pause));
        judge(&mut world, &mut holding);
    }
    holding
}

fn run_of(writer: Host) -> Run {
    Run::new(&writer.to_string()).expect("a plain name")
}

/// It strikes any number of the servers that no other fault holds. A cut may take clients along.
fn draw_fault(dice: &mut SmallRng, world: &World, others: &[Step], number: usize) -> Step {
    let kind = *KINDS.choose(dice).expect("there are some");
    let servers = (0..world.machines.len() as u16).map(Host::Server);
    let free = servers.filter(|it| !others.iter().any(|other| other.targets.contains(it)));
    let count = *[1, 1, 2, 3, 7].choose(dice).expect("there are some");
    let mut targets = free.choose_multiple(dice, count);
    if kind == FaultKind::Partition {
        let clients = WRITERS.into_iter().chain([Host::Conductor]);
        targets.extend(clients.filter(|_| dice.random_bool(0.4)));
    }
    Step { number, apply: true, kind, targets, for_ns: None, factor: 1.0, one_way: dice.random() }
}

/// A writer is connected if a majority has just answered it.
fn judge(world: &mut World, holding: &mut Holding) {
    let locate = |writer| (writer, Call::LocateByMajority(run_of(writer).first_id()));
    let calls = WRITERS.map(locate).into_iter();
    let mut answers = ask(world, calls.chain([(Host::Conductor, Call::AskVoter(Request::Status))]));
    let Some(Ok(Answer::Reply(Reply::Status(status)))) = answers.pop() else { return };
    let questions = status.seats.iter().map(|seat| {
        let mut locations = status.servers.iter().map(|it| it.member.location);
        let at = locations.find(|at| at.server == seat.server).expect("a voter is a member");
        let request = Request::Holds { prefix: String::new() };
        (Host::Conductor, Call::AskServerAt(at.server, at.voter_addr(), request))
    });
    let replies = ask(world, questions).into_iter().map(|answer| match answer {
        Ok(Answer::Reply(reply)) => Some(reply),
        _ => None,
    });
    let known = KnownHolds::from_replies(replies.collect());
    let connected =
        WRITERS.into_iter().zip(answers).filter(|it| matches!(it.1, Err(Error::NotFound)));
    for (writer, _) in connected {
        match (known.is_complete, known.holds.protects(&run_of(writer))) {
            (true, true) => holding.protected += 1,
            (true, false) => {
                let at = chunkcast_workload::seconds(world.elapsed());
                holding
                    .breaches
                    .push(format!("at {at:.3}, no voter tells of the hold of {writer}"));
            }
            (false, false) => holding.withheld += 1,
            (false, true) => {}
        }
    }
}

fn ask(world: &mut World, calls: impl Iterator<Item = (Host, Call)>) -> Vec<Result<Answer, Error>> {
    let start = |(host, call)| (host, world.start_inspection(host, call, TIMEOUT));
    let open = Vec::from_iter(calls.map(start));
    let wait = |(host, token)| loop {
        match world.client(host).answers.remove(&token) {
            Some((_, answer)) => break answer,
            None => world.run_to(world.now + TICK),
        }
    };
    open.into_iter().map(wait).collect()
}
