//! Asking servers for their vitals, by the same sealed datagrams and sockets that writes use.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chunkcast_client::{Bytes, ConnectError, Error};
use chunkcast_links::{Attachment, Heard};
use chunkcast_net::{ClusterFile, Credential, Driver, Endpoint, EndpointConfig, Handle};
use chunkcast_wire::{
    Addr, BounceTo, ClusterMap, Control, Core, DATA_OVERHEAD_BYTES, KeyId, Location, NetOut,
    Outbox, ServerId, Source, StreamEvent, StreamId, Time, Trust, Vitals, VoterCertificateSigner,
    codec,
};

use crate::connection::Connection;

/// Answers that are awaited at once. The default receive buffer holds about 160.
const WINDOW: usize = 64;
/// The window moves on after this long with no answer, so that dead servers do not hold it.
const WINDOW_PATIENCE: Duration = Duration::from_millis(10);
const NEWS_MAX: usize = 4096;

/// An address, and the servers that should hear what is sent to it.
#[derive(Clone)]
pub struct Target {
    pub to: Addr,
    pub members: BTreeSet<ServerId>,
    pub path: Path,
}

/// The way that the padding takes from a target's address.
#[derive(Clone, Copy)]
pub enum Path {
    /// It goes no further.
    Direct,
    /// The server there sends it back.
    Back,
    /// The server there sends it on.
    OnTo(BounceTo),
}

impl Target {
    pub fn server(at: Location) -> Target {
        Target { to: at.addr, members: [at.server].into(), path: Path::Direct }
    }
}

#[derive(Default)]
pub struct Answers {
    pub vitals: BTreeMap<ServerId, Vitals>,
    /// The targets with members that never answered, and those members.
    pub silent: Vec<Target>,
}

impl Answers {
    pub fn silent_servers(&self) -> BTreeSet<ServerId> {
        self.silent.iter().flat_map(|target| &target.members).copied().collect()
    }
}

/// A target is asked so many times, this far apart, until all its members have answered.
#[derive(Clone, Copy)]
pub struct Persistence {
    pub tries: u32,
    pub wait: Duration,
}

pub struct Examiner {
    pub addr: Option<Addr>,
    handle: Handle<(Addr, Control)>,
    news: mpsc::Receiver<News>,
    map: Option<ClusterMap>,
    next_token: u64,
    /// After this, nothing is asked a second time.
    pub deadline: Option<Instant>,
}

enum News {
    Map(ClusterMap),
    Answer(u64, ServerId, Option<Box<Vitals>>),
}

impl Examiner {
    pub fn connect(connection: &Connection, file: &ClusterFile) -> Result<Examiner> {
        let credential = Credential::load(connection.key(file)).map_err(ConnectError::from)?;
        let place = connection.enter(file)?;
        let config = EndpointConfig { datagrams: true, place, ..EndpointConfig::default() };
        let endpoint = Endpoint::bind(file, &credential, config).map_err(ConnectError::from)?;
        let addr = endpoint.addr();
        let (driver, (tell, news)) = (Driver::new(endpoint), mpsc::sync_channel(NEWS_MAX));
        let (handle, spread) = (driver.handle(), rand::random::<u16>().into());
        let trust = Trust::new(credential.verifier(), &file.seed_map());
        let attachment =
            Attachment::new(file.seed_map(), None, spread, chunkcast_net::now()).with_trust(trust);
        let core =
            Messenger { attachment, certificate: credential.certificate(), answers: Vec::new() };
        std::thread::spawn(move || driver.run(core, |news| drop(tell.try_send(news))).map(drop));
        Ok(Examiner { addr, handle, news, map: None, next_token: 0, deadline: None })
    }

    /// The newest map that has come from a voter, or the first to come.
    pub fn map(&mut self, timeout: Duration) -> Result<ClusterMap> {
        let deadline = Instant::now() + timeout;
        while self.map.is_none() && self.hear(deadline).is_some() {}
        self.map.clone().ok_or(Error::Unavailable).context("no voter has sent the cluster's map")
    }

    /// Whether a server has said so, of those that have been asked anything.
    pub fn is_behind_nat(&self) -> bool {
        self.handle.counters().aliases_taken > 0
    }

    /// Sends IP packets of `packet_bytes`, or the smallest possible.
    pub fn ask(&mut self, targets: &[Target], packet_bytes: usize, how: Persistence) -> Answers {
        let first = self.next_token;
        self.next_token += targets.len() as u64;
        let mut answers = Answers { silent: targets.into(), ..Answers::default() };
        for _ in 0..how.tries {
            let mut awaited = 0;
            for (n, token) in (0..targets.len()).zip(first..) {
                let Target { to, members, path } = &answers.silent[n];
                if !members.is_empty() {
                    self.handle.send((*to, probe(token, *path, packet_bytes)));
                    awaited += members.len();
                }
                if awaited >= WINDOW {
                    self.gather(first, &mut answers, std::mem::take(&mut awaited), WINDOW_PATIENCE);
                }
            }
            let awaited = answers.silent.iter().map(|target| target.members.len()).sum();
            self.gather(first, &mut answers, awaited, how.wait);
            if self.deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                break;
            }
        }
        answers.silent.retain(|target| !target.members.is_empty());
        answers
    }

    fn gather(&mut self, first: u64, answers: &mut Answers, mut awaited: usize, wait: Duration) {
        let deadline = Instant::now() + wait;
        while awaited > 0
            && let Some(heard) = self.hear(deadline)
        {
            if let News::Answer(token, server, vitals) = heard
                && let Some(target) = answers.silent.get_mut(token.wrapping_sub(first) as usize)
                && target.members.remove(&server)
            {
                answers.vitals.extend(vitals.map(|it| (server, *it)));
                awaited -= 1;
            }
        }
    }

    /// Takes one piece of news, which may be an answer, unless the deadline comes first.
    fn hear(&mut self, deadline: Instant) -> Option<News> {
        let news =
            self.news.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok()?;
        if let News::Map(map) = &news {
            self.map = Some(map.clone());
        }
        Some(news)
    }
}

impl Drop for Examiner {
    fn drop(&mut self) {
        self.handle.stop();
    }
}

/// No packet on its path is larger than `packet_bytes`.
fn probe(token: u64, path: Path, packet_bytes: usize) -> Control {
    let room = packet_bytes.saturating_sub(DATA_OVERHEAD_BYTES);
    let zeros = |len| vec![0; len].into();
    let fitting = |full: Control| zeros((2 * room).saturating_sub(codec::encode(&full).len()));
    let to = match path {
        Path::Direct => {
            let padding = fitting(Control::Examine { token, padding: zeros(room) });
            return Control::Examine { token, padding };
        }
        Path::Back => None,
        Path::OnTo(to) => Some(to),
    };
    let (by, asker) = (ServerId(u16::MAX), Addr::new(Ipv4Addr::BROADCAST, u16::MAX));
    let padding = fitting(Control::Bounced { token, by, asker, padding: zeros(room) });
    Control::Bounce { token, to, padding }
}

/// Sends what it is given, and passes on what comes back.
struct Messenger {
    attachment: Attachment,
    certificate: Bytes,
    answers: Vec<News>,
}

impl Core for Messenger {
    type Input = (Addr, Control);
    type Effect = News;

    fn on_input(&mut self, _: Time, (to, control): (Addr, Control), out: &mut Outbox<News>) {
        out.net.control(to, KeyId::default(), control);
    }

    fn on_stream(&mut self, now: Time, id: StreamId, event: StreamEvent, out: &mut Outbox<News>) {
        let _: Heard = self.attachment.on_stream(now, id, event, &mut out.net);
    }

    fn on_control(&mut self, _: Time, from: Source, control: Control, net: &mut NetOut) {
        self.answers.push(match control {
            Control::ShowCertificate => {
                return net.control(
                    from.addr,
                    from.key,
                    Control::Certificate(self.certificate.clone()),
                );
            }
            Control::Examined { token, vitals } => News::Answer(token, vitals.server, Some(vitals)),
            Control::Bounced { token, by, .. } => News::Answer(token, by, None),
            _ => return,
        });
    }

    fn poll(&mut self, now: Time, out: &mut Outbox<News>) -> Time {
        let map = self.attachment.take_new_map().is_some().then(|| self.attachment.directory());
        let map = map.filter(|map| map.version > 0);
        out.effects.extend(map.cloned().map(News::Map));
        out.effects.append(&mut self.answers);
        self.attachment.poll(now, false, &mut out.net)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_padded_packet_is_as_large_as_a_data_packet() {
        for mtu in [1280, 1500, 9000, 65_535] {
            assert_eq!(
                codec::encode(&probe(300, Path::Direct, mtu)).len() + DATA_OVERHEAD_BYTES,
                mtu
            );
        }
    }
}
