use std::time::Duration;

use chunkcast_wire::relay::{HELLO_REFRESH, HELLO_RETRY, Notice, Place};
use chunkcast_wire::{Addr, Time};

/// With more relays than this, hellos slow down in proportion. Otherwise their number would grow
/// with the square of a cluster that adds relays as it adds nodes.
const RELAYS_AT_FULL_PACE: usize = 4;
/// Keeps refreshes well within the minute after which a relay forgets a client.
const SLOWEST_PACE: usize = 32;

/// Keeps every relay told of where this node is and what it has joined.
pub struct Relays {
    place: Place,
    /// The index of the relay that carries all that this node sends.
    home: usize,
    joins: Vec<Addr>,
    revision: u64,
    links: Vec<Link>,
    retry: Duration,
    refresh: Duration,
}

struct Link {
    relay: Addr,
    next_hello: Time,
    /// Hellos sent since the joins changed, or `None` once the relay has confirmed them.
    unanswered: Option<u32>,
}

impl Relays {
    /// `revision` must differ from those of earlier processes at this address.
    pub fn new(place: Place, relays: &[Addr], revision: u64) -> Relays {
        let link = |&relay| Link { relay, next_hello: Time::ZERO, unanswered: Some(0) };
        let links = relays.iter().map(link).collect();
        let slowdown = relays.len().div_ceil(RELAYS_AT_FULL_PACE).min(SLOWEST_PACE) as u32;
        let (retry, refresh) = (HELLO_RETRY * slowdown, HELLO_REFRESH * slowdown);
        let home = place.home(relays.len(), u16::from_le_bytes(crate::random::random()));
        Relays { place, home, joins: Vec::new(), revision, links, retry, refresh }
    }

    /// The relay that carries all that this node sends.
    pub fn home(&self) -> Addr {
        self.links[self.home].relay
    }

    pub fn set_joins(&mut self, joins: &[Addr]) {
        if self.joins != joins {
            self.joins = joins.into();
            self.revision += 1;
            for link in &mut self.links {
                (link.next_hello, link.unanswered) = (Time::ZERO, Some(0));
            }
        }
    }

    pub fn on_notice(&mut self, now: Time, from: Addr, notice: &Notice) {
        if *notice == (Notice::Welcome { revision: self.revision })
            && let Some(link) = self.links.iter_mut().find(|link| link.relay == from)
        {
            (link.next_hello, link.unanswered) = (now + self.refresh, None);
        }
    }

    /// Sends the hellos that are due, and returns when the next is.
    pub fn poll(&mut self, now: Time, mut send: impl FnMut(Addr, &[u8])) -> Time {
        // Refreshes go together, so that an idle node wakes once for all its relays.
        if self.links.iter().any(|link| link.next_hello <= now) {
            let (place, revision, joins) = (self.place, self.revision, self.joins.clone());
            let hello = Notice::Hello { place, revision, joins }.encode();
            let soon = now + self.retry;
            for link in self.links.iter_mut().filter(|link| link.next_hello <= soon) {
                send(link.relay, &hello);
                link.unanswered = link.unanswered.map(|count| count.saturating_add(1));
                // A relay that stays silent for this many is down, and there is no hurry.
                let hurry = link.unanswered.is_some_and(|count| count < 50);
                link.next_hello = now + if hurry { self.retry } else { self.refresh };
            }
        }
        self.links.iter().map(|link| link.next_hello).min().unwrap_or(Time::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hellos_repeat_quickly_until_the_newest_is_welcomed() {
        let relay = "10.0.0.1:1".parse().unwrap();
        let mut relays = Relays::new(Place::Anonymous, &[relay], 7);
        let welcome = |revision| Notice::Welcome { revision };
        let next = |relays: &mut Relays| relays.poll(Time::ZERO, |_, _| {}) - Time::ZERO;
        assert_eq!(next(&mut relays), HELLO_RETRY);
        relays.on_notice(Time::ZERO, relay, &welcome(7));
        assert_eq!(next(&mut relays), HELLO_REFRESH);
        relays.set_joins(&["239.0.0.1:1".parse().unwrap()]);
        relays.on_notice(Time::ZERO, relay, &welcome(7));
        assert_eq!(next(&mut relays), HELLO_RETRY);
    }

    #[test]
    fn more_relays_do_not_mean_more_hellos() {
        let hellos_in_a_minute = |count: u16| {
            let at: Vec<_> = (0..count).map(|port| Addr::new([10, 0, 0, 1].into(), port)).collect();
            let mut relays = Relays::new(Place::Anonymous, &at, 7);
            let (mut now, mut hellos) = (Time::ZERO, 0);
            while now < Time::ZERO + Duration::from_secs(64) {
                relays.poll(now, |_, _| hellos += 1);
                let welcome = Notice::Welcome { revision: 7 };
                at.iter().for_each(|&relay| relays.on_notice(now, relay, &welcome));
                now = relays.poll(now, |_, _| hellos += 1);
            }
            hellos
        };
        assert_eq!(hellos_in_a_minute(64), hellos_in_a_minute(4));
    }
}
