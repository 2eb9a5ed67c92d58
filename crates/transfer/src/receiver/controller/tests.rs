//! The law alone, against a link with one queue and writers that always send at their share.

use std::collections::VecDeque;

use chunkcast_wire::{Data, Held, KeyId, TransferId};

use super::*;

const PIECE: &[u8] = &[0; PACKET_BYTES as usize - DATA_OVERHEAD_BYTES];
const ROUND_TRIP_US: u32 = 1000;
/// Twice the target, and a few packets. The smallest windows settle near twice the target.
const MOST_QUEUEING: f64 = 0.018;

fn at(seconds: f64) -> Time {
    Time::ZERO + Duration::from_secs_f64(1.0 + seconds)
}

fn writer(number: u16) -> Source {
    Source { addr: format!("10.0.0.1:{number}").parse().unwrap(), key: KeyId::default() }
}

fn deliver(port: &mut Controller, from: u16, (sent, came): (f64, f64), skipped: u32) {
    let (transfer, stamp, held) = (TransferId(1), Stamp::of(at(sent)), Held::default());
    let data = Data { transfer, index: 0, repair: false, stamp, held, payload: PIECE };
    port.on_run(at(came), writer(from), &data.into(), Losses { skipped, ..Losses::default() }, 1.0);
}

/// Offers pass every queue.
fn offer(port: &mut Controller, from: u16, now: f64) {
    port.on_control(at(now), writer(from), Stamp::of(at(now)), Some(ROUND_TRIP_US));
}

struct Link {
    port: Controller,
    writers: u16,
    rate: f64,
    buffer_packets: usize,
    /// One packet in so many is lost, whatever the load.
    loses_one_in: u64,
    now: f64,
    sent: u64,
    lost_in_a_row: u32,
    /// Each packet's writer, when it left and will arrive, and the losses just before it.
    queue: VecDeque<(u16, (f64, f64), u32)>,
}

/// Means over a span.
#[derive(Debug, Default)]
struct Figures {
    utilisation: f64,
    queueing: f64,
    loss: f64,
}

impl Link {
    fn new(rate: f64, writers: u16) -> Link {
        let mut port = Controller::new(None);
        port.set_writers(writers.into(), 0);
        let (buffer_packets, loses_one_in, queue) = (10_000, u64::MAX, VecDeque::new());
        Link {
            port,
            writers,
            rate,
            buffer_packets,
            loses_one_in,
            now: 0.0,
            sent: 0,
            lost_in_a_row: 0,
            queue,
        }
    }

    fn run(&mut self, seconds: f64) -> Figures {
        let (end, first, mut carried, mut queued) = (self.now + seconds, self.sent, 0.0, 0.0);
        while self.now < end {
            while let Some((from, times, lost)) = self.queue.pop_front_if(|it| it.1.1 <= self.now) {
                deliver(&mut self.port, from, times, lost);
                (carried, queued) = (carried + 1.0, queued + times.1 - times.0);
            }
            self.sent += 1;
            let from = (self.sent % u64::from(self.writers)) as u16;
            offer(&mut self.port, from, self.now);
            if self.sent.is_multiple_of(self.loses_one_in)
                || self.queue.len() >= self.buffer_packets
            {
                self.lost_in_a_row += 1;
            } else {
                let came =
                    self.queue.back().map_or(self.now, |it| it.1.1) + PACKET_BYTES / self.rate;
                self.queue.push_back((
                    from,
                    (self.now, came),
                    std::mem::take(&mut self.lost_in_a_row),
                ));
            }
            self.now += PACKET_BYTES / self.port.share(at(self.now)) / f64::from(self.writers);
        }
        Figures {
            utilisation: carried * PACKET_BYTES / self.rate / seconds,
            queueing: queued / carried,
            loss: 1.0 - carried / (self.sent - first) as f64,
        }
    }

    fn settle(&mut self) -> Figures {
        self.run(2.0);
        self.run(1.0)
    }
}

#[test]
fn a_link_of_unknown_rate_is_filled_behind_a_short_queue_by_any_number_of_writers() {
    for (rate, writers) in [(12.5e6, 1), (12.5e6, 32), (125e6, 1), (125e6, 32), (500e6, 4)] {
        let figures = Link::new(rate, writers).settle();
        let is_good = figures.utilisation > 0.95 && figures.queueing < MOST_QUEUEING;
        assert!(is_good, "{figures:?} at {rate} with {writers} writers");
    }
}

#[test]
fn random_loss_alone_closes_no_window() {
    let figures = Link { loses_one_in: 10, ..Link::new(125e6, 3) }.settle();
    assert!(figures.utilisation > 0.85, "{figures:?}");
}

#[test]
fn a_buffer_that_is_shorter_than_the_target_seldom_overflows() {
    let figures = Link { buffer_packets: 16, ..Link::new(125e6, 8) }.settle();
    assert!(figures.loss < 0.05 && figures.utilisation > 0.85, "{figures:?}");
}

#[test]
fn the_window_follows_a_link_that_slows_down_and_is_mended() {
    let mut link = Link::new(125e6, 2);
    link.settle();
    link.rate /= 10.0;
    let slow = link.settle();
    assert!(slow.utilisation > 0.95 && slow.queueing < MOST_QUEUEING, "{slow:?}");
    assert!((10e6..16e6).contains(&link.port.capacity(at(link.now))));
    link.rate *= 10.0;
    let mended = link.run(0.2);
    assert!(mended.utilisation > 0.8, "{mended:?}");
}

#[test]
fn a_link_that_slows_down_is_reported_within_a_twentieth_of_a_second() {
    let mut link = Link::new(500e6, 8);
    link.run(0.5);
    link.rate /= 10.0;
    link.run(0.05);
    let capacity = link.port.capacity(at(link.now));
    assert!((40e6..100e6).contains(&capacity), "{capacity}");
}

#[test]
fn a_queue_that_only_one_writer_meets_narrows_only_its_window() {
    let mut link = Link::new(12.5e6, 1);
    offer(&mut link.port, 9, 0.0);
    deliver(&mut link.port, 9, (0.0, 0.0), 0);
    link.settle();
    let before = link.port.share(at(link.now));
    for _ in 0..200 {
        link.run(0.002);
        deliver(&mut link.port, 9, (link.now - 0.5, link.now), 0);
    }
    let share = link.port.share(at(link.now));
    assert!(share > 0.7 * before, "{share} against {before}");
    assert!(link.port.part_for(writer(9)) < 0.1 && link.port.part_for(writer(0)) == 1.0);
}

#[test]
fn of_two_ports_that_see_the_same_prices_the_starved_one_gains() {
    let [mut starved, mut other] = [0.2e6, 2e6].map(|rate| Controller {
        rate,
        gain: GAIN,
        is_starting: false,
        ..Controller::new(None)
    });
    for port in [&mut starved, &mut other] {
        port.fastest_writer.raise(at(0.0), port.rate, MEMORY);
        (0..200).for_each(|_| port.pay(at(0.0), 1.01, 1.0));
    }
    assert!(other.rate / starved.rate < 9.0, "{} against {}", starved.rate, other.rate);
}

/// A writer that has left a spare out goes on at the keepers' pace, and overflows that spare's buffer.
#[test]
fn overflow_by_a_writer_that_ignores_its_share_does_not_close_the_port() {
    let mut link = Link::new(500e6, 1);
    link.run(0.2);
    for burst in 0..100 {
        let now = link.now + 150e-6 * f64::from(burst);
        deliver(&mut link.port, 0, (now, now + 30e-6), 6);
    }
    let share = link.port.share(at(link.now + 0.015));
    assert!(share > 30e6, "it grants {share} bytes a second, and has just carried 60 MB/s");
}
