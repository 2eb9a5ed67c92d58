//! Gathers frames into packs, and hands each pack to its chain.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::Time;

use super::buffers::{Buffer, Pool};
use super::chain::{Calls, Chain, Context, Frame, Parcel, is_timeout};
use super::{Call, Effect, Reply, Ticket};
use crate::Error;
use crate::format::{Block, Index, Layout, MAX_PACK_BYTES, Pack, Slots};

/// How long a pack stays open for more frames. A frame may wait 20 ms, which leaves slack for a late
/// timer.
pub const LINGER: Duration = Duration::from_millis(10);
/// A pack stays open so much longer if, at its pace, that completes its block. Otherwise the last few
/// frames would cost a second record, and each reader of them a listing.
const LINGER_TO_COMPLETE: Duration = Duration::from_millis(5);
/// A read can do without a majority, so it may try for long. A writer must be refused within 2 s, so
/// while it reads a pack it asks the voters this often.
const PROBE_EVERY: Duration = Duration::from_millis(250);
/// What is known of so many chains is kept for later frames. Any other is learnt again from a conflict.
const MAX_IDLE_CHAINS: usize = 4096;

/// One writer of a series. Call [`on_time`](Self::on_time) at [`wake_at`](Self::wake_at), and
/// [`on_reply`](Self::on_reply) once for each call. The caller bounds
/// [`memory_bytes`](Self::memory_bytes), by holding frames back.
pub struct WriterCore {
    layout: Arc<Layout>,
    timeout: Duration,
    pool: Pool,
    blocks: BTreeMap<Block, BlockState>,
    /// When each open pack is due, the earliest first. Some may have gone already.
    due: VecDeque<(Time, Block)>,
    calls: Calls,
    /// No chain needs the time before this.
    chains_wake_at: Time,
    /// The token of the open probe, and when the last one ended.
    probe: Option<u64>,
    probed_at: Time,
    memory_bytes: usize,
    /// Where the last frame went.
    filling: Option<Block>,
    /// The largest of late, for which a new pack has room. To outgrow its buffer costs a copy.
    usual_pack_bytes: usize,
    /// With more blocks than this, idle ones are forgotten.
    sweep_above: usize,
}

#[derive(Default)]
struct BlockState {
    open: Option<OpenPack>,
    /// Every slot that this writer has put. Once that is all, no pack need wait.
    seen: Slots,
    seen_count: u32,
    chain: Chain,
}

struct OpenPack {
    buffer: Buffer,
    index: Index,
    frames: Vec<Frame>,
    since: Time,
}

impl WriterCore {
    /// A frame is tried for `timeout`.
    pub fn new(layout: Arc<Layout>, timeout: Duration) -> WriterCore {
        WriterCore {
            layout,
            timeout,
            pool: Pool::default(),
            blocks: BTreeMap::new(),
            due: VecDeque::new(),
            calls: Calls::default(),
            chains_wake_at: Time::NEVER,
            probe: None,
            probed_at: Time::ZERO,
            memory_bytes: 0,
            filling: None,
            usual_pack_bytes: 0,
            sweep_above: MAX_IDLE_CHAINS,
        }
    }

    /// Copies a frame into its pack. Unless this fails, an [`Effect::Answer`] will name the ticket.
    pub fn put(
        &mut self,
        now: Time,
        module: u16,
        ticket: Ticket,
        bytes: &[u8],
        out: &mut Vec<Effect>,
    ) -> Result<(), Error> {
        let (block, slot) = self.layout.place(module, ticket.number)?;
        self.layout.check_size(bytes.len())?;
        let cannot_take = |open: &OpenPack| {
            open.index.slots().contains(slot) || open.buffer.len() + bytes.len() > MAX_PACK_BYTES
        };
        // One lookup serves nearly every frame, and a backlog makes that deep.
        let mut state = self.blocks.entry(block).or_default();
        if state.open.as_ref().is_some_and(cannot_take) {
            self.seal(now, block, out);
            state = self.blocks.entry(block).or_default();
        }

        self.filling = Some(block);
        let room = bytes.len() + Index::max_trailer_bytes(&self.layout);
        self.memory_bytes -= state.open.as_ref().map_or(0, |open| open.buffer.capacity());
        let open = state.open.get_or_insert_with(|| {
            self.due.push_back((now + LINGER, block));
            let buffer = self.pool.take(room.max(self.usual_pack_bytes.min(MAX_PACK_BYTES)));
            OpenPack { buffer, index: Index::default(), frames: Vec::new(), since: now }
        });
        open.buffer.reserve(room);
        open.buffer.append(bytes);
        open.index.push(slot, bytes.len() as u32);
        open.frames.push(Frame { ticket, slot });
        self.memory_bytes += open.buffer.capacity();

        let is_new = !state.seen.contains(slot);
        state.seen.insert(slot);
        state.seen_count += u32::from(is_new);
        let ends_block = is_new && state.seen_count == self.layout.description().block_frames;
        if ends_block || open.buffer.len() + bytes.len() > MAX_PACK_BYTES {
            self.seal(now, block, out);
        }
        Ok(())
    }

    /// Sends every open pack now.
    pub fn flush(&mut self, now: Time, out: &mut Vec<Effect>) {
        while let Some((_, block)) = self.due.pop_front() {
            self.seal(now, block, out);
        }
    }

    pub fn wake_at(&self) -> Time {
        let pack_due = self.due.front().map_or(Time::NEVER, |&(due, _)| due);
        pack_due.min(self.probe_at()).min(self.chains_wake_at)
    }

    fn probe_at(&self) -> Time {
        let oldest_read = self.calls.reads.values().next().filter(|_| self.probe.is_none());
        oldest_read.map_or(Time::NEVER, |&began| began.max(self.probed_at) + PROBE_EVERY)
    }

    pub fn on_time(&mut self, now: Time, out: &mut Vec<Effect>) {
        if self.chains_wake_at <= now {
            self.chains_wake_at = Time::NEVER;
            for block in Vec::from_iter(self.calls.blocks.values().copied()) {
                self.with_chain(now, block, out, Chain::advance);
            }
        }
        if self.probe_at() <= now {
            let token = *self.probe.insert(self.calls.new_token());
            let call = Call::List { prefix: self.layout.end_id().to_string(), after: None };
            let waited =
                self.calls.reads.values().next().map_or(Duration::ZERO, |&began| now - began);
            out.push(Effect::Call { token, call, waited, timeout: self.timeout });
            let slow = self.calls.reads.iter().filter(|&(_, &began)| began + PROBE_EVERY <= now);
            for block in Vec::from_iter(slow.map(|(read, _)| self.calls.blocks[read])) {
                self.with_chain(now, block, out, Chain::on_slow_read);
            }
        }
        while let Some((_, block)) = self.due.pop_front_if(|(due, _)| *due <= now) {
            let Some(open) = self.open_pack(block).filter(|it| it.since + LINGER <= now) else {
                continue;
            };
            let lacking = self.layout.description().block_frames - self.blocks[&block].seen_count;
            let is_on_course =
                lacking > 0 && LINGER * lacking <= LINGER_TO_COMPLETE * open.frames.len() as u32;
            let latest = open.since + LINGER + LINGER_TO_COMPLETE;
            if is_on_course && now < latest {
                self.due.insert(self.due.partition_point(|it| it.0 <= latest), (latest, block));
            } else {
                self.seal(now, block, out);
            }
        }
    }

    pub fn on_reply(
        &mut self,
        now: Time,
        token: u64,
        reply: Result<Reply, chunkcast_client::Error>,
        out: &mut Vec<Effect>,
    ) {
        if self.probe.take_if(|probe| *probe == token).is_some() {
            self.probed_at = now;
            let Some(refusal) = reply.err().filter(|error| !is_timeout(error)) else { return };
            for read in std::mem::take(&mut self.calls.reads).into_keys() {
                self.on_reply(now, read, Err(refusal.clone()), out);
            }
        } else if let Some(block) = self.calls.blocks.remove(&token) {
            self.calls.reads.remove(&token);
            self.with_chain(now, block, out, |chain, cx| chain.on_reply(token, reply, cx));
        }
    }

    /// Call this before any reply of a log that has replaced the last. Links that were known may be gone.
    pub fn on_new_log(&mut self, now: Time, out: &mut Vec<Effect>) {
        self.calls.blocks.clear();
        self.calls.reads.clear();
        for block in Vec::from_iter(self.blocks.keys().copied()) {
            self.with_chain(now, block, out, Chain::start_over);
        }
    }

    /// What the packs under way hold. It is 0 exactly when nothing is left to do.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Whether another frame keeps within this bound, give or take a pack. The pack that is being filled
    /// does not count, or a writer at its bound would send a frame or two in each.
    pub fn has_room_within(&self, memory_bytes: usize) -> bool {
        let filling = || self.open_pack(self.filling?).map(|open| open.buffer.capacity());
        self.memory_bytes < memory_bytes
            || self.memory_bytes - filling().unwrap_or(0) < memory_bytes
    }

    /// Whether every pack that was sealed by this time has all its answers.
    pub fn has_answered_up_to(&self, time: Time) -> bool {
        // A chain that is not idle has an open call.
        self.calls.blocks.values().all(|block| self.blocks[block].chain.has_answered_up_to(time))
    }

    fn open_pack(&self, block: Block) -> Option<&OpenPack> {
        self.blocks.get(&block)?.open.as_ref()
    }

    fn seal(&mut self, now: Time, block: Block, out: &mut Vec<Effect>) {
        let open = self.blocks.get_mut(&block).and_then(|state| state.open.take());
        let Some(OpenPack { mut buffer, index, frames, .. }) = open else { return };
        let needed = buffer.len() + Index::max_trailer_bytes(&self.layout);
        self.usual_pack_bytes = needed.max(self.usual_pack_bytes / 16 * 15);
        buffer.append(&index.trailer(&self.layout, block));
        let capacity = buffer.capacity();
        self.memory_bytes -= capacity;
        let pack = Pack { bytes: Bytes::from_owner(buffer), index };
        let parcel = Parcel::new(pack, frames, capacity, now..now + self.timeout);
        self.with_chain(now, block, out, |chain, cx| chain.add(parcel, cx));
    }

    fn with_chain(
        &mut self,
        now: Time,
        block: Block,
        out: &mut Vec<Effect>,
        event: impl FnOnce(&mut Chain, &mut Context),
    ) {
        let state = self.blocks.entry(block).or_default();
        let (timeout, layout) = (self.timeout, &self.layout);
        let mut cx = Context { now, timeout, layout, block, calls: &mut self.calls, out };
        self.memory_bytes -= state.chain.memory_bytes();
        event(&mut state.chain, &mut cx);
        self.memory_bytes += state.chain.memory_bytes();
        self.chains_wake_at = match self.calls.blocks.is_empty() {
            true => Time::NEVER,
            false => self.chains_wake_at.min(state.chain.wake_at()),
        };

        let is_idle = |state: &BlockState| state.open.is_none() && state.chain.is_idle();
        if is_idle(state) && state.seen_count == self.layout.description().block_frames {
            self.blocks.remove(&block);
        }
        if self.blocks.len() > self.sweep_above {
            self.blocks.retain(|_, state| !is_idle(state));
            self.sweep_above = self.blocks.len() + MAX_IDLE_CHAINS;
        }
    }
}
