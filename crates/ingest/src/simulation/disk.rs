//! A model of the spool's disk.
//!
//! A job takes up to 10 ms while the disk is well. A file whose sync has failed is damaged from then
//! on, as the kernel drops its pages. A power cut damages every file that is not synced.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use chunkcast_client::{Bytes, ChunkId};
use chunkcast_wire::Time;

use super::store::Dice;
use crate::cores::{Done, File, Inheritance, Job, ReadError, file_bytes};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fault {
    #[default]
    Slow,
    Hung,
    /// Nothing new can be written.
    Full,
    SyncsFail,
    Dead,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Written,
    Synced,
    Damaged,
}

#[derive(Default)]
pub struct ModelDisk {
    files: BTreeMap<PathBuf, (ChunkId, Bytes, State)>,
    names: u64,
    notes: BTreeSet<String>,
    last_ended: Option<String>,
    pub fault: Fault,
    pub faulty_until: Time,
}

impl ModelDisk {
    pub fn fault_at(&self, now: Time) -> Option<Fault> {
        (now < self.faulty_until).then_some(self.fault)
    }

    pub fn lose_power(&mut self) {
        let unsynced = self.files.values_mut().filter(|it| it.2 == State::Written);
        unsynced.for_each(|it| it.2 = State::Damaged);
    }

    pub fn has_synced(&self, message: &Bytes) -> bool {
        self.files.values().any(|it| it.1 == message && it.2 == State::Synced)
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.notes.is_empty()
    }

    /// A receiver syncs what it inherits.
    pub fn open(&mut self) -> Inheritance {
        self.files
            .values_mut()
            .filter(|it| it.2 == State::Written)
            .for_each(|it| it.2 = State::Synced);
        let files = self
            .files
            .iter()
            .map(|(name, it)| File { name: name.clone(), bytes: file_bytes(&it.0, &it.1) });
        Inheritance {
            files: files.collect(),
            noted_series: self.notes.iter().cloned().collect(),
            last_ended: self.last_ended.clone(),
        }
    }

    /// Returns the job's answer, and whether the disk failed.
    pub async fn carry_out(disk: &RefCell<ModelDisk>, dice: &Dice, job: Job) -> (Done, bool) {
        let fault = |now| disk.borrow().fault_at(now);
        let soonest = dice.within(if fault(dice.now()) == Some(Fault::Slow) { 600 } else { 10 });
        dice.until(|now| now >= soonest && fault(now) != Some(Fault::Hung)).await;
        let fails = match fault(dice.now()) {
            Some(Fault::Dead) => true,
            Some(Fault::Full) => matches!(job, Job::Add { .. } | Job::NoteInSpool(_)),
            Some(Fault::SyncsFail) => {
                matches!(job, Job::Sync(_) | Job::NoteInSpool(_) | Job::Probe)
            }
            _ => false,
        };
        (disk.borrow_mut().answer(job, !fails), fails)
    }

    fn answer(&mut self, job: Job, is_ok: bool) -> Done {
        match job {
            Job::Add { key, .. } if !is_ok => Done::Added { key, file: None },
            Job::Add { key, id, message } => {
                self.names += 1;
                let file = File {
                    name: format!("{:09}", self.names).into(),
                    bytes: file_bytes(&id, &message),
                };
                self.files.insert(file.name.clone(), (id, message, State::Written));
                Done::Added { key, file: Some(file) }
            }
            Job::Sync(files) => {
                Done::Synced(Vec::from_iter(files.into_iter().map(|(key, file)| {
                    let state = if is_ok { State::Synced } else { State::Damaged };
                    (key, self.files.get_mut(&file.name).map(|it| it.2 = state).is_some() && is_ok)
                })))
            }
            Job::Read { key, file } => {
                let outcome = match self.files.get(&file.name) {
                    _ if !is_ok => Err(ReadError::Failed("the disk is dead".into())),
                    Some((id, message, State::Written | State::Synced)) => {
                        Ok((id.clone(), message.clone()))
                    }
                    _ => Err(ReadError::Damaged("it fails its checksum".into())),
                };
                Done::Read { key, outcome }
            }
            Job::Remove(file) | Job::MarkDamaged(file) => {
                Done::Removed { is_gone: is_ok && self.files.remove(&file.name).is_some(), file }
            }
            Job::NoteInSpool(series) => {
                self.notes.extend(is_ok.then(|| series.clone()));
                Done::NotedInSpool { series, is_kept: is_ok }
            }
            Job::ForgetInSpool(series) if is_ok => {
                self.notes.remove(&series);
                Done::Tidied
            }
            Job::SetLastEnded(series) if is_ok => {
                self.last_ended = series;
                Done::Tidied
            }
            Job::ForgetInSpool(_) | Job::SetLastEnded(_) => Done::Tidied,
            Job::Probe => Done::Probed,
            Job::Write(_) | Job::Seat(_) | Job::NoteInCluster { .. } => {
                unreachable!("it is the cluster's")
            }
        }
    }
}
