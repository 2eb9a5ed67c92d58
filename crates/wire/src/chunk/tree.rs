//! The tree of hashes under a digest, by which a part of a chunk is verified without the rest.
//!
//! BLAKE3 hashes *leaves* of 1 KiB. Each level above pairs the nodes of the one below, and a last
//! node with no partner moves up as it is. The root is the digest. Everything here works a level at
//! a time, which keeps the processor's vectors full.

use std::ops::Range;

use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_root};
use blake3::platform::Platform;
use blake3::{BLOCK_LEN, CHUNK_LEN as LEAF_BYTES, Hasher, IncrementCounter, OUT_LEN as NODE_BYTES};
use chunkcast_hash::{GROUP_LEAVES, KEY, LEAF_END, LEAF_START, hash_leaves};

use super::side_by_side::{MAX_WIDTH, PARENT};
use super::{Chunk, Digest};

/// One level of a chunk's tree: the lowest that fits in [`Subtrees::MAX_BYTES`]. With it, a holder
/// makes a [`Slice`] from only the subtrees that the slice touches.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Subtrees(Vec<ChainingValue>);

impl Subtrees {
    /// What a block has to spare beside a record's header. Stored records rely on it.
    pub const MAX_BYTES: usize = 112 * NODE_BYTES;

    pub fn of(bytes: &[u8]) -> Subtrees {
        Subtrees::within(bytes, 0..bytes.len())
    }

    /// The bytes of each subtree but the last, in a chunk of `size`.
    pub fn bytes_of_each(size: usize) -> usize {
        LEAF_BYTES << height(size)
    }

    /// Those over `range` of the chunk's `bytes`. It starts where a subtree does.
    pub fn within(bytes: &[u8], range: Range<usize>) -> Subtrees {
        assert!(range.start.is_multiple_of(Subtrees::bytes_of_each(bytes.len())));
        let mut hasher = TreeHasher { hashed_bytes: range.start, ..TreeHasher::new(bytes.len()) };
        hasher.update(&bytes[range]);
        hasher.finish()
    }

    pub fn append(&mut self, following: Subtrees) {
        self.0.extend(following.0);
    }

    /// Takes those of a chunk of `size` from the start of `bytes`, unchecked.
    pub fn decode(size: usize, bytes: &[u8]) -> Subtrees {
        let count = size.div_ceil(Subtrees::bytes_of_each(size));
        Subtrees(bytes.as_chunks().0.iter().take(count).copied().collect())
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    /// `None` for a chunk of one leaf, which has no tree.
    pub fn digest(&self) -> Option<Digest> {
        let mut nodes = self.0.clone();
        while nodes.len() > 2 {
            nodes = parents(&nodes);
        }
        root(&nodes)
    }
}

/// How many levels the [`Subtrees`] of a chunk of this size lie above its leaves.
fn height(size: usize) -> u32 {
    size.div_ceil(Subtrees::MAX_BYTES / NODE_BYTES * LEAF_BYTES).next_power_of_two().ilog2()
}

/// Computes [`Subtrees`], and so a digest, from bytes that come in parts.
pub struct TreeHasher {
    /// For each level from the leaves up, the nodes that wait for enough others to fill a vector.
    levels: Vec<Vec<ChainingValue>>,
    hashed_bytes: usize,
}

impl TreeHasher {
    pub fn new(size: usize) -> TreeHasher {
        let levels = (0..=height(size)).map(|_| Vec::with_capacity(4 * MAX_WIDTH)).collect();
        TreeHasher { levels, hashed_bytes: 0 }
    }

    /// Every part but the last is a whole number of KiB.
    pub fn update(&mut self, part: &[u8]) {
        for piece in part.chunks(GROUP_LEAVES * LEAF_BYTES) {
            push_leaves(piece, self.hashed_bytes, &mut self.levels[0]);
            self.hashed_bytes += piece.len();
            self.merge_by(2 * MAX_WIDTH);
        }
    }

    pub fn hashed_bytes(&self) -> usize {
        self.hashed_bytes
    }

    pub fn finish(mut self) -> Subtrees {
        self.merge_by(1);
        Subtrees(self.levels.pop().unwrap_or_default())
    }

    fn merge_by(&mut self, multiple: usize) {
        for level in 1..self.levels.len() {
            let [.., below, above] = &mut self.levels[..=level] else { return };
            let merged = below.len() / multiple * multiple;
            if merged > 0 {
                push_parents(&below[..merged], above);
                below.drain(..merged);
            }
        }
    }
}

/// Consecutive leaves of a chunk. It travels as their bytes and then a *proof*: for each level from
/// the leaves up, the partners that the nodes at its left and right edge lack.
///
/// A slice of all the leaves needs no proof, and is the chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    start: u32,
    end: u32,
    chunk_size: u32,
}

impl Slice {
    pub fn whole(chunk: &Chunk) -> Slice {
        Slice { start: 0, end: chunk.size, chunk_size: chunk.size }
    }

    /// The smallest that has as much of `range` as lies in the chunk. It has one leaf at least.
    pub fn covering(chunk: &Chunk, range: &Range<u64>) -> Slice {
        let (size, leaf) = (u64::from(chunk.size), LEAF_BYTES as u64);
        let start = range.start.min(size.saturating_sub(1)) / leaf * leaf;
        let end = range.end.min(size).max(start + 1).next_multiple_of(leaf).min(size);
        Slice { start: start as u32, end: end as u32, chunk_size: chunk.size }
    }

    pub fn is_whole(self) -> bool {
        self.end - self.start == self.chunk_size
    }

    /// Where its bytes lie in the chunk.
    pub fn bytes(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    /// The size of its bytes and its proof together.
    pub fn encoded_bytes(self) -> usize {
        self.bytes().len() + self.partners().flatten().flatten().count() * NODE_BYTES
    }

    /// The bytes of the chunk that [`Slice::prove`] needs.
    pub fn whole_subtrees(self) -> Range<usize> {
        let (Range { start, end }, size) = (self.bytes(), self.chunk_size as usize);
        let subtree = Subtrees::bytes_of_each(size);
        start / subtree * subtree..end.next_multiple_of(subtree).min(size)
    }

    /// For each level below the root, the places of the nodes that the proof has.
    fn partners(self) -> impl Iterator<Item = [Option<usize>; 2]> {
        let (Range { start, end }, size) = (self.bytes(), self.chunk_size as usize);
        let spans = (0..).map(|level| LEAF_BYTES << level).take_while(move |&span| span < size);
        spans.map(move |span| {
            let (first, next) = (start / span, end.div_ceil(span));
            let has_right = next % 2 == 1 && next < size.div_ceil(span);
            [(first % 2 == 1).then(|| first - 1), has_right.then_some(next)]
        })
    }

    /// The proof, if `subtrees` match the digest and `bytes`, the [`Slice::whole_subtrees`], match them.
    pub fn prove(self, digest: Digest, subtrees: &Subtrees, bytes: &[u8]) -> Option<Vec<u8>> {
        let (read, size) = (self.whole_subtrees(), self.chunk_size as usize);
        let (mut nodes, mut first, mut proof) = (Vec::new(), read.start / LEAF_BYTES, Vec::new());
        push_leaves(bytes.get(..read.len())?, read.start, &mut nodes);
        for (level, partners) in (0..).zip(self.partners()) {
            if level > 0 {
                (nodes, first) = (parents(&nodes), first / 2);
            }
            if level == height(size) {
                subtrees.0.get(first..).filter(|it| it.starts_with(&nodes))?;
                (nodes, first) = (subtrees.0.clone(), 0);
            }
            for place in partners.into_iter().flatten() {
                proof.extend(nodes.get(place - first)?);
            }
        }
        (root(&nodes) == Some(digest)).then_some(proof)
    }

    /// Whether `encoded` is exactly this slice of the chunk with this digest.
    pub fn matches(self, digest: Digest, encoded: &[u8]) -> bool {
        encoded.len() == self.encoded_bytes() && self.digest_of(encoded) == Some(digest)
    }

    fn digest_of(self, encoded: &[u8]) -> Option<Digest> {
        if self.is_whole() {
            return Some(Digest::of(encoded));
        }
        let (bytes, proof) = encoded.split_at_checked(self.bytes().len())?;
        let (mut nodes, mut proof) = (Vec::new(), proof.as_chunks().0.iter().copied());
        push_leaves(bytes, self.start as usize, &mut nodes);
        for (level, [left, right]) in self.partners().enumerate() {
            if level > 0 {
                nodes = parents(&nodes);
            }
            nodes.splice(..0, left.and_then(|_| proof.next()));
            nodes.extend(right.and_then(|_| proof.next()));
        }
        root(&nodes)
    }
}

/// `bytes` lie at `offset` in their chunk, where a leaf starts.
fn push_leaves(bytes: &[u8], offset: usize, nodes: &mut Vec<ChainingValue>) {
    assert!(offset.is_multiple_of(LEAF_BYTES));
    let (mut whole, rest) = bytes.as_chunks::<LEAF_BYTES>();
    let (platform, mut number) = (Platform::detect(), (offset / LEAF_BYTES) as u64);
    while let Some((group, later)) = whole.split_first_chunk()
        && let Some(hashes) = hash_leaves(group, number)
    {
        nodes.extend_from_slice(&hashes);
        (whole, number) = (later, number + GROUP_LEAVES as u64);
    }
    by_vectors(platform, whole, nodes, |inputs, out| {
        let counted = IncrementCounter::Yes;
        platform.hash_many(inputs, &KEY, number, counted, 0, LEAF_START, LEAF_END, out);
        number += inputs.len() as u64;
    });
    if !rest.is_empty() {
        let offset = (offset + bytes.len() - rest.len()) as u64;
        nodes.push(Hasher::new().set_input_offset(offset).update(rest).finalize_non_root());
    }
}

fn push_parents(children: &[ChainingValue], nodes: &mut Vec<ChainingValue>) {
    let (pairs, single) = children.as_flattened().as_chunks::<BLOCK_LEN>();
    let platform = Platform::detect();
    by_vectors(platform, pairs, nodes, |inputs, out| {
        platform.hash_many(inputs, &KEY, 0, IncrementCounter::No, PARENT, 0, 0, out);
    });
    nodes.extend(single.first_chunk());
}

/// Adds a node for each input. `hash` fills in those of one vector of inputs.
fn by_vectors<const N: usize>(
    platform: Platform,
    inputs: &[[u8; N]],
    nodes: &mut Vec<ChainingValue>,
    mut hash: impl FnMut(&[&[u8; N]], &mut [u8]),
) {
    for group in inputs.chunks(MAX_WIDTH) {
        let vector: [_; MAX_WIDTH] = std::array::from_fn(|at| &group[at.min(group.len() - 1)]);
        // One wide vector is quicker than the narrower ones that would add up to the group.
        let width = group
            .len()
            .next_power_of_two()
            .min(group.len().next_multiple_of(platform.simd_degree()));
        let mut row = [ChainingValue::default(); MAX_WIDTH];
        hash(&vector[..width], row.as_flattened_mut());
        nodes.extend_from_slice(&row[..group.len()]);
    }
}

fn parents(children: &[ChainingValue]) -> Vec<ChainingValue> {
    let mut nodes = Vec::with_capacity(children.len() / 2 + 3);
    push_parents(children, &mut nodes);
    nodes
}

fn root(nodes: &[ChainingValue]) -> Option<Digest> {
    let [left, right] = nodes else { return None };
    Some(Digest(merge_subtrees_root(left, right, Mode::Hash).into()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_CHUNK_BYTES;

    fn chunk_of(size: usize) -> (Chunk, Vec<u8>) {
        let mut bytes = vec![0; size];
        Hasher::new().finalize_xof().fill(&mut bytes);
        (Chunk::of("run/1".parse().unwrap(), &bytes).unwrap(), bytes)
    }

    fn encode(slice: Slice, chunk: &Chunk, subtrees: &Subtrees, bytes: &[u8]) -> Option<Vec<u8>> {
        let proof = slice.prove(chunk.digest, subtrees, &bytes[slice.whole_subtrees()])?;
        Some([&bytes[slice.bytes()], &proof].concat())
    }

    fn sizes() -> impl Iterator<Item = usize> {
        let leaves = (2..20).chain([31, 32, 33, 112, 113, 224, 225, 257, 1000, 3907]);
        leaves.flat_map(|leaves| [0, 1, 1023].map(|short| leaves * LEAF_BYTES - short))
    }

    #[test]
    fn subtrees_give_the_digest_of_the_library_however_the_bytes_are_parted() {
        for (chunk, bytes) in sizes().chain([MAX_CHUNK_BYTES]).map(chunk_of) {
            assert_eq!(blake3::hash(&bytes), chunk.digest.0);
            for part_bytes in [1 << 10, 20 << 10, 1 << 20] {
                let mut hasher = TreeHasher::new(bytes.len());
                bytes.chunks(part_bytes).for_each(|part| hasher.update(part));
                let subtrees = hasher.finish();
                assert_eq!(subtrees.digest(), Some(chunk.digest), "{chunk:?}");
                let mut stored = [7; Subtrees::MAX_BYTES];
                stored[..subtrees.as_bytes().len()].copy_from_slice(subtrees.as_bytes());
                assert_eq!(Subtrees::decode(bytes.len(), &stored), subtrees);
            }
        }
    }

    #[test]
    fn fuzz_digests_equal_those_of_the_library_at_any_size_alignment_and_split() {
        let (_, memory) = chunk_of(1 << 20);
        bolero::check!().with_type::<(u8, u32, [u8; 4])>().for_each(|&(skip, size, parts)| {
            let bytes = &memory[skip.into()..][..LEAF_BYTES + 1 + size as usize % 1_000_000];
            let mut hasher = TreeHasher::new(bytes.len());
            let mut parts = parts.iter().map(|&it| (usize::from(it) + 1) * LEAF_BYTES).cycle();
            while let rest @ [_, ..] = &bytes[hasher.hashed_bytes()..] {
                hasher.update(&rest[..rest.len().min(parts.next().unwrap())]);
            }
            let expected = Digest(blake3::hash(bytes).into());
            assert_eq!((Digest::of(bytes), hasher.finish().digest()), (expected, Some(expected)));
        });
    }

    #[test]
    fn every_processor_hashes_any_number_of_inputs_alike() {
        let (_, bytes) = chunk_of(3 * MAX_WIDTH * BLOCK_LEN);
        let mut platforms = vec![Some(Platform::detect()), Some(Platform::portable())];
        #[cfg(target_arch = "x86_64")]
        platforms.extend([Platform::sse41(), Platform::avx2()]);
        for platform in platforms.drain(..).flatten() {
            for count in 1..=3 * MAX_WIDTH {
                let (pairs, mut nodes) = (&bytes.as_chunks::<BLOCK_LEN>().0[..count], Vec::new());
                by_vectors(platform, pairs, &mut nodes, |inputs, out| {
                    platform.hash_many(inputs, &KEY, 0, IncrementCounter::No, PARENT, 0, 0, out);
                });
                let one_by_one = pairs.iter().flat_map(|pair| parents(pair.as_chunks().0));
                assert!(one_by_one.eq(nodes), "{platform:?} {count}");
            }
        }
    }

    #[test]
    fn every_range_has_a_slice_that_matches_and_is_hardly_larger() {
        for (chunk, bytes) in sizes().map(chunk_of) {
            let (size, subtrees) = (bytes.len() as u64, Subtrees::of(&bytes));
            let places = (0..size).step_by(size as usize / 21).chain([size - 1, size, u64::MAX]);
            for range in places.clone().flat_map(|start| places.clone().map(move |end| start..end))
            {
                let slice = Slice::covering(&chunk, &range);
                let encoded = encode(slice, &chunk, &subtrees, &bytes).unwrap();
                assert!(slice.matches(chunk.digest, &encoded), "{slice:?}");
                let wanted = range.start.min(size) as usize..range.end.min(size) as usize;
                let Range { start, end } = slice.bytes();
                assert!(wanted.is_empty() || start <= wanted.start && wanted.end <= end);
                assert!(encoded.len() < wanted.len() + 3 * LEAF_BYTES);
            }
        }
    }

    #[test]
    fn a_slice_matches_with_no_byte_changed_and_in_no_other_place() {
        let (chunk, bytes) = chunk_of(300_001);
        let subtrees = Subtrees::of(&bytes);
        for start in [0, 1024, 130_000, 299_000] {
            let slice = Slice::covering(&chunk, &(start..start + 2000));
            let mut encoded = encode(slice, &chunk, &subtrees, &bytes).unwrap();
            for at in 0..encoded.len() {
                encoded[at] ^= 1;
                assert!(!slice.matches(chunk.digest, &encoded), "{slice:?} {at}");
                encoded[at] ^= 1;
                assert!(!slice.matches(chunk.digest, &encoded[..at]));
            }
            assert!(!slice.matches(chunk.digest, &[&encoded[..], &[0; 32]].concat()));
            for other in (0..300_001).step_by(512) {
                let other = Slice::covering(&chunk, &(other..other + 2000));
                assert_eq!(other.matches(chunk.digest, &encoded), other == slice);
            }
        }
    }

    #[test]
    fn nothing_is_proved_from_damaged_bytes_or_subtrees() {
        let (chunk, mut bytes) = chunk_of(1_000_000);
        let (slice, sound) = (Slice::covering(&chunk, &(5000..6000)), Subtrees::of(&bytes));
        for at in 0..sound.0.len() {
            let mut damaged = sound.clone();
            damaged.0[at][0] ^= 1;
            assert_eq!(encode(slice, &chunk, &damaged, &bytes), None);
            assert_eq!(encode(slice, &chunk, &Subtrees(sound.0[..at].into()), &bytes), None);
        }
        bytes[5500] ^= 1;
        assert_eq!(encode(slice, &chunk, &sound, &bytes), None);
    }

    #[test]
    fn no_slice_is_larger_than_the_largest_chunk() {
        let chunk = Chunk { size: MAX_CHUNK_BYTES as u32 - 1023, ..chunk_of(0).0 };
        for range in [0..u64::from(chunk.size) - 1, 1024..u64::MAX] {
            assert!(Slice::covering(&chunk, &range).encoded_bytes() <= MAX_CHUNK_BYTES);
        }
    }
}
