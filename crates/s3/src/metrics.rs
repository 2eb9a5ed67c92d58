//! How Prometheus reads what the gateway counts.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use chunkcast_watch::{Response, Sheet};

use crate::connections::Connections;
use crate::counters::Counters;
use crate::memory::Pool;

pub struct Metrics {
    pub counters: Arc<Counters>,
    pub connections: Arc<Connections>,
    pub upload_memory: Pool,
    pub download_memory: Pool,
}

impl Metrics {
    pub fn serve(self, listener: TcpListener) -> ! {
        chunkcast_watch::serve(listener, |path| match path {
            "/metrics" => self.sheet().finish(),
            "/live" => Response::verdict(None),
            _ => Response::not_found("/metrics or /live"),
        })
    }

    fn sheet(&self) -> Sheet {
        let Counters { requests, denied, unavailable, stored_bytes, served_bytes } =
            &*self.counters;
        let mut sheet = Sheet::default();
        for (name, help, counter) in [
            ("s3_requests", "Requests answered", requests),
            ("s3_denied", "Requests answered with 403", denied),
            ("s3_unavailable", "Requests answered with 503", unavailable),
            ("s3_stored_bytes", "Bytes of objects and parts acknowledged", stored_bytes),
            ("s3_served_bytes", "Bytes of objects sent", served_bytes),
        ] {
            sheet.counter(name, help, counter.load(Relaxed));
        }
        let census = self.connections.census();
        sheet.gauge("s3_connections", "Open connections", census.open);
        sheet.counter("s3_evicted", "Unauthenticated connections closed for room", census.evicted);
        let pools = [("upload", &self.upload_memory), ("download", &self.download_memory)];
        let reserved = pools.map(|(name, pool)| (name, pool.reserved_bytes()));
        sheet.gauges("s3_reserved_bytes", "Memory reserved for bodies", "pool", reserved);
        sheet
    }
}
