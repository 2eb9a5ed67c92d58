//! The bound on the bodies that the gateway holds.
//!
//! A request reserves all that it will need at once, before it holds anything, and gives it back
//! when it ends. Nothing waits for memory while holding some, so requests cannot deadlock.

use std::sync::Arc;
use std::time::Duration;

use chunkcast_client::{Bytes, Error};
use s3s::S3Result;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::errors::to_s3;

const POOL_BYTES: usize = 512 << 20;
/// Shorter than the minute after which most clients give up, so that they hear `SlowDown`.
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(30);

/// Memory that is handed out in the order in which it was asked for.
#[derive(Clone)]
pub struct Pool(Arc<Semaphore>);

/// Its memory goes back to the pool when its last clone is dropped.
#[derive(Clone)]
pub struct Reservation(
    #[expect(dead_code, reason = "held for its drop")] Arc<OwnedSemaphorePermit>,
);

impl Pool {
    pub fn new() -> Pool {
        Pool(Arc::new(Semaphore::new(POOL_BYTES)))
    }

    pub async fn reserve(&self, bytes: u64) -> S3Result<Reservation> {
        assert!(bytes <= POOL_BYTES as u64, "no request needs more than one chunk's worth");
        match timeout(WAIT_FOR_MEMORY, self.0.clone().acquire_many_owned(bytes as u32)).await {
            Ok(Ok(permit)) => Ok(Reservation(Arc::new(permit))),
            _ => Err(to_s3(Error::Busy)),
        }
    }

    pub fn reserved_bytes(&self) -> u64 {
        (POOL_BYTES - self.0.available_permits()) as u64
    }
}

impl Reservation {
    /// The same bytes, which keep the reservation until the HTTP layer has sent them.
    pub fn attach_to(&self, bytes: Bytes) -> Bytes {
        struct Attached {
            bytes: Bytes,
            _reservation: Reservation,
        }
        impl AsRef<[u8]> for Attached {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(Attached { bytes, _reservation: self.clone() })
    }
}
