//! Every timeout of the protocol, with the reason for its value.
//!
//! Safety depends on none of them. They decide only how soon something is tried, or given up. A
//! timeout that waits for a peer belongs here, so that it can be seen beside those that it must
//! exceed or stay under.

use std::time::Duration;

use crate::{BackoffPolicy, TimeoutBounds};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// Between voters.

/// How often the leader sends a heartbeat. The other timeouts of the Raft log are multiples of it.
/// Five missed heartbeats start an election, so a frozen leader is replaced in about 0.3 s.
pub const RAFT_HEARTBEAT: Duration = ms(50);

// From a server or a client to the voters.

/// How long a ping may go unanswered before another peer is tried as well. The lower bound is above
/// the scheduling noise of a quiet host, and the first answer also waits for a handshake.
pub const PING: TimeoutBounds = TimeoutBounds { min: ms(20), initial: ms(40), max: ms(400) };

// From a reader to the holders.

/// The pause before a request that was refused, or that no holder could serve, is made again. The
/// usual cause is a holder that has yet to hear of the commit, which takes a few milliseconds.
pub const REQUEST_RETRY: BackoffPolicy = BackoffPolicy::new(ms(10), ms(400));

// From a writer to the servers.
