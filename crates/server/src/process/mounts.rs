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

mod list;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use chunkcast_store::Pulse;
use chunkcast_sys::Draft;
use chunkcast_sys::mount_table::{resolve, rows};
use chunkcast_wire::{ClusterId, Digest, Site};

use self::list::{drafts, own_file, parse_site, read_list, site_in, site_text, stamped};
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

fn depth(path: &Path) -> u8 {
    path.components().count().try_into().unwrap_or(u8::MAX)
}

/// A `TMPDIR` that is empty or `/` would take in every folder.
fn temporary_folders(tmpdir: PathBuf) -> Vec<PathBuf> {
    [tmpdir, USUAL_STATE_FOLDER.into()].into_iter().filter(|it| it.parent().is_some()).collect()
}
