//! Datagrams that the model has delivered, on their way to a socket.
//!
//! A transmitter has a thread of its own, but waking it takes longer than sending a datagram or two,
//! so whoever brings that few sends them. One thread sends at a time, which keeps the order.

use std::io::ErrorKind;
use std::net::UdpSocket;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use chunkcast_sys::{self as sys, Outgoing};
use chunkcast_wire::frame::IP_UDP_BYTES;

use super::hub::Datagrams;
use super::lock;
use crate::Delivery;

/// What may wait in one transmitter. More is dropped, and counted as the host's loss.
const BACKLOG_BYTES: usize = 64 << 20;
/// The most that is not worth waking the transmitter's thread for.
const FEW_DELIVERIES: usize = 2;
const FEW_BYTES: usize = 20_000;
/// How long to wait for room in the socket before dropping a message.
const SEND_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Backlog {
    deliveries: Vec<Delivery<Datagrams>>,
    bytes: usize,
    /// Some thread is sending what came before.
    sending: bool,
    closed: bool,
    dropped: u64,
}

pub struct Transmitter {
    socket: UdpSocket,
    backlog: Mutex<Backlog>,
    ready: Condvar,
}

impl Transmitter {
    pub fn new(socket: UdpSocket) -> Transmitter {
        Transmitter { socket, backlog: Mutex::default(), ready: Condvar::new() }
    }

    /// Returns whether the caller must [`Transmitter::start`] it.
    pub fn put(&self, delivery: Delivery<Datagrams>) -> bool {
        let mut backlog = lock(&self.backlog);
        if backlog.bytes >= BACKLOG_BYTES {
            backlog.dropped += delivery.packets.len() as u64;
            return false;
        }
        backlog.bytes += locate(&delivery).bytes.len();
        backlog.deliveries.push(delivery);
        backlog.deliveries.len() == 1 && !backlog.sending
    }

    pub fn start(&self) {
        let mut backlog = lock(&self.backlog);
        let few = backlog.deliveries.len() <= FEW_DELIVERIES && backlog.bytes <= FEW_BYTES;
        if few && !backlog.sending {
            backlog = self.send(backlog);
        }
        // Whoever is sending looks again when done.
        if !backlog.deliveries.is_empty() && !backlog.sending {
            drop(backlog);
            self.ready.notify_one();
        }
    }

    /// The transmitter's own thread. Returns once it is closed.
    pub fn run(&self) {
        let mut backlog = lock(&self.backlog);
        while !backlog.closed {
            backlog = if backlog.deliveries.is_empty() || backlog.sending {
                self.ready.wait(backlog).expect("no thread panics")
            } else {
                self.send(backlog)
            };
        }
    }

    pub fn close(&self) {
        lock(&self.backlog).closed = true;
        self.ready.notify_one();
    }

    /// How many datagrams it has dropped since the last call.
    pub fn take_drops(&self) -> u64 {
        std::mem::take(&mut lock(&self.backlog).dropped)
    }

    fn send<'a>(&'a self, mut backlog: MutexGuard<'a, Backlog>) -> MutexGuard<'a, Backlog> {
        let mut deliveries = std::mem::take(&mut backlog.deliveries);
        (backlog.bytes, backlog.sending) = (0, true);
        drop(backlog);
        // A slow link delivers a burst packet by packet. What has piled up goes as runs again, so
        // a transmitter that falls behind has less to do for each byte.
        deliveries.sort_by_key(|delivery| delivery.to);
        deliveries.dedup_by(|next, first| first.absorb(next));
        let damaged: Vec<_> = deliveries.iter().map(damaged_copy).collect();
        let messages: Vec<_> = deliveries.iter().zip(&damaged).map(message).collect();
        let dropped = send_all(&self.socket, &messages);
        drop(deliveries);
        let mut backlog = lock(&self.backlog);
        backlog.sending = false;
        backlog.dropped += dropped;
        backlog
    }
}

fn locate(delivery: &Delivery<Datagrams>) -> Outgoing {
    let segment = delivery.run().packet_bytes as usize - IP_UDP_BYTES;
    let offset = |packet: u32| (packet as usize * segment).min(delivery.payload().len());
    let bytes = offset(delivery.packets.start)..offset(delivery.packets.end);
    Outgoing { to: delivery.to, bytes, segment, tos: 0 }
}

/// The other receivers share the original.
fn damaged_copy(delivery: &Delivery<Datagrams>) -> Option<Vec<u8>> {
    let bit = delivery.flipped_bit? as usize;
    let mut copy = delivery.payload()[locate(delivery).bytes].to_vec();
    let byte = bit / 8 % copy.len();
    copy[byte] ^= 1 << (bit % 8);
    Some(copy)
}

fn message<'a>(
    (delivery, damaged): (&'a Delivery<Datagrams>, &'a Option<Vec<u8>>),
) -> (&'a [u8], Outgoing) {
    match damaged {
        Some(copy) => (copy, Outgoing { bytes: 0..copy.len(), ..locate(delivery) }),
        None => (delivery.payload(), locate(delivery)),
    }
}

/// Returns how many datagrams could not be sent.
fn send_all(socket: &UdpSocket, mut messages: &[(&[u8], Outgoing)]) -> u64 {
    let (mut dropped, mut waited) = (0, false);
    while let Some((buffer, first)) = messages.first() {
        let done = match sys::send_each(socket, messages.iter().map(|(buffer, run)| (*buffer, run)))
        {
            Ok(sent) => sent,
            Err(error) if error.kind() == ErrorKind::Interrupted => 0,
            Err(error) if error.kind() == ErrorKind::WouldBlock && !waited => {
                waited = true;
                let _ = sys::wait(socket, libc::POLLOUT, SEND_PATIENCE);
                continue;
            }
            // Some devices take no batches, and none takes one whose datagrams need fragmenting.
            Err(_) => {
                let datagrams = buffer[first.bytes.clone()].chunks(first.segment);
                dropped += datagrams.filter(|one| socket.send_to(one, first.to).is_err()).count();
                1
            }
        };
        (messages, waited) = (&messages[done..], false);
    }
    dropped as u64
}
