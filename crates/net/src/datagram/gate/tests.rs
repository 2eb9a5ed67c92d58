//! Forgeries and replays, as someone on the path would try them.

use super::*;
use crate::datagram::seal::{Sealer, Verifier};
use crate::keys::{DatagramKeys, Secret};

const MASTER: Secret = Secret([7; 32]);
const WRITER: KeyId = KeyId(1 << 31 | 5);
const START: u64 = 1_000_000 * SECOND;
const HOUR: i64 = 3600 * SECOND as i64;

struct Node {
    addr: Addr,
    /// How far its clock is ahead.
    skew: i64,
    sealer: Sealer,
    verifier: Verifier,
    gate: Gate,
}

impl Node {
    fn start(keys: DatagramKeys, port: u16, skew: i64, now: u64) -> Node {
        let addr = Addr::new([10, 0, 0, 1].into(), port);
        let gate = Gate::new(addr, now.strict_add_signed(skew));
        Node { addr, skew, verifier: Verifier::new(keys.clone()), sealer: Sealer::new(keys), gate }
    }

    fn server(port: u16, now: u64) -> Node {
        Node::start(DatagramKeys::master(MASTER), port, 0, now)
    }

    fn client(key: KeyId, skew: i64) -> Node {
        Node::start(DatagramKeys::client(key, MASTER.client_key(key)), 9, skew, START)
    }

    fn seal(&mut self, now: u64, header: Header, payload: &[u8]) -> Vec<u8> {
        let (mut datagram, stamp) = (Vec::new(), now.strict_add_signed(self.skew));
        self.sealer.seal(Header { stamp, ..header }, payload, &mut datagram);
        datagram
    }

    fn send(&mut self, now: u64, kind: Kind, to: Addr) -> Vec<u8> {
        self.seal(now, Header { key: WRITER, ..Header::new(kind, to, self.addr) }, b"payload")
    }

    fn admit(&mut self, now: u64, datagram: &[u8]) -> Admission {
        let datagram = &mut datagram.to_vec();
        let Some((header, payload)) = self.verifier.open(datagram) else { return Admission::Bad };
        self.gate.admit(now.strict_add_signed(self.skew), self.sealer.id(), &header, 1, payload)
    }

    fn takes(&mut self, now: u64, datagram: &[u8]) -> bool {
        matches!(self.admit(now, datagram), Admission::Fresh(..))
    }

    fn reply(&mut self, now: u64, datagram: &[u8]) -> Option<Vec<u8>> {
        let Admission::Reply(header, payload) = self.admit(now, datagram) else { return None };
        Some(self.seal(now, header, &payload))
    }
}

#[test]
fn a_change_to_any_bit_is_caught() {
    let (mut writer, mut server) = (Node::client(WRITER, 0), Node::server(1, START));
    let datagram = writer.send(START, Kind::Data, server.addr);
    for bit in 0..8 * datagram.len() {
        let mut changed = datagram.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(server.admit(START, &changed), Admission::Bad, "bit {bit}");
    }
    assert_eq!(server.gate.entries, 0);
    assert!(server.takes(START, &datagram));
}

#[test]
fn a_datagram_counts_once_and_only_where_it_was_sent() {
    let (mut writer, mut server) = (Node::client(WRITER, 0), Node::server(1, START));
    let datagram = writer.send(START, Kind::Control, server.addr);
    assert_eq!(Node::server(2, START).admit(START, &datagram), Admission::Misdirected);
    assert_eq!(writer.admit(START, &datagram), Admission::Consumed);
    assert!(server.takes(START, &datagram));
    assert_eq!(server.admit(START, &datagram), Admission::Replay);

    let group = "239.0.0.1:1".parse().unwrap();
    let datagram = writer.send(START, Kind::Data, group);
    assert_eq!(server.admit(START, &datagram), Admission::Misdirected);
    server.gate.set_joins(&[group]);
    assert!(server.takes(START, &datagram));
}

#[test]
fn a_client_has_only_its_own_key_and_role() {
    let (mut server, mut reader) = (Node::server(1, START), Node::client(KeyId(5), 0));
    let for_the_writer = server.send(START, Kind::Control, reader.addr);
    assert_eq!(reader.admit(START, &for_the_writer), Admission::Bad);
    assert!(server.takes(START, &reader.send(START, Kind::Control, server.addr)));
    assert!(!server.takes(START, &reader.send(START, Kind::Data, server.addr)));
    let relabelled = DatagramKeys::client(WRITER, MASTER.client_key(KeyId(5)));
    let datagram = Node::start(relabelled, 9, 0, START).send(START, Kind::Data, server.addr);
    assert_eq!(server.admit(START, &datagram), Admission::Bad);
}

#[test]
fn heavy_reordering_loses_nothing() {
    let (mut writer, mut server) = (Node::client(WRITER, 0), Node::server(1, START));
    let kind = |n| if n % 10 == 0 { Kind::Control } else { Kind::Data };
    let sent: Vec<_> = (0..17_000).map(|n| writer.send(START + n, kind(n), server.addr)).collect();
    assert!(sent.iter().rev().all(|datagram| server.takes(START + SECOND, datagram)));
    assert!(!sent.iter().any(|datagram| server.takes(START + SECOND, datagram)));
}

#[test]
fn a_fast_flow_may_lag_for_as_long_as_a_slow_one() {
    let (mut writer, mut server) = (Node::client(WRITER, 0), Node::server(1, START));
    let datagram = writer.send(START, Kind::Data, server.addr);
    let (first, me) = (Header::decode(&datagram).unwrap().0, server.sealer.id());
    // Eight datagrams a microsecond, as at 100 Gb/s with an MTU of 1500.
    let mut admit = |us: u64| {
        let header = Header { count: first.count + 8 * us, stamp: START + us, ..first };
        server.gate.admit(START + us, me, &header, 8, b"")
    };
    let late = 50_000;
    assert!((0..100_000).filter(|&us| us != late).all(|us| admit(us) == Admission::Fresh(0xff)));
    assert_eq!(admit(late), Admission::Fresh(0xff));
    assert!((0..100_000).all(|us| admit(us) == Admission::Replay));
    server.gate.sweep(START + 2 * FORGET_AFTER);
    assert_eq!(server.gate.growth, 0);
}

#[test]
fn a_restarted_node_takes_nothing_from_before_and_hardly_answers() {
    let (mut writer, to) = (Node::client(WRITER, 0), Node::server(1, START).addr);
    let old: Vec<_> = (0..100).map(|n| writer.send(START + n, Kind::Control, to)).collect();
    let (mut server, restart) = (Node::server(1, START + 100), START + 100);
    let mut queries = 0;
    for (ms, datagram) in old.iter().cycle().take(10_000).enumerate() {
        match server.admit(restart + 1000 * ms as u64, datagram) {
            Admission::Reply(..) => queries += 1,
            other => assert_eq!(other, Admission::Replay),
        }
    }
    assert!(queries < 20, "{queries} queries for 10,000 replays");
    let now = restart + 10 * SECOND;
    assert!(server.takes(now, &writer.send(now, Kind::Control, to)));
    assert!(old.iter().all(|datagram| server.admit(now, datagram) == Admission::Replay));
}

#[test]
fn a_wrong_clock_costs_one_datagram_and_opens_no_door() {
    for skew in [-HOUR, HOUR] {
        let (mut writer, mut server) = (Node::client(WRITER, skew), Node::server(1, START + 5));
        let before_start = writer.send(START, Kind::Data, server.addr);
        let first = writer.send(START + 10, Kind::Data, server.addr);
        let query = server.reply(START + 20, &first).unwrap();
        let answer = writer.reply(START + 30, &query).unwrap();
        assert_eq!(writer.admit(START + 31, &query), Admission::Replay);
        assert_eq!(Node::client(WRITER, skew).admit(START + 31, &query), Admission::Replay);
        assert_eq!(server.admit(START + 40, &answer), Admission::Consumed);
        assert_eq!(server.admit(START + 41, &answer), Admission::Replay);
        assert!(server.takes(START + 60, &writer.send(START + 50, Kind::Data, server.addr)));
        assert!(!server.takes(START + 60, &before_start));
    }
}

#[test]
fn forgetting_a_sender_does_not_readmit_its_datagrams() {
    let (mut server, mut now, mut recorded) = (Node::server(1, START), START, Vec::new());
    for _ in 0..ENTRIES_MAX {
        now += 10;
        recorded.push(Node::client(WRITER, 0).send(now, Kind::Control, server.addr));
        assert!(server.takes(now, recorded.last().unwrap()));
        assert!(server.gate.entries <= ENTRIES_MAX + 1);
    }
    for now in [now, now + 2 * FORGET_AFTER] {
        assert!(!recorded.iter().any(|datagram| server.takes(now, datagram)));
    }
}

#[test]
fn fuzz_gate_with_and_without_a_key() {
    type Input = Vec<(u8, u64, Option<u64>, Vec<u8>)>;
    bolero::check!().with_type::<Input>().for_each(|datagrams| {
        let (mut writer, mut server) = (Node::client(WRITER, 0), Node::server(1, START));
        for (kind, stamp, asked, noise) in datagrams.iter().take(8) {
            assert_eq!(server.admit(START, noise), Admission::Bad);
            let kinds = [Kind::Data, Kind::Control, Kind::ClockQuery, Kind::ClockAnswer];
            let header = Header::new(kinds[usize::from(kind % 4)], server.addr, writer.addr);
            let clock = asked.map(|at| [&server.sealer.id().0[..], &at.to_be_bytes()].concat());
            let datagram = writer.seal(*stamp, header, clock.as_ref().unwrap_or(noise));
            server.admit(START, &datagram);
            assert!(!server.takes(START, &datagram));
            let _ = chunkcast_wire::codec::decode::<chunkcast_wire::Control>(noise);
        }
    });
}
