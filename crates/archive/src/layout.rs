//! The keys of a run's objects. A key is a path within the archive's folder or bucket.

use chunkcast_wire::{Digest, Run};

/// No plain name has a component that starts with this.
const RESERVED: &str = ".chunkcast-";
pub const OWN_FOLDER: &str = ".chunkcast-archive";
const MAX_COMPONENT_BYTES: usize = 255;

/// Whether every store takes this name as a key, and as one of its own. Chunks with other IDs are packed,
/// so no text of a user's is ever escaped, or leads out of the archive.
pub fn is_plain(name: &str) -> bool {
    name.split('/').all(|it| {
        !matches!(it, "" | "." | "..")
            && it.len() <= MAX_COMPONENT_BYTES
            && !it.starts_with(RESERVED)
            // Some S3 servers trim names, or take a backslash for a slash.
            && it.trim() == it
            && !it.contains('\\')
    })
}

/// Where one run's manifests, index and packs lie.
#[derive(Clone, Debug)]
pub struct Layout {
    folder: String,
}

impl Layout {
    pub fn of(run: &Run) -> Layout {
        let name = run.stem();
        Layout {
            folder: match is_plain(name) {
                true => format!("{name}/{OWN_FOLDER}"),
                false => format!("{OWN_FOLDER}/run-{}", Digest::of(name.as_bytes())),
            },
        }
    }

    /// For what `tier` keeps about its rule for these runs.
    pub fn of_rule(runs: &str) -> Layout {
        Layout { folder: format!("{OWN_FOLDER}/rule-{}", Digest::of(runs.as_bytes())) }
    }

    /// How far a rule's scrub has come, and what it has found.
    pub fn ledger(&self) -> String {
        format!("{}/scrub.toml", self.folder)
    }

    /// For how long `tier` has seen the rule's open runs unused.
    pub fn quiet_spells(&self) -> String {
        format!("{}/quiet.toml", self.folder)
    }

    pub fn folder(&self) -> &str {
        &self.folder
    }

    /// It has the digest of the newest manifest, for readers with no cluster.
    pub fn latest(&self) -> String {
        format!("{}/latest", self.folder)
    }

    /// For a run whose `latest` is another's, as `b` in `DEST/a` has the folder of `a/b` in `DEST`.
    pub(crate) fn second_latest(&self) -> String {
        self.named("latest", Digest::of(self.folder.as_bytes()))
    }

    /// An empty object, which is written twice to see whether a bucket refuses that.
    pub(crate) fn probe(&self) -> String {
        format!("{}/probe", self.folder)
    }

    /// An empty object, which is looked for in another place and then removed.
    pub(crate) fn trial(&self, nonce: u64) -> String {
        format!("{}/trial-{nonce:016x}", self.folder)
    }

    pub fn manifest(&self, digest: Digest) -> String {
        self.named("manifest", digest)
    }

    pub fn index(&self, digest: Digest) -> String {
        self.named("index", digest)
    }

    /// Named by its content, so that no archiver ever replaces another's pack with other bytes.
    pub fn pack(&self, members: impl Iterator<Item = Digest>) -> String {
        self.named("pack", Digest::of(&Vec::from_iter(members.flat_map(|it| it.0))))
    }

    /// Whether an index of this run may name the object.
    pub(crate) fn allows(&self, key: &str) -> bool {
        let own = key.strip_prefix(&self.folder).and_then(|it| it.strip_prefix('/'));
        is_plain(own.unwrap_or(key))
    }

    fn named(&self, kind: &str, digest: Digest) -> String {
        format!("{}/{kind}-{}", self.folder, hex::encode(&digest.0[..16]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leads_out_of_the_archive_or_into_its_own_files() {
        assert!(["a/b", "a/..b/é #%?", "a/.hidden"].into_iter().all(is_plain));
        let layout = Layout::of(&Run::new("a").unwrap());
        assert!(layout.allows("a/.chunkcast-archive/pack-0"));
        for name in ["../a", "/a", "a//b", "a/.", "a/.. ", "a\\..", "a/.chunkcast-archive/../../.."]
        {
            assert!(!layout.allows(name), "{name}");
            let folder = Layout::of(&Run::new(name).unwrap()).folder;
            assert!(is_plain(folder.strip_prefix(".chunkcast-archive/").unwrap()));
        }
    }
}
