//! Answering only addresses that have asked.
//!
//! A datagram's header names the address for its answers, and a client could name any. So a server
//! first sends an address nothing but a cookie, and holds its answers back until that is echoed. This
//! takes one round trip for each client and server, while the first chunk goes to the disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ahash::HashSet;
use chunkcast_wire::{Body, Control, Digest, Source, Time, Transmit, codec};

/// Up to twice as many are remembered. One that is forgotten echoes a cookie again.
const MAX_PROVEN: usize = 32_768;
/// Beyond these, the oldest count as lost.
const MAX_UNPROVEN: usize = 1024;
const MAX_HELD_FOR_ONE: usize = 16;
const HELD_FOR: Duration = Duration::from_millis(500);

pub struct Cookies {
    secret: [u8; 32],
    /// Those that were answered lately, and those of the generation before.
    proven: [HashSet<Source>; 2],
    unproven: BTreeMap<Source, Unproven>,
    /// When each of those, or an earlier one for its address, began. The oldest is first.
    order: VecDeque<(Time, Source)>,
}

struct Unproven {
    since: Time,
    held: VecDeque<Transmit>,
    /// It has asked since its last cookie, which may be lost. So no question draws two cookies at once.
    has_asked: bool,
}

impl Cookies {
    pub fn new(secret: [u8; 32]) -> Cookies {
        let (proven, unproven, order) = Default::default();
        Cookies { secret, proven, unproven, order }
    }

    /// Call for each control datagram that arrives.
    pub fn on_control(
        &mut self,
        now: Time,
        from: Source,
        control: &Control,
        out: &mut Vec<Transmit>,
    ) {
        if matches!(*control, Control::CookieEcho(cookie) if cookie == self.cookie(from)) {
            self.remember(from);
            let waiting = self.unproven.remove(&from).filter(|it| now - it.since < HELD_FOR);
            out.extend(waiting.into_iter().flat_map(|it| it.held));
        } else if let Some(unproven) = self.unproven.get_mut(&from) {
            unproven.has_asked = true;
        }
    }

    /// Puts cookies in the place of what may not leave yet.
    pub fn screen(&mut self, now: Time, out: &mut Vec<Transmit>) {
        let to = |it: &Transmit| Source { addr: it.to, key: it.key };
        // A server sends to no group but those of its map.
        // An echo is no larger than a cookie, and two servers would otherwise each wait for the other's.
        let is_echo = |it: &Transmit| matches!(it.body, Body::Control(Control::CookieEcho(_)));
        let waits = |it: &mut Transmit| {
            !it.to.ip().is_multicast() && !is_echo(it) && !self.is_proven(to(it))
        };
        for transmit in Vec::from_iter(out.extract_if(.., waits)) {
            let source = to(&transmit);
            self.forget_old(now);
            let unproven = self.unproven.entry(source).or_insert_with(|| {
                self.order.push_back((now, source));
                Unproven { since: now, held: VecDeque::new(), has_asked: true }
            });
            if unproven.held.len() == MAX_HELD_FOR_ONE {
                unproven.held.pop_front();
            }
            unproven.held.push_back(transmit);
            if std::mem::take(&mut unproven.has_asked) {
                let body = Body::Control(Control::Cookie(self.cookie(source)));
                out.push(Transmit { to: source.addr, key: source.key, body });
            }
        }
    }

    fn forget_old(&mut self, now: Time) {
        while let Some(&(since, source)) = self.order.front()
            && (now - since >= HELD_FOR || self.order.len() >= MAX_UNPROVEN)
        {
            self.order.pop_front();
            if self.unproven.get(&source).is_some_and(|it| it.since == since) {
                self.unproven.remove(&source);
            }
        }
    }

    fn is_proven(&mut self, source: Source) -> bool {
        if self.proven[0].contains(&source) {
            return true;
        }
        let was_proven = self.proven[1].remove(&source);
        if was_proven {
            self.remember(source);
        }
        was_proven
    }

    fn remember(&mut self, source: Source) {
        if self.proven[0].len() >= MAX_PROVEN {
            self.proven[1] = std::mem::take(&mut self.proven[0]);
        }
        self.proven[0].insert(source);
    }

    fn cookie(&self, source: Source) -> u64 {
        let digest = Digest::of(&codec::encode(&(self.secret, source.addr, source.key)));
        u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Addr, KeyId};

    use super::*;

    fn client(port: u16) -> Source {
        Source { addr: Addr::new([10, 0, 0, 2].into(), port), key: KeyId::new(1, true) }
    }

    /// What leaves when the client's datagram comes and the server has so many answers.
    fn ask(cookies: &mut Cookies, from: Source, control: Control, answers: usize) -> Vec<Control> {
        let mut out = Vec::new();
        cookies.on_control(Time::ZERO, from, &control, &mut out);
        let body = Body::Control(Control::ShowCertificate);
        out.extend(vec![Transmit { to: from.addr, key: from.key, body }; answers]);
        cookies.screen(Time::ZERO, &mut out);
        let control = |it: Transmit| if let Body::Control(it) = it.body { Some(it) } else { None };
        out.into_iter().filter_map(control).collect()
    }

    #[test]
    fn an_address_gets_one_cookie_for_each_question_until_it_echoes_its_own() {
        let (cookies, question) = (&mut Cookies::new([7; 32]), || Control::WriteDenied);
        let [Control::Cookie(own)] = ask(cookies, client(1), question(), 2)[..] else { panic!() };
        assert_eq!(ask(cookies, client(1), question(), 1), [Control::Cookie(own)]);
        let elsewhere = ask(cookies, client(2), Control::CookieEcho(own), 5);
        assert!(matches!(elsewhere[..], [Control::Cookie(other)] if other != own));
        assert_eq!(ask(cookies, client(1), Control::CookieEcho(own), 0).len(), 3);
        assert_eq!(ask(cookies, client(1), question(), 1), [Control::ShowCertificate]);
    }

    #[test]
    fn a_flood_of_false_addresses_takes_bounded_memory_and_shuts_nobody_out() {
        let cookies = &mut Cookies::new([7; 32]);
        let [Control::Cookie(own)] = ask(cookies, client(0), Control::WriteDenied, 1)[..] else {
            panic!()
        };
        (1..5000).for_each(|port| _ = ask(cookies, client(port), Control::WriteDenied, 1));
        assert!(cookies.unproven.len().max(cookies.order.len()) <= MAX_UNPROVEN);
        assert_eq!(
            ask(cookies, client(0), Control::CookieEcho(own), 1),
            [Control::ShowCertificate]
        );
    }
}
