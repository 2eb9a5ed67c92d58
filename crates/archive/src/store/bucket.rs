//! Objects in an S3 bucket.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AwsCredential, Checksum};
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{
    Error, GetOptions, ObjectStore, ObjectStoreExt, Result, RetryConfig, StaticCredentialProvider,
};
use tokio::io::AsyncWriteExt;

use super::connector::{self, Connector, Remarks};
use crate::place::variable;

/// A larger object is uploaded in parts.
const MIN_PART_BYTES: u64 = 40 << 20;
const MAX_PARTS: u64 = 10_000;
const PARTS_IN_FLIGHT: usize = 2;
const RETRIES: usize = 4;

pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    /// The same, but its uploads replace what is there.
    replacing: Arc<dyn ObjectStore>,
    prefix: String,
    keys: Option<AwsCredential>,
    remarks: Arc<Mutex<Remarks>>,
}

/// A program that also uses another S3 service, such as the cluster's gateway, needs the first kind.
fn keys_from_environment() -> Option<AwsCredential> {
    ["CHUNKCAST_ARCHIVE", "AWS"].into_iter().find_map(|kind| {
        let get = |name: &str| variable(&[&format!("{kind}_{name}")]);
        let (key_id, secret_key) = (get("ACCESS_KEY_ID")?, get("SECRET_ACCESS_KEY")?);
        Some(AwsCredential { key_id, secret_key, token: get("SESSION_TOKEN") })
    })
}

fn is_refused<T>(written: Result<T>) -> Result<bool> {
    match written {
        Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(true),
        written => written.map(|_| false),
    }
}

impl Bucket {
    pub fn new(
        bucket: &str,
        prefix: &str,
        endpoint: Option<&str>,
        region: Option<&str>,
    ) -> io::Result<Bucket> {
        let keys = keys_from_environment();
        let in_headers = keys.iter().flat_map(|it| it.token.iter().chain([&it.key_id]));
        if !in_headers.flat_map(|it| it.bytes()).all(|byte| byte.is_ascii_graphic()) {
            return Err(io::Error::other("its access key or token has a stray character"));
        }
        // These retries resume a download that breaks off, however long it has lasted.
        let retry = RetryConfig {
            max_retries: RETRIES,
            retry_timeout: Duration::MAX,
            ..RetryConfig::default()
        };
        let none = AwsCredential { key_id: String::new(), secret_key: String::new(), token: None };
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name(bucket)
            .with_retry(retry)
            .with_disable_bulk_delete(true)
            // The bucket must refuse an upload that was damaged on its way, since that may replace an
            // only copy. One with Object Lock takes no upload without a checksum.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_skip_signature(keys.is_none())
            // With no provider, the library would ask a cloud's metadata address for keys.
            .with_credentials(Arc::new(StaticCredentialProvider::new(
                keys_from_environment().unwrap_or(none),
            )));
        if let Some(endpoint) = endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        if let Some(region) = region {
            builder = builder.with_region(region);
        }
        let client = connector::client(endpoint.is_some_and(|it| it.starts_with("http://")))?;
        let remarks = Arc::<Mutex<Remarks>>::default();
        let build = |may_replace| {
            let connector =
                Connector { client: client.clone(), may_replace, remarks: remarks.clone() };
            builder.clone().with_http_connector(connector).build().map(Arc::new)
        };
        let (store, replacing) = (build(false)?, build(true)?);
        Ok(Bucket { store, replacing, prefix: prefix.into(), keys, remarks })
    }

    pub fn remarks(&self) -> Remarks {
        self.remarks.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn has_old_keys(&self) -> bool {
        self.keys != keys_from_environment()
    }

    fn path(&self, key: &str) -> Result<Path> {
        Ok(Path::parse(format!("{}{key}", self.prefix))?)
    }

    /// `count` is told of the bytes as they come.
    pub async fn read(
        &self,
        key: &str,
        range: Range<u64>,
        count: impl Fn(usize),
    ) -> Result<(Bytes, u64)> {
        let (path, start) = (self.path(key)?, range.start);
        if range.is_empty() {
            return Ok((Bytes::new(), self.store.head(&path).await?.size));
        }
        let options = GetOptions { range: Some(range.into()), ..GetOptions::default() };
        match self.store.get_opts(&path, options).await {
            Ok(found) => {
                let (length, size) = (found.meta.size, found.range.end - found.range.start);
                let (mut bytes, mut pieces) =
                    (Vec::with_capacity(size as usize), found.into_stream());
                while let Some(piece) = pieces.try_next().await? {
                    count(piece.len());
                    bytes.extend_from_slice(&piece);
                }
                Ok((bytes.into(), length))
            }
            Err(error @ Error::NotFound { .. }) => Err(error),
            // S3 refuses a range that starts beyond the end.
            Err(error) => match self.store.head(&path).await {
                Ok(meta) if meta.size <= start => Ok((Bytes::new(), meta.size)),
                _ => Err(error),
            },
        }
    }

    /// Some servers refuse the condition on an upload, and others ignore it, or heed it only if the
    /// upload is in one piece.
    pub async fn has_conditional_writes(&self, probe: &str) -> Result<bool> {
        let path = self.path(probe)?;
        let put = || self.store.put(&path, Bytes::new().into());
        if !is_refused(put().await)? && !is_refused(put().await)? {
            return Ok(false);
        }
        let mut upload = self.store.put_multipart(&path).await?;
        let in_parts = async {
            upload.put_part(Bytes::new().into()).await?;
            upload.complete().await
        };
        let written = in_parts.await;
        if written.is_err() {
            // It only takes space.
            let _ = upload.abort().await;
        }
        // Packs are safe anywhere, also with a server that takes no empty part.
        Ok(is_refused(written).unwrap_or(false))
    }

    pub async fn remove(&self, key: &str) -> Result<()> {
        self.store.delete(&self.path(key)?).await
    }

    pub fn create(&self, key: &str, size: u64, replace: bool) -> io::Result<Upload> {
        let store = if replace { &self.replacing } else { &self.store };
        let part_bytes = MIN_PART_BYTES.max(size.div_ceil(MAX_PARTS)) as usize;
        let writer = BufWriter::with_capacity(store.clone(), self.path(key)?, part_bytes);
        Ok(Upload(Some(Box::new(writer.with_max_concurrency(PARTS_IN_FLIGHT)))))
    }
}

/// The writer is taken when it ends. If it is dropped before, its parts are removed.
pub struct Upload(Option<Box<BufWriter>>);

impl Upload {
    pub async fn append(mut self, pieces: Vec<Bytes>) -> io::Result<Upload> {
        for piece in pieces {
            self.0.as_mut().expect("it has not ended").put(piece).await?;
        }
        Ok(self)
    }

    pub async fn commit(mut self) -> io::Result<()> {
        self.0.take().expect("it has not ended").shutdown().await
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some((mut writer, runtime)) =
            self.0.take().zip(tokio::runtime::Handle::try_current().ok())
        {
            runtime.spawn(async move { writer.abort().await });
        }
    }
}
