//! The bodies of requests, checked against what their senders said of them.

use std::time::Duration;

use chunkcast_client::Bytes;
use chunkcast_wire::MAX_CHUNK_BYTES;
use futures_util::StreamExt;
use http::{HeaderMap, HeaderValue, Method};
use s3s::crypto::{Checksum, Md5, Sha256};
use s3s::dto::StreamingBlob;
use s3s::{S3Request, S3Result, TrailingHeaders, s3_error};
use tokio::time::timeout;

use crate::blocks::Allowance;
use crate::checksum::{Algorithm, Hasher};

const WAIT_FOR_SENDER: Duration = Duration::from_secs(60);

/// A body that ends well only if it has the stated length and every stated checksum.
pub struct Body {
    stream: Option<StreamingBlob>,
    size: u64,
    received: u64,
    allowance: Allowance,
    stated: HeaderMap,
    trailers: Option<TrailingHeaders>,
    checksums: Checksums,
    /// The stated MD5, and the hash of the bytes so far.
    md5: Option<(Vec<u8>, Md5)>,
    sha256: Option<([u8; 32], Sha256)>,
}

impl Body {
    pub fn new<T>(
        request: &S3Request<T>,
        stream: Option<StreamingBlob>,
        size: Option<i64>,
    ) -> S3Result<Body> {
        // A body in `aws-chunked` encoding may have no other length. An empty form's is left out.
        let size = match request.headers.get("x-amz-decoded-content-length") {
            Some(decoded) => decoded.to_str().ok().and_then(|it| it.parse().ok()),
            None if request.method == Method::POST => size.or(Some(0)),
            None => size,
        };
        let size = size.and_then(|size| u64::try_from(size).ok());
        let decode = |text: &HeaderValue| {
            let digest = base64_simd::STANDARD.decode_to_vec(text).ok().filter(|it| it.len() == 16);
            digest.ok_or_else(|| s3_error!(InvalidDigest))
        };
        let md5 = request.headers.get("content-md5");
        Ok(Body {
            stream,
            size: size.ok_or_else(|| s3_error!(MissingContentLength))?,
            received: 0,
            allowance: request.extensions.get().cloned().unwrap_or_default(),
            stated: request.headers.clone(),
            trailers: request.trailing_headers.clone(),
            checksums: Checksums::asked_for(&request.headers),
            md5: md5.map(decode).transpose()?.map(|stated| (stated, Md5::new())),
            sha256: unchecked_sha256(request)?.map(|stated| (stated, Sha256::new())),
        })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// The next bytes, or `None` at the end, after which [`Body::verify`] must be called.
    pub async fn next(&mut self) -> S3Result<Option<Bytes>> {
        let Some(stream) = &mut self.stream else { return Ok(None) };
        self.allowance.set((self.size - self.received).min(MAX_CHUNK_BYTES as u64));
        let next = timeout(WAIT_FOR_SENDER, stream.next()).await;
        let next = next.map_err(|_| s3_error!(RequestTimeout))?.transpose();
        let Some(bytes) = next.map_err(|why| s3_error!(IncompleteBody, "{why}"))? else {
            return Ok(None);
        };
        self.received += bytes.len() as u64;
        if self.received > self.size {
            return Err(s3_error!(InvalidRequest, "the body is longer than it was said to be"));
        }
        self.checksums.update(&bytes);
        if let Some((_, hasher)) = &mut self.md5 {
            hasher.update(&bytes);
        }
        if let Some((_, hasher)) = &mut self.sha256 {
            hasher.update(&bytes);
        }
        Ok(Some(bytes))
    }

    /// Returns the checksum headers that it verified, which the response repeats.
    pub fn verify(mut self) -> S3Result<HeaderMap> {
        if self.received != self.size {
            return Err(s3_error!(IncompleteBody));
        }
        if self.md5.is_some_and(|(stated, hasher)| stated != hasher.finalize()) {
            return Err(s3_error!(BadDigest));
        }
        if self.sha256.is_some_and(|(stated, hasher)| stated != hasher.finalize()) {
            return Err(s3_error!(BadDigest, "x-amz-content-sha256 does not match the bytes"));
        }
        self.stated.extend(self.trailers.and_then(|it| it.take()).unwrap_or_default());
        self.checksums.verify(&self.stated)
    }
}

/// The body's stated SHA-256, unless `s3s` checks it. That it does only for a Version 4 signature in
/// a header.
fn unchecked_sha256<T>(request: &S3Request<T>) -> S3Result<Option<[u8; 32]>> {
    let header = |name| request.headers.get(name).map(HeaderValue::as_bytes);
    let is_checked = header("authorization").is_some_and(|it| it.starts_with(b"AWS4-"));
    match header("x-amz-content-sha256").filter(|_| !is_checked && request.method == Method::PUT) {
        None | Some(b"UNSIGNED-PAYLOAD") => Ok(None),
        Some(stated) => hex::FromHex::from_hex(stated).map(Some).map_err(|_| {
            s3_error!(InvalidArgument, "give x-amz-content-sha256 in hex, or as UNSIGNED-PAYLOAD")
        }),
    }
}

/// The `x-amz-checksum` values of some bytes.
pub struct Checksums(Hasher);

impl Checksums {
    /// Computes those that the headers state, or say will follow the body.
    pub fn asked_for(headers: &HeaderMap) -> Checksums {
        let announced = headers.get("x-amz-trailer").and_then(|it| it.to_str().ok()).unwrap_or("");
        Checksums(Hasher::new(|algorithm| {
            let name = algorithm.header();
            headers.contains_key(name)
                || announced.split(',').any(|it| it.trim().eq_ignore_ascii_case(name))
        }))
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// A checksum that is stated but was not announced cannot be checked, and so is refused too.
    pub fn verify(self, stated: &HeaderMap) -> S3Result<HeaderMap> {
        let sums = self.0.finish();
        let mut verified = HeaderMap::new();
        for algorithm in Algorithm::ALL {
            let (name, computed) = (algorithm.header(), sums.iter().find(|it| it.0 == algorithm));
            match (stated.get(name), computed) {
                (None, None) => {}
                (Some(stated), Some((_, computed))) if stated == computed => {
                    verified.insert(name, stated.clone());
                }
                _ => return Err(s3_error!(BadDigest, "{name} does not match the bytes")),
            }
        }
        Ok(verified)
    }
}
