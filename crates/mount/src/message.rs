//! The image in a detector's message, as `chunkcast ingest` stores it. It does no I/O.

use chunkcast_client::Bytes;
use minicbor::Decoder;
use minicbor::data::Type;
use serde::Deserialize;

use crate::form::{Codec, Form};

/// CBOR's tags: for arrays, from RFC 8746, and for compressed bytes, from DECTRIS.
const ARRAY_TAG: u64 = 40;
const TYPE_TAGS: [(u64, &str); 4] =
    [(64, "uint8"), (69, "uint16"), (70, "uint32"), (85, "float32")];
const COMPRESSED_TAG: u64 = 56500;
const MAX_DIMENSIONS: u64 = 16;
const V1_CHANNEL: &str = "threshold_1";
/// A detector's `start` says what it is within so many bytes, unless a relay has reordered its keys.
pub const START_HEAD_BYTES: u64 = 4096;

pub fn is_start(head: &[u8]) -> bool {
    let marks: [&[u8]; 2] = [b"\x64type\x65start", b"\"dheader-1.0\""];
    marks.iter().any(|mark| head.windows(mark.len()).any(|it| it == *mark))
}

/// Whether a message that begins so may be of Stream V2, which is a map.
pub fn is_map(head: &[u8]) -> bool {
    let mut decoder = Decoder::new(head);
    if matches!(decoder.datatype(), Ok(Type::Tag)) && decoder.tag().is_err() {
        return false;
    }
    decoder.map().is_ok()
}

/// An image's form, and its bytes as HDF5 takes them. `None` unless the message has an image of that
/// channel, or has only one if none is named.
pub fn image(message: &Bytes, channel: Option<&str>) -> Option<(Form, Bytes)> {
    let mut decoder = Decoder::new(message);
    match decoder.datatype().ok()? {
        Type::Array if channel.is_none_or(|it| it == V1_CHANNEL) => {
            return image_of_v1(message, decoder);
        }
        // The tag that says "this is CBOR".
        Type::Tag => drop(decoder.tag().ok()?),
        _ => {}
    }
    let mut channels = value(decoder, Some("data"))?;
    if channel.is_none() && entries(&mut channels)?.len() != 1 {
        return None;
    }
    let (form, bytes) = array(value(channels, channel)?)?;
    Some((form, message.slice_ref(bytes)))
}

/// The keys of the map that the decoder is at, each with a decoder at its value.
fn entries<'a>(map: &mut Decoder<'a>) -> Option<Vec<(&'a str, Decoder<'a>)>> {
    let (mut decoder, mut entries) = (map.clone(), Vec::new());
    let count = decoder.map().ok()?;
    while count.map_or(decoder.datatype().ok() != Some(Type::Break), |it| it > entries.len() as u64)
    {
        entries.push((decoder.str().ok()?, decoder.clone()));
        decoder.skip().ok()?;
    }
    Some(entries)
}

/// Of a key that comes twice, the last counts.
fn value<'a>(mut map: Decoder<'a>, key: Option<&str>) -> Option<Decoder<'a>> {
    entries(&mut map)?.into_iter().rfind(|it| key.is_none_or(|key| key == it.0)).map(|it| it.1)
}

fn array<'a>(mut decoder: Decoder<'a>) -> Option<(Form, &'a [u8])> {
    (decoder.tag().ok()?.as_u64() == ARRAY_TAG).then_some(())?;
    decoder.array().ok()?;
    let sizes = decoder.array_iter::<u64>().ok()?.take(MAX_DIMENSIONS as usize + 1);
    let shape = sizes.collect::<Result<Vec<_>, _>>().ok()?;
    let tag = decoder.tag().ok()?.as_u64();
    let mut form = Form::new(shape, TYPE_TAGS.iter().find(|it| it.0 == tag)?.1, Codec::Raw)?;
    if decoder.datatype().ok()? == Type::Tag {
        (decoder.tag().ok()?.as_u64() == COMPRESSED_TAG).then_some(())?;
        decoder.array().ok()?;
        form.codec = match (decoder.str().ok()?, decoder.u8().ok()?) {
            ("bslz4", bytes) if bytes == form.pixel_bytes => Codec::BitshuffleLz4,
            ("lz4", _) => Codec::Lz4,
            _ => return None,
        };
    }
    Some((form, decoder.bytes().ok()?))
}

#[derive(Deserialize)]
struct V1Form {
    shape: (u64, u64),
    #[serde(rename = "type")]
    dtype: String,
    encoding: Option<String>,
}

/// The parts are the image's numbers, its form and its pixels.
fn image_of_v1(message: &Bytes, mut decoder: Decoder) -> Option<(Form, Bytes)> {
    decoder.array().ok()?;
    decoder.bytes().ok()?;
    let V1Form { shape: (width, height), dtype, encoding } =
        serde_json::from_slice(decoder.bytes().ok()?).ok()?;
    let mut form = Form::new(vec![height, width], &dtype, Codec::Raw)?;
    let pixels = message.slice_ref(decoder.bytes().ok()?);
    match encoding.as_deref().unwrap_or("<") {
        "<" => {}
        // HDF5 would take a block that saves no byte for plain pixels.
        "lz4<" if pixels.len() as u64 != form.raw_bytes() => {
            // The detector sends one bare block, and HDF5 wants the lengths before it.
            let size = form.raw_bytes().to_be_bytes();
            let framed = [&size, &size[4..], &(pixels.len() as u32).to_be_bytes(), &*pixels];
            return Some((Form { codec: Codec::Lz4, ..form }, framed.concat().into()));
        }
        other if other == format!("bs{}-lz4<", 8 * form.pixel_bytes) => {
            form.codec = Codec::BitshuffleLz4;
        }
        _ => return None,
    }
    Some((form, pixels))
}

#[cfg(test)]
mod tests {
    use super::*;

    const IMAGE: &[u8] = b"\xd8\x28\x82\x82\x01\x02\xd8\x40\x42xy";

    #[test]
    fn one_of_several_channels_must_be_named() {
        let one = Bytes::from([b"\xa1\x64data\xa1\x61a", IMAGE].concat());
        let two = Bytes::from([b"\xbf\x64data\xa2\x61a", IMAGE, b"\x61b", IMAGE, b"\xff"].concat());
        let expected = Some((Form::new(vec![1, 2], "uint8", Codec::Raw).unwrap(), "xy".into()));
        assert_eq!([image(&one, None), image(&two, Some("b"))], [expected.clone(), expected]);
        assert_eq!([image(&one, Some("b")), image(&two, None)], [None, None]);
    }

    #[test]
    fn fuzz_image() {
        bolero::check!().for_each(|bytes: &[u8]| {
            for head in [&b""[..], b"\xa1\x64data\xa1\x61a\xd8\x28\x82", b"\x83\x40"] {
                let found = image(&[head, bytes].concat().into(), None);
                found.inspect(|(form, pixels)| _ = form.fits(pixels));
            }
        });
    }
}
