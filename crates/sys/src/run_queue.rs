//! How busy the machine's processors are at this moment.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

pub struct RunQueue {
    loads: File,
    cores: usize,
}

impl RunQueue {
    pub fn open() -> io::Result<RunQueue> {
        // SAFETY: takes no pointers.
        let cores = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.max(1) as usize;
        Ok(RunQueue { loads: File::open("/proc/loadavg")?, cores })
    }

    /// The threads that run or wait to run on the whole machine, for each of its cores. This takes a
    /// few microseconds, where the processors' times take hundreds.
    pub fn threads_per_core(&self) -> Option<f64> {
        let mut line = [0; 128];
        let len = self.loads.read_at(&mut line, 0).ok()?;
        Some(runnable(str::from_utf8(&line[..len]).ok()?)? as f64 / self.cores as f64)
    }
}

/// The caller runs, so a sandbox that says 0 does not know.
fn runnable(line: &str) -> Option<usize> {
    line.split(' ').nth(3)?.split_once('/')?.0.parse().ok().filter(|&threads| threads > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_runnable_threads_are_read_from_the_line_of_loads() {
        let lines = ["3.89 5.59 8.53 40/1247 17986\n", "0.00 0.00 0.00 0/0 0\n", "1 2", ""];
        assert_eq!(lines.map(runnable), [Some(40), None, None, None]);
    }
}
