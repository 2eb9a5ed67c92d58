//! From errors to the exit codes that scripts rely on.

use std::process::ExitCode;

use anyhow::Result;
use chunkcast_client::{ConnectError, Error, ErrorKind};
use chunkcast_console::BadInput;
pub use chunkcast_console::bad_input;
use chunkcast_net::{ClusterFileError, NetError, keys::KeyError};
use chunkcast_server::ServerError;
use chunkcast_store::OpenError;

use crate::output::{ReaderGone, note};

pub fn report(outcome: Result<()>) -> ExitCode {
    let Some(error) = outcome.err().filter(|error| !error.is::<ReaderGone>()) else {
        return ExitCode::SUCCESS;
    };
    // Some errors quote their cause and hand it on as well.
    let mut words = String::new();
    for cause in error.chain().map(|cause| cause.to_string()) {
        if !words.contains(&cause) {
            words += &format!(": {cause}");
        }
    }
    note(format_args!("chunkcast{words}"));
    (code(&error) as u8).into()
}

pub fn code(error: &anyhow::Error) -> ErrorKind {
    if let Some(error) = error.downcast_ref::<Error>() {
        return error.kind();
    }
    if let Some(error) = error.downcast_ref() {
        return of_server(error);
    }
    if let Some(error) = error.downcast_ref::<ConnectError>() {
        return error.kind();
    }
    if let Some(error) = error.downcast_ref::<chunkcast_series::Error>() {
        return error.kind();
    }
    if let Some(error) = error.downcast_ref::<chunkcast_tier::Error>() {
        return error.kind();
    }
    if let Some(error) = error.downcast_ref::<chunkcast_archive::Error>() {
        return chunkcast_tier::Error::from(error.clone()).kind();
    }
    let is_bad_input = error.is::<BadInput>()
        || error.is::<ClusterFileError>()
        || error.is::<KeyError>()
        || error.is::<chunkcast_wire::BadChunk>();
    #[cfg(feature = "lab")]
    let is_bad_input = is_bad_input || chunkcast_lab::is_bad_input(error);
    if is_bad_input { ErrorKind::BadInput } else { ErrorKind::Other }
}

/// A service manager restarts a server after 1 or 4, but not after 2, which only a person can put right.
fn of_server(error: &ServerError) -> ErrorKind {
    match error {
        // After a power cut, a machine may boot before it has its address, its name, its device or its disks.
        ServerError::Net(NetError::Interface(_))
        | ServerError::NotMounted { .. }
        | ServerError::UnknownHost(_) => ErrorKind::Unavailable,
        // This is one voter's word, which must not stop a server for good.
        ServerError::Unsupported(_) => ErrorKind::Unavailable,
        ServerError::Net(NetError::Bind { error, .. }) | ServerError::Metrics(_, error)
            if error.kind() == std::io::ErrorKind::AddrNotAvailable =>
        {
            ErrorKind::Unavailable
        }
        ServerError::Net(error) => ErrorKind::of_network(error),
        ServerError::Folder { error, .. } if error.kind() == std::io::ErrorKind::ResourceBusy => {
            ErrorKind::BadInput
        }
        ServerError::Folder { .. } | ServerError::Thread(_) | ServerError::Voter(_) => {
            ErrorKind::Other
        }
        ServerError::Store(OpenError::Io(_)) => ErrorKind::Other,
        _ => ErrorKind::BadInput,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_has_no_address_yet_is_started_again() {
        let addr = "192.0.2.1:7000".parse().unwrap();
        let unbound = |kind: std::io::ErrorKind| NetError::Bind { addr, error: kind.into() };
        for (error, expected) in [
            (unbound(std::io::ErrorKind::AddrNotAvailable), ErrorKind::Unavailable),
            (NetError::Interface("eth0".into()), ErrorKind::Unavailable),
            (unbound(std::io::ErrorKind::PermissionDenied), ErrorKind::BadInput),
        ] {
            assert_eq!(code(&ServerError::Net(error).into()), expected);
        }
    }
}
