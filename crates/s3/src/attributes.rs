//! What S3 tells of an object beyond its bytes: its checksum, and the parts of its upload.
//!
//! They are kept in a small chunk beside the object, named by the object's ID and digest. Whoever
//! writes it has checked it against those very bytes, so it is true of the object whichever upload
//! created that, and the two need not be written atomically. The first one stays.
//!
//! Most clients send a CRC-32 with every upload. That is not kept for an object of one chunk, as it
//! would double the log's work for small objects. It is computed when it is asked for.

use std::ops::Range;

use chunkcast_client::{ChunkId, Error};
use chunkcast_files::{FileInfo, Files, internal_id};
use chunkcast_wire::{BadChunk, Digest, codec};
use http::{HeaderMap, HeaderValue};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use crate::checksum::{Algorithm, ObjectChecksum};
use crate::errors::to_s3;

/// The first byte of the chunk.
const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub checksum: Option<ObjectChecksum>,
    /// Empty unless the object came by a multipart upload.
    pub parts: Vec<UploadedPart>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadedPart {
    pub number: i32,
    pub size: u64,
    /// With the algorithm of the object's checksum, if it has one.
    pub checksum: Option<String>,
}

fn chunk_for(id: &ChunkId, digest: Digest) -> Result<ChunkId, BadChunk> {
    internal_id(id, Digest::of(format!("S3 attributes {digest} {id}").as_bytes()))
}

impl Attributes {
    /// Of an object that came in one request, with these verified checksums.
    pub fn of_single_upload(verified: &HeaderMap) -> Attributes {
        let stated = |algorithm: Algorithm| {
            let value = verified.get(algorithm.header())?.to_str().ok()?.into();
            Some(ObjectChecksum { algorithm, is_composite: false, value })
        };
        // A CRC-32 that comes with another checksum is the client's default, and the other its choice.
        Attributes { checksum: Algorithm::ALL.into_iter().rev().find_map(stated), parts: vec![] }
    }

    /// Whether a reader of an object of one chunk works out the same without them.
    pub fn are_implied(&self) -> bool {
        self.checksum.as_ref().is_none_or(|it| it.algorithm == Algorithm::Crc32)
    }

    /// `digest` is that of the object's bytes, against which these have been checked.
    pub async fn save(&self, files: &Files, id: &ChunkId, digest: Digest) -> S3Result<()> {
        // A folder whose name is too long for parts can still hold small objects.
        let Ok(chunk) = chunk_for(id, digest) else { return Ok(()) };
        if *self == Attributes::default() {
            return Ok(());
        }
        let mut bytes = vec![FORMAT_VERSION];
        codec::encode_into(self, &mut bytes);
        match files.client().put(chunk, bytes).await.map_err(|failed| failed.error) {
            Ok(_) | Err(Error::Conflict) => Ok(()),
            Err(error) => Err(to_s3(error)),
        }
    }

    /// They are empty if none were kept.
    pub async fn load(files: &Files, file: &FileInfo) -> S3Result<Attributes> {
        let Ok(chunk) = chunk_for(file.id(), file.digest) else { return Ok(Attributes::default()) };
        match files.client().get(chunk).await {
            Ok(bytes) => Attributes::decode(&bytes, file.size)
                .ok_or_else(|| s3_error!(InternalError, "the object's attributes are malformed")),
            Err(Error::NotFound) => Ok(Attributes::default()),
            Err(error) => Err(to_s3(error)),
        }
    }

    /// Any writer can store any bytes under their name, so they are checked like other input.
    fn decode(bytes: &[u8], object_size: u64) -> Option<Attributes> {
        let attributes: Attributes = codec::decode(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()?;
        let Attributes { checksum, parts } = &attributes;
        let size = parts.iter().try_fold(0_u64, |sum, part| sum.checked_add(part.size))?;
        let of_parts = parts.iter().filter_map(|part| part.checksum.as_ref());
        let mut values = of_parts.chain(checksum.as_ref().map(|it| &it.value));
        let is_sound = (parts.is_empty() || size == object_size)
            && values.all(|value| HeaderValue::from_str(value).is_ok());
        is_sound.then_some(attributes)
    }

    /// Where the part with this number lies, and its checksum. An object that came in one request
    /// is its own first part.
    pub fn part(&self, number: i32, size: u64) -> S3Result<(Range<u64>, Option<ObjectChecksum>)> {
        if self.parts.is_empty() && number == 1 {
            return Ok((0..size, self.checksum.clone()));
        }
        let place = self.parts.iter().position(|part| part.number == number);
        let place = place.ok_or_else(|| s3_error!(InvalidPart, "the object has no such part"))?;
        let start: u64 = self.parts[..place].iter().map(|part| part.size).sum();
        let part = &self.parts[place];
        let checksum = self.checksum.clone().zip(part.checksum.clone());
        let checksum = checksum.map(|(whole, value)| ObjectChecksum { value, ..whole });
        Ok((start..start + part.size, checksum))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_attributes() {
        bolero::check!().for_each(|bytes: &[u8]| {
            if let Some(attributes) = Attributes::decode(&[&[FORMAT_VERSION], bytes].concat(), 7) {
                for number in attributes.parts.iter().map(|part| part.number).chain([1]) {
                    assert!(
                        attributes.part(number, 7).ok().is_none_or(|(range, _)| range.end <= 7)
                    );
                }
            }
        });
    }
}
