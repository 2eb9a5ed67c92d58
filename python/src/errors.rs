//! From the client's errors to the exceptions in `chunkcast/_errors.py`.

use chunkcast_client::{ConnectError, Error, ErrorKind};
use chunkcast_net::NetError;
use chunkcast_series::Error as SeriesError;
use pyo3::prelude::*;

macro_rules! exceptions {
    ($($name:ident),*) => {
        $(pyo3::import_exception!(chunkcast._errors, $name);)*

        /// PyO3 would import each at its first use, and abort if the interpreter is ending by then.
        pub fn import_all(py: Python<'_>) {
            $(py.get_type::<$name>();)*
        }
    };
}
exceptions! {
    BadInput, BufferFull, Busy, Closed, Conflict, Denied, OverQuota,
    Malformed, NoMajority, NoSpace, NotFound, Retired, Sealed, Unavailable
}

pub fn of_call(error: Error) -> PyErr {
    let words = error.to_string();
    match error {
        Error::BadChunk(_) | Error::UnknownServer | Error::CursorInFuture { .. } => {
            BadInput::new_err(words)
        }
        Error::NotFound => NotFound::new_err(words),
        Error::Unavailable | Error::Waiting(_) | Error::KeyLapsed => Unavailable::new_err(words),
        Error::NoMajority | Error::AwaitingVoters | Error::RecoveryInMinority => {
            NoMajority::new_err(words)
        }
        Error::Busy | Error::TooManyClients => Busy::new_err(words),
        Error::NoSpace => NoSpace::new_err(words),
        Error::Conflict => Conflict::new_err(words),
        Error::Retired => Retired::new_err(words),
        Error::Sealed => Sealed::new_err(words),
        Error::OverQuota => OverQuota::new_err(words),
        Error::Denied => Denied::new_err(words),
        Error::Stopped => Closed::new_err(words),
    }
}

pub fn of_series(error: SeriesError) -> PyErr {
    let words = error.to_string();
    match error {
        SeriesError::Invalid(_) => BadInput::new_err(words),
        SeriesError::NotFound(_) => NotFound::new_err(words),
        SeriesError::Conflict(_) => Conflict::new_err(words),
        SeriesError::Malformed { .. } => Malformed::new_err(words),
        SeriesError::ArchiveFails => Unavailable::new_err(words),
        SeriesError::Cluster(error) => of_call(error),
    }
}

pub fn of_tier(error: chunkcast_tier::Error) -> PyErr {
    let words = error.to_string();
    match (error.kind(), error) {
        (_, chunkcast_tier::Error::Cluster(error)) => of_call(error),
        (ErrorKind::BadInput, _) => BadInput::new_err(words),
        (ErrorKind::Conflict, _) => Conflict::new_err(words),
        _ => Unavailable::new_err(words),
    }
}

pub fn of_connect(error: ConnectError) -> PyErr {
    let words = error.to_string();
    match error {
        ConnectError::Key(_) | ConnectError::Network(NetError::WrongCluster { .. }) => {
            Denied::new_err(words)
        }
        ConnectError::Network(NetError::NoRoute { .. }) => Unavailable::new_err(words),
        ConnectError::Network(NetError::Io(error)) | ConnectError::Thread(error) => error.into(),
        ConnectError::Network(_) => BadInput::new_err(words),
    }
}

pub fn bad_input(problem: impl std::fmt::Display) -> PyErr {
    BadInput::new_err(problem.to_string())
}
