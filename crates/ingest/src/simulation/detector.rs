//! A model of a detector and of its ZeroMQ socket.
//!
//! The detector deals each message to one connection, and drops a connection's queue when that ends.
//! It counts from 1 again after a power cut, and when it makes its socket anew.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use chunkcast_client::Bytes;
use chunkcast_wire::Time;

use super::connection::{Connection, Path};
use super::ledger::Ledger;
use super::store::Dice;
use crate::cores::Handover;
use crate::stream_v1;

/// The detector's own buffer and each connection's queue in it, in messages.
const BUFFER_MESSAGES: usize = 100;
const QUEUE_MESSAGES: usize = 60;

/// Of libzmq. All but the last deal messages to a connection from the moment that they accept it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Release {
    /// It has no heartbeats, and answers no ping.
    V41,
    /// Its answer does not say to which ping it is.
    V42,
    V432,
    /// It greets as ZMTP 3.1.
    V433,
}

#[derive(Clone, Copy, Debug)]
pub struct Make {
    pub is_v1: bool,
    /// Like Diamond's simulator, it gives every Stream V2 series the same unique ID.
    pub repeats_ids: bool,
    pub release: Release,
    pub has_heartbeats: bool,
    pub has_forwarder: bool,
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
    pub drops_large_packets_until: Time,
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
            drops_large_packets_until: Time::ZERO,
        }
    }

    pub fn is_in_reach(&self) -> bool {
        self.dice.now() >= self.off_until.max(self.cut_until)
    }

    pub fn is_idle(&self) -> bool {
        self.plan.is_empty() && self.buffer.is_empty() && self.dice.now() >= self.off_until
    }

    pub fn accept(&mut self) -> Option<Rc<RefCell<Connection>>> {
        let new = || Rc::new(RefCell::new(Connection::new(self.dice.now())));
        self.is_in_reach().then(new).inspect(|it| self.connections.push_back(it.clone()))
    }

    pub fn lose_power(&mut self, until: Time, ledger: &mut Ledger) {
        self.off_until = until;
        self.connections.iter().for_each(|it| it.borrow_mut().lose(ledger));
        self.make_socket_anew(ledger);
    }

    pub fn make_socket_anew(&mut self, ledger: &mut Ledger) {
        (self.boot, self.number, self.witness) = (self.boot + 1, 0, None);
        self.plan.drain(..).for_each(|(_, message)| ledger.excuse(&message));
        self.buffer.drain(..).for_each(|message| ledger.excuse(&message));
        self.connections.iter().for_each(|it| it.borrow_mut().is_lingering = true);
    }

    /// The detector drops them too, as its TCP does in the end.
    pub fn wall_off_connections(&mut self, ledger: &mut Ledger) {
        // Behind a forwarder, only that one's TCP ends a connection that has yet to answer a ping.
        let is_noticed =
            |it: &&Rc<RefCell<Connection>>| !self.make.has_forwarder || it.borrow().has_answered;
        for connection in self.connections.iter().filter(is_noticed) {
            connection.borrow_mut().is_walled = true;
            connection.borrow_mut().lose(ledger);
        }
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
        let now = self.dice.now();
        let path = match self.is_in_reach() {
            false => Path::Cut,
            true if now < self.drops_large_packets_until => Path::DropsLargePackets,
            true => Path::Whole,
        };
        // A connection that its receiver has dropped takes its queue with it.
        self.connections.retain(|it| Rc::strong_count(it) > 1);
        while self.plan.front().is_some_and(|it| it.0 <= now) {
            let (_, message) = self.plan.pop_front().unwrap();
            match self.buffer.len() < BUFFER_MESSAGES {
                true => self.buffer.push_back(message),
                false => ledger.excuse(&message),
            }
        }
        let has_room = |it: &Connection| {
            let is_dealt_to = it.is_ready || self.make.release < Release::V433;
            is_dealt_to && !it.is_gone && !it.is_lingering && it.queue.len() < QUEUE_MESSAGES
        };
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
            connection.borrow_mut().step(now, &self.make, path, ledger);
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
