//! Times ways to copy runs of packets into 4 MiB chunks and hash them. Prints CPU s/GB.

use std::time::Instant;

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use chunkcast_disk::Aligned;
use chunkcast_sys::copy_streaming;

const CHUNK: usize = 4 << 20;
const CHUNKS: usize = 64;
const PIECE: usize = 8896;
const RUN: usize = 63_000 / PIECE * PIECE;

fn subtree(offset: usize, bytes: &[u8]) -> [u8; 32] {
    blake3::Hasher::new().set_input_offset(offset as u64).update(bytes).finalize_non_root()
}

fn root(mut values: Vec<[u8; 32]>) -> blake3::Hash {
    while values.len() > 2 {
        let merge = |two: &[[u8; 32]]| merge_subtrees_non_root(&two[0], &two[1], Mode::Hash);
        values = values.chunks(2).map(merge).collect();
    }
    merge_subtrees_root(&values[0], &values[1], Mode::Hash)
}

fn afterwards(chunk: &mut [u8], run: &[u8], _: usize) -> blake3::Hash {
    chunk.chunks_mut(RUN).for_each(|to| copy_streaming(to, [&run[..to.len()]].into_iter()));
    blake3::hash(chunk)
}

/// Ordinary stores leave each block in the cache, and it is hashed as soon as it is whole.
fn in_place(chunk: &mut [u8], run: &[u8], block: usize) -> blake3::Hash {
    let mut values = Vec::new();
    for start in (0..CHUNK).step_by(RUN) {
        let end = CHUNK.min(start + RUN);
        for (to, piece) in chunk[start..end].chunks_mut(PIECE).zip(run.chunks(PIECE)) {
            to.copy_from_slice(&piece[..to.len()]);
        }
        let whole = (values.len()..end / block).map(|n| n * block);
        values.extend(whole.map(|at| subtree(at, &chunk[at..at + block])));
    }
    root(values)
}

/// Each run is joined in a buffer and hashed there. Blocks that span two runs are hashed afterwards.
fn staged(chunk: &mut [u8], run: &[u8], block: usize) -> blake3::Hash {
    let (mut values, mut stage) = (vec![None; CHUNK / block], vec![0; RUN]);
    for start in (0..CHUNK).step_by(RUN) {
        let end = CHUNK.min(start + RUN);
        stage.copy_from_slice(std::hint::black_box(run));
        copy_streaming(&mut chunk[start..end], [&stage[..end - start]].into_iter());
        for (n, value) in
            values.iter_mut().enumerate().take(end / block).skip(start.div_ceil(block))
        {
            *value = Some(subtree(n * block, &stage[n * block - start..][..block]));
        }
    }
    let places = (0..).step_by(block).zip(values);
    root(places.map(|(at, it)| it.unwrap_or_else(|| subtree(at, &chunk[at..at + block]))).collect())
}

fn main() {
    type Way = fn(&mut [u8], &[u8], usize) -> blake3::Hash;
    let ways: [(&str, Way, usize); 4] = [
        ("afterwards", afterwards, CHUNK),
        ("in place", in_place, 64 << 10),
        ("in place", in_place, 256 << 10),
        ("staged", staged, 16 << 10),
    ];
    let run = Vec::from_iter((0..RUN).map(|at| (at % 251) as u8));
    let mut memory = Aligned::zeroed(CHUNKS * CHUNK);
    memory.fill(1);
    let digest = afterwards(&mut memory[..CHUNK], &run, CHUNK);
    for _ in 0..7 {
        for (name, way, block) in ways {
            let start = Instant::now();
            memory.chunks_mut(CHUNK).for_each(|chunk| assert_eq!(way(chunk, &run, block), digest));
            let cost = start.elapsed().as_nanos() as f64 / memory.len() as f64;
            print!("{name} {} KiB {cost:.3}; ", block >> 10);
        }
        println!();
    }
}
