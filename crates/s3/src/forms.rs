//! A browser's form upload, which has in its fields what other uploads have in headers.

use std::time::SystemTime;

use futures_util::{StreamExt, TryStreamExt, stream};
use http::{Extensions, HeaderMap, HeaderValue, Method, Request, Uri};
use s3s::dto::StreamingBlob;
use s3s::route::S3Route;
use s3s::service::S3Service;
use s3s::{Body, HttpError, HttpResponse, S3Request, S3Response, S3Result, s3_error};

use crate::errors::refuse;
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
        value.as_bytes().to_ascii_lowercase().trim_ascii_start().starts_with(b"multipart/form-data")
    };
    request.method() == Method::POST
        && request.headers().get_all("content-type").iter().any(is_multipart)
}

/// Marks the start of a form, and is the route on which `s3s` only checks the signature in that.
#[derive(Clone)]
pub struct SignatureCheck;

#[async_trait::async_trait]
impl S3Route for SignatureCheck {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, extensions: &mut Extensions) -> bool {
        extensions.get::<SignatureCheck>().is_some()
    }

    async fn call(&self, _: S3Request<Body>) -> S3Result<S3Response<Body>> {
        Ok(S3Response::new(Body::empty()))
    }
}

/// Gives the refusal of a form whose signature is bad or has expired, having read only its start. Any
/// other gets its [`Fields`], and keeps its body whole.
pub async fn admit(
    service: &S3Service,
    request: &mut Request<Body>,
) -> Result<Option<HttpResponse>, HttpError> {
    let start = match read_start(request).await {
        Ok(start) => start,
        Err(error) => return refuse(error).map(Some),
    };
    let fields = Fields::parse(&String::from_utf8_lossy(&start));
    let mut check = Request::new(Body::from(start));
    *check.method_mut() = Method::POST;
    *check.uri_mut() = request.uri().clone();
    *check.headers_mut() = request.headers().clone();
    check.extensions_mut().insert(SignatureCheck);
    let checked = service.call(check).await?;
    if !checked.status().is_success() {
        return Ok(Some(checked));
    }
    match fields.and_then(|fields| fields.check_life(SystemTime::now()).map(|()| fields)) {
        Ok(fields) => drop(request.extensions_mut().insert(fields)),
        Err(error) => return refuse(error).map(Some),
    }
    Ok(None)
}

async fn read_start(request: &mut Request<Body>) -> S3Result<Vec<u8>> {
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
    let whole = stream::iter(blocks).chain(body.map_err(std::io::Error::other));
    *request.body_mut() = StreamingBlob::wrap(whole).into();
    Ok(start)
}

impl Fields {
    /// `s3s` has found a signed policy by now, so a form in which none is found here hides it.
    fn check_life(&self, now: SystemTime) -> S3Result<()> {
        let mut policies = self.0.iter().filter(|(name, _)| name == "policy").peekable();
        policies.peek().ok_or_else(|| s3_error!(MalformedPOSTRequest, "the form has no policy"))?;
        policies.try_for_each(|(_, policy)| check_policy(policy, now))
    }

    /// The policy is checked against the library's reading, so a field must have no other. It refuses
    /// a form that is malformed in any other way.
    fn parse(start: &str) -> S3Result<Fields> {
        let (boundary, rest) = start.trim_start().split_once("\r\n").unwrap_or_default();
        let mut fields = Vec::new();
        for part in rest.split(&format!("\r\n{boundary}\r\n")) {
            let (head, value) = part.split_once("\r\n\r\n").unwrap_or((part, ""));
            let head = head.to_ascii_lowercase();
            let dispositions =
                head.lines().filter_map(|it| it.strip_prefix("content-disposition:"));
            let name = match Vec::from_iter(dispositions)[..] {
                [only] => only.trim_start().strip_prefix("form-data; name=\""),
                _ => None,
            };
            match name.and_then(|it| it.split('"').next()) {
                Some("file") => break,
                Some(name) => fields.push((name.to_owned(), value.to_owned())),
                None => return Err(s3_error!(MalformedPOSTRequest, "a field needs one name")),
            }
        }
        Ok(Fields(fields))
    }
}
