//! Writers that race and die, over write-once chunks whose calls end in any order and may fail
//! before, after or long before they take effect. The answers are judged frame by frame, with no
//! knowledge of packs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_client::Error as ClusterError;
use chunkcast_series::core::{Call, ChainView, Effect, Index, Layout, Need, Reply, WriterCore};
use chunkcast_series::{Answers, Description, Error, Ticket};
use chunkcast_wire::{Chunk, ChunkId, Holder, Placement, Record, ServerId, Time, WITHHELD_DIGEST};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

const TIMEOUT: Duration = Duration::from_secs(10);
const PAGE_RECORDS: usize = 3;

/// A module and a number.
type Frame = (u16, u64);

struct OpenCall {
    writer: usize,
    token: u64,
    call: Call,
    /// How many puts of frames came before it.
    puts_before: u64,
    reply: Option<Result<Reply, ClusterError>>,
    waited: Duration,
}

struct World {
    rng: SmallRng,
    now: Time,
    layout: Arc<Layout>,
    writers: Vec<WriterCore>,
    chunks: BTreeMap<ChunkId, Bytes>,
    /// After a `recover`, this chunk is listed with no size, and cannot be read or put.
    withheld: Option<ChunkId>,
    /// Once the run would have more bytes than this, a new ID gets the error.
    bar: Option<(usize, ClusterError)>,
    /// Puts that were refused for good.
    refused: Vec<(Frame, Bytes)>,
    calls: Vec<OpenCall>,
    /// Puts that nobody waits for, and that may yet take effect.
    strays: Vec<Call>,
    puts: u64,
    /// By tag.
    unanswered: BTreeMap<u64, (usize, Frame, Bytes)>,
    offered: BTreeSet<(Frame, Bytes)>,
    /// What any answer or read has shown.
    decided: BTreeMap<Frame, Bytes>,
    /// By a placement's generation: the `puts_before` of its call, and when that ended.
    placements: Vec<(u64, Time)>,
    counts: BTreeMap<&'static str, u64>,
}

impl World {
    fn new(seed: u64, description: Description, writers: usize) -> World {
        let run = "run".parse().unwrap();
        let layout = Arc::new(Layout::decode(run, &description.encode().unwrap()).unwrap());
        World {
            rng: SmallRng::seed_from_u64(seed),
            now: Time::ZERO,
            writers: (0..writers).map(|_| WriterCore::new(layout.clone(), TIMEOUT)).collect(),
            layout,
            chunks: BTreeMap::new(),
            withheld: None,
            bar: None,
            refused: Vec::new(),
            calls: Vec::new(),
            strays: Vec::new(),
            puts: 0,
            unanswered: BTreeMap::new(),
            offered: BTreeSet::new(),
            decided: BTreeMap::new(),
            placements: Vec::new(),
            counts: BTreeMap::new(),
        }
    }

    fn note(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn count(&self, what: &str) -> u64 {
        self.counts.get(what).copied().unwrap_or(0)
    }

    fn put(&mut self, writer: usize, (module, number): Frame, bytes: Bytes) {
        self.puts += 1;
        let ticket = Ticket { number, tag: self.puts };
        self.unanswered.insert(ticket.tag, (writer, (module, number), bytes.clone()));
        self.offered.insert(((module, number), bytes.clone()));
        self.event(writer, |core, now, out| core.put(now, module, ticket, &bytes, out).unwrap());
    }

    fn event(&mut self, writer: usize, it: impl FnOnce(&mut WriterCore, Time, &mut Vec<Effect>)) {
        let mut effects = Vec::new();
        it(&mut self.writers[writer], self.now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Answer(answers) => self.judge(answers),
                Effect::Call { token, call, waited, .. } => {
                    self.note("calls");
                    let puts_before = self.puts;
                    self.calls.push(OpenCall {
                        writer,
                        token,
                        call,
                        waited,
                        puts_before,
                        reply: None,
                    });
                }
            }
        }
        let core = &self.writers[writer];
        if core.wake_at() == Time::NEVER {
            let has_answered = self.unanswered.values().all(|put| put.0 != writer);
            assert_eq!(core.has_answered_up_to(self.now), has_answered);
        }
    }

    fn judge(&mut self, Answers { module, frames, result, failed_bytes }: Answers) {
        for (at, Ticket { number, tag }) in frames.into_iter().enumerate() {
            let (_, frame, bytes) = self.unanswered.remove(&tag).expect("one answer for a put");
            assert_eq!(frame, (module, number));
            assert_eq!(failed_bytes.get(at), result.is_err().then_some(&bytes));
            match &result {
                Ok(placement) => {
                    assert_eq!(self.read(frame), Ok(Some(bytes)));
                    let (puts_before, ended) = self.placements[placement.generation as usize];
                    assert!(puts_before >= tag, "the holders were asked before the put began");
                    assert!(self.now - ended < Duration::from_secs(1), "their word is old");
                    self.note("acknowledged");
                }
                Err(Error::Conflict(_)) => {
                    assert!(self.read(frame).unwrap().is_some_and(|stored| stored != bytes));
                    self.note("conflict");
                }
                Err(error @ Error::Malformed { .. }) => {
                    assert_eq!(self.read(frame).as_ref(), Err(error));
                    self.note("malformed");
                }
                Err(error) if self.bar.as_ref().is_some_and(|it| *error == it.1.clone().into()) => {
                    self.refused.push((frame, bytes));
                }
                Err(error) => {
                    assert!(error.is_transient(), "{error}");
                    self.note("failed");
                }
            }
        }
    }

    /// Reads as a new reader would, and checks that against all that was seen before.
    fn read(&mut self, frame: Frame) -> Result<Option<Bytes>, Error> {
        let read = self.find(frame);
        if let Ok(Some(bytes)) = &read {
            assert!(self.offered.contains(&(frame, bytes.clone())), "nobody put these bytes");
            self.decided.entry(frame).or_insert(bytes.clone());
        }
        if let Some(decided) = self.decided.get(&frame) {
            assert_eq!(read, Ok(Some(decided.clone())), "{frame:?} has changed");
        }
        read
    }

    fn find(&self, (module, number): Frame) -> Result<Option<Bytes>, Error> {
        let (block, slot) = self.layout.place(module, number)?;
        let mut view = ChainView::new(self.layout.clone(), block);
        loop {
            match view.find([slot].into_iter().collect()) {
                (found, None) => {
                    let pack = &self.chunks[&found[0].record.chunk.id];
                    return Ok(Some(pack.slice(found[0].frames[0].1.clone())));
                }
                (_, Some(Need::Records(link))) => {
                    let (prefix, after) = self.layout.listing(block, link);
                    if view.add_records(self.list(&prefix, &after)) == link {
                        let is_withheld = self.withheld == Some(view.id_of(link));
                        return if is_withheld {
                            Err(ClusterError::Unavailable.into())
                        } else {
                            Ok(None)
                        };
                    }
                }
                (_, Some(Need::Indexes(links))) => {
                    for (link, Record { chunk, .. }) in links {
                        let tail = Index::tail(&self.layout, chunk.size);
                        view.add_index(link, &self.chunks[&chunk.id][tail])?;
                    }
                }
            }
        }
    }

    fn list(&self, prefix: &str, after: &Option<ChunkId>) -> Vec<Record> {
        let is_wanted = |id: &ChunkId| id.as_str().starts_with(prefix) && Some(id) > after.as_ref();
        let chunks = self.chunks.iter().filter(|(id, _)| is_wanted(id)).take(PAGE_RECORDS);
        let chunks = chunks.map(|(id, bytes)| match Some(id) == self.withheld.as_ref() {
            true => Chunk { id: id.clone(), digest: WITHHELD_DIGEST, size: 0 },
            false => Chunk::of(id.clone(), bytes).unwrap(),
        });
        chunks.map(|chunk| Record::new(chunk, placement(0))).collect()
    }

    fn apply(&mut self, call: &Call) -> Result<Reply, ClusterError> {
        if let (Call::Put(id, bytes), Some((limit, error))) = (call, &self.bar)
            && (!self.chunks.contains_key(id) || *error == ClusterError::Denied)
            && self.chunks.values().chain([bytes]).map(Bytes::len).sum::<usize>() > *limit
        {
            return Err(error.clone());
        }
        match call {
            Call::Get(id) | Call::GetRange(id, _) | Call::Put(id, _)
                if Some(id) == self.withheld.as_ref() =>
            {
                Err(ClusterError::Unavailable)
            }
            Call::Get(id) => Ok(Reply::Bytes(self.chunks[id].clone())),
            Call::GetRange(id, at) => {
                Ok(Reply::Bytes(self.chunks[id].slice(at.start as usize..at.end as usize)))
            }
            Call::List { prefix, after } => Ok(Reply::Listed(self.list(prefix, after))),
            Call::Put(id, bytes) => match self.chunks.entry(id.clone()).or_insert(bytes.clone()) {
                stored if stored == bytes => Ok(Reply::Placed(placement(0))),
                _ => Err(ClusterError::Conflict),
            },
        }
    }

    /// Lets a call take effect, or if it has, end.
    fn step_call(&mut self, at: usize) {
        if self.calls[at].reply.is_none() {
            self.calls[at].reply = Some(self.apply(&self.calls[at].call.clone()));
            return;
        }
        let OpenCall { writer, token, puts_before, reply, .. } = self.calls.remove(at);
        let mut reply = reply.unwrap();
        if let Ok(Reply::Placed(placed)) = &mut reply {
            *placed = placement(self.placements.len() as u32);
            self.placements.push((puts_before, self.now));
        }
        self.event(writer, |core, now, out| core.on_reply(now, token, reply, out));
    }

    fn step_any_call(&mut self) {
        if !self.calls.is_empty() {
            let at = self.rng.random_range(0..self.calls.len());
            self.step_call(at);
        }
    }

    fn fail_call(&mut self, at: usize, error: ClusterError) {
        self.strays.push(self.calls[at].call.clone());
        self.calls[at].reply = Some(Err(error));
        self.step_call(at);
    }

    fn kill(&mut self, writer: usize) {
        self.writers[writer] = WriterCore::new(self.layout.clone(), TIMEOUT);
        self.unanswered.retain(|_, put| put.0 != writer);
        self.strays.extend(self.calls.extract_if(.., |it| it.writer == writer).map(|it| it.call));
    }

    fn pass(&mut self, time: Duration) {
        self.now += time;
        for writer in 0..self.writers.len() {
            if self.writers[writer].wake_at() <= self.now {
                self.event(writer, WriterCore::on_time);
            }
        }
    }

    /// With no more faults, every put is answered within 20 ms and the time that calls take.
    fn settle(&mut self) {
        self.pass(Duration::from_millis(20));
        (0..100_000).for_each(|_| self.step_any_call());
        assert_eq!((self.calls.len(), self.unanswered.len()), (0, 0));
        assert!(self.writers.iter().all(|writer| writer.memory_bytes() == 0));
    }
}

fn placement(generation: u32) -> Placement {
    let holder = |server| Holder { server: ServerId(server), incarnation: Default::default() };
    Placement { generation, holders: [0, 1, 2].map(holder) }
}

/// Sizes vary, some frames are empty, and half of the rivals have the same size.
fn content((module, number): Frame, version: u64) -> Bytes {
    format!("{module}:{number}:{version};")
        .repeat(((number / 3 + version * (number % 2)) % 4) as usize)
        .into()
}

fn run(seed: u64) -> World {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (modules, writers) = (rng.random_range(1..=2), rng.random_range(1..=4));
    let description = Description {
        modules,
        hosts: rng.random_range(1..=2),
        turn_frames: rng.random_range(1..=3),
        block_frames: [1, 3, 16, 100][rng.random_range(0..4)],
        ..Description::default()
    };
    let (has_faults, has_strangers) = (rng.random_bool(0.8), rng.random_bool(0.1));
    let mut world = World::new(seed, description, writers);
    let mut cursors = vec![0; writers];
    for _ in 0..600 {
        let writer = rng.random_range(0..writers);
        match rng.random_range(0..100) {
            0..30 => {
                let jumps = rng.random_bool(0.15);
                cursors[writer] = if jumps { rng.random_range(0..80) } else { cursors[writer] + 1 };
                let frame = (rng.random_range(0..modules), cursors[writer]);
                world.put(writer, frame, content(frame, rng.random_bool(0.2).into()));
            }
            30..40 => world.pass(Duration::from_millis(rng.random_range(0..12))),
            40..43 if has_faults && !world.calls.is_empty() => {
                let error =
                    if rng.random() { ClusterError::NoMajority } else { ClusterError::Unavailable };
                world.fail_call(rng.random_range(0..world.calls.len()), error);
            }
            43..45 if !world.strays.is_empty() => {
                let stray = world.strays.swap_remove(rng.random_range(0..world.strays.len()));
                let _ = world.apply(&stray);
            }
            45 if has_faults => world.kill(writer),
            46 if has_faults => world.pass(Duration::from_secs(rng.random_range(1..8))),
            47 if has_strangers => {
                let (block, _) = world.layout.place(0, rng.random_range(0..80)).unwrap();
                let id = world.layout.pack_id(block, rng.random_range(0..4));
                let _ = world.apply(&Call::Put(id, vec![7; rng.random_range(0..200)].into()));
            }
            48..58 => drop(world.read((rng.random_range(0..modules), rng.random_range(0..80)))),
            _ => world.step_any_call(),
        }
    }
    world.settle();
    for stray in std::mem::take(&mut world.strays) {
        let _ = world.apply(&stray);
    }
    for (frame, _) in world.offered.clone() {
        let _ = world.read(frame);
    }
    assert!(has_faults || world.count("failed") == 0);
    assert!(has_strangers || world.count("malformed") == 0);
    world
}

#[test]
fn every_promise_holds_for_each_frame_while_writers_race_and_die() {
    let seeds = std::env::var("SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let mut seen = BTreeSet::new();
    for seed in 0..seeds {
        let world = std::panic::catch_unwind(|| run(seed).counts);
        seen.extend(world.unwrap_or_else(|_| panic!("with seed {seed}")).into_keys());
    }
    assert_eq!(Vec::from_iter(seen), ["acknowledged", "calls", "conflict", "failed", "malformed"]);
}

#[test]
fn hosts_that_take_turns_or_each_write_a_module_make_one_call_for_a_block() {
    for (hosts, turn_frames, modules) in [(4, 1, 1), (4, 50, 1), (1, 1, 4), (2, 1, 2)] {
        let description =
            Description { hosts, turn_frames, modules, block_frames: 100, ..Default::default() };
        let mut world = World::new(0, description, 4);
        for frame in (0..800).flat_map(|number| (0..modules).map(move |module| (module, number))) {
            let host = frame.1 as u32 / turn_frames % hosts;
            world.put((u32::from(frame.0) * hosts + host) as usize, frame, content(frame, 0));
        }
        let blocks = 8 * u64::from(modules);
        assert_eq!(world.count("calls"), blocks, "a whole block does not wait");
        world.settle();
        assert_eq!((world.count("calls"), world.count("acknowledged")), (blocks, 100 * blocks));
    }
}

#[test]
fn a_writer_at_its_bound_still_makes_one_pack_of_a_block() {
    let (mut world, mut number) = (World::new(0, Description::default(), 1), 0);
    while world.writers[0].has_room_within(12 << 20) {
        world.put(0, (0, number), vec![0; 4096].into());
        number += 1;
    }
    assert_eq!((number, world.calls.len()), (3 * 1024, 3));
}

#[test]
fn only_a_pack_that_is_about_to_complete_its_block_waits_a_little_longer() {
    for (frames, calls_at_10_ms) in [(600, 1), (700, 0)] {
        let mut world = World::new(0, Description::default(), 1);
        (0..frames).for_each(|number| world.put(0, (0, number), "frame".into()));
        world.pass(Duration::from_millis(10));
        assert_eq!(world.calls.len(), calls_at_10_ms);
        world.pass(Duration::from_millis(5));
        assert_eq!(world.calls.len(), 1);
    }
}

fn three_packs_under_way() -> World {
    let mut world = World::new(0, Description::default(), 1);
    for number in 0..3 {
        world.put(0, (0, number), content((0, number), 1));
        world.pass(Duration::from_millis(20));
    }
    world
}

fn three_stored_packs() -> World {
    let mut world = World::new(0, Description::default(), 1);
    for number in 0..3 {
        world.put(0, (0, number), content((0, number), 1));
        world.settle();
    }
    world
}

#[test]
fn the_packs_that_wait_behind_a_put_leave_as_one_when_it_ends() {
    let mut world = three_packs_under_way();
    assert_eq!(world.calls.len(), 1);
    (0..4).for_each(|_| world.step_call(0));
    assert_eq!((world.count("calls"), world.count("acknowledged")), (2, 3));
}

/// Puts the frames at a random pace, while calls end at another.
fn put_unevenly(world: &mut World, numbers: std::ops::Range<u64>) {
    for number in numbers {
        world.put(0, (0, number), content((0, number), 0));
        let (pause, steps) = (world.rng.random_range(0..15), world.rng.random_range(0..3));
        world.pass(Duration::from_millis(pause));
        (0..steps).for_each(|_| world.step_any_call());
    }
    world.settle();
}

#[test]
fn a_frame_that_is_refused_for_good_is_never_stored() {
    let bars = [ClusterError::Sealed, ClusterError::OverQuota, ClusterError::Denied];
    for (seed, error) in (0..90).zip(bars.into_iter().cycle()) {
        let mut world = World::new(seed, Description::default(), 1);
        world.bar = Some((2000 + 50 * seed as usize, error));
        put_unevenly(&mut world, 0..100);
        assert!(!world.refused.is_empty());
        world.bar = None;
        put_unevenly(&mut world, 100..200);
        for (frame, _) in world.refused.clone() {
            assert_eq!(world.read(frame), Ok(None), "{frame:?} with seed {seed}");
        }
    }
}

#[test]
fn a_replay_is_acknowledged_in_every_stage_and_stores_nothing() {
    let bars = [Some((0, ClusterError::Sealed)), Some((0, ClusterError::OverQuota)), None];
    for (seed, bar) in (0..90).zip(bars.into_iter().cycle()) {
        let mut world = World::new(seed, Description::default(), 1);
        put_unevenly(&mut world, 0..30);
        let stored = world.chunks.clone();
        world.kill(0);
        world.bar = bar;
        put_unevenly(&mut world, 0..30);
        assert_eq!((world.count("acknowledged"), &world.chunks), (60, &stored), "seed {seed}");
    }
}

#[test]
fn a_backlog_is_answered_in_time_and_does_not_outlast_the_outage() {
    let mut world = World::new(0, Description::default(), 1);
    let step = Duration::from_millis(50);
    let per_timeout = (TIMEOUT.as_millis() / step.as_millis()) as u64;
    for number in 0..3 * per_timeout {
        world.put(0, (0, number), vec![0; 1000].into());
        world.event(0, WriterCore::flush);
        world.pass(step);
        if number + 1 == per_timeout {
            world.fail_call(0, ClusterError::NoMajority);
        } else if number >= per_timeout * 3 / 2 {
            world.step_call(0);
        }
        assert!(world.unanswered.len() as u64 <= per_timeout, "one has outlasted its timeout");
    }
    world.settle();
    assert!((per_timeout / 2..per_timeout / 2 + 5).contains(&world.count("failed")));
}

#[test]
fn a_pack_that_times_out_does_not_take_later_ones_with_it() {
    let mut world = three_packs_under_way();
    world.fail_call(0, ClusterError::Unavailable);
    world.settle();
    assert_eq!((world.count("failed"), world.count("acknowledged")), (1, 2));
}

#[test]
fn the_packs_that_wait_behind_a_refused_one_are_refused_with_it() {
    let mut world = three_packs_under_way();
    world.fail_call(0, ClusterError::NoMajority);
    assert_eq!(world.count("failed"), 3);
}

#[test]
fn the_pack_behind_a_busy_one_asks_for_itself_at_once_and_its_wait_counts() {
    let mut world = three_packs_under_way();
    world.pass(Duration::from_secs(1));
    for failed in 1..=3 {
        // The first call began as its pack was sealed.
        assert_eq!(world.calls[0].waited >= Duration::from_secs(1), failed > 1);
        world.fail_call(0, ClusterError::Busy);
        assert_eq!(world.count("failed"), failed);
    }
}

#[test]
fn a_retry_is_refused_without_waiting_for_its_read() {
    let mut world = three_stored_packs();
    world.put(0, (0, 1), content((0, 1), 1));
    (0..2).for_each(|_| world.pass(Duration::from_millis(500)));
    assert!(matches!(world.calls[0].call, Call::Get(_)));
    world.fail_call(1, ClusterError::NoMajority);
    assert_eq!(world.count("failed"), 1);
    world.settle();
}

#[test]
fn a_new_writer_joins_a_long_chain_without_reading_it() {
    let mut world = three_stored_packs();
    world.kill(0);
    world.put(0, (0, 3), content((0, 3), 0));
    world.settle();
    assert_eq!(world.count("calls"), 3 + 3, "a conflict, a listing and a put");
}

#[test]
fn a_new_writer_joins_a_chain_while_a_recovery_refuses_listings() {
    let mut world = three_stored_packs();
    world.kill(0);
    world.put(0, (0, 3), content((0, 3), 0));
    world.pass(Duration::from_millis(20));
    for _ in 0..100 {
        match world.calls.iter().position(|it| matches!(it.call, Call::List { .. })) {
            Some(at) => world.fail_call(at, ClusterError::Unavailable),
            None => world.step_any_call(),
        }
    }
    assert_eq!(world.count("acknowledged"), 4);
}

#[test]
fn a_replay_over_many_small_packs_does_not_time_out_while_it_advances() {
    let mut world = three_stored_packs();
    (0..3).for_each(|number| world.put(0, (0, number), content((0, number), 1)));
    world.event(0, WriterCore::flush);
    for _ in 0..10 {
        world.now += TIMEOUT / 2;
        (0..2 * world.calls.len()).for_each(|_| world.step_call(0));
    }
    assert_eq!(world.count("acknowledged"), 6);
}

#[test]
fn a_late_frame_reads_only_the_indexes_of_later_packs_and_has_time_for_each() {
    let mut world = World::new(0, Description::default(), 1);
    put_unevenly(&mut world, 1..100);
    world.kill(0);
    world.put(0, (0, 0), "late".into());
    world.event(0, WriterCore::flush);
    while let Some(open) = world.calls.first() {
        assert!(!matches!(open.call, Call::Get(_)), "a whole pack is read");
        world.now += TIMEOUT / 8;
        world.step_call(0);
    }
    assert_eq!(world.count("acknowledged"), 100);
}

#[test]
fn a_pause_that_is_well_within_the_timeout_fails_no_frame_on_a_link_that_keeps_up() {
    let (step, frame) = (Duration::from_millis(50), Bytes::from(vec![0; 100_000]));
    for (pause, bytes_per_step) in [(60..190, 170_000), (60..220, 120_000), (0..130, 170_000)] {
        let (mut world, mut sent) = (World::new(0, Description::default(), 1), 0);
        for number in 0..400 {
            world.put(0, (0, number), frame.clone());
            world.pass(step);
            sent += if pause.contains(&number) { 0 } else { bytes_per_step };
            while let Some(Call::Put(_, pack)) = world.calls.first().map(|it| &it.call)
                && pack.len() <= sent
            {
                sent -= pack.len();
                (0..2).for_each(|_| world.step_call(0));
            }
            sent *= world.calls.len();
        }
        assert_eq!(world.count("failed"), 0, "with the pause {pause:?}");
    }
}

#[test]
fn a_withheld_pack_is_not_passed_over() {
    let mut world = three_stored_packs();
    world.kill(0);
    world.withheld = world.chunks.keys().nth(1).cloned();
    world.put(0, (0, 1), "other bytes".into());
    world.pass(Duration::from_millis(20));
    (0..100).for_each(|_| world.step_any_call());
    world.pass(TIMEOUT);
    world.settle();
    assert_eq!((world.count("acknowledged"), world.count("failed")), (3, 1));
    assert_eq!(world.find((0, 1)), Err(ClusterError::Unavailable.into()));
}

#[test]
fn a_writer_that_outlives_the_end_of_its_chain_puts_nothing_behind_the_gap() {
    let mut world = three_stored_packs();
    world.put(0, (0, 3), content((0, 3), 0));
    world.pass(Duration::from_millis(20));
    world.chunks.pop_last();
    world.event(0, WriterCore::on_new_log);
    world.settle();
    assert_eq!(world.count("acknowledged"), 4);
}

#[test]
fn bytes_that_lost_a_conflict_do_not_take_the_place_of_a_lost_pack() {
    let mut world = three_stored_packs();
    world.put(0, (0, 1), "other bytes".into());
    world.put(0, (0, 3), content((0, 3), 0));
    world.settle();
    assert_eq!(world.count("conflict"), 1);
    world.chunks.values_mut().nth(1).unwrap().clear();
    assert_eq!((world.find((0, 1)), world.find((0, 3))), (Ok(None), Ok(Some(content((0, 3), 0)))));
}

#[test]
fn a_new_frame_does_not_wait_with_a_retry_for_a_pack_out_of_reach() {
    let mut world = three_stored_packs();
    (2..4).for_each(|number| world.put(0, (0, number), content((0, number), 1)));
    (0..2).for_each(|_| world.pass(Duration::from_millis(500)));
    while let Some(at) = world.calls.iter().position(|it| !matches!(it.call, Call::Get(_))) {
        world.step_call(at);
    }
    assert_eq!(world.count("acknowledged"), 4);
    world.settle();
    assert_eq!(world.count("acknowledged"), 5);
}

#[test]
fn a_replay_mends_packs_that_cannot_be_read() {
    for seed in 0..120 {
        let (reads_hang, is_new_writer) = (seed % 2 == 0, seed % 3 == 0);
        let mut world = World::new(seed, Description::default(), 1);
        put_unevenly(&mut world, 0..30);
        let stored = world.chunks.clone();
        if is_new_writer {
            world.kill(0);
        }
        let mut replay = Vec::from_iter(0..30);
        if seed >= 60 {
            replay.shuffle(&mut world.rng);
        }
        for number in replay {
            world.put(0, (0, number), content((0, number), 0));
            world.pass(Duration::from_millis(4));
        }
        let is_read = |it: &OpenCall| matches!(it.call, Call::Get(_) | Call::GetRange(..));
        for _ in 0..1000 {
            world.pass(Duration::from_millis(50));
            while let Some(at) = world.calls.iter().position(|it| !is_read(it)) {
                world.step_call(at);
            }
            if !reads_hang && !world.calls.is_empty() {
                world.fail_call(0, ClusterError::Unavailable);
            }
        }
        assert_eq!((world.count("acknowledged"), &world.chunks), (60, &stored), "seed {seed}");
        assert_eq!(world.writers[0].memory_bytes(), 0);
    }
}

#[test]
fn other_bytes_do_not_mend_a_pack() {
    let mut world = three_stored_packs();
    let other = content((0, 1), 1).iter().map(|byte| byte ^ 1).collect();
    world.put(0, (0, 1), other);
    for _ in 0..20 {
        world.pass(Duration::from_millis(250));
        assert!(!world.calls.iter().any(|it| matches!(it.call, Call::Put(..))));
        while let Some(at) = world.calls.iter().position(|it| !matches!(it.call, Call::Get(_))) {
            world.step_call(at);
        }
    }
    world.settle();
    assert_eq!(world.count("conflict"), 1);
}

#[test]
fn a_read_of_two_frames_needs_no_pack_between_them() {
    let world = three_stored_packs();
    let mut view = ChainView::new(world.layout.clone(), world.layout.place(0, 0).unwrap().0);
    view.add_records(world.list("", &None));
    let (_, Some(Need::Indexes(links))) = view.find([0, 2].into_iter().collect()) else { panic!() };
    assert_eq!(Vec::from_iter(links.iter().map(|it| it.0)), [0, 2]);
}

#[test]
fn what_is_stored_never_changes() {
    let description = Description { block_frames: 4, ..Description::array("uint8", &[2]) };
    assert_eq!(
        str::from_utf8(&description.encode().unwrap()).unwrap(),
        "{\"block_frames\":4,\"chunkcast_series\":1,\"codec\":null,\"dtype\":\"uint8\",\"hosts\":1,\
         \"metadata\":{},\"modules\":1,\"shape\":[2],\"turn_frames\":1}\n"
    );
    let mut world = World::new(0, description, 1);
    world.put(0, (0, 5), "ab".into());
    world.put(0, (0, 6), "cd".into());
    world.settle();
    let pack = &world.chunks["run/series.pack.000000000000004.000.000000"];
    let (entry, count) = (b"\x01\0\x02\0\x02\0\0\0", b"\x01\0\0\0");
    let check = b"\xe6\xfb\x1f~\x97\x88\xb3U\xae\xb2\xcc\x1aN\xe9s5";
    assert_eq!(*pack, [&b"abcd\0\0"[..], entry, count, check, b"ccpack1\n"].concat());
}
