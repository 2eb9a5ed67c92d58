//! The little that the receiver must know of a message: where it belongs.
//!
//! A Stream V2 message is one CBOR map. The format is described in the folder `stream_v2` of
//! <https://github.com/dectris/documentation>. Messages are stored whole, exactly as they came.

use chunkcast_client::Bytes;
use chunkcast_wire::Digest;
use minicbor::Decoder;
use minicbor::data::Type;

use crate::header::{Header, Kind, Malformed};
use crate::stream_v1;

/// The most that [`Header::series`] can have: a 64-bit number, a dash and a unique ID.
pub const MAX_SERIES_NAME_BYTES: usize = 21 + MAX_UNIQUE_ID_BYTES;
const MAX_UNIQUE_ID_BYTES: usize = 40;

#[derive(Default)]
struct Fields<'a> {
    kind: Option<&'a str>,
    series_id: Option<u64>,
    series_unique_id: Option<&'a str>,
    image_id: Option<u64>,
    number_of_images: Option<u64>,
    has_data: bool,
}

impl Header {
    /// The pixels are stepped over, so this takes the same short time for an image of any size.
    pub fn parse(message: &[u8]) -> Result<Header, Malformed> {
        if Decoder::new(message).datatype()? == Type::Array {
            return stream_v1::parse(message);
        }
        let fields = read_fields(message)?;
        let number = fields.series_id.ok_or(Malformed::Lacks("series_id"))?;
        let unique_id = fields.series_unique_id.ok_or(Malformed::Lacks("series_unique_id"))?;
        let kind = match fields.kind.ok_or(Malformed::Lacks("type"))? {
            "start" => Kind::Start { images: fields.number_of_images },
            "image" if !fields.has_data => return Err(Malformed::Lacks("data")),
            "image" => Kind::Image { index: fields.image_id.ok_or(Malformed::Lacks("image_id"))? },
            "end" => Kind::End,
            _ => return Err(Malformed::UnknownType),
        };
        let is_plain = unique_id.len() <= MAX_UNIQUE_ID_BYTES
            && unique_id.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
        let unique_id = if is_plain { unique_id.into() } else { short_hash(unique_id.as_bytes()) };
        Ok(Header { series: format!("{number}-{unique_id}"), is_unique: true, kind })
    }

    pub fn name(&self) -> String {
        self.kind.name()
    }
}

impl Kind {
    /// The message's name within its series. It follows from the message alone, because with
    /// several receivers each sees only some of the messages.
    pub fn name(&self) -> String {
        match *self {
            Kind::Start { .. } => "start".into(),
            Kind::Image { index } => format!("{index:06}"),
            Kind::End => "end".into(),
        }
    }
}

/// The messages among the parts of one ZeroMQ message, in the form in which they are stored.
///
/// A detector sends one at a time, but Diamond's simulator joins several. Parts that are not
/// understood stay together, because one of them may say what the others are.
pub fn split(parts: &[Bytes]) -> impl Iterator<Item = Bytes> {
    let is_v2 = |part: &Bytes| read_fields(part).is_ok_and(|fields| fields.kind.is_some());
    let belong_together = move |part: &Bytes, next: &Bytes| {
        !is_v2(part) && !is_v2(next) && !stream_v1::is_first_part(next)
    };
    parts.chunk_by(belong_together).map(|parts| match parts {
        [whole] if !stream_v1::is_first_part(whole) => whole.clone(),
        _ => stream_v1::pack(parts),
    })
}

fn read_fields(message: &[u8]) -> Result<Fields<'_>, Malformed> {
    let mut decoder = Decoder::new(message);
    // The tag that says "this is CBOR".
    if decoder.datatype()? == Type::Tag {
        decoder.tag()?;
    }
    let mut fields = Fields::default();
    let count = decoder.map()?;
    for _ in 0..count.unwrap_or(u64::MAX) {
        if count.is_none() && decoder.datatype()? == Type::Break {
            decoder.set_position(decoder.position() + 1);
            break;
        }
        match decoder.str()? {
            "type" => fields.kind = Some(decoder.str()?),
            "series_id" => fields.series_id = Some(decoder.u64()?),
            "series_unique_id" => fields.series_unique_id = Some(decoder.str()?),
            "image_id" => fields.image_id = Some(decoder.u64()?),
            "number_of_images" => fields.number_of_images = Some(decoder.u64()?),
            other => {
                fields.has_data |= other == "data";
                decoder.skip()?;
            }
        }
    }
    if decoder.position() == message.len() { Ok(fields) } else { Err(Malformed::TrailingBytes) }
}

/// 32 hex digits that stand for the bytes in a name.
pub fn short_hash(bytes: &[u8]) -> String {
    Digest::of(bytes).to_string()[..32].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn image(unique_id: &str) -> Vec<u8> {
        let mut encoder = minicbor::Encoder::new(vec![0xd9, 0xd9, 0xf7]);
        encoder.begin_map().unwrap().str("type").unwrap().str("image").unwrap();
        encoder.str("series_id").unwrap().u8(7).unwrap().str("image_id").unwrap().u8(3).unwrap();
        encoder.str("series_unique_id").unwrap().str(unique_id).unwrap();
        encoder.str("data").unwrap().bytes(&[0; 100]).unwrap().end().unwrap();
        encoder.into_writer()
    }

    #[test]
    fn a_message_names_itself_and_cannot_leave_its_run() {
        let header = Header::parse(&image("01HB")).unwrap();
        assert_eq!((&*header.series, &*header.name()), ("7-01HB", "000003"));
        assert!(!Header::parse(&image("../x")).unwrap().series.contains('/'));
    }

    #[test]
    fn a_message_that_is_cut_short_or_too_long_is_malformed() {
        let whole = image("01HB");
        assert!((0..whole.len()).all(|length| Header::parse(&whole[..length]).is_err()));
        assert!(Header::parse(&[&whole[..], &[0]].concat()).is_err());
    }

    #[test]
    fn fuzz_message() {
        bolero::check!().for_each(|bytes: &[u8]| {
            drop(Header::parse(bytes));
            let parts = Vec::from_iter(bytes.split(|&it| it == 0).map(Bytes::copy_from_slice));
            split(&parts).for_each(|message| drop(Header::parse(&message)));
            drop(Header::parse(&[b"\xa1\x64data", bytes].concat()));
        });
    }
}
