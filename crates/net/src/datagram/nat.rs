//! Answering a client whose own address no server can reach, as in a container's usual network.
//!
//! A server knows such a client because its datagrams come from another address than their headers name. It sends a
//! token to where they came from. The client then takes an *alias* for its address, since many containers have one and
//! the same, and echoes the token. From then on the server sends what is for that alias to where the echo came
//! from. So a client cannot have answers sent to an address that it does not hear, and no core knows of any of this.

use std::collections::HashMap;
use std::net::Ipv4Addr;

use chunkcast_wire::{Addr, Control, Digest, KeyId, Source, codec};

use crate::random::random;

/// Aliases lie in 0.128.0.0/9, which names no machine. These are its first address and its mask.
const ALIASES: (u32, u32) = (0x0080_0000, 0xff80_0000);
/// Of one key. Up to twice as many are remembered, and a client that is forgotten echoes a token again.
const MAX_ROUTES_PER_KEY: usize = 4096;
/// With more of all keys together, the key that has most loses its own.
const MAX_ROUTES: usize = 65_536;

pub fn new_alias() -> Addr {
    let ip = ALIASES.0 | (u32::from_ne_bytes(random()) & !ALIASES.1);
    Addr::new(Ipv4Addr::from_bits(ip), u16::from_ne_bytes(random()))
}

pub fn is_alias(addr: Addr) -> bool {
    addr.ip().to_bits() & ALIASES.1 == ALIASES.0
}

/// Whether a datagram that names the address `from` has been translated on its way to being `seen`.
pub fn is_translated(from: Addr, seen: Addr) -> bool {
    from.ip() != seen.ip()
}

/// A server's ways to its clients' aliases.
pub struct Routes {
    secret: [u8; 32],
    /// By key and alias: those that were proven lately, and those of the generation before.
    proven: HashMap<KeyId, [HashMap<Addr, Addr>; 2]>,
}

impl Routes {
    pub fn new() -> Routes {
        Routes { secret: random(), proven: Default::default() }
    }

    /// Where to send a datagram for `to`, unless that is an alias that has yet to echo its token.
    pub fn hop(&self, to: Source) -> Option<Addr> {
        match is_alias(to.addr) {
            true => self.proven.get(&to.key)?.iter().find_map(|it| it.get(&to.addr).copied()),
            false => Some(to.addr),
        }
    }

    /// Takes a fresh control datagram that has been translated. Returns what to send to where it was `seen`.
    pub fn on_control(&mut self, from: Source, seen: Addr, control: &Control) -> Option<Control> {
        if self.hop(from) == Some(seen) {
            return None;
        }
        let digest = Digest::of(&codec::encode(&(self.secret, from.key, seen)));
        let token = u64::from_le_bytes(*digest.0.first_chunk().expect("it has 32 bytes"));
        match *control {
            Control::TranslatedEcho(echo) if echo == token && is_alias(from.addr) => {
                self.add(from, seen);
                None
            }
            // Neither is answered, so that no two nodes can keep each other talking.
            Control::TranslatedEcho(_) | Control::Translated(_) => None,
            _ => Some(Control::Translated(token)),
        }
    }

    fn add(&mut self, alias: Source, seen: Addr) {
        let count = |it: &[HashMap<Addr, Addr>; 2]| it[0].len() + it[1].len();
        if self.proven.values().map(count).sum::<usize>() >= MAX_ROUTES {
            let largest = self.proven.iter().max_by_key(|it| count(it.1)).map(|it| *it.0);
            largest.and_then(|key| self.proven.remove(&key));
        }
        let [newer, older] = self.proven.entry(alias.key).or_default();
        if newer.len() >= MAX_ROUTES_PER_KEY {
            *older = std::mem::take(newer);
        }
        newer.insert(alias.addr, seen);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_with_many_aliases_pushes_out_only_its_own_routes() {
        let (mut routes, seen) = (Routes::new(), "10.0.0.1:1".parse().unwrap());
        let mut prove = |key| {
            let from = Source { addr: new_alias(), key: KeyId::new(key, true) };
            let asked = routes.on_control(from, seen, &Control::WriteDenied);
            let Some(Control::Translated(token)) = asked else { panic!("{asked:?}") };
            routes.on_control(from, seen, &Control::TranslatedEcho(token));
            from
        };
        let modest = prove(1);
        let greedy = Vec::from_iter((0..2 * MAX_ROUTES).map(|_| prove(2)));
        assert_eq!([modest, greedy[0]].map(|it| routes.hop(it)), [Some(seen), None]);
    }

    #[test]
    fn an_alias_is_answered_only_where_it_has_heard_its_token() {
        let (mut routes, key) = (Routes::new(), KeyId::new(1, true));
        let [gateway, moved, victim] =
            ["10.0.0.1:1", "10.0.0.1:2", "10.0.0.2:1"].map(|it| it.parse().unwrap());
        let (client, other) =
            (Source { addr: new_alias(), key }, Source { addr: new_alias(), key });
        let mut prove = |from, heard_at, echoed_from| {
            let asked = routes.on_control(from, heard_at, &Control::WriteDenied);
            let Some(Control::Translated(token)) = asked else { panic!("{asked:?}") };
            assert_eq!(routes.on_control(from, echoed_from, &Control::TranslatedEcho(token)), None);
            routes.hop(from)
        };
        assert_eq!(prove(client, gateway, victim), None);
        assert_eq!(prove(client, gateway, gateway), Some(gateway));
        assert_eq!(prove(client, moved, moved), Some(moved));
        assert_eq!(prove(other, gateway, victim), None);
        assert_eq!(prove(Source { addr: victim, key }, gateway, gateway), Some(victim));
        assert_eq!(routes.on_control(client, moved, &Control::WriteDenied), None);
    }
}
