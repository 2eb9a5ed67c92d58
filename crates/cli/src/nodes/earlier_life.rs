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

const MAX_ASKED_AT_ONCE: usize = 256;
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// A running server whose map shows that `file`'s server has registered with a log, or that the
/// cluster has been recovered, if one answers.
pub fn witness(file: &ServerFile) -> Result<Option<ServerId>> {
    let (cluster, me) = (ClusterFile::load(&file.cluster)?, file.id);
    let key = file.key.clone().unwrap_or_else(|| keys::path(&cluster.keys, Role::Server(me)));
    let endpoint = Endpoint::bind(&cluster, &Credential::load(key)?, EndpointConfig::default())?;
    // They are asked from the back. Voters come first, and are the likeliest to be empty as well.
    let unasked = Vec::from_iter(cluster.servers.iter().copied().filter(|at| at.server != me));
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
            StreamEvent::Message(Message::Reply { reply: Reply::Map(map), .. }) => {
                let me = map.members.iter().find(|it| it.location.server == self.me);
                // A successor has forgotten which servers had registered with the lost log.
                map.founding.is_some_and(|founding| founding.recoveries > 0)
                    || me.is_some_and(|me| !me.incarnations.is_empty())
            }
            _ => false,
        };
        for (_, server) in self.open.extract_if(.., |(open, _)| *open == stream) {
            out.effects.push(remembers.then_some(server));
            out.net.close(stream);
        }
    }

    fn poll(&mut self, _: Time, out: &mut Outbox<Self::Effect>) -> Time {
        while self.open.len() < MAX_ASKED_AT_ONCE
            && let Some(Location { server, addr, .. }) = self.unasked.pop()
        {
            let stream = out.net.open(addr);
            out.net.send(stream, Message::Request { number: 0, request: Request::Map });
            self.open.push((stream, server));
        }
        Time::NEVER
    }
}
