//! The part of receiving that touches bytes, and that any thread can do: reading datagrams, checking
//! their seals, and copying pieces into their chunks.

use std::collections::HashMap;
use std::io;
use std::slice::ChunksMut;
use std::sync::{Arc, RwLock};
use std::time::SystemTime;

use chunkcast_wire::frame::{Header, SealerId};
use chunkcast_wire::receiving_lanes::RUN_MAX;
use chunkcast_wire::relay::Notice;
use chunkcast_wire::{Addr, Destination, KeyId, TransferId};

use super::arrival::{Arrival, Item, Payload, Run, follows};
use super::forwarding::{Forwarder, Forwarding};
use super::inlet::Inlet;
use super::seal::Verifier;
use crate::keys::DatagramKeys;
use crate::sys::RecvBatch;

const POISONED: &str = "the event loop panicked";

/// The memory of the open transfers, for all readers.
///
/// A piece is copied there before the gate has seen it, so it may be a replay. That does no harm: the
/// process that made the offer sealed it for that very place, and the core does not hear of it.
#[derive(Clone, Default)]
pub struct Destinations(Arc<RwLock<HashMap<TransferName, Destination>>>);

pub type TransferName = (KeyId, SealerId, TransferId);

impl Destinations {
    /// The core's bound on its transfers bounds the table, as it drops the ended ones before it grows.
    pub fn insert(&self, offer: &Header, transfer: TransferId, destination: Destination) {
        let mut table = self.0.write().expect(POISONED);
        if table.len() == table.capacity() {
            table.retain(|_, destination| destination.memory.strong_count() > 0);
            let open = table.len();
            table.reserve(open);
        }
        table.insert((offer.key, offer.sealer, transfer), destination);
    }

    fn of(&self, piece: &Header) -> Option<Destination> {
        self.0.read().expect(POISONED).get(&(piece.key, piece.sealer, piece.transfer)).cloned()
    }
}

/// What all of a node's readers have in common.
#[derive(Clone)]
pub struct ReaderConfig {
    pub keys: DatagramKeys,
    pub destinations: Destinations,
    pub forwarding: Arc<Forwarding>,
    pub behind_relay: bool,
}

/// One thread's means of reading. A batch is small enough to stay in that processor's cache.
pub struct Reader {
    batch: RecvBatch,
    sorter: Sorter,
}

struct Sorter {
    verifier: Verifier,
    forwarder: Forwarder,
    destinations: Destinations,
    behind_relay: bool,
    arrivals: Vec<Arrival>,
    /// The chunk bytes among them.
    data_bytes: usize,
    read_at: SystemTime,
}

/// What reading has cost, in bytes.
#[derive(Default)]
pub struct Spent {
    pub all: usize,
    pub on_data: usize,
}

impl Reader {
    pub fn new(config: ReaderConfig) -> Reader {
        let ReaderConfig { keys, destinations, forwarding, behind_relay } = config;
        let forwarder = Forwarder::new(forwarding);
        let (verifier, arrivals) = (Verifier::new(keys), Vec::new());
        let sorter = Sorter {
            verifier,
            forwarder,
            destinations,
            behind_relay,
            arrivals,
            data_bytes: 0,
            read_at: SystemTime::UNIX_EPOCH,
        };
        Reader { batch: RecvBatch::new(), sorter }
    }

    pub fn forwarder(&mut self) -> &mut Forwarder {
        &mut self.sorter.forwarder
    }

    /// Reads a batch from each of the `inlets` that has input and room for it.
    pub fn read<'a>(&mut self, inlets: impl Iterator<Item = &'a Arc<Inlet>>) -> io::Result<Spent> {
        let mut spent = Spent::default();
        for inlet in inlets {
            let Some(read) = inlet.begin_read() else { continue };
            let _busy = self.sorter.forwarder.begin();
            let has_more = self.batch.receive(&inlet.socket);
            self.sorter.read_at = SystemTime::now();
            for (from, at, datagrams) in self.batch.messages_mut() {
                self.sorter.take(from, at.unwrap_or(self.sorter.read_at), datagrams);
            }
            let is_empty = matches!(has_more, Ok(false));
            read.end(&mut self.sorter.arrivals, !is_empty, self.batch.drops);
            self.sorter.forwarder.flush();
            has_more?;
            spent.all += self.batch.cost();
            spent.on_data += std::mem::take(&mut self.sorter.data_bytes);
        }
        Ok(spent)
    }
}

impl Sorter {
    fn take(&mut self, from: Addr, at: SystemTime, datagrams: ChunksMut<'_, u8>) {
        let (mut first, mut pieces) = (None, [&[][..]; RUN_MAX]);
        let mut count = 0;
        for datagram in datagrams {
            if self.behind_relay && Notice::is_notice(datagram) {
                let item = Notice::decode(datagram).map(|it| Item::Notice(from, it));
                self.arrivals.extend(item.map(|item| Arrival { at, item }));
                continue;
            }
            let copy = self.forwarder.copy(datagram);
            let item = match self.verifier.open(datagram) {
                Some((header, payload)) if header.kind.is_bulk() => {
                    self.forwarder.on_verified(header, at, copy);
                    let ended =
                        first.take_if(|first| count == RUN_MAX || !follows(first, count, &header));
                    if let Some(ended) = ended {
                        self.end_run(at, ended, &pieces[..std::mem::take(&mut count)]);
                    }
                    first.get_or_insert(header);
                    pieces[count] = payload;
                    count += 1;
                    continue;
                }
                Some((header, payload)) => Item::Single(header, payload.into(), from),
                None => Item::Bad,
            };
            self.arrivals.push(Arrival { at, item });
        }
        if let Some(first) = first {
            self.end_run(at, first, &pieces[..count]);
        }
    }

    /// The pieces are of one message, so all but the last are of one size.
    fn end_run(&mut self, at: SystemTime, first: Header, pieces: &[&[u8]]) {
        let payload = match self.destinations.of(&first) {
            Some(destination) if destination.put(first.index, pieces) => {
                Payload::Placed(destination.id)
            }
            _ => Payload::Carried(pieces.concat()),
        };
        let (piece_bytes, bytes) = (pieces[0].len(), pieces.iter().map(|it| it.len()).sum());
        self.data_bytes += bytes;
        let unread_us = self.read_at.duration_since(at).unwrap_or_default().as_micros() as u32;
        let run = Run { first, pieces: pieces.len(), piece_bytes, bytes, payload, unread_us };
        if let Some(Arrival { item: Item::Run(last), .. }) = self.arrivals.last_mut()
            && last.absorb(&run)
        {
            return;
        }
        self.arrivals.push(Arrival { at, item: Item::Run(run) });
    }
}
