//! Asking the other servers whether this one has been part of the cluster before.
//!
//! An emptied folder looks like a new one, but the others remember. This only catches the usual slip
//! early, and finds nothing while they are stopped. Their copies are safe either way, because they
//! never hear another founding's log.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use chunkcast_net::{ClusterFile, Credential, Driver, Endpoint, EndpointConfig, keys};
use chunkcast_server::ServerFile;
use chunkcast_wire::{
    Core, Location, Message, Outbox, Reply, Request, Role, ServerId, StreamEvent, StreamId, Time,
};

const MAX_SERVERS_ASKED: usize = 32;
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// A running server whose map shows that `file`'s server has registered with a log, if one answers.
pub fn witness(file: &ServerFile) -> Result<Option<ServerId>> {
    let (cluster, me) = (ClusterFile::load(&file.cluster)?, file.id);
    let key = file.key.clone().unwrap_or_else(|| keys::path(&cluster.keys, Role::Server(me)));
    let endpoint = Endpoint::bind(&cluster, &Credential::load(key)?, EndpointConfig::default())?;
    // Voters come first in the file, and are the likeliest to have lost their disks as well.
    let others = cluster.servers.iter().rev().filter(|at| at.server != me);
    let unasked: Vec<Location> = others.take(MAX_SERVERS_ASKED).copied().collect();
    let (count, (tell, answers)) = (unasked.len(), mpsc::channel());
    let driver = Driver::new(endpoint);
    let handle = driver.handle();
    let inquiry = Inquiry { me, unasked, open: Vec::new() };
    std::thread::spawn(move || driver.run(inquiry, |it| _ = tell.send(it)).map(drop));
    let answers = (0..count).map_while(|_| answers.recv_timeout(ANSWER_WITHIN).ok());
    let witness = answers.flatten().next();
    handle.stop();
    Ok(witness)
}

/// Gives one effect for each server that answers or refuses: its name, if it remembers `me`.
struct Inquiry {
    me: ServerId,
    unasked: Vec<Location>,
    open: Vec<(StreamId, ServerId)>,
}

impl Core for Inquiry {
    type Input = ();
    type Effect = Option<ServerId>;

    fn on_input(&mut self, _: Time, (): (), _: &mut Outbox<Self::Effect>) {}

    fn on_stream(
        &mut self,
        _: Time,
        stream: StreamId,
        event: StreamEvent,
        out: &mut Outbox<Self::Effect>,
    ) {
        let remembers = match event {
            StreamEvent::Up { .. } => return,
            StreamEvent::Message(Message::Reply { reply: Reply::Map(map), .. }) => map
                .members
                .iter()
                .any(|it| it.location.server == self.me && !it.incarnations.is_empty()),
            _ => false,
        };
        for (_, server) in self.open.extract_if(.., |(open, _)| *open == stream) {
            out.effects.push(remembers.then_some(server));
            out.net.close(stream);
        }
    }

    fn poll(&mut self, _: Time, out: &mut Outbox<Self::Effect>) -> Time {
        for Location { server, addr, .. } in self.unasked.drain(..) {
            let stream = out.net.open(addr);
            out.net.send(stream, Message::Request { number: 0, request: Request::Map });
            self.open.push((stream, server));
        }
        Time::NEVER
    }
}
