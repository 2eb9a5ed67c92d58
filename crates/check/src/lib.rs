//! Checks a recorded history against the promises.

mod history;
mod names;

pub use history::*;
pub use names::*;
