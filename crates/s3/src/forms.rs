//! A browser's form upload, which has in its fields what other uploads have in headers.

use std::time::SystemTime;

use futures_util::{StreamExt, TryStreamExt, stream};
use http::{HeaderValue, Method, Request};
use s3s::dto::StreamingBlob;
use s3s::{Body, S3Result, s3_error};

use crate::signatures::check_policy;

/// For all that comes before the file.
pub const MAX_FIELD_BYTES: usize = 64 << 10;
/// A boundary has 70 bytes at most. `s3s` may hold one more for each block of the file.
const MAX_CONTENT_TYPE_BYTES: usize = 256;

/// The names and values of the fields before the file. `s3s` passes only some of them on.
#[derive(Clone)]
pub struct Fields(pub Vec<(String, String)>);

pub fn is_form_upload(request: &Request<Body>) -> bool {
    let is_multipart = |value: &HeaderValue| {
        value.as_bytes().to_ascii_lowercase().trim_ascii_start().starts_with(b"multipart/")
    };
    request.method() == Method::POST
        && request.headers().get_all("content-type").iter().any(is_multipart)
}

/// Adds the form's [`Fields`] to the request, and leaves its body whole.
pub async fn read_fields(request: &mut Request<Body>) -> S3Result<()> {
    let mut types = request.headers().get_all("content-type").iter();
    if types.any(|it| it.len() > MAX_CONTENT_TYPE_BYTES) {
        return Err(s3_error!(MalformedPOSTRequest, "the form's boundary is too long"));
    }
    let (mut body, mut start, mut blocks) = (std::mem::take(request.body_mut()), vec![], vec![]);
    while start.len() < MAX_FIELD_BYTES
        && let Some(block) = body.next().await
    {
        let block = block.map_err(|why| s3_error!(IncompleteBody, "{why}"))?;
        start.extend_from_slice(&block);
        blocks.push(Ok(block));
    }
    request.extensions_mut().insert(Fields::parse(&String::from_utf8_lossy(&start)));
    let whole = stream::iter(blocks).chain(body.map_err(std::io::Error::other));
    *request.body_mut() = StreamingBlob::wrap(whole).into();
    Ok(())
}

impl Fields {
    /// `s3s` has found a signed policy by now, so a form in which none is found here hides it.
    pub fn check_life(&self, now: SystemTime) -> S3Result<()> {
        let mut policies = self.0.iter().filter(|(name, _)| name == "policy").peekable();
        policies.peek().ok_or_else(|| s3_error!(MalformedPOSTRequest, "the form has no policy"))?;
        policies.try_for_each(|(_, policy)| check_policy(policy, now))
    }

    /// `s3s` refuses a form that is malformed, so this need not.
    fn parse(start: &str) -> Fields {
        let (boundary, rest) = start.trim_start().split_once("\r\n").unwrap_or_default();
        let field = |part: &str| {
            let (head, value) = part.split_once("\r\n\r\n").unwrap_or((part, ""));
            let name = head.split_once("form-data; name=\"")?.1.split('"').next()?;
            Some((name.to_ascii_lowercase(), value.to_owned()))
        };
        let separator = format!("\r\n{boundary}\r\n");
        let fields = rest.split(&separator).filter_map(field);
        Fields(fields.take_while(|(name, _)| name != "file").collect())
    }
}
