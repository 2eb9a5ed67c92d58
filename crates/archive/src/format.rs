//! The text of manifests and indexes. No ID has a control character, so tabs can part the fields.

use std::fmt::Write;

use chunkcast_wire::{Chunk, ChunkId, CommitTime, Digest, MAX_CHUNK_BYTES, Placement, Record, Run};

const HEADING: &str = "chunkcast archive 1";
/// So many chunks have one page of the index, which then takes about a megabyte.
pub const PAGE_CHUNKS: usize = 8192;

/// Where a chunk's bytes lie. A part that is in several files, or twice in one, has an entry for each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub chunk: Chunk,
    pub committed_at: Option<CommitTime>,
    /// An object's key, and an offset in it. With none, it is the whole object that its ID names.
    pub within: Option<(String, u64)>,
}

fn digest(text: &str) -> Option<Digest> {
    hex::FromHex::from_hex(text).ok().map(Digest)
}

impl Entry {
    pub fn record(&self) -> Record {
        let record = Record::new(self.chunk.clone(), Placement::EVICTED);
        Record { committed_at: self.committed_at, ..record }
    }

    /// The object's key, and the offset.
    pub fn location(&self) -> (&str, u64) {
        self.within.as_ref().map_or((self.chunk.id.as_str(), 0), |(key, offset)| (key, *offset))
    }

    /// Those of a page that have this ID.
    pub fn all_of<'a>(page: &'a [Entry], id: &ChunkId) -> &'a [Entry] {
        let rest = &page[page.partition_point(|it| it.chunk.id < *id)..];
        &rest[..rest.partition_point(|it| it.chunk.id == *id)]
    }

    /// The entries must be in order of ID.
    pub fn encode_page(entries: &[Entry]) -> Vec<u8> {
        let mut text = String::new();
        for Entry { chunk: Chunk { id, digest, size }, committed_at, within } in entries {
            let millis = committed_at.map_or(0, CommitTime::millis);
            let _ = write!(text, "{id}\t{size}\t{digest}\t{millis}");
            let _ = match within {
                Some((key, offset)) => writeln!(text, "\t{key}\t{offset}"),
                None => writeln!(text),
            };
        }
        text.into_bytes()
    }

    pub fn decode_page(bytes: &[u8]) -> Option<Vec<Entry>> {
        let lines = str::from_utf8(bytes).ok()?.lines();
        let entries: Vec<_> = lines.map(Entry::decode).collect::<Option<_>>()?;
        entries.is_sorted_by_key(|it| &it.chunk.id).then_some(entries)
    }

    fn decode(line: &str) -> Option<Entry> {
        let mut fields = line.split('\t');
        let id = fields.next()?.parse().ok()?;
        let size = fields.next()?.parse().ok().filter(|&it| it as usize <= MAX_CHUNK_BYTES)?;
        let chunk = Chunk { id, size, digest: digest(fields.next()?)? };
        let committed_at = CommitTime::from_millis(fields.next()?.parse().ok()?);
        let within = match fields.next() {
            Some(key) => Some((key.into(), fields.next()?.parse::<i64>().ok()?.try_into().ok()?)),
            None => None,
        };
        Some(Entry { chunk, committed_at, within })
    }
}

/// One page of the index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageRef {
    pub last_id: ChunkId,
    pub size: u32,
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    pub run: Run,
    pub chunks: u64,
    pub bytes: u64,
    /// In order of ID.
    pub pages: Vec<PageRef>,
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        let Manifest { run, chunks, bytes, pages } = self;
        let mut text = format!("{HEADING}\nrun {}\nchunks {chunks}\nbytes {bytes}\n", run.prefix());
        for PageRef { last_id, size, digest } in pages {
            let _ = writeln!(text, "{last_id}\t{size}\t{digest}");
        }
        text.into_bytes()
    }

    pub fn decode(bytes: &[u8]) -> Option<Manifest> {
        let mut lines = str::from_utf8(bytes).ok()?.lines();
        let mut field = |name: &str| lines.next()?.strip_prefix(name);
        field(HEADING).filter(|rest| rest.is_empty())?;
        let run = field("run ")?.parse().ok()?;
        let (chunks, bytes) = (field("chunks ")?.parse().ok()?, field("bytes ")?.parse().ok()?);
        let page = |line: &str| {
            let mut fields = line.split('\t');
            let (last_id, size) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
            Some(PageRef { last_id, size, digest: digest(fields.next()?)? })
        };
        Some(Manifest { run, chunks, bytes, pages: lines.map(page).collect::<Option<_>>()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Archives outlive releases, so this text must always be read.
    #[test]
    fn the_first_format_is_read_and_written() {
        let digest = "ab".repeat(32);
        let page = format!("r/a b\t5\t{digest}\t0\nr/c\t0\t{digest}\t1700000000000\tr/big\t4096\n");
        let entries = Entry::decode_page(page.as_bytes()).unwrap();
        assert!(entries.iter().map(Entry::location).eq([("r/a b", 0), ("r/big", 4096)]));
        assert_eq!(Entry::encode_page(&entries), page.as_bytes());
        let text = format!("chunkcast archive 1\nrun r/\nchunks 2\nbytes 5\nr/c\t170\t{digest}\n");
        assert_eq!(Manifest::decode(text.as_bytes()).unwrap().encode(), text.as_bytes());
        assert_eq!(Manifest::decode(text.replace("archive 1", "archive 12").as_bytes()), None);
    }

    #[test]
    fn fuzz_manifest_and_index() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let _ = (Manifest::decode(bytes), Entry::decode_page(bytes));
        });
    }
}
