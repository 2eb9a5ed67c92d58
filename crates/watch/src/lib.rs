//! What servers and `chunkcast status --listen` share to show themselves: HTTP, and metrics.

mod http;
mod sheet;

pub use http::{Response, serve};
pub use sheet::Sheet;
