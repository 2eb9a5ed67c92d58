//! All that a write asks for, wherever it says so.
//!
//! `s3s` takes any `PUT` that it does not know for a plain one, and a key that is bound by mistake
//! stays bound. So a write may say only what is listed here, and anything else is refused.

use http::{HeaderName, HeaderValue, Uri};
use s3s::{S3Request, S3Result, s3_error};

use crate::checksum::Algorithm;
use crate::errors::refuse_if;
use crate::forms::Fields;
use crate::signatures::check_metadata_is_signed;

/// These sign or describe a request, or its content, and are accepted and dropped.
const WITHOUT_EFFECT: [&str; 20] = [
    "awsaccesskeyid",
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
    "signature",
    "x-amz-algorithm",
    "x-amz-api-version",
    "x-amz-checksum-mode",
    "x-amz-credential",
    "x-amz-date",
    "x-amz-expires",
    "x-amz-request-payer",
    "x-amz-sdk-checksum-algorithm",
    "x-amz-security-token",
    "x-amz-signature",
    "x-amz-signedheaders",
    "x-amz-user-agent",
];
/// The `x-amz-` headers that a write heeds, besides checksums and metadata.
const HEEDED: [&str; 8] = [
    "x-amz-acl",
    "x-amz-checksum-algorithm",
    "x-amz-checksum-type",
    "x-amz-content-sha256",
    "x-amz-decoded-content-length",
    "x-amz-mp-object-size",
    "x-amz-storage-class",
    "x-amz-trailer",
];

fn is_without_effect(name: &str) -> bool {
    WITHOUT_EFFECT.contains(&name)
}

/// Whether a parameter or a form's field of this name stands for a header.
fn is_header(name: &str) -> bool {
    name.starts_with("x-amz-") || ["content-md5", "if-match", "if-none-match"].contains(&name)
}

fn is_checksum(name: &str) -> bool {
    Algorithm::ALL.iter().any(|it| it.header().eq_ignore_ascii_case(name))
}

fn parameters(uri: &Uri) -> impl Iterator<Item = (String, String)> {
    let query = form_urlencoded::parse(uri.query().unwrap_or("").as_bytes());
    query.map(|(name, value)| (name.to_ascii_lowercase(), value.into_owned()))
}

/// Refuses a write whose query shows that it is not the `operation` that `s3s` takes it for.
pub fn check_operation(operation: &str, uri: &Uri) -> S3Result<()> {
    let own: &[&str] = match operation {
        "UploadPart" => &["partnumber", "uploadid"],
        "CompleteMultipartUpload" | "AbortMultipartUpload" => &["uploadid"],
        "CreateMultipartUpload" => &["uploads"],
        "DeleteObjects" => &["delete"],
        "DeleteObject" => &["versionid"],
        "PutObject" | "PostObject" | "CreateBucket" | "DeleteBucket" => &[],
        _ => return Ok(()),
    };
    for (name, value) in parameters(uri) {
        let is_known = match name.as_str() {
            "x-id" => value == operation,
            // `s3s` checks this hash only if it is in a header.
            "x-amz-content-sha256" => value == "UNSIGNED-PAYLOAD",
            // Amazon leaves the other names that start with `x-` to users, for their logs.
            name => {
                own.contains(&name)
                    || is_without_effect(name)
                    || is_header(name)
                    || name.starts_with("x-")
            }
        };
        refuse_if(!is_known, &format!("{operation} with ?{}", urlencoding::encode(&name)))?;
    }
    Ok(())
}

/// For a write of an object: makes headers of what a presigned URL has in its query, or a form in
/// its fields, and refuses every header that would not be heeded. The signature is checked by then.
pub fn gather<T>(request: &mut S3Request<T>) -> S3Result<()> {
    let fields = request.extensions.remove::<Fields>();
    check_metadata_is_signed(&request.uri, &request.headers, fields.is_some())?;
    let fields = fields.into_iter().flat_map(|it| it.0).map(|(name, value)| match name.as_str() {
        "acl" => ("x-amz-acl".into(), value),
        _ => (name, value),
    });
    let headers = &mut request.headers;
    for (name, value) in parameters(&request.uri).chain(fields) {
        if is_header(&name) && !is_without_effect(&name) && name != "x-amz-content-sha256" {
            let header = HeaderName::try_from(name).ok().zip(HeaderValue::try_from(value).ok());
            let (name, value) = header.ok_or_else(|| s3_error!(InvalidArgument, "bad header"))?;
            if headers.get_all(&name).iter().any(|other| *other != value) {
                return Err(s3_error!(InvalidArgument, "{name} is given twice"));
            }
            headers.try_insert(name, value).map_err(|_| s3_error!(InvalidArgument))?;
        }
    }
    for (name, value) in headers.iter() {
        let is_heeded = match name.as_str() {
            "content-range" => false,
            "x-amz-storage-class" => value == "STANDARD",
            "x-amz-trailer" => {
                value.to_str().is_ok_and(|it| it.split(',').all(|name| is_checksum(name.trim())))
            }
            name if name.starts_with("x-amz-") => {
                HEEDED.contains(&name)
                    || is_checksum(name)
                    || name.starts_with("x-amz-meta-")
                    || is_without_effect(name)
            }
            _ => true,
        };
        refuse_if(!is_heeded, &format!("write with this {name}"))?;
    }
    Ok(())
}
