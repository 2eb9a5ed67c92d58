//! Sending what receivers of other runs have left in the spool's root, as after a change of `--run`.
//!
//! The files stay where they are, so their own receiver can take them at any time. Each is stored in
//! its own run or not at all, and goes only once it is acknowledged, and only if that receiver has not come.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use chunkcast_client::{Bytes, ChunkId, Error, Run, RunHold};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::cluster::is_closed;
use crate::cores::FAILED_POLL;
use crate::disk::Lane;
use crate::driver::{Driver, pause};
use crate::folder::{DRAFT, NOTE, first_line, has_extension, remove_file, while_unclaimed};
use crate::names::{id_in, last_part, parent};
use crate::spool::{Spool, read_message};
use crate::storing::Keeper;
use crate::{POLL_EVERY, lock, unix_seconds};

/// Each holds one message in memory.
const SENDERS: usize = 8;

/// The files of other runs, which the spools' bounds bound.
#[derive(Default)]
pub struct Foreign {
    waiting: BTreeSet<PathBuf>,
    /// Messages that this receiver can never send.
    refused: BTreeSet<PathBuf>,
    /// Files that need nothing more of this receiver.
    finished: BTreeSet<PathBuf>,
    series: BTreeMap<String, Series>,
    /// How many of `waiting` the last pass has put off, as for a quota.
    put_off: usize,
}

#[derive(Default)]
struct Series {
    /// The name under which it is stored, and what keeps that from being sealed meanwhile.
    seat: Option<(String, Option<RunHold>)>,
    /// A message of it has left the spool.
    has_moved: bool,
    /// Its other messages wait for the next pass.
    is_put_off: bool,
    is_refused: bool,
    has_warned: bool,
}

enum Outcome {
    Stored,
    /// The file is gone or taken, which leaves it to its own receiver.
    Gone,
    /// A draft that was never finished is no message.
    Torn,
    PutOff(String),
    Refused(String),
}

impl Foreign {
    /// Takes all that other runs have left by now, and returns how many of those it can never send.
    pub fn follow(&mut self, paths: Vec<PathBuf>) -> u64 {
        let paths = BTreeSet::from_iter(paths);
        // Their own receiver has taken the others.
        self.refused.retain(|it| paths.contains(it));
        self.finished.retain(|it| paths.contains(it));
        let is_new = |it: &PathBuf| !self.refused.contains(it) && !self.finished.contains(it);
        self.waiting.extend(paths.into_iter().filter(is_new));
        self.refused.len() as u64
    }

    /// What is put off may wait for good, so it keeps no receiver from ending.
    pub fn is_sending(&self) -> bool {
        self.waiting.len() > self.put_off
    }

    /// How many messages are only in the spool.
    pub fn messages(&self) -> u64 {
        (self.waiting.iter().filter(|it| !has_extension(it, NOTE)).count() + self.refused.len())
            as u64
    }
}

impl Driver {
    pub fn follow_foreign(&self, paths: Vec<PathBuf>) {
        let refused = lock(&self.foreign).follow(paths);
        self.cores().counts().foreign = refused;
    }

    pub async fn keep_sending_foreign(self: Arc<Self>) {
        loop {
            let paths = Vec::from_iter(lock(&self.foreign).waiting.iter().cloned());
            if paths.is_empty() || self.disk.spool.get().is_none() {
                sleep(POLL_EVERY).await;
                continue;
            }
            let (notes, messages): (Vec<_>, Vec<_>) =
                paths.iter().cloned().partition(|it| has_extension(it, NOTE));
            let messages = Arc::new(Mutex::new(messages.into_iter()));
            let send_some = || {
                let (driver, messages) = (self.clone(), messages.clone());
                async move {
                    for path in std::iter::from_fn(|| lock(&messages).next()) {
                        driver.send_foreign(path).await;
                    }
                }
            };
            JoinSet::from_iter(std::iter::repeat_with(send_some).take(SENDERS)).join_all().await;
            for note in notes {
                self.follow_note(note).await;
            }
            let is_put_off = {
                let Foreign { series, waiting, put_off, .. } = &mut *lock(&self.foreign);
                *put_off = paths.iter().filter(|it| waiting.contains(*it)).count();
                series.retain(|_, it| std::mem::take(&mut it.is_put_off));
                !series.is_empty()
            };
            if is_put_off {
                sleep(FAILED_POLL).await;
            }
        }
    }

    async fn follow_note(self: &Arc<Self>, note: PathBuf) {
        let series = self.on_file(&note, unclaimed_line).await.ok();
        let state = |it: &Series| (it.is_put_off, it.has_moved && !it.is_refused);
        match series.as_ref().map(|it| (it, lock(&self.foreign).series.get(it).map(state))) {
            Some((_, Some((true, _)))) => return,
            // Its own receiver may never come, so a gap is reported here. Its note stays.
            Some((series, Some((_, true)))) => self.change(|it, now| it.watch_foreign(now, series)),
            Some((series, _)) => {
                let run = parent(series);
                tracing::warn!("{series} awaits its verdict from a receiver with --run {run}");
            }
            None => {}
        }
        let mut foreign = lock(&self.foreign);
        foreign.waiting.remove(&note);
        foreign.finished.extend(series.map(|_| note));
    }

    async fn send_foreign(&self, path: PathBuf) {
        let line = self.on_file(&path, unclaimed_line).await;
        let name = line.as_deref().map_or("", parent);
        let (is_put_off, is_refused) = (lock(&self.foreign).series.get(name))
            .map_or((false, false), |it| (it.is_put_off, it.is_refused));
        let outcome = match &line {
            Err(error) if is_gone(error) => Outcome::Gone,
            Ok(_) if is_put_off => return,
            Ok(_) if is_refused => Outcome::Refused(String::new()),
            _ => self.store_foreign(&path).await,
        };
        let mut foreign = lock(&self.foreign);
        let series = foreign.series.entry(name.into()).or_default();
        if let Outcome::PutOff(why) | Outcome::Refused(why) = &outcome
            && !std::mem::replace(&mut series.has_warned, true)
        {
            let folder = path.parent().unwrap_or(&path).display();
            tracing::error!("messages of another run stay in {folder} for now: {name}: {why}");
        }
        match outcome {
            Outcome::PutOff(_) => return series.is_put_off = true,
            Outcome::Stored => series.has_moved = true,
            Outcome::Gone => {}
            Outcome::Torn => drop(foreign.finished.insert(path.clone())),
            Outcome::Refused(_) => drop(foreign.refused.insert(path.clone())),
        }
        foreign.waiting.remove(&path);
        let refused = foreign.refused.len() as u64;
        drop(foreign);
        self.cores().counts().foreign = refused;
    }

    async fn store_foreign(&self, path: &Path) -> Outcome {
        let (id, message) = match self.on_file(path, read_message).await {
            Ok(read) => read,
            Err(error) if is_gone(&error) => return Outcome::Gone,
            Err(_) if has_extension(path, DRAFT) => return Outcome::Torn,
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                return Outcome::Refused(error.to_string());
            }
            Err(error) => return Outcome::PutOff(error.to_string()),
        };
        for failures in 0.. {
            match self.put_foreign(&id, &message).await {
                Ok(()) => break,
                Err(error) if error.is_transient() && !is_closed(&error) => pause(failures).await,
                Err(error @ (Error::OverQuota | Error::KeyLapsed)) => {
                    return Outcome::PutOff(error.to_string());
                }
                Err(error) => {
                    let name = parent(id.as_str()).into();
                    lock(&self.foreign).series.entry(name).or_default().is_refused = true;
                    return Outcome::Refused(error.to_string());
                }
            }
        }
        match self.on_file(path, |it| while_unclaimed(it, remove_file)).await {
            Ok(()) => Outcome::Stored,
            Err(error) if is_gone(&error) => Outcome::Gone,
            // It is in the cluster, and is only sent again by the next receiver.
            Err(_) => {
                lock(&self.foreign).finished.insert(path.into());
                Outcome::Stored
            }
        }
    }

    /// If the series takes no more, the message goes under `late-` in the series' own run.
    async fn put_foreign(&self, id: &ChunkId, message: &Bytes) -> Result<(), Error> {
        let name = parent(id.as_str());
        let seat_of = |it: &Series| it.seat.as_ref().map(|it| it.0.clone());
        let known = lock(&self.foreign).series.get(name).and_then(seat_of);
        let seat = if let Some(seat) = known { seat } else { self.seat(name).await? };
        let hold = || (seat.clone(), Run::new(&seat).ok().map(|it| self.client().hold(it)));
        lock(&self.foreign).series.entry(name.into()).or_default().seat.get_or_insert_with(hold);
        let keeper = Keeper::new(self.keeper.cluster.clone(), Run::new(parent(name))?);
        let id = id_in(&seat, last_part(id.as_str()));
        let written = keeper.store(&id, message, unix_seconds()).await;
        self.cores().counts().conflicts += u64::from(written.is_conflict);
        if let Some(late) = written.late {
            tracing::warn!("{id} came after its series was closed, and is kept as {late}");
        }
        written.error.map_or(Ok(()), Err)
    }

    async fn on_file<T: Send + 'static>(
        &self,
        path: &Path,
        work: fn(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let path = path.to_owned();
        self.disk.run(Lane::Read, move |_: &Spool| work(&path)).await
    }
}

fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::WouldBlock)
}

fn unclaimed_line(path: &Path) -> io::Result<String> {
    while_unclaimed(path, |it| std::fs::metadata(it))?;
    first_line(path).ok_or_else(|| ErrorKind::InvalidData.into())
}
