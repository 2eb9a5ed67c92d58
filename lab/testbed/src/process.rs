//! Processes that one command starts and a later one finds again, through a file in their folder.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions};
use serde::{Deserialize, Serialize};

use crate::json_file;

/// Long enough for a killed process to get out of a slow fsync.
const KILL_PATIENCE: Duration = Duration::from_secs(60);
const PAUSE_PATIENCE: Duration = Duration::from_secs(2);
const FREEZE_PATIENCE: Duration = Duration::from_secs(30);
const TAIL_LINES: usize = 12;
const TAIL_BYTES: u64 = 8192;

/// Whether a process outlives the command that starts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lifetime {
    Detached,
    /// The kernel kills it when that command ends, however it ends.
    Tied,
}

/// Called first by every process that the testbed starts, with its parent's ID if it is tied.
pub fn settle(tied_to: Option<u32>) -> Result<()> {
    let Some(parent) = tied_to else {
        rustix::process::setsid().context("cannot leave the terminal")?;
        return Ok(());
    };
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(std::os::unix::process::parent_id() == parent, "the command that started this is gone");
    Ok(())
}

/// Starts `command` from a thread that never ends: the kernel ties a child to the *thread* that
/// started it.
fn spawn(command: Command) -> io::Result<Child> {
    type Order = (Command, mpsc::Sender<io::Result<Child>>);
    static NURSERY: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
        let (orders, inbox) = mpsc::channel::<Order>();
        std::thread::spawn(move || {
            for (mut command, reply) in inbox {
                let _ = reply.send(command.spawn());
            }
        });
        orders
    });
    let (reply, outcome) = mpsc::channel();
    NURSERY.send((command, reply)).map_err(io::Error::other)?;
    outcome.recv().map_err(io::Error::other)?
}

/// A process ID alone may since have gone to a stranger. With the boot and the start time it cannot.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Identity {
    pid: u32,
    boot: String,
    started_ticks: u64,
}

impl Identity {
    fn of(pid: u32) -> Option<Identity> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let stat = Stat::read(format!("/proc/{pid}/stat"))?;
        Some(Identity { pid, boot, started_ticks: stat.started_ticks })
    }
}

/// The fields of `/proc/PID/stat` that we use.
struct Stat {
    state: char,
    cpu_ticks: u64,
    started_ticks: u64,
}

impl Stat {
    fn read(path: impl AsRef<Path>) -> Option<Stat> {
        let text = fs::read_to_string(path).ok()?;
        // The name comes second and may hold anything. proc(5) numbers the next field 3.
        let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
        let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
        Some(Stat {
            state: fields.first()?.chars().next()?,
            cpu_ticks: number(14)? + number(15)?,
            started_ticks: number(22)?,
        })
    }
}

/// What a process has used since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu: Duration,
    pub peak_rss_bytes: u64,
    pub rss_bytes: u64,
    /// The part of that which is mapped files on tmpfs.
    pub tmpfs_bytes: u64,
}

/// The folder of one process, with its log and, until it is stopped on purpose, its identity.
#[derive(Clone, Debug)]
pub struct Slot {
    pub dir: PathBuf,
}

impl Slot {
    pub fn log(&self) -> PathBuf {
        self.dir.join("log")
    }

    fn identity_file(&self) -> PathBuf {
        self.dir.join("process.json")
    }

    pub fn start(&self, mut command: Command, lifetime: Lifetime) -> Result<Process> {
        fs::create_dir_all(&self.dir)?;
        let log = File::options().create(true).append(true).open(self.log())?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        if lifetime == Lifetime::Tied {
            // Ctrl-C then reaches the parent alone, which cleans up in order.
            command.process_group(0);
        }
        let pid = spawn(command).context("cannot start a process")?.id();
        let process = Process::open(pid).context("cannot watch a process; Linux 5.4 is needed")?;
        let identity = Identity::of(pid).context("cannot read /proc")?;
        json_file::save(&self.identity_file(), &identity)?;
        Ok(process)
    }

    fn recorded(&self) -> Option<Process> {
        let identity: Identity = json_file::load(&self.identity_file()).ok()?;
        // Opened before it is compared, so that the handle is to the process that passed.
        let process = Process::open(identity.pid)?;
        (Identity::of(identity.pid)? == identity).then_some(process)
    }

    pub fn running(&self) -> Option<Process> {
        self.recorded().filter(|process| !process.ends_within(Duration::ZERO))
    }

    /// How the process ended, if it did so without being asked. It is told only once.
    fn take_exit(&self) -> Option<Exit> {
        if !self.identity_file().exists() || self.running().is_some() {
            return None;
        }
        let exit = self.recorded().map_or(Exit::Unknown, |process| process.reap());
        fs::remove_file(self.identity_file()).ok().map(|()| exit)
    }

    /// The same in words, with the end of the log.
    pub fn take_casualty(&self) -> Option<String> {
        let exit = self.take_exit()?;
        let last_words = self.first_panic().unwrap_or_else(|| self.log_tail());
        Some(format!("{} {exit} unasked. From its log:{last_words}", self.name()))
    }

    /// The first panic in the log. A thread may have had it, and the process lived on.
    pub fn first_panic(&self) -> Option<String> {
        let lines = BufReader::new(File::open(self.log()).ok()?).lines().map_while(Result::ok);
        let panic = lines.skip_while(|line| !line.contains("panicked at")).take(TAIL_LINES);
        let panic: String = panic.map(|line| format!("\n    {line}")).collect();
        (!panic.is_empty()).then_some(panic)
    }

    pub fn name(&self) -> String {
        self.dir.file_name().unwrap_or_default().to_string_lossy().replace('-', ":")
    }

    /// The end of the log, indented for an error message.
    fn log_tail(&self) -> String {
        let mut bytes = Vec::new();
        if let Ok(mut log) = File::open(self.log()) {
            let _ = log.seek(SeekFrom::End(-(TAIL_BYTES as i64)));
            let _ = log.take(TAIL_BYTES).read_to_end(&mut bytes);
        }
        let text = String::from_utf8_lossy(&bytes);
        let skipped = text.lines().count().saturating_sub(TAIL_LINES);
        text.lines().skip(skipped).map(|line| format!("\n    {line}")).collect()
    }
}

/// Ends the processes of `slots` all at once: by SIGTERM, and by SIGKILL once `grace` has passed.
pub fn stop(slots: &[Slot], grace: Duration) -> Result<()> {
    let processes: Vec<Process> = slots.iter().filter_map(Slot::recorded).collect();
    if !grace.is_zero() {
        for process in &processes {
            process.signal(Signal::TERM);
            process.signal(Signal::CONT);
        }
        let deadline = Instant::now() + grace;
        for process in &processes {
            process.ends_within(deadline.saturating_duration_since(Instant::now()));
        }
    }
    processes.iter().for_each(|process| process.signal(Signal::KILL));
    for process in &processes {
        ensure!(process.ends_within(KILL_PATIENCE), "process {} outlives SIGKILL", process.pid);
        process.reap();
    }
    for slot in slots {
        let _ = fs::remove_file(slot.identity_file());
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Exit {
    Code(i32),
    Signal(i32),
    /// Only its parent can learn how a process ended.
    Unknown,
}

impl std::fmt::Display for Exit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Exit::Code(code) => write!(f, "exited with code {code}"),
            Exit::Signal(signal) => write!(f, "was ended by signal {signal}"),
            Exit::Unknown => write!(f, "ended"),
        }
    }
}

/// A handle that names one process for good, so a signal can never reach another.
#[derive(Debug)]
pub struct Process {
    pub pid: u32,
    handle: OwnedFd,
}

impl Process {
    pub(crate) fn open(pid: u32) -> Option<Process> {
        let handle = rustix::process::pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty());
        Some(Process { pid, handle: handle.ok()? })
    }

    /// Does nothing to a process that has ended.
    pub fn signal(&self, signal: Signal) {
        let _ = rustix::process::pidfd_send_signal(&self.handle, signal);
    }

    /// Whether its last thread ends within `patience`. By then its locks and ports are free.
    pub fn ends_within(&self, patience: Duration) -> bool {
        let timeout = Timespec::try_from(patience).ok();
        let mut fds = [PollFd::new(&self.handle, PollFlags::IN)];
        rustix::io::retry_on_intr(|| rustix::event::poll(&mut fds, timeout.as_ref())) == Ok(1)
    }

    fn reap(&self) -> Exit {
        let id = WaitId::PidFd(std::os::fd::AsFd::as_fd(&self.handle));
        let status = rustix::process::waitid(id, WaitIdOptions::EXITED | WaitIdOptions::NOHANG);
        let Ok(Some(status)) = status else { return Exit::Unknown };
        let code = status.exit_status().map(Exit::Code);
        code.or(status.terminating_signal().map(Exit::Signal)).unwrap_or(Exit::Unknown)
    }

    pub fn is_paused(&self) -> bool {
        Stat::read(format!("/proc/{}/stat", self.pid)).is_some_and(|stat| stat.state == 'T')
    }

    /// A stop signal takes effect only once the main thread gets a core. Until then the others go on
    /// answering. The wait is bounded, since that thread may be stuck in a hung disk.
    pub fn await_pause(&self) {
        let deadline = Instant::now() + PAUSE_PATIENCE;
        while !self.is_paused() && Instant::now() < deadline {
            if self.ends_within(Duration::from_micros(200)) {
                return;
            }
        }
    }

    /// Pauses the process and waits until no thread of it is still in the middle of a write.
    pub fn freeze(&self) -> Result<()> {
        self.signal(Signal::STOP);
        let deadline = Instant::now() + FREEZE_PATIENCE;
        while Instant::now() < deadline {
            let Ok(threads) = fs::read_dir(format!("/proc/{}/task", self.pid)) else {
                return Ok(());
            };
            let mut stats = threads.flatten().filter_map(|at| Stat::read(at.path().join("stat")));
            if stats.all(|stat| matches!(stat.state, 'T' | 'Z' | 'X')) {
                return Ok(());
            }
            std::thread::sleep(Duration::from_micros(200));
        }
        self.signal(Signal::CONT);
        bail!("process {} does not pause", self.pid)
    }

    pub fn usage(&self) -> Option<Usage> {
        let ticks = Stat::read(format!("/proc/{}/stat", self.pid))?.cpu_ticks;
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).ok()?;
        let kib = |name| {
            let line = status.lines().find_map(|line| line.strip_prefix(name))?;
            line.split_whitespace().next()?.parse::<u64>().ok()
        };
        let seconds = ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
        Some(Usage {
            cpu: Duration::from_secs_f64(seconds),
            peak_rss_bytes: kib("VmHWM:")? << 10,
            rss_bytes: kib("VmRSS:")? << 10,
            tmpfs_bytes: kib("RssShmem:").unwrap_or(0) << 10,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shell(script: &str) -> (tempfile::TempDir, Slot, Process) {
        let dir = tempfile::tempdir().unwrap();
        let slot = Slot { dir: dir.path().into() };
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        let process = slot.start(command, Lifetime::Tied).unwrap();
        (dir, slot, process)
    }

    #[test]
    fn a_process_that_is_stopped_on_purpose_is_no_casualty_even_if_paused() {
        let (_dir, slot, process) = shell("exec sleep 600");
        process.freeze().unwrap();
        assert!(slot.running().unwrap().is_paused());
        stop(std::slice::from_ref(&slot), Duration::from_secs(60)).unwrap();
        assert!(slot.running().is_none());
        assert_eq!(slot.take_exit(), None);
    }

    #[test]
    fn an_unasked_exit_is_told_once_with_its_last_words() {
        let (_dir, slot, process) = shell("echo farewell; exit 7");
        assert!(process.ends_within(Duration::from_secs(60)));
        assert_eq!(slot.take_exit(), Some(Exit::Code(7)));
        assert_eq!(slot.take_exit(), None);
        assert!(slot.log_tail().contains("farewell"));
    }

    #[test]
    fn a_reused_id_is_not_mistaken_for_ours() {
        let dir = tempfile::tempdir().unwrap();
        let slot = Slot { dir: dir.path().into() };
        let mut identity = Identity::of(std::process::id()).unwrap();
        identity.started_ticks -= 1;
        json_file::save(&slot.identity_file(), &identity).unwrap();
        assert!(slot.running().is_none());
        // Were it mistaken, this would kill the test.
        stop(&[slot], Duration::ZERO).unwrap();
    }
}
