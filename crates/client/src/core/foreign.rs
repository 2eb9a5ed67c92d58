//! Keeping a write off the IDs of servers that hold chunks from before a second `init`.
//!
//! A log that an earlier release founded has opened while one or two servers were off. If they come
//! back foreign, it has no record of their chunks. So each write asks them before it is sent,
//! and waits while one is silent, lacks a disk or holds other bytes under its ID.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_links::Attachment;
use chunkcast_transfer::Sender;
use chunkcast_wire::{
    Chunk, MAX_LOOKUP_IDS, Message, NetOut, Reply, Request, Role, ServerId, StreamEvent, StreamId,
    Time, timeouts,
};

/// There are none until a voter has said which servers are foreign.
#[derive(Default)]
pub struct ForeignServers(Option<BTreeMap<ServerId, Foreign>>);

/// The open calls bound its collections.
#[derive(Default)]
struct Foreign {
    stream: Option<StreamId>,
    /// When to give up the open request or, if there is none, when the next may be sent.
    next_at: Time,
    unanswered: BTreeMap<u64, Chunk>,
    /// The writes of the open request.
    asked: Vec<u64>,
    /// Whether each write that has its answer may go on.
    answers: BTreeMap<u64, bool>,
}

impl Foreign {
    fn hang_up(&mut self, now: Time, net: &mut NetOut) {
        self.stream.take().into_iter().for_each(|stream| net.close(stream));
        self.asked.clear();
        self.next_at = now + timeouts::REQUEST_RETRY.longest;
    }
}

impl ForeignServers {
    pub fn any(&self) -> bool {
        self.0.as_ref().is_some_and(|servers| !servers.is_empty())
    }

    /// Whether the write may be sent. The first call has the servers asked.
    pub fn allow(&mut self, token: u64, chunk: &Chunk) -> bool {
        let Some(servers) = &mut self.0 else { return false };
        for server in servers.values_mut().filter(|it| !it.answers.contains_key(&token)) {
            server.unanswered.entry(token).or_insert_with(|| chunk.clone());
        }
        servers.values().all(|server| server.answers.get(&token) == Some(&true))
    }

    pub fn finish(&mut self, token: u64) {
        for server in self.0.iter_mut().flat_map(BTreeMap::values_mut) {
            server.unanswered.remove(&token);
            server.answers.remove(&token);
        }
    }

    pub fn owns(&self, stream: StreamId) -> bool {
        self.0.iter().flatten().any(|(_, server)| server.stream == Some(stream))
    }

    /// Returns the writes that have been answered.
    pub fn on_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        net: &mut NetOut,
    ) -> Vec<u64> {
        let mut servers = self.0.iter_mut().flatten();
        let Some((&id, server)) = servers.find(|(_, it)| it.stream == Some(stream)) else {
            return Vec::new();
        };
        match event {
            StreamEvent::Message(Message::Reply { reply: Reply::Unconfirmed(held), .. }) => {
                let asked = std::mem::take(&mut server.asked);
                // Only an empty answer says that every disk was asked, so the rest are asked about again.
                let is_answered = |token: &u64, chunk: &mut Chunk| {
                    asked.contains(token)
                        && (held.is_empty() || held.iter().any(|it| it.chunk.id == chunk.id))
                };
                let last = asked.last().copied().unwrap_or(0);
                for (token, chunk) in server.unanswered.extract_if(..=last, is_answered) {
                    let differs =
                        held.iter().any(|it| it.chunk.id == chunk.id && it.chunk != chunk);
                    server.answers.insert(token, !differs);
                }
                server.next_at = now;
                return asked;
            }
            StreamEvent::Up { peer, .. } if peer == Role::Server(id) => {}
            StreamEvent::BytesSent(_) => {}
            _ => server.hang_up(now, net),
        }
        Vec::new()
    }

    /// A voter that has no leader may be out of date, so its word counts only for want of any other.
    pub fn follow(&mut self, now: Time, attachment: &Attachment, net: &mut NetOut) {
        let has_spoken =
            || attachment.answering_streams().any(|it| Some(it) == attachment.stream());
        if attachment.route().is_some() || self.0.is_none() && has_spoken() {
            let named = BTreeSet::from_iter(attachment.status().foreign.into_iter().flatten());
            let servers = self.0.get_or_insert_default();
            let gone = servers.extract_if(.., |id, _| !named.contains(id));
            gone.for_each(|(_, mut server)| server.hang_up(now, net));
            named.into_iter().for_each(|id| _ = servers.entry(id).or_default());
        }
    }

    /// It needs no timer, since a client with open calls is polled often.
    pub fn poll(
        &mut self,
        now: Time,
        attachment: &Attachment,
        sender: &mut Sender,
        net: &mut NetOut,
    ) {
        for (&id, server) in self.0.iter_mut().flatten().filter(|(_, it)| now >= it.next_at) {
            if !server.asked.is_empty() {
                server.hang_up(now, net);
            } else if !server.unanswered.is_empty()
                && let Some(location) = attachment.map().location(id)
            {
                let stream = *server.stream.get_or_insert_with(|| net.open(location.addr));
                let writes = server.unanswered.iter().take(MAX_LOOKUP_IDS);
                let (asked, ids) = writes.map(|(token, chunk)| (*token, chunk.id.clone())).unzip();
                let message = Message::Request { number: 0, request: Request::Lookup(ids) };
                if sender.pay_for(now, &message).is_ok() {
                    net.send(stream, message);
                    (server.asked, server.next_at) = (asked, now + timeouts::STANDBY_STUCK);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Holder, Placement, Record};

    use super::*;

    #[test]
    fn a_write_goes_on_only_once_the_foreign_server_has_no_other_bytes_for_it() {
        let chunk = |id: &str, bytes: &[u8]| Chunk::of(id.parse().unwrap(), bytes).unwrap();
        let writes = [chunk("run/0", b"other"), chunk("run/1", b"same"), chunk("run/2", b"new")];
        let (server, stream) = (ServerId(5), StreamId::Accepted(0));
        let mut servers = ForeignServers(Some([(server, Foreign::default())].into()));
        let allowed = |servers: &mut ForeignServers| {
            [0, 1, 2].map(|token| servers.allow(token, &writes[token as usize]))
        };
        let answer = |servers: &mut ForeignServers, held: &[Chunk]| {
            let foreign = servers.0.as_mut().unwrap().get_mut(&server).unwrap();
            foreign.stream = Some(stream);
            foreign.asked = foreign.unanswered.keys().copied().collect();
            let holders = [Holder { server, incarnation: 1 }; 3];
            let record = |it: &Chunk| Record::new(it.clone(), Placement { generation: 1, holders });
            let reply = Reply::Unconfirmed(held.iter().map(record).collect());
            let event = StreamEvent::Message(Message::Reply { number: 0, reply });
            servers.on_stream(Time::ZERO, stream, event, &mut NetOut::default());
        };
        assert_eq!(allowed(&mut servers), [false; 3]);
        answer(&mut servers, &[chunk("run/0", b"first"), writes[1].clone()]);
        assert_eq!(allowed(&mut servers), [false, true, false], "a disk may not have been asked");
        answer(&mut servers, &[]);
        assert_eq!(allowed(&mut servers), [false, true, true]);
    }
}
