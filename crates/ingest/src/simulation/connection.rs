//! A model of one connection: ZeroMQ's queue for it, both kernels' buffers, and the network between.
//!
//! What each [`Release`] does is as `stream_engine.cpp` of libzmq has it, and as its builds behave.
//! A command passes the queue, but not what the kernels hold. A heartbeat's timeout begins when the
//! kernel takes it. TCP repeats itself at doubling intervals. A forwarder answers TCP's probes itself,
//! and passes on only bytes.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_client::Bytes;
use chunkcast_wire::Time;

use super::detector::{Make, Release};
use super::ledger::Ledger;
use crate::cores::link::{Command, PROBE_EVERY};

/// What each of the two kernels holds.
const BUFFER_FRAMES: usize = 4;
const HEARTBEAT_EVERY: Duration = Duration::from_millis(500);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_RETRANSMISSION: Duration = Duration::from_millis(200);
/// ZeroMQ 4.1 keeps commands as messages, and stops for good when it has so many.
const MAX_KEPT_COMMANDS: u32 = 1000;
/// What is dealt this shortly before a receiver leaves may be lost, since no receiver can know of it.
const INSTANT_OF_LEAVING: Duration = Duration::from_millis(400);
/// Without pings, a cut between two of TCP's probes hides for this long what was dealt in it.
const INSTANT_OF_LEAVING_UNANSWERED: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Path {
    Whole,
    DropsLargePackets,
    Cut,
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
    /// The detector has closed its socket, and closes this once the kernel has all of its queue.
    pub is_lingering: bool,
    /// A firewall has forgotten it, and drops its packets.
    pub is_walled: bool,
    /// The receiver's kernel knows that it has ended.
    pub is_reset: bool,
    /// What the receiver can read.
    pub wire: VecDeque<Frame>,
    pub replies: VecDeque<Reply>,
    /// When the receiver's TCP last heard its peer.
    pub heard_at: Time,
    /// Each message comes with the time at which it was dealt.
    pub queue: VecDeque<(Time, Bytes)>,
    /// When the receiver left in what it took for a pause.
    pub left_at: Option<Time>,
    /// What the detector's kernel has yet to send.
    unsent: VecDeque<Frame>,
    /// A later command takes the place of one for which the kernel has had no room.
    command: Option<Command>,
    /// The detector's kernel ends the connection once it has sent all.
    is_closing: bool,
    commands_had: u32,
    /// A command has reached the receiver.
    pub has_answered: bool,
    probe_at: Time,
    unanswered_since: Option<Time>,
    heartbeat_at: Time,
    hindered_at: Option<Time>,
    /// When the path last dropped only large packets, and had one to drop.
    sifted_at: Option<Time>,
    outward: Direction,
    inward: Direction,
}

impl Connection {
    pub fn new(now: Time) -> Connection {
        Connection { heard_at: now, heartbeat_at: now + HEARTBEAT_EVERY, ..Connection::default() }
    }

    /// Forgives the loss of all that the receiver has not read.
    pub fn excuse(&self, ledger: &mut Ledger) {
        self.unread().for_each(|it| ledger.excuse(it));
    }

    pub fn unread(&self) -> impl Iterator<Item = &Bytes> {
        messages(&self.wire).chain(messages(&self.unsent)).chain(self.queue.iter().map(|it| &it.1))
    }

    /// Whether a read would wait.
    pub fn is_quiet(&self) -> bool {
        self.wire.is_empty() && !self.is_reset
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.unsent.is_empty() && self.wire.is_empty()
    }

    /// The detector or its path has failed, with all that the receiver's kernel did not have.
    pub fn lose(&mut self, ledger: &mut Ledger) {
        self.close(ledger, |_| true);
        self.drop_unsent(ledger, true);
        self.is_closing = false;
    }

    pub fn close_for_leaver(&mut self, make: &Make, ledger: &mut Ledger) {
        let can_ask =
            make.release == Release::V433 || (make.release == Release::V432 && self.has_answered);
        let instant = if can_ask { INSTANT_OF_LEAVING } else { INSTANT_OF_LEAVING_UNANSWERED };
        // Without pings, nothing tells a pause from such a path, or from a cut behind a forwarder.
        let is_hidden = !can_ask && (self.sifted_at.is_some() || make.has_forwarder);
        let left_at = self.left_at;
        self.close(ledger, |dealt_at| {
            is_hidden || left_at.is_none_or(|it| it - dealt_at < instant)
        });
        if is_hidden || left_at.is_none() {
            messages(&self.unsent).for_each(|it| ledger.excuse(it));
        }
    }

    fn close(&mut self, ledger: &mut Ledger, is_excused: impl Fn(Time) -> bool) {
        self.is_closing |= !self.is_gone;
        (self.is_gone, self.command) = (true, None);
        for (dealt_at, message) in self.queue.drain(..) {
            if is_excused(dealt_at) {
                ledger.excuse(&message);
            } else {
                let mishap = format!("dealt at {dealt_at:?}, left at {:?}", self.left_at);
                ledger.mishaps.insert(message, mishap);
            }
        }
    }

    fn drop_unsent(&mut self, ledger: &mut Ledger, is_excused: bool) {
        for message in messages(&std::mem::take(&mut self.unsent)) {
            match is_excused {
                true => ledger.excuse(message),
                false => drop(ledger.mishaps.insert(message.clone(), "reset".into())),
            }
        }
    }

    pub fn step(&mut self, now: Time, make: &Make, path: Path, ledger: &mut Ledger) {
        let is_cut = path == Path::Cut || self.is_walled;
        if self.outward.passes(now, !self.replies.is_empty(), is_cut) {
            std::mem::take(&mut self.replies)
                .into_iter()
                .for_each(|reply| self.hear(now, reply, make, ledger));
        }
        let is_probed = make.has_forwarder || (!is_cut && self.outward.loss.is_none());
        if now - self.heard_at.max(self.probe_at) >= PROBE_EVERY {
            self.probe_at = now;
            if is_probed {
                self.heard_at = now;
                self.is_reset |= self.is_gone && self.unsent.is_empty() && !make.has_forwarder;
            }
        }
        self.write(now, ledger);
        let is_large = |it: &Frame| matches!(it, Frame::Message(_));
        let is_sifted = path == Path::DropsLargePackets && self.unsent.iter().any(is_large);
        let has_data = !self.unsent.is_empty() && self.wire.len() < BUFFER_FRAMES;
        let passes = self.inward.passes(now, has_data, is_cut || is_sifted);
        // A command shares its packet with what follows it.
        while passes
            && (self.wire.len() < BUFFER_FRAMES || !self.wire.back().is_some_and(is_large))
            && let Some(frame) = self.unsent.pop_front()
        {
            self.has_answered |= !is_large(&frame);
            self.wire.push_back(frame);
            self.heard_at = now;
        }
        self.is_reset |= passes && self.is_closing && self.unsent.is_empty();
        if !passes || self.outward.loss.is_some() {
            self.hindered_at = Some(now);
        }
        self.sifted_at = if is_sifted { Some(now) } else { self.sifted_at.filter(|_| !passes) };
        if make.has_heartbeats && self.is_ready && !self.is_gone {
            self.beat(now, ledger);
        }
    }

    /// The receiver's process does not run, so it cannot answer a heartbeat.
    pub fn hinder(&mut self, now: Time) {
        self.hindered_at = Some(now);
    }

    fn hear(&mut self, now: Time, reply: Reply, make: &Make, ledger: &mut Ledger) {
        (self.unanswered_since, self.heard_at) = (None, now);
        self.commands_had += 1;
        match reply {
            Reply::Close => self.close_for_leaver(make, ledger),
            _ if self.is_gone => {
                // A receiver cannot know of a close that is behind a stall or a fault of the network.
                let is_recent = |it| now - it < HEARTBEAT_TIMEOUT;
                let is_hidden =
                    matches!(reply, Reply::Pong) || self.hindered_at.is_some_and(is_recent);
                self.drop_unsent(ledger, is_hidden);
                self.is_reset = true;
            }
            Reply::Ping(_) if make.release == Release::V42 => {
                self.command = Some(Command::BarePong)
            }
            Reply::Ping(number) if make.release > Release::V42 => {
                self.command = Some(Command::Pong(number));
            }
            _ => assert!(make.release > Release::V41 || self.commands_had < MAX_KEPT_COMMANDS),
        }
    }

    fn write(&mut self, now: Time, ledger: &mut Ledger) {
        let has_room = |it: &Connection| messages(&it.unsent).count() < BUFFER_FRAMES;
        while self.is_ready && has_room(self) {
            if let Some(command) = self.command.take() {
                if command == Command::Ping {
                    self.unanswered_since.get_or_insert(now);
                }
                self.unsent.push_back(Frame::Command(command));
            }
            let Some((_, message)) = self.queue.pop_front() else { break };
            self.unsent.push_back(Frame::Message(message));
        }
        if self.is_lingering && self.queue.is_empty() {
            self.close(ledger, |_| false);
        }
    }

    fn beat(&mut self, now: Time, ledger: &mut Ledger) {
        if let Some(since) = self.unanswered_since.filter(|&it| now - it >= HEARTBEAT_TIMEOUT) {
            // No receiver can answer through a cut.
            let was_hindered = self.hindered_at.is_some_and(|it| it >= since);
            self.close(ledger, |_| was_hindered);
            messages(&self.unsent).filter(|_| was_hindered).for_each(|it| ledger.excuse(it));
        } else if now >= self.heartbeat_at {
            (self.heartbeat_at, self.command) = (now + HEARTBEAT_EVERY, Some(Command::Ping));
        }
    }
}

fn messages(frames: &VecDeque<Frame>) -> impl Iterator<Item = &Bytes> {
    frames
        .iter()
        .filter_map(|it| if let Frame::Message(message) = it { Some(message) } else { None })
}
