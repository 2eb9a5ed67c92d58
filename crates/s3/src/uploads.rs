//! Multipart uploads, for which the gateway keeps no state.
//!
//! Each uploaded part goes straight to the cluster, followed by a *receipt*: a small chunk that
//! lists where its bytes are, named by a hash of the upload, the part's number and its ETag. The
//! request to complete an upload names exactly those, so any gateway can complete it, at any time
//! and any number of times.
//!
//! A sealed run or a full quota takes no receipt, yet must take a retry. There a part's ETag holds its
//! size too, and the completion compares the parts with the stored object.

use std::time::Duration;

use chunkcast_client::{Bytes, ChunkId, Error, Hashed};
use chunkcast_files::{Content, Files, IfPresent, Part, Reader, internal_id};
use chunkcast_wire::Digest;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::HeaderMap;
use s3s::dto::{ChecksumType, CompletedPart};
use s3s::{S3Result, s3_error};

use crate::attributes::{Attributes, UploadedPart};
use crate::checksum::{Algorithm, Hasher, ObjectChecksum, TYPE_HEADER};
use crate::errors::to_s3;
use crate::metadata::Metadata;
use crate::side_chunks::{self, Kind};

pub const MAX_PARTS: i32 = 10_000;
const RECEIPTS_IN_FLIGHT: usize = 32;
/// For each of the few reads that come before the answer to a slow completion begins.
const LOOK_FOR_CONFLICT: Duration = Duration::from_secs(5);
/// The fact that an abort records with no bytes, and a completion with one, so that the log picks one.
const OUTCOME: &str = "aborted";

pub struct Upload {
    files: Files,
    id: ChunkId,
    name: String,
    token: u128,
    scheme: Option<Scheme>,
    /// It was begun with `If-None-Match: *`.
    pub is_conditional: bool,
}

/// How the object's checksum is made.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Scheme {
    algorithm: Algorithm,
    is_composite: bool,
}

/// A part that a request to complete an upload names.
pub struct NamedPart {
    number: i32,
    /// What the request says of its bytes.
    stated: Vec<(Algorithm, String)>,
    digest: String,
    pub size: u64,
    /// `None` if it has no receipt.
    chunks: Option<Vec<Part>>,
}

impl Scheme {
    /// The one that a request to begin an upload asks for, with Amazon's default for the type.
    pub fn asked_for(algorithm: &str, kind: Option<&ChecksumType>) -> S3Result<Scheme> {
        let algorithm = Algorithm::named(algorithm)
            .ok_or_else(|| s3_error!(InvalidRequest, "the checksum algorithm is unknown"))?;
        let by_default = algorithm != Algorithm::Crc64nvme;
        let is_composite = kind.map_or(by_default, |it| it.as_str() == ChecksumType::COMPOSITE);
        Ok(Scheme { algorithm, is_composite })
    }

    fn suffix(self) -> String {
        let kind = if self.is_composite { "composite" } else { "full" };
        format!("-{}-{kind}", self.algorithm.name())
    }

    fn from_suffix(suffix: &str) -> Option<Scheme> {
        let (algorithm, kind) = suffix.strip_prefix('-')?.split_once('-')?;
        Some(Scheme { algorithm: Algorithm::named(algorithm)?, is_composite: kind == "composite" })
    }
}

/// An upload's name is a random number, a hash that ties it to its object and its condition, and its scheme.
pub fn name_of(id: &ChunkId, nonce: u64, scheme: Option<Scheme>, is_conditional: bool) -> String {
    let suffix = scheme.map(Scheme::suffix).unwrap_or_default();
    let condition = if is_conditional { "*" } else { "" };
    let check = Digest::of(format!("{nonce:016x}{suffix}{condition} {id}").as_bytes()).to_string();
    format!("{nonce:016x}{}{suffix}", &check[..16])
}

impl Upload {
    /// The upload with this name, if it was begun for this object and has not been aborted.
    pub async fn open(files: &Files, id: ChunkId, name: &str) -> S3Result<Upload> {
        let (digits, suffix) = name.split_at_checked(32).unwrap_or_default();
        let scheme = Scheme::from_suffix(suffix);
        let token = u128::from_str_radix(digits, 16).map_err(|_| s3_error!(NoSuchUpload))?;
        let fits = |&it: &bool| name_of(&id, (token >> 64) as u64, scheme, it) == name;
        let is_conditional = [false, true].into_iter().find(fits);
        let is_conditional = is_conditional.ok_or_else(|| s3_error!(NoSuchUpload))?;
        let upload =
            Upload { files: files.clone(), id, name: name.into(), token, scheme, is_conditional };
        match files.client().locate(upload.chunk_for(OUTCOME)?).await {
            Ok(outcome) if outcome.record.chunk.size == 0 => Err(s3_error!(NoSuchUpload)),
            Ok(_) | Err(Error::NotFound) => Ok(upload),
            Err(error) => Err(to_s3(error)),
        }
    }

    /// The chunk that is stored once the upload is completed or aborted.
    pub fn outcome_of(id: &ChunkId, name: &str) -> S3Result<ChunkId> {
        chunk_for(id, name, OUTCOME)
    }

    /// Its token is the same for every attempt to complete this upload, and for no other upload.
    pub fn if_present(&self, is_completion_conditional: bool) -> IfPresent {
        match self.is_conditional || is_completion_conditional {
            true => IfPresent::Conflict { token: self.token },
            false => IfPresent::Succeed,
        }
    }

    /// The parts that were uploaded keep their space until their run is retired.
    pub async fn abort(&self) -> S3Result<()> {
        self.record(OUTCOME, Vec::new()).await.map(drop)
    }

    /// After `Ok`, the upload can no longer be aborted.
    pub async fn begin_completion(&self) -> S3Result<()> {
        self.record(OUTCOME, vec![1]).await.map(drop)
    }

    /// Returns the part's ETag.
    pub async fn add(&self, number: i32, content: &Content) -> S3Result<String> {
        let (digest, receipt) = (content.digest, Part::encode_list(&content.parts));
        let has_receipt =
            !content.is_barred && self.record(&format!("{number} {digest}"), receipt).await?;
        Ok(if has_receipt { digest.to_string() } else { format!("{digest}-{}", content.size()) })
    }

    /// Until the upload is completed. If it is barred, the object must have metadata already.
    pub async fn keep(&self, metadata: Metadata) -> S3Result<()> {
        if self.record("metadata", metadata.0).await? {
            return Ok(());
        }
        let file = self.files.locate(self.id.clone()).await.map_err(to_s3)?;
        let shown = side_chunks::load(&self.files, &file, Kind::Metadata).await.map_err(to_s3)?;
        shown.map(drop).ok_or_else(side_chunks::cannot_be_added)
    }

    pub async fn metadata(&self) -> S3Result<Option<Metadata>> {
        match self.files.client().get(self.chunk_for("metadata")?).await {
            Err(Error::NotFound) => Ok(None),
            kept => kept.map(|bytes| Some(Metadata(bytes.into()))).map_err(to_s3),
        }
    }

    /// Where the bytes of the named parts are, in order.
    pub async fn gather(&self, named: &[CompletedPart]) -> S3Result<Vec<NamedPart>> {
        if named.is_empty() || named.len() > MAX_PARTS as usize {
            return Err(s3_error!(MalformedXML, "name from 1 to {MAX_PARTS} parts"));
        }
        if !named.is_sorted_by(|a, b| a.part_number < b.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let receipts: Vec<_> = named.iter().map(|part| self.receipt(part)).collect();
        stream::iter(receipts).buffered(RECEIPTS_IN_FLIGHT).try_collect().await
    }

    async fn receipt(&self, named: &CompletedPart) -> S3Result<NamedPart> {
        let invalid = || s3_error!(InvalidPart);
        let (number, e_tag) = named.part_number.zip(named.e_tag.as_ref()).ok_or_else(invalid)?;
        let (digest, size, chunks) = match e_tag.value().split_once('-') {
            Some((digest, size)) => {
                let size = size.parse().ok().filter(|&it| it <= u64::MAX / MAX_PARTS as u64);
                (digest, size.ok_or_else(invalid)?, None)
            }
            None => {
                let id = self.chunk_for(&format!("{number} {}", e_tag.value()))?;
                let chunks = match self.files.client().get(id).await {
                    Ok(bytes) => Part::decode_list(&bytes).ok_or_else(invalid)?,
                    Err(Error::NotFound) => return Err(invalid()),
                    Err(error) => return Err(to_s3(error)),
                };
                (e_tag.value(), chunks.iter().map(|it| u64::from(it.size)).sum(), Some(chunks))
            }
        };
        let values = [
            &named.checksum_crc32,
            &named.checksum_crc32c,
            &named.checksum_crc64nvme,
            &named.checksum_sha1,
            &named.checksum_sha256,
        ];
        let stated = Algorithm::ALL.into_iter().zip(values);
        let stated = stated.filter_map(|(algorithm, value)| Some((algorithm, value.clone()?)));
        Ok(NamedPart { number, stated: stated.collect(), digest: digest.into(), size, chunks })
    }

    /// A failure that comes after an answer has begun has no status. So this finds the conflicts that
    /// show in the object's size, its condition, or its first or last bytes.
    pub async fn refuse_plain_conflict(
        &self,
        parts: &[NamedPart],
        write: IfPresent,
    ) -> S3Result<()> {
        // The completion may yet mend an object that cannot be read.
        let files = Files::new(self.files.client().with_timeout(LOOK_FOR_CONFLICT));
        let Ok(file) = files.locate(self.id.clone()).await else { return Ok(()) };
        let differs_at = async |start: u64, chunk: Option<&Part>| {
            let Some(chunk) = chunk else { return false };
            let range = start..start + u64::from(chunk.size);
            let stored = async { files.read(&file, range).await?.all().await }.await;
            stored.is_ok_and(|bytes| Digest::of(&bytes) != chunk.digest)
        };
        let first = parts.first().and_then(|it| it.chunks.as_ref()?.first());
        let last = parts.last().and_then(|it| it.chunks.as_ref()?.last());
        let is_conflict = file.size != parts.iter().map(|it| it.size).sum::<u64>()
            || ![IfPresent::Succeed, file.written_with()].contains(&write)
            || differs_at(0, first).await
            || differs_at(file.size - last.map_or(0, |it| it.size.into()), last).await;
        if is_conflict { Err(to_s3(Error::Conflict)) } else { Ok(()) }
    }

    /// Reads the parts back, for the digest of the whole and for the checksums. It checks every
    /// checksum that `headers` or the parts state.
    pub async fn verify(
        &self,
        parts: Vec<NamedPart>,
        headers: &HeaderMap,
    ) -> S3Result<(Content, Attributes)> {
        let stated = self.stated_checksums(headers)?;
        let scheme = self.scheme.or(stated.last().map(|(scheme, _)| *scheme));
        let schemes = Vec::from_iter(stated.iter().map(|(scheme, _)| *scheme).chain(scheme));
        let chunks = Vec::from_iter(parts.iter().flat_map(|part| &part.chunks).flatten().copied());
        let is_barred = parts.iter().any(|part| part.chunks.is_none());
        let mut reader = match is_barred {
            true => self.read_object(parts.iter().map(|part| part.size).sum()).await?,
            false => self.files.read_parts(self.id.clone(), &chunks, 0..u64::MAX),
        };

        let mut digest = blake3::Hasher::new();
        let mut whole =
            Hasher::new(|algorithm| schemes.contains(&Scheme { algorithm, is_composite: false }));
        let (mut of_parts, mut unread) = (Vec::new(), Bytes::new());
        for part in &parts {
            let mut hasher = Hasher::new(|algorithm| {
                schemes.iter().any(|it| it.algorithm == algorithm)
                    || value_of(&part.stated, algorithm).is_some()
            });
            let (mut left, mut of_object) = (part.size, is_barred.then(blake3::Hasher::new));
            while left > 0 {
                if unread.is_empty() {
                    let next = reader.next().await.map_err(to_s3)?;
                    unread = next.ok_or_else(|| s3_error!(InvalidPart))?;
                }
                let bytes = unread.split_to(left.min(unread.len() as u64) as usize);
                left -= bytes.len() as u64;
                digest.update(&bytes);
                whole.update(&bytes);
                hasher.update(&bytes);
                of_object.iter_mut().for_each(|it| _ = it.update(&bytes));
            }
            if of_object.is_some_and(|it| it.finalize().to_hex().as_str() != part.digest) {
                return Err(to_s3(Error::Conflict));
            }
            let sums = hasher.finish();
            if !part.stated.iter().all(|stated| sums.contains(stated)) {
                return Err(s3_error!(InvalidPart, "part {} has another checksum", part.number));
            }
            of_parts.push(sums);
        }

        let whole = whole.finish();
        let checksum_by = |Scheme { algorithm, is_composite }| {
            let value = match is_composite {
                true => composite(algorithm, &of_parts),
                false => value_of(&whole, algorithm).expect("it was computed").into(),
            };
            ObjectChecksum { algorithm, is_composite, value }
        };
        for (scheme, stated) in stated {
            // Some clients leave the number of parts off a composite checksum.
            let computed = checksum_by(scheme).value;
            if stated != computed && computed.split('-').next() != Some(stated) {
                let name = scheme.algorithm.header();
                return Err(s3_error!(BadDigest, "{name} does not match the parts"));
            }
        }
        let uploaded = parts.iter().zip(&of_parts).map(|(part, sums)| UploadedPart {
            number: part.number,
            size: part.size,
            checksum: scheme.and_then(|it| value_of(sums, it.algorithm)).map(String::from),
        });
        let attributes =
            Attributes { checksum: scheme.map(checksum_by), parts: uploaded.collect() };
        Ok((
            Content { parts: chunks, digest: Digest(digest.finalize().into()), is_barred },
            attributes,
        ))
    }

    async fn read_object(&self, size: u64) -> S3Result<Reader> {
        match self.files.open(self.id.clone()).await {
            Ok(reader) if reader.size() != size => Err(to_s3(Error::Conflict)),
            Err(Error::NotFound) => Err(s3_error!(InvalidPart)),
            opened => opened.map_err(to_s3),
        }
    }

    /// The checksums of the whole object that a request to complete the upload states.
    fn stated_checksums<'a>(&self, headers: &'a HeaderMap) -> S3Result<Vec<(Scheme, &'a str)>> {
        let mut stated = Vec::new();
        for algorithm in Algorithm::ALL {
            let Some(value) = headers.get(algorithm.header()) else { continue };
            let value = value.to_str().map_err(|_| s3_error!(BadDigest))?;
            let is_composite = match headers.get(TYPE_HEADER) {
                Some(kind) => kind == ChecksumType::COMPOSITE,
                None => self.scheme == Some(Scheme { algorithm, is_composite: true }),
            };
            let is_composite = is_composite || value.contains('-');
            stated.push((Scheme { algorithm, is_composite }, value));
        }
        Ok(stated)
    }

    /// Returns whether the fact is stored. It need not be if the object is.
    async fn record(&self, fact: &str, bytes: Vec<u8>) -> S3Result<bool> {
        match self.files.put_for(&self.id, self.chunk_for(fact)?, Hashed::new(bytes)).await {
            Err(Error::Conflict) if fact == OUTCOME => Err(s3_error!(NoSuchUpload)),
            written => written.map_err(to_s3),
        }
    }

    fn chunk_for(&self, fact: &str) -> S3Result<ChunkId> {
        chunk_for(&self.id, &self.name, fact)
    }
}

fn chunk_for(id: &ChunkId, upload: &str, fact: &str) -> S3Result<ChunkId> {
    let digest = Digest::of(format!("S3 upload {upload} {fact}").as_bytes());
    internal_id(id, digest).map_err(|bad| to_s3(bad.into()))
}

fn value_of(sums: &[(Algorithm, String)], algorithm: Algorithm) -> Option<&str> {
    sums.iter().find(|(it, _)| *it == algorithm).map(|(_, value)| value.as_str())
}

/// The checksum of the parts' checksums, followed by their number.
fn composite(algorithm: Algorithm, of_parts: &[Vec<(Algorithm, String)>]) -> String {
    let raw = of_parts.iter().flat_map(|sums| {
        let value = value_of(sums, algorithm).expect("it was computed");
        base64_simd::STANDARD.decode_to_vec(value).expect("it was encoded here")
    });
    format!("{}-{}", algorithm.checksum_of(&Vec::from_iter(raw)), of_parts.len())
}
