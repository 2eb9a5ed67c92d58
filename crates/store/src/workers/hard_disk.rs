//! The one thread that works a hard disk, in the order that its [`Arm`] gives.
//!
//! The other threads do all that needs no seek first: they hash chunks, and answer the reads of copies
//! that are not here.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use super::Report;
use crate::pool::Pool;
use crate::record::Content;
use crate::store::{Change, Outcome, SoloJob, Staged, Write};
use crate::{Arm, Done, Store, Stroke, lock};

type Waiting = Mutex<Arm<(u64, Content), (u64, Change), (u64, SoloJob)>>;

/// What is left to do after a cycle. For thousands of chunks that would keep the disk idle too long.
struct Cycled {
    chunks: Vec<(u64, Content)>,
    outcomes: Vec<(u64, Outcome)>,
}

pub(super) struct HardDisk {
    store: Arc<Store>,
    report: Report,
    arm: Arc<Waiting>,
    /// An item tells its thread to work until the arm has nothing left.
    thread: Arc<Pool<()>>,
    reports: Arc<Pool<Cycled>>,
}

impl HardDisk {
    pub fn new(
        store: Arc<Store>,
        report: Report,
        after_stroke: impl Fn() + Send + Sync + 'static,
    ) -> HardDisk {
        let arm = Arc::<Waiting>::default();
        let reports = Pool::new("store-report", 1, 1, {
            let report = report.clone();
            move |cycles| {
                for Cycled { chunks, outcomes } in cycles {
                    drop(chunks);
                    outcomes.into_iter().for_each(|(tag, outcome)| report(tag, outcome));
                }
            }
        });
        let thread = Pool::new("store-arm", 1, 1, {
            let (store, report, arm) = (store.clone(), report.clone(), arm.clone());
            let reports = reports.clone();
            move |_| {
                for stroke in std::iter::from_fn(|| lock(&arm).next_stroke()) {
                    match stroke {
                        Stroke::Cycle(chunks) => reports.push([(1, cycle(&store, &arm, chunks))]),
                        Stroke::Read((tag, read)) => {
                            let began = Instant::now();
                            report(tag, store.perform(read));
                            lock(&arm).on_read(began.elapsed());
                        }
                    }
                    after_stroke();
                }
            }
        });
        HardDisk { store, report, arm, thread, reports }
    }

    pub fn start(&self) -> std::io::Result<()> {
        self.thread.start().and_then(|()| self.reports.start())
    }

    /// Checks the chunks on the calling thread.
    pub fn write(&self, writes: Vec<(u64, Write)>) {
        let (mut tags_and_turns, mut contents) = (Vec::new(), Vec::new());
        for (tag, write) in writes {
            match write {
                Write::Ahead { .. } => (self.report)(tag, Ok(Done::Saved)),
                Write::Keep { chunk, bytes, turn, .. } => {
                    tags_and_turns.push((tag, turn));
                    contents.push((chunk, bytes, Default::default()));
                }
            }
        }
        let settled = self.store.check(&mut contents);
        for (((tag, turn), content), settled) in
            tags_and_turns.into_iter().zip(contents).zip(settled)
        {
            match settled {
                Some(outcome) => (self.report)(tag, outcome),
                None => lock(&self.arm).push_write(content.1.len(), turn, (tag, content)),
            }
        }
        self.wake();
    }

    pub fn change(&self, changes: impl Iterator<Item = (u64, Change)>) {
        let mut arm = lock(&self.arm);
        changes.for_each(|change| arm.push_change(change));
        drop(arm);
        self.wake();
    }

    /// Does the job on the calling thread, unless it reads a copy.
    pub fn perform(&self, tag: u64, job: SoloJob) {
        match &job {
            SoloJob::Verify(chunk) | SoloJob::Read(chunk) | SoloJob::ReadSlice(chunk, _)
                if let Some(place) = self.store.place_of(chunk) =>
            {
                lock(&self.arm).push_read(place, (tag, job));
                self.wake();
            }
            _ => (self.report)(tag, self.store.perform(job)),
        }
    }

    fn wake(&self) {
        if self.thread.is_empty() {
            self.thread.push([(1, ())]);
        }
    }

    /// Finishes what is queued.
    pub fn close(&self) {
        self.thread.close();
        self.reports.close();
    }
}

fn cycle(store: &Store, arm: &Waiting, chunks: Vec<(u64, Content)>) -> Cycled {
    let staged = store.write_checked(&Vec::from_iter(chunks.iter().map(|(_, content)| content)));
    // The voter has had its turn during that sync, and would only make the journal's wait longer.
    let _held = (!chunks.is_empty()).then(|| store.hold_arm());
    let (mut tags, mut changes): (Vec<_>, Vec<_>) = lock(arm).take_changes().into_iter().unzip();
    let mut outcomes = Vec::new();
    for (&(tag, _), staged) in chunks.iter().zip(staged) {
        match staged {
            Staged::Finished(outcome) => outcomes.push((tag, outcome)),
            Staged::Written(change) => {
                tags.push(tag);
                changes.push(change);
            }
        }
    }
    outcomes.extend(tags.into_iter().zip(store.change(changes)));
    Cycled { chunks, outcomes }
}
