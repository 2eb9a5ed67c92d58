//! The proofs of many chunks under one signature, in the room of about one hash for each.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Hash, Receipt, leaf, parent};
use crate::{Chunk, codec};

/// The least part of a signed tree from which each chunk's own proof can be worked out again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedProof {
    /// The chunks' leaves, and the tops of the subtrees that have none of those, from left to right.
    nodes: Vec<Node>,
    signature: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Node {
    hash: Hash,
    /// [`IN_USE`], plus the number of parents whose subtrees end with this node.
    tag: u8,
}

/// Marks the leaf of a chunk that has not been released. No path has this many hashes.
const IN_USE: u8 = 0x80;

/// A leaf, and what is left of its path.
type Climb<'a> = (Hash, &'a [Hash]);

impl Receipt {
    /// Receipts with one signature can be kept as one [`SharedProof`].
    pub fn signature(&self) -> Option<&[u8]> {
        Some(self.path_and_signature()?.1)
    }

    fn path_and_signature(&self) -> Option<(&[Hash], &[u8])> {
        let (&hashes, rest) = self.proof.split_first().filter(|(hashes, _)| **hashes < IN_USE)?;
        let (path, rest) = rest.split_at_checked(usize::from(hashes) * size_of::<Hash>())?;
        Some((path.as_chunks().0, codec::decode(rest).ok()?))
    }
}

impl SharedProof {
    /// `None` unless all the paths lie in one tree, under one signature.
    pub fn of<'a>(receipts: impl IntoIterator<Item = (&'a Chunk, &'a Receipt)>) -> Option<Self> {
        let (mut climbs, mut signature) = (Vec::new(), None);
        for (chunk, receipt) in receipts {
            let (path, own) = receipt.path_and_signature()?;
            (*signature.get_or_insert(own) == own).then(|| climbs.push((leaf(chunk), path)))?;
        }
        let signature = Bytes::copy_from_slice(signature?);
        let mut shared = SharedProof { nodes: Vec::with_capacity(climbs.len()), signature };
        shared.add_subtree(&mut climbs).and(Some(shared))
    }

    /// Returns the hash at the top of the subtree in which these paths end.
    fn add_subtree(&mut self, climbs: &mut [Climb<'_>]) -> Option<Hash> {
        let (hash, path) = climbs[0];
        let Some(&right) = path.last() else {
            self.nodes.push(Node { hash, tag: IN_USE });
            return (climbs.len() == 1).then_some(hash);
        };
        let mut on_left = 0;
        for at in 0..climbs.len() {
            if let Some(rest) = climbs[at].1.strip_suffix(&[right]) {
                climbs[at].1 = rest;
                climbs.swap(on_left, at);
                on_left += 1;
            }
        }
        let (on_left, on_right) = climbs.split_at_mut(on_left);
        let left = self.add_subtree(on_left)?;
        for (_, path) in &mut *on_right {
            *path = path.strip_suffix(&[left])?;
        }
        if on_right.is_empty() {
            self.nodes.push(Node { hash: right, tag: 0 });
        } else if self.add_subtree(on_right)? != right {
            return None;
        }
        self.nodes.last_mut()?.tag += 1;
        Some(parent(left, right))
    }

    /// The [`Receipt::proof`] that came with this chunk.
    pub fn proof_of(&self, chunk: &Chunk) -> Option<Bytes> {
        let (mut reached, mut path, mut subtrees) = (leaf(chunk), Vec::new(), Vec::new());
        for node in &self.nodes {
            let mut right = node.hash;
            for _ in 0..node.tag & !IN_USE {
                let left = subtrees.pop()?;
                let above = parent(left, right);
                if reached == left || reached == right {
                    path.push(if reached == left { right } else { left });
                    reached = above;
                }
                right = above;
            }
            subtrees.push(right);
        }
        (subtrees == [reached]).then(|| codec::encode(&(path, &self.signature)).into())
    }

    /// Notes that this chunk needs its proof no more. Saying so twice does no harm.
    pub fn release(&mut self, chunk: &Chunk) {
        let hash = leaf(chunk);
        self.nodes.iter_mut().filter(|it| it.hash == hash).for_each(|it| it.tag &= !IN_USE);
    }

    /// How many of its chunks have not been released.
    pub fn users(&self) -> usize {
        self.nodes.iter().filter(|it| it.tag & IN_USE != 0).count()
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{chunk, receipts};
    use super::*;
    use crate::Founding;

    fn signed(count: usize) -> Vec<(Chunk, Receipt)> {
        (0..).map(chunk).zip(receipts(count, 0, Founding::first(1), &[])).collect()
    }

    fn share(receipts: &[(Chunk, Receipt)]) -> Option<SharedProof> {
        SharedProof::of(receipts.iter().map(|(chunk, receipt)| (chunk, receipt)))
    }

    #[test]
    fn any_receipts_of_one_tree_come_back_as_they_were() {
        let all = signed(11);
        for choice in 1..1_usize << all.len() {
            let chosen = (0..all.len()).filter(|at| choice >> at & 1 == 1);
            let mut chosen = Vec::from_iter(chosen.map(|at| all[at].clone()));
            let count = chosen.len();
            chosen.rotate_left(choice % count);
            let mut shared = share(&chosen).unwrap();
            assert_eq!((shared.users(), shared.proof_of(&chunk(99))), (count, None));
            for (released, (chunk, receipt)) in (1..).zip(&chosen) {
                assert_eq!(shared.proof_of(chunk).as_ref(), Some(&receipt.proof));
                (0..2).for_each(|_| shared.release(chunk));
                assert_eq!(shared.users(), count - released);
            }
        }
    }

    #[test]
    fn a_damaged_proof_never_spoils_another() {
        let all = signed(7);
        for (victim, at) in (0..7).flat_map(|it| (0..all[it].1.proof.len()).map(move |at| (it, at)))
        {
            let (mut damaged, mut proof) = (all.clone(), all[victim].1.proof.to_vec());
            proof[at] ^= 1;
            damaged[victim].1.proof = proof.into();
            assert_eq!(share(&damaged), None);
        }
    }

    #[test]
    fn fuzz_shared_proof() {
        bolero::check!().for_each(|bytes: &[u8]| {
            if let Ok((shared, _)) = postcard::take_from_bytes::<SharedProof>(bytes) {
                assert_eq!(shared.proof_of(&chunk(0)), None);
            }
            let receipt = Receipt { voucher: Bytes::new(), proof: Bytes::copy_from_slice(bytes) };
            assert_eq!(share(&[(chunk(0), receipt.clone()), (chunk(1), receipt)]), None);
        });
    }
}
