//! What S3 tells of an object beyond its bytes: its checksum, and the parts of its upload.
//!
//! Most clients send a CRC-32 with every upload. That is not kept for an object of one chunk, as it
//! would double the log's work for small objects. It is computed when it is asked for.

use std::ops::Range;

use chunkcast_client::{Bytes, Error};
use chunkcast_files::{FileInfo, Files};
use chunkcast_wire::codec;
use http::{HeaderMap, HeaderValue};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use crate::checksum::{Algorithm, ObjectChecksum};
use crate::errors::to_s3;
use crate::side_chunks::{self, Kind, SideChunk};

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

    /// `None` if there is nothing to keep.
    pub fn to_side_chunk(&self) -> Option<SideChunk> {
        let mut bytes = vec![FORMAT_VERSION];
        codec::encode_into(self, &mut bytes);
        let side_chunk = SideChunk { kind: Kind::Attributes, bytes: bytes.into() };
        (*self != Attributes::default()).then_some(side_chunk)
    }

    /// They are empty if none were kept.
    pub async fn load(files: &Files, file: &FileInfo) -> S3Result<Attributes> {
        Attributes::of(file, side_chunks::load(files, file, Kind::Attributes).await)
    }

    /// `None` in a minority or in doubt, where nobody can know whether any were kept.
    pub async fn load_if_known(files: &Files, file: &FileInfo) -> S3Result<Option<Attributes>> {
        if !file.confirmed {
            return Ok(None);
        }
        let loaded = side_chunks::load(files, file, Kind::Attributes).await;
        (!side_chunks::is_in_doubt(&loaded)).then(|| Attributes::of(file, loaded)).transpose()
    }

    fn of(file: &FileInfo, loaded: Result<Option<Bytes>, Error>) -> S3Result<Attributes> {
        let Some(bytes) = loaded.map_err(to_s3)? else { return Ok(Attributes::default()) };
        let attributes = Attributes::decode(&bytes, file.size)
            .ok_or_else(|| s3_error!(InternalError, "the object's attributes are malformed"))?;
        // A multipart upload never makes one chunk, so it only repeated the object's bytes.
        let are_its_own = attributes.parts.is_empty() || file.has_parts();
        Ok(if are_its_own { attributes } else { Attributes::default() })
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
