//! A run's life: open, sealed, archived, evicted.
//!
//! Each step is an admin's signed order, and travels as a [retirement](crate::Retirement) does. So
//! every server keeps it, and it outlasts the loss of the log.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Activity, Digest, Founding, Run, RunSummary};

/// The longest path or URL of an archive, with its mount point and its other places.
pub const MAX_PLACE_BYTES: usize = 512;
const SEPARATOR: char = '\0';

/// How far a run has come. A run only moves on, and takes the runs within it along.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum RunStage {
    #[default]
    Open,
    /// It takes no new ID.
    Sealed,
    /// An archive has all of it too.
    Archived,
    /// Only the archive has it.
    Evicted,
    Retired,
}

impl RunStage {
    /// Whether the cluster keeps neither records nor copies.
    pub fn is_freed(self) -> bool {
        self >= RunStage::Evicted
    }
}

impl fmt::Display for RunStage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            RunStage::Open => "open",
            RunStage::Sealed => "sealed",
            RunStage::Archived => "archived",
            RunStage::Evicted => "evicted",
            RunStage::Retired => "retired",
        })
    }
}

/// What the log keeps of a run's archive. It is enough to verify every byte there.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedArchived", into = "EncodedArchived")]
pub struct Archived {
    pub run: Run,
    /// An absolute path, or an `s3://` URL.
    pub place: String,
    /// The mount point of the file system that took it. `None` for the root, for a bucket, and in
    /// the orders of earlier releases.
    pub mount: Option<String>,
    /// Archives with the same chunks, but for those of retired runs. A reader turns to them in order.
    pub other_places: Vec<OtherPlace>,
    pub manifest: Digest,
    pub chunks: u64,
    pub bytes: u64,
    /// Counts the run's archives from 1. The log keeps the last.
    pub serial: u32,
}

/// A place's manifest depends on how that place lays a run out.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OtherPlace {
    pub place: String,
    pub manifest: Digest,
}

impl OtherPlace {
    fn parse(text: &str) -> Option<OtherPlace> {
        let (digits, place) = text.split_once(' ')?;
        let manifest = Digest(blake3::Hash::from_hex(digits).ok()?.into());
        (manifest.to_string() == digits).then(|| OtherPlace { place: place.into(), manifest })
    }
}

impl Archived {
    /// The place, the mount and the other places are stored and signed as one text, so that earlier
    /// releases' orders keep their bytes and their signatures.
    pub fn place_and_mount(&self) -> String {
        let mut text = self.place.clone();
        if self.mount.is_some() || !self.other_places.is_empty() {
            text += &format!("{SEPARATOR}{}", self.mount.as_deref().unwrap_or_default());
        }
        for OtherPlace { place, manifest } in &self.other_places {
            text += &format!("{SEPARATOR}{manifest} {place}");
        }
        text
    }

    /// The archive at each of its places alone, the first one first.
    pub fn at_each_place(&self) -> impl Iterator<Item = Archived> + use<> {
        let first = Archived { other_places: Vec::new(), ..self.clone() };
        let others = self.other_places.iter().cloned().map(|OtherPlace { place, manifest }| {
            Archived { place, manifest, mount: None, ..first.clone() }
        });
        let others = Vec::from_iter(others);
        std::iter::once(first).chain(others)
    }
}

#[derive(Serialize, Deserialize)]
struct EncodedArchived {
    run: Run,
    place_and_mount: String,
    manifest: Digest,
    chunks: u64,
    bytes: u64,
    serial: u32,
}

impl From<Archived> for EncodedArchived {
    fn from(archived: Archived) -> EncodedArchived {
        let place_and_mount = archived.place_and_mount();
        let Archived { run, manifest, chunks, bytes, serial, .. } = archived;
        EncodedArchived { run, place_and_mount, manifest, chunks, bytes, serial }
    }
}

impl From<EncodedArchived> for Archived {
    /// Any text is encoded again as it came, or its signature would not hold.
    fn from(encoded: EncodedArchived) -> Archived {
        let EncodedArchived { run, place_and_mount, manifest, chunks, bytes, serial } = encoded;
        let mut texts = place_and_mount.splitn(2, SEPARATOR).map(String::from);
        let (place, mut mount) = (texts.next().unwrap_or_default(), texts.next());
        let mut other_places = Vec::new();
        if let Some((point, rest)) = mount.as_ref().and_then(|it| it.split_once(SEPARATOR))
            && let Some(parsed) = rest.split(SEPARATOR).map(OtherPlace::parse).collect()
        {
            (mount, other_places) = ((!point.is_empty()).then(|| point.into()), parsed);
        }
        Archived { run, place, mount, other_places, manifest, chunks, bytes, serial }
    }
}

/// The archive of a run at one place.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ArchiveAt {
    pub run: Run,
    pub place: String,
}

impl ArchiveAt {
    pub fn is_valid(&self) -> bool {
        self.place.len() <= MAX_PLACE_BYTES && !self.place.chars().any(char::is_control)
    }
}

/// The log as it was when each ID of a run was found in its archive.
///
/// After `recover`, a sealed run gains the chunks of servers that return. It loses chunks only by a
/// retirement, so while these figures all stay the same, its IDs do too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Comparison {
    pub log: Founding,
    /// Of the whole log.
    pub retirements: u64,
    /// These two count what the cluster had of the run.
    pub chunks: u64,
    pub bytes: u64,
}

/// An order that moves a run on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RunStep {
    Seal(Run),
    Archive(Archived),
    /// For a run that is evicted already, and is moved or signed for again.
    Evict(Archived),
    /// It is void if the run has changed since the comparison.
    EvictAsCompared(Archived, Comparison),
    /// It is void if a client holds the run, or it has changed. The log keeps it as a `Seal`, whose
    /// signature it has. Since version 2.
    SealIfUnused(Run, Activity),
}

impl RunStep {
    pub fn run(&self) -> &Run {
        match self {
            RunStep::Seal(run) | RunStep::SealIfUnused(run, _) => run,
            RunStep::Archive(it) | RunStep::Evict(it) | RunStep::EvictAsCompared(it, _) => &it.run,
        }
    }

    pub fn archive(&self) -> Option<&Archived> {
        match self {
            RunStep::Seal(_) | RunStep::SealIfUnused(..) => None,
            RunStep::Archive(it) | RunStep::Evict(it) | RunStep::EvictAsCompared(it, _) => Some(it),
        }
    }

    pub fn stage(&self) -> RunStage {
        match self {
            RunStep::Seal(_) | RunStep::SealIfUnused(..) => RunStage::Sealed,
            RunStep::Archive(_) => RunStage::Archived,
            RunStep::Evict(_) | RunStep::EvictAsCompared(..) => RunStage::Evicted,
        }
    }
}

/// Answers [`Request::RunState`](crate::Request::RunState).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunState {
    pub summary: RunSummary,
    /// Its own, or that of a run around it.
    pub archive: Option<Archived>,
}

/// Why the log takes no bytes under an ID that has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bar {
    Sealed,
    OverQuota,
    /// A missing disk may have other bytes under it.
    Doubtful,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn an_archive_with_no_mount_has_the_bytes_that_earlier_releases_stored() {
        let (run, manifest) = (Run::new("run").unwrap(), Digest([7; 32]));
        let stored = codec::encode(&(&run, "/tape/raw", manifest, 1_u64, 2_u64, 3_u32));
        let place = "/tape/raw".into();
        let old = Archived {
            run,
            place,
            mount: None,
            other_places: Vec::new(),
            manifest,
            chunks: 1,
            bytes: 2,
            serial: 3,
        };
        assert_eq!(codec::encode(&old), stored);
        assert_eq!(codec::decode::<Archived>(&stored).unwrap(), old);
        let new = Archived { mount: Some("/tape".into()), ..old };
        assert_eq!(codec::decode::<Archived>(&codec::encode(&new)).unwrap(), new);
    }

    #[test]
    fn other_places_are_read_back_and_any_text_keeps_its_bytes() {
        let (run, manifest) = (Run::new("run").unwrap(), Digest([0xab; 32]));
        let upper = manifest.to_string().to_uppercase();
        for (text, others) in [
            (format!("/a\0\0{manifest} /b c\0{manifest} s3://d"), vec!["/b c", "s3://d"]),
            (format!("/a\0/m\0{manifest} /b"), vec!["/b"]),
            (format!("/a\0/m\0{upper} /b"), vec![]),
            ("/a\0\0".into(), vec![]),
            ("/a\0".into(), vec![]),
        ] {
            let stored = codec::encode(&(&run, &text, manifest, 1_u64, 2_u64, 3_u32));
            let archived = codec::decode::<Archived>(&stored).unwrap();
            assert!(archived.at_each_place().skip(1).map(|it| it.place).eq(others), "{text:?}");
            assert_eq!(codec::encode(&archived), stored);
        }
    }
}
