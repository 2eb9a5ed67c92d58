use serde::Serialize;

/// What a driver has seen since it started. A datagram is one packet, however it was batched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct NetCounters {
    pub datagrams_sent: u64,
    /// With IP and UDP headers.
    pub datagram_bytes_sent: u64,
    /// The part of those that was passed on for writers.
    pub forwarded_bytes: u64,
    /// Those that reached the core.
    pub datagrams_received: u64,
    /// Dropped by the kernel, mostly for a full receive buffer. A coalesced run counts once.
    pub socket_drops: u64,
    /// Not sent: the send buffer stayed full, or the kernel refused.
    pub send_drops: u64,
    /// Corrupted, forged, of another cluster or version, or beyond their key's role.
    pub bad_datagrams: u64,
    /// For another node, or for a group that this node has left.
    pub misdirected: u64,
    /// Seen before, or too old to tell. The network's own duplicates count too.
    pub replays: u64,
    /// Asked of senders whose datagrams were stamped too early or too late.
    pub clock_queries: u64,
    /// How often this client has found itself behind NAT.
    pub aliases_taken: u64,
    /// Streams that ended because one side refused the other's key.
    pub streams_denied: u64,
}

impl NetCounters {
    /// Adds what another thread has counted.
    pub(crate) fn add(&mut self, other: NetCounters) {
        self.datagrams_sent += other.datagrams_sent;
        self.datagram_bytes_sent += other.datagram_bytes_sent;
        self.forwarded_bytes += other.forwarded_bytes;
        self.datagrams_received += other.datagrams_received;
        self.socket_drops += other.socket_drops;
        self.send_drops += other.send_drops;
        self.bad_datagrams += other.bad_datagrams;
        self.misdirected += other.misdirected;
        self.replays += other.replays;
        self.clock_queries += other.clock_queries;
        self.aliases_taken += other.aliases_taken;
        self.streams_denied += other.streams_denied;
    }
}
