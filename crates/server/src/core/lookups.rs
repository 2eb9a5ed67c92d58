//! Answering readers that have no majority and ask which of some IDs this server holds.

use std::collections::BTreeMap;

use chunkcast_wire::{
    MAX_LOOKUP_IDS, Message, Record, Refusal, Reply, Requester, Shares, StreamId,
};

/// Bounds the IDs that the disks are being asked about, for all readers together.
const MAX_OPEN_IDS: usize = 32 * MAX_LOOKUP_IDS;

/// The [`Request::Lookup`](chunkcast_wire::Request::Lookup)s that wait for the disks.
pub struct Lookups {
    /// At most one for each stream.
    open: BTreeMap<StreamId, Lookup>,
    open_ids: Shares,
}

struct Lookup {
    number: u64,
    remaining: usize,
    found: Vec<Record>,
    is_sure: bool,
}

impl Default for Lookups {
    fn default() -> Lookups {
        Lookups { open: BTreeMap::new(), open_ids: Shares::new(MAX_OPEN_IDS) }
    }
}

impl Lookups {
    /// Returns whether the request is taken. If so, call [`Self::on_done`] once for each ID.
    pub fn start(&mut self, from: Requester, number: u64, ids: usize) -> bool {
        let taken = (1..=MAX_LOOKUP_IDS).contains(&ids)
            && !self.open.contains_key(&from.stream)
            && self.open_ids.has_room(from);
        if taken {
            self.open_ids.add(from, ids);
            let lookup = Lookup { number, remaining: ids, found: Vec::new(), is_sure: true };
            self.open.insert(from.stream, lookup);
        }
        taken
    }

    /// Takes the disks' answer for one ID, and whether every disk gave one. Returns the reply, if that
    /// was the last.
    pub fn on_done(
        &mut self,
        from: Requester,
        found: Option<Record>,
        is_sure: bool,
    ) -> Option<Message> {
        self.open_ids.remove(from, 1);
        let lookup = self.open.get_mut(&from.stream).expect("it stays until its last answer");
        lookup.found.extend(found);
        lookup.is_sure &= is_sure;
        lookup.remaining -= 1;
        if lookup.remaining > 0 {
            return None;
        }
        let Lookup { number, found, is_sure, .. } = self.open.remove(&from.stream)?;
        let reply = match found.is_empty() && !is_sure {
            true => Reply::Refused(Refusal::Unavailable),
            false => Reply::Unconfirmed(found),
        };
        Some(Message::Reply { number, reply })
    }
}
