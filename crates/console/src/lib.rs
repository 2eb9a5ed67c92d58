//! What the product's commands and the laboratory's share: options, output and the log.

pub mod connection;
pub mod log;
pub mod node;
pub mod output;

pub use connection::TransportKind;

/// The request itself is wrong, so trying it again cannot help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

pub fn bad_input(problem: impl std::fmt::Display) -> anyhow::Error {
    BadInput(problem.to_string()).into()
}

/// Waits for one call of a client.
pub fn block_on<T>(call: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().build();
    runtime.expect("a runtime with no drivers asks nothing of the system").block_on(call)
}
