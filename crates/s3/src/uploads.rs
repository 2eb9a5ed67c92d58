//! Multipart uploads, for which the gateway keeps no state.
//!
//! Each uploaded part goes straight to the cluster, followed by a *receipt*: a small chunk that
//! lists where its bytes are, named by a hash of the upload, the part's number and its ETag. The
//! request to complete an upload names exactly those, so any gateway can complete it, at any time
//! and any number of times.

use chunkcast_client::{ChunkId, Error};
use chunkcast_files::{Content, Files, Part, internal_id};
use chunkcast_wire::Digest;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::{HeaderMap, HeaderValue};
use s3s::dto::CompletedPart;
use s3s::{S3Result, s3_error};

use crate::body::Checksums;
use crate::errors::to_s3;

pub const MAX_PARTS: i32 = 10_000;
const RECEIPTS_IN_FLIGHT: usize = 32;

pub struct Upload {
    files: Files,
    id: ChunkId,
    name: String,
}

/// An upload's name is a random number and a hash that ties it to its object.
pub fn name_of(id: &ChunkId, nonce: u64) -> String {
    let check = Digest::of(format!("{nonce:016x} {id}").as_bytes()).to_string();
    format!("{nonce:016x}{}", &check[..16])
}

impl Upload {
    /// The upload with this name, if it was begun for this object and has not been aborted.
    pub async fn open(files: &Files, id: ChunkId, name: &str) -> S3Result<Upload> {
        let nonce = name.get(..16).and_then(|digits| u64::from_str_radix(digits, 16).ok());
        if nonce.is_none_or(|nonce| name_of(&id, nonce) != name) {
            return Err(s3_error!(NoSuchUpload));
        }
        let upload = Upload { files: files.clone(), id, name: name.into() };
        match files.client().locate(upload.chunk_for("aborted")?).await {
            Err(Error::NotFound) => Ok(upload),
            Err(error) => Err(to_s3(error)),
            Ok(_) => Err(s3_error!(NoSuchUpload)),
        }
    }

    /// The same for every attempt to complete this upload, and for no other upload.
    pub fn token(&self) -> u128 {
        u128::from_str_radix(&self.name, 16).expect("the name was checked")
    }

    /// The parts that were uploaded keep their space until their run is retired.
    pub async fn abort(&self) -> S3Result<()> {
        self.record("aborted", Vec::new()).await
    }

    pub async fn add(&self, number: i32, content: &Content) -> S3Result<()> {
        let receipt = format!("{number} {}", content.digest);
        self.record(&receipt, Part::encode_list(&content.parts)).await
    }

    /// Where the bytes of the named parts are, in order.
    pub async fn gather(&self, named: &[CompletedPart]) -> S3Result<Vec<Part>> {
        if named.is_empty() || named.len() > MAX_PARTS as usize {
            return Err(s3_error!(MalformedXML, "name from 1 to {MAX_PARTS} parts"));
        }
        if !named.is_sorted_by(|a, b| a.part_number < b.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let receipts: Vec<_> = named.iter().map(|part| self.receipt(part)).collect();
        stream::iter(receipts).buffered(RECEIPTS_IN_FLIGHT).try_concat().await
    }

    async fn receipt(&self, named: &CompletedPart) -> S3Result<Vec<Part>> {
        let invalid = || s3_error!(InvalidPart);
        let (number, e_tag) = named.part_number.zip(named.e_tag.as_ref()).ok_or_else(invalid)?;
        let id = self.chunk_for(&format!("{number} {}", e_tag.value()))?;
        match self.files.client().get(id).await {
            Ok(bytes) => Part::decode_list(&bytes).ok_or_else(invalid),
            Err(Error::NotFound) => Err(invalid()),
            Err(error) => Err(to_s3(error)),
        }
    }

    /// Reads the parts back, for the digest of the whole and to check the checksums in `headers`.
    pub async fn verify(&self, parts: Vec<Part>, headers: &HeaderMap) -> S3Result<Content> {
        let mut reader = self.files.read_parts(self.id.clone(), &parts, 0..u64::MAX);
        let (mut hasher, mut checksums) = (blake3::Hasher::new(), Checksums::asked_for(headers));
        while let Some(bytes) = reader.next().await.map_err(to_s3)? {
            hasher.update(&bytes);
            checksums.update(&bytes);
        }
        checksums.verify(headers)?;
        Ok(Content { parts, digest: Digest(hasher.finalize().into()) })
    }

    async fn record(&self, fact: &str, bytes: Vec<u8>) -> S3Result<()> {
        let written = self.files.client().put(self.chunk_for(fact)?, bytes).await;
        written.map(drop).map_err(|failed| to_s3(failed.error))
    }

    fn chunk_for(&self, fact: &str) -> S3Result<ChunkId> {
        let digest = Digest::of(format!("S3 upload {} {fact}", self.name).as_bytes());
        internal_id(&self.id, digest).map_err(|bad| to_s3(bad.into()))
    }
}

/// Checks the composite checksums in `headers` against those of the named parts, each of which was
/// checked when it was uploaded, and takes them out.
pub fn verify_composite(headers: &mut HeaderMap, named: &[CompletedPart]) -> S3Result<()> {
    let wrong = || s3_error!(BadDigest, "the composite checksum does not match the parts");
    for (name, stated) in Checksums::take_composite(headers) {
        let (sum, count) = stated.split_once('-').unwrap_or((&stated, ""));
        if !count.is_empty() && count != named.len().to_string() {
            return Err(wrong());
        }
        let mut expected = HeaderMap::new();
        expected.insert(name, HeaderValue::from_str(sum).map_err(|_| wrong())?);
        let mut checksums = Checksums::asked_for(&expected);
        for part in named {
            let sum = match name.trim_start_matches("x-amz-checksum-") {
                "crc32" => &part.checksum_crc32,
                "crc32c" => &part.checksum_crc32c,
                "crc64nvme" => &part.checksum_crc64nvme,
                "sha1" => &part.checksum_sha1,
                _ => &part.checksum_sha256,
            };
            let sum = base64_simd::STANDARD.decode_to_vec(sum.as_ref().ok_or_else(wrong)?);
            checksums.update(&sum.map_err(|_| wrong())?);
        }
        checksums.verify(&expected)?;
    }
    Ok(())
}
