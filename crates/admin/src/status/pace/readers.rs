//! Adding up what each key reads, and finding one that takes more than its part.

use std::collections::BTreeMap;

use chunkcast_wire::{KeyFingerprint, Recent};

use super::words::speed;
use super::{Finding, Kind, Look};

/// A slower reader burdens no cluster.
const NOTABLE_BYTES_S: f64 = 10e6;
/// Of all that the servers take and give, a greedy key has over the first part. While something is slow,
/// the second is enough. One that reads each frame as it comes has a quarter.
const GREEDY_SHARE: (f64, f64) = (0.5, 0.3);

#[derive(Clone, Debug)]
pub struct Reader {
    pub key_name: String,
    /// At the servers where it is among the first few.
    pub bytes_s: f64,
}

pub fn list(look: &Look) -> Vec<Reader> {
    let mut rates = BTreeMap::<KeyFingerprint, f64>::new();
    for recent in look.vitals.values().map(|it| &it.recent) {
        for &(key, bytes) in recent.readers.iter().flatten() {
            *rates.entry(key).or_default() += recent.rate(bytes);
        }
    }
    let reader = |(key, bytes_s)| Reader { key_name: look.key_name(key), bytes_s };
    let mut readers = Vec::from_iter(rates.into_iter().map(reader));
    readers.sort_by(|a, b| b.bytes_s.total_cmp(&a.bytes_s));
    readers
}

/// Nobody is greedy in a cluster that takes no writes.
pub fn greedy(look: &Look, readers: &[Reader], is_anything_slow: bool) -> Option<Finding> {
    let sum = |count: fn(&Recent) -> u64| -> f64 {
        look.vitals.values().map(|it| it.recent.rate(count(&it.recent))).sum()
    };
    let (kept, served) = (sum(|it| it.kept_bytes), sum(|it| it.served_bytes));
    let Reader { key_name, bytes_s } = readers.first().filter(|_| kept > 0.0)?;
    let share = bytes_s / (kept + served);
    let least = if is_anything_slow { GREEDY_SHARE.1 } else { GREEDY_SHARE.0 };
    (share > least && *bytes_s >= NOTABLE_BYTES_S).then(|| Finding {
        kind: Kind::Reader,
        name: format!("key {key_name}"),
        server: None,
        why: format!("reads {}, {:.0}% of all traffic", speed(*bytes_s), 100.0 * share),
    })
}
