//! Following a log that was put back from a backup, whose map has a lower version or reuses one.
//!
//! Voters that may be on old disks skip a random number of terms. So a client that finds the term far
//! from the last takes the whole map anew. A server keeps its own, which is evidence against such a log.

use chunkcast_wire::{ClusterMap, MapUpdate, Message, NetOut, StreamId, Time};

use super::Attachment;

/// More elections than this between two looks cost only a needless map.
const MAX_TERMS_MISSED: u64 = 1 << 10;

#[derive(Default)]
pub(super) struct Restores {
    /// A term in which the map was the log's.
    term: Option<u64>,
    /// Where the whole map has been asked for, and in which term.
    asked: Option<(StreamId, u64)>,
}

impl Restores {
    pub fn is_answered_by(&self, stream: StreamId, update: &MapUpdate) -> bool {
        update.since == 0 && self.asked.is_some_and(|(asked, _)| asked == stream)
    }

    pub fn doubts_map(&self) -> bool {
        self.asked.is_some()
    }
}

impl Attachment {
    pub(super) fn watch_for_restore(&mut self, now: Time, net: &mut NetOut) {
        let route = self.route().zip(self.status().leader_term);
        let Some((stream, term)) = route.filter(|_| self.own_server.is_none()) else { return };
        if self.restores.term.is_none_or(|last| term.wrapping_sub(last) <= MAX_TERMS_MISSED) {
            self.restores = Restores { term: Some(term), asked: None };
        } else if std::mem::replace(&mut self.restores.asked, route) != route
            && let Some(index) = self.index_of(stream)
        {
            let attach = Message::Attach { map_version: 0, founding: self.map.founding };
            self.connection(index).ask(now, attach, net);
        }
    }

    pub(super) fn replace_map(
        &mut self,
        now: Time,
        from: StreamId,
        whole: MapUpdate,
        net: &mut NetOut,
    ) {
        self.restores.term = self.restores.asked.take().map(|(_, term)| term);
        let mut map = ClusterMap { version: 0, ..self.map.clone() };
        if !map.apply(whole) || map == self.map {
            return;
        }
        (self.map, self.map_changed) = (map, true);
        // Their voters would send changes to the old map.
        let source = self.index_of(from);
        for index in (0..self.links.len()).filter(|&index| Some(index) != source) {
            self.disconnect(now, index, net);
        }
        self.follow_seats(now, net);
    }

    /// A server's map is no newer than this one. If it has none of our voters, its own may be back.
    pub(super) fn on_older_map(&mut self, now: Time, older: &MapUpdate, net: &mut NetOut) {
        let seated = older.seats.iter().map(|seat| seat.server);
        if self.own_server.is_some()
            || seated.clone().any(|it| self.map.seats.iter().any(|own| own.server == it))
        {
            return;
        }
        let voters = self.voters_by(older);
        let locations =
            seated.filter(|it| voters.contains(it)).filter_map(|it| self.map.location(it));
        self.rumoured.extend(locations.map(|at| (at.server, at.voter_addr())));
        self.follow_seats(now, net);
    }
}
