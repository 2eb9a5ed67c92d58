//! The allocator must not take huge pages away from the buffers of large chunks.

use std::fs::{self, File};
use std::process::{Command, Stdio};

fn may_have_huge_pages(process: &str) -> bool {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    status.lines().any(|line| line.split_whitespace().eq(["THP_enabled:", "1"]))
}

#[test]
fn the_program_may_have_huge_pages_wherever_its_parent_may() {
    let folder = tempfile::tempdir().unwrap();
    let pipe = folder.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut command = Command::new(env!("CARGO_BIN_EXE_chunkcast"));
    command.arg("check").arg(&pipe).stdout(Stdio::null()).stderr(Stdio::null());
    let mut child = command.spawn().unwrap();
    // This returns once the program has started and opened the other end.
    let writer = File::options().write(true).open(&pipe).unwrap();
    let is_allowed = may_have_huge_pages(&child.id().to_string());
    drop(writer);
    child.wait().unwrap();
    assert!(is_allowed || !may_have_huge_pages("self"));
}
