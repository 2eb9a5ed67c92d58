//! The compressions that HDF5's filters undo. They take a frame on trust, so its framing is checked first.

/// A compressed frame begins with its own uncompressed size and that of one block.
const HEADER_BYTES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    Raw,
    BitshuffleLz4,
    Lz4,
}

impl Codec {
    /// From [`Description::codec`](crate::Description::codec).
    pub fn named(name: Option<&str>) -> Option<Codec> {
        match name {
            None => Some(Codec::Raw),
            Some("bslz4") => Some(Codec::BitshuffleLz4),
            Some("lz4") => Some(Codec::Lz4),
            Some(_) => None,
        }
    }

    /// Whether the frame has `size` bytes, or a header that says so and blocks that bear it out.
    pub fn fits(self, frame: &[u8], size: u64, pixel_bytes: u8) -> bool {
        let unit = match self {
            Codec::Raw => return frame.len() as u64 == size,
            // Pixels are shuffled in eights. Any that are left over follow the blocks as they are.
            Codec::BitshuffleLz4 => 8 * u64::from(pixel_bytes.max(1)),
            Codec::Lz4 => 1,
        };
        let number = |at: usize| Some(u32::from_be_bytes(*frame.get(at..)?.first_chunk()?));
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
        let fits = |frame: &[u8], size| Codec::BitshuffleLz4.fits(frame, size, 2);
        let frame = b"\0\0\0\0\0\0\0\x22\0\0\0\x10\0\0\0\x01a\0\0\0\x02bc..";
        assert!(fits(frame, 34) && !fits(frame, 32));
        assert!((0..frame.len()).all(|length| !fits(&frame[..length], 34)));
    }
}
