//! Stream V1, a detector's default format, in which a message has several ZeroMQ parts.
//!
//! The first part is JSON and says where the message belongs. Settings, masks, pixels and an
//! appendix follow, depending on its kind. The parts are stored together and unchanged, as a CBOR
//! array of byte strings.

use chunkcast_client::Bytes;
use minicbor::{Decoder, Encoder};
use serde::Deserialize;

use crate::header::{Header, Kind, Malformed};

/// The most that CBOR puts before an array or a byte string.
const CBOR_HEAD_BYTES: usize = 9;
/// An image's parts are its numbers, its form, its pixels, and then its times and any appendix.
const PIXELS_PART: usize = 2;

#[derive(Deserialize)]
#[serde(tag = "htype")]
enum FirstPart {
    #[serde(rename = "dheader-1.0")]
    Start { series: u64, header_detail: Option<String> },
    #[serde(rename = "dimage-1.0")]
    Image { series: u64, frame: u64 },
    #[serde(rename = "dseries_end-1.0")]
    End { series: u64 },
}

#[derive(Deserialize)]
struct Settings {
    nimages: u64,
    ntrigger: u64,
    trigger_mode: Option<String>,
}

impl Settings {
    fn images(&self) -> Option<u64> {
        match self.trigger_mode.as_deref() {
            // In the "enable" modes each trigger gives one image.
            Some("inte" | "exte") => Some(self.ntrigger),
            _ => self.nimages.checked_mul(self.ntrigger),
        }
    }
}

pub fn is_first_part(part: &[u8]) -> bool {
    serde_json::from_slice::<FirstPart>(part).is_ok()
}

pub fn pack(parts: &[Bytes]) -> Bytes {
    let bytes = parts.iter().map(|part| CBOR_HEAD_BYTES + part.len()).sum::<usize>();
    let mut encoder = Encoder::new(Vec::with_capacity(CBOR_HEAD_BYTES + bytes));
    encoder.array(parts.len() as u64).expect("a vector grows");
    for part in parts {
        encoder.bytes(part).expect("a vector grows");
    }
    encoder.into_writer().into()
}

/// Reads what [`pack`] made.
pub fn parse(packed: &[u8]) -> Result<Header, Malformed> {
    let mut decoder = Decoder::new(packed);
    let count = decoder.array()?.unwrap_or_default();
    let parts = (0..count).map(|_| decoder.bytes()).collect::<Result<Vec<_>, _>>()?;
    let (series, kind) = match serde_json::from_slice(parts.first().copied().unwrap_or_default())? {
        FirstPart::Start { series, header_detail } => {
            // Without detail, a second part is the user's appendix.
            let settings = parts.get(1).filter(|_| header_detail.as_deref() != Some("none"));
            let images = settings.and_then(|it| serde_json::from_slice::<Settings>(it).ok());
            (series, Kind::Start { images: images.and_then(|it| it.images()) })
        }
        FirstPart::Image { .. } if parts.len() <= PIXELS_PART => {
            return Err(Malformed::Lacks("pixels"));
        }
        FirstPart::Image { series, frame } => (series, Kind::Image { index: frame }),
        FirstPart::End { series } => (series, Kind::End),
    };
    Ok(Header { series: format!("{series}-v1"), is_unique: false, kind })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kind_of(parts: &[&str]) -> Result<Kind, Malformed> {
        let parts = Vec::from_iter(parts.iter().map(|it| Bytes::from(it.to_string())));
        parse(&pack(&parts)).map(|header| header.kind)
    }

    #[test]
    fn the_number_of_images_follows_from_the_settings_and_never_from_an_appendix() {
        for (detail, mode, images) in
            [("basic", "exts", Some(12)), ("all", "exte", Some(4)), ("none", "exts", None)]
        {
            let first =
                format!(r#"{{"htype":"dheader-1.0","series":1,"header_detail":"{detail}"}}"#);
            let second = format!(r#"{{"nimages":3,"ntrigger":4,"trigger_mode":"{mode}"}}"#);
            assert_eq!(kind_of(&[&first, &second]).unwrap(), Kind::Start { images });
        }
    }

    #[test]
    fn an_image_without_pixels_is_malformed() {
        let first = r#"{"htype":"dimage-1.0","series":1,"frame":7,"hash":""}"#;
        assert_eq!(kind_of(&[first, "{}", "pixels"]).unwrap(), Kind::Image { index: 7 });
        assert!(kind_of(&[first, "{}"]).is_err());
    }
}
