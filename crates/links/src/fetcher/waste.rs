//! Keeping the reader's link free of replies that it has no use for.
//!
//! A reply is waste if its fetch has ended, or if another holder's will be whole sooner. Only closing
//! its stream stops it, which is worth a handshake if it has long to go.

use std::time::Duration;

use chunkcast_wire::timeouts::{HOLDER_SLOW, HOLDER_STUCK, READ_WINDOW_DELAY, REPLY_PACE};
use chunkcast_wire::{NetOut, Time};

use super::Fetcher;
use super::line::{Line, lines_to};

/// When the line will have brought the reply for `token`, if it owes one and has shown its pace.
fn time_until(now: Time, line: &Line, token: u64) -> Option<Duration> {
    let place = line.requests.values().position(|it| it.token == token)?;
    line.time_for(now, line.missing().take(place + 1).map(|(_, bytes)| bytes).sum())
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
                if is_outrun { fetch.outrun.push(server) } else { fetch.untried.push(server) }
            }
        }
        self.drop_line(now, id).into_iter().for_each(|line| net.close(line.stream));
    }

    /// The holder that was ahead may since have stopped, or slowed. So those that it outran get another
    /// chance: soon if it will miss the deadline, and else now and then.
    pub(super) fn review_outrun(&mut self, now: Time, token: u64) {
        let Some(fetch) = self.fetches.get_mut(&token).filter(|it| !it.outrun.is_empty()) else {
            return;
        };
        let asked = fetch.open.iter().flat_map(|&(_, server)| lines_to(&self.lines, server));
        let moving = asked.filter(|(_, line)| line.has_moved_within(now, HOLDER_STUCK));
        let is_too_slow = |line| time_until(now, line, token) > Some(fetch.deadline - now);
        let patience = moving
            .map(|(_, line)| if is_too_slow(line) { HOLDER_STUCK } else { HOLDER_SLOW })
            .max();
        if Some(now - fetch.asked_at) >= patience {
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
