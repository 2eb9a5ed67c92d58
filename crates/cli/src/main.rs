//! The `chunkcast` command.

fn main() {}
