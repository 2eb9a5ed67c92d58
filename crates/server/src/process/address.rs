//! Ending a server whose machine no longer has its address.
//!
//! A server cannot follow its machine as a client does, because the others know it by the address in
//! its files. Its sockets outlast a short gap. After a long one it ends, so that its supervisor shows
//! the fault, and starts it again until the address is back or its files name the new one.

use std::io::ErrorKind;
use std::net::UdpSocket;
use std::time::Duration;

use chunkcast_net::NetError;
use chunkcast_wire::Addr;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Enough for a device to be made anew, or a lease to be renewed.
const MISSES_MAX: u32 = 10;

/// Any other error, such as a want of descriptors, says nothing of the address.
pub fn check(addr: Addr) -> Result<(), NetError> {
    match UdpSocket::bind((*addr.ip(), 0)) {
        Err(error) if error.kind() == ErrorKind::AddrNotAvailable => {
            Err(NetError::Bind { addr, error })
        }
        _ => Ok(()),
    }
}

/// Returns once the address has stayed away.
pub fn await_loss(addr: Addr) -> NetError {
    let mut misses = 0;
    loop {
        std::thread::sleep(CHECK_INTERVAL);
        let checked = check(addr);
        let is_there = checked.is_ok();
        match (checked, misses) {
            (Ok(()), 0) => {}
            (Ok(()), _) => tracing::info!(%addr, "the server's address is back"),
            (Err(_), 0) => tracing::error!(
                %addr,
                "this machine has lost the server's address; unless it is back within \
                 {MISSES_MAX} s, the server ends"
            ),
            (Err(error), MISSES_MAX) => return error,
            (Err(_), _) => {}
        }
        misses = if is_there { 0 } else { misses + 1 };
    }
}
