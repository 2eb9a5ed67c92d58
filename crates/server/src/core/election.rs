//! The server's part in the election that `chunkcast recover` holds.
//!
//! A promise is the binding of every working disk to the new epoch. Until that epoch's log exists, the
//! server has a map of it with no seats, and so hears no voter.

use chunkcast_store::{Done, Failure, Job};
use chunkcast_wire::{
    DescribedDisk, Doubting, Founding, MapUpdate, Message, NetOut, Promise, RecoveryReply,
    RecoveryRequest, Refusal, Reply, SeatId, ServerId, StoppedVoter, StreamId, Time,
    VoterCertificate, VoterState,
};

use super::jobs::Purpose;
use super::{ServerCore, ServerEffect};

const MAX_OPEN_ADMIN_READS: usize = 16;

#[derive(Default)]
pub struct Election {
    /// The last epoch that this process has promised.
    pub promised: Option<Founding>,
    /// The shell runs no voter below this seat. This is left of one.
    stopped: Option<(SeatId, StoppedVoter)>,
    open_admin_reads: usize,
    has_refused_a_successor: bool,
    /// For the shell.
    pub effects: Vec<ServerEffect>,
}

impl ServerCore {
    /// The shell's answer to [`ServerEffect::StopVoterBelow`].
    pub fn on_voter_stopped(&mut self, below: SeatId, stopped: StoppedVoter) {
        self.election.stopped = Some((below, stopped));
    }

    /// The sender is an admin. Returns the reply, unless it comes later.
    pub(super) fn on_recovery_request(
        &mut self,
        now: Time,
        (stream, number): (StreamId, u64),
        request: RecoveryRequest,
        net: &mut NetOut,
    ) -> Option<Reply> {
        let (disk, job) = match request {
            // It could neither record a change of log nor claim anything.
            _ if self.disks.is_broken() => return Some(Reply::Refused(Refusal::Unavailable)),
            RecoveryRequest::Describe => return Some(Reply::Recovery(self.describe())),
            RecoveryRequest::Promise { epoch, signed } => {
                return Some(self.promise(now, epoch, signed, net));
            }
            RecoveryRequest::Succeed { map, from_table, doubting } => {
                return Some(self.succeed(now, map, from_table, *doubting, net));
            }
            RecoveryRequest::ReadCatalogue { disk, offset } => {
                (disk, Job::ReadCatalogue { offset })
            }
            _ => return Some(Reply::Refused(Refusal::Denied)),
        };
        if self.election.open_admin_reads >= MAX_OPEN_ADMIN_READS {
            return Some(Reply::Refused(Refusal::Busy));
        }
        self.election.open_admin_reads += 1;
        self.jobs.submit_to(Some(disk), job, Purpose::Admin { stream, number });
        None
    }

    pub(super) fn on_read_for_admin(
        &mut self,
        (stream, number): (StreamId, u64),
        result: Result<Done, Failure>,
        net: &mut NetOut,
    ) {
        self.election.open_admin_reads -= 1;
        let reply = match result {
            Ok(Done::CataloguePage(page)) => Reply::Recovery(RecoveryReply::Catalogue(page)),
            _ => Reply::Refused(Refusal::Unavailable),
        };
        net.send(stream, Message::Reply { number, reply });
    }

    fn describe(&self) -> RecoveryReply {
        let founding = self.custody.log_bindings.founding();
        let describe = |number| DescribedDisk {
            number,
            site: self.config.sites.get(usize::from(number)).copied().flatten(),
            is_empty: self.session_manager.mark(number).session == 0,
        };
        RecoveryReply::Server {
            map: Box::new(MapUpdate { founding, ..self.attachment.map().whole() }),
            disks: self.custody.log_bindings.disks().into_iter().map(describe).collect(),
            catalogues: self.saved_catalogues(),
            known_sites: self.reporting.sites(),
            voter: self.voter_state.unwrap_or(VoterState::Failed),
        }
    }

    /// A server promises one epoch for each count of recoveries, so two that compete never both win.
    fn promise(
        &mut self,
        now: Time,
        epoch: Founding,
        signed: VoterCertificate,
        net: &mut NetOut,
    ) -> Reply {
        let own = self.attachment.map();
        if own.founding != Some(epoch) {
            if epoch.recoveries <= own.founding.map_or(0, |it| it.recoveries) {
                return Reply::Refused(Refusal::Unavailable);
            }
            let (seats, voter_certificates) = (Vec::new(), vec![signed]);
            let founding = Some(epoch);
            let map = MapUpdate { founding, version: 0, seats, voter_certificates, ..own.whole() };
            self.attachment.offer_map(now, map, net);
        }
        let map = self.attachment.map();
        if map.founding != Some(epoch) || map.version > 0 {
            return Reply::Refused(Refusal::Unavailable);
        }
        let seat = epoch.lowest_seat();
        if self.election.promised.replace(epoch) != Some(epoch) {
            tracing::warn!(%epoch, "promising to follow a new log, on an admin's order");
            self.election.effects.push(ServerEffect::StopVoterBelow(seat));
        }
        match &self.election.stopped {
            Some((below, stopped)) if *below >= seat && self.is_bound_to(epoch) => {
                Reply::Recovery(RecoveryReply::Promised(Box::new(Promise {
                    catalogues: self.saved_catalogues(),
                    stopped: stopped.clone(),
                    space: self.disks.space(),
                    voter: self.voter_state.unwrap_or_default(),
                })))
            }
            _ => Reply::Refused(Refusal::Busy),
        }
    }

    fn is_bound_to(&self, log: Founding) -> bool {
        self.custody.log_bindings.founding() == Some(log) && self.custody.log_bindings.is_bound()
    }

    fn succeed(
        &mut self,
        now: Time,
        update: MapUpdate,
        from_table: bool,
        doubting: Doubting,
        net: &mut NetOut,
    ) -> Reply {
        let successor = update.founding.filter(|founding| founding.recoveries > 0);
        let Some(successor) = successor.filter(|_| self.attachment.may_follow(&update)) else {
            return Reply::Refused(Refusal::Unavailable);
        };
        // Only the request that brings the news founds the log, so that a repeat never does again.
        let own = self.attachment.map();
        if own.founding != Some(successor) || own.version == 0 {
            self.attachment.offer_map(now, update, net);
            let map = self.attachment.map();
            if map.founding == Some(successor)
                && matches!(map.seats[..], [seat] if seat.server == self.config.location.server)
            {
                let map = map.clone();
                self.election.effects.push(ServerEffect::FoundSuccessor {
                    map,
                    from_table,
                    doubting,
                });
            }
        }
        self.save_map_if_changed();
        match self.is_bound_to(successor) && self.map_saver.has_saved(successor) {
            true => Reply::Done,
            false => Reply::Refused(Refusal::Busy),
        }
    }

    /// From another server. Only a successor's map is news that cannot wait to be asked for.
    pub(super) fn on_announced(
        &mut self,
        now: Time,
        from: ServerId,
        update: MapUpdate,
        net: &mut NetOut,
    ) {
        let map = self.attachment.map();
        let foundings = update.founding.zip(map.founding);
        let [announced_seat, own_seat] =
            [&update.seats, &map.seats].map(|seats| seats.iter().map(|seat| seat.id).max());
        // With the same seats, the voters may have moved.
        let has_lost_them = announced_seat == own_seat && self.attachment.route().is_none();
        if foundings.is_some_and(|(announced, own)| announced == own)
            && (announced_seat > own_seat || has_lost_them)
        {
            self.attachment.on_announced(now, from, update, net);
        } else if foundings.is_some_and(|(announced, own)| announced.succeeds(own)) {
            let announced = update.founding;
            self.attachment.on_announced(now, from, update, net);
            if self.attachment.map().founding != announced
                && !std::mem::replace(&mut self.election.has_refused_a_successor, true)
            {
                tracing::error!(
                    "{from} has a newer log that no present admin has signed for, so this server \
                     does not join; if that is the cluster's log, run `chunkcast recover`"
                );
            }
        }
    }
}
