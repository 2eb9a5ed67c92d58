//! What follows from a change to one transfer: its share of the port, its status, and its hand-over to the disk.

use chunkcast_wire::{Refusal, Report, Source, Stamp, Time, places_in_transfer};

use super::gaps::Gaps;
use super::inbound::{Allowance, Inbound, Key, State};
use super::kept::KeptChunks;
use super::{Host, Keep, Ticket, turns};
use crate::{CROWDED_LOAD, STAMP_LIFE, to_kb_s};

impl Host {
    pub(super) fn held_bytes(&self) -> usize {
        self.memory.reserved_bytes() + self.backlog.bytes()
    }

    /// Each beamline may run as many as one alone, or those with many writers would wait beside an idle socket.
    pub(super) fn most_running(&self, now: Time) -> usize {
        self.socket_credit.most_running(now, self.port.grant(now, 1.0))
            * self.crowd.beamlines().max(1)
    }

    pub(super) fn share_for(&self, now: Time, writer: Source) -> f64 {
        self.port.share_for(now, self.crowd.part_for(writer))
    }

    pub(super) fn report(&self, now: Time, writer: Source, echo: Option<Stamp>) -> Report {
        let cpu_load = match self.socket_credit.is_overcommitted(now) {
            true => self.cpu_load.level_without_slack(now),
            false => self.cpu_load.level(now),
        };
        let latest = self.port.latest_data_of(writer);
        Report {
            server: self.config.me,
            echo,
            arrived: latest.filter(|&(_, at)| now - at < STAMP_LIFE).map(|(stamp, _)| stamp),
            refusal: match self.refusal_for(now, writer) {
                None | Some(Refusal::Busy) if self.log_is_behind => Some(Refusal::LogBehind),
                refusal => refusal,
            },
            share_kb_s: to_kb_s(self.share_for(now, writer)),
            capacity_kb_s: to_kb_s(self.port.capacity(now)),
            carried_kb_s: to_kb_s(self.port.carried(now)),
            load_percent: (self.port.load(now).max(cpu_load) * 100.0) as u8,
            transfers: self.crowd.transfers().try_into().unwrap_or(u16::MAX),
            disk_us: self
                .backlog
                .expected_wait_of(now, writer)
                .as_micros()
                .try_into()
                .unwrap_or(u32::MAX),
            disk_class: self.backlog.disk_class,
        }
    }

    /// Does what any change to a transfer may call for. `asked` is set if the writer wants a status.
    pub(super) fn follow_up(&mut self, now: Time, key: Key, inbound: &mut Inbound, asked: bool) {
        self.port.on_missed(
            now,
            key.0,
            inbound.gaps_mut().map_or(0, Gaps::take_lost),
            inbound.piece_bytes as f64,
        );
        if let (Some(passed), Some(_)) = (&inbound.passed, inbound.next) {
            self.port.set_floors(now, key.0, passed);
        }
        if self.set_flowing(key.0, inbound, inbound.expects_data()) && inbound.is_large() {
            self.crowd.make_way_for(key.0, now + self.port.lag_of_data(now));
        }
        if inbound.flowing {
            self.crowd.note_age(key.0, now - inbound.place.0);
        }
        if inbound.is_ready_to_keep() {
            inbound.on_whole(now, self.backlog.expected_wait(now));
            self.hand_over(now, key, inbound);
        } else if (self.keeps.is_idle() || !self.crowd.is_mixed())
            && let Some((chunk, bytes)) = inbound.take_longer_prefix()
        {
            self.arriving.push_prefix(&mut inbound.arrival, chunk, bytes);
        }
        let is_full = || self.port.load(now) >= CROWDED_LOAD;
        if asked
            || inbound.tell_at <= now
            || inbound.owes_status(now, self.share_for(now, key.0), is_full)
        {
            self.queue_status(now, key, inbound);
        }
        let wake_at = inbound.wake_at();
        self.timers.hasten(key, &mut inbound.timer, wake_at);
    }

    /// Returns whether it has just begun to flow.
    pub(super) fn set_flowing(
        &mut self,
        writer: Source,
        inbound: &mut Inbound,
        flowing: bool,
    ) -> bool {
        if std::mem::replace(&mut inbound.flowing, flowing) == flowing {
            return false;
        }
        match flowing {
            true => self.crowd.join(writer),
            false => self.crowd.leave(writer, inbound.place),
        }
        let chain = usize::from(inbound.passed.is_some());
        self.chains = if flowing { self.chains + chain } else { self.chains - chain };
        self.port.set_writers(self.crowd.writers(), self.crowd.waiting());
        flowing
    }

    /// Splits a whole transfer into its chunks. From here on each has a life of its own.
    fn hand_over(&mut self, now: Time, key: Key, inbound: &mut Inbound) {
        let State::Receiving { .. } = &inbound.state else { return };
        let first_ticket = Ticket(self.tickets_issued + 1);
        let failed = State::Handed(KeptChunks::unreadable(first_ticket));
        if let State::Receiving { chunks, list, assembly, .. } =
            std::mem::replace(&mut inbound.state, failed)
        {
            self.memory.unreserve(key.0, inbound.size);
            self.tickets.insert(first_ticket, key);
            let (arrival, suspects) = (inbound.arrival.take(), inbound.suspects);
            self.arriving.complete(arrival);
            let whole = assembly.finish();
            let Some(chunks) = list.map_or(Some(chunks), |list| list.read(&whole)) else {
                self.tickets_issued += 1;
                return self.queue_status(now, key, inbound);
            };
            inbound.state = State::Handed(KeptChunks::new(first_ticket, &chunks));
            let places = Vec::from_iter(places_in_transfer(&chunks));
            for (chunk, place) in chunks.into_iter().zip(places) {
                self.tickets_issued += 1;
                let ticket = Ticket(self.tickets_issued);
                let bytes = whole.slice(place.start as usize..place.end as usize);
                let turn = self.backlog.add(now, ticket, key.0, bytes.len());
                self.gate_at = now;
                self.keeps.push(Keep {
                    ticket,
                    key: key.0.key,
                    chunk,
                    bytes,
                    offered_at: inbound.offered_at,
                    suspects,
                    arrival,
                    turn,
                });
            }
        }
    }

    pub(super) fn queue_status(
        &mut self,
        now: Time,
        key @ (writer, transfer): Key,
        inbound: &mut Inbound,
    ) {
        let most_running = self.most_running(now);
        let pressure = || self.port.pressure(now).max(turns::pressure_for(most_running));
        let runs = !(inbound.flowing && inbound.keep && inbound.is_large())
            || self.crowd.take_turn(inbound.place, key, pressure);
        let part = self.crowd.part_for(writer);
        let grant = (self.port.grant(now, part) as f64 * self.port.part_for(writer)) as usize;
        let rivals = (self.crowd.transfers() as f64 / part) as usize;
        let grant = grant.min(self.socket_credit.for_each_of(now, rivals.min(most_running)));
        // Any window lets a packet go, whatever others hold.
        let window = if runs { grant.max(1) } else { 0 };
        let status =
            inbound.status(transfer, Allowance { window, share: self.port.share_for(now, part) });
        self.replies.status(writer, status);
    }
}
