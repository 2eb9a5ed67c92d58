//! The congestion controller: the port's budget of bytes, and each writer's window and pace within it.
//!
//! A chunk is over too soon for its writer to find the right window, and only a server sees all the
//! writers that compete for its port. So the server keeps one **budget**, and divides it among the writers
//! that are sending at the moment. One law moves the budget. Every packet has a **price**, which grows
//! with its queueing and with the recent loss. The budget grows after a packet that cost less than 1, and
//! shrinks after one that cost more. Loss shortens the queue that is tolerated, and random loss with no
//! queue cuts next to nothing.
//!
//! The journal's `clocked-window.md` and `a-ports-budget.md` have the measurements behind the constants.
//! Times are in seconds, and rates in wire bytes a second.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::forwarding::{MAX_HOPS, Passed};
use chunkcast_wire::{DATA_OVERHEAD_BYTES, Pieces, Source, Stamp, Time};

use super::overflow::{Losses, Overflow};
use super::path::{Crossing, Path, in_hosts_us};
use super::slowdown::Slowdown;
use crate::fading::{Fading, MEMORY, blend};
// The law counts in packets of this size, so that it does not depend on the MTU.
use crate::{CROWDED_LOAD, FIRST_ROUND_TRIP, LEAST_BURST_BYTES as PACKET_BYTES, MAX_IP_BYTES};

/// Writers come and go, so beyond this many paths all are measured anew.
const MAX_WRITERS: usize = 4096;

/// What is assumed of a port whose rate is not configured, until data shows more.
const FIRST_RATE: f64 = 12.5e6;
/// A port that has had no data for this long starts afresh, as its old crowd has gone.
const IDLE: f64 = 0.5;

/// The queueing that costs 1 at a window of two packets and with no loss, in round trips.
const TARGET_ROUND_TRIPS: f64 = 4.0;
/// Behind a buffer that holds less, the queueing that costs 1 is this part of its depth, plus so many seconds.
const TARGET_OF_DEPTH: (f64, f64) = (0.5, 50e-6);
/// Stamps, kernels and bursts add up to this much delay to packets that met no queue.
const NOISE: f64 = 200e-6;
/// This much loss doubles the price of queueing. It rises with the cube, up to the second.
const DEAR_LOSS: (f64, f64) = (0.11, 0.5);
/// A buffer of a few packets overflows before any queue is long. So under loss, a packet costs up to the
/// first of these for having waited at all, and half as much at a loss of the second. Two fifths of the
/// packets may then wait, which still keeps a link busy.
const WAITING_PRICE: (f64, f64) = (3.3, 0.0025);
/// A packet has waited if it queued for this multiple of the control packets' mean. Jitter does not.
const BEYOND_JITTER: f64 = 1.75;
/// Under this much loss, spikes of delay cost nothing.
const SLIGHT_LOSS: f64 = 0.01;
/// A lost packet costs this much more than is accepted. So loss alone shrinks the window only if it takes most packets.
const LOST_PRICE: f64 = 0.25;
/// One late stamp must do little.
const MOST_PRICE: f64 = 4.0;
/// An outage says no more than its first packets do, and the loss is averaged over as many losses.
const TELLING_LOSSES: u32 = 4;
/// Under this price nothing queues to speak of. From twice as much on, the path is full.
const CALM_PRICE: f64 = 0.25;
/// Ports behind one uplink see the same prices, and would drift apart. So each accepts up to this much
/// more for setting its writers' pace, and up to as much less for granting more than their other ports.
const LEVELLING: f64 = 0.3;
/// Under one packet a window, packets come at random, and more of them must wait to keep a link busy. A port
/// accepts 1 more when its window has fallen so many times by a factor of e, and that rises with the square.
const SMALLNESS: f64 = 5.0;

/// The part by which the window moves in a round trip, for each unit that the price is off 1. The clock
/// absorbs quick changes, and a higher gain only makes the ports behind one uplink oscillate.
const GAIN: f64 = 0.02;
/// The gain behind a shallow buffer, for all writers together. The queue there is too short to absorb an
/// error, and a gain that grew with the crowd made the budget swing sixfold. Windows of a few packets
/// keep the usual gain, since their round trips are counted in packets and pass slowly.
const SHALLOW_GAIN: f64 = 0.05;
/// The part by which the budget falls for each budget's worth of bytes that overflow.
const OVERFLOW_CUT: f64 = 0.3;
/// The gain of growth doubles, up to 1, in so many round trips in which every packet was calm.
const GAIN_DOUBLING_TRIPS: f64 = 3.0;
/// A round trip counts as at least so many packets.
const LEAST_TRIP_PACKETS: f64 = 4.0;
/// The window stays within this factor of what the fastest writer uses. One that nobody fills, or that a
/// writer ignores because it has left us out, says nothing about the path.
const HEADROOM: f64 = 1.5;
/// The budget stays within this multiple of the port. It must exceed the port, since each transfer goes
/// at the pace of the slowest of its three ports.
const MOST_BUDGET: f64 = 2.0;
/// A crowd that lasts for about this many seconds is the usual one, and has moved the budget. Behind a full
/// uplink, that gives the ports with more writers a larger part.
const CROWD_MEMORY: f64 = 0.05;
/// The last writers of a crowd get at most this multiple of their usual part, as the next crowd comes unasked.
const MOST_ROOMINESS: f64 = 2.0;
/// While the path is calm, a grant also lasts this long at its pace. It then takes few statuses, and
/// covers the hosts' stalls.
const CALM_GRANT: f64 = 0.02;

/// The packets over which the queue is averaged for the pace, and over which the price is.
const QUEUE_PACKETS: f64 = 8.0;
const MEMORY_PACKETS: f64 = 128.0;

pub struct Controller {
    /// The port's configured rate, or infinity.
    link: f64,
    paths: BTreeMap<Source, Path>,
    /// How many writers still have data for us.
    writers: usize,
    /// Whose data last came with little queueing, and when.
    unqueued: Option<(Source, Time)>,
    /// The queues that only one writer's data has lately met, and when. The paths bound it.
    own_queues: BTreeMap<Source, (f64, Time)>,
    /// How many writers divide the budget at the moment, and how many usually do.
    running: f64,
    usual_running: f64,
    /// Whether no writer had data for us at some time since the last run.
    was_idle: bool,

    /// The budget for each of the usual writers, divided by the round trip. It is the pace while nothing queues.
    rate: f64,
    gain: f64,
    /// Every packet so far was calm, so the writers simply divide what the port is taken to carry.
    is_starting: bool,
    price: f64,
    /// The least rate since it last doubled, while it is starting.
    least_rate: f64,
    /// The bytes a second of the last few milliseconds, while it is starting.
    first_arrivals: Fading,
    /// The logarithm of the share that our writers usually get, at all their ports.
    log_usual_share: Option<f64>,

    /// Of data, while nothing queues.
    round_trip: f64,
    queueing: f64,
    control_queueing: f64,
    /// The last run's queueing, and by how much that usually differs from one run to the next.
    steps: (f64, f64),
    /// How many samples that is the mean of.
    controls: f64,
    crossing: Crossing,
    /// The part of the packets that are lost.
    loss: f64,
    overflow: Overflow,
    slowdown: Slowdown,
    /// Of the recent offers, how many were lost and how many were sent.
    offers: (f64, f64),
    most_in_hosts: Fading,
    most_behind_control: Fading,
    fastest_writer: Fading,
    arrivals: Fading,
    /// The part of the time in which the path was full.
    busy: Fading,
    /// The bytes and the seconds of the recent packets that came out of a queue.
    drained: (f64, f64),
    full_at: Option<Time>,
}

impl Controller {
    pub fn new(link_bits: Option<u64>) -> Controller {
        Controller::starting(
            link_bits.map_or(f64::INFINITY, |it| PACKET_BYTES.max(it as f64 / 8.0)),
        )
    }

    fn starting(link: f64) -> Controller {
        Controller {
            link,
            paths: BTreeMap::new(),
            writers: 0,
            running: 1.0,
            usual_running: 1.0,
            unqueued: None,
            own_queues: BTreeMap::new(),
            was_idle: true,
            rate: if link.is_finite() { link } else { FIRST_RATE },
            gain: 1.0,
            is_starting: true,
            price: CALM_PRICE,
            least_rate: f64::INFINITY,
            first_arrivals: Fading::default(),
            log_usual_share: None,
            round_trip: FIRST_ROUND_TRIP.as_secs_f64(),
            queueing: 0.0,
            control_queueing: NOISE,
            steps: (0.0, FIRST_ROUND_TRIP.as_secs_f64()),
            controls: 1.0,
            loss: 0.0,
            overflow: Overflow::default(),
            slowdown: Slowdown::default(),
            crossing: Crossing::default(),
            offers: (0.0, QUEUE_PACKETS),
            most_in_hosts: Fading::default(),
            most_behind_control: Fading::default(),
            fastest_writer: Fading::default(),
            arrivals: Fading::default(),
            busy: Fading::default(),
            drained: (0.0, 0.0),
            full_at: None,
        }
    }

    /// Takes an offer or a poll. Only an offer tells the writer's round trip.
    pub fn on_control(
        &mut self,
        now: Time,
        from: Source,
        stamp: Stamp,
        round_trip_us: Option<u32>,
    ) {
        if (now - self.arrivals.changed_at).as_secs_f64() > IDLE
            && self.writers == 0
            && !self.is_starting
        {
            let fresh = Controller::starting(self.link);
            *self = Controller {
                paths: std::mem::take(&mut self.paths),
                writers: self.writers,
                rate: self.rate.max(fresh.rate / self.writers.max(1) as f64),
                round_trip: self.round_trip.min(fresh.round_trip),
                control_queueing: self.control_queueing,
                controls: self.controls,
                drained: self.drained,
                full_at: self.full_at,
                ..fresh
            };
        }
        if let Some(queueing) = self.path(from).on_control(now, stamp, round_trip_us) {
            self.controls = (self.controls + 1.0).min(4.0 * QUEUE_PACKETS);
            blend(&mut self.control_queueing, queueing.min(self.round_trip), 1.0 / self.controls);
        }
    }

    /// Takes an offer that skipped `lost` others of its transfer, and the share that its writer usually gets.
    pub fn on_offer(&mut self, lost: u32, usual_share: f64) {
        if usual_share.is_finite() {
            let sample = usual_share.ln();
            blend(self.log_usual_share.get_or_insert(sample), sample, 1.0 / QUEUE_PACKETS);
        }
        let (lost, kept) = (f64::from(lost.min(1)), 1.0 - 0.5 / MEMORY_PACKETS);
        self.offers = (self.offers.0 * kept + lost, self.offers.1 * kept + lost + 1.0);
    }

    /// Takes any data that reaches the port, be its transfer open or not, from a writer with this `part`.
    pub fn on_run(&mut self, now: Time, from: Source, run: &Pieces<'_>, losses: Losses, part: f64) {
        let count = run.indexes.len().max(1) as f64;
        let bytes = run.bytes() as f64 + count * DATA_OVERHEAD_BYTES as f64;
        let packets = bytes / PACKET_BYTES;
        let losses = self.path(from).reordering.sift(now, count, losses);
        self.on_lost(now, losses.skipped, bytes / count);
        let taken_back = f64::from(losses.overtaken) / self.loss_memory();
        self.loss = (self.loss * (-count / self.loss_memory()).exp() - taken_back).max(0.0);
        let has_overflowed = self.overflow.on_run(now, count, losses, self.round_trip);
        let passed = (now - self.arrivals.changed_at).as_secs_f64();
        blend(&mut self.usual_running, self.running, passed / CROWD_MEMORY);

        let memory = self.use_memory(now);
        // A port whose window has closed gets too few packets to reopen it by their number alone.
        let pause = 2.0 * passed.min(MEMORY) / MEMORY;
        let part = part * self.roominess();
        let path = self.path(from);
        path.rate.add(now, bytes / part, memory);
        let (mut delays, writer_rate) = (path.on_data(now, run), path.rate.at(now, memory));
        delays.queueing = path.reordering.take_off(delays.queueing, delays.standing);
        self.fastest_writer.raise(now, writer_rate, memory);
        self.most_behind_control.raise(now, delays.behind_control, MEMORY / 4.0);
        self.most_in_hosts.raise(now, CALM_GRANT.min(f64::from(in_hosts_us(run)) * 1e-6), MEMORY);
        // Data that another writer's has overtaken by far was in a queue of its own, as before a slow link.
        let is_overtaken = |(other, at): (Source, Time)| {
            let lead = delays.queueing - (now - at).as_secs_f64();
            other != from
                && lead > dearest_queue(self.round_trip.max(FIRST_ROUND_TRIP.as_secs_f64()))
        };
        let is_own = self.unqueued.is_some_and(is_overtaken);
        if is_own || !self.own_queues.is_empty() {
            self.own_queues
                .retain(|&writer, (_, at)| writer != from && (now - *at).as_secs_f64() < IDLE);
        }
        if is_own {
            self.own_queues.insert(from, (delays.queueing, now));
            return self.arrivals.add(now, bytes, MEMORY);
        }
        if delays.queueing < TARGET_ROUND_TRIPS * self.round_trip {
            self.unqueued = Some((from, now));
        }
        let mut queueing = self.crossing.take_off(&delays, self.arrivals.at(now, MEMORY));
        if let Some(round_trip) = delays.round_trip {
            let round_trip = round_trip - self.control_queueing.min(round_trip / 2.0);
            // Even the quickest of a new writer's packets may have queued. Its round trip shows that.
            let hidden = delays.doubt * (round_trip - self.round_trip).max(0.0);
            queueing += hidden;
            self.follow_round_trip(round_trip - hidden, packets);
        }
        // Where packets are lost, a short queue may be all that the buffer holds.
        if !has_overflowed && !self.is_shallow(now) && self.loss < SLIGHT_LOSS {
            let jitter = self.control_queueing;
            queueing = self.path(from).spikes.take_off(now, queueing, jitter);
        }
        blend(
            &mut self.queueing,
            queueing.min(dearest_queue(self.round_trip) + NOISE),
            packets / QUEUE_PACKETS,
        );

        // The price of a longer queue already does what is needed.
        if has_overflowed && queueing < TARGET_ROUND_TRIPS * self.round_trip {
            self.overflow.on_overflow(now, queueing, TARGET_ROUND_TRIPS * self.round_trip);
            // An outage says no more than its first burst does.
            let lost = (f64::from(losses.skipped) * bytes / count).min(MAX_IP_BYTES.into())
                / self.stretch(now);
            let cut = (-OVERFLOW_CUT * self.trips(lost / PACKET_BYTES) / self.running).exp();
            self.rate = (self.rate * cut).max(self.rate.min(self.used(now) / HEADROOM));
        }

        let is_queued = queueing > TARGET_ROUND_TRIPS * self.round_trip;
        if let Some(part) = self.slowdown.on_run(now, bytes, is_queued, self.carried(now)) {
            self.arrivals.scale(part);
            self.rate = (self.rate * part).max(PACKET_BYTES);
        }

        let step = (queueing - std::mem::replace(&mut self.steps.0, queueing)).abs();
        blend(&mut self.steps.1, step, packets / MEMORY_PACKETS);
        let has_waited = self.has_waited(queueing, delays.standing, bytes / count);
        let price = self.price_of(queueing, self.overflow.depth(now), has_waited);
        // Jitter alone must not make an idle port look full.
        let beyond = (queueing - self.jitter()).max(0.0);
        self.measure_port(now, bytes, queueing, self.price_of(beyond, f64::INFINITY, has_waited));
        self.is_starting &= price < CALM_PRICE;
        if self.is_guessing() {
            // What a crowd has sent unasked, and without a queue, shows a rate that no one writer's does.
            let memory = 2.0 * FIRST_ROUND_TRIP.as_secs_f64();
            self.first_arrivals.add(now, bytes, memory);
            let carried = self.first_arrivals.at(now, memory);
            self.rate = self.rate.max(carried / self.writers.max(1) as f64);
        }
        self.gain = match price < CALM_PRICE {
            true => {
                (self.gain * (pause + self.trips(packets) / GAIN_DOUBLING_TRIPS).exp2()).min(1.0)
            }
            false => GAIN,
        };
        self.pay(now, price, packets);
    }

    /// Takes pieces that a writer's offer has shown to be missing.
    pub fn on_missed(&mut self, now: Time, from: Source, pieces: u32, piece_bytes: f64) {
        if pieces > 0 && !self.path(from).reordering.put_off(now, pieces) {
            self.on_lost(now, pieces, piece_bytes);
        }
    }

    /// Takes the loss of `pieces`, each of which had about `piece_bytes`.
    pub fn on_lost(&mut self, now: Time, pieces: u32, piece_bytes: f64) {
        if pieces > 0 {
            let lost = f64::from(pieces.min(TELLING_LOSSES));
            self.loss += (1.0 - self.loss) * lost / self.loss_memory();
            self.is_starting = false;
            self.pay(now, self.accepted_price(now) + LOST_PRICE, lost * piece_bytes / PACKET_BYTES);
        }
    }

    /// Takes how many writers still have data for us, and how many transfers wait for their turn.
    pub fn set_writers(&mut self, writers: usize, waiting: usize) {
        self.running = writers.saturating_sub(waiting).max(1) as f64;
        if self.is_starting {
            self.rate *= self.writers.max(1) as f64 / writers.max(1) as f64;
            self.usual_running = self.running;
        }
        self.writers = writers;
        self.was_idle |= writers == 0;
    }

    /// Whether it is starting from a guess, as the port's rate is not configured.
    fn is_guessing(&self) -> bool {
        self.is_starting && self.link.is_infinite()
    }

    /// Whether it is, and its share has doubled since it made writers pause for over a round trip.
    /// Later shares swing with the crowd, and telling each swing would send a crowd ahead of a modest beamline.
    pub fn has_outgrown_pauses(&mut self) -> bool {
        if !self.is_guessing() {
            return false;
        }
        let has_doubled = self.rate > 2.0 * self.least_rate;
        let had_pauses = self.least_rate * self.round_trip < 2.0 * PACKET_BYTES;
        self.least_rate = if has_doubled { self.rate } else { self.least_rate.min(self.rate) };
        has_doubled && had_pauses
    }

    /// The pace of a writer in the usual crowd: a window in each round trip, queue included.
    fn share(&self, now: Time) -> f64 {
        (self.rate / self.stretch(now)).min(self.link)
    }

    /// The pace for all that a writer with this `part` sends here. One that was granted more than the port
    /// carries would take it for a slow one, and send its chunks again elsewhere.
    pub fn share_for(&self, now: Time, part: f64) -> f64 {
        let capacity = self.capacity(now);
        // A window of a few packets needs no bound, as it is clocked.
        let clocked = LEAST_TRIP_PACKETS * PACKET_BYTES / self.round_trip;
        let most = (MOST_BUDGET * capacity / self.running).max(clocked);
        (part * most.min(self.rate * self.roominess() / self.stretch(now))).min(capacity)
    }

    /// The wire bytes that a writer in the usual crowd sends in a round trip while nothing queues.
    fn usual_window(&self) -> f64 {
        self.rate * self.round_trip
    }

    /// How many times its usual part of the budget a writer gets at the moment.
    fn roominess(&self) -> f64 {
        (self.usual_running / self.running).min(MOST_ROOMINESS)
    }

    /// The wire bytes that one transfer may have under way: two windows, as a status is sent for each half
    /// of this, and a packet more, so that one loss does not stop the clock.
    pub fn grant(&self, now: Time, part: f64) -> usize {
        let calm = (1.0 - self.price / CALM_PRICE).max(0.0) * CALM_GRANT;
        let slack = self.share_for(now, part) * calm.max(self.most_in_hosts.at(now, MEMORY));
        (2.0 * part * self.roominess() * self.usual_window() + PACKET_BYTES + slack) as usize
    }

    /// The part of the grant that this writer gets. One with a queue of its own needs less.
    pub fn part_for(&self, writer: Source) -> f64 {
        self.own_queues.get(&writer).map_or(1.0, |(queueing, _)| CALM_GRANT / queueing)
    }

    /// What the path carried when it was last full. That is forgotten within two seconds, so that a slow link that has
    /// been mended comes back into use although writers avoid it.
    pub fn capacity(&self, now: Time) -> f64 {
        let Some(full_at) = self.full_at else { return self.link };
        let carried = self.drain_rate().max(self.share(now)).max(self.arrivals.at(now, MEMORY));
        (carried * (now - full_at).as_secs_f64().powi(2).exp()).min(self.link)
    }

    /// What has lately arrived. The capacity times the load may be far more, since a capacity that is
    /// being forgotten grows without bound.
    pub fn carried(&self, now: Time) -> f64 {
        self.arrivals.at(now, MEMORY)
    }

    /// The part of the capacity that has lately been in use. A path that overflows is crowded, however
    /// little it carries.
    pub fn load(&self, now: Time) -> f64 {
        let used = self.arrivals.at(now, MEMORY) / self.capacity(now);
        let overflows = 2.0 * self.overflow.depth(now) < TARGET_ROUND_TRIPS * self.round_trip;
        used.max(self.busy.at(now, MEMORY)).clamp(if overflows { CROWDED_LOAD } else { 0.0 }, 1.0)
    }

    /// From 0 to 1: how badly a crowd overflows the path, or makes its writers pause between packets.
    pub fn pressure(&self, now: Time) -> f64 {
        let overflow = self.loss_factor().min(1.0) / self.window_packets().max(1.0);
        let pause = LEAST_TRIP_PACKETS * PACKET_BYTES / self.rate / MEMORY;
        self.load(now) * overflow.max(pause.min(1.0))
    }

    /// The load when data last came.
    pub fn last_load(&self) -> f64 {
        self.load(self.arrivals.changed_at)
    }

    /// The most by which data has lately come later than control packets.
    pub fn lag_of_data(&self, now: Time) -> Duration {
        Duration::from_secs_f64(self.most_behind_control.at(now, MEMORY / 4.0).min(1.0))
    }

    /// Whether packets are lost all the time, and not just in an outage now and then.
    pub fn loses_steadily(&self, now: Time) -> bool {
        self.overflow.is_steady(now)
    }

    /// The part by which our clock is faster than the writer's.
    pub fn skew_of(&self, writer: Source) -> f64 {
        self.paths.get(&writer).map_or(0.0, Path::skew)
    }

    /// Tells a transfer's forwarding what an unqueued packet of this writer looks like.
    pub fn set_floors(&self, now: Time, writer: Source, passed: &Passed) {
        let Some(path) = self.paths.get(&writer) else { return };
        for forwarders in 0..MAX_HOPS {
            path.floor_us(now, forwarders).inspect(|&floor| passed.set_floor(forwarders, floor));
        }
    }

    /// The stamp of the writer's latest data, whichever transfer it was for, and when that came.
    pub fn latest_data_of(&self, writer: Source) -> Option<(Stamp, Time)> {
        self.paths.get(&writer)?.latest_data()
    }

    fn path(&mut self, writer: Source) -> &mut Path {
        if self.paths.len() >= MAX_WRITERS && !self.paths.contains_key(&writer) {
            self.paths.clear();
        }
        self.paths.entry(writer).or_default()
    }

    /// Whether the share should stay well clear of a writer's bursts. Hosts cannot keep a pace of
    /// gigabytes a second evenly, so one that is near their mean rate would hold them back.
    fn has_no_limit_in_sight(&self) -> bool {
        let burst_gap = f64::from(MAX_IP_BYTES) / self.rate;
        self.is_starting || (self.price < CALM_PRICE && burst_gap < NOISE / 2.0)
    }

    /// Whether the buffer has lately overflowed at less than the usual target.
    fn is_shallow(&self, now: Time) -> bool {
        self.overflow.depth(now) < TARGET_ROUND_TRIPS * self.round_trip
    }

    fn window_packets(&self) -> f64 {
        self.usual_window() / PACKET_BYTES
    }

    /// The round trips that so many packets stand for. At the start the round trip is only a guess.
    fn trips(&self, packets: f64) -> f64 {
        let window = if self.is_starting { 0.0 } else { self.window_packets() };
        (packets / window.max(LEAST_TRIP_PACKETS)).min(1.0)
    }

    /// By how much the queue lengthens the round trip. It drains while nothing comes. Under one packet a
    /// round trip, writers hear of a queue only once in each pause, and a stronger reaction would overshoot.
    fn stretch(&self, now: Time) -> f64 {
        let noise = if self.is_shallow(now) { 0.0 } else { NOISE };
        let queueing = self.queueing - noise - (now - self.arrivals.changed_at).as_secs_f64();
        1.0 + queueing.max(0.0) / self.round_trip.max(0.5 * PACKET_BYTES / self.rate)
    }

    /// The rate of the fastest writer. See [`HEADROOM`].
    fn used(&self, now: Time) -> f64 {
        self.fastest_writer.at(now, self.use_memory(now))
    }

    /// A writer's rate is averaged over a few round trips, or a few packets if those take longer.
    fn use_memory(&self, now: Time) -> f64 {
        let round_trip = if self.has_no_limit_in_sight() { NOISE / 2.0 } else { self.round_trip };
        LEAST_TRIP_PACKETS * self.stretch(now) * round_trip.max(PACKET_BYTES / self.rate)
    }

    /// The loss is averaged over as many packets as hold a few losses, so heavy loss is followed quickly
    /// and light loss is not forgotten from one to the next.
    fn loss_memory(&self) -> f64 {
        (f64::from(TELLING_LOSSES) / self.loss).clamp(MEMORY_PACKETS / 2.0, 4.0 * MEMORY_PACKETS)
    }

    fn drain_rate(&self) -> f64 {
        let (bytes, seconds) = self.drained;
        if seconds > 0.0 { bytes / seconds } else { f64::INFINITY }
    }

    /// One writer's frozen host must not lengthen the round trip of all, so it rises slowly.
    fn follow_round_trip(&mut self, sample: f64, packets: f64) {
        let sample = sample.min(2.0 * self.round_trip).max(NOISE / 4.0);
        let memory =
            if sample < self.round_trip { 2.0 * QUEUE_PACKETS } else { MEMORY_PACKETS / 2.0 };
        blend(&mut self.round_trip, sample, packets / memory);
    }

    /// Whether a packet queued for longer than jitter explains, which control packets suffer too. Small
    /// packets also wait for the rest of a shortest burst.
    fn has_waited(&self, queueing: f64, standing: f64, packet_bytes: f64) -> bool {
        // Delay that never goes away may be an error in the floor, unless loss is heavy too.
        let own = queueing - standing / (1.0 + self.loss_factor());
        let burst = 2.0 * (PACKET_BYTES - packet_bytes).max(0.0) / self.drain_rate();
        own > self.jitter() + burst + NOISE / 4.0
    }

    fn jitter(&self) -> f64 {
        (BEYOND_JITTER * self.control_queueing).min(self.round_trip)
    }

    fn loss_factor(&self) -> f64 {
        (self.loss.min(DEAR_LOSS.1) / DEAR_LOSS.0).powi(3)
    }

    fn price_of(&self, queueing: f64, depth: f64, has_waited: bool) -> f64 {
        let target = TARGET_ROUND_TRIPS * self.round_trip + PACKET_BYTES / self.drain_rate();
        // A larger window needs less of a queue to keep a link busy.
        let for_window = target / (self.window_packets().max(1.0) / 2.0).sqrt();
        // Loss that offers suffer too would not end if fewer packets waited, and so it does not make
        // jitter any dearer. A full queue loses and delays offers too, but its delay is steadier.
        let loss = (self.loss - 2.0 * self.offers.0 / self.offers.1).max(0.0);
        let excused = if loss < self.loss {
            self.jitter().min(BEYOND_JITTER * self.steps.1) * (1.0 - loss / self.loss)
        } else {
            0.0
        };
        let for_loss = self.loss_factor() * (queueing - excused).max(0.0) / (target + NOISE);
        let for_depth = TARGET_OF_DEPTH.0 * depth + TARGET_OF_DEPTH.1;
        let price = queueing / for_depth.min(for_window + NOISE) + for_loss;
        let for_waiting = WAITING_PRICE.0 * loss / (loss + WAITING_PRICE.1);
        price.clamp(if has_waited { for_waiting } else { 0.0 }, MOST_PRICE)
    }

    /// The price at which the window stays as it is.
    fn accepted_price(&self, now: Time) -> f64 {
        let offered = self.share(now) * self.usual_running;
        let unused = (1.0 - self.arrivals.at(now, MEMORY) / offered).clamp(0.0, LEVELLING);
        let smallness = (self.window_packets().min(1.0).ln() / SMALLNESS).powi(2);
        let behind = self.log_usual_share.map_or(0.0, |usual| usual - self.share(now).ln());
        1.0 + LEVELLING - unused + smallness + behind.clamp(-LEVELLING, 1.0)
    }

    /// The law.
    fn pay(&mut self, now: Time, price: f64, packets: f64) {
        blend(&mut self.price, price, packets / MEMORY_PACKETS);
        let used = self.used(now);
        let headroom = if self.has_no_limit_in_sight() { 2.0 * HEADROOM } else { HEADROOM };
        let (least, most) = (used / HEADROOM, headroom * used * self.stretch(now));
        let is_lossless = self.loss == 0.0 && self.offers.0 == 0.0;
        if is_lossless && self.price > 1.0 && self.rate > most && price > self.accepted_price(now) {
            // On a full path, the part of the window that nobody uses goes quickly. But under loss,
            // timeouts keep writers from using a window that they need.
            self.rate = most.max(self.rate * (-packets / QUEUE_PACKETS).exp()).max(PACKET_BYTES);
            return;
        }
        let growth = self.gain.max(GAIN * (1.0 - self.price) / CALM_PRICE);
        let gain = match (self.is_shallow(now), price > 1.0) {
            (true, _) if self.window_packets() > LEAST_TRIP_PACKETS => SHALLOW_GAIN / self.running,
            (false, false) => growth,
            _ => GAIN,
        };
        let step = gain * (self.accepted_price(now) - price) * self.trips(packets);
        let rate = (self.rate * step.exp()).clamp(least.min(self.rate), most.max(self.rate));
        self.rate = rate.max(PACKET_BYTES);
    }

    /// Follows the load and the capacity, which writers choose servers by.
    fn measure_port(&mut self, now: Time, bytes: f64, queueing: f64, price: f64) {
        let gap = (now - self.arrivals.changed_at).as_secs_f64();
        self.arrivals.add(now, bytes, MEMORY);
        if std::mem::replace(&mut self.was_idle, self.writers == 0) && gap > queueing {
            return;
        }
        self.busy.add(now, price.min(1.0) * gap.min(MEMORY), MEMORY);
        // A slow port has too few packets to go by their number alone.
        blend(&mut self.price, price, gap / IDLE);
        if price > 2.0 * CALM_PRICE && queueing > NOISE {
            let kept = (-2.0 * bytes / PACKET_BYTES / MEMORY_PACKETS).exp();
            self.drained = (self.drained.0 * kept + bytes, self.drained.1 * kept + gap);
            if self.price > 2.0 * CALM_PRICE {
                self.full_at = Some(now);
            }
        }
    }
}

/// A longer queue than this costs no more, and slows the pace no further.
fn dearest_queue(round_trip: f64) -> f64 {
    MOST_PRICE * TARGET_ROUND_TRIPS * round_trip
}

#[cfg(test)]
mod tests;
