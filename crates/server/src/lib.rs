//! One storage server: [`ServerCore`] is its protocol, and [`run`] is the process around it.

mod core;

pub use self::core::{JobDone, ServerConfig, ServerCore, ServerEffect};
