//! The seal on a datagram: AEGIS-128X4 over its header and payload.
//!
//! Every payload is encrypted, since any host that joins a group hears it. Headers are only authenticated.

use std::collections::HashMap;

use aegis::aegis128x4::{Aegis128X4, Key, Nonce};
use chunkcast_wire::frame::{self, HEADER_BYTES, Header, SEAL_BYTES, SealerId};
use chunkcast_wire::{Addr, Build, DatagramVersions, KeyId};

use crate::keys::DatagramKeys;

/// The most destinations whose counts a sealer keeps.
const FLOWS_MAX: usize = 16_384;
/// The most senders whose keys a verifier keeps. It can derive any of them again.
const SUBKEYS_MAX: usize = 8192;
/// Switches let control overtake a whole queue of data, so the two are counted apart.
const BULK_COUNTS: u64 = 1 << 47;

/// The key that one sealer uses for one client key. No two processes share one, so each need only
/// keep its own nonces apart.
#[derive(Clone)]
pub struct Subkey(Key);

impl Subkey {
    pub fn derive(keys: &DatagramKeys, key: KeyId, sealer: SealerId) -> Option<Subkey> {
        let secret = keys.client_key(key)?.derive("chunkcast 1 sealer key", &sealer.0);
        Some(Subkey(std::array::from_fn(|at| secret.0[at])))
    }

    /// Whether `datagram`, which starts with `header`, is as a holder of this key made it. If so,
    /// gives its payload.
    fn open<'a>(&self, header: &Header, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (covered, seal) = datagram.split_last_chunk_mut::<SEAL_BYTES>()?;
        let (payload, sealed) = (covered.get_mut(HEADER_BYTES..)?, header.sealed());
        self.cipher(&sealed).decrypt_in_place(payload, seal, &sealed.encode()).ok()?;
        Some(payload)
    }

    /// Appends a whole datagram to `out`.
    pub fn append(&self, header: &Header, payload: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&header.encode());
        out.extend_from_slice(payload);
        self.finish(header, out, start);
    }

    /// Seals the datagram whose header and payload lie in `out` from `start` on.
    pub fn finish(&self, header: &Header, out: &mut Vec<u8>, start: usize) {
        let (payload, sealed) = (&mut out[start + HEADER_BYTES..], header.sealed());
        let seal = self.cipher(&sealed).encrypt_in_place(payload, &sealed.encode());
        out.extend_from_slice(&seal);
    }

    fn cipher(&self, header: &Header) -> Aegis128X4<SEAL_BYTES> {
        Aegis128X4::new(&self.0, &nonce(header))
    }
}

/// The stamp keeps two processes apart even if they have drawn the same name.
fn nonce(header: &Header) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..6].copy_from_slice(&frame::encode_addr(header.to));
    nonce[6..12].copy_from_slice(&header.count.to_be_bytes()[2..]);
    nonce[12..].copy_from_slice(&header.stamp.to_be_bytes()[4..]);
    nonce
}

/// Checks seals. Each thread that receives has its own.
pub struct Verifier {
    keys: DatagramKeys,
    /// Only those that have verified a datagram, so that strangers cannot push any out.
    subkeys: HashMap<(KeyId, SealerId), Subkey>,
    /// Datagrams come in runs, so most of them touch only this.
    latest: Option<((KeyId, SealerId), Subkey)>,
}

impl Verifier {
    pub fn new(keys: DatagramKeys) -> Verifier {
        Verifier { keys, subkeys: HashMap::new(), latest: None }
    }

    /// The header and payload of a datagram that is as a holder of its key made it.
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Option<(Header, &'a [u8])> {
        let (header, _) = Header::decode(datagram).ok()?;
        if self.keys.take_renewal() {
            *self = Verifier::new(self.keys.clone());
        }
        let sender = (header.key, header.sealer);
        if let Some((_, subkey)) = self.latest.as_ref().filter(|(latest, _)| *latest == sender) {
            return Some((header, subkey.open(&header, datagram)?));
        }
        let known = self.subkeys.get(&sender).cloned();
        let is_new = known.is_none();
        let subkey = known.or_else(|| Subkey::derive(&self.keys, header.key, header.sealer))?;
        let payload = subkey.open(&header, datagram)?;
        if is_new {
            if self.subkeys.len() >= SUBKEYS_MAX {
                self.subkeys.clear();
            }
            self.subkeys.insert(sender, subkey.clone());
        }
        self.latest = Some((sender, subkey));
        Some((header, payload))
    }
}

/// Numbers and seals all that one endpoint sends.
pub struct Sealer {
    id: SealerId,
    keys: DatagramKeys,
    subkeys: HashMap<KeyId, Subkey>,
    /// The next count for each key, destination and class.
    counts: HashMap<(KeyId, Addr, bool), u64>,
    /// Datagrams sealed so far. No count exceeds it, so a forgotten flow that starts again from
    /// here repeats no nonce. At ten million a second, 47 bits last five months, so it is checked.
    total: u64,
    pub versions: DatagramVersions,
}

impl Sealer {
    pub fn new(keys: DatagramKeys) -> Sealer {
        let id = SealerId(crate::random::random());
        let versions = DatagramVersions::new(Build::own(), keys.own.is_none());
        Sealer { id, keys, subkeys: HashMap::new(), counts: HashMap::new(), total: 0, versions }
    }

    pub fn id(&self) -> SealerId {
        self.id
    }

    /// Appends the datagram to `out`. Fills in the sealer, the count, and a client's own key.
    pub fn seal(&mut self, mut header: Header, payload: &[u8], out: &mut Vec<u8>) {
        self.number(&mut header, 1).append(&header, payload, out);
    }

    /// Fills in `header` as [`Sealer::seal`] does, for the first of `datagrams` that have consecutive
    /// counts. Returns the key for their seals.
    pub fn number(&mut self, header: &mut Header, datagrams: u64) -> &Subkey {
        if self.keys.take_renewal() || self.total + datagrams > BULK_COUNTS {
            self.versions = std::mem::replace(self, Sealer::new(self.keys.clone())).versions;
        }
        if self.counts.len() > FLOWS_MAX {
            self.counts.clear();
            self.subkeys.clear();
        }
        if let Some(own) = self.keys.own {
            header.key = own;
        }
        let bulk = header.kind.is_bulk();
        let count = self.counts.entry((header.key, header.sealed().to, bulk)).or_insert(self.total);
        header.sealer = self.id;
        header.count = *count | if bulk { BULK_COUNTS } else { 0 };
        *count += datagrams;
        self.total += datagrams;

        self.subkeys.entry(header.key).or_insert_with(|| {
            Subkey::derive(&self.keys, header.key, self.id).expect("the key is ours to use")
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use chunkcast_wire::frame::Kind;

    use super::*;
    use crate::keys::Secret;

    fn seal_to(sealer: &mut Sealer, kind: Kind, port: u16) -> Header {
        let (to, mut datagram) = (Addr::new([10, 0, 0, 1].into(), port), Vec::new());
        sealer.seal(Header::new(kind, to, to), b"", &mut datagram);
        Header::decode(&datagram).unwrap().0
    }

    #[test]
    fn no_key_sends_a_payload_in_the_clear() {
        let (keys, to) =
            (DatagramKeys::master(Secret([1; 32])), Addr::new([10, 0, 0, 1].into(), 1));
        let payload = b"a frame, or its name";
        for key in [KeyId::default(), KeyId::new(1, true), KeyId::limited("mx", 1, true)] {
            for kind in [Kind::Data, Kind::Control] {
                let (header, mut datagram) =
                    (Header { key, ..Header::new(kind, to, to) }, Vec::new());
                Sealer::new(keys.clone()).seal(header, payload, &mut datagram);
                assert!(!datagram.windows(payload.len()).any(|it| it == payload), "{key:?}");
                assert_eq!(Verifier::new(keys.clone()).open(&mut datagram).unwrap().1, payload);
            }
        }
    }

    #[test]
    fn a_change_to_any_bit_of_an_encrypted_datagram_is_caught() {
        let keys = DatagramKeys::master(Secret([1; 32]));
        let (to, mut datagram) = (Addr::new([10, 0, 0, 1].into(), 1), Vec::new());
        let header =
            Header { key: KeyId::limited("mx", 1, true), ..Header::new(Kind::Data, to, to) };
        Sealer::new(keys.clone()).seal(header, b"payload", &mut datagram);
        let mut verifier = Verifier::new(keys);
        for bit in 0..8 * datagram.len() {
            let mut changed = datagram.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(verifier.open(&mut changed), None, "bit {bit}");
        }
        assert_eq!(verifier.open(&mut datagram).unwrap().1, b"payload");
    }

    #[test]
    fn no_nonce_repeats_when_flows_are_forgotten() {
        let mut sealer = Sealer::new(DatagramKeys::master(Secret([1; 32])));
        let mut nonces = HashSet::new();
        for port in (0..FLOWS_MAX as u16).cycle().take(2 * FLOWS_MAX) {
            for (kind, port) in [(Kind::Data, port), (Kind::Control, port), (Kind::Data, 0)] {
                assert!(nonces.insert(nonce(&seal_to(&mut sealer, kind, port))));
            }
            assert!(sealer.counts.len() <= FLOWS_MAX + 1);
        }
    }

    #[test]
    fn a_sealer_that_runs_out_of_counts_takes_a_new_name() {
        let mut sealer = Sealer::new(DatagramKeys::master(Secret([1; 32])));
        sealer.total = BULK_COUNTS - 1;
        let last = seal_to(&mut sealer, Kind::Control, 1);
        assert_ne!(seal_to(&mut sealer, Kind::Control, 1).sealer, last.sealer);
    }
}
