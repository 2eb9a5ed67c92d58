//! The manifest: the current version, saved whole and replaced by renaming.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::file::{FileInfo, TableFile, file_name};
use super::version::{Slice, Tier, Version};
use super::{damaged, decode, encode};
use crate::{Access, Disk, commit_draft, write_draft};

pub(super) const NAME: &str = "manifest";
const NEXT_NAME: &str = "manifest.next";

#[derive(Serialize, Deserialize)]
struct SavedSlice<'a> {
    file: FileInfo,
    start: &'a [u8],
    end: &'a [u8],
    offsets: Range<u64>,
}

/// Writes the next manifest, and makes it and the names of all new files durable. A failure here
/// leaves the current manifest in force.
pub(super) fn prepare(disk: &dyn Disk, version: &Version) -> io::Result<()> {
    fn save(slice: &Arc<Slice>) -> SavedSlice<'_> {
        let Slice { file, keys, offsets } = &**slice;
        SavedSlice { file: file.info, start: &keys.start, end: &keys.end, offsets: offsets.clone() }
    }
    let tiers = version.tiers.values().map(|tier| Vec::from_iter(tier.slices.iter().map(save)));
    let bytes = encode(&Vec::from_iter(tiers));
    write_draft(disk, NEXT_NAME, &[&bytes, &crc32c::crc32c(&bytes).to_le_bytes()])?;
    disk.sync_names()
}

/// Puts the prepared manifest in force. After a failure, a restart may find either of the two.
pub(super) fn switch(disk: &dyn Disk) -> io::Result<()> {
    commit_draft(disk, NAME, NEXT_NAME)
}

/// `names` are the folder's files, sorted.
pub(super) fn load(disk: &dyn Disk, names: &[String]) -> io::Result<Version> {
    let require = |name: String| match names.binary_search(&name) {
        Ok(_) => Ok(()),
        Err(_) => Err(damaged(format!("its file {name} is missing"))),
    };
    require(NAME.into())?;
    let file = disk.open_read_only(NAME, Access::Buffered)?;
    file.drop_cache()?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    let (bytes, _) = bytes
        .split_last_chunk()
        .filter(|(bytes, saved)| crc32c::crc32c(bytes).to_le_bytes() == **saved)
        .ok_or_else(|| damaged("its manifest has a wrong checksum"))?;

    let mut version = Version::default();
    let mut files = BTreeMap::new();
    for (number, saved) in (0..).zip(decode::<Vec<Vec<SavedSlice>>>(bytes)?) {
        let mut tier = Tier::default();
        for SavedSlice { file, start, end, offsets } in saved {
            require(file_name(file.number))?;
            let file = files.entry(file.number).or_insert_with(|| TableFile::new(file)).clone();
            tier.slices.push(Arc::new(Slice { file, keys: start.to_vec()..end.to_vec(), offsets }));
        }
        version.tiers.insert(number, tier);
    }
    Ok(version)
}
