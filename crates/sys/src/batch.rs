//! Many datagrams to a system call: `sendmmsg` with GSO, `recvmmsg` with GRO.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::slice::ChunksMut;
use std::time::{Duration, SystemTime};
use std::{io, mem, ptr};

use chunkcast_wire::Addr;
use chunkcast_wire::receiving_lanes::BATCH_BYTES;
use libc::c_int;

use super::checked;

/// The most messages in one system call.
const BATCH: usize = 32;
/// The most that the kernel delivers as one message.
const SLOT_BYTES: usize = 1 << 16;
/// So many full messages are still in the core's own cache when their seals are checked.
const CACHED_SLOTS: usize = BATCH_BYTES / SLOT_BYTES;

/// Aligned room for two control messages of four bytes each, and a time.
type ControlSpace = [libc::cmsghdr; 6];

/// What one system call's message headers point to.
struct Headers {
    messages: [libc::mmsghdr; BATCH],
    vectors: [libc::iovec; BATCH],
    addrs: [libc::sockaddr_in; BATCH],
    controls: [ControlSpace; BATCH],
}

impl Headers {
    fn zeroed() -> Headers {
        // SAFETY: these are C structures of integers and raw pointers.
        unsafe { mem::zeroed() }
    }

    /// Points message `n` at its parts. `self` must stay where it is until the system call.
    fn link(&mut self, n: usize, base: *mut u8, len: usize) {
        self.vectors[n] = libc::iovec { iov_base: base.cast(), iov_len: len };
        let header = &mut self.messages[n].msg_hdr;
        header.msg_iov = &raw mut self.vectors[n];
        header.msg_iovlen = 1;
        header.msg_name = (&raw mut self.addrs[n]).cast();
        header.msg_namelen = size_of::<libc::sockaddr_in>() as _;
        header.msg_control = (&raw mut self.controls[n]).cast();
        header.msg_controllen = size_of::<ControlSpace>() as _;
    }
}

/// A run of datagrams to one address, all of `segment` bytes but perhaps the last.
#[derive(Clone, Debug)]
pub struct Outgoing {
    pub to: Addr,
    pub bytes: Range<usize>,
    pub segment: usize,
    /// The IP header's type of service.
    pub tos: u8,
}

impl Outgoing {
    pub fn datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.segment)
    }
}

/// Sends some of `runs`, whose bytes are in `buffer`. An error concerns the first of them.
pub fn send_batch(socket: &impl AsRawFd, buffer: &[u8], runs: &[Outgoing]) -> io::Result<usize> {
    send_each(socket, runs.iter().map(|run| (buffer, run)))
}

/// As [`send_batch`], for runs that each have a buffer of their own.
pub fn send_each<'a>(
    socket: &impl AsRawFd,
    runs: impl Iterator<Item = (&'a [u8], &'a Outgoing)>,
) -> io::Result<usize> {
    let mut headers = Headers::zeroed();
    let mut count = 0;
    for (n, (buffer, run)) in runs.take(BATCH).enumerate() {
        count += 1;
        let addr = &mut headers.addrs[n];
        addr.sin_family = libc::AF_INET as _;
        addr.sin_port = run.to.port().to_be();
        addr.sin_addr.s_addr = run.to.ip().to_bits().to_be();
        let bytes = &buffer[run.bytes.clone()];
        headers.link(n, bytes.as_ptr().cast_mut(), bytes.len());
        let header = &mut headers.messages[n].msg_hdr;
        header.msg_controllen = 0;
        // SAFETY: `link` gave the header a `ControlSpace`, and at most two values go in it.
        unsafe {
            if run.tos != 0 {
                push_control(header, libc::IPPROTO_IP, libc::IP_TOS, c_int::from(run.tos));
            }
            if run.datagrams() > 1 {
                push_control(header, libc::SOL_UDP, libc::UDP_SEGMENT, run.segment as u16);
            }
        }
    }
    let messages = headers.messages.as_mut_ptr();
    // SAFETY: `count` messages point into `headers` and the buffers, which the kernel only reads.
    checked(unsafe { libc::sendmmsg(socket.as_raw_fd(), messages, count, 0) })
}

/// # Safety
///
/// `header.msg_control` must be aligned, with room for `value` after `msg_controllen` bytes.
pub(crate) unsafe fn push_control<T>(
    header: &mut libc::msghdr,
    level: c_int,
    kind: c_int,
    value: T,
) {
    // SAFETY: the caller vouches for the room, and `CMSG_SPACE` keeps the alignment.
    unsafe {
        let control = header.msg_control.byte_add(header.msg_controllen as _);
        let control = control.cast::<libc::cmsghdr>();
        (*control).cmsg_level = level;
        (*control).cmsg_type = kind;
        (*control).cmsg_len = libc::CMSG_LEN(size_of::<T>() as _) as _;
        libc::CMSG_DATA(control).cast::<T>().write_unaligned(value);
        let used = header.msg_controllen as u32 + libc::CMSG_SPACE(size_of::<T>() as _);
        header.msg_controllen = used as _;
    }
}

/// The datagrams that one system call received.
pub struct RecvBatch {
    /// Zeroed pages cost no memory until the kernel first fills them.
    buffer: Vec<u8>,
    runs: Vec<Incoming>,
    /// How many messages the next read asks for.
    slots: usize,
    /// How many messages the socket had dropped in its life, if this batch told.
    pub drops: Option<u32>,
}

struct Incoming {
    from: Addr,
    len: usize,
    segment: usize,
    arrived: Option<libc::timeval>,
}

/// Datagrams from one socket, end to end, all of `segment` bytes but perhaps the last.
pub struct Message<'a> {
    pub from: Addr,
    pub bytes: &'a [u8],
    /// Where `bytes` start in [`RecvBatch::buffer`].
    pub offset: usize,
    pub segment: usize,
    /// When the kernel got them, if the socket has `SO_TIMESTAMP`.
    pub arrived: Option<SystemTime>,
}

impl<'a> Message<'a> {
    pub fn datagrams(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.bytes.chunks(self.segment.max(1))
    }
}

fn system_time(time: libc::timeval) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::new(time.tv_sec as _, time.tv_usec as u32 * 1000)
}

impl Default for RecvBatch {
    fn default() -> RecvBatch {
        RecvBatch::new()
    }
}

impl RecvBatch {
    pub fn new() -> RecvBatch {
        let buffer = vec![0; BATCH * SLOT_BYTES];
        RecvBatch { buffer, runs: Vec::new(), slots: CACHED_SLOTS, drops: None }
    }

    /// Replaces the batch with what `socket` has. Returns whether it may have more.
    pub fn receive(&mut self, socket: &impl AsRawFd) -> io::Result<bool> {
        let slots = self.slots;
        self.runs.clear();
        self.drops = None;
        let mut headers = Headers::zeroed();
        for (n, slot) in self.buffer.chunks_exact_mut(SLOT_BYTES).take(slots).enumerate() {
            headers.link(n, slot.as_mut_ptr(), slot.len());
        }
        let (fd, messages) = (socket.as_raw_fd(), headers.messages.as_mut_ptr());
        // SAFETY: every message points into `headers` and to its own slot of `buffer`.
        let result = unsafe { libc::recvmmsg(fd, messages, slots as _, 0, ptr::null_mut()) };
        let count = match checked(result) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        for (message, addr) in headers.messages.iter().zip(&headers.addrs).take(count) {
            let from = u32::from_be(addr.sin_addr.s_addr).into();
            let from = Addr::new(from, u16::from_be(addr.sin_port));
            let (header, len) = (&message.msg_hdr, message.msg_len as usize);
            // SAFETY: the kernel has just filled `header`, and these are the options' types.
            let (segment, drops, arrived) = unsafe {
                let segment: Option<u32> = find_control(header, libc::SOL_UDP, libc::UDP_GRO);
                let arrived = find_control(header, libc::SOL_SOCKET, libc::SO_TIMESTAMP);
                (segment, find_control(header, libc::SOL_SOCKET, libc::SO_RXQ_OVFL), arrived)
            };
            self.drops = drops.or(self.drops);
            let segment = segment.map_or(len, |n| n as usize);
            self.runs.push(Incoming { from, len, segment, arrived });
        }
        // Only a stream of small messages gets more slots. Large ones would leave the cache, and touch
        // memory that an idle node then keeps.
        let largest = self.runs.iter().map(|run| run.len).fold(1, usize::max);
        self.slots =
            (2 * count).min(CACHED_SLOTS * SLOT_BYTES / largest).clamp(CACHED_SLOTS, BATCH);
        Ok(count == slots)
    }

    /// The datagrams, in the runs that they came in.
    pub fn messages(&self) -> impl Iterator<Item = Message<'_>> {
        self.runs.iter().enumerate().map(|(slot, run)| {
            let arrived = run.arrived.map(system_time);
            let offset = slot * SLOT_BYTES;
            let bytes = &self.buffer[offset..offset + run.len];
            Message { from: run.from, bytes, offset, segment: run.segment, arrived }
        })
    }

    /// Each message's sender, time and datagrams, for a caller that changes those in place.
    pub fn messages_mut(
        &mut self,
    ) -> impl Iterator<Item = (Addr, Option<SystemTime>, ChunksMut<'_, u8>)> {
        self.runs.iter().zip(self.buffer.chunks_mut(SLOT_BYTES)).map(|(run, slot)| {
            (run.from, run.arrived.map(system_time), slot[..run.len].chunks_mut(run.segment.max(1)))
        })
    }

    pub fn buffer(&self) -> &[u8] {
        &self.buffer
    }

    /// The work that the batch stands for, in bytes. Even an empty datagram costs some.
    pub fn cost(&self) -> usize {
        self.runs.iter().map(|run| run.len.max(1024)).sum()
    }
}

/// # Safety
///
/// `header` must be as the kernel filled it, and the option must have a value of type `T`.
unsafe fn find_control<T>(header: &libc::msghdr, level: c_int, kind: c_int) -> Option<T> {
    // SAFETY: the macros stay within the control bytes that the kernel wrote.
    unsafe {
        let mut control = libc::CMSG_FIRSTHDR(header);
        while let Some(found) = control.as_ref() {
            if (found.cmsg_level, found.cmsg_type) == (level, kind) {
                return Some(libc::CMSG_DATA(control).cast::<T>().read_unaligned());
            }
            control = libc::CMSG_NXTHDR(header, control);
        }
    }
    None
}
