//! Admission: whether the next write may be opened, and if not, why it waits.
//!
//! A write passes three stages: the network, the disks and the log. It is opened when each has room, and
//! each holds what it has lately finished in a fixed time, plus a few. [`Sender::admit`] is that rule.
//!
//! Writes are opened oldest first, as far as they [can end in time](chunkcast_wire::Forecast). But one batch of small chunks may pass the large writes that wait
//! for their turn, since on crowded ports those take seconds each.

use std::time::Duration;

use chunkcast_wire::send_lanes::USUAL_LANES;
use chunkcast_wire::timeouts::SERVER_PROBE;
use chunkcast_wire::{NetOut, NextUp, Refusal, ServerId, Time};
use rand::Rng;

use super::Sender;
use super::api::{Hold, SenderEvent};
use super::batcher::BASE_BATCH_BYTES;
use super::item::{Fate, Item};
use super::window::MAX_SENDING;
use super::write::{Obstacle, Write};

/// Writes that are offered and not finished, however large the window grows.
const MAX_OPEN: usize = 4096;
/// More than [`MAX_SENDING`] small writes may be sending, as each spends most of its time waiting a round trip: this
/// many, and this many bytes for each large one, or more at a high rate.
const MAX_SENDING_SMALL: (usize, usize) = (32, 256 << 10);
/// A fast writer that is behind sends one write for each so many that wait, up to the second number.
/// A machine with fewer lanes gets its part of that: four cores lost 40% of their rate with so many.
const QUEUED_PER_SENDING: usize = 8;
const MAX_SENDING_BEHIND: usize = 64;
/// This replaces [`MAX_SENDING`] on an overloaded host, where more would only take processors from the writers
/// that are further behind.
const MAX_SENDING_ON_OVERLOADED_HOST: usize = 4;
/// A writer is behind while its writes wait this long to be opened.
const BEHIND_AFTER: Duration = Duration::from_millis(25);
/// While ports usually have more than this many transfers, a writer sends as many writes at once as its
/// share of one port carries in so many seconds. With less, ports idle while a server is frozen.
const CROWD: f64 = 3.0;
const SENDING_SECONDS_IN_A_CROWD: f64 = 2.0;
/// A writer that a crowd has kept out looks again after this long, or up to three times as long.
const CROWDED_OUT_PAUSE: Duration = Duration::from_millis(50);

/// Why no write was opened, and when to try again if nothing else happens.
pub type Wait = (Hold, Time);

/// What asks to be admitted. A batch is formed as late as possible, so its size is not known at first.
#[derive(Clone, Copy)]
enum Turn {
    /// Whichever write is the oldest.
    Next,
    /// A batch that would pass older writes.
    Passing,
    /// One of those, now that it has been picked.
    Formed { bytes: usize },
}

impl Sender {
    /// Opens the next write that is waiting.
    pub(super) fn open_next(&mut self, now: Time, net: &mut NetOut) -> Result<(), Wait> {
        if !self.has_backlog() {
            return Err((Hold::Nothing, Time::NEVER));
        }
        if let Some(until) = self.shared.wait_for_log(now, net) {
            self.tell_queue(Refusal::Busy);
            return Err((Hold::Log, until));
        }
        match self.open_oldest(now, net) {
            Err((hold @ (Hold::Network | Hold::Disks), at)) => {
                self.open_passing_batch(now, net).map_err(|(_, sooner)| (hold, at.min(sooner)))
            }
            other => other,
        }
    }

    /// The one rule for whether a write may be opened.
    fn admit(&mut self, now: Time, turn: Turn, net: &NetOut) -> Result<(), Wait> {
        let (backlog, window) = (self.backlog(), &mut self.shared.window);
        let spaced_until = window.writer_backoff.next_opening();
        if self.writes.len() - self.queue.len() >= MAX_OPEN || !window.has_room(now) {
            Err((Hold::Log, Time::NEVER))
        } else if now < spaced_until {
            Err((Hold::Log, spaced_until.max(self.stuck_until)))
        } else if now < self.stuck_until {
            Err((Hold::Servers, self.stuck_until))
        } else {
            let (hold, has_room) = match turn {
                Turn::Next => (Hold::Network, self.may_send_another(now, net)),
                Turn::Passing => {
                    (Hold::Network, !self.sending.iter().any(|number| self.writes[number].is_batch))
                }
                Turn::Formed { bytes } => {
                    // Time spent waiting for processors would fill the disk window, which then gives all writers one rate.
                    let is_overloaded = now < self.shared.host_is_overloaded_until;
                    let exempt = if is_overloaded { self.sending.len() } else { 0 };
                    (Hold::Disks, window.disks_have_room(now, bytes, backlog, exempt))
                }
            };
            let freed_at = self.shared.window.disks_freed_at();
            let retry_at = if hold == Hold::Disks { freed_at } else { Time::NEVER };
            if has_room { Ok(()) } else { Err((hold, retry_at)) }
        }
    }

    /// How many writes wait. A writer that is behind may have nearly all of its chunks in the batcher.
    fn backlog(&self) -> usize {
        self.queue.len() + self.batcher.large_writes()
    }

    fn open_oldest(&mut self, now: Time, net: &mut NetOut) -> Result<(), Wait> {
        self.admit(now, Turn::Next, net)?;
        let batch_due_at = self.queue_batch_if_due(now);
        let next = self.next_turn(now).ok_or((Hold::Batch, batch_due_at))?;
        self.open(now, next, net)
    }

    fn next_turn(&self, now: Time) -> Option<NextUp> {
        Some(self.choose(now, self.queue.first()?, self.queue.last()?))
    }

    fn choose(&self, now: Time, oldest: u64, newest: u64) -> NextUp {
        self.shared.window.forecast.choose(now, (oldest, newest), self.queue.backlog, |number| {
            let number = self.queue.numbers(number..).next().expect("it is in the queue");
            (number, self.writes[&number].waiting())
        })
    }

    fn open_passing_batch(&mut self, now: Time, net: &mut NetOut) -> Result<(), Wait> {
        self.admit(now, Turn::Passing, net)?;
        self.passing.take_if(|number| !self.queue.contains(*number));
        if self.passing.is_none() {
            let limits = self.shared.batch_limits(now);
            let due_at = self.batcher.due_at(self.shared.window.open_shared(), limits);
            if due_at > now {
                return Err((Hold::Batch, due_at));
            }
            // Chunks that were too large to share when they were started must not be passed by their like.
            let may_join = |number: &u64| self.writes[number].may_join_batch(limits);
            for number in
                Vec::from_iter(self.queue.no_larger_than(limits.chunk_bytes).filter(may_join))
            {
                self.move_to_batcher(number);
            }
            self.passing = self.next_batch(now).map(|from| self.queue_batch(now, from));
        }
        let number = self.passing.ok_or((Hold::Nothing, Time::NEVER))?;
        self.open(now, self.choose(now, number, number), net)
    }

    fn open(&mut self, now: Time, next: NextUp, net: &mut NetOut) -> Result<(), Wait> {
        let number = next.place;
        self.drop_unwanted_items(now, number, net);
        let Some(write) = self.writes.get(&number) else { return Ok(()) };
        let bytes = write.payload.total_bytes();
        self.admit(now, Turn::Formed { bytes }, net)?;
        let forecast = &self.shared.window.forecast;
        // It starts only because no other is open. But a crowd of writers with one each may be too many.
        let doubt = (bytes > BASE_BATCH_BYTES && !forecast.is_in_time(now, next)).then_some(next);
        if !forecast.admits(now, next) {
            return Err((Hold::Network, Time::NEVER));
        } else if now < self.crowded_out_until && doubt.is_some() {
            return Err((Hold::Network, self.crowded_out_until));
        }
        let sending = self.sending.iter().map(|number| &self.writes[number]);
        let engaged: Vec<ServerId> = sending.flat_map(|w| w.members()).map(|m| m.server).collect();
        let write = self.writes.get_mut(&number).expect("it has just been admitted");
        if let Some(ends_at) = write.ask_first(now, doubt.is_some(), &mut self.shared, net) {
            return Err((Hold::Network, ends_at));
        }
        let obstacle = write.open(now, &engaged, doubt, &mut self.shared, net).err();
        self.lacks_servers = obstacle == Some(Obstacle::TooFewServers);
        if obstacle == Some(Obstacle::Crowd) {
            self.crowded_out_until =
                now + CROWDED_OUT_PAUSE.mul_f64(self.shared.rng.random_range(1.0..3.0));
            return Err((Hold::Network, self.crowded_out_until));
        } else if self.lacks_servers {
            self.tell_queue_why();
            self.stuck_until = now + SERVER_PROBE.first_max;
            return Err((Hold::Servers, self.stuck_until));
        }
        self.queue.remove(number);
        self.told = None;
        self.shared.is_behind = now - write.items[0].started_at > BEHIND_AFTER;
        self.timers.hasten(number, &mut write.timer, now);
        if write.has_unsent() {
            self.sending.insert(number);
        }
        Ok(())
    }

    /// Whether few enough writes have data to send. A transfer uses one lane at a time, so each busy
    /// lane makes room for one more. So does each write that a stalled server holds up, or those would
    /// soon be the only ones left. A quick writer may also be sending a quarter of what the window of
    /// writes holds.
    ///
    /// While lanes are busy, data waits for processors and not for the network. Those serve all transfers
    /// alike, so the busiest writer would bear the whole of a shortfall. With transfers in proportion
    /// to their queues, all writers wait equally long.
    fn may_send_another(&mut self, now: Time, net: &NetOut) -> bool {
        let sending = || self.sending.iter().map(|number| &self.writes[number]);
        let (lanes, is_overloaded) =
            (net.backlog.busy_lanes, now < self.shared.host_is_overloaded_until);
        let usual = if is_overloaded { MAX_SENDING_ON_OVERLOADED_HOST } else { MAX_SENDING };
        let most = (usual + lanes).min(self.shared.chunks_sent + 1).min(self.most_in_a_crowd());
        let for_queue =
            if lanes > 0 || is_overloaded { self.backlog() / QUEUED_PER_SENDING } else { 0 };
        let held_up = sending().filter(|write| write.is_held_up(now)).count().min(2 * most);
        let held_up = if self.shared.peers.own_queue(now).is_zero() { held_up } else { 0 };
        let (count, bytes) =
            (self.sending.len(), sending().map(|it| it.payload.total_bytes()).sum::<usize>());
        let most_bytes =
            (most * MAX_SENDING_SMALL.1).max(self.shared.window.throughput(now).bytes / 4);
        let most_behind = MAX_SENDING_BEHIND * net.backlog.lanes.min(USUAL_LANES) / USUAL_LANES;
        count < (most + held_up).max(for_queue.min(most_behind))
            || (count < MAX_SENDING_SMALL.0 && bytes < most_bytes)
    }

    /// Where a crowd fills the ports, further writes only slow everybody's oldest one. Each writer's
    /// would all end together, after seconds in which it had nothing settled.
    fn most_in_a_crowd(&self) -> usize {
        let peers = &self.shared.peers;
        let Some(oldest) = self.sending.first().filter(|_| peers.crowd > CROWD) else {
            return usize::MAX;
        };
        let bytes = self.writes[oldest].payload.total_bytes();
        ((SENDING_SECONDS_IN_A_CROWD * peers.usual_share() / bytes as f64) as usize).max(1)
    }

    /// Makes a write of the batcher's oldest chunks, if they are due and nothing in the queue is
    /// older. It is made as late as possible, so that it is as full as possible. Returns when the
    /// next batch is due.
    fn queue_batch_if_due(&mut self, now: Time) -> Time {
        let limits = self.shared.batch_limits(now);
        // Chunks that were started while the rate was lower, as in an outage, may share by now.
        while self.share_transfers
            && let Some(number) = self.queue.first()
            && self.writes[&number].may_join_batch(limits)
        {
            self.move_to_batcher(number);
        }
        let due_at = self.batcher.due_at(self.shared.window.open_shared(), limits);
        if due_at > now {
            return due_at;
        }
        let Some(from) = self.next_batch(now) else { return Time::NEVER };
        if self.next_turn(now).is_none_or(|first| from < first.place) {
            self.queue_batch(now, from);
        }
        due_at
    }

    fn move_to_batcher(&mut self, number: u64) {
        self.queue.remove(number);
        let write = self.writes.remove(&number).expect("a queued write exists");
        write.items.into_iter().for_each(|item| self.batcher.insert(number, item));
    }

    /// The first chunk of the next batch, unless that could not end in time.
    fn next_batch(&self, now: Time) -> Option<u64> {
        let forecast = &self.shared.window.forecast;
        let next = self.batcher.next_turn(now, forecast)?;
        forecast.admits(now, next).then_some(next.place)
    }

    fn queue_batch(&mut self, now: Time, number: u64) -> u64 {
        let items = self.batcher.take_batch(number, self.shared.batch_limits(now));
        items.iter().for_each(|item| self.numbers.insert(item.token, number));
        self.enqueue(number, Write::batch(number, items));
        number
    }

    /// Takes out of a queued write the chunks that an earlier try has decided, that the caller has
    /// finished, or that have waited too long. The write goes if none is left.
    fn drop_unwanted_items(&mut self, now: Time, number: u64, net: &mut NetOut) {
        let write = self.writes.get_mut(&number).expect("a queued write exists");
        let forecast = &self.shared.window.forecast;
        let unwanted =
            |item: &Item| item.fate != Fate::Undecided || item.is_too_late(now, forecast);
        for Item { token, fate, .. } in write.remove_items(unwanted) {
            if fate != Fate::Gone {
                self.numbers.remove(token);
            }
            if fate == Fate::Undecided {
                self.shared.notices.events.push_back(SenderEvent::Shed { token });
            }
        }
        self.remove_if_finished(now, number, net);
    }

    /// Chunks that were never offered learn of the refusal that holds them up.
    fn tell_queue_why(&mut self) {
        let mut servers = self.shared.router.servers.iter();
        if let Some(refusal) = servers.find_map(|&server| self.shared.peers[server].refusal()) {
            self.tell_queue(refusal);
        }
    }

    fn tell_queue(&mut self, refusal: Refusal) {
        let shared = &mut self.shared;
        let from = self.told.filter(|(told, _)| *told == refusal).map_or(0, |(_, below)| below);
        for number in self.queue.numbers(from..) {
            self.writes
                .get_mut(&number)
                .expect("a queued write exists")
                .on_refusal(refusal, shared);
        }
        for item in self.batcher.items_from(from) {
            item.on_refusal(refusal, &mut shared.notices);
        }
        self.told = Some((refusal, self.started));
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use chunkcast_wire::{Addr, Chunk, ChunkId, ClusterMap, Location};

    use super::*;
    use crate::{SenderConfig, Transport};

    /// A writer that has lately stored many large writes, and has `queued` more.
    fn behind(queued: u64, chunk_bytes: usize, share_transfers: bool) -> Sender {
        let (now, bytes) = (Time::ZERO, Bytes::from(vec![0; chunk_bytes]));
        let addr = |port| Addr::new([10, 0, 0, 1].into(), port);
        let servers = [0, 1, 2].map(|n| Location { server: ServerId(n), rack: n, addr: addr(n) });
        let mut sender = Sender::new(SenderConfig {
            transport: Transport::Fanout,
            mtu: 1500,
            rate_limit_bits: None,
            share_transfers,
            seed: 1,
        });
        sender.set_map(&ClusterMap::seed(addr(9), &servers, &[]));
        let counted_bytes = if share_transfers { chunk_bytes } else { 0 };
        for _ in 0..200 {
            let mut slot = sender.shared.window.open(now, bytes.len(), false);
            sender.shared.window.on_stored(now, &mut slot, counted_bytes);
            sender.shared.window.on_decided(now, slot, Default::default());
            sender.shared.chunks_sent += 1;
        }
        let chunk = Chunk::of(ChunkId::new("run/0").unwrap(), &bytes).unwrap();
        (0..queued).for_each(|token| sender.start(now, token, chunk.clone(), bytes.clone()));
        sender
    }

    fn open_all(sender: &mut Sender, now: Time, busy_lanes: usize, lanes: usize) -> usize {
        let mut net = NetOut::default();
        (net.backlog.busy_lanes, net.backlog.lanes) = (busy_lanes, lanes);
        std::iter::from_fn(|| sender.open_next(now, &mut net).ok()).count()
    }

    fn opened(queued: u64, busy_lanes: usize, lanes: usize) -> usize {
        open_all(&mut behind(queued, 1 << 20, false), Time::ZERO, busy_lanes, lanes)
    }

    #[test]
    fn large_chunks_that_wait_in_the_batcher_count_as_a_queue_too() {
        let mut sender = behind(600, 4 << 20, true);
        assert!(sender.queue.is_empty());
        assert!(open_all(&mut sender, Time::ZERO, 1, USUAL_LANES) > 40);
    }

    #[test]
    fn a_small_chunk_that_was_too_large_to_share_is_not_passed_by_its_like() {
        let (mut sender, now) = (behind(0, 0, true), Time::ZERO);
        let start = |sender: &mut Sender, token, size| {
            let bytes = Bytes::from(vec![0; size]);
            let chunk = Chunk::of(ChunkId::new("run/0").unwrap(), &bytes).unwrap();
            sender.start(now, token, chunk, bytes);
        };
        (0..12).for_each(|token| start(&mut sender, token, 4 << 20));
        start(&mut sender, 12, 160_000);
        // The rate rises, and with it the size of the chunks that may share.
        let mut slot = sender.shared.window.open(now, 20 << 20, false);
        sender.shared.window.on_stored(now, &mut slot, 20 << 20);
        sender.shared.window.on_decided(now, slot, Default::default());
        start(&mut sender, 13, 160_000);
        sender.open_passing_batch(now, &mut NetOut::default()).unwrap();
        assert_eq!([11, 12, 13].map(|token| sender.is_open(token)), [false, true, true]);
    }

    /// How many writes it opens with idle lanes, so long after they were busy on a host with this load.
    fn opened_after(mut sender: Sender, host_load: f64, pause_ms: u64) -> usize {
        sender.has_busy_lanes = true;
        sender.on_receive_time(Time::ZERO, Duration::ZERO, host_load);
        open_all(&mut sender, Time::ZERO + Duration::from_millis(pause_ms), 0, USUAL_LANES)
    }

    #[test]
    fn on_an_overloaded_host_writers_send_in_proportion_to_their_queues_while_lanes_are_idle_too() {
        let cases =
            [(20, 4.0, 20), (270, 4.0, 20), (900, 4.0, 20), (270, 1.0, 20), (270, 4.0, 300)];
        let opened = cases.map(|(queued, host_load, pause_ms)| {
            opened_after(behind(queued, 1 << 20, false), host_load, pause_ms)
        });
        assert_eq!(opened, [4, 30, 64, 8, 8]);
    }

    #[test]
    fn on_an_overloaded_host_writes_that_are_still_sending_leave_the_disk_window_open() {
        // By then it has forgotten what it stored, so its disk window is the smallest.
        let opened = [1.0, 4.0].map(|host_load| {
            let (mut sender, now) = (behind(270, 1 << 20, false), Time(1_000_000_000));
            sender.has_busy_lanes = true;
            sender.on_receive_time(now, Duration::ZERO, host_load);
            open_all(&mut sender, now, 1, USUAL_LANES)
        });
        assert_eq!(opened, [4, 30]);
    }

    #[test]
    fn a_writer_with_busy_lanes_sends_in_proportion_to_its_queue() {
        let cases = [(20, 1), (90, 1), (270, 1), (900, 1), (900, 0)];
        let opened = cases.map(|(queued, busy)| opened(queued, busy, USUAL_LANES));
        assert_eq!(opened, [9, 10, 30, 64, 8]);
    }

    #[test]
    fn a_writer_with_few_cores_sends_few_at_once_however_far_behind() {
        assert_eq!([1, 3, 7].map(|lanes| opened(900, 1, lanes)), [9, 16, 37]);
    }
}
