//! Copies into memory that is not in the cache, without reading it first.
//!
//! An ordinary store fetches its cache line from memory before it overwrites it. For a chunk's
//! buffer that fetch is wasted, and it more than doubles the cost of the copy. Non-temporal
//! ("streaming") stores skip it. They must end with a fence, which costs more than they save on
//! one small packet, so a whole run of packets is copied at once. journal/decisions/receive-path.md has the
//! measurements.

/// Fills `target` with `pieces`, end to end, bypassing the cache.
///
/// # Panics
///
/// If the pieces together are not as long as `target`.
pub fn copy_streaming<'a>(target: &mut [u8], pieces: impl Iterator<Item = &'a [u8]> + Clone) {
    assert_eq!(pieces.clone().map(<[u8]>::len).sum::<usize>(), target.len());
    #[cfg(target_arch = "x86_64")]
    x86::copy_streaming(target, pieces);
    #[cfg(not(target_arch = "x86_64"))]
    pieces.fold(0, |offset, piece| {
        target[offset..][..piece.len()].copy_from_slice(piece);
        offset + piece.len()
    });
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};

    const LINE_BYTES: usize = 64;

    /// Makes the streaming stores visible when it is dropped, also during a panic.
    struct Fence;

    impl Drop for Fence {
        fn drop(&mut self) {
            // SAFETY: every x86-64 processor has SSE.
            unsafe { _mm_sfence() };
        }
    }

    /// A line that two pieces share is put together first, because an ordinary store to half of it
    /// would fetch it after all.
    pub fn copy_streaming<'a>(target: &mut [u8], pieces: impl Iterator<Item = &'a [u8]>) {
        let _fence = Fence;
        let unaligned = target.as_ptr().addr().wrapping_neg() % LINE_BYTES;
        let (mut head, rest) = target.split_at_mut(unaligned.min(target.len()));
        let (lines, tail) = rest.as_chunks_mut::<LINE_BYTES>();
        let mut lines = lines.iter_mut();
        let (mut partial, mut filled) = ([0; LINE_BYTES], 0);
        for mut piece in pieces {
            if !head.is_empty() {
                let (first, others) = piece.split_at(head.len().min(piece.len()));
                head.split_off_mut(..first.len()).expect("it fits").copy_from_slice(first);
                piece = others;
            }
            if filled > 0 {
                let (first, others) = piece.split_at((LINE_BYTES - filled).min(piece.len()));
                partial[filled..][..first.len()].copy_from_slice(first);
                filled += first.len();
                piece = others;
                if filled < LINE_BYTES {
                    continue;
                }
                // SAFETY: the line is aligned, and nothing touches it again before the fence.
                unsafe { stream(lines.next().expect("the pieces fit"), &partial) };
            }
            let (whole, remainder) = piece.as_chunks::<LINE_BYTES>();
            for (source, line) in whole.iter().zip(&mut lines) {
                // SAFETY: as above.
                unsafe { stream(line, source) };
            }
            partial[..remainder.len()].copy_from_slice(remainder);
            filled = remainder.len();
        }
        tail.copy_from_slice(&partial[..filled]);
    }

    /// # Safety
    ///
    /// `line` must be aligned to 16 bytes, and must not be used again until this thread has fenced.
    #[inline(always)]
    unsafe fn stream(line: &mut [u8; LINE_BYTES], source: &[u8; LINE_BYTES]) {
        let (line, source) =
            (line.as_mut_ptr().cast::<__m128i>(), source.as_ptr().cast::<__m128i>());
        for part in 0..LINE_BYTES / size_of::<__m128i>() {
            // SAFETY: both are within their arrays, and the caller vouches for the rest.
            unsafe { _mm_stream_si128(line.add(part), _mm_loadu_si128(source.add(part))) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_streaming_copies_equal_ordinary_ones() {
        bolero::check!().with_type::<(u8, Vec<u8>)>().for_each(|(offset, lens)| {
            let source: Vec<u8> = (0..512_u32).map(|at| (at * 31 + at / 256) as u8).collect();
            let pieces = lens.iter().take(256).enumerate();
            let pieces = pieces.map(|(n, &len)| &source[n..][..len.into()]);
            let expected = pieces.clone().collect::<Vec<_>>().concat();
            let mut memory = vec![7; usize::from(*offset) + expected.len()];
            copy_streaming(&mut memory[usize::from(*offset)..], pieces);
            assert_eq!(memory, [vec![7; usize::from(*offset)], expected].concat());
        });
    }
}
