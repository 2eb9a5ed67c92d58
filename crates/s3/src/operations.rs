//! The operations. Each also needs its line in `access_keys.rs`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::SystemTime;

use chunkcast_client::{CommitTime, Error, Run};
use chunkcast_files::folding::list_retired;
use chunkcast_files::{Content, FileInfo, IfPresent};
use chunkcast_wire::{Digest, MAX_CHUNK_BYTES};
use http::{HeaderMap, HeaderValue, Method};
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

use crate::asked;
use crate::attributes::Attributes;
use crate::body::Body;
use crate::checksum::TYPE_HEADER;
use crate::conditions::Conditions;
use crate::errors::{id_of, refuse_if, to_s3};
use crate::forms::Fields;
use crate::gateway::Gateway;
use crate::listing::{list, url_encode};
use crate::metadata::Metadata;
use crate::reads::{Selection, list_parts};
use crate::side_chunks;
use crate::tags::Tags;
use crate::uploads::{self, MAX_PARTS, Scheme, Upload};

const MAX_KEYS: i32 = 1000;
const MAX_BUCKETS: i32 = 10_000;
/// Completing an upload reads it back. For a larger one than this, that may outlast a client's
/// timeout, so the response begins at once, as Amazon's does, and ends with the outcome.
const SLOW_COMPLETION_BYTES: u64 = 1 << 30;
/// With its default `max_dirty_data`, s3fs-fuse uploads a file that is still being written, in the write
/// that takes it to 5 GiB. It means to replace that, and the request is like that for a finished file.
const UNFINISHED_BYTES_OF_A_MOUNT: Range<u64> = 5 << 30..(5 << 30) + (1 << 20);
/// Headers that ask for something which the gateway cannot give, and must not seem to.
const UNSUPPORTED_HEADERS: [&str; 5] = [
    "x-amz-server-side-encryption",
    "x-amz-object-lock",
    "x-amz-write-offset",
    "x-amz-grant",
    "x-amz-tagging",
];
/// No object is public or has rights of its own, so these describe every object truly.
const PRIVATE_ACLS: [&str; 3] = ["private", "bucket-owner-read", "bucket-owner-full-control"];

type Answer<T> = S3Result<S3Response<T>>;

fn tag(digest: Digest) -> Option<ETag> {
    Some(ETag::Strong(digest.to_string()))
}

/// Tools insist on a time, so what has none is dated 1970.
fn date(time: Option<CommitTime>) -> Option<Timestamp> {
    Some(time.map_or(SystemTime::UNIX_EPOCH, SystemTime::from).into())
}

/// No type is kept, but s3fs-fuse takes a folder's marker for a file unless it has a folder's type.
fn content_type(key: &str, size: u64) -> Option<ContentType> {
    let is_marker = size == 0 && key.ends_with('/');
    Some(if is_marker { "application/x-directory" } else { "binary/octet-stream" }.into())
}

fn owner() -> Option<Owner> {
    Some(Owner { id: Some("chunkcast".into()), display_name: Some("chunkcast".into()) })
}

/// The name after which a listing goes on.
fn name_in(token: &str) -> S3Result<String> {
    let name = urlencoding::decode(token);
    name.map(Into::into).map_err(|_| s3_error!(InvalidArgument, "bad continuation token"))
}

fn refuse_unsupported(headers: &HeaderMap) -> S3Result<()> {
    let asks = |prefix: &str| headers.keys().any(|name| name.as_str().starts_with(prefix));
    let what = "encryption, object locks, appending, grants or tags";
    refuse_if(UNSUPPORTED_HEADERS.into_iter().any(asks), what)?;
    let is_public = |acl: &HeaderValue| !PRIVATE_ACLS.iter().any(|private| acl == private);
    refuse_if(headers.get("x-amz-acl").is_some_and(is_public), "public access")
}

/// s3fs-fuse uploads a new file while it is still empty, and means to replace that.
fn is_of_a_mount(headers: &HeaderMap) -> bool {
    headers.get("user-agent").is_some_and(|agent| agent.as_bytes().starts_with(b"s3fs/"))
}

/// Whether a write has the one condition that can be met, `If-None-Match: *`.
fn is_conditional(headers: &HeaderMap) -> S3Result<bool> {
    refuse_if(headers.contains_key("if-match"), "replacing of objects")?;
    let Some(condition) = headers.get("if-none-match") else { return Ok(false) };
    refuse_if(condition != "*", "If-None-Match on a write, other than *,")?;
    Ok(true)
}

/// The object that a GET or a HEAD names, and its [`Selection`]. Their inputs share fields but no type.
macro_rules! select_for {
    ($gateway:expr, $request:expr) => {{
        refuse_unsupported(&$request.headers)?;
        let input = $request.input;
        refuse_if(input.version_id.is_some(), "versions")?;
        let file = $gateway.locate(&input.bucket, &input.key).await?;
        let conditions = Conditions {
            headers: &$request.headers,
            if_modified_since: input.if_modified_since,
            if_unmodified_since: input.if_unmodified_since,
        };
        conditions.check(&file)?;
        let range = input.range.filter(|_| conditions.allow_range(&file));
        let selection =
            $gateway.select(&file, range, input.part_number, input.checksum_mode).await?;
        (file, selection)
    }};
}

impl Gateway {
    async fn locate(&self, bucket: &str, key: &str) -> S3Result<FileInfo> {
        self.files.locate(id_of(bucket, key)?).await.map_err(to_s3)
    }

    /// s3fs-fuse takes any failure to find a folder for its absence, and a mirror of the mount would
    /// then delete its copy. So a retired run stays a folder there, and reading that fails.
    /// A name within it may have been a file's, and must not turn into a folder.
    async fn is_retired_folder_of_a_mount(
        &self,
        request: &S3Request<HeadObjectInput>,
    ) -> S3Result<bool> {
        let HeadObjectInput { bucket, key, .. } = &request.input;
        if !(key.ends_with('/') && is_of_a_mount(&request.headers)) {
            return Ok(false);
        }
        let folder = id_of(bucket, key)?.to_string();
        match self.files.client().retired_runs(&folder[..folder.len() - 1], &folder).await {
            Ok(page) => Ok(page.runs.iter().any(|run| run.prefix() == folder)),
            Err(Error::Retired) => Ok(false),
            Err(error) => Err(to_s3(error)),
        }
    }

    /// Deleting what is not there succeeds, as everywhere. Zarr does so for each empty chunk.
    async fn delete(&self, bucket: &str, key: &str) -> S3Result<()> {
        match self.files.client().locate(id_of(bucket, key)?).await {
            Err(Error::NotFound) => Ok(()),
            Err(error) => Err(to_s3(error)),
            Ok(_) => Err(s3_error!(NotImplemented, "an admin frees whole runs: chunkcast retire")),
        }
    }

    async fn is_empty(&self, bucket: &str) -> S3Result<bool> {
        let listing = list(&self.files, (&format!("{bucket}/"), "/"), "", 0).await;
        Ok(listing?.resume_after.is_none())
    }
}

#[async_trait::async_trait]
impl S3 for Gateway {
    async fn put_object(&self, mut request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        let fields = request.extensions.get::<Fields>().cloned();
        asked::gather(&mut request)?;
        refuse_unsupported(&request.headers)?;
        let is_template =
            request.method == Method::POST && request.input.key.contains("${filename}");
        refuse_if(is_template, "filling in of ${filename}")?;
        // A form's policy was checked against the library's reading of its fields, so that counts.
        let input = &request.input;
        for (name, value) in [
            ("content-md5", &input.content_md5),
            ("x-amz-checksum-crc32", &input.checksum_crc32),
            ("x-amz-checksum-crc32c", &input.checksum_crc32c),
            ("x-amz-checksum-crc64nvme", &input.checksum_crc64nvme),
            ("x-amz-checksum-sha1", &input.checksum_sha1),
            ("x-amz-checksum-sha256", &input.checksum_sha256),
        ] {
            if let Some(value) = value {
                request.headers.insert(name, value.parse().map_err(|_| s3_error!(BadDigest))?);
            }
        }

        let stream = request.input.body.take();
        let input = &request.input;
        let body = Body::new(&request, stream, input.content_length)?;
        let id = id_of(&input.bucket, &input.key)?;
        let if_present = match is_conditional(&request.headers)? {
            true => IfPresent::Conflict { token: rand::random() },
            false => IfPresent::Succeed,
        };
        let tags = fields.map_or(Ok(None), |fields| Tags::of_form(&fields))?;
        let is_placeholder =
            body.size() == 0 && is_of_a_mount(&request.headers) && !input.key.ends_with('/');
        refuse_if(
            is_placeholder,
            "empty file from s3fs-fuse, which would hold its name for ever,",
        )?;
        let metadata = Metadata::of_upload(&request.headers)?.map(Metadata::into_side_chunk);
        let beside = metadata.into_iter().chain(tags.as_ref().map(Tags::to_side_chunk)).collect();
        let (digest, checksums) = self.store(id, body, if_present, beside).await?;
        if let Some(tags) = tags {
            let file = self.locate(&input.bucket, &input.key).await?;
            tags.check_are_kept(&self.files, &file).await?;
        }
        let output = PutObjectOutput { e_tag: tag(digest), ..Default::default() };
        Ok(S3Response::with_headers(output, checksums))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        let (file, Selection { range, content_range, parts_count, checksum }) =
            select_for!(self, request);
        let (download, mut headers) = tokio::try_join!(
            self.fetch(&file, range.clone()),
            Metadata::headers_of(&self.files, &file)
        )?;
        headers.extend(checksum.into_headers(download.first_bytes()));
        let output = GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range,
            content_type: content_type(file.id().as_str(), file.size),
            parts_count,
            body: Some(download.body),
            accept_ranges: Some("bytes".into()),
            e_tag: tag(file.digest),
            last_modified: date(file.record.committed_at),
            ..Default::default()
        };
        Ok(S3Response::with_headers(output, headers))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        if self.is_retired_folder_of_a_mount(&request).await? {
            return Ok(S3Response::new(HeadObjectOutput {
                content_length: Some(0),
                content_type: content_type(&request.input.key, 0),
                last_modified: date(None),
                ..Default::default()
            }));
        }
        let (file, Selection { range, content_range, parts_count, checksum }) =
            select_for!(self, request);
        let checksum = self.resolve(&file, checksum).await?;
        let output = HeadObjectOutput {
            parts_count,
            content_length: Some((range.end - range.start) as i64),
            content_range,
            content_type: content_type(file.id().as_str(), file.size),
            accept_ranges: Some("bytes".into()),
            e_tag: tag(file.digest),
            last_modified: date(file.record.committed_at),
            ..Default::default()
        };
        let mut headers = Metadata::headers_of(&self.files, &file).await?;
        headers.extend(checksum.map(|it| it.to_headers()).unwrap_or_default());
        Ok(S3Response::with_headers(output, headers))
    }

    async fn get_object_attributes(
        &self,
        request: S3Request<GetObjectAttributesInput>,
    ) -> Answer<GetObjectAttributesOutput> {
        refuse_unsupported(&request.headers)?;
        let input = request.input;
        refuse_if(input.version_id.is_some(), "versions")?;
        let names = input.object_attributes.iter().flat_map(|it| it.as_str().split(','));
        let names = Vec::from_iter(names.map(str::trim));
        let wants = |name| names.contains(&name);
        let file = self.locate(&input.bucket, &input.key).await?;
        let attributes = Attributes::load(&self.files, &file).await?;
        let checksum = match wants(ObjectAttributes::CHECKSUM) {
            true => self.checksum_of(&file, &attributes).await?,
            false => None,
        };
        Ok(S3Response::new(GetObjectAttributesOutput {
            checksum: checksum.map(|it| it.to_fields()),
            e_tag: tag(file.digest).filter(|_| wants(ObjectAttributes::ETAG)),
            object_size: wants(ObjectAttributes::OBJECT_SIZE).then_some(file.size as i64),
            object_parts: list_parts(&attributes, input.part_number_marker, input.max_parts)
                .filter(|_| wants(ObjectAttributes::OBJECT_PARTS)),
            storage_class: wants(ObjectAttributes::STORAGE_CLASS)
                .then(|| StorageClass::from_static(StorageClass::STANDARD)),
            last_modified: date(file.record.committed_at),
            ..Default::default()
        }))
    }

    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Answer<GetObjectTaggingOutput> {
        let input = request.input;
        refuse_if(input.version_id.is_some(), "versions")?;
        let file = self.locate(&input.bucket, &input.key).await?;
        let tag_set = Tags::load(&self.files, &file).await?;
        Ok(S3Response::new(GetObjectTaggingOutput { tag_set, ..Default::default() }))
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
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        if delete.objects.len() > MAX_KEYS as usize {
            return Err(s3_error!(MalformedXML, "name {MAX_KEYS} objects at most"));
        }
        let mut deleted = Vec::new();
        for ObjectIdentifier { key, .. } in delete.objects {
            self.delete(&bucket, &key).await?;
            deleted.push(DeletedObject { key: Some(key), ..Default::default() });
        }
        Ok(S3Response::new(DeleteObjectsOutput { deleted: Some(deleted), ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Answer<ListObjectsV2Output> {
        let mut input = request.input;
        // s3fs-fuse checks a bucket with a bare listing, of which it reads only the status. A retired
        // run must not fail that.
        if is_of_a_mount(&request.headers) && input.max_keys.is_none() {
            input.delimiter.get_or_insert_with(|| "/".into());
        }
        let encode: fn(&str) -> String = match input.encoding_type.as_ref().map(|it| it.as_str()) {
            None => str::to_owned,
            Some(EncodingType::URL) => url_encode,
            Some(_) => return Err(s3_error!(InvalidArgument, "the only encoding type is url")),
        };
        let limit = input.max_keys.unwrap_or(MAX_KEYS).min(MAX_KEYS);
        let count =
            usize::try_from(limit).map_err(|_| s3_error!(InvalidArgument, "bad max-keys"))?;
        let root = format!("{}/", input.bucket);
        let prefix = input.prefix.unwrap_or_default();
        let delimiter = input.delimiter.filter(|it| !it.is_empty());
        let token = input.continuation_token.as_ref().filter(|it| !it.is_empty());
        let token = token.map(|it| name_in(it)).transpose()?;
        let after = token.as_ref().or(input.start_after.as_ref());
        let after = format!("{root}{}", after.map_or("", |it| it));
        let folding = (&*format!("{root}{prefix}"), delimiter.as_deref().unwrap_or_default());
        let listing = list(&self.files, folding, &after, count).await?;

        let key = |id: &str| Some(encode(&id[root.len()..]));
        let object = |file: &FileInfo| Object {
            key: key(file.id().as_str()),
            size: Some(file.size as i64),
            e_tag: tag(file.digest),
            last_modified: date(file.record.committed_at),
            storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
            owner: owner().filter(|_| input.fetch_owner == Some(true)),
            ..Default::default()
        };
        let folders = listing.folders.iter().map(|folder| CommonPrefix { prefix: key(folder) });
        let resume_after = listing.resume_after.as_deref().filter(|_| limit > 0);
        Ok(S3Response::new(ListObjectsV2Output {
            key_count: Some((listing.files.len() + listing.folders.len()) as i32),
            contents: Some(listing.files.iter().map(object).collect()),
            common_prefixes: Some(folders.collect()),
            is_truncated: Some(resume_after.is_some()),
            // Clients hand a token back as it is, and XML cannot hold every name.
            next_continuation_token: resume_after.map(|id| url_encode(&id[root.len()..])),
            continuation_token: input.continuation_token,
            start_after: input.start_after.as_deref().map(encode),
            max_keys: Some(limit),
            name: Some(input.bucket),
            prefix: Some(encode(&prefix)),
            delimiter: delimiter.as_deref().map(encode),
            encoding_type: input.encoding_type,
            ..Default::default()
        }))
    }

    async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> Answer<ListObjectsOutput> {
        let prefix = request.input.prefix.clone().unwrap_or_default();
        let as_version_2 = |input: ListObjectsInput| ListObjectsV2Input {
            fetch_owner: Some(true),
            ..input.into()
        };
        let page = self.list_objects_v2(request.map_input(as_version_2)).await?.output;
        let is_encoded = page.encoding_type.is_some();
        let marker = |token: String| if is_encoded { Ok(token) } else { name_in(&token) };
        // In this version clients do not decode the prefix, so it is encoded only if it must be.
        let fits_xml = !prefix.contains(['\u{fffe}', '\u{ffff}']);
        Ok(S3Response::new(ListObjectsOutput {
            contents: page.contents,
            common_prefixes: page.common_prefixes,
            is_truncated: page.is_truncated,
            next_marker: page.next_continuation_token.map(marker).transpose()?,
            marker: Some(page.start_after.unwrap_or_default()),
            max_keys: page.max_keys,
            name: page.name,
            prefix: if fits_xml { Some(prefix) } else { page.prefix },
            delimiter: page.delimiter,
            encoding_type: page.encoding_type,
            ..Default::default()
        }))
    }

    async fn list_buckets(
        &self,
        request: S3Request<ListBucketsInput>,
    ) -> Answer<ListBucketsOutput> {
        let ListBucketsInput { prefix, continuation_token, max_buckets, .. } = request.input;
        let limit = max_buckets.unwrap_or(MAX_BUCKETS).clamp(1, MAX_BUCKETS) as usize;
        let start = prefix.as_deref().unwrap_or("");
        let after = continuation_token.map(|token| Run::new(&token)).transpose();
        let mut after = after.map_err(|_| s3_error!(InvalidArgument, "bad continuation token"))?;
        let (client, token) = (self.files.client(), after.clone());
        let mut runs = BTreeMap::new();
        // A limited key's buckets are those that its prefixes lie in, whether or not they hold anything.
        let prefixes = client.grant().map_or(&[][..], |grant| &grant.prefixes);
        let own = prefixes.iter().filter_map(|it| Run::new(it.prefix().split('/').next()?).ok());
        let own = own.filter(|it| it.prefix().starts_with(start) && Some(it) > token.as_ref());
        runs.extend(own.map(|run| (run, None)));
        while prefixes.is_empty() && runs.len() <= limit {
            let page = client.runs_as_logged(None, after).await.map_err(to_s3)?;
            let wanted = page.runs.into_iter().filter(|it| it.run.prefix().starts_with(start));
            runs.extend(wanted.map(|it| (it.run, it.first_commit)));
            after = page.next;
            if after.is_none() {
                break;
            }
        }
        // A retired run stays a bucket, or a mirror of all buckets would lose it.
        if prefixes.is_empty() {
            let token = token.as_ref().map_or("", Run::prefix);
            let retired = list_retired(client, (start, "/"), token, limit).await.map_err(to_s3)?;
            for run in retired.folders.iter().filter_map(|folder| Run::new(folder).ok()) {
                runs.entry(run).or_default();
            }
        }
        let is_cut_short = runs.len() > limit;
        refuse_if(is_cut_short && max_buckets.is_none(), "listing of so many buckets at once")?;
        let bucket = |(run, first_commit): (Run, _)| Bucket {
            name: Some(run.stem().into()),
            creation_date: date(first_commit),
            ..Default::default()
        };
        let buckets = Vec::from_iter(runs.into_iter().take(limit).map(bucket));
        Ok(S3Response::new(ListBucketsOutput {
            continuation_token: buckets
                .last()
                .filter(|_| is_cut_short)
                .and_then(|it| it.name.clone()),
            buckets: Some(buckets),
            owner: owner(),
            prefix,
        }))
    }

    /// A bucket is only the start of an ID, so every one exists.
    async fn head_bucket(&self, _: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    async fn get_bucket_location(
        &self,
        _: S3Request<GetBucketLocationInput>,
    ) -> Answer<GetBucketLocationOutput> {
        Ok(S3Response::new(GetBucketLocationOutput::default()))
    }

    /// A name for a new run must keep to Amazon's rules, because some tools cannot use any other.
    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Answer<CreateBucketOutput> {
        refuse_unsupported(&request.headers)?;
        let CreateBucketInput { bucket, object_lock_enabled_for_bucket, .. } = request.input;
        refuse_if(object_lock_enabled_for_bucket == Some(true), "object locks")?;
        let is_valid = s3s::path::check_bucket_name(&bucket)
            && !bucket.contains(".-")
            && !bucket.contains("-.");
        if !is_valid && self.is_empty(&bucket).await? {
            return Err(s3_error!(InvalidBucketName));
        }
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Answer<DeleteBucketOutput> {
        if !self.is_empty(&request.input.bucket).await? {
            return Err(s3_error!(BucketNotEmpty, "an admin frees whole runs: chunkcast retire"));
        }
        Ok(S3Response::new(DeleteBucketOutput::default()))
    }

    async fn create_multipart_upload(
        &self,
        mut request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        asked::gather(&mut request)?;
        let S3Request { mut input, mut headers, .. } = request;
        refuse_unsupported(&headers)?;
        let header = |name| Some(headers.get(name)?.to_str().ok()?.to_owned());
        input.checksum_algorithm =
            input.checksum_algorithm.or(header("x-amz-checksum-algorithm").map(Into::into));
        input.checksum_type = header(TYPE_HEADER).map(Into::into);
        let scheme = input.checksum_algorithm.as_ref();
        let scheme = scheme.map(|it| Scheme::asked_for(it.as_str(), input.checksum_type.as_ref()));
        let id = id_of(&input.bucket, &input.key)?;
        let upload_id =
            uploads::name_of(&id, rand::random(), scheme.transpose()?, is_conditional(&headers)?);
        self.upload_holds.renew(self.files.client(), &id, Upload::outcome_of(&id, &upload_id)?);
        headers.remove("content-md5");
        if let Some(metadata) = Metadata::of_upload(&headers)? {
            Upload::open(&self.files, id, &upload_id).await?.keep(metadata).await?;
        }
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            upload_id: Some(upload_id),
            checksum_algorithm: input.checksum_algorithm,
            checksum_type: input.checksum_type,
            ..Default::default()
        }))
    }

    async fn upload_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> Answer<UploadPartOutput> {
        asked::gather(&mut request)?;
        refuse_unsupported(&request.headers)?;
        let stream = request.input.body.take();
        let input = &request.input;
        if !(1..=MAX_PARTS).contains(&input.part_number) {
            return Err(s3_error!(InvalidArgument, "parts are numbered from 1 to {MAX_PARTS}"));
        }
        let body = Body::new(&request, stream, input.content_length)?;
        let id = id_of(&input.bucket, &input.key)?;
        let upload = Upload::open(&self.files, id.clone(), &input.upload_id).await?;
        let is_too_late = is_conditional(&request.headers)? && !upload.is_conditional;
        refuse_if(is_too_late, "condition on a part, unless its upload began with it,")?;
        self.upload_holds.renew(
            self.files.client(),
            &id,
            Upload::outcome_of(&id, &input.upload_id)?,
        );
        let (content, checksums) = self.store_parts(id, body).await?;
        let e_tag = Some(ETag::Strong(upload.add(input.part_number, &content).await?));
        let output = UploadPartOutput { e_tag, ..Default::default() };
        Ok(S3Response::with_headers(output, checksums))
    }

    async fn complete_multipart_upload(
        &self,
        mut request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        asked::gather(&mut request)?;
        let S3Request { input, headers, .. } = request;
        refuse_unsupported(&headers)?;
        let id = id_of(&input.bucket, &input.key)?;
        let upload = Upload::open(&self.files, id.clone(), &input.upload_id).await?;
        let if_present = upload.if_present(is_conditional(&headers)?);
        let named = input.multipart_upload.and_then(|it| it.parts).unwrap_or_default();
        let parts = upload.gather(&named).await?;
        let size: u64 = parts.iter().map(|part| part.size).sum();
        if headers.get("x-amz-mp-object-size").is_some_and(|stated| *stated != size.to_string()) {
            return Err(s3_error!(InvalidRequest, "the parts have {size} bytes in all"));
        }
        refuse_if(
            is_of_a_mount(&headers) && UNFINISHED_BYTES_OF_A_MOUNT.contains(&size),
            "file of 5 GiB from s3fs-fuse, which may be the start of a larger one unless it has \
             -o max_dirty_data=-1,",
        )?;

        // If the object is there already as one chunk, that is read whole.
        let reservation = self.upload_memory.reserve(size.min(MAX_CHUNK_BYTES as u64)).await?;
        let is_slow = size > SLOW_COMPLETION_BYTES;
        if is_slow {
            upload.refuse_plain_conflict(&parts, if_present).await?;
        }
        let files = self.files.clone();
        let complete = async move {
            let (content, attributes) = upload.verify(parts, &headers).await?;
            let metadata = upload.metadata().await?.map(Metadata::into_side_chunk);
            let beside = metadata.into_iter().chain(attributes.to_side_chunk()).collect();
            upload.begin_completion().await?;
            let commit = files.commit(id.clone(), &content, if_present);
            side_chunks::save_with(
                &files,
                (&id, content.digest, if_present),
                Content::COMMIT_BYTES,
                beside,
                commit,
            )
            .await?;
            drop(reservation);
            let checksum = attributes.checksum.map(|it| it.to_fields()).unwrap_or_default();
            Ok(CompleteMultipartUploadOutput {
                bucket: Some(input.bucket),
                key: Some(input.key),
                e_tag: tag(content.digest),
                checksum_crc32: checksum.checksum_crc32,
                checksum_crc32c: checksum.checksum_crc32c,
                checksum_crc64nvme: checksum.checksum_crc64nvme,
                checksum_sha1: checksum.checksum_sha1,
                checksum_sha256: checksum.checksum_sha256,
                checksum_type: checksum.checksum_type,
                ..Default::default()
            })
        };
        Ok(S3Response::new(if is_slow {
            CompleteMultipartUploadOutput { future: Some(Box::pin(complete)), ..Default::default() }
        } else {
            complete.await?
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        let AbortMultipartUploadInput { bucket, key, upload_id, .. } = request.input;
        let id = id_of(&bucket, &key)?;
        let upload = Upload::open(&self.files, id.clone(), &upload_id).await?;
        self.upload_holds.release(&Upload::outcome_of(&id, &upload_id)?);
        upload.abort().await?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }
}
