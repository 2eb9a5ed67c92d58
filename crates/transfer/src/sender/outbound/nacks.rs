//! What a transfer makes of a NACK: which repairs it queues, and for whom.

use chunkcast_wire::{Addr, Control, Nack, NetOut, PieceSet, REPLICAS, ServerId, Time};

use super::Outbound;
use crate::CROWDED_LOAD;
use crate::sender::member::Member;
use crate::sender::shared::Shared;

impl Outbound {
    pub fn on_nack(
        &mut self,
        now: Time,
        from: Addr,
        nack: &Nack,
        shared: &mut Shared,
        net: &mut NetOut,
    ) {
        if shared.peers.is_still_queued(now, nack.settled) {
            return;
        }
        let asker = self.members.iter().position(|it| shared.peers[it.server].addr == from);
        if let Some(chain) = &mut self.chain {
            // A feeder that has stalled holds the pieces still. If it is given up, the asker asks again.
            let has_stalled = |it: &Member| {
                it.counts() && it.question.is_some_and(|it| now - it.since > shared.timing.retry())
            };
            let Some(asker) = asker.filter(|&at| !self.members[..at].iter().any(has_stalled))
            else {
                return;
            };
            let servers = Vec::from_iter(self.members.iter().map(|member| member.server));
            chain.on_nack(servers[asker], &nack.pieces);
            let pieces = self.repairs.on_nack_in_chain(nack, self.sent, &servers, asker);
            if !nack.alone {
                self.echo(now, pieces, Some(servers[asker]), shared, net);
            }
            return;
        }
        // Unicast repairs must not hide a group that gets next to nothing.
        let lacks_few = nack.pieces.iter().count() * 2 < self.sent as usize;
        let is_outage = !lacks_few && nack.pieces.bits.contains(&u8::MAX);
        let only_to = asker
            .filter(|_| self.is_multicast() && nack.alone && !is_outage)
            .map(|asker| self.members[asker].server);
        let racks =
            || self.members.iter().filter(|it| it.keep).map(|it| shared.peers[it.server].rack);
        let share_a_rack =
            racks().enumerate().any(|(at, rack)| racks().take(at).any(|it| it == rack));
        self.repairs.stay_apart = lacks_few
            && self.members.len() <= REPLICAS
            && !share_a_rack
            && shared.token_bucket.load(now) < CROWDED_LOAD;
        let pieces = self.repairs.on_nack(nack, self.sent, only_to);
        // Nobody else need hear of a repair to the asker alone, and an echo costs both hosts as much as that does.
        if only_to.is_none() {
            self.echo(now, pieces, None, shared, net);
        }
    }

    /// Says which `pieces` a NACK has added to the repairs.
    fn echo(
        &self,
        now: Time,
        pieces: PieceSet,
        only_to: Option<ServerId>,
        shared: &mut Shared,
        net: &mut NetOut,
    ) {
        if !pieces.bits.is_empty() {
            let echo = Control::Repairing { transfer: self.id, pieces };
            shared.token_bucket.control(now, self.address(only_to, shared), echo, net);
        }
    }
}
