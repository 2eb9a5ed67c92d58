//! What an operator's commands decide. This crate does no I/O: the command line asks and prints.

pub mod status;
mod words;

pub use words::{names, some_of};
