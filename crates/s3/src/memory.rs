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
/// Two keys with slow links still leave room for the others.
const SHARE_BYTES: usize = 192 << 20;
/// Shorter than the minute after which most clients give up, so that they hear `SlowDown`.
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(30);

/// Memory that is handed out in the order in which it was asked for.
#[derive(Clone)]
pub struct Pool {
    all: Arc<Semaphore>,
    share: Option<Share>,
}

/// What one of several access keys may hold of a pool, or wait for in it.
#[derive(Clone)]
pub struct Share(Arc<Semaphore>);

/// Its memory goes back to the pool when its last clone is dropped.
#[derive(Clone)]
pub struct Reservation(
    #[expect(dead_code, reason = "held for its drop")] Arc<[OwnedSemaphorePermit]>,
);

impl Default for Share {
    fn default() -> Share {
        Share(Arc::new(Semaphore::new(SHARE_BYTES)))
    }
}

impl Pool {
    pub fn new() -> Pool {
        Pool { all: Arc::new(Semaphore::new(POOL_BYTES)), share: None }
    }

    pub fn within(&self, share: Option<Share>) -> Pool {
        Pool { all: self.all.clone(), share }
    }

    pub async fn reserve(&self, bytes: u64) -> S3Result<Reservation> {
        assert!(bytes <= SHARE_BYTES as u64, "no request needs more than one chunk's worth");
        let acquire = async {
            let mut permits = Vec::new();
            if let Some(Share(share)) = self.share.clone() {
                permits.push(share.acquire_many_owned(bytes as u32).await.ok()?);
            }
            permits.push(self.all.clone().acquire_many_owned(bytes as u32).await.ok()?);
            Some(Reservation(permits.into()))
        };
        timeout(WAIT_FOR_MEMORY, acquire).await.ok().flatten().ok_or_else(|| to_s3(Error::Busy))
    }

    pub fn reserved_bytes(&self) -> u64 {
        (POOL_BYTES - self.all.available_permits()) as u64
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
