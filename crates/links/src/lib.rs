//! The two stream conversations that servers and clients have in common: staying attached to a
//! voter, and fetching a chunk from whichever holder answers. No I/O happens here.

mod attachment;
mod claim_window;
mod fetcher;
mod map_seeker;

pub use attachment::{Attachment, Heard, Quorum};
pub use claim_window::ClaimWindow;
pub use fetcher::{Failure, Fetched, Fetcher};

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Addr, ClusterMap, Location, ServerId, Time};

    pub fn ms(millis: u64) -> Time {
        Time(millis * 1_000_000)
    }

    pub fn map_of(servers: u16) -> ClusterMap {
        let addr = |n| Addr::new([127, 0, 0, 1].into(), 7000 + 2 * n);
        let at = |n| Location { server: ServerId(n), rack: n, addr: addr(n) };
        let voters: Vec<_> = (0..5).map(ServerId).collect();
        ClusterMap::seed(addr(0), &(0..servers).map(at).collect::<Vec<_>>(), &voters)
    }
}
