//! The one rule for a slow leader: it gives way if a majority of its followers would each commit far sooner.
//!
//! A follower keeps sending the leader *laps*. A lap goes the way of a commit: out on the stream for commands,
//! through the other voter's thread, and back on its stream for entries. So a slow link, lost packets, a port that
//! drops large ones, stalls and slow cores all delay it, and nobody needs to know which it was.
//!
//! When a lap is late, a *race* begins, in which the other followers get laps too. Each path is scored by the mean
//! age of its newest lap that has come back. All are scored over the same time, and the follower's own stalls age
//! them alike, so what slows every voter blames none.
//!
//! Of equally slow links only the leader's has a queue, as it carries the log. So a follower also times some
//! padding on each path, and charges itself for what it would have to carry as the leader.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::{ServerId, Time};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The least time between laps: to the leader, a little under a heartbeat; and on each path of a race.
const LAP_GAP: Duration = ms(40);
const RACING_LAP_GAP: Duration = ms(10);
/// A lap that takes this long is late.
const LATE: Duration = ms(50);
/// A leader with a lower score is not worth an election. One stall of 200 ms in each second scores this.
const LEAST_SCORE: Duration = ms(20);
/// Another leader must be this many times as quick. Voters that are equally starved differ by up to 5.2 (arithmetic).
const QUICKER: f64 = 6.0;
/// A leader is blamed only if it is late so long after the race began, so never for one short stall.
const SHORTEST_RACE: Duration = ms(300);
/// Lost packets stall one stream after another. So once another follower has blamed it, this is enough.
const SHORTEST_SECONDING: Duration = ms(100);
/// The former doubles, at most so often, with each leader that was blamed within [`STEADY`] of the last.
/// Leading may itself be what makes them slow.
const MAX_DOUBLINGS: u32 = 5;
const STEADY: Duration = ms(30_000);
/// A race ends when the leader has not been late for this long. Scores fade, and blame lapses, in the same time.
const MEMORY: Duration = ms(1000);
/// A follower repeats its blame this often.
const BLAME_GAP: Duration = ms(100);
/// More than any packet holds.
const PADDING_BYTES: usize = 32 << 10;
/// A leader needs room for this much at once, even if nothing gets through the present one.
const LEAST_LOAD_BYTES: f64 = 65_536.0;
/// In a long race, padding takes at most one part in so many of a path's time.
const PADDING_PARTS: u32 = 32;

/// One follower's view of one term's leader.
#[derive(Default)]
pub(crate) struct Races {
    term: u64,
    leader: Option<ServerId>,
    /// The leader's, and in a race those of the other voters.
    paths: BTreeMap<ServerId, Path>,
    race: Option<Race>,
    /// When each other follower last said that it blames the leader.
    seconded_at: BTreeMap<ServerId, Time>,
    /// When this follower last blamed any leader, and how many it has blamed in close succession.
    blamed: (Time, u32),
}

struct Race {
    began_at: Time,
    late_at: Time,
    blamed_at: Option<Time>,
    tell_at: Time,
    scored_at: Time,
    /// The time that has been scored, and the bytes that came from the leader in it. Both fade.
    seconds: f64,
    bytes: f64,
}

#[derive(Default)]
struct Path {
    /// When the newest lap left, the newest that is back, and the first after that one.
    sent_at: Time,
    answered: Time,
    awaited: Option<Time>,
    /// The seconds by which `answered` is older than a gap between laps, summed over [`Race::seconds`].
    score: f64,
    /// When a padded lap left that is not back yet, how many have been timed, and when the next may leave.
    padded_at: Option<Time>,
    paddings: u32,
    pad_at: Time,
    /// The least that one took.
    pace: Option<Duration>,
}

impl Path {
    /// Laps grow rarer while they are not answered, so they add little to a queue.
    fn next_lap_at(&self, least_gap: Duration) -> Time {
        let waited = self.awaited.map_or(Duration::ZERO, |since| self.sent_at - since);
        self.sent_at + least_gap.max((waited / 2).min(MEMORY))
    }

    fn late_at(&self) -> Time {
        self.awaited.map_or(Time::NEVER, |since| since + LATE)
    }
}

impl Races {
    /// Call before anything else, with the leader if that is another voter.
    pub fn follow(&mut self, term: u64, leader: Option<ServerId>) {
        // A follower that stands forgets its leader for a moment.
        if term != self.term || leader.is_some_and(|it| Some(it) != self.leader) {
            let was_blamed = self.race.as_ref().is_some_and(|it| it.blamed_at.is_some());
            let blamed = (self.blamed.0, self.blamed.1 + u32::from(was_blamed));
            *self = Races { term, leader, blamed, ..Races::default() };
        }
    }

    pub fn on_bytes(&mut self, from: ServerId, bytes: usize) {
        if let Some(race) = self.race.as_mut().filter(|_| self.leader == Some(from)) {
            race.bytes += bytes as f64;
        }
    }

    pub fn on_lap_back(&mut self, now: Time, from: ServerId, sent_at: Time) {
        self.score(now);
        let Some(path) = self.paths.get_mut(&from) else { return };
        if sent_at <= path.answered || sent_at > path.sent_at {
            return;
        }
        path.answered = sent_at;
        path.awaited = (sent_at < path.sent_at).then(|| path.sent_at.min(sent_at + LAP_GAP));
        if let Some(padded_at) = path.padded_at.take_if(|at| *at <= sent_at) {
            let took = now - padded_at;
            // If a later lap is back first, the padding was lost with its stream.
            path.pace = (padded_at == sent_at).then(|| path.pace.unwrap_or(took).min(took));
            // The first tries follow sooner, since a stall may have spoilt them.
            let parts = PADDING_PARTS.min(1 << (2 * path.paddings.min(3)));
            path.pad_at = now + (took * parts).clamp(BLAME_GAP, STEADY / 4);
            path.paddings += 1;
        }
    }

    pub fn on_seconded(&mut self, now: Time, by: ServerId) {
        self.seconded_at.insert(by, now);
    }

    pub fn is_seconded_by(&self, now: Time, server: ServerId) -> bool {
        self.seconded_at.get(&server).is_some_and(|&at| now - at < 4 * BLAME_GAP)
    }

    pub fn blames_leader(&self, now: Time) -> bool {
        self.race.as_ref().and_then(|it| it.blamed_at).is_some_and(|at| now - at < MEMORY)
    }

    /// Whether to tell the other voters of that now.
    pub fn take_telling(&mut self, now: Time) -> bool {
        let blames = self.blames_leader(now);
        let race = self.race.as_mut().filter(|race| blames && now >= race.tell_at);
        race.map(|race| race.tell_at = now + BLAME_GAP).is_some()
    }

    /// `voters` are the others, the leader among them. Calls `send` with the bytes of padding for each lap
    /// that is due. Returns when to call again, which outside a race is left to the leader's next heartbeat.
    pub fn poll(
        &mut self,
        now: Time,
        voters: &[ServerId],
        mut send: impl FnMut(ServerId, usize),
    ) -> Time {
        let Some(leader) = self.leader else { return Time::NEVER };
        self.score(now);
        let late_at = self.paths.entry(leader).or_default().late_at();
        if now >= late_at {
            self.on_late(now, voters);
        } else if self.race.take_if(|race| now - race.late_at >= MEMORY).is_some() {
            self.paths.retain(|&server, _| server == leader);
        }
        self.judge(now, leader, voters);
        let (is_racing, mut wake) = (self.race.is_some(), Time::NEVER);
        let mut has_padded = false;
        let gap = if is_racing { RACING_LAP_GAP } else { LAP_GAP };
        for (&server, path) in &mut self.paths {
            if now >= path.next_lap_at(gap) {
                let is_due = server != leader && path.padded_at.is_none() && now >= path.pad_at;
                // Two at once would share this voter's link, and each seem slower.
                let pads = is_due && !std::mem::replace(&mut has_padded, true);
                path.padded_at = path.padded_at.or(pads.then_some(now));
                (path.sent_at, path.awaited) = (now, path.awaited.or(Some(now)));
                send(server, if pads { PADDING_BYTES } else { 0 });
            }
            wake = wake.min(if is_racing { path.next_lap_at(gap) } else { path.late_at() });
        }
        wake
    }

    fn on_late(&mut self, now: Time, voters: &[ServerId]) {
        if self.race.is_none() {
            let (began_at, late_at, scored_at, tell_at) = (now, now, now, now);
            let (blamed_at, seconds, bytes) = (None, 0.0, 0.0);
            self.race =
                Some(Race { began_at, late_at, blamed_at, tell_at, scored_at, seconds, bytes });
            voters.iter().for_each(|&server| self.paths.entry(server).or_default().score = 0.0);
        }
        self.race.iter_mut().for_each(|race| race.late_at = now);
    }

    fn judge(&mut self, now: Time, leader: ServerId, voters: &[ServerId]) {
        let is_seconded = voters.iter().any(|&it| self.is_seconded_by(now, it));
        let Some(race) = &mut self.race else { return };
        if now - self.blamed.0 >= STEADY {
            self.blamed.1 = 0;
        }
        let (lasted, shortest) =
            (now - race.began_at, SHORTEST_RACE * (1 << self.blamed.1.min(MAX_DOUBLINGS)));
        // Followers that only second each other would keep a blame alive for as long as their races last.
        let seconds = is_seconded && lasted >= SHORTEST_SECONDING && race.blamed_at.is_none();
        if !seconds && (lasted < shortest || race.late_at < now) {
            return;
        }
        let leaders = self.paths[&leader].score / race.seconds;
        let load = race.bytes / race.seconds * leaders * voters.len() as f64;
        let paddings = load.max(LEAST_LOAD_BYTES) / PADDING_BYTES as f64;
        let own = |it: &Path| Some(it.score / race.seconds + paddings * it.pace?.as_secs_f64());
        let quicker = self.paths.values().filter_map(own).filter(|own| own * QUICKER <= leaders);
        // With this follower, they are a majority.
        if leaders >= LEAST_SCORE.as_secs_f64() && quicker.count() >= voters.len().div_ceil(2) {
            (race.blamed_at, self.blamed.0) = (Some(now), now);
        }
    }

    fn score(&mut self, now: Time) {
        let Some(race) = self.race.as_mut().filter(|race| now > race.scored_at) else { return };
        let seconds = (now - std::mem::replace(&mut race.scored_at, now)).as_secs_f64();
        let kept = (-seconds / MEMORY.as_secs_f64()).exp();
        (race.seconds, race.bytes) = (race.seconds * kept + seconds, race.bytes * kept);
        for path in self.paths.values_mut() {
            let age = (now - path.answered.max(race.began_at)).as_secs_f64();
            let excess = (age - RACING_LAP_GAP.as_secs_f64()).max(0.0);
            let span = seconds.min(excess);
            path.score = path.score * kept + (excess - span / 2.0) * span;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a follower first blames the leader, server 0, within 5 s. A lap that leaves in some millisecond,
    /// with so much padding, takes what `takes` says, and each path keeps its laps in order.
    fn blamed_after_ms(takes: impl Fn(u16, u64, usize) -> u64) -> Option<u64> {
        let (mut races, voters) = (Races::default(), [0, 1, 2, 3].map(ServerId));
        let mut laps: Vec<(u64, ServerId, Time)> = Vec::new();
        races.follow(1, Some(voters[0]));
        (0..5000).find(|&millis| {
            let now = Time::ZERO + ms(1000 + millis);
            for (_, from, sent_at) in laps.extract_if(.., |lap| lap.0 <= millis) {
                races.on_lap_back(now, from, sent_at);
            }
            races.poll(now, &voters, |to, padding| {
                let ahead = laps.iter().filter(|lap| lap.1 == to).map(|lap| lap.0).max();
                laps.push((
                    (millis + takes(to.0, millis, padding)).max(ahead.unwrap_or(0)),
                    to,
                    now,
                ));
            });
            races.blames_leader(now)
        })
    }

    #[test]
    fn a_leader_that_is_steadily_late_or_late_in_fits_is_blamed_within_half_a_second() {
        let steadily = blamed_after_ms(|to, _, _| if to == 0 { 120 } else { 1 });
        let in_fits = blamed_after_ms(|to, at, _| if to == 0 { 220 - at % 220 } else { 1 });
        assert!(steadily.unwrap() < 500 && in_fits.unwrap() < 500, "{steadily:?}, {in_fits:?}");
    }

    #[test]
    fn one_stall_blames_no_leader() {
        let stall = |to, at: u64, _| if to == 0 { 300u64.saturating_sub(at).max(1) } else { 1 };
        assert_eq!(blamed_after_ms(stall), None);
    }

    #[test]
    fn a_follower_that_would_do_no_better_blames_no_leader() {
        let leader_or = |to, others| if to == 0 { 300 } else { others };
        assert_eq!(blamed_after_ms(|to, _, _| leader_or(to, 100)), None, "all are slow");
        let narrow = |to, _, padding| leader_or(to, 1 + padding as u64 / 1000);
        assert_eq!(blamed_after_ms(narrow), None, "its idle links could not carry the log");
        let alone = |to, _, _| leader_or(to, if to == 1 { 1 } else { 300 });
        assert_eq!(blamed_after_ms(alone), None, "it has no quick majority");
    }
}
