//! A node's sockets, bound and ready for a driver.

use std::net::Ipv4Addr;
use std::sync::Arc;

use chunkcast_wire::relay::Place;
use chunkcast_wire::{Addr, KeyId, Role, Version};
use mio::{Poll, Token, Waker};

use crate::datagram::Datagrams;
use crate::route::Hops;
use crate::stream::{Streams, Urgent};
use crate::{ClusterFile, Credential, Fabric, NetError};

pub(crate) const WAKER: Token = Token(usize::MAX);
/// With less, a scheduling delay of a millisecond or two loses data at 10 Gb/s.
pub const AMPLE_SOCKET_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, Default)]
pub struct EndpointConfig {
    /// Where a server takes streams, and datagrams if it has them. A client has none.
    pub listen: Option<Addr>,
    pub datagrams: bool,
    /// Where a client sits in a relay's fabric, such as `writer:0`.
    pub place: Option<String>,
    /// Where a server sits in a relay's fabric, if the cluster file does not say.
    pub rack: Option<u16>,
}

pub struct Endpoint {
    pub(crate) poll: Poll,
    pub(crate) waker: Option<Arc<Waker>>,
    pub(crate) datagrams: Option<Datagrams>,
    pub(crate) streams: Streams,
    pub(crate) role: Role,
    key_id: KeyId,
    listening: Option<Addr>,
}

impl Endpoint {
    pub fn bind(
        cluster: &ClusterFile,
        credential: &Credential,
        config: EndpointConfig,
    ) -> Result<Endpoint, NetError> {
        cluster.check().map_err(NetError::Cluster)?;
        if credential.cluster() != cluster.id {
            return Err(NetError::WrongCluster { key: credential.cluster(), file: cluster.id });
        }
        let role = credential.role();
        let (place, listed) = match (role, &config.place) {
            (Role::Server(server), _) => {
                let listed = cluster.location(server);
                let rack = config.rack.or(listed.map(|at| at.rack)).unwrap_or_default();
                (Place::Server { server, rack }, listed)
            }
            _ if config.listen.is_some() => return Err(NetError::NotAServer(role)),
            (_, Some(place)) => (place.parse().map_err(NetError::Place)?, None),
            (_, None) => (Place::Anonymous, None),
        };
        let relays = match &cluster.fabric {
            Fabric::Relay { addresses } => Some(addresses.clone()),
            _ => None,
        };
        let hops = Hops::of(cluster);
        let ip = match (config.listen, listed) {
            (Some(listen), _) if !listen.ip().is_unspecified() => *listen.ip(),
            (Some(_), Some(listed)) => *listed.addr.ip(),
            (Some(_), None) => hops.source(None)?,
            // To a client, no route is an outage like any other. It takes an address when one comes.
            (None, _) => hops.source(None).unwrap_or_else(|error| {
                tracing::warn!("{error}");
                Ipv4Addr::UNSPECIFIED
            }),
        };

        let poll = Poll::new()?;
        let urgent = match config {
            EndpointConfig { listen: Some(_), datagrams: false, .. } => Urgent::All,
            _ => {
                let both = cluster.named_servers().chain(cluster.servers.iter().copied());
                Urgent::To(both.map(|it| it.voter_addr()).collect())
            }
        };
        let relays = relays.map(|relays| (relays, place));
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let mut streams = Streams::new(credential.clone(), relays, urgent, waker.clone());
        streams.host_names = cluster.lookups.clone();
        let mut local = config.listen.unwrap_or(Addr::new(ip, 0));
        if config.listen.is_some() {
            let port = streams.listen(local, poll.registry()).map_err(NetError::binding(local))?;
            local.set_port(port);
        }
        let keys = &credential.datagrams;
        let follows = config.listen.is_none().then_some(hops);
        let bind = || Datagrams::bind(cluster, keys, (local, ip), follows, place, poll.registry());
        let endpoint = Endpoint {
            waker: Some(waker),
            datagrams: config.datagrams.then(bind).transpose()?,
            poll,
            streams,
            role,
            key_id: credential.key_id(),
            listening: config.listen.map(|_| Addr::new(ip, local.port())),
        };
        let bytes = endpoint.socket_bytes();
        if config.listen.is_some() && config.datagrams && bytes < AMPLE_SOCKET_BYTES {
            let remedy = "for full speed, run: sysctl net.core.rmem_max=67108864";
            tracing::warn!(bytes, "the receive buffer is small; {remedy}");
        }
        Ok(endpoint)
    }

    /// Keeps to so many streams, and so leaves the process its other descriptors. The bounds for
    /// strangers and for each key follow.
    pub fn with_streams_max(mut self, streams_max: usize) -> Endpoint {
        self.streams.set_max(streams_max);
        self
    }

    pub(crate) fn set_version(&mut self, active: Version) {
        self.streams.version = active;
        self.datagrams.iter_mut().for_each(|it| it.set_version(active));
    }

    /// The key that a client's datagrams carry.
    pub fn key_id(&self) -> KeyId {
        self.key_id
    }

    /// How many bytes of datagrams may wait for the driver before the kernel drops them.
    pub fn socket_bytes(&self) -> usize {
        self.datagrams.as_ref().map_or(0, |datagrams| datagrams.socket_bytes)
    }

    /// Where others reach this node, unless it only opens streams.
    pub fn addr(&self) -> Option<Addr> {
        self.datagrams.as_ref().map(|datagrams| datagrams.addr).or(self.listening)
    }
}
