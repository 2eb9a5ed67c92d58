//! The ID under which each message is stored.
//!
//! A Stream V2 message names itself. Stream V1 has only a series number, which starts again when the
//! detector does. A detector that restarts ends its connections, so a number means one series only
//! within one connection. A name outlasts its connection only by way of a [`crate::witness`].
//!
//! A lone receiver makes up an ID for each series. One that shares its detector puts its connection's
//! token in the name, for which [`crate::seating`] later finds the name that all of them use.

use std::collections::{BTreeMap, VecDeque};
use std::mem::replace;

use chunkcast_client::{ChunkId, Run};
use chunkcast_wire::plant::{Flaw, planted};
use serde::{Deserialize, Serialize};

use super::lines::Line;
use crate::header::{Header, Kind};
use crate::names::{has_made_up_id, id_in, number_of, parent, unseated, with_use};

/// How many series are remembered after their `end`, in case a message of theirs strays in.
const MAX_ENDED_SERIES: usize = 16;
/// Only strays leave a series open beside the one that is under way.
const MAX_OPEN_SERIES: usize = 16;
/// Of how many numbers the uses are counted. The highest are forgotten, since a detector counts from 1 again.
const MAX_COUNTED_NUMBERS: usize = 1 << 16;
/// No image of one series comes this far behind a later one.
const MAX_DISORDER: u64 = 32;

/// A lone receiver's Stream V1 series that is under way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    pub series: String,
    /// The image that follows the last that came.
    pub next_image: u64,
}

/// What is known of one connection.
#[derive(Default)]
struct Connection {
    token: String,
    /// The Stream V1 series of this connection that may get more images, by their numbers.
    open: BTreeMap<u64, String>,
    /// How many shared series this connection has had under each number.
    uses: BTreeMap<u64, u64>,
    /// The number of the message that came last.
    last_number: u64,
    /// For each open series, the highest index that has come.
    highest_images: BTreeMap<u64, u64>,
    /// What a witness has vouched for, until the first message comes.
    offer: Option<Handover>,
    under_way: Option<Handover>,
}

pub struct Naming {
    run: Run,
    is_shared: bool,
    /// The connection that the calls are about, and its number.
    on: Connection,
    line: Line,
    others: BTreeMap<Line, Connection>,
    /// A Stream V1 message has come, and no other receiver shares the detector.
    pub needs_one_line: bool,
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
    /// The message is the first that this receiver adds to an earlier receiver's series.
    pub is_handed_over: bool,
}

impl Naming {
    pub fn new(run: Run, is_shared: bool) -> Naming {
        let (on, line, others, needs_one_line, ended, has_heard, closed) = Default::default();
        Naming { run, is_shared, on, line, others, needs_one_line, ended, has_heard, closed }
    }

    pub fn turn_to(&mut self, line: Line) {
        if line != self.line {
            let on = self.others.remove(&line).unwrap_or_default();
            let (line, on) = (replace(&mut self.line, line), replace(&mut self.on, on));
            if planted(Flaw::SeriesOutlastsItsConnection) {
                self.on.open = on.open.clone();
            }
            if !on.token.is_empty() {
                self.others.insert(line, on);
            }
        }
    }

    pub fn connect(&mut self, token: String, handover: Option<Handover>) {
        let is_own =
            |it: &Handover| parent(&it.series) == self.run.stem() && has_made_up_id(&it.series);
        self.on.offer = handover.filter(|it| !self.is_shared && is_own(it));
        self.on.token = token;
    }

    pub fn handover(&self) -> Option<&Handover> {
        let is_open = |it: &&Handover| self.on.open.values().any(|series| *series == it.series);
        self.on.offer.as_ref().or(self.on.under_way.as_ref().filter(is_open))
    }

    pub fn disconnect(&mut self) {
        self.on.offer = None;
        self.on.token.clear();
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
        let is_handed_over = self.take_offer(&stated, header);
        let series = if header.is_unique { stated } else { self.v1(&stated, &header.kind, new_id) };
        if is_start {
            self.ended.retain(|it| *it != series);
        }
        let is_stray = self.ended.contains(&series);
        if header.kind == Kind::End {
            self.on.open.retain(|_, it| *it != series);
            self.end(series.clone());
        }
        if !header.is_unique && !self.is_shared && !is_stray {
            let next_image = match header.kind {
                Kind::Image { index } => index.saturating_add(1),
                _ => 0,
            };
            self.on.under_way = Some(Handover { series: series.clone(), next_image });
        }
        Named { id: id_in(&series, &header.name()), series, is_stray, is_handed_over }
    }

    /// Any other message shows that some went elsewhere, and a header may have been among them.
    fn take_offer(&mut self, stated: &str, header: &Header) -> bool {
        let follows = |it: &Handover| {
            let is_next = [Kind::Image { index: it.next_image }, Kind::End].contains(&header.kind);
            is_next && !header.is_unique && number_of(&it.series) == number_of(stated)
        };
        let Some(Handover { series, .. }) = self.on.offer.take().filter(follows) else {
            return false;
        };
        self.ended.retain(|it| *it != series);
        // The series has had its verdict, which an `end` does not change.
        if header.kind == Kind::End {
            self.end(series);
            return false;
        }
        self.on.open.insert(number_of(stated).expect("a header has a number"), series);
        true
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
        self.needs_one_line = !self.is_shared;
        self.close_if_begun_again(number, kind);
        if let Some(series) = self.on.open.get(&number) {
            return series.clone();
        }
        let series = if self.is_shared {
            // A number that comes again after its series was closed is another series', since a
            // detector may count from 1 again and keep its connections. An `end` mixes nothing.
            let uses = self.on.uses.entry(number).or_default();
            *uses += u64::from(*uses == 0 || *kind != Kind::End);
            let series = unseated(stated, &with_use(&self.on.token, *uses));
            if self.on.uses.len() > MAX_COUNTED_NUMBERS {
                self.on.uses.pop_last();
            }
            series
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
        let is_full = self.on.open.len() >= MAX_OPEN_SERIES;
        self.close(|other| other < number || is_full);
        self.on.open.insert(number, series.clone());
        series
    }

    /// A receiver may get neither the `end` of a series nor the next header.
    /// Images that go backwards are then the only sign of another series with the same number.
    fn close_if_begun_again(&mut self, number: u64, kind: &Kind) {
        let was_interrupted = replace(&mut self.on.last_number, number) != number;
        self.on.highest_images.retain(|it, _| self.on.open.contains_key(it));
        let Kind::Image { index } = *kind else { return };
        let Some(highest) = self.on.highest_images.insert(number, index) else { return };
        let least_fall = if was_interrupted { 0 } else { MAX_DISORDER };
        if highest.checked_sub(index).is_some_and(|fall| fall >= least_fall) {
            self.close(|it| it == number);
        } else {
            self.on.highest_images.insert(number, highest.max(index));
        }
    }

    fn close(&mut self, is_over: impl Fn(u64) -> bool) {
        for number in Vec::from_iter(self.on.open.keys().copied().filter(|&it| is_over(it))) {
            let series = self.on.open.remove(&number).expect("it was just listed");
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn images_that_go_backwards_begin_another_series() {
        for is_shared in [false, true] {
            let mut naming = Naming::new("run".parse().unwrap(), is_shared);
            naming.connect("token".into(), None);
            let [first, second] = [MAX_DISORDER, 0].map(|index| {
                let kind = Kind::Image { index };
                let header = Header { series: "1-v1".into(), is_unique: false, kind };
                naming.name(&header, || format!("{index:016}")).series
            });
            assert_ne!(first, second);
        }
    }
}
