//! Telling a disk that is not mounted yet from one that was replaced.
//!
//! Both leave an empty folder, but a new disk is mounted where the old one was. So no store is founded
//! beneath a known mount point that has nothing mounted on it. Mount points are known from
//! `/etc/fstab`, and from a list of those that the server has used. That list is kept on each of its
//! disks, in the folder that systemd gives it for its state, and in memory until the machine reboots.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use chunkcast_store::Pulse;
use chunkcast_wire::ClusterId;

use super::note::read_private;
use super::opening::open_side_by_side;
use super::{ServerError, ServerFile, spawn};

/// Within each data folder, and `voter_data`.
const LIST_FILE: &str = "mount-points";
/// A list on a disk that hangs is done without.
const WAIT_FOR_LIST: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Mounts {
    lists: Vec<PathBuf>,
    /// Without the file system that has this, the server would not have started.
    cluster_file: PathBuf,
    fstab: PathBuf,
    mounted: PathBuf,
}

struct Known {
    in_fstab: Vec<PathBuf>,
    remembered: Vec<PathBuf>,
}

/// The mount that a path is beneath.
struct Beneath {
    point: PathBuf,
    /// The same, without folders that are only bound onto themselves. systemd binds each of a unit's
    /// `ReadWritePaths`, whether or not its disk is there.
    disks_point: PathBuf,
}

impl Mounts {
    pub fn of(file: &ServerFile, cluster: ClusterId) -> Mounts {
        let name = format!("chunkcast-mounts-{cluster}-{}", file.id.0);
        let state = std::env::var_os("STATE_DIRECTORY").unwrap_or_default();
        let state = std::env::split_paths(&state).find(|folder| folder.is_absolute());
        let off_the_disks = state.into_iter().chain([file.note_folder()]).map(|it| it.join(&name));
        let folders = [&file.data].into_iter().chain(&file.more_data).chain(&file.voter_data);
        Mounts {
            lists: folders.map(|folder| folder.join(LIST_FILE)).chain(off_the_disks).collect(),
            cluster_file: file.cluster.clone(),
            fstab: "/etc/fstab".into(),
            mounted: "/proc/self/mountinfo".into(),
        }
    }

    /// Returns once `store` exists, or may be created.
    pub fn wait_for(&self, store: &Path) -> Result<(), ServerError> {
        let is_absent = || matches!(store.try_exists(), Ok(false));
        let known = if is_absent() { self.known()? } else { return Ok(()) };
        if let Some(point) = self.missing(store, &known) {
            tracing::error!(
                "waiting for a disk to be mounted on {}. If none is meant to be, create {} by hand",
                point.display(),
                store.display()
            );
        }
        while self.missing(store, &known).is_some() && is_absent() {
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(())
    }

    /// Brings the lists up to date with where these stores lie, each on a thread of its own.
    pub fn remember(&self, stores: &[PathBuf]) -> Result<(), ServerError> {
        for list in self.lists.clone() {
            let (mounts, stores) = (self.clone(), stores.to_vec());
            spawn("mount-points", move || {
                if let Err(error) = mounts.update(&list, &stores) {
                    tracing::warn!("cannot write {}: {error}", list.display());
                }
            })?;
        }
        Ok(())
    }

    fn update(&self, list: &Path, stores: &[PathBuf]) -> io::Result<()> {
        let (old, stores) = (read_list(list), Vec::from_iter(stores.iter().map(|it| resolve(it))));
        let mut new = old.clone();
        new.retain(|point| !stores.iter().any(|store| store.starts_with(point)));
        let disks_point = |path: &PathBuf| Some(self.beneath(path)?.disks_point);
        let needed_anyway = disks_point(&resolve(&self.cluster_file));
        let points = stores.iter().filter_map(disks_point);
        new.extend(points.filter(|point| Some(point) != needed_anyway.as_ref()));
        if new == old {
            return Ok(());
        }
        let bytes = Vec::from_iter(new.iter().map(|it| it.as_os_str().as_bytes())).join(&0);
        let draft = list.with_extension(format!("{:016x}", rand::random::<u64>()));
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        let written = file.write_all(&bytes).and_then(|()| file.sync_all());
        written
            .and_then(|()| fs::rename(&draft, list))
            .inspect_err(|_| drop(fs::remove_file(&draft)))
    }

    fn known(&self) -> Result<Known, ServerError> {
        let reader = |list: PathBuf| (Pulse::default(), move || Ok::<_, ()>(read_list(&list)));
        let readers = self.lists.iter().cloned().map(reader).collect();
        let lists = open_side_by_side(readers, WAIT_FOR_LIST)?;
        let remembered = lists.into_iter().flatten().flatten().flatten().collect();
        let targets = rows(&self.fstab).into_iter().filter_map(|row| row.into_iter().nth(1));
        Ok(Known { in_fstab: targets.filter(|it| it.is_absolute()).collect(), remembered })
    }

    /// A known mount point that lies between `store` and the one that it is beneath now.
    fn missing(&self, store: &Path, known: &Known) -> Option<PathBuf> {
        let (given, real) = (std::path::absolute(store).ok()?, resolve(store));
        let missing = |points: &[PathBuf], present: &Path| {
            // No other is looked up, since its disk may hang.
            let above = points.iter().filter(|it| given.starts_with(it) || real.starts_with(it));
            above.map(|it| resolve(it)).find(|it| real.starts_with(it) && !present.starts_with(it))
        };
        // A line of fstab may itself bind a folder onto itself, as that of a btrfs subvolume can.
        let Beneath { point, disks_point } = self.beneath(&real)?;
        missing(&known.in_fstab, &point).or_else(|| missing(&known.remembered, &disks_point))
    }

    /// See proc_pid_mountinfo(5). Of the mounts on one point, the last covers the others.
    fn beneath(&self, real: &Path) -> Option<Beneath> {
        let rows = rows(&self.mounted);
        let above = Vec::from_iter(rows.iter().filter_map(|row| {
            let [_, _, device, root, point, ..] = &row[..] else { return None };
            Some((point, (device, root.join(real.strip_prefix(point).ok()?))))
        }));
        let (point, shown) = above.iter().max_by_key(|(point, _)| point)?;
        let (disks_point, _) = above.iter().filter(|(_, it)| it == shown).min()?;
        Some(Beneath { point: point.into(), disks_point: disks_point.into() })
    }
}

/// Paths with a zero byte between them.
fn read_list(list: &Path) -> BTreeSet<PathBuf> {
    let bytes = read_private(list).map(|(_, bytes)| bytes).unwrap_or_default();
    let paths =
        bytes.split(|byte| *byte == 0).map(|it| PathBuf::from(OsString::from_vec(it.into())));
    paths.filter(|path| path.is_absolute()).collect()
}

/// The fields of each line, which are escaped as in fstab(5).
fn rows(table: &Path) -> Vec<Vec<PathBuf>> {
    let text = String::from_utf8_lossy(&fs::read(table).unwrap_or_default()).into_owned();
    let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    let unescape =
        |field: &str| escapes.iter().fold(field.to_owned(), |it, (a, b)| it.replace(a, b));
    lines.map(|it| it.split_ascii_whitespace().map(|it| unescape(it).into()).collect()).collect()
}

/// Follows the links in as much of the path as exists.
fn resolve(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let through = |part: &Path| Some(part.canonicalize().ok()?.join(path.strip_prefix(part).ok()?));
    path.ancestors().find_map(through).map_or(path.clone(), |real| real.components().collect())
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::ServerId;
    use tempfile::TempDir;

    use super::*;

    /// A server with the folders `a` and `b b`, on a machine whose tables of mounts are plain files.
    struct Machine {
        root: PathBuf,
        mounts: Mounts,
        _dir: TempDir,
    }

    impl Machine {
        fn new() -> Machine {
            let dir = TempDir::new().unwrap();
            let root = dir.path().canonicalize().unwrap();
            ["a", "b b", "memory"].iter().for_each(|it| fs::create_dir(root.join(it)).unwrap());
            let file = ServerFile {
                more_data: vec![root.join("b b")],
                note_folder: Some(root.join("memory")),
                ..ServerFile::new(root.join("cluster.toml"), ServerId(1), root.join("a"))
            };
            let (fstab, mounted) = (root.join("fstab"), root.join("mounted"));
            let mounts = Mounts { fstab, mounted, ..Mounts::of(&file, ClusterId(1)) };
            Machine { root, mounts, _dir: dir }
        }

        fn list(&self, table: &Path, names: &[&str]) {
            let line = |name| format!("disk {}/{name} xfs defaults 0 0\n", self.root.display());
            let lines = String::from_iter(names.iter().map(line));
            fs::write(table, format!("# {}root / ext4\nswap none swap\n{lines}", line(&"a")))
                .unwrap();
        }

        /// A name that begins with `=` is bound onto itself.
        fn mount(&self, names: &[&str]) {
            let root = self.root.display();
            let line = |(disk, name): (u8, &&str)| match name.strip_prefix('=') {
                Some(name) => format!("2 1 8:0 {root}/{name} {root}/{name} rw - ext4 root rw\n"),
                None => format!("2 1 8:{disk} / {root}/{name} rw - xfs disk rw\n"),
            };
            let lines = String::from_iter((1..).zip(names).map(line));
            fs::write(&self.mounts.mounted, format!("1 0 8:0 / / rw - ext4 root rw\n{lines}"))
                .unwrap();
        }

        fn run_on(&self, mounted: &[&str]) {
            self.mount(mounted);
            let stores = ["a", "b b"].map(|name| self.root.join(name).join("chunks"));
            self.mounts.lists.iter().for_each(|list| self.mounts.update(list, &stores).unwrap());
        }

        fn awaited(&self, mounted: &[&str], folder: &str) -> Option<PathBuf> {
            self.mount(mounted);
            let store = self.root.join(folder).join("chunks");
            let point = self.mounts.missing(&store, &self.mounts.known().unwrap())?;
            Some(point.strip_prefix(&self.root).unwrap().into())
        }
    }

    #[test]
    fn a_folder_beneath_a_mount_point_of_fstab_waits_until_something_is_mounted_there() {
        let machine = Machine::new();
        machine.list(&machine.mounts.fstab, &["b\\040b"]);
        std::os::unix::fs::symlink("b b", machine.root.join("link")).unwrap();
        for folder in ["b b", "b b/server-1", "link/server-1"] {
            assert_eq!(machine.awaited(&[], folder), Some("b b".into()));
            assert_eq!(machine.awaited(&["b\\040b"], folder), None);
        }
        assert_eq!(machine.awaited(&["b\\040b/own"], "b b/own"), None);
        assert_eq!(machine.awaited(&[], "a"), None);
    }

    #[test]
    fn a_folder_that_is_bound_onto_itself_is_no_disk_and_is_never_waited_for() {
        let machine = Machine::new();
        machine.run_on(&["a", "=b\\040b"]);
        assert_eq!(machine.awaited(&["=a"], "a"), Some("a".into()));
        assert_eq!(machine.awaited(&["=a", "a"], "a"), None);
        assert_eq!(machine.awaited(&[], "b b"), None);
        machine.list(&machine.mounts.fstab, &["b\\040b"]);
        assert_eq!(machine.awaited(&["=b\\040b"], "b b"), None);
    }

    // Known issue: the volume is a mount of some other folder, whether or not the host has the disk.
    #[test]
    #[should_panic(expected = "a bare folder passes for the disk")]
    fn a_disk_behind_a_containers_volume_is_waited_for() {
        let machine = Machine::new();
        machine.run_on(&["a"]);
        let (mounts, volume) = (&machine.mounts, machine.root.join("a"));
        let bare = format!("2 1 8:0 /srv/disk {} rw - ext4 root rw", volume.display());
        fs::write(&mounts.mounted, format!("1 0 0:9 / / rw - overlay image rw\n{bare}\n")).unwrap();
        let awaited = mounts.missing(&volume.join("chunks"), &mounts.known().unwrap());
        assert_eq!(awaited, Some(volume), "a bare folder passes for the disk");
    }

    #[test]
    fn any_one_list_remembers_a_mount_point_until_the_store_has_moved() {
        for kept in 0..3 {
            let machine = Machine::new();
            machine.run_on(&["a", "b\\040b"]);
            let lost = machine.mounts.lists.iter().enumerate().filter(|(at, _)| *at != kept);
            lost.for_each(|(_, list)| fs::remove_file(list).unwrap());
            assert_eq!(machine.awaited(&["a"], "b b"), Some("b b".into()));
            assert_eq!(machine.awaited(&["a"], "a"), None);
            machine.run_on(&["a"]);
            assert_eq!(machine.awaited(&["a"], "b b"), None);
        }
    }
}
