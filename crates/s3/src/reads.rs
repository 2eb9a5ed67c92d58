//! Which bytes of an object a request reads, and what it is told about them.

use std::ops::Range;

use chunkcast_files::FileInfo;
use http::HeaderMap;
use s3s::dto::{self, ChecksumMode, GetObjectAttributesParts, ObjectPart};
use s3s::{S3Result, s3_error};

use crate::attributes::{Attributes, UploadedPart};
use crate::checksum::ObjectChecksum;
use crate::gateway::Gateway;

const MAX_PARTS_LISTED: i32 = 1000;

pub struct Selection {
    pub range: Range<u64>,
    /// Set if the bytes are a range or a part.
    pub content_range: Option<String>,
    /// Set if a part of a multipart upload was asked for.
    pub parts_count: Option<i32>,
    pub checksum: Checksum,
}

pub enum Checksum {
    None,
    Kept(ObjectChecksum),
    /// The object is one chunk, and its checksum is [computed](ObjectChecksum::implied_by) from that.
    Implied,
}

impl Checksum {
    fn of_whole(kept: Option<ObjectChecksum>, file: &FileInfo) -> Checksum {
        match kept {
            Some(checksum) => Checksum::Kept(checksum),
            None if file.has_parts() => Checksum::None,
            None => Checksum::Implied,
        }
    }

    /// `first_bytes` are those of the first chunk that was read.
    pub fn into_headers(self, first_bytes: &[u8]) -> HeaderMap {
        match self {
            Checksum::None => HeaderMap::new(),
            Checksum::Kept(checksum) => checksum.to_headers(),
            Checksum::Implied => ObjectChecksum::implied_by(first_bytes).to_headers(),
        }
    }
}

impl Gateway {
    pub async fn select(
        &self,
        file: &FileInfo,
        range: Option<dto::Range>,
        part_number: Option<i32>,
        checksum_mode: Option<ChecksumMode>,
    ) -> S3Result<Selection> {
        let (range, parts_count, checksum) = match (range, part_number) {
            (Some(_), Some(_)) => {
                return Err(s3_error!(InvalidRequest, "ask for a range or a part, not both"));
            }
            (Some(range), None) => (Some(range.check(file.size)?), None, Checksum::None),
            (None, Some(number)) => {
                // One chunk is one part, so only its checksum depends on a majority.
                let attributes = match file.has_parts() {
                    true => Attributes::load(&self.files, file).await?,
                    false => {
                        Attributes::load_if_known(&self.files, file).await?.unwrap_or_default()
                    }
                };
                let (range, checksum) = attributes.part(number, file.size)?;
                let count = Some(attributes.parts.len() as i32).filter(|&count| count > 0);
                (Some(range), count, checksum.map_or(Checksum::None, Checksum::Kept))
            }
            // Clients ask for a checksum by default, and do without if there is none.
            (None, None) if checksum_mode.is_some() => {
                let known = Attributes::load_if_known(&self.files, file).await?;
                (
                    None,
                    None,
                    known.map_or(Checksum::None, |it| Checksum::of_whole(it.checksum, file)),
                )
            }
            (None, None) => (None, None, Checksum::None),
        };
        // No bytes have no position to name. For the last bytes of an empty object, it is sent whole.
        let named = range.as_ref().filter(|range| !range.is_empty());
        let content_range =
            named.map(|it| format!("bytes {}-{}/{}", it.start, it.end - 1, file.size));
        Ok(Selection { range: range.unwrap_or(0..file.size), content_range, parts_count, checksum })
    }

    /// The checksum for a response that has no body. An implied one costs a read of the chunk.
    pub async fn resolve(
        &self,
        file: &FileInfo,
        checksum: Checksum,
    ) -> S3Result<Option<ObjectChecksum>> {
        Ok(match checksum {
            Checksum::None => None,
            Checksum::Kept(checksum) => Some(checksum),
            Checksum::Implied => {
                let download = self.fetch(file, 0..file.size).await?;
                Some(ObjectChecksum::implied_by(download.first_bytes()))
            }
        })
    }

    pub async fn checksum_of(
        &self,
        file: &FileInfo,
        attributes: &Attributes,
    ) -> S3Result<Option<ObjectChecksum>> {
        self.resolve(file, Checksum::of_whole(attributes.checksum.clone(), file)).await
    }
}

/// A page of the parts after the number `marker`, if the object came by a multipart upload.
pub fn list_parts(
    attributes: &Attributes,
    marker: Option<i32>,
    max_parts: Option<i32>,
) -> Option<GetObjectAttributesParts> {
    let describe = |part: &UploadedPart| {
        let checksum = attributes.checksum.clone().zip(part.checksum.clone());
        let fields = checksum.map(|(whole, value)| ObjectChecksum { value, ..whole }.to_fields());
        let fields = fields.unwrap_or_default();
        ObjectPart {
            part_number: Some(part.number),
            size: Some(part.size as i64),
            checksum_crc32: fields.checksum_crc32,
            checksum_crc32c: fields.checksum_crc32c,
            checksum_crc64nvme: fields.checksum_crc64nvme,
            checksum_sha1: fields.checksum_sha1,
            checksum_sha256: fields.checksum_sha256,
        }
    };
    let limit = max_parts.unwrap_or(MAX_PARTS_LISTED).clamp(0, MAX_PARTS_LISTED);
    let mut later = attributes.parts.iter().filter(|part| Some(part.number) > marker);
    let page = Vec::from_iter(later.by_ref().take(limit as usize).map(describe));
    (!attributes.parts.is_empty()).then(|| GetObjectAttributesParts {
        is_truncated: Some(later.next().is_some()),
        max_parts: Some(limit),
        part_number_marker: Some(marker.unwrap_or(0)),
        next_part_number_marker: page.last().and_then(|part| part.part_number),
        total_parts_count: Some(attributes.parts.len() as i32),
        parts: Some(page),
    })
}
