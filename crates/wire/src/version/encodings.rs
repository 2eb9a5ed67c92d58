//! Where the wire's encodings may differ between versions.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::{self, DecodeError};
use crate::{Control, Message, Version};

/// What a frame or a datagram carries, beside the version in which it is written.
pub trait Versioned: Serialize + DeserializeOwned {
    /// Appends the value to `bytes`.
    fn encode_in(&self, _version: Version, bytes: &mut Vec<u8>) {
        codec::encode_into(self, bytes);
    }

    fn encoded_in(&self, version: Version) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(codec::USUAL_BYTES);
        self.encode_in(version, &mut bytes);
        bytes
    }

    fn decode_in(_version: Version, bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(bytes)
    }
}

impl Versioned for Message {}

impl Versioned for Control {}
