//! Congestion control: what each writer may send into this server.

mod controller;
mod rate;

pub use self::controller::{Controller, Sample, Usage};
pub use self::rate::RateController;
