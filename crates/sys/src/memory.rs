//! How much memory this process can count on, for defaults that follow the machine.

use std::fs;
use std::path::Path;

/// The machine's memory, or the lowest limit of the process's control group and those above it.
pub fn memory_bytes() -> u64 {
    // SAFETY: takes no pointers.
    let [pages, page_bytes] =
        [libc::_SC_PHYS_PAGES, libc::_SC_PAGESIZE].map(|name| unsafe { libc::sysconf(name) });
    let physical = pages.max(0) as u64 * page_bytes.max(0) as u64;
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    lowest_limit(&groups, Path::new("/sys/fs/cgroup")).map_or(physical, |it| it.min(physical))
}

/// `groups` has a line `ID:CONTROLLERS:PATH` for each hierarchy. That of version 2 names no controller.
fn lowest_limit(groups: &str, root: &Path) -> Option<u64> {
    let mut files = Vec::new();
    for line in groups.lines() {
        let (mount, name, path) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", path] => (root.to_owned(), "memory.max", path),
            [_, "memory", path] => (root.join("memory"), "memory.limit_in_bytes", path),
            _ => continue,
        };
        let group = Path::new(path.trim_start_matches('/'));
        files.extend(group.ancestors().map(|group| mount.join(group).join(name)));
    }
    files.iter().filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_above_the_process_counts() {
        let root = tempfile::tempdir().unwrap();
        for (group, limit) in [("a/b/c", "max\n"), ("a/b", "900\n"), ("a", "700\n"), ("d", "5\n")] {
            fs::create_dir_all(root.path().join(group)).unwrap();
            fs::write(root.path().join(group).join("memory.max"), limit).unwrap();
        }
        assert_eq!(lowest_limit("1:cpu:/d\n0::/a/b/c\n", root.path()), Some(700));
        assert_eq!(lowest_limit("0::/\n", root.path()), None);
        assert!(memory_bytes() > 1 << 20);
    }
}
