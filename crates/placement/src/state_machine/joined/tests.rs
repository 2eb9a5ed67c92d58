//! Random batches, with rivals, repeats, other kinds of claim, and servers and runs in every state.

use std::collections::BTreeMap;

use chunkcast_wire::{
    ChunkId, Claim, Claims, ClusterId, ClusterMap, Digest, DiskState, Founding, Location,
    LogPosition, Mark, Outcome, Quota, Registration, Retirable, ServerId, SimulatedAdmin,
};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::*;
use crate::joined::Header;
use crate::{Command, MemoryRecords, join};

const SERVERS: u16 = 6;

struct Log(StateMachine, MemoryRecords);

impl Log {
    fn new() -> Log {
        let map = ClusterMap::seed("10.0.0.1:7000".parse().unwrap(), &[], &[]);
        let mut log = Log(StateMachine::found(map), MemoryRecords::default());
        (0..SERVERS).for_each(|it| drop(log.apply(log.registration(ServerId(it)))));
        log
    }

    fn registration(&self, server: ServerId) -> Command {
        let location = Location { server, rack: server.0, addr: "10.0.0.1:7000".parse().unwrap() };
        let (replaces, disks) = (self.0.session(server).0, vec![Some(DiskState::default())]);
        Command::Register(Registration { location, nonce: replaces.into(), replaces, disks })
    }

    /// Returns the last outcome of each claim.
    fn apply(&mut self, command: Command) -> BTreeMap<(ServerId, u64), Outcome> {
        let mut notices = Vec::new();
        self.0.apply(command, &mut self.1, &mut notices).unwrap();
        let outcome = |notice| match notice {
            Notice::Outcome { server, number, outcome, .. } => Some(((server, number), outcome)),
            _ => None,
        };
        notices.into_iter().filter_map(outcome).collect()
    }

    /// Applies each claim as a command of its own. Those would have to come in order of number, so this
    /// takes the late duplicates out by itself.
    fn apply_one_by_one(&mut self, joined: &Joined) -> BTreeMap<(ServerId, u64), Outcome> {
        let (mut outcomes, mut seen) = (BTreeMap::new(), Vec::new());
        for (place, source) in joined.sources.iter().enumerate() {
            let Header { server, session, disk, mark } = source.header;
            seen.push(self.0.accounts[&server].claimed);
            self.apply(Command::Claims(Claims { server, session, disk, mark, claims: Vec::new() }));
            if self.0.session(server) == (session, true) {
                let last = claims_in(joined).filter(|it| it.0 == place).map(|it| it.1.number).max();
                self.0.accounts.get_mut(&server).unwrap().accept(last.unwrap());
            }
        }
        for (place, claim) in claims_in(joined).filter(|it| Some(it.1.number) > seen[it.0]) {
            let Header { server, session, disk, mark } = joined.sources[place].header;
            let highest = self.0.accounts.get_mut(&server).unwrap().claimed.take();
            let claims = vec![claim];
            outcomes.extend(self.apply(Command::Claims(Claims {
                server,
                session,
                disk,
                mark,
                claims,
            })));
            self.0.accounts.get_mut(&server).unwrap().claimed = highest;
        }
        outcomes
    }
}

/// Each with the place of its source.
fn claims_in(joined: &Joined) -> impl Iterator<Item = (usize, Claim)> {
    joined.chunks().flat_map(move |(chunk, claims)| {
        claims.into_iter().map(move |(place, above)| {
            let number = joined.sources[usize::from(place)].first_number + above;
            (place.into(), Claim { number, chunk: chunk.clone(), kind: ClaimKind::Holds })
        })
    })
}

fn random_order(rng: &mut SmallRng, log: &Log) -> Command {
    let (server, run) = (ServerId(rng.random_range(0..SERVERS)), "b".parse().unwrap());
    match rng.random_range(0..20) {
        0 => Command::Retire(SimulatedAdmin.retire(ClusterId(1), Retirable::Run(run))),
        1..4 => {
            let bytes = Some(rng.random_range(0..400));
            Command::Quota(run, Quota { serial: log.0.index(), bytes })
        }
        4..7 => Command::Fence { server, session: log.0.session(server).0 },
        7..10 => Command::Drain { server, draining: rng.random_ratio(1, 3) },
        10..13 => Command::Expire { through: log.0.index().saturating_sub(2) },
        _ => log.registration(server),
    }
}

fn random_batch(rng: &mut SmallRng, log: &Log, number: &mut u64) -> Vec<Command> {
    let (mut commands, mut servers) = (Vec::new(), Vec::from_iter((0..SERVERS).map(ServerId)));
    for _ in 0..2 {
        let mut by_server = BTreeMap::<ServerId, Vec<Claim>>::new();
        for _ in 0..8 {
            let frame = 4 * log.0.index() + rng.random_range(0..20);
            let id = ChunkId::new(&format!("{}/{frame}", ["a", "b"].choose(rng).unwrap())).unwrap();
            let chunk = Chunk { id, digest: Digest([rng.random_ratio(1, 8).into(); 32]), size: 9 };
            servers.shuffle(rng);
            for &server in &servers[..*[1, 2, 3, 3, 3, 4].choose(rng).unwrap()] {
                let kind =
                    if rng.random_ratio(1, 40) { ClaimKind::Damaged } else { ClaimKind::Holds };
                *number += rng.random_range(1..300);
                let claim = Claim { number: *number, chunk: chunk.clone(), kind };
                by_server.entry(server).or_default().push(claim);
            }
        }
        for (server, mut claims) in by_server {
            if rng.random_ratio(1, 30) {
                claims.reverse();
            }
            let session = log.0.session(server).0;
            let mark = Mark { session, writes: *number };
            commands.push(Command::Claims(Claims { server, session, disk: 0, mark, claims }));
        }
        commands.extend(commands.choose(rng).cloned().filter(|_| rng.random_ratio(1, 3)));
        commands.extend(rng.random_ratio(1, 4).then(|| random_order(rng, log)));
    }
    commands
}

fn encoded(commands: &[Command]) -> Vec<u8> {
    let mut batch = Vec::new();
    commands.iter().for_each(|it| it.append_to(&mut batch));
    batch
}

fn join_commands(commands: &[Command]) -> Option<(Joined, Vec<Command>)> {
    let mut all =
        Vec::from_iter(Command::read_batch(&join(&encoded(commands))?).map(Result::unwrap));
    let Command::Joined(joined) = all.remove(0) else { panic!("it comes first") };
    Some((joined, all))
}

#[test]
fn joining_keeps_every_command_and_the_order_of_each_servers_claims() {
    let (log, rng) = (Log::new(), &mut SmallRng::seed_from_u64(1));
    for _ in 0..300 {
        let commands = random_batch(rng, &log, &mut 0);
        let Some((joined, others)) = join_commands(&commands) else { continue };
        let ids = Vec::from_iter(joined.chunks().map(|it| it.0.id));
        assert!(joined.raw_ids().eq(ids.iter().map(|it| it.as_str().as_bytes())));
        let sources = joined.sources.iter().enumerate().map(|(place, source)| {
            let Header { server, session, disk, mark } = source.header;
            let mut claims =
                Vec::from_iter(claims_in(&joined).filter(|it| it.0 == place).map(|it| it.1));
            claims.sort_by_key(|it| it.number);
            Command::Claims(Claims { server, session, disk, mark, claims })
        });
        let by_server = |mut all: Vec<Command>| {
            all.sort_by_key(|it| if let Command::Claims(it) = it { Some(it.server) } else { None });
            all
        };
        assert_eq!(by_server(sources.chain(others).collect()), by_server(commands));
    }
}

#[test]
fn joined_claims_decide_what_they_would_one_by_one() {
    let mut kinds_of_outcome = std::collections::HashSet::new();
    for seed in 0..60 {
        let ([mut log, mut model], mut number) = ([Log::new(), Log::new()], 0);
        let (rng, mut late) = (&mut SmallRng::seed_from_u64(seed), Vec::new());
        for index in 1..30 {
            let mut commands = random_batch(rng, &log, &mut number);
            commands.extend(late.choose(rng).cloned());
            late.extend(commands.iter().filter(|it| matches!(it, Command::Claims(_))).cloned());
            let Some((joined, others)) = join_commands(&commands) else { continue };
            [&mut log, &mut model].into_iter().for_each(|it| it.0.begin_entry(index, 1));
            let expected = model.apply_one_by_one(&joined);
            assert_eq!(log.apply(Command::Joined(joined)), expected, "{seed} {index}");
            kinds_of_outcome.extend(expected.values().map(std::mem::discriminant));
            others.into_iter().for_each(|it| assert_eq!(log.apply(it.clone()), model.apply(it)));
            assert!((&log.0, &log.1) == (&model.0, &model.1), "{seed} {index}");
        }
    }
    assert_eq!(kinds_of_outcome.len(), 7);
}

#[test]
fn a_batch_of_chunks_is_named_once() {
    let chunk = |n| Chunk::of(format!("run-det01/{n:08}").parse().unwrap(), b"frame").unwrap();
    let claims = Vec::from_iter((0..100).map(|n| Claim {
        number: (1 << 30) + (n << 14),
        chunk: chunk(n),
        kind: ClaimKind::Holds,
    }));
    let batch = encoded(&[0, 1, 2].map(ServerId).map(|server| {
        Command::Claims(Claims {
            server,
            session: 1,
            disk: 0,
            mark: Mark::default(),
            claims: claims.clone(),
        })
    }));
    assert!(join(&batch).unwrap().len() * 5 < batch.len() * 2);
}

/// The lost part of the log may have given that ID to other bytes.
#[test]
fn no_claim_counts_ahead_of_its_servers_word_that_the_log_has_lost_commits() {
    let (mut log, founding) = (Log::new(), Founding::LEGACY);
    log.apply(Command::Found(founding));
    log.0.begin_entry(1, 1);
    log.apply(Command::Begin { epoch: 1, doubts: Vec::new() });
    let position = Some(LogPosition { founding, epoch: 2, index: 9 });
    let chunk = |n| Chunk::of(format!("run/{n}").parse().unwrap(), b"frame").unwrap();
    let claims = |server, ids: std::ops::Range<u64>| {
        let claim = |number| Claim { number, chunk: chunk(number), kind: ClaimKind::Holds };
        let (session, claims) = (log.0.session(server).0, ids.map(claim).collect());
        Command::Claims(Claims { server, session, disk: 0, mark: Mark::default(), claims })
    };
    let mut commands = vec![Command::Shown { server: ServerId(0), position }];
    commands.extend((0..3).map(|it| claims(ServerId(it), 1..9)));
    commands.extend((3..6).map(|it| claims(ServerId(it), 11..13)));
    let (joined, others) = join_commands(&commands).unwrap();
    [Command::Joined(joined)].into_iter().chain(others).for_each(|it| drop(log.apply(it)));
    assert!(log.0.may_lack_commits());
    assert_eq!(log.0.counters().commits, 2);
}

/// Any server with a seat can forward such bytes, and every voter must survive them alike.
#[test]
fn fuzz_joined() {
    let batch = encoded(&random_batch(&mut SmallRng::seed_from_u64(2), &Log::new(), &mut 0));
    bolero::check!().for_each(|edits: &[u8]| {
        let damage = |mut bytes: Vec<u8>| {
            for &[high, low, byte] in edits.as_chunks().0.iter().take(3) {
                let at = usize::from(u16::from_be_bytes([high, low])) % bytes.len();
                bytes[at] = byte;
            }
            bytes
        };
        for bytes in [join(&damage(batch.clone())), join(&batch).map(damage)].into_iter().flatten()
        {
            if let Some(Ok(joined @ Command::Joined(_))) = Command::read_batch(&bytes).next() {
                Log::new().apply(joined);
            }
        }
    });
}
