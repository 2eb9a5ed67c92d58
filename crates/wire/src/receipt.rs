//! A voter's signed word that a chunk is committed, which its holder keeps and shows to readers.
//!
//! A reader with no majority in reach must be served by a single holder, and any one server may have
//! a stolen key. But only a voter can make a receipt. It signs the root of a Merkle tree over many
//! commits at once, in which each server has a branch. The server works out the path from each of its
//! leaves, which spares the voter that.

mod shared;

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::shared::SharedProof;
use crate::{
    Chunk, ClusterId, Founding, Role, ServerId, VoterCertificate, VoterCertificateSigner, codec,
};

/// Room for a path through any tree that fits in memory.
pub const MAX_PROOF_BYTES: usize = 1024;
/// Room for a chain of some 500 voter certificates.
pub const MAX_VOUCHER_BYTES: usize = 256 << 10;

/// Even a thief who chooses both chunks needs 2^80 tries to find two with one hash.
type Hash = [u8; 20];

/// Only voters and readers look inside its parts. It holds for ever, also in later logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// An encoded [`Voucher`]. It is long, and the same in all of one voter's receipts.
    pub voucher: Bytes,
    /// The path and the signature.
    pub proof: Bytes,
}

/// Shows that a key is a voter's, even to a reader that has only the cluster file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub founding: Founding,
    pub voter: ServerId,
    pub certificate: Bytes,
    pub voter_certificates: Vec<VoterCertificate>,
}

impl Voucher {
    /// Of the log's `voter_certificates`, it keeps the chains that end at `voter`.
    pub fn new(
        founding: Founding,
        voter: ServerId,
        signer: &dyn VoterCertificateSigner,
        voter_certificates: &[VoterCertificate],
    ) -> Voucher {
        let (mut needed, mut unvisited) = (BTreeSet::from([voter]), vec![voter]);
        while let Some(server) = unvisited.pop() {
            for voter_certificate in voter_certificates.iter().filter(|it| it.server == server) {
                if let Role::Server(by) = voter_certificate.by
                    && needed.insert(by)
                {
                    unvisited.push(by);
                }
            }
        }
        let voter_certificates =
            voter_certificates.iter().filter(|it| needed.contains(&it.server)).cloned().collect();
        Voucher { founding, voter, certificate: signer.certificate(), voter_certificates }
    }
}

/// One server's part of a signed tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Each with the number of its claim.
    leaves: Vec<(u64, Hash)>,
    /// From the top of the branch to the root.
    path: Vec<Hash>,
    signature: Bytes,
}

impl Branch {
    /// A branch for each list of claims, all under one signature.
    pub fn sign<'a>(
        lists: impl Iterator<Item = &'a [(u64, Chunk)]>,
        founding: Founding,
        signer: &dyn VoterCertificateSigner,
    ) -> Vec<Branch> {
        let leaves =
            |list: &[_]| Vec::from_iter(list.iter().map(|(number, it)| (*number, leaf(it))));
        let lists = Vec::from_iter(lists.map(leaves));
        let tree =
            Tree::over(lists.iter().map(|list| Tree::over(list.iter().map(|it| it.1)).root()));
        let signature = signer.sign(&statement(signer.cluster(), founding, tree.root()));
        let branch = |(place, leaves)| Branch {
            leaves,
            path: tree.path(place).collect(),
            signature: signature.clone(),
        };
        lists.into_iter().enumerate().map(branch).collect()
    }

    /// With the number of each claim.
    pub fn receipts(&self, voucher: &Bytes) -> impl Iterator<Item = (u64, Receipt)> {
        let tree = Tree::over(self.leaves.iter().map(|it| it.1));
        let is_possible = size_of_val(&self.path[..]) + self.signature.len() <= MAX_PROOF_BYTES;
        let signature = codec::encode(&self.signature);
        let most = 1 + (tree.0.len() + self.path.len()) * size_of::<Hash>() + signature.len();
        self.leaves.iter().enumerate().filter(move |_| is_possible).map(move |(place, leaf)| {
            // These are the bytes of an encoded `(Vec<Hash>, Bytes)`, made a hash at a time.
            let mut proof = Vec::with_capacity(most);
            proof.push(0);
            for hash in tree.path(place).chain(self.path.iter().copied()) {
                proof[0] += 1;
                proof.extend_from_slice(&hash);
            }
            proof.extend_from_slice(&signature);
            (leaf.0, Receipt { voucher: voucher.clone(), proof: proof.into() })
        })
    }
}

/// By level, from the leaves up. A hash with no sibling moves up as it is.
struct Tree(Vec<Vec<Hash>>);

impl Tree {
    fn over(leaves: impl Iterator<Item = Hash>) -> Tree {
        let parents = |level: &Vec<Hash>| {
            let parents = level.chunks(2).filter_map(|pair| pair.iter().copied().reduce(parent));
            (level.len() > 1).then(|| parents.collect())
        };
        Tree(std::iter::successors(Some(leaves.collect()), parents).collect())
    }

    fn root(&self) -> Hash {
        self.0.last().and_then(|top| top.first().copied()).unwrap_or_default()
    }

    fn path(&self, place: usize) -> impl Iterator<Item = Hash> {
        (0..).zip(&self.0).filter_map(move |(up, level)| level.get(place >> up ^ 1).copied())
    }
}

impl Receipt {
    /// A receipt with a signature of its own.
    pub fn alone(chunk: &Chunk, voucher: &Voucher, signer: &dyn VoterCertificateSigner) -> Receipt {
        let signature = signer.sign(&statement(signer.cluster(), voucher.founding, leaf(chunk)));
        let proof = codec::encode(&(Vec::<Hash>::new(), signature)).into();
        Receipt { voucher: codec::encode(voucher).into(), proof }
    }

    /// Who claims to have signed, what it must have signed if `chunk` is meant, and the signature.
    pub(crate) fn open(
        &self,
        cluster: ClusterId,
        chunk: &Chunk,
    ) -> Option<(Voucher, Vec<u8>, Bytes)> {
        (self.proof.len() <= MAX_PROOF_BYTES && self.voucher.len() <= MAX_VOUCHER_BYTES)
            .then_some(())?;
        let voucher: Voucher = codec::decode(&self.voucher).ok()?;
        let (path, signature): (Vec<Hash>, Bytes) = codec::decode(&self.proof).ok()?;
        let root = path.into_iter().fold(leaf(chunk), parent);
        let statement = statement(cluster, voucher.founding, root);
        Some((voucher, statement, signature))
    }
}

/// Nothing else that a key signs begins this way.
fn statement(cluster: ClusterId, founding: Founding, root: Hash) -> Vec<u8> {
    let mut statement = format!("chunkcast 1 commits\ncluster {cluster}\n").into_bytes();
    codec::encode_into(&(founding, root), &mut statement);
    statement
}

/// The first byte keeps a leaf from passing for a parent.
fn leaf(chunk: &Chunk) -> Hash {
    hash(&codec::encode(&(0_u8, chunk)))
}

/// The lower comes first, so that a path need not say which way it turns.
fn parent(a: Hash, b: Hash) -> Hash {
    let mut bytes = [1; 1 + 2 * size_of::<Hash>()];
    bytes[1..].copy_from_slice([a.min(b), a.max(b)].as_flattened());
    hash(&bytes)
}

fn hash(bytes: &[u8]) -> Hash {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterMap, SimulatedAdmin, SimulatedKey, Trust};

    const CLUSTER: ClusterId = ClusterId(1);

    pub(super) fn chunk(number: usize) -> Chunk {
        Chunk::of(format!("run/{number}").parse().unwrap(), b"frame").unwrap()
    }

    fn key(server: u16) -> SimulatedKey {
        SimulatedKey(CLUSTER, Role::Server(ServerId(server)))
    }

    /// To a reader that has only a cluster file, whose one founder is server 0.
    fn proves(receipt: &Receipt, chunk: &Chunk) -> bool {
        let seed = ClusterMap::seed("239.1.0.0:7000".parse().unwrap(), &[], &[ServerId(0)]);
        Trust::new(SimulatedAdmin.verifier(CLUSTER), &seed).is_committed(&seed, chunk, receipt)
    }

    pub(super) fn receipts(
        count: usize,
        by: u16,
        log: Founding,
        voter_certificates: &[VoterCertificate],
    ) -> Vec<Receipt> {
        let voucher =
            codec::encode(&Voucher::new(log, ServerId(by), &key(by), voter_certificates)).into();
        let claims = Vec::from_iter((0..count).map(|number| (number as u64, chunk(number))));
        let branches = Branch::sign(claims.chunks(5), log, &key(by));
        branches.iter().flat_map(|it| it.receipts(&voucher)).map(|it| it.1).collect()
    }

    #[test]
    fn a_receipt_proves_its_own_chunk_and_no_other() {
        for count in [1, 2, 3, 7, 64, 65, 150] {
            for (number, receipt) in receipts(count, 0, Founding::first(1), &[]).iter().enumerate()
            {
                let other_bytes = Chunk::of(chunk(number).id, b"false").unwrap();
                assert!(proves(receipt, &chunk(number)));
                assert!(!proves(receipt, &chunk(number ^ 1)) && !proves(receipt, &other_bytes));
            }
        }
    }

    #[test]
    fn only_a_voter_can_make_a_receipt() {
        let (first, next) = (Founding::first(1), Founding::first(1).successor(1).unwrap());
        let counts = |by, log, voter_certificates: &[_]| {
            proves(&receipts(1, by, log, voter_certificates)[0], &chunk(0))
        };
        let voter_certificate = |by, server| key(by).voter_certificate(first, ServerId(server));
        let voter_certificates = [
            voter_certificate(0, 1),
            voter_certificate(1, 2),
            voter_certificate(7, 7),
            voter_certificate(7, 8),
        ];
        assert_eq!(
            [2, 3, 7, 8].map(|by| counts(by, first, &voter_certificates)),
            [true, false, false, false]
        );
        let order = [SimulatedKey(CLUSTER, Role::Admin).voter_certificate(next, ServerId(7))];
        assert!(counts(7, next, &order) && !counts(7, first, &order));
    }

    #[test]
    fn fuzz_receipt() {
        let genuine = receipts(2, 0, Founding::first(1), &[]).remove(0);
        bolero::check!().for_each(|bytes: &[u8]| {
            if let Ok((branch, _)) = postcard::take_from_bytes::<Branch>(bytes) {
                assert!(branch.receipts(&genuine.voucher).all(|it| !proves(&it.1, &chunk(0))));
            }
            // Random bytes are hardly ever a voucher or a proof, so true ones are damaged too.
            let damage = |part: &Bytes| {
                let mut part = part.to_vec();
                for edit in bytes.chunks_exact(2).take(3) {
                    let at = usize::from(edit[0]) % part.len();
                    part[at] = edit[1];
                }
                Bytes::from(part)
            };
            let (voucher, proof) = (damage(&genuine.voucher), damage(&genuine.proof));
            let is_whole = proof == genuine.proof;
            assert_eq!(proves(&Receipt { proof, ..genuine.clone() }, &chunk(0)), is_whole);
            assert!(!proves(&Receipt { voucher, ..genuine.clone() }, &chunk(1)));
            let bytes = Bytes::copy_from_slice(bytes);
            assert!(!proves(&Receipt { proof: bytes.clone(), ..genuine.clone() }, &chunk(0)));
            assert!(!proves(&Receipt { voucher: bytes, ..genuine.clone() }, &chunk(1)));
        });
    }
}
