use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_transfer::{SenderConfig, Transport};
use chunkcast_wire::{
    Addr, Body, ChunkId, ClusterId, ClusterMap, Core, Founding, Location, MapUpdate, NetOut,
    Outbox, Role, SimulatedAdmin, SimulatedKey, Transmit, VoterCertificateSigner, timeouts,
};

use super::*;
use crate::core::{Call, ClientConfig, ClientCore, Command, Finished};

fn placement(generation: u32, servers: [u16; 3]) -> Placement {
    let holders = servers.map(|n| Holder { server: ServerId(n), incarnation: 1 });
    Placement { generation, holders }
}

fn sending() -> Put {
    let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), b"").unwrap();
    Put { state: State::Sending, ..Put::new(chunk, Bytes::new()) }
}

/// The holders that the write would replace if it heard nothing more.
fn suspects(put: &Put) -> Vec<u16> {
    let State::Placed(call) = &put.state else { panic!("the write has no placement") };
    call.unconfirmed().into_iter().flatten().map(|server| server.0).collect()
}

/// Advances the write every millisecond of `span`, while the servers in `answers` give that
/// answer to each question, and the voter agrees. Returns the acknowledgement, if it came, and who was sent a `Verify`.
fn advance(
    put: &mut Put,
    span: std::ops::Range<u64>,
    answers: &[(u16, Holding)],
) -> (Option<Placement>, BTreeSet<u16>) {
    advance_in(&mut lone_client(), put, span, answers)
}

fn advance_in(
    core: &mut ClientCore,
    put: &mut Put,
    span: std::ops::Range<u64>,
    answers: &[(u16, Holding)],
) -> (Option<Placement>, BTreeSet<u16>) {
    let mut asked_to_verify = BTreeSet::new();
    for now in span.map(ms) {
        let mut net = NetOut::default();
        if let State::Placed(call) = &put.state {
            put.on_looked_up(now, Some(&Record::new(put.chunk.clone(), call.placement())));
        }
        put.on_reply(now, Reply::Done);
        let ending = put.advance(&turn(now), &mut context(core, &mut net));
        if let Ending::Now(result) = ending {
            let Ok(Answer::Placed(placement)) = result else { panic!("{result:?}") };
            return (Some(placement), asked_to_verify);
        }
        for Transmit { to, body, .. } in net.transmits {
            let Body::Control(control) = body else { continue };
            let server = to.port();
            asked_to_verify.extend(matches!(control, Control::Verify(_)).then_some(server));
            for (_, holding) in answers.iter().filter(|(by, _)| *by == server) {
                put.on_answer(now, ServerId(server), holding);
            }
        }
    }
    (None, asked_to_verify)
}

fn ms(millis: u64) -> Time {
    Time::ZERO + Duration::from_millis(millis)
}

fn turn(now: Time) -> Turn {
    let (started_at, deadline) = (Time::ZERO, Time::NEVER);
    Turn {
        now,
        token: 1,
        started_at,
        deadline,
        majority_lost: false,
        stayed_full: false,
        hears: true,
    }
}

fn context<'a>(core: &'a mut ClientCore, net: &'a mut NetOut) -> Context<'a> {
    Context {
        attachment: &core.attachment,
        sender: &mut core.sender,
        fetcher: &mut core.fetcher,
        fallback: &mut core.fallback,
        log_check: &mut core.log_check,
        foreign: &mut core.foreign,
        experience: &mut core.experience,
        retry_line: &mut core.retry_line,
        asked_of_voter: &mut core.asked_of_voter,
        rng: &mut core.rng,
        net,
    }
}

/// A first attempt that has had its verdict from these of the holders 0, 1 and 2.
fn placed_by(servers: &[u16]) -> Put {
    let mut put = sending();
    for &server in servers {
        put.on_verdict(Time::ZERO, ServerId(server), Verdict::Placed(placement(1, [0, 1, 2])));
    }
    put
}

fn noted() -> Holding {
    Holding::Noted(Record::new(sending().chunk, placement(1, [0, 1, 2])))
}

#[test]
fn three_verdicts_acknowledge_a_write_at_once() {
    assert!(advance(&mut placed_by(&[0, 1, 2]), 0..1, &[]).0.is_some());
}

#[test]
fn a_retry_behind_many_others_asks_and_suspects_nobody_until_its_turn() {
    let (mut core, mut put) = (lone_client(), sending());
    let others = Vec::from_iter((2..).take_while(|&token| core.retry_line.take_turn(token)));
    put.on_verdict(Time::ZERO, ServerId(3), Verdict::Found(placement(1, [0, 1, 2])));
    assert_eq!(advance_in(&mut core, &mut put, 0..5000, &[]), (None, BTreeSet::new()));

    core.retry_line.leave(others[0]);
    assert_eq!(core.retry_line.next_turn(), Some(1));
    let answers = [0, 1, 2].map(|server| (server, Holding::Verified(put.chunk.digest)));
    let (placed, asked) = advance_in(&mut core, &mut put, 5000..5002, &answers);
    assert_eq!((placed, asked.len()), (Some(placement(1, [0, 1, 2])), 3));
}

#[test]
fn a_write_is_never_acknowledged_with_a_holder_that_is_silent_or_lacks_its_copy_or_its_note() {
    for answer in [None, Some(Holding::Nothing), Some(Holding::Undecided)] {
        let (mut put, answers) = (placed_by(&[0, 1]), Vec::from_iter(answer.map(|it| (2, it))));
        assert_eq!(advance(&mut put, 0..400, &answers).0, None);
        assert!(matches!(put.state, State::Sending), "the chunk is sent again");
    }
}

#[test]
fn no_verdicts_acknowledge_a_write_that_the_log_does_not_have() {
    let other = Chunk::of(sending().chunk.id, b"other").unwrap();
    let elsewhere = placement(1, [3, 4, 5]);
    for (reply, ending) in [
        (Reply::Located(None), None),
        (Reply::Refused(Refusal::Unavailable), None),
        (Reply::Located(Some(Record::new(sending().chunk, elsewhere))), None),
        (Reply::Located(Some(Record::new(other, elsewhere))), Some(Error::Conflict)),
        (Reply::Retired, Some(Error::Retired)),
    ] {
        let (mut core, mut put) = (lone_client(), placed_by(&[0, 1, 2]));
        let mut advance = |put: &mut Put| match put
            .advance(&turn(Time::ZERO), &mut context(&mut core, &mut NetOut::default()))
        {
            Ending::Now(result) => Some(result.expect_err("it was acknowledged")),
            Ending::NotBefore(_) => None,
        };
        assert_eq!(advance(&mut put), None);
        put.on_looked_up(Time::ZERO, None);
        assert_eq!(advance(&mut put), None);
        put.on_reply(Time::ZERO, reply);
        assert_eq!(advance(&mut put), ending);
    }
}

#[test]
fn only_a_voter_ends_a_write_as_conflict_or_retired() {
    let other = Chunk::of(sending().chunk.id, b"other").unwrap();
    let held = |chunk| Reply::Located(Some(Record::new(chunk, placement(1, [3, 4, 5]))));
    for verdict in [Verdict::Conflict, Verdict::Retired] {
        for (reply, ending) in [
            (Reply::Located(None), None),
            (Reply::Refused(Refusal::Unavailable), None),
            (held(sending().chunk), None),
            (held(other.clone()), Some(Error::Conflict)),
            (Reply::Retired, Some(Error::Retired)),
        ] {
            let (mut core, mut put) = (lone_client(), sending());
            let mut advance = |put: &mut Put| match put
                .advance(&turn(Time::ZERO), &mut context(&mut core, &mut NetOut::default()))
            {
                Ending::Now(result) => Some(result.expect_err("it was acknowledged")),
                Ending::NotBefore(_) => None,
            };
            put.on_verdict(Time::ZERO, ServerId(0), verdict);
            assert_eq!(advance(&mut put), None);
            put.on_reply(Time::ZERO, reply);
            assert_eq!(advance(&mut put), ending);
        }
    }
}

/// Its claim may be from an earlier write, and its copy may have gone bad since.
#[test]
fn a_holder_that_gave_no_verdict_must_read_its_copy() {
    let answers = [(0, noted()), (1, noted()), (2, noted())];
    assert_eq!(advance(&mut placed_by(&[0, 1]), 0..400, &answers), (None, [2].into()));
    let answers = [(2, Holding::Verified(sending().chunk.digest))];
    assert!(advance(&mut placed_by(&[0, 1]), 0..400, &answers).0.is_some());
}

#[test]
fn holders_that_confirmed_long_before_the_last_are_asked_again() {
    for survivors in [vec![], vec![(0, noted()), (1, noted())]] {
        let mut put = placed_by(&[0, 1]);
        let answers = [survivors.clone(), vec![(2, Holding::Expecting)]].concat();
        assert_eq!(advance(&mut put, 0..1500, &answers), (None, [2].into()));
        put.on_verdict(ms(1500), ServerId(2), Verdict::Placed(placement(1, [0, 1, 2])));
        let (acknowledged, _) = advance(&mut put, 1500..5000, &survivors);
        assert_eq!(acknowledged.is_some(), !survivors.is_empty());
    }
}

/// The whole seconds until holder 2 is replaced, if the other two answer a second late until `slow_until_ms`.
fn seconds_beside_slow_holders(slow_until_ms: u64, third: Option<Holding>) -> u64 {
    use chunkcast_wire::{KeyId, Report, Source, Stamp, Status};
    let (mut core, mut put) = (lone_client(), placed_by(&[0, 1]));
    core.sender.set_map(core.attachment.map());
    let answers = Vec::from_iter(
        [(0, noted()), (1, noted())].into_iter().chain(third.map(|answer| (2, answer))),
    );
    for at in (0..10_000u64).step_by(100) {
        let asked_at = if at < slow_until_ms { at.saturating_sub(1000) } else { at };
        for (number, _) in &answers {
            let report = Report {
                server: ServerId(*number),
                echo: Some(Stamp::of(ms(if *number == 2 { at } else { asked_at }))),
                arrived: None,
                refusal: None,
                share_kb_s: u32::MAX,
                capacity_kb_s: u32::MAX,
                carried_kb_s: 0,
                load_percent: 0,
                transfers: 0,
                disk_us: 0,
                disk_class: Default::default(),
            };
            let addr = Addr::new([127, 0, 0, 1].into(), *number);
            let from = Source { addr, key: KeyId::new(0, false) };
            let status = Control::Status(Status { report, transfers: Vec::new() });
            core.sender.on_control(ms(at), from, status, &mut NetOut::default());
        }
        assert_eq!(advance_in(&mut core, &mut put, at..at + 100, &answers).0, None);
        if !matches!(put.state, State::Placed(_)) {
            return at / 1000;
        }
    }
    panic!("the holder is never replaced");
}

#[test]
fn slow_holders_gain_the_third_a_bounded_time_while_they_are_slow_and_none_if_it_is_silent() {
    assert_eq!(seconds_beside_slow_holders(u64::MAX, Some(Holding::Expecting)), 7);
    assert_eq!(seconds_beside_slow_holders(1500, Some(Holding::Expecting)), 2);
    assert_eq!(seconds_beside_slow_holders(u64::MAX, None), 0);
}

/// A client that has no voter to reach. Each server's port is its number.
fn lone_client() -> ClientCore {
    client_of(&[])
}

fn client_of(voters: &[ServerId]) -> ClientCore {
    client_with(voters, |_| {})
}

fn client_with(voters: &[ServerId], change: impl Fn(&mut ClusterMap)) -> ClientCore {
    let sender = SenderConfig {
        transport: Transport::Fanout,
        mtu: 1500,
        rate_limit_bits: None,
        share_transfers: true,
        seed: 1,
    };
    let addr = |port| Addr::new([127, 0, 0, 1].into(), port);
    let servers = (0..7).map(|n| Location { server: ServerId(n), rack: n, addr: addr(n) });
    let mut map = ClusterMap::seed(addr(7399), &Vec::from_iter(servers), voters);
    change(&mut map);
    ClientCore::new(ClientConfig { sender, may_write: true }, map, Time::ZERO)
}

#[test]
fn a_slow_holder_is_waited_for_only_until_a_server_could_replace_it() {
    let (mut put, answers) =
        (placed_by(&[0, 1]), [(0, noted()), (1, noted()), (2, Holding::Expecting)]);
    let fence =
        |map: &mut ClusterMap| map.members.values_mut().skip(3).for_each(|it| it.fenced = true);
    advance_in(&mut client_with(&[], fence), &mut put, 0..5000, &answers);
    assert_eq!(suspects(&put), [2]);
    advance(&mut put, 5000..6000, &answers);
    assert!(matches!(put.state, State::Sending), "the chunk is sent again");
}

/// The log forgets suspects, and would then turn away every copy that is to replace them.
#[test]
fn a_write_names_its_suspects_before_it_sends_again_and_for_as_long_as_it_does() {
    use chunkcast_wire::{LeaderStatus, Message, StreamEvent, StreamOp};
    let (mut core, out) = (client_of(&[ServerId(0)]), &mut Outbox::default());
    let call = Call::Put { chunk: sending().chunk, bytes: Bytes::new() };
    let (waited, timeout) = (Duration::ZERO, Duration::from_secs(60));
    core.on_input(Time::ZERO, Command::Start { token: 1, call, waited, timeout }, out);
    let Some(crate::core::Task::Put(put)) = core.calls.stir(1) else { panic!("it is open") };
    *put = placed_by(&[0, 1]);
    let mut named_at = Vec::new();
    for now in (0..20_000).map(ms) {
        core.poll(now, out);
        for (stream, op) in std::mem::take(&mut out.net.stream_ops) {
            let answer = match op {
                StreamOp::Send(Message::Request { number, request: Request::Suspect(..) }) => {
                    named_at.push(now);
                    assert_eq!(core.sender.is_open(1), named_at.len() > 2);
                    let is_first = named_at.len() == 1;
                    let reply = if is_first { Reply::Refused(Refusal::Busy) } else { Reply::Done };
                    Message::Reply { number, reply }
                }
                StreamOp::Send(_) => Message::Pong {
                    status: LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() },
                    majority_age_ms: Some(0),
                },
                _ => continue,
            };
            core.on_stream(now, stream, StreamEvent::Message(answer), out);
        }
    }
    named_at.push(ms(20_000));
    assert!(named_at.len() > 2);
    assert!(named_at.windows(2).all(|it| it[1] - it[0] < timeouts::CLAIM_EXPIRY / 2));
}

/// Writes wait for memory in turn. If each then waited afresh, the last would wait for long.
#[test]
fn a_write_that_has_waited_for_its_turn_in_a_minority_is_refused_at_once() {
    let (mut core, out) = (lone_client(), &mut Outbox::default());
    let mut now = Time::ZERO;
    while !core.attachment.majority_lost(now) {
        now += Duration::from_millis(1);
        core.poll(now, out);
    }
    for (token, waited) in [(1, Duration::ZERO), (2, timeouts::NEW_CALL_GRACE)] {
        let call = Call::Put { chunk: sending().chunk, bytes: Bytes::new() };
        let timeout = Duration::from_secs(9);
        core.on_input(now, Command::Start { token, call, waited, timeout }, out);
    }
    core.poll(now, out);
    let refused = &out.effects[..];
    assert!(matches!(refused, [Finished { token: 2, result: Err(Error::NoMajority), .. }]));
}

#[test]
fn a_run_is_taken_for_retired_only_until_a_successor_replaces_the_log() {
    let follow = |core: &mut ClientCore, version, recoveries| {
        let founding = Founding { recoveries, ..Founding::first(1) };
        let voter_certificates =
            vec![SimulatedKey(ClusterId(1), Role::Admin).voter_certificate(founding, ServerId(0))];
        let (members, groups, seats) = Default::default();
        let update = MapUpdate {
            outlived: Default::default(),
            count_is_in_doubt: false,
            losses: Default::default(),
            since: 0,
            version,
            members,
            groups,
            seats,
            founding: Some(founding),
            voter_certificates,
        };
        core.attachment.offer_map(Time::ZERO, update, &mut NetOut::default());
        core.poll(Time::ZERO, &mut Outbox::default());
    };
    let is_refused_as_retired = |core: &mut ClientCore, token| {
        let call = Call::Put { chunk: sending().chunk, bytes: Bytes::new() };
        let (waited, timeout) = (Duration::ZERO, Duration::from_secs(9));
        let out = &mut Outbox::default();
        core.on_input(Time::ZERO, Command::Start { token, call, waited, timeout }, out);
        core.poll(Time::ZERO, out);
        matches!(out.effects[..], [Finished { result: Err(Error::Retired), .. }])
    };
    let core = &mut lone_client().with_verifier(SimulatedAdmin.verifier(ClusterId(1)));
    follow(core, 1, 0);
    core.end_writes_to_run_of(&ChunkId::new("run/0").unwrap());
    follow(core, 2, 0);
    assert!(is_refused_as_retired(core, 1));
    follow(core, 1, 1);
    assert!(!is_refused_as_retired(core, 2));
}

#[test]
fn a_minority_does_not_wait_for_a_slow_holder() {
    let mut core = lone_client();
    let net = &mut NetOut::default();
    let context = &mut context(&mut core, net);
    let (mut put, turn) = (placed_by(&[0]), turn(Time::ZERO));
    assert!(matches!(put.advance(&turn, context), Ending::NotBefore(_)));
    let ending = put.advance(&Turn { majority_lost: true, ..turn }, context);
    assert!(matches!(ending, Ending::Now(Err(Error::NoMajority))));
}

#[test]
fn a_retry_counts_only_the_holders_that_have_verified_their_copies() {
    let (old, new) = (placement(1, [0, 1, 2]), placement(3, [0, 5, 6]));
    let mut put = sending();
    put.on_verdict(Time::ZERO, ServerId(5), Verdict::Found(old));
    assert_eq!(suspects(&put), [0, 1, 2]);
    put.on_answer(Time::ZERO, ServerId(0), &Holding::Verified(put.chunk.digest));
    let record = Record::new(put.chunk.clone(), old);
    put.on_answer(Time::ZERO, ServerId(1), &Holding::Noted(record));
    assert_eq!(suspects(&put), [1, 2]);

    put.state = State::Sending;
    put.on_verdict(Time::ZERO, ServerId(5), Verdict::Short(placement(2, [0, 5, 2])));
    put.on_verdict(Time::ZERO, ServerId(6), Verdict::Found(new));
    assert_eq!(suspects(&put), [0, 5], "they may have died since");
    let answers = [(0, noted()), (5, noted())];
    assert_eq!(advance(&mut put, 0..100, &answers), (Some(new), [].into()));
}

#[test]
fn a_write_with_a_short_timeout_says_no_majority_once_that_is_lost() {
    let (mut core, out) = (client_of(&[0, 1, 2].map(ServerId)), &mut Outbox::default());
    let start = Time::ZERO + Duration::from_millis(1);
    core.poll(start, out);
    let status = chunkcast_wire::LeaderStatus { leader_term: Some(1), ..Default::default() };
    let pong = chunkcast_wire::Message::Pong { status, majority_age_ms: Some(0) };
    let stream = core.attachment.stream().unwrap();
    core.on_stream(start, stream, chunkcast_wire::StreamEvent::Message(pong), out);
    let (waited, timeout) = (Duration::ZERO, timeouts::NEW_CALL_GRACE / 4);
    for ms in 0..6000 {
        let now = start + Duration::from_millis(ms);
        if ms % 5000 == 0 {
            let call = Call::Put { chunk: sending().chunk, bytes: Bytes::new() };
            core.on_input(now, Command::Start { token: ms + 1, call, waited, timeout }, out);
        }
        core.poll(now, out);
    }
    let says_so = out.effects.iter().map(|it| matches!(it.result, Err(Error::NoMajority)));
    assert_eq!(Vec::from_iter(says_so), [false, true]);
}
