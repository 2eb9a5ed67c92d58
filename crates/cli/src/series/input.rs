//! Cutting the input of `series put` into frames.
//!
//! A frame keeps its bytes for ever. So the input is checked whole before its first frame is given,
//! unless it is a live pipe.

use std::fs::File;
use std::io::{ErrorKind, Read, Seek, Write};

use anyhow::{Context, Result};
use chunkcast_series::MAX_FRAME_BYTES;
use tempfile::SpooledTempFile;

use crate::exit::bad_input;
use crate::local_files::{FinishedFile, unreadable};
use crate::output;

/// A longer pipe is gathered in a file.
const MAX_HELD_BYTES: usize = 64 << 20;
const READ_BYTES: usize = 64 << 10;

pub struct Input {
    source: Source,
    /// With `None`, all of the input is one frame.
    frame_bytes: Option<usize>,
    /// Of the whole input, if that is known.
    size: Option<u64>,
    held: Vec<u8>,
    has_ended: bool,
}

enum Source {
    File(Box<FinishedFile>),
    Stream(Box<dyn Read>),
}

impl Input {
    pub fn new(file: File, frame_bytes: Option<u64>, is_live: bool) -> Result<Input> {
        let (size, source) = match file.metadata().map_err(unreadable)?.is_file() {
            true => {
                FinishedFile::check(file).map(|it| (Some(it.size()), Source::File(it.into())))?
            }
            false => (None, Source::Stream(Box::new(file))),
        };
        let frame_bytes = frame_bytes.filter(|&it| it > 0).map(|it| it as usize);
        let mut input = Input { source, frame_bytes, size, held: Vec::new(), has_ended: false };
        if size.is_none() && frame_bytes.is_some() && !is_live {
            input.gather()?;
        }
        input.check_size(input.size.unwrap_or(0))?;
        Ok(input)
    }

    fn gather(&mut self) -> Result<()> {
        let (mut gathered, mut size) = (SpooledTempFile::new(MAX_HELD_BYTES), 0);
        while !self.has_ended {
            self.read()?;
            let was_in_memory = !gathered.is_rolled();
            gathered.write_all(&self.held).context(
                "cannot gather the input in a temporary folder, so nothing is stored; set TMPDIR, or use --live",
            )?;
            if was_in_memory && gathered.is_rolled() {
                output::note(
                    "No frame is stored until the input ends. For a detector's stream, use --live.",
                );
            }
            size += self.held.len() as u64;
            self.held.clear();
        }
        gathered.rewind()?;
        (self.source, self.size, self.has_ended) =
            (Source::Stream(Box::new(gathered)), Some(size), false);
        Ok(())
    }

    /// How many frames there are, if that is known.
    pub fn count(&self) -> Option<u64> {
        self.frame_bytes.map_or(Some(1), |each| Some(self.size? / each as u64))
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
        let ready = self.held.len() / each * each;
        self.held[..ready].chunks_exact(each).try_for_each(put)?;
        self.held.drain(..ready);
        if self.has_ended {
            self.check_size(self.held.len() as u64)?;
        }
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

    fn read(&mut self) -> Result<()> {
        let before = self.held.len();
        match &mut self.source {
            Source::File(file) => self.held.extend_from_slice(&file.read_next()?),
            Source::Stream(pipe) => {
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
