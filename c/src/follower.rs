//! `chunkcast_follower`.

use std::mem::MaybeUninit;
use std::time::Duration;

use chunkcast_client::{ChunkId, Cursor};
use chunkcast_wire::MAX_ID_BYTES;

use crate::boundary::{Failure, NOTHING_NEW, Status, Text, bad_input, given, guarded};
use crate::connection::{Connection, Handle, Link};

const OLDEST: u64 = u64::MAX - 1;
const NEWEST: u64 = u64::MAX;

type Follower = Handle<chunkcast_files::Follower>;

/// `chunkcast_commit`.
#[repr(C)]
struct Commit {
    cursor: u64,
    may_repeat: bool,
    id: [u8; MAX_ID_BYTES + 1],
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_follow(
    client: Option<&Connection>,
    prefix: Text,
    from: u64,
    follower: Option<&mut MaybeUninit<Box<Follower>>>,
) -> Status {
    guarded(|| {
        let (link, follower) = (Link::of(client)?, given(follower, "follower")?);
        let prefix = prefix.string("prefix")?;
        if !prefix.is_empty() {
            ChunkId::new(prefix).map_err(bad_input)?;
        }
        let from = match from {
            OLDEST => Cursor::Oldest,
            NEWEST => Cursor::Newest,
            cursor => Cursor::At(cursor),
        };
        let files = link.wait(link.files.follow(prefix, from))?;
        follower.write(Handle::new(link, files));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_follower_next(
    follower: Option<&mut Follower>,
    timeout_ms: i32,
    commit: Option<&mut MaybeUninit<Commit>>,
) -> Status {
    guarded(|| {
        let (Handle { value: files, link }, commit) =
            (Handle::usable(follower, "follower")?, given(commit, "commit")?);
        let timeout = timeout_ms.try_into().ok().map(Duration::from_millis);
        let Some(next) = link.wait(files.next(timeout))? else {
            return Err(Failure { status: NOTHING_NEW, words: c"there is no new commit".into() });
        };
        let (mut id, text) = ([0; MAX_ID_BYTES + 1], next.id.as_str().as_bytes());
        id[..text.len()].copy_from_slice(text);
        commit.write(Commit { cursor: next.cursor, may_repeat: files.may_repeat(), id });
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_follower_free(follower: Option<Box<Follower>>) {
    Handle::free(follower);
}
