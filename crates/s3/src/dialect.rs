//! Small differences between `s3s` and Amazon that clients notice, mended around the library.

use std::io;

use futures_util::{StreamExt, TryStreamExt, stream};
use http::{HeaderValue, Request, StatusCode, Uri};
use hyper::body::Body as _;
use s3s::dto::StreamingBlob;
use s3s::service::S3Service;
use s3s::{Body, HttpError, HttpResponse};

const ERROR_TAG: &[u8] = b"<Error>";

/// Has the library answer a request.
pub async fn call(service: &S3Service, request: Request<Body>) -> Result<HttpResponse, HttpError> {
    let other_spelling = with_closing_slash(&request);
    let response = service.call(request).await?;
    match other_spelling.filter(|_| says(&response, "<Code>SignatureDoesNotMatch<")) {
        Some(request) => service.call(request).await,
        None => Ok(response),
    }
}

/// The library's answer locates the object as `/bucket/key`, even if the bucket is in the host's name.
pub async fn call_with_form(
    service: &S3Service,
    request: Request<Body>,
) -> Result<HttpResponse, HttpError> {
    let is_bucket_in_host = request.uri().path() == "/";
    let mut response = service.call(request).await?;
    if is_bucket_in_host
        && let Some(document) = response.body().bytes()
        && let Some((head, path)) = String::from_utf8_lossy(&document).split_once("<Location>/")
        && let Some((_, key)) = path.split_once('/')
    {
        *response.body_mut() = Body::from(format!("{head}<Location>/{key}"));
    }
    Ok(response)
}

/// With Signature Version 2, boto3 asks for `/bucket` but signs `/bucket/`. Both name one thing.
fn with_closing_slash(request: &Request<Body>) -> Option<Request<Body>> {
    let (uri, headers) = (request.uri(), request.headers());
    let is_version_2 = headers.get("authorization")?.as_bytes().starts_with(b"AWS ");
    let is_bucket = uri.path().len() > 1 && uri.path().rfind('/') == Some(0);
    if !is_version_2 || !is_bucket || request.body().size_hint().exact() != Some(0) {
        return None;
    }
    let query = uri.query().map(|query| format!("?{query}")).unwrap_or_default();
    let mut copy = Request::new(Body::empty());
    *copy.uri_mut() = Uri::try_from(format!("{}/{query}", uri.path())).ok()?;
    *copy.method_mut() = request.method().clone();
    *copy.headers_mut() = headers.clone();
    *copy.extensions_mut() = request.extensions().clone();
    Some(copy)
}

/// Gives a response the request ID that clients quote in their logs. And a form that breaks its
/// policy is denied, where the library calls the policy itself invalid.
pub fn finish(mut response: HttpResponse) -> HttpResponse {
    let id = format!("{:016X}", rand::random::<u64>());
    if let Some(mut error) = error_document(&response) {
        let breaks_policy = ["<Message>Policy condition ", "<Message>Bucket in form field "];
        if breaks_policy.iter().any(|words| says(&response, words)) {
            error = error.replace("InvalidPolicyDocument", "AccessDenied");
            *response.status_mut() = StatusCode::FORBIDDEN;
        }
        let error = error.replace("</Error>", &format!("<RequestId>{id}</RequestId></Error>"));
        *response.body_mut() = Body::from(error);
    }
    // This one answer has an ETag without quotes. An object's own bytes are a stream, and never match.
    let document = response.body().bytes().and_then(|bytes| String::from_utf8(bytes.into()).ok());
    if let Some(document) = document.filter(|it| it.contains("?><GetObjectAttributes")) {
        let bare = document.replace("<ETag>\"", "<ETag>").replace("\"</ETag>", "</ETag>");
        *response.body_mut() = Body::from(bare);
    }
    // Only a completion that is answered before it ends has this header.
    if response.headers().contains_key("transfer-encoding") {
        *response.body_mut() = broken_off_after_an_error(std::mem::take(response.body_mut()));
    }
    let id = HeaderValue::try_from(id).expect("it is all ASCII");
    response.headers_mut().insert("x-amz-request-id", id);
    response
}

/// Such an answer has said 200, and s3fs-fuse, minio-py and curl look no further. So after an error it
/// breaks off, which no client takes for success. The library would also repeat XML's declaration.
fn broken_off_after_an_error(body: Body) -> Body {
    let pieces = body.map_err(io::Error::other).flat_map(|piece| {
        let document = piece.as_ref().ok().and_then(|piece| {
            Some(piece.slice(piece.windows(ERROR_TAG.len()).position(|it| it == ERROR_TAG)?..))
        });
        let failure = stream::iter(document.is_some().then_some(())).then(|()| async {
            // This lets hyper send the document, for those who read it.
            tokio::task::yield_now().await;
            Err(io::Error::other("the completion failed after its answer began"))
        });
        stream::iter([document.map_or(piece, Ok)]).chain(failure)
    });
    StreamingBlob::wrap(pieces).into()
}

fn error_document(response: &HttpResponse) -> Option<String> {
    let bytes = response.body().bytes().filter(|_| response.status().as_u16() >= 400)?;
    String::from_utf8(bytes.into()).ok()
}

fn says(response: &HttpResponse, words: &str) -> bool {
    error_document(response).is_some_and(|document| document.contains(words))
}

#[cfg(test)]
mod tests {
    use s3s::dto::{CompleteMultipartUploadInput, CompleteMultipartUploadOutput};
    use s3s::service::S3ServiceBuilder;
    use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

    use super::*;

    struct FailsLate;

    #[async_trait::async_trait]
    impl S3 for FailsLate {
        async fn complete_multipart_upload(
            &self,
            _: S3Request<CompleteMultipartUploadInput>,
        ) -> S3Result<S3Response<CompleteMultipartUploadOutput>> {
            let future = Box::pin(async { Err(s3_error!(PreconditionFailed)) });
            let output =
                CompleteMultipartUploadOutput { future: Some(future), ..Default::default() };
            Ok(S3Response::new(output))
        }
    }

    #[test]
    fn a_completion_that_fails_after_its_answer_began_says_why_and_breaks_off() {
        let parts = String::from("<CompleteMultipartUpload></CompleteMultipartUpload>");
        let request = Request::post("/run/key?uploadId=1").body(parts.into()).unwrap();
        let service = S3ServiceBuilder::new(FailsLate).build();
        let mut pieces: Vec<_> = tokio::runtime::Runtime::new().unwrap().block_on(async {
            finish(call(&service, request).await.unwrap()).into_body().collect().await
        });
        assert!(pieces.pop().unwrap().is_err());
        let answer =
            String::from_utf8(pieces.into_iter().flat_map(Result::unwrap).collect()).unwrap();
        assert!(answer.starts_with("<?xml") && answer.contains("<Code>PreconditionFailed<"));
        assert_eq!(answer.matches("<?xml").count(), 1, "{answer}");
    }
}
