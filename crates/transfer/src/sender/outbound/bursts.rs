//! A transfer's data: how much its members' windows and paces let go, and the sending of it.

use std::ops::RangeInclusive;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{Burst, Hops, NetOut, Seen, ServerId, Stamp, Time};

use super::offers::Occasion;
use super::{BURST_SECONDS, Outbound, PREFIX_BYTES};
use crate::sender::member::{Member, Step};
use crate::sender::payload::Payload;
use crate::sender::peers::Peers;
use crate::sender::shared::Shared;
use crate::{LEAST_BURST_BYTES, MAX_IP_BYTES};

/// A small window shows a queue, to which long bursts would add.
const LEAST_BURSTS_PER_WINDOW: f64 = 8.0;

impl Outbound {
    /// The members whose windows we obey. Spares ask for no repairs, so they clock only new pieces.
    fn clocking(&self) -> impl Iterator<Item = &Member> {
        self.paced().filter(|member| member.keep || self.sent < self.pieces)
    }

    /// Whether a new piece may go, as far as the windows are concerned.
    pub fn has_credit(&self) -> bool {
        self.sent < self.pieces && self.has_unsent() && self.room() > 0
    }

    /// Whether data is still to be sent, with credit for it or not.
    pub fn has_unsent(&self) -> bool {
        (self.sent < self.pieces || !self.repairs.is_empty()) && self.paced().next().is_some()
    }

    /// The wire bytes that the windows of the pace set still let go.
    fn room(&self) -> usize {
        let room = self.clocking().map(Member::room).min();
        room.filter(|_| !planted(Flaw::NoRateControl)).unwrap_or(usize::MAX)
    }

    /// When to ask the members whose full windows hold data back.
    pub fn window_overdue_at(&self) -> Option<Time> {
        let overdue =
            self.clocking().filter(|it| it.blocks()).filter_map(|it| it.flight.overdue_at());
        overdue.min().filter(|_| self.has_unsent())
    }

    /// When the pace set next lets a burst go.
    pub fn next_burst_at(&self, peers: &Peers) -> Time {
        if !self.has_unsent() || self.room() == 0 {
            return Time::NEVER;
        }
        let at = self.paced().map(|member| peers[member.server].next_burst_at()).max();
        at.map_or(Time::NEVER, |at| if planted(Flaw::NoRateControl) { Time::ZERO } else { at })
    }

    /// The most pieces in the next burst.
    pub fn burst_pieces(&self, shared: &Shared) -> u32 {
        let shares = self.paced().map(|member| shared.peers[member.server].share);
        let bytes = shares.fold(shared.token_bucket.rate(), f64::min) * BURST_SECONDS;
        let granting = self.clocking().filter(|member| member.heard_at.is_some());
        let window = granting.filter_map(|member| member.flight.window).min();
        // But at a fast pace a small window shows a shared socket, whose reader short bursts would tire.
        let of_window = window.unwrap_or(usize::MAX) as f64 / LEAST_BURSTS_PER_WINDOW;
        let bytes = bytes.min(of_window.max(bytes / 16.0));
        let piece_bytes = u32::from(shared.piece_bytes);
        let of_a_run = Burst::pieces_of_a_run(shared.piece_bytes);
        let runs = bytes.min(of_window).min(shared.long_burst_bytes as f64) as u32
            / (of_a_run * piece_bytes);
        let fitting = of_a_run * runs.max(1);
        let pieces = (bytes.max(LEAST_BURST_BYTES) as u32 / piece_bytes).min(fitting);
        let room = self.room().div_ceil(shared.packet_bytes());
        let pieces = pieces.min(room.try_into().unwrap_or(u32::MAX));
        pieces.min(self.pieces).max(1)
    }

    /// The wire bytes of the longest burst of any transfer.
    pub fn longest_burst(shared: &Shared) -> usize {
        (shared.token_bucket.rate() * BURST_SECONDS).min(MAX_IP_BYTES.into()) as usize
    }

    /// Sends repairs if any wait, else new pieces. Returns whether it has run out of both, or has
    /// filled a window.
    pub fn send_burst(
        &mut self,
        now: Time,
        payload: &Payload,
        shared: &mut Shared,
        net: &mut NetOut,
    ) -> bool {
        let (most, stamp) = (self.burst_pieces(shared), Stamp::of(now));
        (self.data_stamp, self.last_burst_at) = (stamp, now);
        let repair = !self.repairs.is_empty();
        let only_to = self.repairs.next_only_to();
        let run = self.repairs.next_run(most, stamp);
        let run = run.unwrap_or_else(|| self.sent..self.pieces.min(self.sent + most));
        let (transfer, piece_bytes) = (self.id, shared.piece_bytes);
        let offset = |piece| payload.total_bytes().min(piece as usize * usize::from(piece_bytes));
        let payload = payload.bytes.slice(offset(run.start)..offset(run.end));
        if repair {
            shared.notices.counters.repair_bytes += payload.len() as u64;
            if self.is_chain() || (self.is_multicast() && only_to.is_none()) {
                self.group_repairs = self.group_repairs.saturating_add(run.end - run.start);
            }
        } else {
            (self.sent, self.blocked_since) = (run.end, None);
            self.sent_all_at = (self.sent == self.pieces).then_some(now);
            shared.chunks_sent += usize::from(self.sent == self.pieces);
        }
        let reach = self.reach(only_to);
        let hops = Hops::of(reach.as_ref().map_or(0, |it| (it.end() - it.start()) as u8));
        let burst =
            Burst { transfer, first_index: run.start, repair, stamp, piece_bytes, payload, hops };
        let wire_bytes = shared.token_bucket.burst(now, self.address(only_to, shared), burst, net);
        shared.repair_rate.on_burst(wire_bytes, repair);
        let hears = |(at, it): &(usize, &mut Member)| {
            let is_fed = reach.as_ref().is_some_and(|reach| reach.contains(at));
            it.is_paced() && (is_fed || only_to.is_none_or(|only| only == it.server))
        };
        for (at, member) in self.members.iter_mut().enumerate().filter(hears) {
            shared.peers[member.server].on_burst(shared.due, wire_bytes);
            // A forwarder passes each piece on only once, so those behind it may never see a repair.
            let is_behind = reach.as_ref().is_some_and(|reach| at > *reach.start());
            if member.step == Step::Receiving && (!repair || (member.keep && !is_behind)) {
                if repair {
                    // Only the first copy of a small transfer goes unasked.
                    member
                        .flight
                        .window
                        .get_or_insert(PREFIX_BYTES.0.min(4.0 * wire_bytes as f64) as usize);
                }
                member.flight.on_burst(now, Seen { stamp, piece: run.start }, wire_bytes);
            }
        }
        self.polls = 0;
        let may_lose_tail = !self.small && !shared.repair_rate.is_negligible();
        if !self.has_unsent() && (repair || may_lose_tail) {
            self.owed = self.owed.max(Some(Occasion::Marker));
        }
        !self.has_unsent() || self.room() == 0
    }

    /// The places in a chain of the members that get what is sent to one of them, or else to the first.
    fn reach(&self, only_to: Option<ServerId>) -> Option<RangeInclusive<usize>> {
        self.chain.as_ref()?;
        let first =
            self.members.iter().position(|it| only_to.is_none_or(|only| only == it.server))?;
        let last = self.members.iter().rposition(|it| it.is_paced() && it.step == Step::Receiving);
        Some(first..=last.unwrap_or(0).max(first))
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{
        Addr, Chunk, ChunkId, ClusterMap, Location, Nack, PieceSet, Suspects, TransferId,
    };

    use super::*;
    use crate::sender::item::Item;
    use crate::{SenderConfig, Transport};

    #[test]
    fn a_repair_takes_no_room_in_the_windows_of_those_further_down_a_chain() {
        let (now, net, bytes) = (Time::ZERO, &mut NetOut::default(), vec![0; 1 << 20]);
        let (transport, mtu, rate_limit_bits) = (Transport::Forward, 1500, None);
        let config =
            SenderConfig { transport, mtu, rate_limit_bits, share_transfers: true, seed: 1 };
        let addr = |port| Addr::new([10, 0, 0, 1].into(), port);
        let at = [0, 1, 2].map(|n| Location { server: ServerId(n), rack: n, addr: addr(n) });
        let (shared, servers) = (&mut Shared::new(config), at.map(|it| it.server));
        shared.peers.set_map(&ClusterMap::seed(addr(9), &at, &[]));
        let chunk = Chunk::of(ChunkId::new("run/0").unwrap(), &bytes).unwrap();
        let item = Item::new(now, 0, chunk, bytes.into(), Time::NEVER);
        let (payload, transfer) = (&Payload::of(&[item], Suspects::default()), TransferId(1));
        let mut chain =
            Outbound::open(now, (transfer, addr(0)), (&servers, &servers), payload, shared, net);
        chain.members.iter_mut().for_each(|it| it.flight.window = Some(1 << 20));
        chain.send_burst(now, payload, shared, net);
        let before = chain.members[0].room();
        let nack =
            Nack { transfer, settled: Stamp::of(now), pieces: PieceSet::of(0..1), alone: true };
        chain.on_nack(now, addr(0), &nack, shared, net);
        chain.send_burst(now, payload, shared, net);
        assert!(chain.members.iter().map(|it| it.room() < before).eq([true, false, false]));
    }
}
