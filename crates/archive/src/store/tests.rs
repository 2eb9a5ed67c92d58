use std::fs;
use std::sync::RwLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::threads::THREADS_PER_FOLDER;
use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

fn layout() -> Layout {
    Layout::of(&"run".parse().unwrap())
}

async fn prepared(root: &std::path::Path) -> Store {
    let store = Store::open(Place::Folder(root.into()), PATIENCE).unwrap();
    store.prepare().await.unwrap();
    store
}

#[test]
fn the_names_of_new_folders_around_an_archive_are_synced_too() {
    let old = tempfile::tempdir().unwrap();
    let folder = Arc::new(Folder::new(old.path().join("all/of/these")));
    folder.prepare().unwrap();
    folder.clone().create("run").unwrap().commit("run/0", false).unwrap();
    folder.read("run/0", 0..0, Source::Medium, &drop).unwrap();
    assert!(folder.unsynced().contains(old.path()));
}

#[test]
fn a_folder_that_hangs_takes_few_threads_however_often_it_is_opened() {
    static GATE: RwLock<()> = RwLock::new(());
    static BLOCKED: AtomicUsize = AtomicUsize::new(0);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime =
        builder.max_blocking_threads(THREADS_PER_FOLDER + 1).enable_all().build().unwrap();
    let (sound, _shut) = (tempfile::tempdir().unwrap(), GATE.write());
    runtime.block_on(async {
        for _ in 0..600 {
            let (folder, patience) = (Arc::new(Folder::new("/hung".into())), Duration::ZERO);
            let hang = folder.run(|_| Ok((BLOCKED.fetch_add(1, Relaxed), GATE.read()).0));
            Patience::new(patience).wait_for(hang).await.unwrap_err();
        }
        assert!(BLOCKED.load(Relaxed) <= THREADS_PER_FOLDER);
        prepared(sound.path()).await;
    });
}

#[tokio::test]
async fn the_medium_gives_the_same_bytes_for_any_range() {
    let root = tempfile::tempdir().unwrap();
    let (store, whole) =
        (prepared(root.path()).await, Vec::from_iter((0..200_001).map(|n| (n % 251) as u8)));
    fs::write(root.path().join("file"), &whole).unwrap();
    for range in [0..0, 0..1, 7..65_536, 65_535..131_073, 199_999..300_000, 300_000..300_001] {
        let (read, _) = store.read("file", range.clone(), Source::Medium).await.unwrap();
        let [start, end] = [range.start, range.end].map(|it| whole.len().min(it as usize));
        assert!(read == whole[start..end], "{range:?}");
    }
}

#[tokio::test]
async fn only_the_drafts_of_dead_archivers_are_removed() {
    let root = tempfile::tempdir().unwrap();
    let store = prepared(root.path()).await;
    let live = store.create(&layout(), "run/0", 0, false).await.unwrap();
    let dead = root.path().join(layout().folder()).join("draft-dead");
    fs::write(&dead, "half").unwrap();
    store.remove_drafts(layout()).await;
    assert!(!dead.exists());
    live.commit().await.unwrap();
}

#[tokio::test]
async fn a_folder_whose_file_system_has_gone_takes_no_object() {
    let root = tempfile::tempdir().unwrap();
    let store = prepared(root.path()).await;
    fs::remove_dir(root.path().join(crate::layout::OWN_FOLDER)).unwrap();
    assert!(store.create(&layout(), "run/0", 0, false).await.is_err());
    assert_eq!(fs::read_dir(&root).unwrap().count(), 0);
}

#[test]
fn a_mount_that_fstab_lists_is_missed() {
    let root = tempfile::tempdir().unwrap();
    let (point, fstab) =
        (root.path().canonicalize().unwrap().join("tape"), root.path().join("fstab"));
    fs::write(&fstab, format!("proc /proc proc\nhost:/raw {} nfs\n", point.display())).unwrap();
    assert_eq!(folder::missing_mount("/proc/self".as_ref(), &fstab), None);
    assert_eq!(folder::missing_mount(&point.join("raw"), &fstab), Some(point));
}
