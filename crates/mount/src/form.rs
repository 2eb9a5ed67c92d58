//! What every frame of a series must be. HDF5 takes a chunk on trust, so each is checked here.

pub use chunkcast_series::Codec;
use chunkcast_series::Description;

/// HDF5's oldest index gives a chunk's size in 32 bits.
const MAX_FRAME_BYTES: u64 = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Number {
    Unsigned,
    Signed,
    Float,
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
        let codec = Codec::named(description.codec.as_deref())?;
        Form::new(description.shape.clone()?, &description.dtype, codec)
    }

    pub fn raw_bytes(&self) -> u64 {
        self.shape.iter().copied().fold(self.pixel_bytes.into(), u64::saturating_mul)
    }

    /// Room for a frame that compression has made larger, with blocks of 1 kB or more.
    pub fn max_bytes(&self) -> u64 {
        self.raw_bytes() + self.raw_bytes() / 32 + 1024
    }

    pub fn fits(&self, frame: &[u8]) -> bool {
        self.codec.fits(frame, self.raw_bytes(), self.pixel_bytes)
    }
}
