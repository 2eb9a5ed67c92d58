//! What every frame of a series must be. HDF5 takes a chunk on trust, so each is checked here.

use chunkcast_series::Description;

/// HDF5's oldest index gives a chunk's size in 32 bits.
const MAX_FRAME_BYTES: u64 = 1 << 31;
/// A compressed frame begins with its own uncompressed size and that of one block.
const HEADER_BYTES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Number {
    Unsigned,
    Signed,
    Float,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    Raw,
    BitshuffleLz4,
    Lz4,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Form {
    pub shape: Vec<u64>,
    pub number: Number,
    pub pixel_bytes: u8,
    pub codec: Codec,
}

impl Form {
    /// From NumPy's name of a type. `None` unless HDF5 can hold such frames.
    pub fn new(shape: Vec<u64>, dtype: &str, codec: Codec) -> Option<Form> {
        let (number, bits) = match dtype.split_at(dtype.find(|it: char| it.is_ascii_digit())?) {
            ("uint", bits @ ("8" | "16" | "32" | "64")) => (Number::Unsigned, bits),
            ("int", bits @ ("8" | "16" | "32" | "64")) => (Number::Signed, bits),
            ("float", bits @ ("16" | "32" | "64")) => (Number::Float, bits),
            _ => return None,
        };
        let form = Form { shape, number, pixel_bytes: bits.parse::<u8>().ok()? / 8, codec };
        (!form.shape.is_empty() && (1..=MAX_FRAME_BYTES).contains(&form.raw_bytes()))
            .then_some(form)
    }

    pub fn of_series(description: &Description) -> Option<Form> {
        let codec = match description.codec.as_deref() {
            None => Codec::Raw,
            Some("bslz4") => Codec::BitshuffleLz4,
            Some("lz4") => Codec::Lz4,
            Some(_) => return None,
        };
        Form::new(description.shape.clone()?, &description.dtype, codec)
    }

    pub fn raw_bytes(&self) -> u64 {
        self.shape.iter().copied().fold(self.pixel_bytes.into(), u64::saturating_mul)
    }

    /// Room for a frame that compression has made larger, with blocks of 1 kB or more.
    pub fn max_bytes(&self) -> u64 {
        self.raw_bytes() + self.raw_bytes() / 32 + 1024
    }

    /// Whether the frame has the right size, or a header that says so and blocks that bear it out.
    pub fn fits(&self, frame: &[u8]) -> bool {
        let unit = match self.codec {
            Codec::Raw => return frame.len() as u64 == self.raw_bytes(),
            // Pixels are shuffled in eights. Any that are left over follow the blocks as they are.
            Codec::BitshuffleLz4 => 8 * u64::from(self.pixel_bytes),
            Codec::Lz4 => 1,
        };
        let number = |at: usize| Some(u32::from_be_bytes(*frame.get(at..)?.first_chunk()?));
        let size = self.raw_bytes();
        let block = number(8).map(u64::from).filter(|it| *it > 0 && it % unit == 0);
        let end = block.and_then(|block| {
            let mut blocks = 0..(size - size % unit).div_ceil(block);
            blocks.try_fold(HEADER_BYTES, |at, _| Some(at + 4 + number(at)? as usize))
        });
        frame.starts_with(&size.to_be_bytes())
            && end.is_some_and(|end| end + (size % unit) as usize == frame.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_that_is_cut_short_or_of_another_size_does_not_fit() {
        let form = |pixels| Form::new(vec![pixels], "uint16", Codec::BitshuffleLz4).unwrap();
        let frame = b"\0\0\0\0\0\0\0\x22\0\0\0\x10\0\0\0\x01a\0\0\0\x02bc..";
        assert!(form(17).fits(frame) && !form(16).fits(frame));
        assert!((0..frame.len()).all(|length| !form(17).fits(&frame[..length])));
    }
}
