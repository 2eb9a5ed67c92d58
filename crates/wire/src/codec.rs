//! The one encoding of control data, on the wire and on disk.
//!
//! It has no field tags, so whatever frames an encoded value also carries a version.

use postcard::ser_flavors::{Flavor, Size};
use serde::{Deserialize, Serialize};

/// Room for a chunk with a short ID, so that most small values are allocated once.
pub(crate) const USUAL_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed data: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("malformed data: {0} bytes left over")]
    Trailing(usize),
}

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    encode_into(value, &mut bytes);
    bytes
}

/// Appends `value` to `bytes`.
pub fn encode_into<T: Serialize>(value: &T, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(bytes)).expect("our types have known lengths");
}

/// Upgrades an encoding that lacks a field after those of `Head`.
pub fn insert_after<'a, Head: Deserialize<'a>, Field: Serialize>(
    bytes: &'a [u8],
    field: impl FnOnce(Head) -> Field,
) -> Result<Vec<u8>, DecodeError> {
    let (head, rest) = postcard::take_from_bytes(bytes)?;
    Ok([&bytes[..bytes.len() - rest.len()], &encode(&field(head)), rest].concat())
}

/// How many bytes [`encode`] would give.
pub fn encoded_len<T: Serialize>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("our types have known lengths")
}

/// Encodes a digest as the same 32 bytes, but in four steps and not in 32.
///
/// `f64` is serde's only type of which postcard copies eight bytes as they are. Nothing computes with
/// these, so every pattern of bits survives.
pub(crate) mod in_words {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[inline]
    pub fn serialize<S: Serializer>(bytes: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return bytes.serialize(serializer);
        }
        let words = bytes.as_chunks().0;
        [0, 1, 2, 3].map(|at| f64::from_le_bytes(words[at])).serialize(serializer)
    }

    #[inline]
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
        if deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer);
        }
        let words = <[f64; 4]>::deserialize(deserializer)?.map(f64::to_le_bytes);
        Ok(words.as_flattened().try_into().expect("four words have 32 bytes"))
    }
}

/// Through `io::Write`, each single byte would be a `memcpy`.
struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::Trailing(rest.len())),
    }
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use serde::de::DeserializeOwned;

    use super::*;
    use crate::{ClusterMap, Control, MapUpdate, Message};

    /// Random bytes seldom get past the first tag or length, so small ones are tried as well, and
    /// whatever is left over is ignored.
    fn decodings<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) -> Vec<T> {
        let inputs = [u8::MAX, 15, 3].map(|mask| {
            let shrink = |(at, &byte)| if at == 0 { byte & mask.max(15) } else { byte & mask };
            bytes.iter().enumerate().map(shrink).collect::<Vec<u8>>()
        });
        let values = inputs.iter().filter_map(|input| postcard::take_from_bytes(input).ok());
        let values: Vec<T> = values.map(|(value, _)| value).collect();
        for value in &values {
            assert_eq!(decode::<T>(&encode(value)).as_ref(), Ok(value));
        }
        values
    }

    #[test]
    fn a_digest_is_its_own_bytes_even_where_they_look_like_no_number() {
        let nans = [0x7ff0_0000_0000_0001_u64, 0xfff8_0000_0000_0000, u64::MAX, 1 << 63];
        let bytes = nans.map(u64::to_le_bytes).concat();
        let digest = crate::Digest(bytes[..].try_into().unwrap());
        assert_eq!((encode(&digest), decode(&bytes)), (bytes.clone(), Ok(digest)));
    }

    #[test]
    fn fuzz_message() {
        bolero::check!().for_each(|bytes: &[u8]| drop(decodings::<Message>(bytes)));
    }

    /// The tag is chosen, so that the last kinds are reached as often as the first.
    #[test]
    fn fuzz_message_of_each_kind() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let Some((tag, body)) = bytes.split_first() else { return };
            for mask in [u8::MAX, 15, 3] {
                let input =
                    Vec::from_iter([tag % 64].into_iter().chain(body.iter().map(|it| it & mask)));
                if let Ok((message, _)) = postcard::take_from_bytes::<Message>(&input) {
                    assert_eq!(decode::<Message>(&encode(&message)), Ok(message));
                }
            }
        });
    }

    #[test]
    fn fuzz_plausible_message() {
        bolero::check!().for_each(|noise| drop(crate::fuzz::make_and_damage::<Message>(noise)));
    }

    #[test]
    fn fuzz_control() {
        bolero::check!().for_each(|bytes: &[u8]| drop(decodings::<Control>(bytes)));
    }

    /// A server also reads one from its disk.
    #[test]
    fn fuzz_map_update() {
        let multicast = "239.192.0.0:7399".parse().unwrap();
        bolero::check!().for_each(|bytes: &[u8]| {
            for update in decodings::<MapUpdate>(bytes) {
                let mut map = ClusterMap::seed(multicast, &[], &[]);
                map.apply(update);
                map.members.keys().for_each(|&server| drop(map.joins(server)));
            }
        });
    }
}
