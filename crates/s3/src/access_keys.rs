//! Who may use the gateway, and with whose rights.
//!
//! Each access key has a client of its own, and every request is served by that alone. So the gateway
//! judges nothing: the cluster's servers enforce prefixes, expiry and revocation as for any client.

use std::collections::HashMap;
use std::sync::{Arc, PoisonError, RwLock};

use chunkcast_client::Client;
use chunkcast_files::Files;
use s3s::auth::{S3Auth, SecretKey};
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

use crate::counters::Counters;
use crate::gateway::Gateway;
use crate::memory::{Pool, Share};
use crate::upload_holds::UploadHolds;

pub struct AccessKey {
    pub id: String,
    pub secret: String,
    /// The access key has the rights of this client's key.
    pub client: Client,
}

/// Clones share the keys, which may be replaced while the gateway runs.
#[derive(Clone, Default)]
pub struct AccessKeys(Arc<RwLock<HashMap<String, Admitted>>>);

#[derive(Clone)]
struct Admitted {
    secret: SecretKey,
    files: Files,
    /// Of the memory for uploads and for downloads, if there are other keys.
    shares: Option<(Share, Share)>,
}

impl AccessKeys {
    pub fn replace(&self, keys: Vec<AccessKey>) {
        let (mut all, are_several) =
            (self.0.write().unwrap_or_else(PoisonError::into_inner), keys.len() > 1);
        let admit = |AccessKey { id, secret, client }| {
            let shares = all.get(&id).and_then(|it| it.shares.clone());
            let shares = are_several.then(|| shares.unwrap_or_default());
            (id, Admitted { secret: secret.into(), files: Files::new(client), shares })
        };
        *all = keys.into_iter().map(admit).collect();
    }

    pub fn remove(&self, id: &str) {
        self.0.write().unwrap_or_else(PoisonError::into_inner).remove(id);
    }

    fn get(&self, id: &str) -> S3Result<Admitted> {
        let found = self.0.read().unwrap_or_else(PoisonError::into_inner).get(id).cloned();
        found.ok_or_else(|| s3_error!(NotSignedUp, "the gateway has no such access key"))
    }
}

#[async_trait::async_trait]
impl S3Auth for AccessKeys {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        Ok(self.get(id)?.secret)
    }
}

/// Gives each request to a [`Gateway`] that has its signer's rights.
pub struct Dispatcher {
    pub keys: AccessKeys,
    pub upload_memory: Pool,
    pub download_memory: Pool,
    pub counters: Arc<Counters>,
    pub upload_holds: UploadHolds,
}

impl Dispatcher {
    fn gateway_for<T>(&self, request: &S3Request<T>) -> S3Result<Gateway> {
        let signer = request.credentials.as_ref().ok_or_else(|| s3_error!(AccessDenied))?;
        let Admitted { secret, files, shares } = self.keys.get(&signer.access_key)?;
        // The ID may have passed to another holder since the signature was checked.
        if secret.expose() != signer.secret_key.expose() {
            return Err(s3_error!(AccessDenied));
        }
        let (up, down) = shares.unzip();
        let (upload_memory, download_memory) =
            (self.upload_memory.within(up), self.download_memory.within(down));
        Ok(Gateway {
            files,
            upload_memory,
            download_memory,
            counters: self.counters.clone(),
            upload_holds: self.upload_holds.clone(),
        })
    }
}

/// Any operation that is not listed answers `NotImplemented`.
macro_rules! dispatch {
    ($($operation:ident: $input:ty => $output:ty,)*) => {
        #[async_trait::async_trait]
        impl S3 for Dispatcher {
            $(async fn $operation(&self, request: S3Request<$input>) -> S3Result<S3Response<$output>> {
                self.gateway_for(&request)?.$operation(request).await
            })*
        }
    };
}

dispatch! {
    put_object: PutObjectInput => PutObjectOutput,
    get_object: GetObjectInput => GetObjectOutput,
    head_object: HeadObjectInput => HeadObjectOutput,
    get_object_attributes: GetObjectAttributesInput => GetObjectAttributesOutput,
    get_object_tagging: GetObjectTaggingInput => GetObjectTaggingOutput,
    delete_object: DeleteObjectInput => DeleteObjectOutput,
    delete_objects: DeleteObjectsInput => DeleteObjectsOutput,
    list_objects_v2: ListObjectsV2Input => ListObjectsV2Output,
    list_objects: ListObjectsInput => ListObjectsOutput,
    list_buckets: ListBucketsInput => ListBucketsOutput,
    head_bucket: HeadBucketInput => HeadBucketOutput,
    get_bucket_location: GetBucketLocationInput => GetBucketLocationOutput,
    create_bucket: CreateBucketInput => CreateBucketOutput,
    delete_bucket: DeleteBucketInput => DeleteBucketOutput,
    create_multipart_upload: CreateMultipartUploadInput => CreateMultipartUploadOutput,
    upload_part: UploadPartInput => UploadPartOutput,
    complete_multipart_upload: CompleteMultipartUploadInput => CompleteMultipartUploadOutput,
    abort_multipart_upload: AbortMultipartUploadInput => AbortMultipartUploadOutput,
}
