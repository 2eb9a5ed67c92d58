//! The limits on a signature's life and reach that `s3s` does not enforce.
//!
//! It checks the age of a Version 4 request, but not of a Version 2 request, which anyone who had
//! seen it could repeat for ever. And it lets a presigned URL or form last for decades. It also
//! passes on what a signature leaves out.

use std::time::{Duration, SystemTime};

use http::{HeaderMap, HeaderValue, Uri};
use s3s::dto::{Timestamp, TimestampFormat};
use s3s::post_policy::PostPolicy;
use s3s::{S3Result, s3_error};

use crate::metadata;

/// Both limits are Amazon's.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);
const MAX_URL_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);
pub const MAX_FORM_LIFE: Duration = MAX_URL_LIFE.saturating_add(MAX_CLOCK_SKEW);

pub fn check_expiry(uri: &Uri, headers: &HeaderMap, now: SystemTime) -> S3Result<()> {
    let query: Vec<_> = form_urlencoded::parse(uri.query().unwrap_or("").as_bytes()).collect();
    let has = |name: &str| query.iter().any(|(key, _)| key == name);
    let since_epoch = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    for (key, value) in &query {
        let most = match &**key {
            "X-Amz-Expires" => MAX_URL_LIFE,
            "Expires" if has("Signature") => since_epoch + MAX_URL_LIFE + MAX_CLOCK_SKEW,
            _ => continue,
        };
        if !value.parse().is_ok_and(|seconds: u64| seconds <= most.as_secs()) {
            return Err(s3_error!(AccessDenied, "a presigned URL may last for seven days at most"));
        }
    }
    if headers.get_all("authorization").iter().any(is_version_2) {
        check_date(headers, now)?;
    }
    Ok(())
}

fn is_version_2(authorization: &HeaderValue) -> bool {
    let value = authorization.as_bytes();
    value.starts_with(b"AWS") && !value.starts_with(b"AWS4-")
}

/// Whoever holds a presigned URL or form must not add metadata, which stays for ever and which tools obey.
///
/// A form's policy covers only its fields. Version 2 covers each `x-amz-` header, and no such parameter.
/// Version 4 covers each parameter, and the headers that it lists. A request that shows signs of several
/// kinds must satisfy all, so it does not matter which of them `s3s` has verified.
pub fn check_metadata_is_signed(uri: &Uri, headers: &HeaderMap, is_form: bool) -> S3Result<()> {
    let query: Vec<_> = form_urlencoded::parse(uri.query().unwrap_or("").as_bytes()).collect();
    let authorizations = headers.get_all("authorization");
    let in_query =
        query.iter().filter(|it| it.0 == "X-Amz-SignedHeaders").map(|it| it.1.to_string());
    let mut lists = Vec::from_iter(in_query);
    for authorization in &authorizations {
        let text = String::from_utf8_lossy(authorization.as_bytes());
        let after = text.split("SignedHeaders=").skip(1);
        lists.extend(after.filter_map(|it| it.split(',').next()).map(String::from));
    }
    let is_listed = |name: &str| lists.iter().all(|list| list.split(';').any(|it| it == name));
    // `s3s` passes over a header that is not UTF-8.
    let unsigned_header = headers.iter().find(|(name, value)| {
        name.as_str().starts_with(metadata::PREFIX)
            && (is_form || !is_listed(name.as_str()) || str::from_utf8(value.as_bytes()).is_err())
    });
    let is_query_unsigned = is_form
        || query.iter().any(|it| it.0 == "Signature")
        || authorizations.iter().any(is_version_2);
    let unsigned_parameter = query.iter().map(|it| it.0.to_ascii_lowercase()).find(|name| {
        is_query_unsigned && name.starts_with(metadata::PREFIX) && !headers.contains_key(name)
    });
    match unsigned_header.map(|it| it.0.to_string()).or(unsigned_parameter) {
        Some(name) => Err(s3_error!(AccessDenied, "{} is not signed", urlencoding::encode(&name))),
        None => Ok(()),
    }
}

/// `policy` is a form's field of that name.
pub fn check_policy(policy: &str, now: SystemTime) -> S3Result<()> {
    let policy =
        PostPolicy::from_base64(policy).map_err(|why| s3_error!(InvalidPolicyDocument, "{why}"))?;
    if policy.expiration <= Timestamp::from(now) {
        return Err(s3_error!(AccessDenied, "Request has expired"));
    }
    if policy.expiration > Timestamp::from(now + MAX_FORM_LIFE) {
        return Err(s3_error!(AccessDenied, "a presigned form may last for seven days at most"));
    }
    Ok(())
}

/// If `x-amz-date` is there, `date` is not signed, and so proves nothing.
fn check_date(headers: &HeaderMap, now: SystemTime) -> S3Result<()> {
    let name = if headers.contains_key("x-amz-date") { "x-amz-date" } else { "date" };
    let date = match headers.get_all(name).iter().collect::<Vec<_>>()[..] {
        [only] => only.to_str().ok().and_then(parse_date),
        _ => None,
    };
    let date = date.filter(|date| *date >= Timestamp::from(SystemTime::UNIX_EPOCH));
    let date = date.ok_or_else(|| s3_error!(AccessDenied, "the request needs one valid date"))?;
    let allowed = Timestamp::from(now - MAX_CLOCK_SKEW)..=Timestamp::from(now + MAX_CLOCK_SKEW);
    if allowed.contains(&date) { Ok(()) } else { Err(s3_error!(RequestTimeTooSkewed)) }
}

fn parse_date(text: &str) -> Option<Timestamp> {
    Timestamp::parse(TimestampFormat::HttpDate, &text.replace("+0000", "GMT")).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: &str = "Sun, 09 Sep 2001 01:46:40 GMT";
    const HOUR_AGO: &str = "Sun, 09 Sep 2001 00:46:40 +0000";

    fn passes(uri: &str, headers: &[(&'static str, &str)]) -> bool {
        let pair = |&(name, value): &(&'static str, &str)| {
            (http::HeaderName::from_static(name), value.parse().unwrap())
        };
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000);
        check_expiry(&uri.parse().unwrap(), &headers.iter().map(pair).collect(), now).is_ok()
    }

    #[test]
    fn an_old_request_cannot_be_made_fresh_by_an_unsigned_date() {
        let signed = ("authorization", "AWS key:signature");
        assert!(passes("/", &[signed, ("date", NOW)]));
        assert!(passes("/", &[signed, ("x-amz-date", NOW), ("date", HOUR_AGO)]));
        assert!(!passes("/", &[signed, ("date", HOUR_AGO)]));
        assert!(!passes("/", &[signed, ("x-amz-date", HOUR_AGO), ("date", NOW)]));
        assert!(!passes("/", &[signed, ("x-amz-date", NOW), ("x-amz-date", HOUR_AGO)]));
    }

    #[test]
    fn a_presigned_url_lasts_a_week_at_most_however_it_is_spelt() {
        assert!(passes("/?X-Amz-Expires=604800", &[]));
        assert!(!passes("/?X-Amz-%45xpires=604801", &[]));
        assert!(passes("/?Signature=x&Expires=1000604800", &[]));
        assert!(!passes("/?Signature=x&Expires=1001000000", &[]));
    }
}
