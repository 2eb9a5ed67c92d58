//! chunkcast's answers, in S3's words.

use chunkcast_client::{ChunkId, Error};
use chunkcast_wire::BadChunk;
use http::StatusCode;
use s3s::{HttpError, HttpResponse, S3Error, S3ErrorCode, S3Result};

/// Only a majority's word is a 404: tools take that as proof, and Zarr would fill in zeros.
pub fn to_s3(error: Error) -> S3Error {
    let code = match error {
        Error::NotFound => S3ErrorCode::NoSuchKey,
        Error::Conflict => S3ErrorCode::PreconditionFailed,
        Error::Busy | Error::TooManyClients | Error::NoSpace => S3ErrorCode::SlowDown,
        Error::Unavailable
        | Error::Waiting(_)
        | Error::KeyLapsed
        | Error::NoMajority
        | Error::AwaitingVoters
        | Error::RecoveryInMinority => S3ErrorCode::ServiceUnavailable,
        Error::Denied => S3ErrorCode::AccessDenied,
        Error::Retired => S3ErrorCode::Custom("Retired".into()),
        Error::Sealed => S3ErrorCode::Custom("Sealed".into()),
        Error::OverQuota => S3ErrorCode::Custom("QuotaExceeded".into()),
        Error::BadChunk(BadChunk::TooLarge) => S3ErrorCode::EntityTooLarge,
        Error::BadChunk(BadChunk::LongId(_)) => S3ErrorCode::KeyTooLongError,
        Error::BadChunk(_) => S3ErrorCode::InvalidArgument,
        _ => S3ErrorCode::InternalError,
    };
    let mut answer = S3Error::with_message(code, error.to_string());
    match error {
        Error::Retired => answer.set_status_code(StatusCode::GONE),
        // Tools retry a 409.
        Error::Sealed | Error::OverQuota => answer.set_status_code(StatusCode::FORBIDDEN),
        _ => {}
    }
    answer
}

pub fn id_of(bucket: &str, key: &str) -> S3Result<ChunkId> {
    let id = ChunkId::new(&format!("{bucket}/{key}"));
    id.and_then(|id| chunkcast_files::check_name(&id).map(|()| id)).map_err(|bad| to_s3(bad.into()))
}

/// For a request that asks for something which ignoring would betray.
pub fn refuse_if(asked: bool, what: &str) -> S3Result<()> {
    let refusal = || S3Error::with_message(S3ErrorCode::NotImplemented, format!("no {what} here"));
    if asked { Err(refusal()) } else { Ok(()) }
}

/// For a request that `s3s` never sees.
pub fn refuse(error: S3Error) -> Result<HttpResponse, HttpError> {
    error.to_http_response().map_err(|error| HttpError::new(Box::new(error)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_not_found_is_a_404() {
        let status = |error| to_s3(error).status_code().unwrap().as_u16();
        let errors = [
            Error::NotFound,
            Error::Unavailable,
            Error::NoMajority,
            Error::Retired,
            Error::Conflict,
        ];
        assert_eq!(errors.map(status), [404, 503, 503, 410, 412]);
        assert_eq!(to_s3(Error::Busy).code(), &S3ErrorCode::SlowDown);
    }
}
