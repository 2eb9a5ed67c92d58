//! The addresses by which the saved logs know their voters.

use std::net::TcpListener;
use std::time::{Duration, Instant};

const LEASED_PORT: &str = "127.223.219.253:22299";
/// For all the tests that may be in the queue.
const PATIENCE: Duration = Duration::from_secs(900);

/// Waits until no other test on this machine uses them. They are the caller's until this is dropped.
pub fn lease_addresses() -> TcpListener {
    let start = Instant::now();
    loop {
        match TcpListener::bind(LEASED_PORT) {
            Ok(lease) => return lease,
            Err(error) => assert!(start.elapsed() < PATIENCE, "{LEASED_PORT}: {error}"),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}
