//! A writer's packs on their way into one chain.
//!
//! Each walks the chain from link 0. It passes links that have none of its frames, gives up the
//! frames that a link has, and takes the first free name. Packs that wait for one name are joined.
//!
//! Nothing is put beyond a name that may be free. Such a pack would take effect whenever that name is
//! taken, so its frames could never be refused for good.

mod rebuilding;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_client::Error as ClusterError;
use chunkcast_wire::{Placement, Time, WITHHELD_DIGEST};

use self::rebuilding::Records;
use super::{Answers, Call, Effect, Reply, Ticket};
use crate::Error;
use crate::format::{Block, Index, LINK_LIMIT, Layout, Pack, Slots};

/// A chain has one put under way, so this bounds the bytes that one block takes in a round trip.
const MAX_JOINED_BYTES: usize = 16 << 20;
/// A pack of this size takes hardly longer than any smaller one.
const SMALL_PACK_BYTES: usize = 256 << 10;
/// During a recovery a new run takes writes, but nothing is listed. So after this long, in which a lost
/// majority would have shown, the links are read instead.
const LISTING_PATIENCE: Duration = Duration::from_secs(3);

/// What a chain needs from its writer for one event.
pub(super) struct Context<'a> {
    pub now: Time,
    pub timeout: Duration,
    pub layout: &'a Layout,
    pub block: Block,
    pub calls: &'a mut Calls,
    pub out: &'a mut Vec<Effect>,
}

/// The chains' open calls, by token.
#[derive(Default)]
pub(super) struct Calls {
    pub blocks: BTreeMap<u64, Block>,
    /// Those that read a pack, and when they began.
    pub reads: BTreeMap<u64, Time>,
    last_token: u64,
}

impl Calls {
    pub fn new_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    fn give_up(&mut self, token: u64) {
        self.blocks.remove(&token);
        self.reads.remove(&token);
    }
}

/// Whether a call has run out of time, as opposed to being refused.
pub(super) fn is_timeout(error: &ClusterError) -> bool {
    matches!(error, ClusterError::Busy | ClusterError::Unavailable | ClusterError::Waiting(_))
}

#[derive(Clone, Copy)]
pub(super) struct Frame {
    pub ticket: Ticket,
    pub slot: u16,
}

fn bytes_of(frames: &[Frame], pack: &Pack) -> Vec<Bytes> {
    let ranges = BTreeMap::from_iter(pack.index.frames());
    frames.iter().map(|frame| pack.bytes.slice(ranges[&frame.slot].clone())).collect()
}

/// What the writer knows of a name. Of a name that may be free it knows nothing.
enum Link {
    /// It is putting a pack with these frames there.
    Sending(Slots),
    /// Another pack has it.
    Taken,
    /// The same, and that pack has no slot after `last`.
    UpTo {
        last: u16,
        size: Option<u32>,
    },
    Has(Slots),
    Malformed {
        last: u16,
        error: Error,
    },
}

impl Link {
    fn may_have_any(&self, wanted: Slots) -> bool {
        match self {
            Link::Sending(slots) | Link::Has(slots) => !(*slots & wanted).is_empty(),
            Link::Taken => true,
            Link::UpTo { last, .. } | Link::Malformed { last, .. } => wanted.first() <= Some(*last),
        }
    }
}

/// A pack, and those of its frames that have no answer yet.
pub(super) struct Parcel {
    pack: Pack,
    frames: Vec<Frame>,
    slots: Slots,
    memory_bytes: usize,
    /// From when it was sealed until it is given up.
    life: Range<Time>,
    /// Every earlier link is committed, and has none of `frames`.
    reached: u32,
    /// Its pack is the one that the link reached has, and only needs three live holders.
    is_retry: bool,
    call: Option<OpenCall>,
}

#[derive(Clone, Copy)]
struct OpenCall {
    token: u64,
    link: u32,
    is_put: bool,
    is_read: bool,
    /// The size of the pack, if only its index is read.
    index_of: Option<u32>,
    began_at: Time,
    ends_at: Time,
}

impl Parcel {
    pub fn new(pack: Pack, frames: Vec<Frame>, memory_bytes: usize, life: Range<Time>) -> Parcel {
        let slots = frames.iter().map(|frame| frame.slot).collect();
        Parcel { pack, frames, slots, memory_bytes, life, reached: 0, is_retry: false, call: None }
    }

    fn take(&mut self, leaves: impl Fn(u16) -> bool) -> Vec<Frame> {
        let taken = self.frames.extract_if(.., |frame| leaves(frame.slot)).collect();
        self.slots = self.frames.iter().map(|frame| frame.slot).collect();
        taken
    }

    fn finish(&mut self, result: Result<Placement, Error>, cx: &mut Context) {
        let frames = std::mem::take(&mut self.frames);
        self.answer(&frames, result, cx);
    }

    fn answer(&self, frames: &[Frame], result: Result<Placement, Error>, cx: &mut Context) {
        if frames.is_empty() {
            return;
        }
        let failed_bytes = if result.is_ok() { Vec::new() } else { bytes_of(frames, &self.pack) };
        let (module, frames) = (cx.block.module, frames.iter().map(|it| it.ticket).collect());
        cx.out.push(Effect::Answer(Answers { module, frames, result, failed_bytes }));
    }

    fn has_call(&self, token: u64) -> bool {
        self.call.is_some_and(|call| call.token == token)
    }

    /// The call is about the link reached.
    fn start(&mut self, call: Call, ends_at: Time, cx: &mut Context) {
        let token = cx.calls.new_token();
        let is_read = matches!(call, Call::Get(_) | Call::GetRange(..));
        if is_read {
            cx.calls.reads.insert(token, cx.now);
        }
        cx.calls.blocks.insert(token, cx.block);
        let is_put = matches!(call, Call::Put(..));
        let index_of =
            if let Call::GetRange(_, tail) = &call { Some(tail.end as u32) } else { None };
        self.call = Some(OpenCall {
            token,
            link: self.reached,
            is_put,
            is_read,
            index_of,
            began_at: cx.now,
            ends_at,
        });
        let (waited, timeout) = (cx.now - self.life.start, ends_at - cx.now);
        cx.out.push(Effect::Call { token, call, waited, timeout });
    }

    /// Gives up the frames that `theirs`, the link reached, has decided. Those with the same bytes
    /// come back as a parcel that must put `theirs` again, since a retry too needs three live holders.
    fn yield_to(&mut self, theirs: &Pack, cx: &mut Context) -> Option<Parcel> {
        let decided = self.take(|slot| theirs.index.slots().contains(slot));
        if decided.is_empty() {
            return None;
        }
        // A replay may have to pass a thousand links in turn, and each has its own time.
        self.life.end = cx.now + cx.timeout;
        let contents = bytes_of(&decided, &self.pack).into_iter().zip(bytes_of(&decided, theirs));
        let (mut same, mut other) = (Vec::new(), Vec::new());
        for (frame, (mine, stored)) in decided.into_iter().zip(contents) {
            if mine == stored { same.push(frame) } else { other.push(frame) }
        }
        self.answer(&other, Err(Error::Conflict("this frame already has other bytes".into())), cx);
        if same.is_empty() {
            return None;
        }
        let retry = Parcel::new(theirs.clone(), same, 0, self.life.clone());
        Some(Parcel { reached: self.reached, is_retry: true, ..retry })
    }
}

/// One put answers all these parcels, which have reached the same link. The oldest one's wait counts.
fn put_for(parcels: &mut [&mut Parcel], pack: &Pack, ends_at: Time, cx: &mut Context) {
    parcels.sort_by_key(|it| it.life.start);
    let Some((first, others)) = parcels.split_first_mut() else { return };
    let id = cx.layout.pack_id(cx.block, first.reached);
    first.start(Call::Put(id, pack.bytes.clone()), ends_at, cx);
    others.iter_mut().for_each(|other| other.call = first.call);
}

#[derive(Default)]
pub(super) struct Chain {
    links: BTreeMap<u32, Link>,
    records: Records,
    /// The oldest first.
    parcels: VecDeque<Parcel>,
    /// Whether it learns of other packs by reading or by listing. When one fails, it tries the other.
    reads_links: bool,
    /// The error of the last call, if it may pass. Parcels whose time runs out get it.
    trouble: Option<ClusterError>,
    /// How long the last two puts took that succeeded. One alone may have sat out a pause. One that
    /// took less time than its frames took to come counts as none.
    put_times: [Duration; 2],
    /// How many parcels one put may join, once a put has failed. A large pack is slower than a rival's
    /// small one, and more likely to be refused.
    most_joined: Option<usize>,
}

impl Chain {
    pub fn is_idle(&self) -> bool {
        self.parcels.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.parcels.iter().map(|parcel| parcel.memory_bytes).sum()
    }

    pub fn has_answered_up_to(&self, time: Time) -> bool {
        self.parcels.iter().all(|parcel| parcel.life.start > time || parcel.frames.is_empty())
    }

    pub fn add(&mut self, parcel: Parcel, cx: &mut Context) {
        if self.is_idle() {
            // A link that `recover` gave up may be back.
            let lost = self
                .links
                .values_mut()
                .filter(|it| matches!(it, Link::Has(slots) if slots.is_empty()));
            lost.for_each(|link| *link = Link::Taken);
        }
        self.parcels.push_back(parcel);
        self.advance(cx);
    }

    pub fn on_reply(&mut self, token: u64, reply: Result<Reply, ClusterError>, cx: &mut Context) {
        if self.records.take(token, &reply, cx) {
            return;
        }
        let Some(parcel) = self.parcels.iter().find(|it| it.has_call(token)) else { return };
        let OpenCall { link, is_put, is_read, index_of, began_at, ends_at, .. } =
            parcel.call.expect("it has the call");
        let may_ask_again = !is_put && cx.now < parcel.life.end;
        let was_refused_early = may_ask_again || cx.now < ends_at;
        if let Some(&Link::Sending(slots)) = self.links.get(&link) {
            match reply {
                Ok(_) => self.links.insert(link, Link::Has(slots)),
                Err(_) => self.links.remove(&link),
            };
            let joined = self.parcels.iter().filter(|it| it.has_call(token)).count();
            if reply.is_ok() {
                self.most_joined = self.most_joined.and_then(|most| most.checked_mul(2));
            } else if joined > 1 {
                self.most_joined = Some(joined / 2);
            }
        }
        self.trouble = reply.as_ref().err().filter(|error| error.is_transient()).cloned();
        let is_caller = |parcel: &Parcel| parcel.has_call(token);
        match reply {
            Ok(Reply::Placed(placement)) => {
                let starts =
                    || self.parcels.iter().filter(|it| is_caller(it)).map(|it| it.life.start);
                let span = starts().max().zip(starts().min()).map(|(last, first)| last - first);
                let took = Some(cx.now - began_at).filter(|&took| Some(took) > span);
                self.put_times = [self.put_times[1], took.unwrap_or_default()];
                self.finish(is_caller, Ok(placement), cx);
            }
            Err(ClusterError::Conflict) => {
                self.parcels
                    .iter_mut()
                    .filter(|it| is_caller(it))
                    .for_each(|it| it.is_retry = false);
                self.links.insert(link, Link::Taken);
            }
            Ok(Reply::Listed(records)) => {
                for chunk in records.iter().map(|record| &record.chunk) {
                    let Some((_, link)) = cx.layout.parse(&chunk.id) else { continue };
                    if matches!(self.links.get(&link), None | Some(Link::Taken)) {
                        let known = match (chunk.digest, chunk.size) {
                            (WITHHELD_DIGEST, _) => Link::UpTo { last: u16::MAX, size: None },
                            (_, 0) => Link::Has(Slots::default()),
                            (_, size) => {
                                Link::UpTo { last: cx.layout.last_slot(size), size: Some(size) }
                            }
                        };
                        self.links.insert(link, known);
                    }
                }
            }
            Ok(Reply::Bytes(bytes)) => {
                let size = index_of.unwrap_or(bytes.len() as u32);
                let known = match Index::decode(cx.layout, (cx.block, link), size, &bytes) {
                    Ok(index) if index_of.is_some() => self.learn(link, &index, cx),
                    Ok(index) => self.compare(link, &Pack { bytes, index }, cx),
                    Err(_) if size == 0 => Link::Has(Slots::default()),
                    Err(error) => Link::Malformed { last: cx.layout.last_slot(size), error },
                };
                self.links.insert(link, known);
            }
            // A read does not tell whether the majority is lost, and a listing does.
            Err(error) if is_timeout(&error) && may_ask_again => {
                self.split_waiting();
                if !(is_read && self.rebuild(link, cx)) {
                    self.reads_links = !self.reads_links;
                    self.links.insert(link, Link::Taken);
                }
            }
            // Only a `recover` that lost the pack can bring this about.
            Err(ClusterError::NotFound) => {
                self.finish(is_caller, Err(ClusterError::Unavailable), cx)
            }
            // Younger packs have more time, and a slow majority may prove to be lost meanwhile.
            Err(error) if is_timeout(&error) => {
                let oldest =
                    self.parcels.iter().filter(|it| is_caller(it)).map(|it| it.life.start).min();
                self.finish(|it| is_caller(it) && Some(it.life.start) == oldest, Err(error), cx);
            }
            Err(error) => {
                let holds_for_all = match error {
                    // Other packs may be retries, or small enough.
                    ClusterError::Sealed | ClusterError::OverQuota => false,
                    ClusterError::NoMajority => was_refused_early,
                    _ => true,
                };
                let fails = |it: &Parcel| is_caller(it) || (holds_for_all && it.call.is_none());
                self.finish(fails, Err(error), cx);
            }
        }
        self.parcels.iter_mut().filter(|it| is_caller(it)).for_each(|it| it.call = None);
        self.advance(cx);
    }

    fn finish(
        &mut self,
        is_meant: impl Fn(&Parcel) -> bool,
        result: Result<Placement, ClusterError>,
        cx: &mut Context,
    ) {
        for parcel in self.parcels.iter_mut().filter(|it| is_meant(it)) {
            parcel.finish(result.clone().map_err(Into::into), cx);
        }
    }

    /// When to call [`Self::advance`], because a parcel's time runs out before any call ends.
    pub fn wake_at(&self) -> Time {
        let open = self.parcels.iter().filter(|it| !it.frames.is_empty());
        let first_end = open.map(|it| it.life.end).min().unwrap_or(Time::NEVER);
        let mut calls = self.parcels.iter().filter_map(|it| it.call);
        if calls.any(|call| call.ends_at <= first_end) { Time::NEVER } else { first_end }
    }

    /// Every parcel begins again at link 0. Open calls are given up.
    pub fn start_over(&mut self, cx: &mut Context) {
        self.links.clear();
        self.records.forget(cx);
        for parcel in &mut self.parcels {
            (parcel.reached, parcel.is_retry, parcel.call) = (0, false, None);
        }
        self.advance(cx);
    }

    /// A read is slow, and its pack may be lost.
    pub fn on_slow_read(&mut self, cx: &mut Context) {
        self.split_waiting();
        let reads = self.parcels.iter().filter_map(|it| it.call).filter(|call| call.is_read);
        for call in Vec::from_iter(reads) {
            self.rebuild(call.link, cx);
        }
        self.advance(cx);
    }

    /// Lets the frames that the link reached cannot have go on without the others.
    fn split_waiting(&mut self) {
        let ahead = Vec::from_iter(self.parcels.iter_mut().filter_map(|parcel| {
            let link =
                self.links.get(&parcel.reached).filter(|it| !matches!(it, Link::Sending(_)))?;
            let free = parcel.take(|slot| !link.may_have_any(Slots::from_iter([slot])));
            let ahead =
                Parcel::new(parcel.pack.clone(), free, parcel.memory_bytes, parcel.life.clone());
            (!ahead.frames.is_empty()).then_some(Parcel { reached: parcel.reached + 1, ..ahead })
        }));
        self.parcels.extend(ahead);
    }

    /// A late frame may have to pass a thousand links in turn, and each has its own time.
    fn learn(&mut self, link: u32, index: &Index, cx: &Context) -> Link {
        for parcel in self.parcels.iter_mut().filter(|it| it.reached == link) {
            parcel.life.end = cx.now + cx.timeout;
        }
        Link::Has(*index.slots())
    }

    fn compare(&mut self, link: u32, theirs: &Pack, cx: &mut Context) -> Link {
        let there = self.parcels.iter_mut().filter(|parcel| {
            let is_that_pack = parcel.call.is_some_and(|call| call.is_put && call.link == link);
            parcel.reached == link && !is_that_pack && !parcel.is_retry
        });
        let mut retries = Vec::from_iter(there.filter_map(|parcel| parcel.yield_to(theirs, cx)));
        if let Some(first) = retries.first_mut() {
            first.memory_bytes = theirs.bytes.len();
        }
        self.parcels.extend(retries);
        Link::Has(*theirs.index.slots())
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let now = cx.now;
        // A call that is due to end has the better answer.
        let is_late =
            |it: &Parcel| it.life.end <= now && it.call.is_none_or(|call| now < call.ends_at);
        self.finish(is_late, Err(self.trouble.clone().unwrap_or(ClusterError::Busy)), cx);
        for _ in 0..self.parcels.len() {
            let mut parcel = self.parcels.pop_front().expect("there are so many");
            self.walk(&mut parcel, cx);
            if !parcel.frames.is_empty() || parcel.call.is_some() {
                self.parcels.push_back(parcel);
            }
        }
        while self.send_retries(cx) || self.send(cx) {}
        if self.is_idle() {
            self.records.forget(cx);
        }
    }

    fn walk(&mut self, parcel: &mut Parcel, cx: &mut Context) {
        while !parcel.frames.is_empty() && !parcel.is_retry {
            let link = parcel.reached;
            match self.links.get(&link) {
                None if link >= LINK_LIMIT => {
                    parcel.finish(Err(ClusterError::Unavailable.into()), cx)
                }
                None | Some(Link::Sending(_)) => return,
                Some(known) if !known.may_have_any(parcel.slots) => parcel.reached += 1,
                Some(Link::Malformed { last, error }) => {
                    let blocked = parcel.take(|slot| slot <= *last);
                    parcel.answer(&blocked, Err(error.clone()), cx);
                }
                Some(Link::Taken) if !self.reads_links => {
                    let (prefix, after) = cx.layout.listing(cx.block, link);
                    return self.inquire(parcel, Call::List { prefix, after }, cx);
                }
                Some(&Link::UpTo { last, size: Some(size) }) if !parcel.slots.contains(last) => {
                    let (id, tail) =
                        (cx.layout.pack_id(cx.block, link), Index::tail(cx.layout, size));
                    return self.inquire(
                        parcel,
                        Call::GetRange(id, tail.start as u64..size.into()),
                        cx,
                    );
                }
                Some(Link::Taken | Link::UpTo { .. } | Link::Has(_)) => {
                    return self.inquire(parcel, Call::Get(cx.layout.pack_id(cx.block, link)), cx);
                }
            }
        }
    }

    /// Puts one stored pack again, for all the retries that wait for that, if there are any.
    fn send_retries(&mut self, cx: &mut Context) -> bool {
        let waiting = self.parcels.iter_mut().filter(|it| it.is_retry && it.call.is_none());
        let mut retries = Vec::from_iter(waiting);
        let Some(youngest) = retries.iter().max_by_key(|it| it.life.end) else { return false };
        let (link, pack, ends_at) = (youngest.reached, youngest.pack.clone(), youngest.life.end);
        retries.retain(|it| it.reached == link);
        put_for(&mut retries, &pack, ends_at, cx);
        true
    }

    /// Puts as many of the parcels that have reached a free name as fit one pack, if there are any.
    fn send(&mut self, cx: &mut Context) -> bool {
        let links = &self.links;
        let is_ready = |it: &&mut Parcel| it.call.is_none() && !links.contains_key(&it.reached);
        let mut ready = Vec::from_iter(self.parcels.iter_mut().filter(is_ready));
        // A put that gave up with the oldest of a backlog would never have the time to end.
        let Some(ends_at) = ready.iter().map(|it| it.life.end).max() else { return false };
        // Nor may a backlog be served only just too late, so those that can still make it go first.
        let put_time = self.put_times[0].min(self.put_times[1]);
        let in_time = cx.now + (2 * put_time).min(cx.timeout / 2);
        ready.sort_by_key(|it| it.life.end < in_time);
        // A link that keeps up sends frames in no more time than they took to come. So the first of a
        // backlog is not joined by more than it has the time for.
        let first = &ready[0].life;
        let sealed_by = first.start + ((first.end - cx.now) / 2).max(2 * put_time);

        let (link, mut slots, mut bytes) = (ready[0].reached, Slots::default(), 0);
        // One that stays behind keeps later puts of its frames behind too.
        ready.retain(|it| {
            let is_apart = it.reached == link && (slots & it.slots).is_empty();
            let most = if it.life.start <= sealed_by { MAX_JOINED_BYTES } else { SMALL_PACK_BYTES };
            let fits = bytes == 0 || (is_apart && bytes + it.pack.bytes.len() <= most);
            it.slots.iter().for_each(|slot| slots.insert(slot));
            bytes += if fits { it.pack.bytes.len() } else { 0 };
            fits
        });
        ready.truncate(self.most_joined.unwrap_or(usize::MAX));
        let pack = match &ready[..] {
            [only] if only.slots == *only.pack.index.slots() => only.pack.clone(),
            // Frames that have had their answer stay out: they would count if a winner's pack were lost.
            joined => {
                let packs = Vec::from_iter(joined.iter().map(|it| (&it.pack, it.slots)));
                Pack::joining(&packs, cx.layout, cx.block)
            }
        };
        put_for(&mut ready, &pack, ends_at, cx);
        self.links.insert(link, Link::Sending(*pack.index.slots()));
        true
    }

    /// Asks about the link reached, unless another parcel is asking.
    fn inquire(&self, parcel: &mut Parcel, call: Call, cx: &mut Context) {
        let mut open = self.parcels.iter().filter_map(|other| other.call);
        if parcel.call.is_none() && !open.any(|it| !it.is_put && it.link == parcel.reached) {
            let is_listing = matches!(call, Call::List { .. });
            let limit = if is_listing { cx.now + LISTING_PATIENCE } else { Time::NEVER };
            parcel.start(call, parcel.life.end.min(limit), cx);
        }
    }
}
