use std::hint::black_box;
use std::time::Instant;

use chunkcast_wire::{Digest, Equipment};

const SAMPLE_BYTES: usize = 128 << 10;
const SAMPLES: usize = 4;

/// Looks at this machine, which takes under a millisecond.
pub fn equipment(link_bits: Option<u64>) -> Equipment {
    let sample = vec![1; SAMPLE_BYTES];
    let rates = (0..SAMPLES).map(|_| {
        let start = Instant::now();
        black_box(Digest::of(black_box(&sample)));
        (SAMPLE_BYTES as f64 / start.elapsed().as_secs_f64()) as u64
    });
    Equipment {
        cores: std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32),
        memory_bytes: crate::memory_bytes(),
        hashed_bytes_per_s: rates.max().unwrap_or_default(),
        link_bits,
    }
}
