//! What an operator's commands decide. This crate does no I/O: the command line asks and prints.

mod deciding;
pub mod recovery;
pub mod status;
mod words;

pub use deciding::{Deciding, gaps_among};
pub use words::{names, some_of};
