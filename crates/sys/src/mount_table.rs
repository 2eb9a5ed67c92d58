//! Reading `/etc/fstab` and the kernel's tables of mounts, whose paths lead through no link.

use std::fs;
use std::path::{Path, PathBuf};

/// The fields of each line, which are escaped as in fstab(5).
pub fn rows(table: &Path) -> Vec<Vec<PathBuf>> {
    let text = String::from_utf8_lossy(&fs::read(table).unwrap_or_default()).into_owned();
    let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    let unescape =
        |field: &str| escapes.iter().fold(field.to_owned(), |it, (a, b)| it.replace(a, b));
    lines.map(|it| it.split_ascii_whitespace().map(|it| unescape(it).into()).collect()).collect()
}

/// Follows the links in as much of the path as exists.
pub fn resolve(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let through = |part: &Path| Some(part.canonicalize().ok()?.join(path.strip_prefix(part).ok()?));
    path.ancestors().find_map(through).map_or(path.clone(), |real| real.components().collect())
}
