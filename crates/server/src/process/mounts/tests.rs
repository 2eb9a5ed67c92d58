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
        fs::write(table, format!("# {}root / ext4\nswap none swap\n{lines}", line(&"a"))).unwrap();
    }

    /// A name that begins with `=` is bound onto itself.
    fn mount(&self, names: &[&str]) {
        let root = self.root.display();
        let line = |(disk, name): (u8, &&str)| match name.strip_prefix('=') {
            Some(name) => format!("2 1 8:0 {root}/{name} {root}/{name} rw - ext4 root rw\n"),
            None => format!("2 1 8:{disk} / {root}/{name} rw - xfs disk rw\n"),
        };
        let lines = String::from_iter((1..).zip(names).map(line));
        fs::write(&self.mounts.mounted, format!("1 0 8:0 / / rw - ext4 root rw\n{lines}")).unwrap();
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
