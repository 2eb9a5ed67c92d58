//! The rules of a writer's sending lanes: the threads that seal and send its data when it is fast.
//!
//! The driver and the simulator both run lanes by these rules. The writer's core sees only a
//! [`Backlog`].

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Body, Burst, Control, Time, TransferId, Transmit};

/// A machine has a lane for each of its cores but one, up to this many. A larger one has a lane for every
/// two cores, since hashing takes about as many.
pub const USUAL_LANES: usize = 12;
/// One lane sends 1.5 to 2.5 GB/s, so these fill a link of 400 Gb/s.
const MAX_LANES: usize = 32;
/// Less data than this is not worth waking a thread for. A turn that brings this much of one transfer
/// shows that the writer's pace is above what the event loop can send.
pub const MIN_HANDED_BYTES: usize = 256 << 10;
/// A core gives one transfer about this much at most in a turn, and nothing while the transfer's lane
/// holds as much.
pub const GRANT_BYTES: usize = 1 << 20;
/// With so many lanes busy, the event loop's work for each burst would soon be the writer's limit. Its
/// bursts may then be *long*: several [runs](Burst::runs), which one thread sends in a row.
pub const LANES_FOR_LONG_BURSTS: usize = 5;
/// How often the event loop refills lanes that are busy. A grant lasts about twice as long.
pub const REFILL_INTERVAL: Duration = Duration::from_micros(250);
/// The longest that a packet waits in a lane while the core goes on. It is the least silence after
/// which a core gives up on a server.
pub const MAX_LAG: Duration = crate::timeouts::MEMBER_SILENCE_MIN;

/// What a core has sent that is still in the lanes. It is not told when that has left, but must ask for
/// a poll.
#[derive(Clone, Debug, Default)]
pub struct Backlog {
    /// Each transfer that is in a lane, with all the wire bytes that its lane holds.
    pub transfers: Vec<(TransferId, usize)>,
    pub wire_bytes: usize,
    pub busy_lanes: usize,
    /// How many the machine allows.
    pub lanes: usize,
}

/// What one lane holds.
#[derive(Clone, Debug, Default)]
pub struct Load {
    pub transfers: Vec<TransferId>,
    pub wire_bytes: usize,
}

/// One turn's packets of one transfer, for a lane to send in order.
#[derive(Debug)]
pub struct Grant {
    pub lane: usize,
    pub transfer: TransferId,
    pub transmits: Vec<Transmit>,
    pub wire_bytes: usize,
}

/// The load of each lane when its driver last looked, with what it has been given since.
pub struct Loads(pub Vec<Load>);

impl Loads {
    pub fn for_cores(cores: usize) -> Loads {
        let lanes = (cores / 2).clamp(USUAL_LANES, MAX_LANES).min(cores.saturating_sub(1));
        Loads(vec![Load::default(); lanes])
    }

    pub fn is_busy(&self) -> bool {
        self.0.iter().any(|load| !load.transfers.is_empty())
    }

    pub fn backlog(&self) -> Backlog {
        let held =
            self.0.iter().flat_map(|load| load.transfers.iter().map(|&it| (it, load.wire_bytes)));
        Backlog {
            transfers: held.collect(),
            wire_bytes: self.0.iter().map(|load| load.wire_bytes).sum(),
            busy_lanes: self.0.iter().filter(|load| !load.transfers.is_empty()).count(),
            lanes: self.0.len(),
        }
    }

    /// When to poll the core again, which was polled at `polled_at` and asked for `wanted`.
    ///
    /// While lanes are busy, the pace is so fast that waking for each burst would keep the event loop
    /// spinning. The core makes up for a late poll, so its bursts are left to gather. A core with
    /// nothing more to send is left in peace, and so are the processors that the lanes are waiting for.
    pub fn next_poll(&self, polled_at: Time, wanted: Time) -> Time {
        if self.is_busy() && wanted > polled_at {
            wanted.clamp(polled_at + REFILL_INTERVAL, polled_at + MAX_LAG)
        } else {
            wanted
        }
    }

    /// Takes out of a turn's `transmits` those that lanes will send. The caller sends the rest.
    pub fn share_out(&mut self, transmits: &mut Vec<Transmit>) -> Vec<Grant> {
        if self.0.is_empty() || !(self.is_busy() || has_fast_transfer(transmits)) {
            return Vec::new();
        }
        let is_fast = bursts(transmits).map(Burst::wire_bytes).sum::<usize>() >= MIN_HANDED_BYTES;
        let mut grants: Vec<Grant> = Vec::new();
        let mut rest = Vec::new();
        for transmit in transmits.drain(..) {
            let is_data = matches!(transmit.body, Body::Burst(_));
            let grant = ordered_transfer(&transmit).and_then(|transfer| {
                let known = grants.iter().rposition(|grant| grant.transfer == transfer);
                known.or_else(|| {
                    let is_handed = (is_fast && is_data) || self.holder(transfer).is_some();
                    let grant = Grant { lane: 0, transfer, transmits: Vec::new(), wire_bytes: 0 };
                    grants.extend(is_handed.then_some(grant));
                    is_handed.then(|| grants.len() - 1)
                })
            });
            match grant {
                Some(at) => {
                    grants[at].wire_bytes += transmit.wire_bytes();
                    grants[at].transmits.push(transmit);
                }
                None => rest.push(transmit),
            }
        }
        transmits.append(&mut rest);
        self.choose_lanes(&mut grants);
        grants
    }

    /// A transfer stays with a lane that holds any of it. Any other takes the first lane that is about
    /// to run dry, or else the idlest. So a few lanes run without a pause, and the rest need no waking.
    fn choose_lanes(&mut self, grants: &mut [Grant]) {
        grants.sort_by_key(|grant| self.holder(grant.transfer).is_none());
        for grant in grants {
            let holder = self.holder(grant.transfer);
            let load = |&lane: &usize| self.0[lane].wire_bytes.max(MIN_HANDED_BYTES - 1);
            let chosen = holder.or_else(|| (0..self.0.len()).min_by_key(load));
            grant.lane = chosen.expect("there are lanes");
            let load = &mut self.0[grant.lane];
            load.transfers.extend(holder.is_none().then_some(grant.transfer));
            load.wire_bytes += grant.wire_bytes;
        }
    }

    fn holder(&self, transfer: TransferId) -> Option<usize> {
        self.0.iter().position(|load| load.transfers.contains(&transfer))
    }
}

/// A turn of many small transfers starts no lane. It may be large only because the process was kept
/// waiting, and a lane would then wait for a processor too.
fn has_fast_transfer(transmits: &[Transmit]) -> bool {
    let mut totals = BTreeMap::<TransferId, usize>::new();
    bursts(transmits).any(|burst| {
        let total = totals.entry(burst.transfer).or_default();
        *total += burst.wire_bytes();
        *total >= MIN_HANDED_BYTES
    })
}

fn bursts(transmits: &[Transmit]) -> impl Iterator<Item = &Burst> {
    transmits.iter().filter_map(|transmit| match &transmit.body {
        Body::Burst(burst) => Some(burst),
        Body::Control(_) => None,
    })
}

/// The transfer whose data this packet must not overtake, if there is one.
pub fn ordered_transfer(transmit: &Transmit) -> Option<TransferId> {
    match &transmit.body {
        Body::Burst(burst) => Some(burst.transfer),
        Body::Control(Control::Offer(offer)) => Some(offer.transfer),
        Body::Control(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Addr, Hops, KeyId, Stamp};

    /// Offers the lanes a turn with so many bytes of each transfer. Returns who sends which.
    fn turn(loads: &mut Loads, sizes: &[(u64, usize)]) -> Vec<(u64, usize)> {
        let burst = |&(transfer, bytes): &(u64, usize)| Transmit {
            to: Addr::new([127, 0, 0, 1].into(), 1),
            key: KeyId::default(),
            body: Body::Burst(Burst {
                transfer: TransferId(transfer),
                first_index: 0,
                repair: false,
                stamp: Stamp(0),
                piece_bytes: 8000,
                payload: vec![0; bytes].into(),
                hops: Hops::NONE,
            }),
        };
        let mut transmits = sizes.iter().map(burst).collect();
        let grants = loads.share_out(&mut transmits);
        assert_eq!(grants.len() + transmits.len(), sizes.len());
        grants.iter().map(|grant| (grant.transfer.0, grant.lane)).collect()
    }

    #[test]
    fn small_turns_and_lone_cores_use_no_lane() {
        let mut loads = Loads::for_cores(8);
        let overhead = MIN_HANDED_BYTES.div_ceil(8000) * crate::DATA_OVERHEAD_BYTES;
        assert_eq!(turn(&mut loads, &[(1, MIN_HANDED_BYTES - overhead - 1)]), []);
        assert_eq!(loads.next_poll(Time::ZERO, Time::NEVER), Time::NEVER);
        assert_eq!(turn(&mut loads, &[(1, MIN_HANDED_BYTES - overhead)]), [(1, 0)]);
        assert_eq!(turn(&mut Loads::for_cores(1), &[(1, GRANT_BYTES)]), []);
    }

    #[test]
    fn a_transfer_stays_with_its_lane_and_a_new_one_takes_the_idlest() {
        let mut loads = Loads::for_cores(3);
        assert_eq!(turn(&mut loads, &[(1, GRANT_BYTES), (2, MIN_HANDED_BYTES)]), [(1, 0), (2, 1)]);
        let is_full = |(transfer, held): (TransferId, _)| (transfer.0, held >= GRANT_BYTES);
        assert!(loads.backlog().transfers.into_iter().map(is_full).eq([(1, true), (2, false)]));
        assert_eq!(turn(&mut loads, &[(3, 1), (1, 1)]), [(1, 0)]);
        assert_eq!(turn(&mut loads, &[(3, MIN_HANDED_BYTES)]), [(3, 1)]);
        assert_eq!(loads.backlog().busy_lanes, 2);
    }

    #[test]
    fn small_transfers_start_no_lane_but_share_them_once_the_writer_is_fast() {
        let mut loads = Loads::for_cores(8);
        let sizes = [1, 2, 3, 4].map(|transfer| (transfer, MIN_HANDED_BYTES / 2));
        assert_eq!(turn(&mut loads, &sizes), []);
        assert_eq!(turn(&mut loads, &[(9, GRANT_BYTES)]), [(9, 0)]);
        assert_eq!(turn(&mut loads, &sizes), [(1, 1), (2, 1), (3, 2), (4, 2)]);
    }
}
