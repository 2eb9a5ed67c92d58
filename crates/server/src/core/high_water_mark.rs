//! Keeping the newest position of the log that this server has heard of, as evidence against a log
//! that goes back.

use std::time::Duration;

use chunkcast_store::{Job, Recovered};
use chunkcast_wire::{
    Founding, LogPosition, Message, NetOut, ServerProgress, Session, StreamId, Time,
};

use super::ServerCore;
use super::jobs::{Jobs, Purpose};

/// Every note saves the position. A server that notes nothing saves it this often, if it has moved.
const SAVE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct HighWaterMark {
    position: Option<LogPosition>,
    /// The last that the disks were given.
    saved: Option<LogPosition>,
    /// The last that they are known to have.
    durable: Option<LogPosition>,
    /// The log waits to hear that a position at or after this index is durable.
    demanded: Option<u64>,
    /// A page of the catalogue waits for the same.
    needed: Option<u64>,
    /// `Time::NEVER` while it is being saved.
    save_at: Time,
    /// The route, session and epoch of the last [`Message::Progress`], and its number.
    shown: Option<(u64, Option<Session>, Option<u64>)>,
    last_number: u64,
}

impl HighWaterMark {
    pub fn new(disks: &[Option<Recovered>], founding: Option<Founding>) -> HighWaterMark {
        let saved = disks.iter().flatten().filter_map(|disk| disk.position);
        let position = saved.filter(|it| Some(it.founding) == founding).max_by_key(|it| it.index);
        HighWaterMark { position, saved: position, ..HighWaterMark::default() }
    }

    /// For when the server changes to another log.
    pub fn start_over(&mut self) {
        (self.position, self.saved, self.durable, self.demanded) = (None, None, None, None);
        self.needed = None;
    }

    /// It moves only along one history, so a log that has gone back cannot erase the evidence,
    /// however far it has grown since.
    pub fn on_positions(&mut self, positions: &[LogPosition], founding: Option<Founding>) {
        let follows = |own| positions.iter().any(|it| it.covers(own));
        if let Some(&newest) = positions.last().filter(|it| Some(it.founding) == founding)
            && self.position.is_none_or(follows)
        {
            self.position = Some(newest);
        }
    }

    /// A writer hears of a note only when it is durable, and with it the position of its verdict.
    ///
    /// Call as the job goes to its disk. One that was postponed must not undo those that passed it.
    pub fn add_position(&self, job: Job) -> Job {
        match (job, self.position) {
            (Job::Note(record), Some(position)) => Job::NoteAt(record, position),
            (Job::SavePosition(_), Some(position)) => Job::SavePosition(position),
            (job, _) => job,
        }
    }

    /// Call only with a session, as for every change of a disk.
    pub fn save_if_due(&mut self, now: Time, jobs: &mut Jobs) {
        if let Some(position) = self.position.filter(|&it| Some(it) != self.saved)
            && now >= self.save_at
        {
            (self.saved, self.save_at) = (Some(position), Time::NEVER);
            jobs.submit(Job::SavePosition(position), Purpose::Position);
        }
    }

    pub fn on_saved(&mut self, now: Time, ok: bool) {
        self.save_at = now + SAVE_EVERY;
        self.saved = self.saved.filter(|_| ok);
        self.durable = self.saved;
        // The voter asks again, so a disk that refuses is not tried in a loop.
        self.demanded = self.demanded.filter(|_| ok);
        // A full disk may need its retirements first.
        self.needed = self.needed.filter(|_| ok);
    }

    /// A log that lost these entries unnoticed would list freed chunks, and give the next entries numbers
    /// that this server passes over. The voter has sent their position first.
    pub fn on_entries(&mut self) {
        let is_unsaved = self.saved != self.position || self.save_at == Time::NEVER;
        self.needed = self.position.filter(|_| is_unsaved).map(|it| it.index);
    }

    pub fn holds_up_entries(&self) -> bool {
        self.needed > self.durable.map(|it| it.index)
    }

    pub fn on_demand(&mut self, index: u64) {
        self.demanded = Some(index).filter(|_| self.position.is_some_and(|it| it.index >= index));
    }

    /// Saves the position at once if entries or the log wait for it, and returns it for the log
    /// when that is done. A full disk does so too, or a full cluster could not start to use new
    /// servers. Call only with a session.
    pub fn meet_demand(&mut self, jobs: &mut Jobs) -> Option<LogPosition> {
        let met = self.durable.filter(|it| self.demanded.take_if(|at| it.index >= *at).is_some());
        if (self.demanded.is_some() || self.holds_up_entries()) && self.save_at != Time::NEVER {
            self.save_if_due(self.save_at, jobs);
        }
        met
    }
}

impl ServerCore {
    /// Call before anything else is sent on the route.
    pub(super) fn show_progress(&mut self, route: StreamId, net: &mut NetOut) {
        let (session, high_water_mark) =
            (self.session_manager.session(), &mut self.custody.high_water_mark);
        let position = high_water_mark.position;
        let news = (self.attachment.route_changes(), session, position.map(|it| it.epoch));
        if high_water_mark.shown.replace(news) != Some(news) {
            high_water_mark.last_number += 1;
            let (last_claim, marks) =
                (self.copies.claims.last_sent(), self.session_manager.marks());
            let number = high_water_mark.last_number;
            let progress = ServerProgress { number, session, position, last_claim, marks };
            net.send(route, Message::Progress(progress));
        }
    }

    /// The hypervisor says that this machine was loaded from a snapshot. Call before the next poll.
    pub fn on_resumed(&mut self) {
        self.session_manager.disown_disks();
    }

    /// A voter that answers an earlier message may have counted claims that were sent after it.
    pub(super) fn on_went_back(&mut self, number: u64) {
        if number == self.custody.high_water_mark.last_number {
            self.session_manager.disown_disks();
        }
    }
}
