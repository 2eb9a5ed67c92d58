//! A Raft log that tolerates old disks.
