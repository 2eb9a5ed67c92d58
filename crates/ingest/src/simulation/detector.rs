//! A model of a detector, of its ZeroMQ socket, and of the network up to the receivers.
//!
//! The detector deals each message to one connection, and drops a connection's queue when that ends.
//! It may have heartbeats, may answer no ping, and counts from 1 again after a power cut. The network
//! may be cut, after which TCP repeats itself only at doubling intervals. A forwarder answers TCP's
//! probes and knocks itself, and passes on only bytes.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use chunkcast_client::Bytes;
use chunkcast_wire::Time;

use super::ledger::Ledger;
use super::store::Dice;
use crate::cores::Handover;
use crate::cores::link::{Command, PROBE_EVERY};
use crate::stream_v1;

/// The detector's own buffer, each connection's queue in it, and the sockets' buffers, in messages.
const BUFFER_MESSAGES: usize = 100;
const QUEUE_MESSAGES: usize = 60;
const WIRE_FRAMES: usize = 4;
const HEARTBEAT_EVERY: Duration = Duration::from_millis(500);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_RETRANSMISSION: Duration = Duration::from_millis(200);
/// What is dealt this shortly before a receiver leaves may be lost, since no receiver can know of it.
const INSTANT_OF_LEAVING: Duration = Duration::from_millis(400);
/// Without pings, a cut between two of TCP's probes hides for this long what was dealt in it.
const INSTANT_OF_LEAVING_UNANSWERED: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct Make {
    pub is_v1: bool,
    /// Like Diamond's simulator, it gives every Stream V2 series the same unique ID.
    pub repeats_ids: bool,
    pub answers_pings: bool,
    pub has_heartbeats: bool,
    pub has_forwarder: bool,
}

pub enum Frame {
    Message(Bytes),
    Command(Command),
}

/// What a receiver sends.
pub enum Reply {
    Ping(u64),
    Pong,
    Close,
}

/// One direction of TCP.
#[derive(Default)]
struct Direction {
    /// When a segment was first lost, and when it is next repeated.
    loss: Option<(Time, Time)>,
}

impl Direction {
    fn passes(&mut self, now: Time, has_data: bool, is_cut: bool) -> bool {
        if self.loss.is_some_and(|(_, next)| now < next) {
            return false;
        }
        self.loss = (is_cut && (has_data || self.loss.is_some())).then(|| {
            let first = self.loss.map_or(now, |it| it.0);
            (first, now + (now - first + FIRST_RETRANSMISSION).min(Duration::from_secs(120)))
        });
        !is_cut
    }
}

#[derive(Default)]
pub struct Connection {
    /// The receiver has said that it is ready.
    pub is_ready: bool,
    /// The detector has closed or forgotten it.
    pub is_gone: bool,
    /// The receiver's kernel knows that.
    pub is_reset: bool,
    /// What the receiver can read.
    pub wire: VecDeque<Frame>,
    pub replies: VecDeque<Reply>,
    /// When the receiver's TCP last heard its peer.
    pub heard_at: Time,
    /// Each message comes with the time at which it was dealt.
    queue: VecDeque<(Time, Bytes)>,
    commands: VecDeque<Command>,
    /// When the receiver left in what it took for a pause.
    pub left_at: Option<Time>,
    instant_of_leaving: Duration,
    probe_at: Time,
    unanswered_since: Option<Time>,
    heartbeat_at: Time,
    hindered_at: Option<Time>,
    outward: Direction,
    inward: Direction,
}

impl Connection {
    /// Forgives the loss of all that the receiver has not read.
    pub fn excuse(&self, ledger: &mut Ledger) {
        self.queue.iter().for_each(|(_, message)| ledger.excuse(message));
        for frame in &self.wire {
            if let Frame::Message(message) = frame {
                ledger.excuse(message);
            }
        }
    }

    /// Whether a read would wait.
    pub fn is_quiet(&self) -> bool {
        self.wire.is_empty() && !self.is_reset
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.wire.is_empty()
    }

    pub fn close_for_leaver(&mut self, ledger: &mut Ledger) {
        let (left_at, instant) = (self.left_at, self.instant_of_leaving);
        self.close(ledger, |dealt_at| left_at.is_none_or(|it| it - dealt_at < instant));
        self.is_reset = true;
    }

    fn close(&mut self, ledger: &mut Ledger, is_excused: impl Fn(Time) -> bool) {
        self.is_gone = true;
        self.commands.clear();
        for (dealt_at, message) in self.queue.drain(..) {
            if is_excused(dealt_at) {
                ledger.excuse(&message);
            } else {
                ledger
                    .mishaps
                    .insert(message, format!("dealt at {dealt_at:?}, left at {:?}", self.left_at));
            }
        }
    }

    fn step(&mut self, now: Time, make: &Make, is_cut: bool, ledger: &mut Ledger) {
        if self.outward.passes(now, !self.replies.is_empty(), is_cut) {
            for reply in std::mem::take(&mut self.replies) {
                (self.unanswered_since, self.heard_at) = (None, now);
                match reply {
                    _ if self.is_gone => self.is_reset = true,
                    Reply::Ping(number) => self.commands.push_back(Command::Pong(number)),
                    Reply::Pong => {}
                    Reply::Close => self.close_for_leaver(ledger),
                }
            }
        }
        let is_probed = make.has_forwarder || (!is_cut && self.outward.loss.is_none());
        if now - self.heard_at.max(self.probe_at) >= PROBE_EVERY {
            self.probe_at = now;
            if is_probed {
                self.heard_at = now;
                self.is_reset |= self.is_gone && !make.has_forwarder;
            }
        }
        let has_data = !self.commands.is_empty() || !self.queue.is_empty();
        let passes = self.inward.passes(now, has_data && self.wire.len() < WIRE_FRAMES, is_cut);
        while passes && self.wire.len() < WIRE_FRAMES {
            let command = self.commands.pop_front().map(Frame::Command);
            let Some(frame) = command.or_else(|| Some(Frame::Message(self.queue.pop_front()?.1)))
            else {
                break;
            };
            self.wire.push_back(frame);
            self.heard_at = now;
        }
        if !passes || self.outward.loss.is_some() {
            self.hindered_at = Some(now);
        }
        if make.has_heartbeats && self.is_ready && !self.is_gone {
            self.beat(now, ledger);
        }
    }

    fn beat(&mut self, now: Time, ledger: &mut Ledger) {
        if let Some(since) = self.unanswered_since.filter(|&it| now - it >= HEARTBEAT_TIMEOUT) {
            // No receiver can answer through a cut.
            let was_hindered = self.hindered_at.is_some_and(|it| it >= since);
            self.close(ledger, |_| was_hindered);
        } else if now >= self.heartbeat_at {
            self.heartbeat_at = now + HEARTBEAT_EVERY;
            self.unanswered_since.get_or_insert(now);
            if !self.commands.contains(&Command::Ping) {
                self.commands.push_back(Command::Ping);
            }
        }
    }
}

pub struct ModelDetector {
    pub make: Make,
    dice: Rc<Dice>,
    connections: VecDeque<Rc<RefCell<Connection>>>,
    /// The messages that are yet to be made, each with its time.
    plan: VecDeque<(Time, Bytes)>,
    buffer: VecDeque<Bytes>,
    pub boot: u64,
    /// What a witness would hand to the next receiver.
    pub witness: Option<Handover>,
    number: u64,
    pub off_until: Time,
    pub cut_until: Time,
}

impl ModelDetector {
    pub fn new(make: Make, dice: Rc<Dice>) -> ModelDetector {
        let (connections, plan, buffer, boot, witness, number, off_until, cut_until) =
            Default::default();
        ModelDetector {
            make,
            dice,
            connections,
            plan,
            buffer,
            boot,
            witness,
            number,
            off_until,
            cut_until,
        }
    }

    pub fn is_in_reach(&self) -> bool {
        self.dice.now() >= self.off_until.max(self.cut_until)
    }

    pub fn is_idle(&self) -> bool {
        self.plan.is_empty() && self.buffer.is_empty() && self.dice.now() >= self.off_until
    }

    pub fn accept(&mut self) -> Option<Rc<RefCell<Connection>>> {
        let instant_of_leaving = if self.make.answers_pings {
            INSTANT_OF_LEAVING
        } else {
            INSTANT_OF_LEAVING_UNANSWERED
        };
        let new = || {
            Rc::new(RefCell::new(Connection {
                instant_of_leaving,
                heard_at: self.dice.now(),
                ..Connection::default()
            }))
        };
        self.is_in_reach().then(new).inspect(|it| self.connections.push_back(it.clone()))
    }

    pub fn lose_power(&mut self, until: Time, ledger: &mut Ledger) {
        (self.boot, self.number, self.off_until) = (self.boot + 1, 0, until);
        self.witness = None;
        self.plan.drain(..).for_each(|(_, message)| ledger.excuse(&message));
        self.buffer.drain(..).for_each(|message| ledger.excuse(&message));
        self.connections.iter().for_each(|it| it.borrow_mut().close(ledger, |_| true));
    }

    /// A series that `may_be_flawed` can lack its header, its last images or its `end`, as if they had
    /// gone to a receiver that was killed, and can have its `end` twice. Returns the series' number in the ledger.
    pub fn plan_series(&mut self, may_be_flawed: bool, ledger: &mut Ledger) -> usize {
        self.number += 1;
        let dice = &self.dice;
        // A receiver that is stalled cannot read the answer that it needs to share a series' name. So a
        // shared Stream V1 series that must be called complete fits in memory.
        let needs_proof = self.make.is_v1 && self.connections.len() > 1;
        let images = match may_be_flawed {
            true => dice.pick(&[4, 4, 4, 12, 50]),
            false if needs_proof => 9,
            false => 50,
        };
        let is_flawed = || may_be_flawed && dice.one_in(6);
        let series = ledger.begin_series(images);
        let first = if is_flawed() { 1 + dice.below(4) } else { 0 };
        let last = if is_flawed() { dice.below(images) } else { images };
        let ends = if is_flawed() { 0 } else { dice.pick(&[1, 1, 2]) };
        let (mut time, gap) = (dice.within(3000), Duration::from_millis(dice.pick(&[2, 20, 150])));
        for position in first..=last {
            let message =
                self.message(position.checked_sub(1).map_or(Part::Start(images), Part::Image));
            ledger.enter(message.clone(), series);
            self.plan.push_back((time, message));
            time += gap;
        }
        let end = self.message(Part::End);
        self.plan.extend(std::iter::repeat_n((time, end), ends));
        series
    }

    pub fn step(&mut self, ledger: &mut Ledger) {
        let (now, is_cut) = (self.dice.now(), !self.is_in_reach());
        // A connection that its receiver has dropped takes its queue with it.
        self.connections.retain(|it| Rc::strong_count(it) > 1);
        while self.plan.front().is_some_and(|it| it.0 <= now) {
            let (_, message) = self.plan.pop_front().unwrap();
            match self.buffer.len() < BUFFER_MESSAGES {
                true => self.buffer.push_back(message),
                false => ledger.excuse(&message),
            }
        }
        let has_room =
            |it: &Connection| it.is_ready && !it.is_gone && it.queue.len() < QUEUE_MESSAGES;
        while !self.buffer.is_empty()
            && let Some(turn) = self.connections.iter().position(|it| has_room(&it.borrow()))
        {
            self.connections[turn]
                .borrow_mut()
                .queue
                .push_back((now, self.buffer.pop_front().unwrap()));
            self.connections.rotate_left(turn + 1);
        }
        for connection in &self.connections {
            connection.borrow_mut().step(now, &self.make, is_cut, ledger);
        }
    }

    fn message(&self, part: Part) -> Bytes {
        let (number, boot) = (self.number, self.boot);
        if self.make.is_v1 {
            let first = |kind: &str, rest: String| {
                format!(r#"{{"htype":"{kind}-1.0","series":{number}{rest}}}"#)
            };
            let parts = match part {
                Part::Start(images) => {
                    let settings = format!(r#"{{"nimages":{images},"ntrigger":1,"boot":{boot}}}"#);
                    vec![first("dheader", String::new()), settings]
                }
                Part::Image(index) => {
                    vec![
                        first("dimage", format!(r#","frame":{index}"#)),
                        "{}".into(),
                        boot.to_string(),
                    ]
                }
                Part::End => vec![first("dseries_end", String::new())],
            };
            return stream_v1::pack(&Vec::from_iter(parts.into_iter().map(Bytes::from)));
        }
        let (kind, numbers) = match part {
            Part::Start(images) => ("start", vec![("number_of_images", images), ("boot", boot)]),
            Part::Image(index) => ("image", vec![("image_id", index), ("data", boot)]),
            Part::End => ("end", vec![]),
        };
        let unique_id = if self.make.repeats_ids { "X".into() } else { format!("B{boot}") };
        let mut map = minicbor::Encoder::new(Vec::new());
        map.begin_map().unwrap().str("type").unwrap().str(kind).unwrap();
        map.str("series_unique_id").unwrap().str(&unique_id).unwrap();
        for (name, value) in numbers.into_iter().chain([("series_id", number)]) {
            map.str(name).unwrap().u64(value).unwrap();
        }
        map.end().unwrap();
        map.into_writer().into()
    }
}

enum Part {
    Start(u64),
    Image(u64),
    End,
}
