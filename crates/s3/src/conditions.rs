//! The conditions of a read, as in RFC 9110.

use std::time::{Duration, SystemTime};

use chunkcast_files::FileInfo;
use http::header::{ETAG, IF_MATCH, IF_NONE_MATCH, IF_RANGE};
use http::{HeaderMap, HeaderName, HeaderValue};
use s3s::dto::{Timestamp, TimestampFormat};
use s3s::{S3Result, s3_error};

pub struct Conditions<'a> {
    /// `s3s` takes a list of ETags for one, so they are read from here.
    pub headers: &'a HeaderMap,
    pub if_modified_since: Option<Timestamp>,
    pub if_unmodified_since: Option<Timestamp>,
}

impl Conditions<'_> {
    /// A condition on the ETag overrides its twin on the date.
    pub fn check(&self, file: &FileInfo) -> S3Result<()> {
        let is_as_old_as = |date: &Option<Timestamp>| Some(&modified(file)? <= date.as_ref()?);
        if self.names(IF_MATCH, file).or_else(|| is_as_old_as(&self.if_unmodified_since))
            == Some(false)
        {
            // s3fs knows a changed object by the word `pre-conditions`, which Amazon uses.
            return Err(s3_error!(
                PreconditionFailed,
                "the object does not meet the pre-conditions"
            ));
        }
        if self.names(IF_NONE_MATCH, file).or_else(|| is_as_old_as(&self.if_modified_since))
            == Some(true)
        {
            let mut unchanged = s3_error!(NotModified, "Not Modified");
            let e_tag = HeaderValue::try_from(format!("\"{}\"", file.digest));
            unchanged.set_headers(HeaderMap::from_iter([(ETAG, e_tag.expect("it is all ASCII"))]));
            return Err(unchanged);
        }
        Ok(())
    }

    /// If not, the client has the start of another object, and must get this one whole.
    pub fn allow_range(&self, file: &FileInfo) -> bool {
        let Some(value) = self.headers.get(IF_RANGE) else { return true };
        let text = value.to_str().unwrap_or_default();
        match Timestamp::parse(TimestampFormat::HttpDate, text) {
            Ok(date) => Some(date) == modified(file),
            Err(_) => text.trim_matches('"') == file.digest.to_string(),
        }
    }

    /// Whether the header, if it is there, lists the file's ETag.
    fn names(&self, header: HeaderName, file: &FileInfo) -> Option<bool> {
        let (list, digest) =
            (self.headers.get(header)?.to_str().unwrap_or_default(), file.digest.to_string());
        let is_own = |tag: &str| tag.trim().trim_start_matches("W/").trim_matches('"') == digest;
        Some(list == "*" || list.split(',').any(is_own))
    }
}

/// Dates in headers have whole seconds. With no time on record, a date proves nothing.
fn modified(file: &FileInfo) -> Option<Timestamp> {
    let seconds = Duration::from_secs(file.record.committed_at?.millis() / 1000);
    Some(Timestamp::from(SystemTime::UNIX_EPOCH + seconds))
}
