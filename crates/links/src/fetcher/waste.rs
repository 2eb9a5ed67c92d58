//! Keeping the reader's link free of replies that it has no use for.
//!
//! A reply is waste if its fetch has ended, or if another holder's will be whole sooner. Only closing
//! its stream stops it, which is worth a handshake if it has long to go.

use std::time::Duration;

use chunkcast_wire::timeouts::{HOLDER_SLOW, HOLDER_STUCK, READ_WINDOW_DELAY, REPLY_PACE};
use chunkcast_wire::{NetOut, Time};

use super::Fetcher;
use super::line::{Line, lines_to};

/// How a fetch has got on since a holder was last cut short. The pace from before says little, as the
/// replies shared the link then.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    at: Time,
    missing_bytes: u64,
    /// It was too slow for the deadline in the span that ended then.
    was_late: bool,
}

/// What the line must bring until the reply for `token` is whole, if it owes one.
fn bytes_until(line: &Line, token: u64) -> Option<u64> {
    let place = line.requests.values().position(|it| it.token == token)?;
    Some(line.missing().take(place + 1).map(|(_, bytes)| bytes).sum())
}

/// When it will have, if it has shown its pace.
fn time_until(now: Time, line: &Line, token: u64) -> Option<Duration> {
    line.time_for(now, bytes_until(line, token)?)
}

impl Fetcher {
    /// Closes one stream at most, since two may each be ahead of the other with some reply.
    pub(super) fn stop_waste(&mut self, now: Time, net: &mut NetOut) {
        let wasteful = self.lines.iter().find(|(_, line)| self.is_wasteful(now, line));
        let Some((&id @ (server, _), line)) = wasteful else { return };
        let tokens = line.requests.values().map(|it| it.token);
        for (token, is_outrun) in
            Vec::from_iter(tokens.map(|it| (it, self.is_waste(now, line, it))))
        {
            if let Some(fetch) = self.fetches.get_mut(&token) {
                fetch.progress = None;
                if is_outrun { fetch.outrun.push(server) } else { fetch.untried.push(server) }
            }
        }
        self.drop_line(now, id).into_iter().for_each(|line| net.close(line.stream));
    }

    /// The holder that was ahead may since have stopped, or slowed. So those that it outran get another
    /// chance: soon if it will miss the deadline, and else now and then. Their replies may take its
    /// share of the link, so they get none while it is in time with little to spare.
    pub(super) fn review_outrun(&mut self, now: Time, token: u64) {
        let Some(fetch) = self.fetches.get_mut(&token).filter(|it| !it.outrun.is_empty()) else {
            return;
        };
        let asked = fetch.open.iter().flat_map(|&(_, server)| lines_to(&self.lines, server));
        let moving = asked.filter(|(_, line)| line.has_moved_within(now, HOLDER_STUCK));
        let Some(missing_bytes) = moving.filter_map(|(_, line)| bytes_until(line, token)).min()
        else {
            return fetch.untried.append(&mut fetch.outrun);
        };
        let present = Progress { at: now, missing_bytes, was_late: false };
        let last = *fetch.progress.get_or_insert(present);
        if now - last.at < HOLDER_STUCK {
            return;
        }
        let arrived = last.missing_bytes.saturating_sub(missing_bytes).max(1);
        let needed = (now - last.at).as_secs_f64() * missing_bytes as f64 / arrived as f64;
        let share = needed / (fetch.deadline - now).as_secs_f64();
        let is_late = share > 1.0;
        fetch.progress = Some(Progress { was_late: is_late, ..present });
        // One lost packet can make a single span a little late.
        let will_miss = share > 2.0 || is_late && last.was_late;
        if will_miss || share < 0.5 && now - fetch.asked_at >= HOLDER_SLOW {
            fetch.untried.append(&mut fetch.outrun);
        }
    }

    fn is_wasteful(&self, now: Time, line: &Line) -> bool {
        let is_waste = |token| self.is_waste(now, line, token);
        let mut tokens = line.requests.values().map(|it| it.token);
        if line.time_for(now, 0).is_none() || !tokens.next().is_some_and(is_waste) {
            return false;
        }
        // What is wanted behind the waste must be asked for again.
        let worth = if tokens.all(is_waste) { REPLY_PACE } else { READ_WINDOW_DELAY };
        let waste = line.missing().filter(|(it, _)| is_waste(it.token)).map(|(_, bytes)| bytes);
        line.time_for(now, waste.sum()) > Some(worth)
    }

    fn is_waste(&self, now: Time, line: &Line, token: u64) -> bool {
        let Some(fetch) = self.fetches.get(&token) else { return true };
        let rivals = fetch.open.iter().flat_map(|&(_, server)| lines_to(&self.lines, server));
        let moving = rivals.filter(|(_, rival)| rival.has_moved_within(now, REPLY_PACE));
        let mut times = moving.filter_map(|(_, rival)| time_until(now, rival, token));
        time_until(now, line, token).is_some_and(|own| times.any(|rivals| rivals < own))
    }
}
