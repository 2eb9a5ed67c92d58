//! A receiver's connections to its detector, and when it opens another.
//!
//! There is usually one. No reset comes if a firewall has forgotten it or the detector has a new
//! address, but the detector may as well have messages queued behind a cut. So a connection that has
//! gone silent stays, and is read, while a second one is opened beside it.

use std::collections::BTreeMap;

use super::link::Reach;

/// A cut that has ended must not pass for a dead connection, so the detector's host must answer so
/// many knocks in a row while every connection stays silent.
const KNOCKS: u32 = 5;
const MAX_CONNECTIONS: usize = 32;

/// Stands for one connection within one receiver. A later one has a greater number.
pub type Line = u64;

#[derive(Default)]
pub struct Lines {
    all: BTreeMap<Line, Reach>,
    last: Line,
    answered_knocks: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Connect,
    /// Ask whether the detector's host answers, with no connection that could be dealt a message.
    Knock,
    Wait,
}

impl Lines {
    pub fn next_step(&mut self) -> Step {
        if self.all.len() >= MAX_CONNECTIONS || self.all.values().any(|it| *it != Reach::Lost) {
            self.answered_knocks = 0;
            Step::Wait
        } else if self.all.is_empty() || self.answered_knocks >= KNOCKS {
            self.answered_knocks = 0;
            Step::Connect
        } else {
            Step::Knock
        }
    }

    pub fn knocked(&mut self, is_answered: bool) {
        self.answered_knocks = if is_answered { self.answered_knocks + 1 } else { 0 };
    }

    pub fn add(&mut self) -> Line {
        self.last += 1;
        self.all.insert(self.last, Reach::Answers);
        self.last
    }

    pub fn set(&mut self, line: Line, reach: Reach) {
        self.all.insert(line, reach);
    }

    pub fn remove(&mut self, line: Line) {
        self.all.remove(&line);
    }

    /// Whether an older connection answers after all. Two would cut each series of a lone Stream V1
    /// receiver in two, so this one is then to leave in a pause.
    pub fn is_spare(&self, line: Line) -> bool {
        self.all.range(..line).any(|(_, reach)| *reach == Reach::Answers)
    }

    /// Whether it is silent, and a later one answers.
    pub fn is_replaced(&self, line: Line) -> bool {
        self.all.get(&line) == Some(&Reach::Lost)
            && self.all.range(line..).any(|(_, reach)| *reach == Reach::Answers)
    }
}
