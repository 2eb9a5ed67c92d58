//! A writer's packs on their way into one chain.
//!
//! Each walks the chain from link 0. It passes links that have none of its frames, gives up the
//! frames that a link has, and takes the first free name. While it waits behind a put of its own
//! writer's, it is sent ahead to the name that it will probably reach.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_client::Error as ClusterError;
use chunkcast_wire::{Placement, Time, WITHHELD_DIGEST};

use super::{Answers, Call, Effect, Reply, Ticket};
use crate::Error;
use crate::format::{Block, Index, LINK_LIMIT, Layout, Pack, Slots};

/// An acknowledgement names holders that have just answered. A pack that has waited longer than this
/// for earlier links is put again, which asks them anew.
const PLACEMENT_STALE_AFTER: Duration = Duration::from_millis(500);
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
    /// The same, and that pack has no slot after this one.
    UpTo(u16),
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
            Link::UpTo(last) | Link::Malformed { last, .. } => wanted.first() <= Some(*last),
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
    call: Option<OpenCall>,
    placed: Option<(u32, Placement, Time)>,
}

#[derive(Clone, Copy)]
struct OpenCall {
    token: u64,
    link: u32,
    is_put: bool,
}

impl Parcel {
    pub fn new(pack: Pack, frames: Vec<Frame>, memory_bytes: usize, life: Range<Time>) -> Parcel {
        let slots = frames.iter().map(|frame| frame.slot).collect();
        Parcel { pack, frames, slots, memory_bytes, life, reached: 0, call: None, placed: None }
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

    /// Returns false, having failed, if its time is up.
    fn start(&mut self, link: u32, call: Call, cx: &mut Context) -> bool {
        let timeout = self.life.end - cx.now;
        if timeout.is_zero() || link >= LINK_LIMIT {
            self.finish(Err(ClusterError::Unavailable.into()), cx);
            return false;
        }
        let is_listing = matches!(call, Call::List { .. });
        let timeout = if is_listing { timeout.min(LISTING_PATIENCE) } else { timeout };
        let token = cx.calls.new_token();
        if matches!(call, Call::Get(_)) {
            cx.calls.reads.insert(token, cx.now);
        }
        cx.calls.blocks.insert(token, cx.block);
        self.call = Some(OpenCall { token, link, is_put: matches!(call, Call::Put(..)) });
        cx.out.push(Effect::Call { token, call, waited: cx.now - self.life.start, timeout });
        true
    }

    /// Gives up the frames that `theirs`, the link reached, has decided. Those with the same bytes
    /// come back as a parcel that puts `theirs` again, since a retry too needs three live holders.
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
        let mut retry = Parcel::new(theirs.clone(), same, theirs.bytes.len(), self.life.clone());
        retry.reached = self.reached;
        retry.put(self.reached, cx);
        Some(retry)
    }

    fn put(&mut self, link: u32, cx: &mut Context) -> bool {
        self.start(link, Call::Put(cx.layout.pack_id(cx.block, link), self.pack.bytes.clone()), cx)
    }
}

#[derive(Default)]
pub(super) struct Chain {
    links: BTreeMap<u32, Link>,
    /// The oldest first.
    parcels: VecDeque<Parcel>,
    /// Whether it learns of other packs by reading or by listing. When one fails, it tries the other.
    reads_links: bool,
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
        self.parcels.push_back(parcel);
        self.advance(cx);
    }

    pub fn on_reply(&mut self, token: u64, reply: Result<Reply, ClusterError>, cx: &mut Context) {
        let has_call = |parcel: &&mut Parcel| parcel.call.is_some_and(|it| it.token == token);
        let Some(parcel) = self.parcels.iter_mut().find(has_call) else { return };
        let OpenCall { link, is_put, .. } = parcel.call.take().expect("it was found by its call");
        if matches!(self.links.get(&link), Some(Link::Sending(_))) {
            self.links.remove(&link);
        }
        match reply {
            Ok(Reply::Placed(placement)) => {
                parcel.placed = Some((link, placement, cx.now));
                self.links.insert(link, Link::Has(*parcel.pack.index.slots()));
            }
            Err(ClusterError::Conflict) => {
                parcel.placed.take_if(|placed| placed.0 == link);
                self.links.insert(link, Link::Taken);
            }
            Ok(Reply::Listed(records)) => {
                for chunk in records.iter().map(|record| &record.chunk) {
                    let Some((_, link)) = cx.layout.parse(&chunk.id) else { continue };
                    if matches!(self.links.get(&link), None | Some(Link::Taken)) {
                        let known = match (chunk.digest, chunk.size) {
                            (WITHHELD_DIGEST, _) => Link::UpTo(u16::MAX),
                            (_, 0) => Link::Has(Slots::default()),
                            (_, size) => Link::UpTo(cx.layout.last_slot(size)),
                        };
                        self.links.insert(link, known);
                    }
                }
            }
            Ok(Reply::Bytes(bytes)) => {
                let size = bytes.len() as u32;
                let known = match Index::decode(cx.layout, (cx.block, link), size, &bytes) {
                    Ok(index) => self.compare(link, &Pack { bytes, index }, cx),
                    Err(_) if size == 0 => Link::Has(Slots::default()),
                    Err(error) => Link::Malformed { last: cx.layout.last_slot(size), error },
                };
                self.links.insert(link, known);
            }
            // A read does not tell whether the majority is lost, and a listing does.
            Err(error) if is_timeout(&error) && !is_put && cx.now < parcel.life.end => {
                self.split_waiting();
                self.reads_links = !self.reads_links;
                self.links.insert(link, Link::Taken);
            }
            // Younger packs have more time, and a slow majority may prove to be lost meanwhile.
            Err(error)
                if match error {
                    ClusterError::NoMajority => cx.now >= parcel.life.end,
                    _ => is_timeout(&error),
                } =>
            {
                parcel.finish(Err(error.clone().into()), cx);
                // Those that have waited for it until their own time was up had the same trouble.
                let now = cx.now;
                for late in self.parcels.iter_mut() {
                    if late.call.is_none() && late.placed.is_none() && now >= late.life.end {
                        late.finish(Err(error.clone().into()), cx);
                    }
                }
            }
            // Only a `recover` that lost the pack can bring this about.
            Err(ClusterError::NotFound) => parcel.finish(Err(ClusterError::Unavailable.into()), cx),
            // The packs that wait would be refused too, but only one after another.
            Err(error) => {
                for waiting in self.parcels.iter_mut().filter(|it| it.call.is_none()) {
                    waiting.finish(Err(error.clone().into()), cx);
                }
            }
        }
        self.advance(cx);
    }

    /// Every parcel begins again at link 0. Open calls are given up.
    pub fn start_over(&mut self, cx: &mut Context) {
        self.links.clear();
        for parcel in &mut self.parcels {
            (parcel.reached, parcel.call, parcel.placed) = (0, None, None);
        }
        self.advance(cx);
    }

    /// A read is slow, and its pack may be lost.
    pub fn on_slow_read(&mut self, cx: &mut Context) {
        self.split_waiting();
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

    fn compare(&mut self, link: u32, theirs: &Pack, cx: &mut Context) -> Link {
        let there = self.parcels.iter_mut().filter(|parcel| {
            let is_that_pack = parcel.call.is_some_and(|call| call.is_put && call.link == link);
            parcel.reached == link && !is_that_pack
        });
        let retries = Vec::from_iter(there.filter_map(|parcel| parcel.yield_to(theirs, cx)));
        self.parcels.extend(retries);
        Link::Has(*theirs.index.slots())
    }

    fn advance(&mut self, cx: &mut Context) {
        for _ in 0..self.parcels.len() {
            let mut parcel = self.parcels.pop_front().expect("there are so many");
            self.walk(&mut parcel, cx);
            if !parcel.frames.is_empty() || parcel.call.is_some() {
                self.parcels.push_back(parcel);
            }
        }
    }

    fn walk(&mut self, parcel: &mut Parcel, cx: &mut Context) {
        while !parcel.frames.is_empty() {
            let link = parcel.reached;
            if let Some((_, placement, at)) = parcel.placed.filter(|placed| placed.0 == link) {
                return match cx.now - at <= PLACEMENT_STALE_AFTER {
                    true => parcel.finish(Ok(placement), cx),
                    false => self.send(parcel, link, cx),
                };
            }
            match self.links.get(&link) {
                None => return self.send(parcel, link, cx),
                Some(Link::Sending(_)) => return self.send_ahead(parcel, cx),
                Some(known) if !known.may_have_any(parcel.slots) => parcel.reached += 1,
                Some(Link::Malformed { last, error }) => {
                    let blocked = parcel.take(|slot| slot <= *last);
                    parcel.answer(&blocked, Err(error.clone()), cx);
                }
                Some(Link::Taken) if !self.reads_links => {
                    let (prefix, after) = cx.layout.listing(cx.block, link);
                    return self.inquire(parcel, Call::List { prefix, after }, cx);
                }
                Some(Link::Taken | Link::UpTo(_) | Link::Has(_)) => {
                    return self.inquire(parcel, Call::Get(cx.layout.pack_id(cx.block, link)), cx);
                }
            }
        }
    }

    fn send(&mut self, parcel: &mut Parcel, link: u32, cx: &mut Context) {
        if parcel.call.is_some() {
            return;
        }
        // Bytes that were refused must not be stored: they would count if the winner's pack were lost.
        if parcel.slots != *parcel.pack.index.slots() && !self.links.contains_key(&link) {
            parcel.pack = parcel.pack.with_only(parcel.slots, cx.layout, cx.block);
        }
        if parcel.put(link, cx) {
            self.links.entry(link).or_insert(Link::Sending(*parcel.pack.index.slots()));
        }
    }

    fn send_ahead(&mut self, parcel: &mut Parcel, cx: &mut Context) {
        if parcel.call.is_some() || parcel.placed.is_some() {
            return;
        }
        for link in parcel.reached.. {
            match self.links.get(&link) {
                None => return self.send(parcel, link, cx),
                Some(known) if known.may_have_any(parcel.slots) => return,
                Some(_) => {}
            }
        }
    }

    /// Asks about the link reached, unless another parcel is asking.
    fn inquire(&self, parcel: &mut Parcel, call: Call, cx: &mut Context) {
        let mut open = self.parcels.iter().filter_map(|other| other.call);
        if parcel.call.is_none() && !open.any(|it| !it.is_put && it.link == parcel.reached) {
            parcel.start(parcel.reached, call, cx);
        }
    }
}
