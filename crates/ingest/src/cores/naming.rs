//! The ID under which each message is stored.
//!
//! A Stream V2 message names itself. Stream V1 has only a series number, which starts again when the
//! detector does. A detector that restarts ends its connections, so a number means one series only
//! within one connection, and a name never outlasts the connection on which it was given.
//!
//! A lone receiver makes up an ID for each series. One that shares its detector puts its connection's
//! token in the name, for which [`crate::seating`] later finds the name that all of them use.

use std::collections::{BTreeMap, VecDeque};

use chunkcast_client::{ChunkId, Run};
use chunkcast_wire::plant::{Flaw, planted};

use crate::header::{Header, Kind};
use crate::names::{id_in, number_of, unseated};

/// How many series are remembered after their `end`, in case a message of theirs strays in.
const MAX_ENDED_SERIES: usize = 16;
/// Only strays leave a series open beside the one that is under way.
const MAX_OPEN_SERIES: usize = 16;

pub struct Naming {
    run: Run,
    is_shared: bool,
    token: String,
    /// The Stream V1 series of this connection that may get more images, by their numbers.
    open: BTreeMap<u64, String>,
    /// The latest is last.
    ended: VecDeque<String>,
    has_heard: bool,
    /// The series that have been closed since the last [`Naming::take_closed`].
    closed: Vec<String>,
}

pub struct Named {
    pub id: ChunkId,
    pub series: String,
    /// The series had ended before this message came.
    pub is_stray: bool,
}

impl Naming {
    pub fn new(run: Run, is_shared: bool) -> Naming {
        let (token, open, ended, closed) = Default::default();
        Naming { run, is_shared, token, open, ended, has_heard: false, closed }
    }

    pub fn connect(&mut self, token: String) {
        self.token = token;
    }

    pub fn disconnect(&mut self) {
        if !planted(Flaw::SeriesOutlastsItsConnection) {
            self.close(|_| true);
        }
    }

    pub fn name(&mut self, header: &Header, new_id: impl FnOnce() -> String) -> Named {
        self.has_heard = true;
        let stated = format!("{}{}", self.run.prefix(), header.series);
        let is_start = matches!(header.kind, Kind::Start { .. });
        if is_start {
            self.close(|_| true);
        }
        let series = if header.is_unique { stated } else { self.v1(&stated, &header.kind, new_id) };
        if is_start {
            self.ended.retain(|it| *it != series);
        }
        let is_stray = self.ended.contains(&series);
        if header.kind == Kind::End {
            self.open.retain(|_, it| *it != series);
            self.end(series.clone());
        }
        Named { id: id_in(&series, &header.name()), series, is_stray }
    }

    /// The series that are over although their `end` has not come.
    pub fn take_closed(&mut self) -> Vec<String> {
        std::mem::take(&mut self.closed)
    }

    pub fn last_ended(&self) -> Option<&String> {
        self.ended.back()
    }

    /// An `end` of this series, which an earlier receiver had, may still come.
    pub fn inherit_ended(&mut self, series: String) {
        if !self.has_heard && series.starts_with(self.run.prefix()) {
            self.end(series);
        }
    }

    fn v1(&mut self, stated: &str, kind: &Kind, new_id: impl FnOnce() -> String) -> String {
        let number = number_of(stated).expect("a header has a number");
        if let Some(series) = self.open.get(&number) {
            return series.clone();
        }
        let series = if self.is_shared {
            unseated(stated, &self.token)
        } else {
            // Every `end` of one number has the same bytes, so it mixes nothing.
            let prefix = format!("{stated}-");
            let ended = self.ended.iter().rfind(|it| it.starts_with(&prefix));
            if let Some(series) = ended.filter(|_| *kind == Kind::End) {
                return series.clone();
            }
            let series = prefix + &new_id();
            if matches!(kind, Kind::Image { .. }) {
                tracing::warn!(
                    "the header of {series} did not come over this connection, so its images are \
                     stored apart; see `chunkcast ingest join`, and start receivers that share a \
                     Stream V1 detector with --shared"
                );
            }
            series
        };
        // A stray of an earlier series leaves the one that is under way alone.
        let is_full = self.open.len() >= MAX_OPEN_SERIES;
        self.close(|other| other < number || is_full);
        self.open.insert(number, series.clone());
        series
    }

    fn close(&mut self, is_over: impl Fn(u64) -> bool) {
        for number in Vec::from_iter(self.open.keys().copied().filter(|&it| is_over(it))) {
            let series = self.open.remove(&number).expect("it was just listed");
            self.end(series.clone());
            self.closed.push(series);
        }
    }

    fn end(&mut self, series: String) {
        if !self.ended.contains(&series) {
            if self.ended.len() >= MAX_ENDED_SERIES {
                self.ended.pop_front();
            }
            self.ended.push_back(series);
        }
    }
}
