//! One storage server: [`ServerCore`] is its protocol, and [`run`] is the process around it.

mod core;
mod process;

pub use self::core::{JobDone, ServerConfig, ServerCore, ServerEffect, founding_of};
pub use self::process::{CHUNKS_FOLDER, ServerError, ServerFile, VOTER_FOLDER, init, run};
