//! Reading.

use std::mem::MaybeUninit;

use chunkcast_client::Bytes;

use crate::boundary::{Status, Text, check_buffer, given, guarded};
use crate::connection::{Connection, Link};

/// `chunkcast_bytes`.
#[derive(Default)]
#[repr(C)]
pub struct OwnedBytes {
    data: *const u8,
    size: usize,
    owner: Option<Box<Bytes>>,
}

// SAFETY: `data` points into `owner`, which any thread may hold.
unsafe impl Send for OwnedBytes {}

impl From<Bytes> for OwnedBytes {
    fn from(bytes: Bytes) -> OwnedBytes {
        OwnedBytes { data: bytes.as_ptr(), size: bytes.len(), owner: Some(Box::new(bytes)) }
    }
}

/// `chunkcast_info`.
#[repr(C)]
struct Info {
    size: u64,
    digest: [u8; 32],
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_get(
    client: Option<&Connection>,
    id: Text,
    bytes: Option<&mut MaybeUninit<OwnedBytes>>,
) -> Status {
    guarded(|| {
        let (link, result) = (Link::of(client)?, given(bytes, "bytes")?);
        result.write(link.wait(link.files.get(id.id()?))?.into());
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_bytes_free(bytes: Option<&mut OwnedBytes>) {
    guarded(|| {
        drop(bytes.map(std::mem::take));
        Ok(())
    });
}

#[unsafe(no_mangle)]
unsafe extern "C" fn chunkcast_get_range(
    client: Option<&Connection>,
    id: Text,
    offset: u64,
    buffer: *mut u8,
    length: usize,
    size: Option<&mut MaybeUninit<usize>>,
) -> Status {
    guarded(|| {
        let (link, size) = (Link::of(client)?, given(size, "size")?);
        check_buffer(buffer, length)?;
        let range = offset..offset.saturating_add(length as u64);
        let (mut reader, mut filled) = (link.wait(link.files.open_range(id.id()?, range))?, 0);
        while let Some(part) = link.wait(reader.next())?.filter(|part| !part.is_empty()) {
            assert!(part.len() <= length - filled);
            // SAFETY: the buffer has `length` bytes, and the part fits in what is left of them.
            unsafe { buffer.add(filled).copy_from_nonoverlapping(part.as_ptr(), part.len()) };
            filled += part.len();
        }
        size.write(filled);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_stat(
    client: Option<&Connection>,
    id: Text,
    info: Option<&mut MaybeUninit<Info>>,
) -> Status {
    guarded(|| {
        let (link, info) = (Link::of(client)?, given(info, "info")?);
        let file = link.wait(link.files.locate(id.id()?))?;
        info.write(Info { size: file.size, digest: file.digest.0 });
        Ok(())
    })
}
