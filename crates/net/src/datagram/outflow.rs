//! Sealed datagrams on their way to the kernel, in as few system calls as it allows.

use std::io;
use std::net::UdpSocket;
use std::ops::Range;
use std::time::Duration;

use chunkcast_wire::frame::IP_UDP_BYTES;
use chunkcast_wire::{Addr, Time};

use crate::sys::{self, Outgoing};
use crate::{NetCounters, now};

/// The kernel's limits on what it cuts into datagrams by itself.
const RUN_DATAGRAMS_MAX: usize = 64;
const RUN_BYTES_MAX: usize = u16::MAX as usize - IP_UDP_BYTES;
/// Small enough that the kernel copies from the cache.
const BUFFER_BYTES: usize = 128 << 10;
/// How long one turn may wait for room in the send buffer, before it drops what does not fit.
const PATIENCE: Duration = Duration::from_millis(20);
const COMPLAINT_PAUSE: Duration = Duration::from_secs(10);
/// Longer, because some devices never take a run, and nothing is lost.
const OFFLOAD_COMPLAINT_PAUSE: Duration = Duration::from_secs(600);

pub struct Outflow {
    buffer: Vec<u8>,
    runs: Vec<Outgoing>,
    /// Whether the kernel takes runs (GSO). A route or a device may still refuse one, which then goes
    /// as single datagrams. The next run is tried all the same, since such a fault comes and goes.
    offload: bool,
    patience: Duration,
    next_complaint: Time,
    next_offload_complaint: Time,
}

impl Outflow {
    pub fn new(socket: &UdpSocket) -> Outflow {
        // A kernel without GSO would ignore the request, and send a run as one large datagram.
        let offload = sys::set_option(socket, libc::SOL_UDP, libc::UDP_SEGMENT, 0).is_ok();
        let (buffer, runs) = (Vec::new(), Vec::new());
        Outflow {
            buffer,
            runs,
            offload,
            patience: PATIENCE,
            next_complaint: Time::ZERO,
            next_offload_complaint: Time::ZERO,
        }
    }

    /// Queues the datagram that `write` appends. If it `follows` the last one, to the same address
    /// and in the same class, the two may go as one run.
    pub fn push(&mut self, to: Addr, tos: u8, follows: bool, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.buffer.len();
        write(&mut self.buffer);
        self.add(to, tos, follows, start..self.buffer.len());
    }

    /// Holds a datagram until the next [`Outflow::send`], which drops it unless it has been queued.
    pub fn stage(&mut self, datagram: &[u8]) -> Range<usize> {
        self.buffer.extend_from_slice(datagram);
        self.buffer.len() - datagram.len()..self.buffer.len()
    }

    pub fn staged(&mut self, bytes: &Range<usize>) -> &mut [u8] {
        &mut self.buffer[bytes.clone()]
    }

    /// Queues a datagram of data that has been staged.
    pub fn queue(&mut self, to: Addr, bytes: Range<usize>) {
        let follows = self.runs.last().is_some_and(|it| (it.to, it.bytes.end) == (to, bytes.start));
        self.add(to, 0, follows, bytes);
    }

    fn add(&mut self, to: Addr, tos: u8, follows: bool, bytes: Range<usize>) {
        match self.runs.last_mut() {
            Some(run) if follows && self.offload && has_room(run, bytes.len()) => {
                run.bytes.end = bytes.end;
            }
            _ => self.runs.push(Outgoing { to, segment: bytes.len(), bytes, tos }),
        }
    }

    /// Sends what is queued if the buffer is full, unless a datagram of `next_bytes` extends its last run.
    pub fn make_room(&mut self, next_bytes: usize, socket: &UdpSocket, counters: &mut NetCounters) {
        let extends = |run| self.offload && has_room(run, next_bytes);
        if self.buffer.len() >= BUFFER_BYTES && !self.runs.last().is_some_and(extends) {
            self.send(socket, counters);
        }
    }

    pub fn start_turn(&mut self) {
        self.start_turn_late(Duration::ZERO);
    }

    /// Starts on datagrams that have waited for `waited` already.
    pub fn start_turn_late(&mut self, waited: Duration) {
        self.patience = PATIENCE.saturating_sub(waited);
    }

    pub fn send(&mut self, socket: &UdpSocket, counters: &mut NetCounters) {
        let mut done = 0;
        while done < self.runs.len() {
            match sys::send_batch(socket, &self.buffer, &self.runs[done..]) {
                Ok(sent) => {
                    for run in &self.runs[done..done + sent] {
                        let bytes = run.bytes.len() + run.datagrams() * IP_UDP_BYTES;
                        counters.datagrams_sent += run.datagrams() as u64;
                        counters.datagram_bytes_sent += bytes as u64;
                    }
                    done += sent;
                }
                Err(error) if self.recover(socket, done, &error) => {}
                Err(error) => {
                    counters.send_drops += self.runs[done].datagrams() as u64;
                    if now() >= self.next_complaint {
                        self.next_complaint = now() + COMPLAINT_PAUSE;
                        tracing::warn!(to = %self.runs[done].to, %error, "cannot send datagrams");
                    }
                    done += 1;
                }
            }
        }
        self.buffer.clear();
        self.runs.clear();
    }

    /// Returns whether run `failed` is worth another try.
    fn recover(&mut self, socket: &UdpSocket, failed: usize, error: &io::Error) -> bool {
        match error.raw_os_error() {
            Some(libc::EINTR) => true,
            Some(libc::EAGAIN) if !self.patience.is_zero() => {
                let start = now();
                let waited = sys::wait(socket, libc::POLLOUT, self.patience);
                self.patience = self.patience.saturating_sub(now() - start);
                waited.is_ok()
            }
            Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE)
                if self.runs[failed].datagrams() > 1 =>
            {
                if now() >= self.next_offload_complaint {
                    self.next_offload_complaint = now() + OFFLOAD_COMPLAINT_PAUSE;
                    tracing::warn!(
                        to = %self.runs[failed].to,
                        %error,
                        "the network device refuses batches, so datagrams go one by one, slowly; \
                         check that the cluster's mtu is not above the device's"
                    );
                }
                let run = self.runs[failed].clone();
                let singles = run.bytes.clone().step_by(run.segment).map(|start| Outgoing {
                    bytes: start..run.bytes.end.min(start + run.segment),
                    ..run
                });
                self.runs.splice(failed..=failed, singles);
                true
            }
            _ => false,
        }
    }
}

fn has_room(run: &Outgoing, bytes: usize) -> bool {
    bytes <= run.segment
        && run.bytes.len().is_multiple_of(run.segment)
        && run.datagrams() < RUN_DATAGRAMS_MAX
        && run.bytes.len() + bytes <= RUN_BYTES_MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_go_singly_when_the_kernel_refuses_runs() {
        check_refused_run(|outflow, to, socket, counters| {
            for datagram in DATAGRAMS {
                outflow.push(to, 0, true, |out| out.extend_from_slice(datagram));
            }
            outflow.send(socket, counters);
        });
    }

    const DATAGRAMS: [&[u8]; 3] = [b"one", b"two", b"3"];

    fn check_refused_run(send: impl Fn(&mut Outflow, Addr, &UdpSocket, &mut NetCounters)) {
        let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        // The kernel refuses GSO on a socket that sends no checksums.
        sys::set_option(&sender, libc::SOL_SOCKET, libc::SO_NO_CHECK, 1).unwrap();
        let to = receiver.local_addr().unwrap().to_string().parse().unwrap();
        let (mut outflow, mut counters) = (Outflow::new(&sender), NetCounters::default());
        send(&mut outflow, to, &sender, &mut counters);
        assert_eq!(counters.datagrams_sent, 3);
        for datagram in DATAGRAMS {
            let mut buffer = [0; 16];
            let len = receiver.recv(&mut buffer).unwrap();
            assert_eq!(&buffer[..len], datagram);
        }

        // Once the fault is over they go as a run again, which this receiver then gets in one piece.
        sys::set_option(&sender, libc::SOL_SOCKET, libc::SO_NO_CHECK, 0).unwrap();
        sys::set_option(&receiver, libc::SOL_UDP, libc::UDP_GRO, 1).unwrap();
        send(&mut outflow, to, &sender, &mut counters);
        assert_eq!(receiver.recv(&mut [0; 16]).unwrap(), DATAGRAMS.concat().len());
    }
}
