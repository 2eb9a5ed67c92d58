//! Network namespaces. Each belongs to a thread, and to the threads and sockets that it makes.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsFd;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::thread::{LinkNameSpaceType, UnshareFlags};

const NEEDS_ROOT: &str = "the multicast fabric makes and enters network namespaces, which needs \
                          root; use sudo, or --fabric relay";

/// Moves this thread into a new, empty namespace, which lasts at least as long as the handle.
#[allow(unsafe_code)]
pub fn create() -> Result<File> {
    // SAFETY: only unsharing the table of file descriptors can invalidate other threads' handles.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNET) }.context(NEEDS_ROOT)?;
    // IPv6 would chatter on every port, and disturb the counters. A kernel may lack it.
    let _ = std::fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
    Ok(File::open("/proc/thread-self/ns/net")?)
}

/// Says why this process cannot make namespaces, if it cannot.
pub fn check_allowed() -> Result<()> {
    aside(|| create().and_then(|_| ip("link set lo up")))
}

/// Moves this thread into the namespace at `path`.
pub fn enter(path: &Path) -> Result<()> {
    let handle = File::open(path).context(NEEDS_ROOT)?;
    rustix::thread::move_into_link_name_space(handle.as_fd(), Some(LinkNameSpaceType::Network))
        .context(NEEDS_ROOT)
}

/// Runs `work` inside the namespace at `path`, and leaves the caller where it is.
pub fn within<T: Send>(path: &Path, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    aside(|| enter(path).and_then(|()| work()))
}

/// Runs `work` on a thread of its own, which it may move to another namespace.
pub fn aside<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let outcome = std::thread::scope(|scope| scope.spawn(work).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Runs commands of `ip`, one a line, in this thread's namespace.
pub fn ip(script: &str) -> Result<()> {
    let mut child = Command::new("ip")
        .args(["-batch", "-"])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .context("cannot run `ip`; install iproute2, or use --fabric relay")?;
    // It stops reading at its first error, which says more than a broken pipe would.
    let _ = child.stdin.take().map(|mut stdin| writeln!(stdin, "{script}"));
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "ip: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
