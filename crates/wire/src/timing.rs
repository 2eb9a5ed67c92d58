//! The three tools with which every core waits for a peer.
//!
//! - [`Backoff`] spaces out repeated attempts.
//! - [`TimeoutEstimator`] learns how long an answer usually takes.
//! - [`FailureDetector`] says when a peer that owes an answer has been silent for too long.
//!
//! Their settings, and every fixed timeout of the protocol, are in [`timeouts`](crate::timeouts).

mod backoff;
mod detector;
mod estimator;

pub use backoff::{Backoff, BackoffPolicy};
pub use detector::FailureDetector;
pub use estimator::{TimeoutBounds, TimeoutEstimator};
