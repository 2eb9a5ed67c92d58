//! The operations. Any that is not here answers `NotImplemented`.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use chunkcast_client::{Bytes, ChunkId, Client, Error};
use chunkcast_wire::{Chunk, Digest};
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

use crate::body::{Memory, verify};
use crate::errors::{id_of, refuse_if, to_s3};
use crate::listing::list;
use crate::uploads::Uploads;

const MAX_KEYS: i32 = 1000;
const MAX_BUCKETS: usize = 10_000;
/// Headers that ask for protection which the gateway cannot give.
const UNKEPT_PROMISES: [&str; 3] =
    ["x-amz-server-side-encryption", "x-amz-object-lock", "x-amz-write-offset"];

type Answer<T> = S3Result<S3Response<T>>;

pub struct Gateway {
    client: Client,
    memory: Memory,
    uploads: Mutex<Uploads>,
}

fn tag(digest: Digest) -> Option<ETag> {
    Some(ETag::Strong(digest.to_string()))
}

/// No time is recorded, and tools insist on one.
fn timeless() -> Option<Timestamp> {
    Some(SystemTime::UNIX_EPOCH.into())
}

fn refuse_promises<T>(request: &S3Request<T>) -> S3Result<()> {
    let asks = |unkept: &str| request.headers.keys().any(|name| name.as_str().starts_with(unkept));
    refuse_if(UNKEPT_PROMISES.into_iter().any(asks), "encryption, object locks or appending")?;
    refuse_if(request.headers.contains_key("if-match"), "replacing of objects")
}

fn check_conditions(chunk: &Chunk, [must, must_not]: [Option<ETagCondition>; 2]) -> S3Result<()> {
    let holds =
        |it: ETagCondition| it.as_etag().is_none_or(|it| it.value() == chunk.digest.to_string());
    if must.map(holds) == Some(false) {
        return Err(s3_error!(PreconditionFailed));
    }
    if must_not.map(holds) == Some(true) { Err(s3_error!(NotModified)) } else { Ok(()) }
}

impl Gateway {
    pub fn new(client: Client) -> Gateway {
        Gateway { client, memory: Memory::new(), uploads: Mutex::default() }
    }

    fn uploads(&self) -> MutexGuard<'_, Uploads> {
        self.uploads.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn describe(&self, bucket: &str, key: &str) -> S3Result<Chunk> {
        Ok(self.client.locate(id_of(bucket, key)?).await.map_err(to_s3)?.record.chunk)
    }

    /// Deleting what is not there succeeds, as everywhere. Zarr does so for each empty chunk.
    async fn delete(&self, bucket: &str, key: &str) -> S3Result<()> {
        match self.client.locate(id_of(bucket, key)?).await {
            Err(Error::NotFound) => Ok(()),
            Err(error) => Err(to_s3(error)),
            Ok(_) => Err(s3_error!(NotImplemented, "an admin frees whole runs: chunkcast retire")),
        }
    }

    async fn write(&self, id: ChunkId, bytes: Bytes) -> S3Result<Option<ETag>> {
        let digest = Digest::of(&bytes);
        self.client.put(id, bytes).await.map_err(|failed| to_s3(failed.error))?;
        Ok(tag(digest))
    }
}

#[async_trait::async_trait]
impl S3 for Gateway {
    async fn put_object(&self, mut request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        refuse_promises(&request)?;
        self.uploads().forget_abandoned();
        let input = &mut request.input;
        let id = id_of(&input.bucket, &input.key)?;
        let bytes = self.memory.receive(input.body.take(), input.content_length).await?;
        verify(&request, &bytes)?;
        let e_tag = self.write(id, bytes).await?;
        Ok(S3Response::new(PutObjectOutput { e_tag, ..Default::default() }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        self.uploads().forget_abandoned();
        let input = request.input;
        refuse_if(input.version_id.is_some() || input.part_number.is_some(), "versions or parts")?;
        let chunk = self.describe(&input.bucket, &input.key).await?;
        check_conditions(&chunk, [input.if_match, input.if_none_match])?;
        let size = u64::from(chunk.size);
        let range = input.range.map(|range| range.check(size)).transpose()?;
        // The last bytes of an empty object have no position to name, so it is sent whole.
        let range = range.filter(|range| !range.is_empty());
        let room = self.memory.reserve(size as usize).await?;
        // Only a whole chunk can be verified, so a range is cut from one.
        let whole = room.fill(self.client.get(chunk.id).await.map_err(to_s3)?);
        let part = range.clone().unwrap_or(0..size);
        let bytes = whole.slice(part.start as usize..part.end as usize);
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some(bytes.len() as i64),
            content_range: range.map(|it| format!("bytes {}-{}/{size}", it.start, it.end - 1)),
            body: Some(s3s::Body::from(bytes).into()),
            accept_ranges: Some("bytes".into()),
            e_tag: tag(chunk.digest),
            last_modified: timeless(),
            ..Default::default()
        }))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        let input = request.input;
        refuse_if(input.version_id.is_some() || input.part_number.is_some(), "versions or parts")?;
        let chunk = self.describe(&input.bucket, &input.key).await?;
        check_conditions(&chunk, [input.if_match, input.if_none_match])?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(chunk.size.into()),
            accept_ranges: Some("bytes".into()),
            e_tag: tag(chunk.digest),
            last_modified: timeless(),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Answer<DeleteObjectOutput> {
        self.delete(&request.input.bucket, &request.input.key).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Answer<DeleteObjectsOutput> {
        let mut deleted = Vec::new();
        for ObjectIdentifier { key, .. } in request.input.delete.objects {
            self.delete(&request.input.bucket, &key).await?;
            deleted.push(DeletedObject { key: Some(key), ..Default::default() });
        }
        Ok(S3Response::new(DeleteObjectsOutput { deleted: Some(deleted), ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Answer<ListObjectsV2Output> {
        let input = request.input;
        let root = format!("{}/", input.bucket);
        let prefix = format!("{root}{}", input.prefix.as_deref().unwrap_or_default());
        let after = input.continuation_token.as_ref().or(input.start_after.as_ref());
        let after = format!("{root}{}", after.map_or("", String::as_str));
        let limit = input.max_keys.unwrap_or(MAX_KEYS).clamp(0, MAX_KEYS);
        let folding = (prefix.as_str(), input.delimiter.as_deref().unwrap_or_default());
        let listing = list(&self.client, folding, &after, limit as usize).await.map_err(to_s3)?;
        let key = |id: &str| Some(id[root.len()..].to_owned());
        let object = |chunk: &Chunk| Object {
            key: key(chunk.id.as_str()),
            size: Some(chunk.size.into()),
            e_tag: tag(chunk.digest),
            last_modified: timeless(),
            ..Default::default()
        };
        let folders = listing.folders.iter().map(|folder| CommonPrefix { prefix: key(folder) });
        let resume_after = listing.resume_after.as_deref().filter(|_| limit > 0).and_then(key);
        Ok(S3Response::new(ListObjectsV2Output {
            key_count: Some((listing.chunks.len() + listing.folders.len()) as i32),
            contents: Some(listing.chunks.iter().map(object).collect()),
            common_prefixes: Some(folders.collect()),
            is_truncated: Some(resume_after.is_some()),
            next_continuation_token: resume_after,
            continuation_token: input.continuation_token,
            max_keys: Some(limit),
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            ..Default::default()
        }))
    }

    async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> Answer<ListObjectsOutput> {
        let marker = request.input.marker.clone();
        let page = self.list_objects_v2(request.map_input(Into::into)).await?.output;
        Ok(S3Response::new(ListObjectsOutput {
            contents: page.contents,
            common_prefixes: page.common_prefixes,
            is_truncated: page.is_truncated,
            next_marker: page.next_continuation_token,
            marker,
            max_keys: page.max_keys,
            name: page.name,
            prefix: page.prefix,
            delimiter: page.delimiter,
            ..Default::default()
        }))
    }

    async fn list_buckets(&self, _: S3Request<ListBucketsInput>) -> Answer<ListBucketsOutput> {
        let listing = list(&self.client, ("", "/"), "", MAX_BUCKETS).await.map_err(to_s3)?;
        refuse_if(listing.resume_after.is_some(), "listing of so many buckets")?;
        let bucket = |folder: &String| Bucket {
            name: Some(folder.trim_end_matches('/').into()),
            creation_date: timeless(),
            ..Default::default()
        };
        let buckets = Some(listing.folders.iter().map(bucket).collect());
        Ok(S3Response::new(ListBucketsOutput { buckets, ..Default::default() }))
    }

    /// A bucket is only the start of an ID, so every one exists.
    async fn head_bucket(&self, _: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    async fn create_bucket(&self, _: S3Request<CreateBucketInput>) -> Answer<CreateBucketOutput> {
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        refuse_promises(&request)?;
        let CreateMultipartUploadInput { bucket, key, .. } = request.input;
        let upload_id = Some(self.uploads().begin(id_of(&bucket, &key)?)?);
        let (bucket, key) = (Some(bucket), Some(key));
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket,
            key,
            upload_id,
            ..Default::default()
        }))
    }

    async fn upload_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> Answer<UploadPartOutput> {
        let input = &mut request.input;
        let bytes = self.memory.receive(input.body.take(), input.content_length).await?;
        verify(&request, &bytes)?;
        let (input, digest) = (request.input, Digest::of(&bytes));
        let id = id_of(&input.bucket, &input.key)?;
        self.uploads().add(&input.upload_id, &id, input.part_number, (digest, bytes))?;
        Ok(S3Response::new(UploadPartOutput { e_tag: tag(digest), ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        refuse_promises(&request)?;
        let CompleteMultipartUploadInput { bucket, key, upload_id, multipart_upload, .. } =
            request.input;
        let (id, named) = (id_of(&bucket, &key)?, multipart_upload.and_then(|it| it.parts));
        let parts = self.uploads().gather(&upload_id, &id, &named.unwrap_or_default())?;
        let room = self.memory.reserve(parts.iter().map(Bytes::len).sum()).await?;
        let e_tag = self.write(id, room.fill(parts.concat().into())).await?;
        self.uploads().end(&upload_id);
        let (bucket, key) = (Some(bucket), Some(key));
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket,
            key,
            e_tag,
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        self.uploads().end(&request.input.upload_id);
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }
}
