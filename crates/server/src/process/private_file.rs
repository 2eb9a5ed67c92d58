//! Reading the server's own files from folders where any user may write.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;

const MAX_BYTES: u64 = 8 << 10;

/// A small file that only this user can have written, and what it says.
pub fn read_private(path: &Path) -> io::Result<(File, Vec<u8>)> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    let file = File::options().read(true).write(true).custom_flags(flags).open(path)?;
    let (about, me) = (file.metadata()?, rustix::process::geteuid().as_raw());
    if !about.is_file() || about.uid() != me || about.mode() & 0o077 != 0 || about.nlink() != 1 {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let mut bytes = Vec::new();
    (&file).take(MAX_BYTES).read_to_end(&mut bytes)?;
    Ok((file, bytes))
}
