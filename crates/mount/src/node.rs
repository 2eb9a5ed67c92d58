//! What an inode stands for.

use std::time::Instant;

use chunkcast_client::CommitTime;
use chunkcast_files::FileInfo;

use crate::error::Error;
use crate::inodes::{Identity, identity, identity_of_file};
use crate::views::Version;

/// Some programs never open an empty file, and would copy an unreadable one as that.
const UNREADABLE_BYTES: u64 = 1;

pub enum Node {
    /// With the start of its IDs, and its last commit when that was last asked.
    Folder {
        prefix: String,
        time: Option<CommitTime>,
    },
    /// A name that the cluster has not decided yet. The kernel takes it for this folder, so that a path
    /// can go on to a file that is in reach. Any other use of it waits for the decision.
    Undecided {
        prefix: String,
    },
    File {
        file: FileInfo,
        asked_at: Instant,
    },
    Frames(Version),
    Master {
        of: Version,
        identity: Identity,
        size: u64,
    },
    /// A file of what may be a series. It passes `stat`, and `open` gives the error.
    Unreadable {
        id: String,
        error: Error,
    },
}

pub fn identity_of_folder(prefix: &str) -> Identity {
    identity("folder", prefix, &[])
}

pub fn identity_of_unreadable(id: &str) -> Identity {
    identity("unreadable", id, &[])
}

impl Node {
    pub fn folder(prefix: String) -> Node {
        Node::Folder { prefix, time: None }
    }

    /// If the kernel takes it for a folder.
    pub fn prefix(&self) -> Option<&str> {
        match self {
            Node::Folder { prefix, .. } | Node::Undecided { prefix } => Some(prefix),
            _ => None,
        }
    }

    pub fn identity(&self) -> Identity {
        match self {
            Node::Folder { prefix, .. } | Node::Undecided { prefix } => identity_of_folder(prefix),
            Node::File { file, .. } => identity_of_file(file),
            Node::Frames(Version { identity, .. }) | Node::Master { identity, .. } => *identity,
            Node::Unreadable { id, .. } => identity_of_unreadable(id),
        }
    }

    /// Its ID or its run, for messages.
    pub fn name(&self) -> &str {
        match self {
            Node::Folder { prefix, .. } | Node::Undecided { prefix } => prefix,
            Node::File { file, .. } => file.id().as_str(),
            Node::Frames(version) | Node::Master { of: version, .. } => version.run.prefix(),
            Node::Unreadable { id, .. } => id,
        }
    }

    pub fn size(&self) -> u64 {
        match self {
            Node::Folder { .. } | Node::Undecided { .. } => 0,
            Node::File { file: FileInfo { size, .. }, .. }
            | Node::Frames(Version { size, .. })
            | Node::Master { size, .. } => *size,
            Node::Unreadable { .. } => UNREADABLE_BYTES,
        }
    }

    pub fn time(&self) -> Option<CommitTime> {
        match self {
            Node::Folder { time, .. } => *time,
            Node::File { file, .. } => file.record.committed_at,
            Node::Frames(version) | Node::Master { of: version, .. } => version.time,
            Node::Undecided { .. } | Node::Unreadable { .. } => None,
        }
    }

    /// The version that it is of, if that may be followed by another at any time.
    pub fn growing(&self) -> Option<&Version> {
        match self {
            Node::Frames(it) | Node::Master { of: it, .. } if !it.is_whole => Some(it),
            _ => None,
        }
    }
}
