//! Handing each finished job of the disks to the part of the server that asked for it.

use chunkcast_store::{Done, Failure};
use chunkcast_wire::{DiskNumber, NetOut, Time};

use super::ServerCore;
use super::copies::Want;
use super::jobs::{Disks, Purpose};
use super::scrubber::ScrubReason;

impl ServerCore {
    pub(super) fn take_disk_news(&mut self, now: Time, net: &mut NetOut) {
        for (disk, mark) in self.disks.freed_marks.drain(..) {
            self.session_manager.raise_mark(disk, mark);
        }
        for chunk in self.disks.damaged.drain(..) {
            self.copies.on_damaged(chunk, &mut self.jobs);
        }
        for chunk in self.disks.damaged_on_the_way.drain(..) {
            self.copies.on_damaged_on_one_disk(chunk, &mut self.jobs);
        }
        let mut finished = std::mem::take(&mut self.disks.finished);
        for (tag, disk, result) in finished.drain(..) {
            if let Ok(Done::Kept { mark }) = result {
                self.session_manager.raise_mark(disk, mark);
            }
            if let Some(purpose) = self.jobs.finish(tag) {
                self.on_job_done(now, purpose, (disk, result), net);
            }
        }
        finished.append(&mut self.disks.finished);
        self.disks.finished = finished;
        for (disk, chunk) in self.disks.late_copies.drain(..) {
            self.copies.want(chunk, Want::Reclaim(Disks::one(disk)), &mut self.jobs);
        }
        for disk in self.disks.lacks_catalogue.drain(..) {
            self.custody.log_bindings.on_catalogue_damaged(disk);
        }
        for disk in self.disks.dropped.drain(..) {
            self.session_manager.on_disk_dropped(disk);
            self.copies.on_disk_dropped(disk);
            self.data_path.retract_verdicts(now, |_| true);
            self.custody.log_bindings.on_disk_dropped(disk);
        }
    }

    fn on_job_done(
        &mut self,
        now: Time,
        purpose: Purpose,
        (disk, result): (DiskNumber, Result<Done, Failure>),
        net: &mut NetOut,
    ) {
        match (purpose, result) {
            (Purpose::Copy(chunk), result) => {
                self.check_note(&chunk, result.is_ok());
                self.copies.on_done(chunk, disk, result, &mut self.jobs)
            }
            (Purpose::WriteAhead(arrival), _) => self.data_path.on_written_ahead(arrival),
            (Purpose::Read(read), Ok(Done::Read { bytes, noted: false }))
                if read.committed && self.copies.awaits_verdict(&read.chunk) =>
            {
                self.copies.served.hold_until_saved(read, bytes, &mut self.jobs)
            }
            (Purpose::Served, _) => {
                for (read, bytes) in self.copies.served.on_saved(&mut self.jobs) {
                    self.on_read(now, read, Ok(Done::Read { bytes, noted: false }), net);
                }
            }
            (Purpose::Read(read), result) => self.on_read(now, read, result, net),
            (Purpose::Lookup(from), result) => {
                let is_sure = result.is_ok() && self.disks.readable() == self.configured_disks;
                let found = if let Ok(Done::Found(found)) = result { found } else { None };
                if let Some(reply) = self.serving.lookups.on_done(from, found, is_sure) {
                    net.send(from.stream, reply);
                }
            }
            (Purpose::Answer { to, .. }, Ok(Done::Found(Some(record)))) => {
                self.answer_from_note(now, to, (disk, record), net)
            }
            (Purpose::Answer { to, id, otherwise }, _) => {
                self.answer(to, id, otherwise, net);
            }
            (Purpose::Verify { to, chunk }, result) => {
                self.on_verified(to, chunk, result.map(|_| disk), net)
            }
            (Purpose::VerifyNote { to, chunk }, result) => {
                self.on_note_found(now, (to, chunk), result, net)
            }
            (Purpose::Scrubber, Ok(Done::Listed(copies))) => {
                // These walks claim nothing by themselves, and only a claim frees a duplicate.
                if let Some(ScrubReason::Routine | ScrubReason::Urgent) =
                    self.healing.scrubber.scrub_reason()
                {
                    for copy in copies
                        .iter()
                        .filter(|it| it.noted.is_some() && self.disks.may_have_twice(&it.chunk))
                    {
                        self.copies.want(
                            copy.chunk.clone(),
                            Want::Reclaim(Disks::ALL),
                            &mut self.jobs,
                        );
                    }
                }
                self.healing.scrubber.on_listed(Some(copies))
            }
            (Purpose::Renewal(chunk), result) => self.on_looked_up(chunk, disk, result),
            (Purpose::ScrubCursor, _) => self.healing.scrubber.on_cursor_saved(now),
            (Purpose::Scrubber, _) => self.healing.scrubber.on_listed(None),
            (Purpose::Identity(disk), Ok(Done::Disowned)) => self.session_manager.on_disowned(disk),
            (Purpose::Identity(disk), result) => {
                self.session_manager.on_saved(now, disk, result.is_ok());
                if let Ok(Done::Salvaged(chunks)) = result {
                    for chunk in chunks {
                        self.copies.want(chunk, Want::Reclaim(Disks::ALL), &mut self.jobs);
                    }
                }
            }
            (Purpose::Retirement, result) => {
                let listed =
                    if let Ok(Done::Listed(copies)) = result { Some(copies) } else { None };
                let (purge, copies, jobs) =
                    (&mut self.custody.purge, &mut self.copies, &mut self.jobs);
                self.custody.retirements.on_listed(now, listed, purge, copies, jobs);
            }
            (Purpose::LogBinding(disk), result) => {
                let state = if let Ok(Done::Bound(state)) = result { Some(state) } else { None };
                self.custody.log_bindings.on_saved(now, disk, state)
            }
            (Purpose::Purge(run), result) => self.custody.purge.on_done(run, result.is_ok()),
            (Purpose::Admin { stream, number }, result) => {
                self.on_read_for_admin((stream, number), result, net)
            }
            (Purpose::RunSearch, result) => {
                let page = if let Ok(Done::Listed(copies)) = result { Some(copies) } else { None };
                self.reporting.run_search.on_listed(page, &self.copies, &mut self.jobs);
            }
            (Purpose::Proof, result) => self.on_receipt_found(result, net),
            (Purpose::Position, result) => {
                self.custody.high_water_mark.on_saved(now, result.is_ok())
            }
            (Purpose::Map, result) => self.on_map_saved(now, result.is_ok()),
        }
    }
}
