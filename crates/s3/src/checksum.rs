//! S3's `x-amz-checksum` algorithms.

use http::{HeaderMap, HeaderValue};
use s3s::checksum::ChecksumHasher;
use s3s::crypto::Checksum as _;
use s3s::dto::{Checksum, ChecksumType};
use serde::{Deserialize, Serialize};

pub const TYPE_HEADER: &str = "x-amz-checksum-type";

/// Their order is part of the format of [`Attributes`](crate::attributes::Attributes).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64nvme,
    Sha1,
    Sha256,
}

impl Algorithm {
    pub const ALL: [Algorithm; 5] =
        [Self::Crc32, Self::Crc32c, Self::Crc64nvme, Self::Sha1, Self::Sha256];

    pub fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    pub fn name(self) -> &'static str {
        self.header().trim_start_matches("x-amz-checksum-")
    }

    pub fn named(name: &str) -> Option<Algorithm> {
        Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name))
    }

    pub fn checksum_of(self, bytes: &[u8]) -> String {
        let mut hasher = Hasher::new(|it| it == self);
        hasher.update(bytes);
        hasher.finish().remove(0).1
    }
}

/// Computes several checksums of the same bytes.
pub struct Hasher(ChecksumHasher);

impl Hasher {
    pub fn new(is_wanted: impl Fn(Algorithm) -> bool) -> Hasher {
        let [crc32, crc32c, crc64nvme, sha1, sha256] = Algorithm::ALL.map(is_wanted);
        Hasher(ChecksumHasher {
            crc32: crc32.then(s3s::crypto::Crc32::new),
            crc32c: crc32c.then(s3s::crypto::Crc32c::new),
            crc64nvme: crc64nvme.then(s3s::crypto::Crc64Nvme::new),
            sha1: sha1.then(s3s::crypto::Sha1::new),
            sha256: sha256.then(s3s::crypto::Sha256::new),
        })
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// Those that were wanted, in Base64.
    pub fn finish(self) -> Vec<(Algorithm, String)> {
        let sums = self.0.finalize();
        let values = [
            sums.checksum_crc32,
            sums.checksum_crc32c,
            sums.checksum_crc64nvme,
            sums.checksum_sha1,
            sums.checksum_sha256,
        ];
        let pairs = Algorithm::ALL.into_iter().zip(values);
        pairs.filter_map(|(algorithm, value)| Some((algorithm, value?))).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectChecksum {
    pub algorithm: Algorithm,
    /// A composite checksum, such as `AAAAAA==-3`, is one of the parts' checksums, and ends with
    /// their number. Any other is one of the object's bytes.
    pub is_composite: bool,
    pub value: String,
}

impl ObjectChecksum {
    /// What an object of one chunk has if no other was kept.
    pub fn implied_by(bytes: &[u8]) -> ObjectChecksum {
        let algorithm = Algorithm::Crc32;
        ObjectChecksum { algorithm, is_composite: false, value: algorithm.checksum_of(bytes) }
    }

    fn type_name(&self) -> &'static str {
        if self.is_composite { ChecksumType::COMPOSITE } else { ChecksumType::FULL_OBJECT }
    }

    pub fn to_headers(&self) -> HeaderMap {
        let value = HeaderValue::from_str(&self.value).expect("it was computed or checked here");
        let mut headers = HeaderMap::new();
        headers.insert(self.algorithm.header(), value);
        headers.insert(TYPE_HEADER, HeaderValue::from_static(self.type_name()));
        headers
    }

    /// The form for XML, which has a field for each algorithm.
    pub fn to_fields(&self) -> Checksum {
        let [checksum_crc32, checksum_crc32c, checksum_crc64nvme, checksum_sha1, checksum_sha256] =
            Algorithm::ALL.map(|it| (it == self.algorithm).then(|| self.value.clone()));
        Checksum {
            checksum_crc32,
            checksum_crc32c,
            checksum_crc64nvme,
            checksum_sha1,
            checksum_sha256,
            checksum_type: Some(ChecksumType::from_static(self.type_name())),
        }
    }
}
