//! Handing the retirements that the disks have archived to a successor log.
//!
//! A server that returns late may be the only one that knows of a retirement, so its report begins
//! with this. If the log says that a name has been free since, the archive is cleared: a later
//! successor could not know that, and would delete the chunks that have been written there.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use chunkcast_store::{Done, Failure, Job};
use chunkcast_wire::timeouts::REPEAT_RETIREMENTS_REQUEST;
use chunkcast_wire::{
    ArchivedRetirement, DiskNumber, MAX_PAGE_RETIREMENTS, Message, RecoveryReply, RecoveryRequest,
    Reply, Request, Retirement, Time,
};

use super::jobs::{Jobs, Purpose};

#[derive(Default)]
pub struct Handover {
    /// The disks whose archives are left. The last is under way.
    disks: Vec<DiskNumber>,
    progress: Progress,
    /// The length and checksum of each archive that the log has taken whole.
    taken: BTreeSet<(u64, u32)>,
    /// Of the open job or request. Answers with another number are late.
    number: u64,
    repeat_at: Time,
}

#[derive(Default)]
struct Progress {
    offset: u64,
    /// `None` until the first page is read.
    whole: Option<(u64, u32)>,
    certificate: Bytes,
    unsent: VecDeque<Retirement>,
    overtaken: bool,
}

impl Handover {
    pub fn begin(&mut self, disks: Vec<DiskNumber>) {
        *self = Handover { disks, number: self.number + 1, ..Handover::default() };
    }

    pub fn is_done(&self) -> bool {
        self.disks.is_empty()
    }

    /// Returns the request to send to the voter, if one is due.
    pub fn poll(&mut self, now: Time, jobs: &mut Jobs) -> Option<Message> {
        while let Some(&disk) = self.disks.last().filter(|_| now >= self.repeat_at) {
            let Progress { offset, whole, ref unsent, overtaken, .. } = self.progress;
            if !unsent.is_empty() {
                self.repeat_at = now + REPEAT_RETIREMENTS_REQUEST;
                let page = unsent.iter().take(MAX_PAGE_RETIREMENTS).cloned().collect();
                let request = Request::Recovery(RecoveryRequest::Inherit(page));
                return Some(Message::Request { number: self.number, request });
            }
            let job = match whole {
                Some((length, _)) if offset >= length && overtaken => Job::ClearArchive,
                Some(whole @ (length, _)) if offset >= length => {
                    self.taken.insert(whole);
                    self.next_disk();
                    continue;
                }
                _ => Job::ReadArchive { offset },
            };
            self.repeat_at = Time::NEVER;
            jobs.submit_to(Some(disk), job, Purpose::Handover(self.number));
        }
        None
    }

    /// Returns whether an archive was cleared.
    pub fn on_done(&mut self, now: Time, number: u64, result: Result<Done, Failure>) -> bool {
        if !self.take_answer(number) {
            return false;
        }
        let progress = &mut self.progress;
        match result {
            Ok(Done::Archive(page)) if self.taken.contains(&page.whole) => self.next_disk(),
            Ok(Done::Archive(page)) => {
                (progress.offset, progress.whole) = (page.next, Some(page.whole));
                for ArchivedRetirement { target, signature, certificate } in page.records {
                    progress.certificate = certificate.unwrap_or(progress.certificate.clone());
                    let certificate = progress.certificate.clone();
                    progress.unsent.push_back(Retirement { target, certificate, signature });
                }
            }
            Ok(_) => {
                let was_cleared = progress.overtaken;
                self.next_disk();
                return was_cleared;
            }
            Err(Failure::Full) => self.repeat_at = now + REPEAT_RETIREMENTS_REQUEST,
            Err(Failure::Damaged) => {
                tracing::error!("the rest of an archive of retirements is damaged, and is skipped");
                progress.whole = Some((0, 0));
            }
            // The log waits for a disk that has failed.
            Err(_) => self.next_disk(),
        }
        false
    }

    pub fn on_reply(&mut self, number: u64, reply: Reply) {
        let overtaken = match reply {
            Reply::Done => Vec::new(),
            Reply::Recovery(RecoveryReply::Overtaken(targets)) => targets,
            _ => return,
        };
        if self.progress.unsent.is_empty() || !self.take_answer(number) {
            return;
        }
        for target in overtaken {
            tracing::error!(%target, "a retirement is void, as the log was opened without it");
            self.progress.overtaken = true;
        }
        let unsent = &mut self.progress.unsent;
        unsent.drain(..unsent.len().min(MAX_PAGE_RETIREMENTS));
    }

    fn take_answer(&mut self, number: u64) -> bool {
        let is_awaited = number == self.number;
        if is_awaited {
            (self.number, self.repeat_at) = (number + 1, Time::ZERO);
        }
        is_awaited
    }

    fn next_disk(&mut self) {
        self.disks.pop();
        self.progress = Progress::default();
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ArchivePage, Retirable};

    use super::*;

    /// Three disks with equal archives of 100 retirements. Returns how many the log was sent, and
    /// the disks whose archives were cleared.
    fn hand_over(overtaken: &[&str]) -> (usize, Vec<DiskNumber>) {
        let (mut handover, mut jobs) = (Handover::default(), Jobs::default());
        let (mut sent, mut cleared) = (0, Vec::new());
        handover.begin(vec![0, 1, 2]);
        while !handover.is_done() {
            if let Some(Message::Request { number, request }) = handover.poll(Time::ZERO, &mut jobs)
            {
                let Request::Recovery(RecoveryRequest::Inherit(page)) = request else { panic!() };
                assert!(page.iter().all(|it| it.certificate == "admin"));
                sent += page.len();
                let targets = page.into_iter().map(|it| it.target);
                let void = targets.filter(|it| overtaken.contains(&it.name())).collect();
                handover.on_reply(number, Reply::Recovery(RecoveryReply::Overtaken(void)));
                handover.on_reply(number, Reply::Done);
            }
            for (tag, disk, job) in Vec::from_iter(jobs.drain_new()) {
                let Some(Purpose::Handover(number)) = jobs.finish(tag) else { panic!() };
                let record = |n| ArchivedRetirement {
                    target: Retirable::from_name(&format!("run{n}/")).unwrap(),
                    signature: Bytes::new(),
                    certificate: (n == 0).then(|| "admin".into()),
                };
                let done = match job {
                    Job::ReadArchive { offset } => Done::Archive(ArchivePage {
                        records: (offset..offset + 50).map(record).collect(),
                        next: offset + 50,
                        whole: (100, 7),
                    }),
                    _ => Done::Saved,
                };
                cleared.extend(disk.filter(|_| handover.on_done(Time::ZERO, number, Ok(done))));
            }
        }
        (sent, cleared)
    }

    #[test]
    fn equal_archives_are_sent_once_and_each_with_a_void_retirement_is_cleared() {
        assert_eq!(hand_over(&[]), (100, vec![]));
        assert_eq!(hand_over(&["run49/"]), (300, vec![2, 1, 0]));
    }
}
