//! What follows a load: waiting for the cluster to heal, reading everything back, auditing disks.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use chunkcast_check::{Call, DiskCopy, History, Op, Outcome, Record, frame_id, frame_of};
use chunkcast_client::Client;
use chunkcast_disk::RealDisk;
use chunkcast_wire::timeouts::REST_BEFORE_MOVE;
use chunkcast_wire::{ChunkId, ClusterStatus, ServerId};
use chunkcast_workload::{self as lab, Host};
use tokio::task::JoinSet;

use crate::{Clock, block_on, filler, interrupt, load, status};

/// Healing may take any time while it gets somewhere. This outlasts an abandoned claim's life.
const STANDSTILL_PATIENCE: Duration = Duration::from_secs(45);
/// The log does not see a released copy being freed, so it must have been idle for this long.
const QUIET: Duration = Duration::from_millis(400);
const POLL_EVERY: Duration = Duration::from_millis(50);
const SCRUB_PATIENCE: Duration = Duration::from_secs(300);
const READ_PATIENCE: Duration = Duration::from_secs(10);
/// The read-back stops trying after so many failures, each of which may have taken its timeout.
const READ_FAILURES_MAX: usize = 256;
/// The read-back keeps so many bytes on their way. A small read is two or three round trips and
/// little else, so between machines it takes many of them at once to keep a client busy.
const READ_BYTES_IN_FLIGHT: usize = 256 << 20;
const MIN_READS_IN_FLIGHT: usize = 64;
const MAX_READS_IN_FLIGHT: usize = 1024;
/// Frames of series are read in batches, each half as large as the number of reads in flight.
const BATCHES_IN_FLIGHT: usize = 8;

/// Has every server verify its disk, which ends only after it has claimed again what it must.
pub fn scrub(client: &Client, servers: &[u16]) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    runtime.block_on(async {
        let mut scrubs = JoinSet::new();
        for server in servers.iter().copied().map(ServerId) {
            let client = client.with_timeout(SCRUB_PATIENCE);
            scrubs.spawn(async move {
                client.scrub(server).await.with_context(|| format!("cannot scrub {server}"))
            });
        }
        while !scrubs.is_empty() {
            interrupt::check()?;
            if let Ok(Some(outcome)) = tokio::time::timeout(POLL_EVERY, scrubs.join_next()).await {
                outcome??;
            }
        }
        Ok(())
    })
}

/// What is left to do, in words. A change of these words is progress.
fn unfinished(status: Option<&ClusterStatus>) -> Option<String> {
    let Some(status) = status.filter(|status| status.leader.is_some()) else {
        return Some("there is no leader".into());
    };
    let (healing, pending_claims) = (status.healing, status.pending_claims);
    let ([none, one, two], to_move) = (healing.short, healing.to_move);
    // A chunk with no copy left cannot heal. The checker judges whether it had to be lost.
    let whole = healing.surveyed && one + two + to_move + pending_claims == 0;
    (!whole).then(|| {
        format!(
            "chunks with no, one and two copies: {none}, {one}, {two}; to move: {to_move}; \
             pending claims: {pending_claims}; copies rebuilt: {}",
            healing.rebuilt
        )
    })
}

/// Returns once no chunk is short of copies, and every abandoned claim has expired.
pub fn await_healing(client: &Client) -> Result<()> {
    let (mut last, mut since) = (None, Instant::now());
    loop {
        let status = status(client);
        let left = unfinished(status.as_ref());
        // A move would upset the audit. But there may be no room for one, which is no failure.
        let may_move = status.as_ref().is_some_and(|it| !it.healing.balance.is_at_rest());
        let quiet = if may_move { QUIET + REST_BEFORE_MOVE * 3 } else { QUIET };
        let now = Some((left.clone(), status.map(|status| status.healing.rebuilt)));
        if now != last {
            (last, since) = (now, Instant::now());
        }
        match left {
            None if since.elapsed() >= quiet => return Ok(()),
            Some(left) if since.elapsed() >= STANDSTILL_PATIENCE => {
                bail!("healing stood still for {STANDSTILL_PATIENCE:?}: {left}")
            }
            _ => interrupt::sleep(POLL_EVERY)?,
        }
    }
}

/// Returns once each of `servers` has no copy left to claim or free. The log cannot tell that, as it
/// does not see a released copy leave the disk. It gives up if the count stops falling, which it does
/// for damaged copies of a chunk that is lost, and leaves the judgement to the audit.
pub fn await_releases(client: &Client, servers: &[u16]) -> Result<()> {
    let some_are_lost = status(client).is_some_and(|status| status.healing.short[0] > 0);
    let patience = if some_are_lost { Duration::from_secs(3) } else { STANDSTILL_PATIENCE };
    let (mut fewest, mut since) = (u64::MAX, Instant::now());
    let mut busy = servers.to_vec();
    while !busy.is_empty() && since.elapsed() < patience {
        let mut left = 0;
        for server in std::mem::take(&mut busy) {
            let vitals = block_on(client.vitals(ServerId(server)))
                .with_context(|| format!("server:{server} does not say how it is"))?;
            if vitals.catching_up || vitals.copies_in_progress > 0 {
                left += vitals.copies_in_progress + 1;
                busy.push(server);
            }
        }
        if left < fewest {
            (fewest, since) = (left, Instant::now());
        }
        interrupt::sleep(POLL_EVERY)?;
    }
    Ok(())
}

/// How many reads of the chunks in `history` may be open at once.
pub fn reads_in_flight(history: &History) -> usize {
    let sizes = history.ops.iter().filter_map(|op| match op.call {
        Call::Put(content) => Some(content.size as usize),
        _ => None,
    });
    let largest = sizes.max().unwrap_or(usize::MAX).max(1);
    (READ_BYTES_IN_FLIGHT / largest).clamp(MIN_READS_IN_FLIGHT, MAX_READS_IN_FLIGHT)
}

/// Reads each of `ids` once, as the conductor. Several clients spread the work of TLS.
pub fn read_back(
    clients: &[Client],
    ids: &[&str],
    in_flight: usize,
    clock: Clock,
) -> Result<Vec<Op>> {
    tokio::runtime::Builder::new_multi_thread().build()?.block_on(async {
        let (frames, ids): (Vec<&str>, _) = ids.iter().partition(|id| frame_of(id).is_some());
        let mut ops = read_frames_back(clients, &frames, in_flight, clock).await?;
        ops.reserve(ids.len());
        let mut reads = JoinSet::new();
        let mut waiting = ids.iter().zip(clients.iter().cycle());
        let mut failures = 0;
        loop {
            while reads.len() < in_flight
                && failures < READ_FAILURES_MAX
                && let Some((id, client)) = waiting.next()
            {
                reads.spawn(read(client.with_timeout(READ_PATIENCE), ChunkId::new(id)?, clock));
            }
            let Some(op) = reads.join_next().await.transpose()? else { return Ok(ops) };
            failures += usize::from(op.outcome == Outcome::Unavailable);
            ops.push(op);
            interrupt::check()?;
        }
    })
}

async fn read_frames_back(
    clients: &[Client],
    ids: &[&str],
    in_flight: usize,
    clock: Clock,
) -> Result<Vec<Op>> {
    let readers = Vec::from_iter(clients.iter().map(|it| (it, load::series::Readers::default())));
    let frames = Vec::from_iter(ids.iter().filter_map(|id| frame_of(id)));
    let batches = frames.chunk_by(|a, b| a.0 == b.0).flat_map(|run| run.chunks(in_flight / 2));
    let mut waiting = batches.zip(readers.iter().cycle());
    let (mut ops, mut reads, mut failures) = (Vec::with_capacity(ids.len()), JoinSet::new(), 0);
    loop {
        while reads.len() < BATCHES_IN_FLIGHT
            && failures < READ_FAILURES_MAX
            && let Some((batch, (client, readers))) = waiting.next()
        {
            let (client, readers) = (client.with_timeout(READ_PATIENCE), readers.clone());
            let (run, numbers) =
                (batch[0].0.to_owned(), Vec::from_iter(batch.iter().map(|it| it.1)));
            reads.spawn(async move {
                let invoke_ns = clock.now();
                let outcomes = readers.read(&client, &run, numbers.clone()).await;
                let op =
                    |(number, outcome)| read_op(frame_id(&run, number), invoke_ns, clock, outcome);
                Vec::from_iter(numbers.into_iter().zip(outcomes).map(op))
            });
        }
        let Some(batch) = reads.join_next().await.transpose()? else { return Ok(ops) };
        failures += usize::from(batch[0].outcome == Outcome::Unavailable);
        ops.extend(batch);
        interrupt::check()?;
    }
}

async fn read(client: Client, id: ChunkId, clock: Clock) -> Op {
    let invoke_ns = clock.now();
    let outcome = load::get(&client, id.clone()).await;
    read_op(id.to_string(), invoke_ns, clock, outcome)
}

fn read_op(id: String, invoke_ns: lab::Nanos, clock: Clock, outcome: Outcome) -> Op {
    let (host, call) = (Host::Conductor, Call::Get);
    Op { host, id, call, due_ns: invoke_ns, invoke_ns, return_ns: clock.now(), outcome }
}

/// Every committed placement, from the load's IDs on.
pub fn records(client: &Client) -> Result<Vec<Record>> {
    let (mut records, mut after) = (Vec::new(), Some(filler::end()));
    loop {
        let page = block_on(client.list("", after)).context("cannot list the chunks")?;
        records.extend(page.records.iter().map(lab::record));
        after = page.records.last().map(|record| record.chunk.id.clone());
        if !page.more {
            return Ok(records);
        }
    }
}

/// Every copy in a stopped server's data folder, each verified.
pub fn copies(server: u16, data: &Path) -> Result<Vec<DiskCopy>> {
    let audit = || {
        anyhow::Ok(chunkcast_store::audit(&RealDisk::open(
            data.join(chunkcast_server::CHUNKS_FOLDER),
        )?)?)
    };
    let audit = audit().with_context(|| format!("cannot audit the disk of server:{server}"))?;
    let copies = audit.copies.iter().map(|copy| DiskCopy {
        server,
        id: copy.chunk.id.to_string(),
        content: lab::content(&copy.chunk),
        good: copy.sound,
    });
    Ok(copies.collect())
}

/// The index and the digest of a stopped voter's table, if there is one in that folder.
pub fn table(folder: &Path) -> Result<Option<(u64, String)>> {
    if !folder.exists() {
        return Ok(None);
    }
    let table = chunkcast_voter::table_digest(&RealDisk::open(folder)?)?;
    Ok(table.map(|(index, digest)| (index, digest.to_string())))
}
