//! Cutting the input of `series put` into frames.
//!
//! A frame keeps its bytes for ever. So a plain file is checked whole before its first frame is given,
//! and a pipe's first frames are held back for a moment, in case its end shows that they are none.

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::time::{Duration, Instant};

use anyhow::Result;
use chunkcast_series::MAX_FRAME_BYTES;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::exit::bad_input;
use crate::local_files::{FinishedFile, unreadable};

/// A pipe may bring a detector's live frames, which must not wait for its end.
const HOLD_FOR: Duration = Duration::from_secs(1);
const MAX_HELD_BYTES: usize = 64 << 20;
const READ_BYTES: usize = 64 << 10;

pub struct Input {
    source: Source,
    /// With `None`, all of the input is one frame.
    frame_bytes: Option<usize>,
    held: Vec<u8>,
    has_given: bool,
    has_ended: bool,
}

enum Source {
    File(Box<FinishedFile>),
    Pipe(File),
}

impl Input {
    pub fn new(file: File, frame_bytes: Option<u64>) -> Result<Input> {
        let source = match file.metadata().map_err(unreadable)?.is_file() {
            true => Source::File(Box::new(FinishedFile::check(file)?)),
            false => Source::Pipe(file),
        };
        let frame_bytes = frame_bytes.filter(|&it| it > 0).map(|it| it as usize);
        let input =
            Input { source, frame_bytes, held: Vec::new(), has_given: false, has_ended: false };
        if let Source::File(file) = &input.source {
            input.check_size(file.size())?;
        }
        Ok(input)
    }

    /// How many frames there are, unless it is a pipe.
    pub fn count(&self) -> Option<u64> {
        let Source::File(file) = &self.source else { return None };
        Some(self.frame_bytes.map_or(1, |each| file.size() / each as u64))
    }

    /// Calls `put` for each of the next few frames. Returns whether more may follow.
    pub fn give(&mut self, put: impl FnMut(&[u8]) -> Result<()>) -> Result<bool> {
        let Some(each) = self.frame_bytes else {
            while !self.has_ended && self.held.len() <= MAX_FRAME_BYTES {
                self.read()?;
            }
            return std::iter::once(&self.held[..]).try_for_each(put).map(|()| false);
        };
        self.read()?;
        let until = Instant::now() + HOLD_FOR;
        while !self.has_given
            && !self.has_ended
            && self.held.len() < MAX_HELD_BYTES
            && self.pipe_has_more(until)?
        {
            self.read()?;
        }
        let ending = if self.has_ended { self.check_size(self.held.len() as u64) } else { Ok(()) };
        if self.has_given || ending.is_ok() {
            let ready = self.held.len() / each * each;
            self.held[..ready].chunks_exact(each).try_for_each(put)?;
            self.held.drain(..ready);
            self.has_given |= ready > 0;
        }
        ending?;
        Ok(!self.has_ended)
    }

    fn check_size(&self, bytes: u64) -> Result<()> {
        match self.frame_bytes.map(|each| (each, bytes % each as u64)) {
            Some((each, rest @ 1..)) => Err(bad_input(format_args!(
                "the input ends with a frame that has {rest} bytes, but those of this series have {each}"
            ))),
            _ => Ok(()),
        }
    }

    fn pipe_has_more(&self, until: Instant) -> Result<bool> {
        let Source::Pipe(pipe) = &self.source else { return Ok(false) };
        let Some(left) = until.checked_duration_since(Instant::now()) else { return Ok(false) };
        let left = Timespec::try_from(left)?;
        let wait = || poll(&mut [PollFd::new(pipe, PollFlags::IN)], Some(&left));
        Ok(rustix::io::retry_on_intr(wait)? > 0)
    }

    fn read(&mut self) -> Result<()> {
        let before = self.held.len();
        match &mut self.source {
            Source::File(file) => self.held.extend_from_slice(&file.read_next()?),
            Source::Pipe(pipe) => {
                let mut buffer = [0; READ_BYTES];
                match pipe.read(&mut buffer) {
                    Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
                    count => self.held.extend_from_slice(&buffer[..count.map_err(unreadable)?]),
                }
            }
        }
        self.has_ended = self.held.len() == before;
        Ok(())
    }
}
