//! The entries of a list of mount points, and finding the file that holds it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use chunkcast_wire::Site;

use crate::process::private_file::read_private;

/// Only the fields that [`Site::lacks_mount_of`] reads of an earlier site.
pub fn site_text(Site { folder, mount_depth, inner_path, inner_depth, .. }: &Site) -> String {
    format!("site {folder} {mount_depth} {inner_path} {inner_depth}")
}

pub fn parse_site(text: &str) -> Option<Site> {
    let mut numbers = text.strip_prefix("site ")?.split(' ');
    Some(Site {
        folder: numbers.next()?.parse().ok()?,
        mount_depth: numbers.next()?.parse().ok()?,
        inner_path: numbers.next()?.parse().ok()?,
        inner_depth: numbers.next()?.parse().ok()?,
        ..Site::default()
    })
}

pub fn site_in(entry: &Path) -> Option<Site> {
    parse_site(entry.to_str()?)
}

/// The folder whose stamp this entry is.
pub fn stamped(entry: &Path) -> Option<u64> {
    entry.to_str()?.strip_prefix("stamp ")?.split(' ').next()?.parse().ok()
}

/// Another user may have taken the list's name. Its draft, whose name is random, then stays in use.
pub fn own_file(list: &Path) -> PathBuf {
    match read_private(list) {
        Ok(_) => list.into(),
        Err(_) => drafts(list).pop().unwrap_or_else(|| list.into()),
    }
}

/// Those of the server's own account. The longest is last, since the others may have been cut short.
pub fn drafts(list: &Path) -> Vec<PathBuf> {
    let beside = list.parent().and_then(|it| fs::read_dir(it).ok()).into_iter().flatten().flatten();
    let drafts = beside.map(|it| it.path()).filter(|it| is_draft_of(it, list));
    let own = drafts.filter_map(|it| Some((read_private(&it).ok()?.1.len(), it)));
    BTreeSet::from_iter(own).into_iter().map(|(_, draft)| draft).collect()
}

/// An operator's `mount-points.old` is none.
fn is_draft_of(file: &Path, list: &Path) -> bool {
    let is_random = |it: &[u8]| it.len() == 16 && it.iter().all(u8::is_ascii_hexdigit);
    file.file_stem() == list.file_name()
        && file.extension().is_some_and(|it| is_random(it.as_bytes()))
}

/// Mount points, sites and stamps, with a zero byte between them.
pub fn read_list(list: &Path) -> BTreeSet<PathBuf> {
    let bytes = read_private(&own_file(list)).map(|(_, bytes)| bytes).unwrap_or_default();
    let paths =
        bytes.split(|byte| *byte == 0).map(|it| PathBuf::from(OsString::from_vec(it.into())));
    paths.filter(|it| it.is_absolute() || site_in(it).is_some() || stamped(it).is_some()).collect()
}
