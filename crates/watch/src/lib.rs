//! What servers and `chunkcast status --listen` share to show themselves: HTTP, and metrics.

mod crowding;
mod http;
mod sheet;

pub use crowding::most_crowded;
pub use http::{Response, serve};
pub use sheet::Sheet;
