//! How a server has fared in the last few seconds, so that one look at all servers shows the slow one.

use serde::{Deserialize, Serialize};

use crate::{DiskClass, DiskNumber, Grant, KeyFingerprint};

/// A server names so many of its readers.
pub const MAX_NAMED_READERS: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recent {
    /// The time that the counts cover. It is short just after a start.
    pub span_ms: u32,
    pub kept_chunks: u64,
    pub kept_bytes: u64,
    pub served_bytes: u64,
    pub pieces: u64,
    pub nacks: u64,
    /// By how much its timers are usually late.
    pub late_us: u32,
    /// What it told writers that its port carries, when they last used it. `None` if no limit has shown.
    pub port_bytes_s: Option<u64>,
    /// Of the disks that it now writes to.
    pub disk_class: DiskClass,
    /// Of the disks that have had writes, the one that is slowest for its class, and the quickest.
    pub slowest_disk: Option<DiskTime>,
    pub quickest_disk: Option<DiskTime>,
    /// The keys that have read most, with their bytes.
    pub readers: [Option<(KeyFingerprint, u64)>; MAX_NAMED_READERS],
}

/// How long a disk usually takes to verify and fsync a chunk, or has been taking for its present one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskTime {
    pub disk: DiskNumber,
    pub class: DiskClass,
    pub write_us: u32,
    /// The disk has had few writes lately, so that is only the time of its last.
    pub is_last_only: bool,
}

impl DiskTime {
    /// Whether its writes now take longer than a writer usually waits.
    pub fn is_stalled(&self) -> bool {
        !self.is_last_only && self.write_us >= 10_000_000
    }
}

impl Recent {
    /// Leaves out the keys that the asker may not know of.
    pub fn confine(&mut self, asker: Option<&Grant>) {
        for reader in &mut self.readers {
            reader.take_if(|(key, _)| asker.is_some_and(|grant| !grant.may_know_of(*key)));
        }
    }

    /// A count as a rate a second.
    pub fn rate(&self, count: u64) -> f64 {
        1e3 * count as f64 / f64::from(self.span_ms.max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KeyId;

    #[test]
    fn a_key_with_prefixes_learns_of_no_other_reader() {
        let [own, other] = ["mx", "saxs"].map(|it| KeyId::limited(it, 1, false));
        let seen_with = |prefixes| {
            let readers = [Some((other.into(), 2)), Some((own.into(), 1)), None];
            let mut recent = Recent { readers, ..Recent::default() };
            recent.confine(Some(&Grant {
                key: own,
                beamline: "mx".into(),
                prefixes,
                expires: None,
            }));
            Vec::from_iter(recent.readers.into_iter().flatten().map(|it| it.1))
        };
        assert_eq!([vec![], vec!["mx".parse().unwrap()]].map(seen_with), [&[2, 1][..], &[1]]);
    }
}
