//! Telling a disk that is not mounted yet from one that was replaced.
//!
//! Both leave an empty folder, but a new disk is mounted where the old one was. So no store is founded
//! beneath a known mount point that has nothing mounted on it. Mount points are known from
//! `/etc/fstab`, and from a list of those that the server has used. That list is kept on each of its
//! disks, in the folder that systemd gives it for its state or else in `/var/tmp`, and in memory until
//! the machine reboots.
//!
//! A disk that was never mounted is in no list. So no store is founded on the root file system either,
//! unless the server's file allows it or the folder is a temporary one.
//!
//! The list also has each store's [`Site`], which shows a mount that is missing behind a container's
//! volume. The log keeps the sites too, for a machine that has no list left, and has the last word on
//! each store.
//!
//! Last, the list has a stamp for each store, which is drawn anew at each start. An old copy of a disk
//! has an old stamp in its list.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use chunkcast_store::Pulse;
use chunkcast_sys::Draft;
use chunkcast_wire::{ClusterId, Digest, Site};

use super::opening::open_side_by_side;
use super::private_file::read_private;
use super::{ServerError, ServerFile, spawn};

/// Within each data folder, and `voter_data`.
const LIST_FILE: &str = "mount-points";
/// Beside a store. If it is empty, the server has founded the store unasked, and not the operator. If
/// the log or a list has refused the store, it has the earlier site.
const MARKER_FILE: &str = "mount-in-doubt";
/// Any user may write there, and it outlasts a reboot.
const USUAL_STATE_FOLDER: &str = "/var/tmp";
const MOUNT_TABLE: &str = "/proc/self/mountinfo";
/// A list on a disk that hangs is done without.
const WAIT_FOR_LIST: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Mounts {
    lists: Vec<PathBuf>,
    /// Those of them that are on none of the server's disks, and so miss no start.
    machines_lists: Vec<PathBuf>,
    /// Without the file system that has this, the server would not have started.
    cluster_file: PathBuf,
    /// A store may be founded on the root file system only within these.
    allowed_on_system_disk: Vec<PathBuf>,
    fstab: PathBuf,
    mounted: PathBuf,
}

#[derive(Default)]
struct Known {
    in_fstab: Vec<PathBuf>,
    remembered: Vec<PathBuf>,
    sites: Vec<Site>,
}

impl Known {
    fn from_entries(entries: impl Iterator<Item = PathBuf>) -> Known {
        let (remembered, sites): (Vec<_>, Vec<_>) = entries.partition(|it| it.is_absolute());
        let sites = sites.iter().filter_map(|it| site_in(it)).collect();
        Known { in_fstab: Vec::new(), remembered, sites }
    }
}

/// The mount that a path is beneath.
struct Beneath {
    point: PathBuf,
    /// The same, without folders that are only bound onto themselves. systemd binds each of a unit's
    /// `ReadWritePaths`, whether or not its disk is there.
    disks_point: PathBuf,
    /// The path within its file system.
    inner_path: PathBuf,
    sees_root: bool,
    /// Whether its file system is that of `/`, however it is bound.
    is_system_disk: bool,
}

impl Mounts {
    pub fn of(file: &ServerFile, cluster: ClusterId) -> Mounts {
        Mounts::with_lists("", file, cluster)
    }

    /// A voter's own disk may come at any time, so it has lists of its own.
    pub fn of_voter(file: &ServerFile, cluster: ClusterId) -> Mounts {
        Mounts::with_lists("-of-voter", file, cluster)
    }

    fn with_lists(suffix: &str, file: &ServerFile, cluster: ClusterId) -> Mounts {
        let name = format!("chunkcast-mounts-{cluster}-{}{suffix}", file.id.0);
        let state = std::env::var_os("STATE_DIRECTORY").unwrap_or_default();
        let state = std::env::split_paths(&state).find(|folder| folder.is_absolute());
        // A test rig's servers write only to its own folders.
        let state = state.or_else(|| file.note_folder.is_none().then(|| USUAL_STATE_FOLDER.into()));
        let off_the_disks = state.into_iter().chain([file.note_folder()]).map(|it| it.join(&name));
        let off_the_disks = Vec::from_iter(off_the_disks);
        let folders = file.data_folders().chain(&file.voter_data);
        let on_the_disks = folders.map(|folder| folder.join(format!("{LIST_FILE}{suffix}")));
        Mounts {
            lists: on_the_disks.chain(off_the_disks.clone()).collect(),
            machines_lists: off_the_disks,
            cluster_file: file.cluster.clone(),
            allowed_on_system_disk: temporary_folders(std::env::temp_dir()),
            fstab: "/etc/fstab".into(),
            mounted: MOUNT_TABLE.into(),
        }
    }

    pub fn with_system_disk(mut self, is_allowed: bool) -> Mounts {
        self.allowed_on_system_disk.extend(is_allowed.then(|| "/".into()));
        self
    }

    /// Whether `store` has yet to be founded, and would lie on the root file system without leave.
    pub fn needs_a_disk(&self, store: &Path) -> bool {
        let real = resolve(store);
        matches!(store.try_exists(), Ok(false))
            && !self.allowed_on_system_disk.iter().any(|it| real.starts_with(resolve(it)))
            && self.beneath(&real).is_some_and(|it| it.is_system_disk)
    }

    fn wait_for_a_disk(&self, store: &Path) {
        if self.needs_a_disk(store) {
            let why = ServerError::OnSystemDisk(store.parent().unwrap_or(store).into());
            tracing::error!("waiting for a disk to be mounted: {why}, and restart it");
        }
        while self.needs_a_disk(store) {
            std::thread::sleep(LOOK_EVERY);
        }
    }

    /// Returns once `store` may be opened, or created, and says whether the operator has overruled
    /// the log's refusal of it.
    pub fn wait_for(&self, store: &Path) -> Result<bool, ServerError> {
        let is_absent = || matches!(store.try_exists(), Ok(false));
        self.wait_if_absent(store)?;
        self.wait_for_a_disk(store);
        // Unlike a list, this must count whoever owns it. It can only make the server wait.
        let marker = store.with_file_name(MARKER_FILE);
        let refusal = || fs::read_to_string(&marker).ok().and_then(|text| parse_site(&text));
        if refusal().is_none()
            && let Some(earlier) = self.site_that_hid(store)
        {
            note_refusal(store, &earlier)?;
        }
        if let Some(earlier) = refusal().filter(|_| !is_absent()) {
            let known = Known { sites: vec![earlier], ..Known::default() };
            let remedy = format!("delete {} while the server waits", marker.display());
            self.wait_while(|| !matches!(marker.try_exists(), Ok(false)), store, &known, &remedy);
            if self.missing(store, &known).is_some() && !is_absent() {
                return Ok(true);
            }
        }
        if is_absent() {
            write_marker(store, "")?;
        }
        Ok(false)
    }

    /// The site last in use, if `store` is an old copy that lay beneath its mount. The log may have no
    /// site to say so. A store that was moved off its disk has brought the disk's list along, with the
    /// stamp of the last start.
    fn site_that_hid(&self, store: &Path) -> Option<Site> {
        let lacks = |lists: &[PathBuf]| {
            let known = Known::from_entries(lists.iter().flat_map(|it| read_list(it)));
            Some((self.missing(store, &known)?, known.sites))
        };
        let (point, sites) = lacks(&self.machines_lists)?;
        // An operator who overrules a list makes an empty folder.
        let has_files = fs::read_dir(store).ok()?.next().is_some();
        let (site, list) = (self.site(store)?, store.with_file_name(LIST_FILE));
        let stamp = |list| read_list(list).into_iter().find(|it| stamped(it) == Some(site.folder));
        let own = stamp(&list);
        let missed_a_start =
            self.machines_lists.iter().filter_map(|it| stamp(it)).any(|it| Some(it) != own);
        if !has_files || (lacks(std::slice::from_ref(&list)).is_some() && !missed_a_start) {
            return None;
        }
        // Lists from before sites have only the mount point.
        let earlier = sites.into_iter().find(|it| site.lacks_mount_of(it));
        earlier.or(Some(Site { mount_depth: depth(&point), ..site }))
    }

    /// Returns once `folder` exists, or lies beneath no known mount point that is bare.
    pub fn wait_if_absent(&self, folder: &Path) -> Result<(), ServerError> {
        let is_absent = || matches!(folder.try_exists(), Ok(false));
        if is_absent() {
            let remedy = format!("create {} by hand", folder.display());
            self.wait_while(is_absent, folder, &self.known()?, &remedy);
        }
        Ok(())
    }

    fn wait_while(&self, holds: impl Fn() -> bool, store: &Path, known: &Known, remedy: &str) {
        if let Some(point) = self.missing(store, known) {
            let point = point.display();
            tracing::error!(
                "waiting for a disk to be mounted on {point}. If none is meant to be, or the right \
                 one is there already, {remedy}"
            );
        }
        while self.missing(store, known).is_some() && holds() {
            std::thread::sleep(LOOK_EVERY);
        }
    }

    /// The site to register a store with.
    pub fn site_of_opened(
        &self,
        store: &Path,
        has_registered: bool,
        was_overruled: bool,
    ) -> Option<Site> {
        let marker = store.with_file_name(MARKER_FILE);
        if has_registered {
            drop(fs::remove_file(&marker));
        }
        let is_made_by_hand = !has_registered && matches!(marker.try_exists(), Ok(false));
        Some(Site { is_vouched_for: was_overruled || is_made_by_hand, ..self.site(store)? })
    }

    fn site(&self, store: &Path) -> Option<Site> {
        let Beneath { disks_point, inner_path, sees_root, .. } = self.beneath(&resolve(store))?;
        let hash = |path: &Path| {
            let digest = Digest::of(PathBuf::from_iter(path).as_os_str().as_bytes());
            u64::from_le_bytes(std::array::from_fn(|at| digest.0[at]))
        };
        Some(Site {
            folder: hash(&std::path::absolute(store).ok()?),
            mount_depth: depth(&disks_point),
            inner_path: hash(&inner_path),
            inner_depth: depth(&inner_path),
            sees_root,
            is_vouched_for: false,
        })
    }

    /// Brings the lists up to date with where these stores lie, each on a thread of its own.
    pub fn remember(&self, stores: &[PathBuf]) -> Result<(), ServerError> {
        let stamp = rand::random();
        for list in self.lists.clone() {
            let (mounts, stores) = (self.clone(), stores.to_vec());
            spawn("mount-points", move || {
                if let Err(error) = mounts.update(&list, &stores, stamp) {
                    tracing::warn!("cannot write {}: {error}", list.display());
                }
            })?;
        }
        Ok(())
    }

    fn update(&self, list: &Path, stores: &[PathBuf], stamp: u64) -> io::Result<()> {
        let (drafts, list) = (drafts(list), &own_file(list));
        // A start that fails may leave one, and the supervisor tries again each second.
        drafts.iter().filter(|it| *it != list).for_each(|it| drop(fs::remove_file(it)));
        let old = read_list(list);
        let mut new = old.clone();
        for real in stores.iter().map(|it| resolve(it)) {
            new.retain(|point| !real.starts_with(point));
        }
        let disks_point = |path: &PathBuf| Some(self.beneath(&resolve(path))?.disks_point);
        let needed_anyway = disks_point(&self.cluster_file);
        for store in stores {
            let Some((site, point)) = self.site(store).zip(disks_point(store)) else { continue };
            new.retain(|entry| site_in(entry).is_none_or(|it| it.folder != site.folder));
            new.retain(|entry| stamped(entry) != Some(site.folder));
            if Some(&point) != needed_anyway.as_ref() {
                let stamp = format!("stamp {} {stamp}", site.folder);
                new.extend([point, site_text(&site).into(), stamp.into()]);
            }
        }
        if new == old {
            return Ok(());
        }
        let bytes = Vec::from_iter(new.iter().map(|it| it.as_os_str().as_bytes())).join(&0);
        let extension = format!("{:016x}", rand::random::<u64>());
        let mut draft = Draft::with_extension(list, 0o600, &extension)?;
        draft.file().write_all(&bytes)?;
        let is_taken = || list.symlink_metadata().is_ok() && read_private(list).is_err();
        draft.commit().or_else(|error| if is_taken() { draft.keep() } else { Err(error) })
    }

    fn known(&self) -> Result<Known, ServerError> {
        let reader = |list: PathBuf| (Pulse::default(), move || Ok::<_, ()>(read_list(&list)));
        let readers = self.lists.iter().cloned().map(reader).collect();
        let lists = open_side_by_side(readers, WAIT_FOR_LIST)?;
        let listed = Known::from_entries(lists.into_iter().flatten().flatten().flatten());
        let targets = rows(&self.fstab).into_iter().filter_map(|row| row.into_iter().nth(1));
        Ok(Known { in_fstab: targets.filter(|it| it.is_absolute()).collect(), ..listed })
    }

    /// A known mount point that lies between `store` and the one that it is beneath now. If only
    /// the store's site shows that one is missing, it is the data folder.
    fn missing(&self, store: &Path, known: &Known) -> Option<PathBuf> {
        let (given, real) = (std::path::absolute(store).ok()?, resolve(store));
        let missing = |points: &[PathBuf], present: &Path| {
            // No other is looked up, since its disk may hang.
            let above = points.iter().filter(|it| given.starts_with(it) || real.starts_with(it));
            above.map(|it| resolve(it)).find(|it| real.starts_with(it) && !present.starts_with(it))
        };
        // A line of fstab may itself bind a folder onto itself, as that of a btrfs subvolume can.
        let Beneath { point, disks_point, .. } = self.beneath(&real)?;
        let by_site = || {
            let site = self.site(store)?;
            let is_bare = known.sites.iter().any(|earlier| site.lacks_mount_of(earlier));
            given.parent().filter(|_| is_bare).map(Path::to_owned)
        };
        missing(&known.in_fstab, &point)
            .or_else(|| missing(&known.remembered, &disks_point))
            .or_else(by_site)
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
        let (device, inner_path) = shown.clone();
        let sees_root = rows.iter().any(|row| {
            matches!(&row[..], [_, _, other, root, ..] if other == device && root == Path::new("/"))
        });
        let system = above.iter().rfind(|(point, _)| *point == Path::new("/"));
        Some(Beneath {
            is_system_disk: system.is_some_and(|(_, (root_device, _))| *root_device == device),
            point: point.into(),
            disks_point: disks_point.into(),
            inner_path,
            sees_root,
        })
    }
}

/// Tells whether a path can be looked up without any disk that `own` does not need too. Neither may
/// lead through a link.
pub fn needs_no_other_disk_than(own: &Path) -> impl Fn(&Path) -> bool + use<> {
    let points = rows(MOUNT_TABLE.as_ref()).into_iter().filter_map(|row| row.into_iter().nth(4));
    let others = Vec::from_iter(points.filter(|point| !own.starts_with(point)));
    move |path| !others.iter().any(|point| path.starts_with(point))
}

/// Makes the next start wait until `store` has the mount of `earlier`.
pub fn note_refusal(store: &Path, earlier: &Site) -> Result<(), ServerError> {
    write_marker(store, &site_text(earlier))
}

fn write_marker(store: &Path, text: &str) -> Result<(), ServerError> {
    let folder = store.parent().unwrap_or(store);
    let write = || {
        chunkcast_disk::create_folder(folder)?;
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        let mut file = options.open(folder.join(MARKER_FILE))?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        File::open(folder)?.sync_all()
    };
    write().map_err(|error| ServerError::Folder { path: store.into(), error })
}

/// As much of it as an earlier site is asked for.
fn site_text(Site { folder, mount_depth, inner_path, inner_depth, .. }: &Site) -> String {
    format!("site {folder} {mount_depth} {inner_path} {inner_depth}")
}

fn parse_site(text: &str) -> Option<Site> {
    let mut numbers = text.strip_prefix("site ")?.split(' ');
    Some(Site {
        folder: numbers.next()?.parse().ok()?,
        mount_depth: numbers.next()?.parse().ok()?,
        inner_path: numbers.next()?.parse().ok()?,
        inner_depth: numbers.next()?.parse().ok()?,
        ..Site::default()
    })
}

fn site_in(entry: &Path) -> Option<Site> {
    parse_site(entry.to_str()?)
}

/// The folder whose stamp this entry is.
fn stamped(entry: &Path) -> Option<u64> {
    entry.to_str()?.strip_prefix("stamp ")?.split(' ').next()?.parse().ok()
}

/// Another user may have taken the list's name. Its draft, whose name is random, then stays in use.
fn own_file(list: &Path) -> PathBuf {
    match read_private(list) {
        Ok(_) => list.into(),
        Err(_) => drafts(list).pop().unwrap_or_else(|| list.into()),
    }
}

/// Those of the server's own account. The longest is last, since the others may have been cut short.
fn drafts(list: &Path) -> Vec<PathBuf> {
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
fn read_list(list: &Path) -> BTreeSet<PathBuf> {
    let bytes = read_private(&own_file(list)).map(|(_, bytes)| bytes).unwrap_or_default();
    let paths =
        bytes.split(|byte| *byte == 0).map(|it| PathBuf::from(OsString::from_vec(it.into())));
    paths.filter(|it| it.is_absolute() || site_in(it).is_some() || stamped(it).is_some()).collect()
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

fn depth(path: &Path) -> u8 {
    path.components().count().try_into().unwrap_or(u8::MAX)
}

/// Follows the links in as much of the path as exists.
fn resolve(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let through = |part: &Path| Some(part.canonicalize().ok()?.join(path.strip_prefix(part).ok()?));
    path.ancestors().find_map(through).map_or(path.clone(), |real| real.components().collect())
}

/// A `TMPDIR` that is empty or `/` would take in every folder.
fn temporary_folders(tmpdir: PathBuf) -> Vec<PathBuf> {
    [tmpdir, USUAL_STATE_FOLDER.into()].into_iter().filter(|it| it.parent().is_some()).collect()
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
            let usual = Mounts::of(&file, ClusterId(1));
            let mounts = Mounts { fstab, mounted, allowed_on_system_disk: Vec::new(), ..usual };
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
            let stamp = rand::random();
            self.mounts.lists.iter().for_each(|it| self.mounts.update(it, &stores, stamp).unwrap());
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

    #[test]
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
    fn a_containers_volume_may_show_a_new_disk_but_no_other_folder_of_the_host() {
        let machine = Machine::new();
        let (mounts, store) = (&machine.mounts, machine.root.join("a/chunks"));
        let show = |device: &str, folder: &str| {
            let volume = format!("2 1 {device} {folder} {}/a rw", machine.root.display());
            fs::write(&mounts.mounted, format!("1 0 0:9 / / rw\n{volume}\n")).unwrap();
            mounts.missing(&store, &mounts.known().unwrap()).is_none()
        };
        assert!(show("8:1", "/subvolumes/one"));
        mounts.update(&mounts.lists[2], std::slice::from_ref(&store), 0).unwrap();
        assert!(show("8:2", "/subvolumes/one") && show("8:2", "/"));
        assert!(!show("8:0", "/srv/disk") && !show("8:0", "/disk"));
    }

    #[test]
    fn an_old_store_beneath_the_mount_point_is_doubted_but_one_that_was_moved_there_is_not() {
        for has_sites in [true, false] {
            let machine = Machine::new();
            let (mounts, store) = (&machine.mounts, machine.root.join("a/chunks"));
            machine.run_on(&["a"]);
            if !has_sites {
                let point = machine.root.join("a").into_os_string();
                mounts.lists.iter().for_each(|list| fs::write(list, point.as_bytes()).unwrap());
            }
            let is_doubted = |mounted| {
                machine.mount(mounted);
                let site = mounts.site(&store).unwrap();
                mounts.site_that_hid(&store).is_some_and(|earlier| site.lacks_mount_of(&earlier))
            };
            fs::create_dir_all(store.join("journal")).unwrap();
            assert!(!is_doubted(&[]), "it was moved, with its list");
            fs::remove_file(&mounts.lists[0]).unwrap();
            assert!(is_doubted(&[]) && !is_doubted(&["a"]));
            fs::remove_dir(store.join("journal")).unwrap();
            assert!(!is_doubted(&[]), "the operator has made it");
        }
    }

    #[test]
    fn an_old_store_that_was_copied_from_the_disk_is_doubted() {
        let machine = Machine::new();
        let (mounts, store) = (&machine.mounts, machine.root.join("a/chunks"));
        machine.run_on(&["a"]);
        let copied = fs::read(&mounts.lists[0]).unwrap();
        machine.run_on(&["a"]);
        machine.mount(&[]);
        fs::write(&mounts.lists[0], copied).unwrap();
        fs::create_dir_all(store.join("journal")).unwrap();
        assert!(mounts.site_that_hid(&store).is_some(), "an old store is opened");
    }

    #[test]
    fn a_disk_that_nothing_has_a_record_of_is_waited_for() {
        let machine = Machine::new();
        let (mounts, store) = (&machine.mounts, machine.root.join("a/chunks"));
        for bare in [&[][..], &["=a"]] {
            machine.mount(bare);
            std::thread::scope(|scope| {
                let start = scope.spawn(|| mounts.wait_for(&store).unwrap());
                std::thread::sleep(2 * LOOK_EVERY);
                assert!(!start.is_finished(), "a store is founded beneath the mount point");
                machine.mount(&["a"]);
            });
        }
    }

    #[test]
    fn no_tmpdir_makes_the_whole_system_disk_temporary() {
        let machine = Machine::new();
        machine.mount(&[]);
        for tmpdir in ["", "/"] {
            let allowed_on_system_disk = temporary_folders(tmpdir.into());
            let mounts = Mounts { allowed_on_system_disk, ..machine.mounts.clone() };
            assert!(mounts.needs_a_disk("/srv/absent/chunks".as_ref()), "with {tmpdir:?}");
        }
    }

    #[test]
    fn the_system_disk_takes_a_store_that_exists_or_is_allowed_or_temporary() {
        let machine = Machine::new();
        let (mounts, store) = (&machine.mounts, machine.root.join("a/chunks"));
        let bound = format!("2 1 8:0 /elsewhere {}/a rw", machine.root.display());
        fs::write(&mounts.mounted, format!("1 0 8:0 / / rw\n{bound}\n")).unwrap();
        assert!(mounts.needs_a_disk(&store), "a bind mount passes for a disk");
        assert!(!mounts.clone().with_system_disk(true).needs_a_disk(&store));
        let file = ServerFile::new("cluster.toml".into(), ServerId(1), machine.root.join("a"));
        let usual = Mounts { mounted: mounts.mounted.clone(), ..Mounts::of(&file, ClusterId(1)) };
        assert!(!usual.needs_a_disk(&store) && usual.needs_a_disk("/srv/absent/chunks".as_ref()));
        fs::create_dir(&store).unwrap();
        assert!(!mounts.needs_a_disk(&store));
    }

    #[test]
    fn a_list_is_kept_although_a_stranger_has_taken_its_name() {
        let machine = Machine::new();
        let [first, second, shared] = &machine.mounts.lists[..] else { panic!("three lists") };
        // Like another user's file in a shared folder, this cannot be replaced.
        fs::create_dir(shared).unwrap();
        machine.mount(&["a"]);
        drop(machine.mounts.update(shared, &[machine.root.join("a/chunks")], 0));
        assert!(!first.exists() && !second.exists());
        assert_eq!(machine.awaited(&[], "a"), Some("a".into()), "the mount is forgotten");
        fs::remove_dir(shared).unwrap();
        assert_eq!(machine.awaited(&[], "a"), Some("a".into()));
        machine.run_on(&[]);
        assert_eq!(machine.awaited(&[], "a"), None);
        assert_eq!(fs::read_dir(machine.root.join("memory")).unwrap().count(), 1);
    }

    #[test]
    fn an_old_store_is_doubted_although_the_list_has_its_drafts_name() {
        // A stranger has taken the name, or the server was killed as it first wrote the list.
        for is_taken in [true, false] {
            let machine = Machine::new();
            let (mounts, store) = (&machine.mounts, machine.root.join("a/chunks"));
            let (list, mut draft) = (&mounts.lists[2], File::options());
            draft.write(true).create_new(true).mode(0o600);
            match is_taken {
                true => fs::create_dir(list).unwrap(),
                false => drop(draft.open(list.with_extension("0123456789abcdef")).unwrap()),
            }
            machine.run_on(&["a"]);
            machine.mount(&[]);
            fs::remove_file(&mounts.lists[0]).unwrap();
            fs::create_dir_all(store.join("journal")).unwrap();
            assert!(mounts.site_that_hid(&store).is_some(), "an old store is opened");
        }
    }

    #[test]
    fn drafts_of_starts_that_were_cut_short_neither_pile_up_nor_hide_the_list() {
        for is_taken in [false, true] {
            let machine = Machine::new();
            let [first, second, shared] = &machine.mounts.lists[..] else { panic!("three lists") };
            if is_taken {
                fs::create_dir(shared).unwrap();
            }
            machine.run_on(&["a"]);
            [first, second].iter().for_each(|list| fs::remove_file(list).unwrap());
            let mut draft = File::options();
            draft.write(true).create_new(true).mode(0o600);
            (0..200).for_each(|n| drop(draft.open(shared.with_extension(format!("{n:016x}")))));
            assert_eq!(machine.awaited(&[], "a"), Some("a".into()), "the mount is forgotten");
            machine.run_on(&["a"]);
            let files = fs::read_dir(machine.root.join("memory")).unwrap().count();
            assert_eq!(files, 1 + usize::from(is_taken));
        }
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
