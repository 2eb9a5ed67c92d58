//! Saving a file on this machine, whole or not at all. `get` and the Python package share this.
//!
//! These calls block, so they take the bytes from a function and not from a [`Reader`](crate::Reader).

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Read, Seek, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use chunkcast_client::Bytes;
use chunkcast_wire::MAX_CHUNK_BYTES;
use rustix::fs::{Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use tempfile::SpooledTempFile;

const POUR_BYTES: usize = 1 << 20;
const ACL: &str = "system.posix_acl_access";
/// Linux's limit for any extended attribute.
const MAX_ACL_BYTES: usize = 64 << 10;

/// Where the bytes of a file come from.
pub trait Source {
    type Error;

    /// The next bytes, or `None` at the end.
    fn next(&mut self) -> Result<Option<Bytes>, Self::Error>;

    /// Called before each wait for a pipe, and after a signal. An error ends the saving.
    fn check_signals(&mut self) -> Result<(), Self::Error> {
        Ok(())
    }
}

#[derive(Debug)]
pub enum SaveError<E> {
    Source(E),
    /// Of the temporary file in which a stream's bytes are gathered.
    Gathering(io::Error),
    Output(io::Error),
}

/// Writes all of `source` to `path` and syncs it, or leaves `path` alone. A plain file is replaced,
/// as by [`replace`]. A device, a pipe or a descriptor's file is written in place, as by [`pour`].
pub fn save<S: Source>(source: &mut S, path: &Path) -> Result<(), SaveError<S::Error>> {
    let target = match target_of(path) {
        Err(error) if error.kind() == ErrorKind::NotSeekable => return save_in_place(source, path),
        target => target.map_err(SaveError::Output)?,
    };
    // The draft of a file that may be private is private until it is finished.
    let mode = if target.exists() { 0o600 } else { 0o666 };
    let mut draft = chunkcast_sys::Draft::unnamed(&target, mode).map_err(SaveError::Output)?;
    while let Some(bytes) = source.next().map_err(SaveError::Source)? {
        write_behind(draft.file(), &bytes).map_err(SaveError::Output)?;
    }
    inherit_access(&target, draft.file()).and_then(|()| draft.commit()).map_err(SaveError::Output)
}

/// Has the disk write while more bytes are fetched, and not only in the sync at the end.
fn write_behind(file: &mut File, bytes: &[u8]) -> io::Result<()> {
    let start = file.stream_position()?;
    file.write_all(bytes)?;
    chunkcast_sys::start_writeback(file, start);
    Ok(())
}

fn save_in_place<S: Source>(source: &mut S, path: &Path) -> Result<(), SaveError<S::Error>> {
    let output = continued_output(path).map_err(SaveError::Output)?;
    let replaces = output.is_none();
    let mut file = output.map_or_else(|| patiently(source, || open(path, OFlags::empty())), Ok)?;
    pour(source, &mut file)?;
    let mut finish = || {
        if !file.metadata()?.is_file() {
            return Ok(());
        }
        if replaces {
            let length = file.stream_position()?;
            file.set_len(length)?;
        }
        file.sync_all()
    };
    finish().map_err(SaveError::Output)
}

/// `File::open` would go on waiting for a pipe's reader after a signal.
fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::WRONLY | OFlags::CLOEXEC | OFlags::NOCTTY;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// Where to go on, if `path` names the descriptor of a plain file that collects output, as after `>>`
/// or around a shell's loop. One that its holder can read back is a scratch file, and is replaced.
fn continued_output(path: &Path) -> io::Result<Option<File>> {
    let (true, Resolved::Descriptor(link)) = (fs::metadata(path)?.is_file(), resolve(path)?) else {
        return Ok(None);
    };
    let Some(number) = link.file_name().and_then(|it| it.to_str()?.parse().ok()) else {
        return Ok(None);
    };
    let descriptors = folder_of(&link).canonicalize()?;
    let info = fs::read_to_string(descriptors.with_file_name(format!("fdinfo/{number}")))?;
    let flags =
        info.lines().find_map(|it| u32::from_str_radix(it.strip_prefix("flags:")?.trim(), 8).ok());
    let flags = OFlags::from_bits_retain(flags.ok_or(ErrorKind::InvalidData)?);
    if !flags.intersects(OFlags::APPEND | OFlags::WRONLY) && !matches!(number, 1 | 2) {
        return Ok(None);
    }
    match descriptors.starts_with(fs::canonicalize("/proc/self")?) {
        true => chunkcast_sys::duplicate(number).map(Some),
        // Another process's position cannot be shared.
        false => open(path, OFlags::APPEND).map(Some),
    }
}

/// What has gone into a pipe cannot be taken back, so the bytes are gathered first: under `TMPDIR`,
/// if they are more than a chunk. The stream then gets the whole verified file or nothing.
pub fn pour<S: Source>(source: &mut S, stream: &mut impl Write) -> Result<(), SaveError<S::Error>> {
    let mut gathered = SpooledTempFile::new(MAX_CHUNK_BYTES);
    let first = source.next().map_err(SaveError::Source)?.unwrap_or_default();
    while let Some(bytes) = source.next().map_err(SaveError::Source)? {
        gathered.write_all(&bytes).map_err(SaveError::Gathering)?;
    }
    gathered.rewind().map_err(SaveError::Gathering)?;
    let (mut rest, mut buffer) = (&first[..], vec![0; POUR_BYTES]);
    loop {
        while !rest.is_empty() {
            match patiently(source, || stream.write(rest))? {
                0 => return Err(SaveError::Output(ErrorKind::WriteZero.into())),
                count => rest = &rest[count..],
            }
        }
        match gathered.read(&mut buffer).map_err(SaveError::Gathering)? {
            0 => return stream.flush().map_err(SaveError::Output),
            count => rest = &buffer[..count],
        }
    }
}

fn patiently<S: Source, T>(
    source: &mut S,
    mut call: impl FnMut() -> io::Result<T>,
) -> Result<T, SaveError<S::Error>> {
    loop {
        source.check_signals().map_err(SaveError::Source)?;
        match call() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            outcome => return outcome.map_err(SaveError::Output),
        }
    }
}

/// The plain file that `path` names, through any links, which need not exist yet. The error
/// is `ESPIPE` for what can be written but not replaced.
pub fn target_of(path: &Path) -> io::Result<PathBuf> {
    match fs::metadata(path) {
        Ok(old) if old.is_dir() => return Err(Errno::ISDIR.into()),
        Ok(old) if !old.is_file() => return Err(Errno::SPIPE.into()),
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    match resolve(path)? {
        Resolved::Path(target) => Ok(target),
        // Whoever holds that descriptor would never see a replacement.
        Resolved::Descriptor(_) => Err(Errno::SPIPE.into()),
    }
}

/// Where the links at a path end.
enum Resolved {
    Path(PathBuf),
    /// A link under `/proc`, as `/dev/stdout` leads to.
    Descriptor(PathBuf),
}

/// `fs::metadata` must have ruled out a loop of links.
fn resolve(path: &Path) -> io::Result<Resolved> {
    let mut target = std::path::absolute(path)?;
    while let Ok(next) = fs::read_link(&target) {
        if rustix::fs::statfs(folder_of(&target))?.f_type == rustix::fs::PROC_SUPER_MAGIC {
            return Ok(Resolved::Descriptor(target));
        }
        target = folder_of(&target).join(next);
    }
    Ok(Resolved::Path(target))
}

/// Syncs `draft` and moves it to `target`, which is from [`target_of`]. If a file was there, the
/// new one is open to the same people, or to fewer where that cannot be arranged.
pub fn replace(target: &Path, draft: &Path) -> io::Result<()> {
    let file = File::open(draft)?;
    inherit_access(target, &file)?;
    // Durably, since the run may be retired next.
    chunkcast_sys::rename_durably(&file, draft, target)
}

/// Like [`replace`], but it fails with `AlreadyExists` if any file has that name by now.
pub fn publish_new(target: &Path, draft: &Path) -> io::Result<()> {
    File::open(draft)?.sync_all()?;
    if let Err(refused) = tempfile::TempPath::try_from_path(draft)?.persist_noclobber(target) {
        // Some mounts have neither such a rename nor hard links. There an empty file takes the name.
        File::create_new(target)?;
        refused.path.persist(target).inspect_err(|_| drop(fs::remove_file(target)))?;
    }
    File::open(target.parent().unwrap_or(target))?.sync_all()
}

fn inherit_access(target: &Path, draft: &File) -> io::Result<()> {
    match fs::metadata(target) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        old => copy_access(target, &old?, draft),
    }
}

fn copy_access(old_path: &Path, old: &Metadata, file: &File) -> io::Result<()> {
    // Only a group's members may choose that group.
    let has_group =
        fchown(file, None, Some(old.gid())).is_ok() || file.metadata()?.gid() == old.gid();
    let mut acl = vec![0; MAX_ACL_BYTES];
    let copied = match rustix::fs::getxattr(old_path, ACL, &mut acl[..]) {
        Ok(size) => rustix::fs::fsetxattr(file, ACL, &acl[..size], XattrFlags::empty()),
        // The draft may have one from its folder.
        Err(Errno::NODATA) => rustix::fs::fremovexattr(file, ACL),
        Err(error) => Err(error),
    };
    let mut mode = old.mode() & 0o777;
    if !has_group || !matches!(copied, Ok(()) | Err(Errno::NODATA | Errno::NOTSUP)) {
        // The group's bits would now be for other people, so they give no more than everyone has.
        mode &= 0o707 | (mode & 0o7) << 3;
    }
    // A file system with one mode for all files may refuse to set any.
    if file.metadata()?.mode() & 0o777 != mode {
        file.set_permissions(Permissions::from_mode(mode))?;
    }
    // Only root may give a file away.
    let _ = fchown(file, Some(old.uid()), None);
    Ok(())
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::symlink;

    use super::*;

    /// Gives these pieces. An empty one is an error.
    struct Pieces(std::slice::Iter<'static, &'static str>);

    impl Source for Pieces {
        type Error = ();

        fn next(&mut self) -> Result<Option<Bytes>, ()> {
            self.0
                .next()
                .map(|it| if it.is_empty() { Err(()) } else { Ok((*it).into()) })
                .transpose()
        }
    }

    #[test]
    fn a_file_is_made_and_replaced_whole_through_its_link_and_no_draft_is_left() {
        let dir = tempfile::tempdir().unwrap();
        let (file, link) = (dir.path().join("file"), dir.path().join("link"));
        symlink("file", &link).unwrap();
        save(&mut Pieces(["a longer old content"].iter()), &link).unwrap();
        save(&mut Pieces(["n", "ew"].iter()), &link).unwrap();
        save(&mut Pieces(["half", ""].iter()), &link).unwrap_err();
        assert_eq!(fs::read(&file).unwrap(), b"new");
        assert!(link.is_symlink());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
    }

    #[test]
    fn a_file_that_is_named_by_its_descriptor_gets_the_bytes_there() {
        let dir = tempfile::tempdir().unwrap();
        let named = File::create_new(dir.path().join("named")).unwrap();
        for mut file in [named, tempfile::tempfile_in(&dir).unwrap()] {
            let path = PathBuf::from(format!("/dev/fd/{}", file.as_raw_fd()));
            save(&mut Pieces(["a longer old content"].iter()), &path).unwrap();
            save(&mut Pieces(["n", "ew"].iter()), &path).unwrap();
            save(&mut Pieces(["half", ""].iter()), &path).unwrap_err();
            assert_eq!(io::read_to_string(&mut file).unwrap(), "new");
        }
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_process_that_is_killed_while_it_saves_leaves_no_file() {
        struct Looking<'a>(&'a Path);
        impl Source for Looking<'_> {
            type Error = ();

            fn next(&mut self) -> Result<Option<Bytes>, ()> {
                assert_eq!(fs::read_dir(self.0).unwrap().count(), 0);
                Ok(None)
            }
        }
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        save(&mut Looking(dir.path()), &dir.path().join("file")).unwrap();
    }

    #[test]
    fn a_stream_gets_all_or_nothing() {
        let mut stream = Vec::new();
        pour(&mut Pieces(["a", "b", ""].iter()), &mut stream).unwrap_err();
        pour(&mut Pieces(["c", "d", "e"].iter()), &mut stream).unwrap();
        assert_eq!(stream, b"cde");
    }
}
