//! Passes a writer's datagrams on to the next keeper, from whichever thread has read them.
//!
//! A datagram goes on under its writer's own seal, and only after that seal has been checked here. The
//! check decrypts in place, so a copy is made first. [`chunkcast_wire::forwarding`] has the rules.

use std::io;
use std::net::UdpSocket;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use chunkcast_wire::forwarding::{Onward, Passage, Passages, TransferKey};
use chunkcast_wire::frame::{HEADER_BYTES, Header, Kind, SEAL_BYTES};
use chunkcast_wire::{Addr, Source};

use super::outflow::Outflow;
use crate::{NetCounters, clock};

/// What all of a node's readers share.
pub struct Forwarding {
    socket: UdpSocket,
    /// Behind a relay, all datagrams go to that.
    relay: Option<Addr>,
    passages: Mutex<Passages<WaitingRun>>,
    /// How many threads are between a read and the sending of what it brought.
    busy_threads: AtomicUsize,
    counters: Mutex<NetCounters>,
}

/// A datagram whose seal is good, and when the kernel got it.
type Verified = (Header, SystemTime);
type WaitingRun = Vec<(Verified, Vec<u8>)>;

/// One thread's means of forwarding.
pub struct Forwarder {
    shared: Arc<Forwarding>,
    outflow: Outflow,
    /// What the present read has brought, and where each still sealed copy lies in the outflow.
    verified: Vec<(Verified, Range<usize>)>,
}

/// Counts its thread among the busy ones until it is dropped.
pub struct Busy(Arc<Forwarding>);

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.busy_threads.fetch_sub(1, SeqCst);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Forwarding {
    pub fn new(socket: &UdpSocket, relay: Option<Addr>) -> io::Result<Arc<Forwarding>> {
        let (passages, busy_threads, counters) = Default::default();
        let socket = socket.try_clone()?;
        Ok(Arc::new(Forwarding { socket, relay, passages, busy_threads, counters }))
    }
}

impl Forwarder {
    pub fn new(shared: Arc<Forwarding>) -> Forwarder {
        let mut outflow = Outflow::new(&shared.socket);
        // It drops what a full link has no room for, as a switch does. Waiting would stop all receiving.
        outflow.start_turn_late(Duration::MAX);
        Forwarder { shared, outflow, verified: Vec::new() }
    }

    /// Call before a read, and keep the result until after [`Forwarder::flush`].
    pub fn begin(&self) -> Busy {
        self.shared.busy_threads.fetch_add(1, SeqCst);
        Busy(self.shared.clone())
    }

    /// Copies a datagram that asks to be passed on, before its seal is checked.
    pub fn copy(&mut self, datagram: &[u8]) -> Option<Range<usize>> {
        let (header, _) = Header::decode(datagram).ok()?;
        (header.hops.left > 0 && header.key.may_write()).then(|| self.outflow.stage(datagram))
    }

    /// The seal of the datagram with this `copy` is good.
    pub fn on_verified(&mut self, header: Header, at: SystemTime, copy: Option<Range<usize>>) {
        self.verified.extend(copy.map(|copy| ((header, at), copy)));
    }

    /// Sends on what the read has brought for open transfers. The rest waits for its offer.
    pub fn flush(&mut self) {
        let mut verified = std::mem::take(&mut self.verified);
        for run in verified.chunk_by(|((a, _), _), ((b, _), _)| key_of(a) == key_of(b)) {
            let (key, mut passages) = (key_of(&run[0].0.0), lock(&self.shared.passages));
            let Some(passage) = passages.of(key) else {
                let own = |(it, copy): &(_, Range<_>)| (*it, self.outflow.staged(copy).to_vec());
                let bytes = run.iter().map(|(_, copy)| copy.len()).sum();
                passages.hold(clock::now(), key, bytes, run.iter().map(own).collect());
                continue;
            };
            drop(passages);
            self.queue(&passage, run);
        }
        verified.clear();
        self.verified = verified;
        self.send();
    }

    /// Takes the core's word after an offer, and sends what was waiting for that.
    pub fn set_onward(&mut self, key: TransferKey, onward: Option<Onward>) {
        let _busy = self.begin();
        let mut passages = lock(&self.shared.passages);
        let (waiting, passage) = (passages.set(clock::now(), key, onward), passages.of(key));
        drop(passages);
        let Some(passage) = passage else { return };
        for run in waiting {
            let staged = run.into_iter().map(|(it, bytes)| (it, self.outflow.stage(&bytes)));
            let staged = Vec::from_iter(staged);
            self.queue(&passage, &staged);
            self.send();
        }
    }

    /// What all threads have sent since the last call.
    pub fn take_counters(&self) -> NetCounters {
        std::mem::take(&mut lock(&self.shared.counters))
    }

    fn queue(&mut self, passage: &Passage, run: &[(Verified, Range<usize>)]) {
        // Another thread may hold earlier pieces, and the next keeper must not take those for lost.
        let may_overtake = self.shared.busy_threads.load(SeqCst) > 1;
        let (now, wall_clock) = (clock::now(), SystemTime::now());
        for ((header, at), copy) in run {
            let bytes = copy.len() - HEADER_BYTES - SEAL_BYTES;
            let Some(hops) = passage.admit(header.index, bytes, header.hops) else { continue };
            let here = wall_clock.duration_since(*at).unwrap_or_default();
            let in_hosts = here + Duration::from_micros(header.late_us.into());
            let late = passage.lateness(now, header.sent, header.hops, in_hosts);
            let late_us = late.as_micros().try_into().unwrap_or(u16::MAX);
            let is_early = may_overtake && header.kind == Kind::Data;
            let kind = if is_early { Kind::EarlyData } else { header.kind };
            let onward = Header { to: passage.to, hops, late_us, kind, ..*header };
            self.outflow.staged(copy)[..HEADER_BYTES].copy_from_slice(&onward.encode());
            self.outflow.queue(self.shared.relay.unwrap_or(passage.to), copy.clone());
        }
    }

    fn send(&mut self) {
        let mut sent = NetCounters::default();
        self.outflow.send(&self.shared.socket, &mut sent);
        if sent != NetCounters::default() {
            let forwarded_bytes = sent.datagram_bytes_sent;
            lock(&self.shared.counters).add(NetCounters { forwarded_bytes, ..sent });
        }
    }
}

fn key_of(header: &Header) -> TransferKey {
    (Source { addr: header.from, key: header.key }, header.transfer)
}
