//! The datagram half of an endpoint: from a core's [`Transmit`]s to the wire, and back.

mod gate;
mod lanes;
mod outflow;
mod packets;
mod relays;
mod seal;
mod sockets;
mod window;

use std::io;
use std::time::{Duration, SystemTime};

use chunkcast_wire::frame::{Header, Kind};
use chunkcast_wire::relay::{Notice, Place};
use chunkcast_wire::{Addr, Core, Data, Held, NetOut, Source, Time, Transmit, codec};
use mio::Registry;
use socket2::InterfaceIndexOrAddress;

use self::gate::{Admission, Gate};
use self::lanes::Lanes;
use self::outflow::Outflow;
use self::packets::Packets;
use self::relays::Relays;
use self::seal::Sealer;
pub use self::sockets::SOCKETS_MAX;
use self::sockets::Sockets;
use crate::keys::DatagramKeys;
use crate::sys::{self, RecvBatch};
use crate::{ClusterFile, Fabric, NetCounters, NetError, clock};

/// DSCP 46, expedited forwarding, which switches are most often set up to put first.
pub const CONTROL_TOS: u8 = 46 << 2;
const JOIN_RETRY: Duration = Duration::from_secs(5);

enum Route {
    Multicast,
    Relay(Relays),
    Unicast,
}

pub struct Datagrams {
    /// Where others reach this node.
    pub addr: Addr,
    pub socket_bytes: usize,
    route: Route,
    sockets: Sockets,
    /// The socket that was read last. They take turns.
    last_read: usize,
    batch: RecvBatch,
    gate: Gate,
    sealer: Sealer,
    outflow: Outflow,
    pub lanes: Lanes,
    /// Groups that the kernel has not let us join yet, and when to try again.
    pending_joins: Option<(Vec<Addr>, Time)>,
    /// Chunk bytes received so far.
    pub bulk_bytes: u64,
}

impl Datagrams {
    /// Binds to `listen`, whose port may be 0, and is known to others by `ip`.
    pub fn bind(
        cluster: &ClusterFile,
        keys: &DatagramKeys,
        (listen, ip): (Addr, std::net::Ipv4Addr),
        place: Place,
        registry: &Registry,
    ) -> Result<Datagrams, NetError> {
        let mut sockets = Sockets::bind(listen, registry).map_err(NetError::binding(listen))?;
        let addr = Addr::new(ip, sockets.own().local_addr()?.port());
        let stamp = clock::stamp(clock::now());
        let route = match &cluster.fabric {
            Fabric::Multicast { interface, ttl } => {
                let device = match interface {
                    Some(name) => InterfaceIndexOrAddress::Index(
                        sys::device_index(name).ok_or(NetError::Interface(name.clone()))?,
                    ),
                    None => InterfaceIndexOrAddress::Address(ip),
                };
                sockets.use_multicast(device, cluster.multicast.port(), *ttl)?;
                Route::Multicast
            }
            Fabric::Relay { addresses } => Route::Relay(Relays::new(place, addresses, stamp)),
            Fabric::Unicast {} => Route::Unicast,
        };
        Ok(Datagrams {
            addr,
            socket_bytes: sockets.receive_bytes()?,
            route,
            last_read: 0,
            batch: RecvBatch::new(),
            gate: Gate::new(keys.clone(), addr, stamp),
            sealer: Sealer::new(keys.clone()),
            outflow: Outflow::new(sockets.own()),
            lanes: Lanes::new(),
            sockets,
            pending_joins: None,
            bulk_bytes: 0,
        })
    }

    pub fn on_ready(&mut self, socket: usize) {
        self.sockets.ports[socket].readable = true;
    }

    pub fn has_input(&self) -> bool {
        self.sockets.ports.iter().any(|port| port.readable)
    }

    /// Hands `core` what has arrived, until the sockets are empty or `budget` bytes are spent.
    pub fn receive(
        &mut self,
        mut budget: usize,
        core: &mut impl Core,
        net: &mut NetOut,
        counters: &mut NetCounters,
    ) -> io::Result<()> {
        while budget > 0 && self.has_input() {
            self.last_read = (self.last_read + 1) % self.sockets.ports.len();
            let port = &mut self.sockets.ports[self.last_read];
            if !port.readable {
                continue;
            }
            port.readable = self.batch.receive(&port.socket)?;
            if let Some(drops) = self.batch.drops {
                counters.socket_drops += u64::from(drops.wrapping_sub(port.drops));
                port.drops = drops;
            }
            budget = budget.saturating_sub(self.batch.cost());
            self.deliver(core, net, counters);
        }
        Ok(())
    }

    fn deliver(&mut self, core: &mut impl Core, net: &mut NetOut, counters: &mut NetCounters) {
        let now = clock::now();
        let stamp = clock::stamp(now);
        let mut run = PieceRun::default();
        for (socket, waited, datagram) in self.batch.datagrams(SystemTime::now()) {
            if let Route::Relay(relays) = &mut self.route
                && Notice::is_notice(datagram)
            {
                relays.on_notice(now, socket, datagram);
                continue;
            }
            match self.gate.admit(stamp, self.sealer.id(), datagram) {
                Admission::Fresh(header, payload) => {
                    let from = Source { addr: header.from, key: header.key };
                    if header.kind.is_bulk() {
                        let Header { transfer, index, kind, sent, late_us, .. } = header;
                        let repair = kind == Kind::Repair;
                        let in_socket_us = waited.as_micros() as u32;
                        let held = Held { by_writer_us: late_us.into(), in_socket_us };
                        let data = Data { transfer, index, repair, stamp: sent, held, payload };
                        self.bulk_bytes += payload.len() as u64;
                        run.push(now, from, data, core, net);
                    } else if let Ok(control) = codec::decode(payload) {
                        run.deliver(now, core, net);
                        core.on_control(now, from, control, net);
                    } else {
                        counters.bad_datagrams += 1;
                        continue;
                    }
                    counters.datagrams_received += 1;
                }
                Admission::Reply(header, payload) => {
                    counters.clock_queries += u64::from(header.kind == Kind::ClockQuery);
                    let (hop, header) = (self.route.hop(header.to), Header { stamp, ..header });
                    let write = |out: &mut _| self.sealer.seal(header, &payload, out);
                    self.outflow.push(hop, CONTROL_TOS, false, write);
                }
                Admission::Consumed => {}
                Admission::Bad => counters.bad_datagrams += 1,
                Admission::Misdirected => counters.misdirected += 1,
                Admission::Replay => counters.replays += 1,
            }
        }
        run.deliver(now, core, net);
    }

    pub fn set_joins(&mut self, joins: Vec<Addr>) {
        self.gate.set_joins(&joins);
        match &mut self.route {
            Route::Multicast => self.pending_joins = Some((joins, Time::ZERO)),
            Route::Relay(relays) => relays.set_joins(&joins),
            Route::Unicast => {}
        }
    }

    /// Keeps up the node's memberships, and returns when to do so again.
    pub fn poll(&mut self, now: Time, registry: &Registry) -> Time {
        self.outflow.start_turn();
        if let Route::Relay(relays) = &mut self.route {
            return relays.poll(now, |relay, hello| {
                self.outflow.push(relay, CONTROL_TOS, false, |out| out.extend_from_slice(hello));
            });
        }
        if let Some((joins, _)) = self.pending_joins.take_if(|(_, due)| *due <= now)
            && let Err(error) = self.sockets.set_joins(&joins, registry)
        {
            tracing::error!(%error, "cannot join multicast groups; check the fabric's interface");
            self.pending_joins = Some((joins, now + JOIN_RETRY));
        }
        self.pending_joins.as_ref().map_or(Time::NEVER, |(_, due)| *due)
    }

    /// Takes out of a turn's `transmits` those that other threads will send.
    pub fn send_by_lanes(&mut self, transmits: &mut Vec<Transmit>) {
        self.lanes.take_from(transmits, self.sockets.own(), |transmit| {
            let hop = self.route.hop(transmit.to);
            Packets::new(transmit, self.addr, hop, &mut self.sealer)
        });
    }

    /// Seals and queues. [`Datagrams::flush`] sends the last of it.
    pub fn send(&mut self, transmit: Transmit, counters: &mut NetCounters) -> Result<(), NetError> {
        if transmit.to.ip().is_multicast() && matches!(self.route, Route::Unicast) {
            return Err(NetError::NoMulticast);
        }
        let hop = self.route.hop(transmit.to);
        let packets = Packets::new(transmit, self.addr, hop, &mut self.sealer);
        packets.send(&mut self.outflow, self.sockets.own(), counters);
        Ok(())
    }

    pub fn flush(&mut self, counters: &mut NetCounters) {
        self.outflow.send(self.sockets.own(), counters);
    }
}

/// Pieces of one transfer that arrived one after the other. The core takes them together.
#[derive(Default)]
struct PieceRun<'a> {
    from: Option<Source>,
    pieces: Vec<Data<'a>>,
}

impl<'a> PieceRun<'a> {
    fn push(
        &mut self,
        now: Time,
        from: Source,
        data: Data<'a>,
        core: &mut impl Core,
        net: &mut NetOut,
    ) {
        let transfer = self.pieces.last().map(|last| last.transfer);
        if (self.from, transfer) != (Some(from), Some(data.transfer)) {
            self.deliver(now, core, net);
        }
        self.from = Some(from);
        self.pieces.push(data);
    }

    fn deliver(&mut self, now: Time, core: &mut impl Core, net: &mut NetOut) {
        if let Some(from) = self.from.take() {
            core.on_data(now, from, &self.pieces, net);
            self.pieces.clear();
        }
    }
}

impl Route {
    fn hop(&self, to: Addr) -> Addr {
        match self {
            Route::Relay(relays) => relays.home(),
            Route::Multicast | Route::Unicast => to,
        }
    }
}
