//! The limits on a signature's life that `s3s` does not enforce.
//!
//! It checks the age of a Version 4 request, but not of a Version 2 request, which anyone who had
//! seen it could repeat for ever. And it lets a presigned URL or form last for decades.

use std::time::{Duration, SystemTime};

use http::{HeaderMap, Uri};
use s3s::dto::{Timestamp, TimestampFormat};
use s3s::post_policy::PostPolicy;
use s3s::{S3Result, s3_error};

/// Both limits are Amazon's.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);
const MAX_URL_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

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
    let is_version_2 = |value: &http::HeaderValue| {
        let value = value.as_bytes();
        value.starts_with(b"AWS") && !value.starts_with(b"AWS4-")
    };
    if headers.get_all("authorization").iter().any(is_version_2) {
        check_date(headers, now)?;
    }
    Ok(())
}

/// `policy` is a form's field of that name.
pub fn check_policy(policy: &str, now: SystemTime) -> S3Result<()> {
    let policy =
        PostPolicy::from_base64(policy).map_err(|why| s3_error!(InvalidPolicyDocument, "{why}"))?;
    if policy.expiration > Timestamp::from(now + MAX_URL_LIFE + MAX_CLOCK_SKEW) {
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
