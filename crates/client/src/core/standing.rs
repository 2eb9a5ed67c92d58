//! What the client knows of its own key's limits. It only spares a caller the wait for a refusal:
//! servers and voters do not rely on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{
    ChunkId, ClusterMap, Control, Grant, Lapse, Location, Message, Role, ServerId, StreamEvent,
    StreamId, Time,
};

/// Enough for a server's voter, its map and its reads.
const STREAMS_PER_SERVER: usize = 4;
const REPORT_DENIAL_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Standing {
    /// A limited key's, with the certificate that states it.
    pub grant: Option<(Grant, Bytes)>,
    has_lapsed: bool,
    /// The voters' servers that have turned the key away, and have not accepted it since.
    refused_by: BTreeSet<ServerId>,
    /// The newest streams to each server.
    streams: BTreeMap<ServerId, VecDeque<StreamId>>,
    report_denial_at: Time,
}

impl Standing {
    pub fn denies(&self, id: Option<&ChunkId>) -> bool {
        let limits = self.grant.as_ref().zip(id);
        self.has_lapsed || limits.is_some_and(|((grant, _), id)| !grant.covers(id.as_str()))
    }

    /// A lapsed key is given no map, so those that the client takes for voters may be mere servers by now.
    pub fn on_stream(&mut self, stream: StreamId, event: &StreamEvent, map: &ClusterMap) {
        let leads_to =
            |server: &ServerId| self.streams.get(server).is_some_and(|it| it.contains(&stream));
        match *event {
            StreamEvent::Up { peer: Role::Server(server), .. } => {
                let streams = self.streams.entry(server).or_default();
                streams.truncate(STREAMS_PER_SERVER - 1);
                streams.push_front(stream);
            }
            StreamEvent::Message(Message::KeyLapsed { at, lapse })
                if leads_to(&at) && map.seats.iter().any(|seat| seat.server == at) =>
            {
                self.count_refusal(at, lapse, map)
            }
            StreamEvent::Message(_) => self.refused_by.retain(|server| !leads_to(server)),
            _ => {}
        }
    }

    pub fn on_lapse(&mut self, voter: ServerId, lapse: Lapse, map: &ClusterMap) {
        match lapse {
            Lapse::Revoked => self.give_up(lapse),
            Lapse::Expired => self.count_refusal(voter, lapse, map),
        }
    }

    /// One server with a wrong clock or a stolen key must not stop a writer, so it takes most voters'.
    fn count_refusal(&mut self, server: ServerId, lapse: Lapse, map: &ClusterMap) {
        self.refused_by.insert(server);
        if self.refused_by.len() > map.seats.len() / 2 {
            self.give_up(lapse);
        }
    }

    fn give_up(&mut self, lapse: Lapse) {
        let why = if lapse == Lapse::Revoked { "been revoked" } else { "expired" };
        if !std::mem::replace(&mut self.has_lapsed, true) {
            tracing::error!("this key has {why}; ask the cluster's admin for another");
        }
    }

    /// No server sees a write that is denied here, so one is told this, or no alert could fire.
    pub fn report_denied_write(
        &mut self,
        now: Time,
        token: u64,
        map: &ClusterMap,
    ) -> Vec<(Location, Control)> {
        let seat = map.seats.get(token as usize % map.seats.len().max(1));
        let to = seat.and_then(|it| map.location(it.server));
        let Some(to) = to.filter(|_| now >= self.report_denial_at) else { return Vec::new() };
        self.report_denial_at = now + REPORT_DENIAL_EVERY;
        let certificate = self.grant.iter().map(|(_, it)| Control::Certificate(it.clone()));
        certificate.chain([Control::WriteDenied]).map(|control| (to, control)).collect()
    }

    pub fn certificate(&self) -> Option<Control> {
        self.grant.as_ref().map(|(_, certificate)| Control::Certificate(certificate.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each server answers on a new stream: that the key has expired at some server, or else as usual.
    fn is_denied_after(answers: &[(u16, Option<u16>)]) -> bool {
        let voters = [0, 1, 2, 3, 4].map(ServerId);
        let map = ClusterMap::seed("239.1.0.0:7000".parse().unwrap(), &[], &voters);
        let mut standing = Standing::default();
        for (stream, &(server, at)) in (0..).map(StreamId::Opened).zip(answers) {
            let lapsed =
                at.map(|at| Message::KeyLapsed { at: ServerId(at), lapse: Lapse::Expired });
            let up = StreamEvent::up_with_usual_key(Role::Server(ServerId(server)));
            for event in [up, StreamEvent::Message(lapsed.unwrap_or(Message::Map(map.whole())))] {
                standing.on_stream(stream, &event, &map);
            }
        }
        standing.denies(None)
    }

    #[test]
    fn most_founders_expire_a_key_though_they_have_no_seats() {
        assert!(is_denied_after(&[(0, Some(0)), (1, Some(1)), (2, Some(2))]));
        assert!(!is_denied_after(&[(0, Some(0)), (0, Some(1)), (0, Some(2))]));
        assert!(!is_denied_after(&[(0, Some(0)), (7, Some(7)), (8, Some(8))]));
    }

    #[test]
    fn a_clock_that_was_set_right_no_longer_counts() {
        assert!(!is_denied_after(&[(0, Some(0)), (0, None), (1, Some(1)), (2, Some(2))]));
    }
}
