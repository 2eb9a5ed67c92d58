//! The two chunks of a series that are JSON: its description and its end.

use chunkcast_wire::ChunkId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::{BLOCK_BYTES, FRAME_LIMIT, MAX_BLOCK_FRAMES, MAX_FRAME_BYTES, MAX_MODULES};
use crate::Error;
use crate::error::require;

const VERSION_KEY: &str = "chunkcast_series";
const VERSION: u64 = 1;
const MAX_DIMENSIONS: usize = 16;
const MAX_HOSTS: u32 = 4096;
const MAX_TURN_FRAMES: u32 = 1 << 24;
/// Blocks of compressed frames are sized for this ratio. A wrong guess costs smaller packs or
/// longer chains.
const USUAL_COMPRESSION: u64 = 8;
const DTYPES: [(&str, u64); 13] = [
    ("uint8", 1),
    ("uint16", 2),
    ("uint32", 4),
    ("uint64", 8),
    ("int8", 1),
    ("int16", 2),
    ("int32", 4),
    ("int64", 8),
    ("float16", 2),
    ("float32", 4),
    ("float64", 8),
    ("complex64", 8),
    ("complex128", 16),
];

/// What a series' frames are, and who writes which. The default is bytes of any length from one host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Description {
    /// NumPy's name for the type of a pixel, such as `uint16`. Pixels are little-endian, in C order.
    pub dtype: String,
    /// Of one module's part of a frame. With none, a frame is any bytes.
    pub shape: Option<Vec<u64>>,
    /// How the caller has compressed each frame, such as `bslz4`. Frames are stored as they are given.
    pub codec: Option<String>,
    /// A frame has a part from each module, which is put and answered by itself.
    pub modules: u16,
    /// How many writers take turns: frame `n` comes from number `n / turn_frames % hosts`. Any writer
    /// may put any frame, but writers that keep to this never contend for a pack's name.
    pub hosts: u32,
    pub turn_frames: u32,
    /// The most frames that can share a pack. 0 chooses it from the shape.
    pub block_frames: u32,
    pub metadata: Map<String, Value>,
}

impl Default for Description {
    fn default() -> Description {
        Description {
            dtype: "uint8".into(),
            shape: None,
            codec: None,
            modules: 1,
            hosts: 1,
            turn_frames: 1,
            block_frames: 0,
            metadata: Map::new(),
        }
    }
}

impl Description {
    /// Uncompressed frames of one module, from one host.
    pub fn array(dtype: &str, shape: &[u64]) -> Description {
        Description { dtype: dtype.into(), shape: Some(shape.into()), ..Description::default() }
    }

    /// From an object with any of the fields.
    pub fn from_json(json: &str) -> Result<Description, Error> {
        parse_exactly(json)
            .map_err(|why| Error::Invalid(format!("this is no description of a series: {why}")))
    }

    /// For [`Self::metadata`], from an object.
    pub fn metadata_from_json(json: &str) -> Result<Map<String, Value>, Error> {
        parse_exactly(json).map_err(Error::Invalid)
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("every key is a string")
    }

    /// The size that every module's part of a frame must have, unless sizes vary.
    pub fn frame_bytes(&self) -> Option<u64> {
        self.uncompressed_bytes().filter(|_| self.codec.is_none())
    }

    fn pixel_bytes(&self) -> Option<u64> {
        DTYPES.iter().find(|(name, _)| *name == self.dtype).map(|&(_, bytes)| bytes)
    }

    fn uncompressed_bytes(&self) -> Option<u64> {
        Some(self.shape.as_ref()?.iter().copied().fold(self.pixel_bytes()?, u64::saturating_mul))
    }

    /// As it is stored, with `block_frames` chosen.
    pub fn encode(&self) -> Result<Vec<u8>, Error> {
        let mut chosen = self.clone();
        if self.block_frames == 0 {
            let room =
                BLOCK_BYTES as u64 * if self.codec.is_some() { USUAL_COMPRESSION } else { 1 };
            let frames = room / self.uncompressed_bytes().unwrap_or(1).max(1);
            chosen.block_frames = frames.clamp(1, MAX_BLOCK_FRAMES.into()) as u32;
        }
        chosen.validate()?;
        Ok(encode(&chosen))
    }

    pub(super) fn decode(id: &ChunkId, bytes: &[u8]) -> Result<Description, Error> {
        let description: Description = decode(id, bytes)?;
        description.validate().map_err(|why| Error::malformed(id, why.to_string()))?;
        Ok(description)
    }

    fn validate(&self) -> Result<(), Error> {
        require(self.pixel_bytes().is_some(), || {
            format!("the dtype {:?} is none of {}", self.dtype, DTYPES.map(|it| it.0).join(", "))
        })?;
        let shape = self.shape.as_deref().unwrap_or_default();
        require(shape.len() <= MAX_DIMENSIONS && !shape.contains(&0), || {
            format!("the shape must have at most {MAX_DIMENSIONS} dimensions, and none of 0")
        })?;
        require(self.frame_bytes().unwrap_or(0) <= MAX_FRAME_BYTES as u64, || {
            format!("a frame of {shape:?} has over {MAX_FRAME_BYTES} bytes; split it into modules")
        })?;
        for (name, value, max) in [
            ("modules", self.modules.into(), MAX_MODULES.into()),
            ("hosts", self.hosts, MAX_HOSTS),
            ("turn_frames", self.turn_frames, MAX_TURN_FRAMES),
            ("block_frames", self.block_frames, MAX_BLOCK_FRAMES),
        ] {
            require((1..=max).contains(&value), || format!("{name} is {value}, not 1 to {max}"))?;
        }
        Ok(())
    }
}

/// Refuses an integer of over 64 bits, which `serde_json` would round to a float.
fn parse_exactly<T: DeserializeOwned>(json: &str) -> Result<T, String> {
    let parsed = serde_json::from_str(json).map_err(|why| why.to_string())?;
    let unescaped = json.replace(r"\\", "").replace(r#"\""#, "");
    let outside_strings = unescaped.split('"').step_by(2);
    let mut words =
        outside_strings.flat_map(|it| it.split([',', ':', '[', ']', '{', '}'])).map(str::trim);
    let is_rounded = |word: &&str| {
        let digits = word.strip_prefix('-').unwrap_or(word);
        let is_integer = !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_digit());
        is_integer && word.parse::<i64>().is_err() && word.parse::<u64>().is_err()
    };
    match words.find(is_rounded) {
        Some(number) => Err(format!("the integer {number} has over 64 bits; give it as a string")),
        None => Ok(parsed),
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct End {
    frames: u64,
}

pub(crate) fn encode_end(frames: u64) -> Result<Vec<u8>, Error> {
    require(frames <= FRAME_LIMIT, || format!("a series has at most {FRAME_LIMIT} frames"))?;
    Ok(encode(&End { frames }))
}

pub(crate) fn decode_end(id: &ChunkId, bytes: &[u8]) -> Result<u64, Error> {
    let End { frames } = decode(id, bytes)?;
    if frames > FRAME_LIMIT {
        return Err(Error::malformed(id, "it counts more frames than a series can have"));
    }
    Ok(frames)
}

fn encode(fields: &impl Serialize) -> Vec<u8> {
    let mut object = serde_json::to_value(fields).expect("every key is a string");
    object[VERSION_KEY] = VERSION.into();
    format!("{object}\n").into_bytes()
}

fn decode<T: DeserializeOwned>(id: &ChunkId, bytes: &[u8]) -> Result<T, Error> {
    let mut object: Map<String, Value> =
        serde_json::from_slice(bytes).map_err(|_| Error::malformed(id, "it is no JSON object"))?;
    let why = match object.remove(VERSION_KEY) {
        Some(version) if version == VERSION => match T::deserialize(Value::Object(object)) {
            Ok(fields) => return Ok(fields),
            Err(why) => format!("its fields are wrong ({why})"),
        },
        Some(version) => format!("its format is {version}, and this release knows only {VERSION}"),
        None => format!("it lacks the key {VERSION_KEY}"),
    };
    Err(Error::malformed(id, why))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_integer_that_would_be_rounded_is_refused() {
        let parses =
            |it| Description::from_json(&format!(r#"{{"metadata": {{"a": {it}}}}}"#)).is_ok();
        let exact = [
            "[18446744073709551615, -9223372036854775808, 1e30, 0.18446744073709551616]",
            r#""\", 18446744073709551616""#,
        ];
        assert_eq!(exact.map(parses), [true; 2]);
        let rounded = ["18446744073709551616", r#"["\\", {"b": -9223372036854775809 }]"#];
        assert_eq!(rounded.map(parses), [false; 2]);
    }
}
