//! What the gateway counts.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use http::StatusCode;

#[derive(Default)]
pub struct Counters {
    pub requests: AtomicU64,
    pub denied: AtomicU64,
    pub unavailable: AtomicU64,
    pub stored_bytes: AtomicU64,
    pub served_bytes: AtomicU64,
}

impl Counters {
    pub fn count_response(&self, status: StatusCode) {
        self.requests.fetch_add(1, Relaxed);
        self.denied.fetch_add((status == StatusCode::FORBIDDEN).into(), Relaxed);
        self.unavailable.fetch_add((status == StatusCode::SERVICE_UNAVAILABLE).into(), Relaxed);
    }
}
