//! Sending datagrams straight from the memory that holds their parts.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::{mem, ptr};

use chunkcast_wire::Addr;

use crate::batch::push_control;

/// Sends the bytes of `parts`, end to end, as one run that the kernel cuts into datagrams of
/// `segment` bytes (GSO). The last may be shorter.
pub fn send_gathered(
    socket: &impl AsRawFd,
    to: Addr,
    segment: u16,
    parts: &[IoSlice<'_>],
) -> io::Result<()> {
    // SAFETY: these are C structures of integers and raw pointers.
    let (mut header, mut addr, mut control): (libc::msghdr, libc::sockaddr_in, [libc::cmsghdr; 2]) =
        unsafe { mem::zeroed() };
    addr.sin_family = libc::AF_INET as _;
    addr.sin_port = to.port().to_be();
    addr.sin_addr.s_addr = to.ip().to_bits().to_be();
    header.msg_name = ptr::from_mut(&mut addr).cast();
    header.msg_namelen = size_of_val(&addr) as _;
    header.msg_iov = parts.as_ptr().cast_mut().cast();
    header.msg_iovlen = parts.len() as _;
    header.msg_control = control.as_mut_ptr().cast();
    // SAFETY: `control` has room for one small value. An `IoSlice` has the layout of an `iovec`,
    // and the kernel only reads what the header points to.
    let sent = unsafe {
        push_control(&mut header, libc::SOL_UDP, libc::UDP_SEGMENT, segment);
        libc::sendmsg(socket.as_raw_fd(), &header, 0)
    };
    if sent < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
