//! The relay: the switch model, run on real packets.

mod control;
mod file;

use std::{fmt, io};

pub use control::Controller;
pub use file::RelayFile;

fn context(error: io::Error, what: impl fmt::Display) -> io::Error {
    io::Error::new(error.kind(), format!("{what}: {error}"))
}
