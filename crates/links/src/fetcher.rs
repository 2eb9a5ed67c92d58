//! Fetching committed chunks from their holders.

mod admission;
mod line;
mod rate;
#[cfg(test)]
mod tests;
mod waste;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{
    Backoff, Chunk, ClusterMap, Holder, Message, NetOut, Receipt, Record, Refusal, Reply, Request,
    ServerId, Slice, StreamEvent, StreamId, Time, TimeoutEstimator, timeouts,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::admission::{Admission, Stage};
use self::line::{BYPASS, FIRST, Line, LineId, Owed, choose_line, lines_to};
use self::rate::{Rate, WINDOW_BYTES_MIN};
use self::waste::Progress;

/// Beyond this many streams, each is closed as soon as it is idle. It must exceed the number of
/// servers, or most reads pay for a handshake and leave a port in TIME-WAIT.
const MAX_IDLE_STREAMS: usize = 2048;
/// What a byte is assumed to take before anything is measured: a gigabit link.
const FIRST_NANOS_PER_BYTE: f64 = 8.0;
/// Smaller replies measure the round trip, not the link.
const TELLING_REPLY_BYTES: u32 = 256 << 10;
/// The wait for a holder's first reply is doubled at most this often.
const MAX_SLOW_STARTS: u32 = 4;
/// One fetch goes back this often to holders whose streams broke, so that it ends even if all keep breaking.
const MAX_REDIALS: u32 = 32;

/// The end of a fetch: the bytes, not verified yet, or none if every holder failed.
pub struct Fetched {
    pub token: u64,
    pub record: Record,
    pub bytes: Option<Bytes>,
    /// The holder that gave them.
    pub holder: Option<ServerId>,
    /// Why there are no bytes.
    pub failure: Option<Failure>,
    /// The holders whose last word was that they cannot serve it.
    pub unable: BTreeSet<ServerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Unavailable,
    /// Some holder refused only because it was busy.
    Busy,
    /// It would have ended after its deadline, so nobody was asked.
    Shed,
}

/// Asks the least busy holder, and the next whenever one refuses or falls silent. Silence is
/// judged for each stream, not each request, so a long queue at a live holder causes no extra reads.
///
/// Hedges must not overload the reader's own link, behind which every holder seems silent. So one goes
/// only to a holder that is idle or has replied meanwhile, and the wait follows the small replies that no hedge has beaten.
/// Nor does one join a queue that, going by the time since its last reply, takes longer than the read has waited.
/// A holder that owes only large replies also gets one small hedge, which adds little to them.
///
/// A large reply that only trickles in is hedged too, and the slower of two is cut short.
///
/// A large reply may be long in starting. So a ping goes ahead of a large request on an
/// idle stream, and a frozen holder shows in the same short time whatever the chunk's size.
///
/// Fetches wait their turn for a window of bytes. That, and the number
/// of streams to a holder, grow with the rate at which replies come. A small fetch that would wait
/// long behind large replies takes a stream of its own.
///
/// The owner bounds the number of fetches.
pub struct Fetcher {
    fetches: BTreeMap<u64, Fetch>,
    lines: BTreeMap<LineId, Line>,
    /// Of all replies, and of those from each holder that has a line.
    rate: Rate,
    holder_rates: BTreeMap<ServerId, Rate>,
    /// For each holder, the oldest first line that was given up during its handshake. A new line gets
    /// through sooner after a partition, but only an old one ever does if the holder is slow.
    slow_lines: BTreeMap<ServerId, Line>,
    /// How many streams in a row a holder has accepted, and then not answered in time.
    slow_starts: BTreeMap<ServerId, u32>,
    suspect_until: BTreeMap<ServerId, Time>,
    /// A holder that has lately said `busy` gets no hedge.
    busy_until: BTreeMap<ServerId, Time>,
    /// Streams to close at the next poll.
    unwanted: Vec<StreamId>,
    /// Fetches that need another holder.
    stalled: Vec<u64>,
    admission: Admission,
    finished: VecDeque<Fetched>,
    /// The fetches whose owner has yet to hear that they need a receipt.
    unproven: Vec<(u64, Chunk)>,
    requests_sent: u64,
    nanos_per_byte: f64,
    /// How long holders take to answer a ping.
    ping_timeout: TimeoutEstimator,
    /// How long a stream is quiet before a small reply that is still wanted.
    reply_timeout: TimeoutEstimator,
    reply_timed_at: Time,
    check_at: Time,
    rng: SmallRng,
}

struct Fetch {
    record: Record,
    slice: Slice,
    stage: Stage,
    distrusted: Vec<ServerId>,
    untried: Vec<ServerId>,
    /// Request numbers and whom they went to, oldest first.
    open: Vec<(u64, ServerId)>,
    /// The holders that have refused, or whose streams have broken.
    refused: Vec<ServerId>,
    redials: u32,
    /// Those that were cut short, as another was ahead.
    outrun: Vec<ServerId>,
    progress: Option<Progress>,
    deadline: Time,
    /// The holders that have the bytes but have not heard of the commit, and so are told of it.
    undecided: Vec<ServerId>,
    proof: Proof,
    busy: bool,
    /// The holders that have said that they cannot serve the chunk, for another reason than being busy.
    disowned: BTreeSet<ServerId>,
    /// Those whose last word that was, in this fetch or the one before.
    unable: BTreeSet<ServerId>,
    backoff: Backoff,
    asked_at: Time,
    ask_again_at: Time,
}

/// How far a fetch has come with the receipt that an undecided holder demands.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Proof {
    Lacking,
    /// The owner looks for one, and the undecided holders are not asked meanwhile.
    Sought,
    /// The record has it, or none is needed or to be had.
    Settled,
}

impl Fetch {
    fn reply_bytes(&self) -> u32 {
        self.slice.encoded_bytes() as u32
    }

    fn request_to(&self, holder: ServerId) -> Request {
        let (chunk, bytes) = (self.record.chunk.clone(), self.slice.bytes());
        match self.undecided.contains(&holder) {
            committed if !self.slice.is_whole() => {
                Request::ReadSlice { chunk, range: bytes.start as u64..bytes.end as u64, committed }
            }
            true => Request::ReadCommitted(chunk),
            false => Request::Read(chunk),
        }
    }

    /// A holder that was busy, was restarting or was mending its copy may be able to serve it by now.
    fn forgive_if_stuck(&mut self, now: Time, rng: &mut SmallRng) {
        if self.untried.is_empty() && !self.open.is_empty() && now >= self.ask_again_at {
            self.untried = std::mem::take(&mut self.refused);
            self.ask_again_at = now + self.backoff.next_pause(rng);
        }
    }
}

impl Fetcher {
    pub fn new(seed: u64) -> Fetcher {
        Fetcher {
            fetches: BTreeMap::new(),
            lines: BTreeMap::new(),
            rate: Rate::default(),
            holder_rates: BTreeMap::new(),
            slow_lines: BTreeMap::new(),
            slow_starts: BTreeMap::new(),
            suspect_until: BTreeMap::new(),
            busy_until: BTreeMap::new(),
            unwanted: Vec::new(),
            stalled: Vec::new(),
            admission: Admission::default(),
            finished: VecDeque::new(),
            unproven: Vec::new(),
            requests_sent: 0,
            nanos_per_byte: FIRST_NANOS_PER_BYTE,
            ping_timeout: TimeoutEstimator::new(timeouts::PING),
            reply_timeout: TimeoutEstimator::new(timeouts::HOLDER_REPLY),
            reply_timed_at: Time::ZERO,
            check_at: Time::NEVER,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Starts a server's fetch from the record's holders, `except` one. A token may be used again, but
    /// only for the same chunk.
    pub fn start(&mut self, token: u64, record: Record, except: Option<ServerId>) {
        let slice = Slice::whole(&record.chunk);
        self.start_slice(token, record, slice, Vec::new(), Time::NEVER);
        self.fetches.entry(token).and_modify(|fetch| {
            fetch.untried.retain(|&server| Some(server) != except);
            fetch.proof = Proof::Settled;
        });
    }

    /// The same for a client's slice, which is the same each time that the token is used. The `distrusted`
    /// holders are asked last. The owner must answer [`Self::next_unproven`].
    pub fn start_slice(
        &mut self,
        token: u64,
        record: Record,
        slice: Slice,
        distrusted: Vec<ServerId>,
        deadline: Time,
    ) {
        self.cancel(token);
        let untried = record.placement.servers().to_vec();
        let (open, refused, undecided, disowned, unable) = Default::default();
        let backoff = Backoff::new(timeouts::REQUEST_RETRY);
        let fetch = Fetch {
            proof: if record.receipt.is_some() { Proof::Settled } else { Proof::Lacking },
            record,
            stage: self.admission.push(token, slice.encoded_bytes() as u32),
            slice,
            distrusted,
            untried,
            open,
            refused,
            redials: 0,
            outrun: Vec::new(),
            progress: None,
            deadline,
            undecided,
            busy: false,
            disowned,
            unable,
            backoff,
            asked_at: Time::ZERO,
            ask_again_at: Time::ZERO,
        };
        self.fetches.insert(token, fetch);
    }

    /// Tells a fetch that has just started what the one before it found.
    pub fn recall(&mut self, token: u64, unable: BTreeSet<ServerId>) {
        self.fetches.entry(token).and_modify(|fetch| fetch.unable = unable);
    }

    pub fn cancel(&mut self, token: u64) {
        self.remove(token, None);
    }

    /// The same for a fetch that may have run out of time, which shows the rate too.
    pub fn give_up(&mut self, now: Time, token: u64) {
        let Some(fetch) = self.fetches.get(&token) else { return };
        let asked = fetch.open.iter().flat_map(|&(_, server)| lines_to(&self.lines, server));
        let part = asked.map(|(_, line)| line.part_of(token)).fold(0.0, f64::max);
        self.remove(token, (now >= fetch.deadline).then_some((now, part)));
    }

    fn remove(
        &mut self,
        token: u64,
        done: Option<(Time, f64)>,
    ) -> Option<(Record, BTreeSet<ServerId>)> {
        let Fetch { record, slice, stage, unable, .. } = self.fetches.remove(&token)?;
        self.admission.remove(stage, slice.encoded_bytes() as u32, done);
        Some((record, unable))
    }

    /// Whether a holder's refusal suggests that the placement being fetched is out of date.
    pub fn is_placement_in_doubt(&self, token: u64) -> bool {
        self.fetches.get(&token).is_some_and(|fetch| !fetch.disowned.is_empty())
    }

    /// Whether the fetch has a holder that is evidently running and may serve it, or is waiting its turn
    /// behind fetches from servers that are. Signs of life from before `since` do not count.
    pub fn is_only_slow(&self, now: Time, token: u64, since: Time) -> bool {
        let Some(fetch) = self.fetches.get(&token) else { return false };
        let is_live = |line: &Line| {
            line.heard_at.is_some_and(|at| at >= since && now - at < timeouts::HOLDER_SLOW)
        };
        let asked = fetch.open.iter().map(|(_, server)| server);
        let others = fetch.untried.iter().chain(&fetch.refused);
        let holders = asked.chain(others.filter(|server| !fetch.disowned.contains(server)));
        // To be asked again changes nothing about a holder that had no copy, until a reply arrives.
        let may_serve = |server: &ServerId| {
            let (lines, unable) = (lines_to(&self.lines, *server), fetch.unable.contains(server));
            lines.map(|it| it.1).filter(move |line| !unable || line.arriving_at > line.active_at)
        };
        holders.flat_map(may_serve).any(is_live)
            || (matches!(fetch.stage, Stage::Queued(_))
                && self.lines.values().any(|line| !line.requests.is_empty() && is_live(line)))
    }

    /// Whether the fetch waits for a holder that has not refused it, and has owed an answer for less
    /// than `span`.
    pub fn has_just_asked(&self, now: Time, token: u64, span: Duration) -> bool {
        let Some(fetch) = self.fetches.get(&token) else { return false };
        let asked = fetch.open.iter().filter(|(_, server)| !fetch.disowned.contains(server));
        let line_of = |&(number, server): &(u64, ServerId)| {
            lines_to(&self.lines, server).find(|(_, line)| line.requests.contains_key(&number))
        };
        asked.filter_map(line_of).any(|(_, line)| now - line.active_at < span)
    }

    /// A fetch that may wait until [`Self::show_receipt`] is called.
    pub fn next_unproven(&mut self) -> Option<(u64, Chunk)> {
        self.unproven.pop()
    }

    /// Has the undecided holders asked again. With no receipt, they serve only if they know by now.
    pub fn show_receipt(&mut self, token: u64, receipt: Option<Box<Receipt>>) {
        if let Some(fetch) = self.fetches.get_mut(&token).filter(|it| it.proof == Proof::Sought) {
            (fetch.record.receipt, fetch.proof) = (receipt, Proof::Settled);
            fetch.untried.extend(&fetch.undecided);
            self.stalled.extend(fetch.open.is_empty().then_some(token));
        }
    }

    pub fn next_fetched(&mut self) -> Option<Fetched> {
        self.finished.pop_front()
    }

    /// Gives the event back if the stream is somebody else's.
    pub fn on_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
    ) -> Option<StreamEvent> {
        if let Some((&server, _)) = self.slow_lines.iter().find(|(_, line)| line.stream == stream) {
            self.on_slow_line(now, server, event);
            return None;
        }
        let Some((&id, line)) = self.lines.iter_mut().find(|(_, line)| line.stream == stream)
        else {
            return Some(event);
        };
        if matches!(event, StreamEvent::Up { .. } | StreamEvent::Message(_)) {
            line.heard_at = Some(now);
        }
        match event {
            StreamEvent::Message(Message::Reply { number, reply }) => {
                self.on_reply(now, id, number, reply)
            }
            StreamEvent::Message(Message::Pong { .. }) => self.on_pong(now, id),
            StreamEvent::Message(Message::TooManyStreams) => {
                for owed in line.requests.values() {
                    self.fetches.entry(owed.token).and_modify(|fetch| fetch.busy = true);
                }
            }
            StreamEvent::Closed { .. } => {
                for owed in line.requests.values() {
                    if let Some(fetch) = self.fetches.get_mut(&owed.token)
                        && fetch.redials < MAX_REDIALS
                    {
                        fetch.redials += 1;
                        fetch.refused.push(id.0);
                    }
                }
                // A holder that turns further streams away must not be asked for one at every read.
                self.holder_rates.remove(&id.0);
                self.drop_line(now, id);
            }
            _ => {}
        }
        None
    }

    pub fn on_arriving(&mut self, now: Time, stream: StreamId, bytes: usize) {
        let Some(line) = self.lines.values_mut().find(|line| line.stream == stream) else { return };
        (line.heard_at, line.arriving_at) = (Some(now), now);
        if let Some(owed) = line.requests.values().next() {
            line.part.get_or_insert((now, 0)).1 += bytes as u64;
            self.admission.on_arrived(now, owed.size, bytes as u32);
        }
    }

    /// A line that gets through after all takes the place of a newer one that has not.
    fn on_slow_line(&mut self, now: Time, server: ServerId, event: StreamEvent) {
        if let StreamEvent::BytesSent(_) = event {
            return;
        }
        let Some(slow) = self.slow_lines.remove(&server) else { return };
        let is_needed = self.lines.get(&(server, FIRST)).is_none_or(|line| line.heard_at.is_none());
        if is_needed && matches!(event, StreamEvent::Up { .. }) {
            if let Some(newer) = self.drop_line(now, (server, FIRST)) {
                self.unwanted.push(newer.stream);
                self.ask_again(server, &newer);
            }
            let line = Line { active_at: now, pinged_at: None, heard_at: Some(now), ..slow };
            self.lines.insert((server, FIRST), line);
            self.check_at = now;
        } else {
            self.unwanted.push(slow.stream);
        }
    }

    fn on_pong(&mut self, now: Time, id: LineId) {
        let Some(line) = self.lines.get_mut(&id) else { return };
        line.part = None;
        if let Some(at) = line.pinged_at.take() {
            self.ping_timeout.on_sample(now - at);
        }
    }

    fn on_reply(&mut self, now: Time, id @ (server, _): LineId, number: u64, reply: Reply) {
        let Some(line) = self.lines.get_mut(&id) else { return };
        let Some(Owed { token, size, .. }) = line.requests.remove(&number) else { return };
        let uncounted = u64::from(size).saturating_sub(line.arrived_bytes());
        (line.silent, line.replied_at, line.part) = (false, Some(now), None);
        self.slow_starts.remove(&server);
        let took = now - std::mem::replace(&mut line.active_at, now);
        let Reply::Bytes(bytes) = reply else {
            if let Some(fetch) = self.fetches.get_mut(&token)
                && fetch.open.contains(&(number, server))
            {
                fetch.unable.remove(&server);
                if reply == Reply::Undecided && !fetch.undecided.contains(&server) {
                    fetch.undecided.push(server);
                    match fetch.proof {
                        Proof::Lacking => {
                            fetch.proof = Proof::Sought;
                            self.unproven.push((token, fetch.record.chunk.clone()));
                        }
                        Proof::Sought => {}
                        Proof::Settled => fetch.untried.push(server),
                    }
                } else {
                    fetch.refused.push(server);
                    let busy = reply == Reply::Refused(Refusal::Busy);
                    fetch.busy |= busy;
                    self.busy_until
                        .extend(busy.then_some((server, now + timeouts::HOLDER_AVOIDED)));
                    fetch.disowned.extend((!busy).then_some(server));
                    fetch.unable.extend((!busy).then_some(server));
                }
            }
            return self.on_failed(token, number);
        };
        self.admission.on_arrived(now, size, uncounted as u32);
        self.rate.count(now, size);
        self.holder_rates.entry(server).or_default().count(now, size);
        if size >= TELLING_REPLY_BYTES {
            let sample = took.as_nanos() as f64 / f64::from(size);
            self.nanos_per_byte += (sample - self.nanos_per_byte) / 8.0;
        } else if self.fetches.contains_key(&token) {
            self.reply_timeout.on_sample(took);
            self.reply_timed_at = now;
        }
        if let Some((record, unable)) = self.remove(token, Some((now, 1.0))) {
            // No hedge has beaten it, and avoiding it would pile the reads onto the others.
            self.suspect_until.remove(&server);
            let (bytes, holder) = (Some(bytes), Some(server));
            self.finished.push_back(Fetched {
                token,
                record,
                bytes,
                holder,
                failure: None,
                unable,
            });
        }
    }

    pub fn poll(&mut self, now: Time, map: &ClusterMap, net: &mut NetOut) -> Time {
        self.unwanted.drain(..).for_each(|stream| net.close(stream));
        if now >= self.check_at {
            self.check_lines(now, net);
            self.judge_link(now);
            self.stop_waste(now, net);
        }
        while let Some(token) = self.stalled.pop() {
            self.ask_next(now, token, map, net);
        }
        self.admit(now, map, net);
        self.check_at
    }

    fn bytes_on_their_way(&self) -> u64 {
        self.lines.values().filter(|line| !line.silent).map(Line::owed_bytes).sum()
    }

    fn ask_next(&mut self, now: Time, token: u64, map: &ClusterMap, net: &mut NetOut) {
        self.review_outrun(now, token);
        let Some(fetch) = self.fetches.get_mut(&token) else { return };
        fetch.forgive_if_stuck(now, &mut self.rng);
        let ranked = fetch.untried.iter().filter_map(|server| {
            let member = map.members.get(server)?;
            let is_ahead = |(_, it): (u8, &Line)| {
                let queue = (now - it.active_at) * it.requests.len() as u32;
                let has_replied = !it.silent && it.replied_at > Some(fetch.asked_at);
                it.requests.is_empty() || (has_replied && queue < now - fetch.asked_at)
            };
            let lines = || lines_to(&self.lines, *server);
            let adds_little = || {
                fetch.reply_bytes() < TELLING_REPLY_BYTES
                    && !lines().any(|(_, it)| it.owes_small_reply())
            };
            let is_busy = self.busy_until.get(server).is_some_and(|&until| now < until);
            if !fetch.open.is_empty()
                && (is_busy && now - fetch.asked_at < timeouts::HOLDER_STUCK
                    || lines().map(is_ahead).max() == Some(false) && !adds_little())
            {
                return None;
            }
            let suspect = self.suspect_until.get(server).is_some_and(|&until| now < until);
            let owed: u64 = lines_to(&self.lines, *server).map(|(_, it)| it.owed_bytes()).sum();
            let sound =
                |it: &Holder| it.server == *server && member.incarnations.contains(it.incarnation);
            let unsound = member.fenced || !fetch.record.placement.holders.iter().any(sound);
            let distrusted = fetch.distrusted.contains(server);
            Some(((distrusted, unsound, suspect, owed, self.rng.random::<u32>()), member.location))
        });
        let Some((_, holder)) = ranked.min_by_key(|(rank, _)| *rank) else {
            if fetch.open.is_empty() && fetch.proof != Proof::Sought {
                let failure = if fetch.busy { Failure::Busy } else { Failure::Unavailable };
                self.fail(token, failure);
            }
            return;
        };
        let streams = self.holder_rates.get(&holder.server).map_or(1, |rate| rate.streams(now));
        let mut id = choose_line(&mut self.lines, now, holder, streams, net);
        let first = &self.lines[&(holder.server, FIRST)];
        if fetch.reply_bytes() < TELLING_REPLY_BYTES
            && first.heard_at.is_some()
            && !first.has_lost_bypass
            && self.lines[&id].owed_in_large_replies() as f64 * self.nanos_per_byte
                >= timeouts::HOLDER_SILENT.as_nanos() as f64
        {
            id.1 = BYPASS;
        }
        let line = self.lines.entry(id).or_insert_with(|| Line::new(now, net.open(holder.addr)));
        if line.requests.is_empty() {
            line.active_at = now;
            if fetch.reply_bytes() >= TELLING_REPLY_BYTES {
                line.pinged_at = Some(now);
                net.send(line.stream, Message::Ping);
            }
        }
        self.requests_sent += 1;
        let number = self.requests_sent;
        line.requests.insert(number, Owed { token, size: fetch.reply_bytes(), asked_at: now });
        fetch.untried.retain(|&server| server != holder.server);
        fetch.asked_at = now;
        fetch.open.push((number, holder.server));
        if let Some(receipt) = &fetch.record.receipt
            && fetch.undecided.contains(&holder.server)
        {
            net.send(
                line.stream,
                Message::Proof(fetch.record.chunk.clone(), Receipt::clone(receipt)),
            );
        }
        let request = fetch.request_to(holder.server);
        net.send(line.stream, Message::Request { number, request });
        self.check_at = self.check_at.min(now + timeouts::FETCH_CHECK);
    }

    fn fail(&mut self, token: u64, failure: Failure) {
        if let Some((record, unable)) = self.remove(token, None) {
            let (bytes, holder, failure) = (None, None, Some(failure));
            self.finished.push_back(Fetched { token, record, bytes, holder, failure, unable });
        }
    }

    fn check_lines(&mut self, now: Time, net: &mut NetOut) {
        self.check_at = Time::NEVER;
        if now - self.reply_timed_at >= timeouts::HOLDER_SLOW {
            self.reply_timeout = TimeoutEstimator::new(timeouts::HOLDER_REPLY);
        }
        let has_too_many = self.lines.len() > MAX_IDLE_STREAMS;
        let mut unwanted = Vec::new();
        let on_their_way = self.bytes_on_their_way();
        // A window that has grown takes no longer to arrive than the least one.
        let window_growth = self.rate.window_bytes(now) as f64 / WINDOW_BYTES_MIN as f64;
        for (&id, line) in &mut self.lines {
            let (server, index) = id;
            let quiet = now - line.active_at;
            let Some(largest) = line.requests.values().map(|it| it.size).max() else {
                let life = match index {
                    FIRST => timeouts::IDLE_HOLDER_STREAM,
                    _ => timeouts::IDLE_FURTHER_STREAM,
                };
                if has_too_many || quiet >= life {
                    unwanted.push(id);
                }
                self.check_at = self.check_at.min(line.active_at + life);
                continue;
            };
            self.check_at = self.check_at.min(now + timeouts::FETCH_CHECK);
            let usual = Duration::from_nanos((self.nanos_per_byte * f64::from(largest)) as u64);
            // Other holders' replies may fill our own link, and a hedge would only add to them.
            let others = on_their_way.saturating_sub(line.owed_bytes()) as f64 / window_growth;
            let crowd = self.nanos_per_byte.min(FIRST_NANOS_PER_BYTE) * others;
            let crowd = Duration::from_nanos(crowd as u64);
            let frozen =
                line.pinged_at.is_some_and(|at| now - at >= self.ping_timeout.timeout() + crowd);
            let slow_starts = self.slow_starts.get(&server).copied().unwrap_or(0);
            if quiet.min(now - line.arriving_at) >= line.stuck_after(slow_starts) + usual * 8 {
                if line.heard_at.is_some() && line.replied_at.is_none() {
                    self.slow_starts.insert(server, MAX_SLOW_STARTS.min(slow_starts + 1));
                }
                // The link may be slower than we think, and must get longer next time.
                if largest >= TELLING_REPLY_BYTES {
                    self.nanos_per_byte = (self.nanos_per_byte * 1.5).min(2000.0);
                }
                unwanted.push(id);
            } else if frozen || quiet >= self.reply_timeout.timeout() + usual * 2 + crowd {
                line.silent = true;
                self.suspect_until.insert(server, now + timeouts::HOLDER_AVOIDED);
                let waiting_here = line.requests.iter().filter(|&(&number, Owed { token, .. })| {
                    let last = self.fetches.get(token).and_then(|fetch| fetch.open.last());
                    last == Some(&(number, server))
                });
                self.stalled.extend(waiting_here.map(|(_, it)| it.token));
            }
        }
        for id @ (server, index) in unwanted {
            let Some(line) = self.drop_line(now, id) else { continue };
            let is_too_old = |slow: &Line| now - slow.active_at >= timeouts::STREAM_HANDSHAKE;
            let may_be_slow = index == FIRST && line.heard_at.is_none();
            let unwanted = if may_be_slow && self.slow_lines.get(&server).is_none_or(is_too_old) {
                self.slow_lines.insert(server, line)
            } else {
                Some(line)
            };
            unwanted.into_iter().for_each(|line| net.close(line.stream));
        }
    }

    fn drop_line(&mut self, now: Time, id @ (server, index): LineId) -> Option<Line> {
        let line = self.lines.remove(&id)?;
        if index == BYPASS
            && line.replied_at.is_none()
            && let Some(first) = self.lines.get_mut(&(server, FIRST))
        {
            first.has_lost_bypass = true;
            self.ask_again(server, &line);
        }
        if lines_to(&self.lines, server).next().is_none() {
            self.holder_rates.remove(&server);
        }
        for (&number, &Owed { token, .. }) in &line.requests {
            self.suspect_until.insert(server, now + timeouts::HOLDER_AVOIDED);
            self.on_failed(token, number);
        }
        Some(line)
    }

    /// The holder is not to blame for the loss of this line.
    fn ask_again(&mut self, holder: ServerId, dropped: &Line) {
        for Owed { token, .. } in dropped.requests.values() {
            self.fetches.entry(*token).and_modify(|fetch| fetch.untried.push(holder));
        }
    }

    fn on_failed(&mut self, token: u64, number: u64) {
        let Some(fetch) = self.fetches.get_mut(&token) else { return };
        let was_last = fetch.open.last().is_some_and(|&(last, _)| last == number);
        fetch.open.retain(|&(open, _)| open != number);
        if was_last {
            self.stalled.push(token);
        }
    }
}
