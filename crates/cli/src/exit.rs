//! From errors to the exit codes that scripts rely on.

use std::process::ExitCode;

use anyhow::Result;
use chunkcast_client::{ConnectError, Error};
use chunkcast_console::BadInput;
pub use chunkcast_console::bad_input;
use chunkcast_net::{ClusterFileError, NetError, keys::KeyError};
use chunkcast_server::ServerError;
use chunkcast_store::OpenError;

use crate::output::{ReaderGone, note};

const OTHER: u8 = 1;
const BAD_INPUT: u8 = 2;
const NOT_FOUND: u8 = 3;
const UNAVAILABLE: u8 = 4;
const NO_MAJORITY: u8 = 5;
const BUSY: u8 = 6;
const CONFLICT: u8 = 7;
const RETIRED: u8 = 8;
const DENIED: u8 = 9;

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
    code(&error).into()
}

fn code(error: &anyhow::Error) -> u8 {
    if let Some(error) = error.downcast_ref() {
        return of_call(error);
    }
    if let Some(error) = error.downcast_ref() {
        return of_server(error);
    }
    match error.downcast_ref() {
        Some(ConnectError::Key(_)) => return DENIED,
        Some(ConnectError::Network(NetError::WrongCluster { .. })) => return DENIED,
        Some(ConnectError::Network(error)) => return of_network(error),
        _ => {}
    }
    let is_bad_input = error.is::<BadInput>()
        || error.is::<ClusterFileError>()
        || error.is::<KeyError>()
        || error.is::<chunkcast_wire::BadChunk>();
    #[cfg(feature = "lab")]
    let is_bad_input = is_bad_input || chunkcast_lab::is_bad_input(error);
    if is_bad_input { BAD_INPUT } else { OTHER }
}

fn of_call(error: &Error) -> u8 {
    match error {
        Error::BadChunk(_) | Error::UnknownServer | Error::CursorInFuture { .. } => BAD_INPUT,
        Error::NotFound => NOT_FOUND,
        Error::Unavailable | Error::Waiting(_) => UNAVAILABLE,
        Error::NoMajority | Error::AwaitingVoters | Error::RecoveryInMinority => NO_MAJORITY,
        Error::Busy | Error::NoSpace => BUSY,
        Error::Conflict => CONFLICT,
        Error::Denied => DENIED,
        Error::Retired => RETIRED,
        Error::Stopped => OTHER,
    }
}

/// A service manager restarts a server after 1 or 4, but not after 2, which only a person can put right.
fn of_server(error: &ServerError) -> u8 {
    match error {
        // After a power cut, a machine may boot before it has its address, its device or its disks.
        ServerError::Net(NetError::Interface(_)) | ServerError::NotMounted { .. } => UNAVAILABLE,
        ServerError::Net(NetError::Bind { error, .. }) | ServerError::Metrics(_, error)
            if error.kind() == std::io::ErrorKind::AddrNotAvailable =>
        {
            UNAVAILABLE
        }
        ServerError::Net(error) => of_network(error),
        ServerError::Folder { error, .. } if error.kind() == std::io::ErrorKind::ResourceBusy => {
            BAD_INPUT
        }
        ServerError::Folder { .. } | ServerError::Thread(_) | ServerError::Voter(_) => OTHER,
        ServerError::Store(OpenError::Io(_)) => OTHER,
        _ => BAD_INPUT,
    }
}

fn of_network(error: &NetError) -> u8 {
    match error {
        NetError::NoRoute { .. } => UNAVAILABLE,
        NetError::Io(_) => OTHER,
        _ => BAD_INPUT,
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
            (unbound(std::io::ErrorKind::AddrNotAvailable), UNAVAILABLE),
            (NetError::Interface("eth0".into()), UNAVAILABLE),
            (unbound(std::io::ErrorKind::PermissionDenied), BAD_INPUT),
        ] {
            assert_eq!(code(&ServerError::Net(error).into()), expected);
        }
    }
}
