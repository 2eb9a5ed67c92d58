//! An object's `x-amz-meta-` headers, in which tools such as rclone keep a file's time and MD5.

use chunkcast_client::Error;
use chunkcast_files::{FileInfo, Files};
use chunkcast_wire::codec;
use http::{HeaderMap, HeaderName, HeaderValue};
use s3s::{S3Result, s3_error};

use crate::errors::to_s3;
use crate::side_chunks::{self, Kind, SideChunk};

pub const PREFIX: &str = "x-amz-meta-";
const UNKNOWN: HeaderName = HeaderName::from_static("x-chunkcast-metadata-unknown");
/// Of all names and values. Amazon allows a quarter of it.
const MAX_BYTES: usize = 8 << 10;
/// The first byte of the chunk.
const FORMAT_VERSION: u8 = 1;

/// As it is stored.
pub struct Metadata(pub Vec<u8>);

impl Metadata {
    pub fn of_upload(headers: &HeaderMap) -> S3Result<Option<Metadata>> {
        let mut fields = Vec::new();
        for (name, value) in headers {
            fields.extend(name.as_str().strip_prefix(PREFIX).map(|name| (name, value.as_bytes())));
        }
        // rclone, which keeps a time here, looks here for the MD5 if the ETag is none.
        let has = |wanted| fields.iter().any(|(name, _)| *name == wanted);
        let md5 = headers.get("content-md5").filter(|_| has("mtime") && !has("md5chksum"));
        fields.extend(md5.map(|value| ("md5chksum", value.as_bytes())));
        let mut bytes = vec![FORMAT_VERSION];
        codec::encode_into(&fields, &mut bytes);
        if bytes.len() > MAX_BYTES {
            return Err(s3_error!(MetadataTooLarge, "give at most {MAX_BYTES} bytes of metadata"));
        }
        Ok((!fields.is_empty()).then_some(Metadata(bytes)))
    }

    pub fn into_side_chunk(self) -> SideChunk {
        SideChunk { kind: Kind::Metadata, bytes: self.0.into() }
    }

    /// Neither a minority nor a log in doubt can know that an object has none, so there the answer says
    /// if they may be missing.
    pub async fn headers_of(files: &Files, file: &FileInfo) -> S3Result<HeaderMap> {
        let unknown = || HeaderMap::from_iter([(UNKNOWN, HeaderValue::from_static("true"))]);
        if file.confirmed {
            let stored = side_chunks::load(files, file, Kind::Metadata).await;
            if side_chunks::is_in_doubt(&stored) {
                return Ok(unknown());
            }
            // The majority that located the object may have gone since.
            if stored.is_ok()
                || files.client().exists(file.id().clone()).await != Err(Error::NoMajority)
            {
                return Ok(stored
                    .map_err(to_s3)?
                    .and_then(|bytes| decode(&bytes))
                    .unwrap_or_default());
            }
        }
        let found = side_chunks::find_final(files, file, Kind::Metadata).await;
        Ok(found.map_or_else(unknown, |bytes| decode(&bytes).unwrap_or_default()))
    }
}

/// Any writer can store any bytes under their name, so they are checked like other input.
fn decode(bytes: &[u8]) -> Option<HeaderMap> {
    let bytes = bytes.strip_prefix(&[FORMAT_VERSION]).filter(|it| it.len() <= MAX_BYTES)?;
    let header = |(name, value): (String, Vec<u8>)| {
        HeaderName::try_from(format!("{PREFIX}{name}")).ok().zip(HeaderValue::try_from(value).ok())
    };
    codec::decode::<Vec<_>>(bytes).ok()?.into_iter().map(header).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_metadata() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let headers = decode(&[&[FORMAT_VERSION], bytes].concat()).unwrap_or_default();
            assert!(headers.keys().all(|name| name.as_str().starts_with(PREFIX)));
        });
    }
}
