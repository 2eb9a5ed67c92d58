//! The voter's [`BootNote`], as a small file in memory that every process can reach.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use chunkcast_voter::{BLANK_NOTE, BootNote, NOTED_COUNTS_BYTES, NoteBytes, SEAT_FILE};
use chunkcast_wire::{ClusterId, ServerId};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW};

use super::mounts::needs_no_other_disk_than;
use super::private_file::read_private;

const PREFIX: &str = "chunkcast-voter-";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// An empty file beside the seat, which is made anew with each note.
const TOKEN_FILE: &str = "noted";
/// The voter's counts end with the file's first page, so writing them needs no more memory.
const COUNTS_AT: usize = 4096 - NOTED_COUNTS_BYTES;

/// The note's bytes, then a line that says what they hold for: this boot of the kernel, and this very
/// `seat` file as it now is. Then that file's path, a zero, the [identities](identity) of the folders
/// above it on its file system, a zero, the [`lasting_subject`], and after some zeros the voter's counts.
///
/// The file is locked while its voter runs.
#[derive(Debug)]
pub struct NoteFile(File);

/// Where one server of one cluster keeps its note. There is one, whichever folder it runs on.
#[derive(Clone)]
pub struct NotePlace {
    folder: PathBuf,
    /// Names go on with a random part, so that another user cannot take them first.
    prefix: String,
    generation: Option<u64>,
}

impl NotePlace {
    pub fn new(folder: PathBuf, cluster: ClusterId, server: ServerId) -> NotePlace {
        NotePlace { folder, prefix: format!("{PREFIX}{cluster}-{}-", server.0), generation: None }
    }

    /// A snapshot brings the note back, but in another of the hypervisor's generations.
    pub fn in_generation(self, generation: Option<u64>) -> NotePlace {
        NotePlace { generation, ..self }
    }

    /// The note of the voter in `voter_folder`, which is blank unless it was written for that.
    pub fn open(&self, voter_folder: &Path) -> io::Result<NoteFile> {
        let seat = voter_folder.canonicalize()?.join(SEAT_FILE);
        let wanted = unless_short(subject(&seat, self.generation))?.filter(|it| fits(it));
        let wanted_lasting = unless_short(lasting_subject(&seat, self.generation))?;
        // Another server's disk may hang.
        let may_look_at = needs_no_other_disk_than(&seat);
        let mut found = None;
        for (path, file, bytes) in self.notes()? {
            let is_free = || !matches!(file.try_lock(), Err(TryLockError::WouldBlock));
            let subject = bytes.get(BLANK_NOTE.len()..).unwrap_or_default();
            let mut parts = subject.split(|byte| *byte == 0);
            let [subject, folders, lasting] = [(); 3].map(|()| parts.next().unwrap_or_default());
            let holds =
                Some(subject) == wanted.as_deref() || Some(lasting) == wanted_lasting.as_deref();
            let is_gone = |seat: &Path| may_look_at(seat) && is_deleted(seat, folders);
            if !self.owns(&path) {
                // No note outlasts its folder for long, although nothing runs when that is deleted.
                // Trying a lock would make its owner, if that is just starting, take it for in use.
                if seat_named_in(subject).is_some_and(is_gone) && is_free() {
                    drop(fs::remove_file(path));
                }
            } else if found.is_none() && holds && is_free() {
                found = Some(NoteFile(file));
            } else {
                drop(fs::remove_file(path));
            }
        }
        found.map_or_else(|| self.create(&seat), Ok)
    }

    fn create(&self, seat: &Path) -> io::Result<NoteFile> {
        // A note that cannot be seen from here, such as another user's, will miss what is promised
        // from now on. This changes its subject, and so voids it. The date itself means nothing.
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let times = Timestamps { last_access: now, last_modification: now };
        rustix::fs::utimensat(CWD, seat, &times, AtFlags::empty())?;
        let subject = Some(subject(seat, self.generation)?).filter(|it| fits(it));
        let subject = subject.ok_or(io::ErrorKind::InvalidFilename)?;
        let lasting = renew_token(seat).and_then(|()| lasting_subject(seat, self.generation));
        let parts = [subject, folders_above(seat)?.into(), lasting.unwrap_or_default()];
        let mut bytes = [&BLANK_NOTE[..], &parts.join(&0)].concat();
        bytes.truncate(COUNTS_AT);
        let path = self.folder.join(format!("{}{:016x}", self.prefix, rand::random::<u64>()));
        let file =
            File::options().read(true).write(true).create_new(true).mode(0o600).open(&path)?;
        let written = file.lock().and_then(|()| file.write_all_at(&bytes, 0));
        written.inspect_err(|_| drop(fs::remove_file(path)))?;
        Ok(NoteFile(file))
    }

    pub fn erase(&self) {
        let own = self.notes().into_iter().flatten().filter(|(path, ..)| self.owns(path));
        own.for_each(|(path, ..)| drop(fs::remove_file(path)));
    }

    fn owns(&self, path: &Path) -> bool {
        path.file_name().is_some_and(|name| name.as_bytes().starts_with(self.prefix.as_bytes()))
    }

    /// The notes of any cluster that only this user can have written, with what they say.
    fn notes(&self) -> io::Result<Vec<(PathBuf, File, Vec<u8>)>> {
        let entries = unless_short(fs::read_dir(&self.folder))?.into_iter().flatten().flatten();
        let mut notes = Vec::new();
        for entry in entries.filter(|it| it.file_name().as_bytes().starts_with(PREFIX.as_bytes())) {
            let note = unless_short(read_private(&entry.path()))?;
            notes.extend(note.map(|(file, bytes)| (entry.path(), file, bytes)));
        }
        Ok(notes)
    }
}

/// Only a shortage is an error: it must not pass for the absence of a note.
fn unless_short<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if chunkcast_disk::is_shortage(&error) => Err(error),
        result => Ok(result.ok()),
    }
}

/// A file that is copied, restored or founded anew has another inode or another time of change.
fn subject(seat: &Path, generation: Option<u64>) -> io::Result<Vec<u8>> {
    let about = fs::metadata(seat)?;
    let line =
        format!("{} {} {}.{}\n", boot(generation)?, about.ino(), about.ctime(), about.ctime_nsec());
    Ok([line.as_bytes(), seat.as_os_str().as_bytes()].concat())
}

/// The same without the time of change, which `chown` and `chmod` move. A backup can bring a time of
/// modification back, but not the birth of a token that a later note has replaced.
fn lasting_subject(seat: &Path, generation: Option<u64>) -> io::Result<Vec<u8>> {
    let mut line = boot(generation)?;
    for path in [seat, &seat.with_file_name(TOKEN_FILE)] {
        let about = fs::metadata(path)?;
        let born = about.created()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        line += &format!(" {} {born} {}.{}", about.ino(), about.mtime(), about.mtime_nsec());
    }
    Ok([line.as_bytes(), b"\n", seat.as_os_str().as_bytes()].concat())
}

fn renew_token(seat: &Path) -> io::Result<()> {
    let path = seat.with_file_name(TOKEN_FILE);
    drop(fs::remove_file(&path));
    File::options().write(true).create_new(true).mode(0o600).open(path).map(drop)
}

fn boot(generation: Option<u64>) -> io::Result<String> {
    let boot = fs::read_to_string(BOOT_ID)?;
    Ok(generation.map_or(boot.trim().into(), |it| format!("{}/{it}", boot.trim())))
}

/// A line that tells a folder from those that have its path in other mount namespaces.
fn identity(folder: &fs::Metadata) -> String {
    format!("{} {}\n", folder.dev(), folder.ino())
}

fn folders_above(seat: &Path) -> io::Result<String> {
    let device = fs::metadata(seat)?.dev();
    let folders = seat.ancestors().skip(1).map_while(|it| fs::metadata(it).ok());
    Ok(folders.take_while(|it| it.dev() == device).map(|it| identity(&it)).collect())
}

/// Whether the path ends in one of the very `folders` that it once led through. Otherwise the seat may
/// only be out of sight, as from another container or while its disk is not mounted.
fn is_deleted(seat: &Path, folders: &[u8]) -> bool {
    let last = seat.ancestors().find(|it| !matches!(it.try_exists(), Ok(false)));
    last.and_then(|it| fs::metadata(it).ok()).is_some_and(|last| {
        folders.split_inclusive(|byte| *byte == b'\n').any(|it| it == identity(&last).as_bytes())
    })
}

fn fits(subject: &[u8]) -> bool {
    BLANK_NOTE.len() + subject.len() < COUNTS_AT
}

fn seat_named_in(subject: &[u8]) -> Option<&Path> {
    let path = subject.splitn(2, |byte| *byte == b'\n').nth(1)?;
    Some(std::ffi::OsStr::from_bytes(path).as_ref())
}

impl BootNote for NoteFile {
    fn read(&self) -> NoteBytes {
        let mut note = BLANK_NOTE;
        self.0.read_exact_at(&mut note, 0).map_or(BLANK_NOTE, |()| note)
    }

    fn write(&self, note: NoteBytes) -> io::Result<()> {
        self.0.write_all_at(&note, 0)
    }

    fn read_counts(&self) -> Vec<u8> {
        let mut counts = vec![0; NOTED_COUNTS_BYTES];
        let read = self.0.read_at(&mut counts, COUNTS_AT as u64).unwrap_or(0);
        counts.truncate(read);
        counts
    }

    fn write_counts(&self, counts: &[u8]) -> io::Result<()> {
        self.0.write_all_at(counts, COUNTS_AT as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tempfile::TempDir;

    use super::*;

    const SAID: NoteBytes = [7; _];

    fn place(notes: &TempDir, server: u16) -> NotePlace {
        NotePlace::new(notes.path().into(), ClusterId(1), ServerId(server))
    }

    /// A folder for notes, and a voter's folder for which one has been written.
    fn noted() -> (TempDir, TempDir) {
        let (notes, voter) = (TempDir::new().unwrap(), voter_folder());
        place(&notes, 1).open(voter.path()).unwrap().write(SAID).unwrap();
        (notes, voter)
    }

    fn voter_folder() -> TempDir {
        let voter = TempDir::new().unwrap();
        fs::write(voter.path().join(SEAT_FILE), "seat").unwrap();
        voter
    }

    fn says(notes: &TempDir, voter: &TempDir) -> NoteBytes {
        place(notes, 1).open(voter.path()).unwrap().read()
    }

    fn paths(notes: &TempDir) -> Vec<PathBuf> {
        fs::read_dir(notes).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    /// Some file systems date changes only to the kernel's tick.
    fn await_a_tick() {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }

    #[test]
    fn a_note_outlasts_its_process() {
        let (notes, voter) = noted();
        assert_eq!([says(&notes, &voter), says(&notes, &voter)], [SAID; 2]);
        assert_eq!(paths(&notes).len(), 1);
    }

    #[test]
    fn counts_outlast_the_process_and_leave_the_rest_as_it_was() {
        let (notes, voter) = noted();
        let open = || place(&notes, 1).open(voter.path()).unwrap();
        assert!(open().read_counts().is_empty());
        open().write_counts(&[b'\n'; NOTED_COUNTS_BYTES]).unwrap();
        assert_eq!(open().read_counts(), [b'\n'; NOTED_COUNTS_BYTES]);
        assert_eq!(says(&notes, &voter), SAID);
        drop(voter);
        place(&notes, 2).open(voter_folder().path()).unwrap();
        assert_eq!(paths(&notes).len(), 1);
    }

    #[test]
    fn a_note_says_nothing_of_a_restored_folder() {
        let (notes, voter) = noted();
        await_a_tick();
        fs::write(voter.path().join(SEAT_FILE), "seat").unwrap();
        assert_eq!(says(&notes, &voter), BLANK_NOTE);
    }

    #[test]
    fn a_note_outlasts_a_change_of_mode_where_files_have_births() {
        let (notes, voter) = noted();
        await_a_tick();
        for path in paths(&voter) {
            fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
        }
        let has_births = voter.path().metadata().unwrap().created().is_ok();
        assert_eq!(says(&notes, &voter), if has_births { SAID } else { BLANK_NOTE });
    }

    #[test]
    fn a_backup_that_is_written_over_the_folder_revives_no_note() {
        let (notes, voter) = noted();
        let times = paths(&voter).into_iter().map(|it| (it.metadata().unwrap().modified(), it));
        let backup = Vec::from_iter(times);
        await_a_tick();
        place(&TempDir::new().unwrap(), 1).open(voter.path()).unwrap();
        for (time, path) in backup {
            File::open(path).unwrap().set_modified(time.unwrap()).unwrap();
        }
        assert_eq!(says(&notes, &voter), BLANK_NOTE);
    }

    #[test]
    fn a_note_says_nothing_of_a_clone_nor_of_the_original_once_the_clone_has_run() {
        let (notes, voter) = noted();
        assert_eq!([says(&notes, &voter_folder()), says(&notes, &voter)], [BLANK_NOTE; 2]);
    }

    #[test]
    fn a_run_that_cannot_see_the_note_voids_it() {
        let (notes, voter) = noted();
        await_a_tick();
        let nowhere = NotePlace::new(notes.path().join("absent"), ClusterId(1), ServerId(1));
        assert!(nowhere.open(voter.path()).is_err());
        assert_eq!(says(&notes, &voter), BLANK_NOTE);
    }

    #[test]
    fn a_note_of_another_boot_says_nothing() {
        let (notes, voter) = noted();
        let file = File::options().write(true).open(&paths(&notes)[0]).unwrap();
        let (bytes, boot) = (fs::read(&paths(&notes)[0]).unwrap(), boot(None).unwrap());
        for at in (0..bytes.len()).filter(|&at| bytes[at..].starts_with(boot.as_bytes())) {
            file.write_all_at(b"x", at as u64).unwrap();
        }
        assert_eq!(says(&notes, &voter), BLANK_NOTE);
    }

    #[test]
    fn a_note_of_another_generation_says_nothing() {
        let (notes, voter) = noted();
        let open = |it| place(&notes, 1).in_generation(Some(it)).open(voter.path()).unwrap();
        open(1).write(SAID).unwrap();
        assert_eq!([1, 2].map(|generation| open(generation).read()), [SAID, BLANK_NOTE]);
    }

    #[test]
    fn a_note_that_another_user_may_have_written_says_nothing_and_blocks_nothing() {
        let tricks: [fn(&Path) -> io::Result<()>; 3] = [
            |path| fs::set_permissions(path, fs::Permissions::from_mode(0o666)),
            |path| {
                let target = path.with_file_name("target");
                fs::rename(path, &target).and_then(|()| std::os::unix::fs::symlink(target, path))
            },
            // Only root may do this.
            |path| std::os::unix::fs::chown(path, Some(65_533), None),
        ];
        for trick in tricks {
            let (notes, voter) = noted();
            if trick(&paths(&notes)[0]).is_ok() {
                assert_eq!(says(&notes, &voter), BLANK_NOTE);
                place(&notes, 1).open(voter.path()).unwrap().write(SAID).unwrap();
                assert_eq!(says(&notes, &voter), SAID);
            }
        }
    }

    #[test]
    fn notes_go_with_their_seats_and_their_folders() {
        let (notes, voter) = noted();
        let other = voter_folder();
        place(&notes, 2).open(other.path()).unwrap();
        assert_eq!(paths(&notes).len(), 2);
        drop(voter);
        place(&notes, 2).open(other.path()).unwrap();
        assert_eq!(paths(&notes).len(), 1);
        place(&notes, 2).erase();
        assert_eq!(paths(&notes).len(), 0);
    }

    /// To another container, the same path leads into another folder.
    #[test]
    fn a_note_stays_while_its_folder_is_only_out_of_sight() {
        let (notes, voter) = noted();
        let elsewhere = TempDir::new().unwrap();
        fs::rename(&voter, &elsewhere).unwrap();
        fs::create_dir(&voter).unwrap();
        place(&notes, 2).open(voter_folder().path()).unwrap();
        fs::rename(&elsewhere, &voter).unwrap();
        assert_eq!(says(&notes, &voter), SAID);
    }
}
