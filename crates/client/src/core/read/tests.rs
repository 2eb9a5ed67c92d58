use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_transfer::{SenderConfig, Transport};
use chunkcast_wire::{
    Addr, Chunk, ClusterId, ClusterMap, Core, Founding, Holder, KeyFingerprint, LeaderStatus,
    Location, Outbox, Placement, Receipt, RetirementVerifier, Role, ServerId, SimulatedAdmin,
    SimulatedKey, StreamEvent, StreamOp, Voucher,
};

use super::*;
use crate::core::{Call, ClientConfig, ClientCore, Command};

fn record(generation: u32, servers: [u16; 3]) -> Record {
    let holders = servers.map(|n| Holder { server: ServerId(n), incarnation: 1 });
    let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), b"frame").unwrap();
    Record::new(chunk, Placement { generation, holders })
}

const CLUSTER: ClusterId = ClusterId(1);
const VOTER: u16 = 0;
const OTHER_VOTER: u16 = 5;

/// Reads a chunk from scripted servers, which all accept streams. `answer` gives each server's
/// reply to a request, if any. Returns the result, if it comes within `millis`.
fn get(
    millis: u64,
    leader_term: Option<u64>,
    answer: impl FnMut(Request, u16) -> Option<Reply>,
) -> Option<Result<Answer, Error>> {
    let founders = [VOTER, OTHER_VOTER].map(ServerId);
    let verifier = SimulatedAdmin.verifier(CLUSTER).with_first_founders(&founders);
    get_with(verifier, millis, LeaderStatus { leader_term, ..LeaderStatus::default() }, answer)
}

fn get_with(
    verifier: RetirementVerifier,
    millis: u64,
    status: LeaderStatus,
    answer: impl FnMut(Request, u16) -> Option<Reply>,
) -> Option<Result<Answer, Error>> {
    get_polled_at(0..millis, Duration::from_secs(5), verifier, status, answer)
}

fn get_polled_at(
    millis: impl Iterator<Item = u64>,
    timeout: Duration,
    verifier: RetirementVerifier,
    status: LeaderStatus,
    answer: impl FnMut(Request, u16) -> Option<Reply>,
) -> Option<Result<Answer, Error>> {
    get_with_handshakes_of(|_| Duration::ZERO, millis, timeout, verifier, status, answer)
}

fn get_with_handshakes_of(
    handshake: impl Fn(u16) -> Duration,
    millis: impl Iterator<Item = u64>,
    timeout: Duration,
    verifier: RetirementVerifier,
    status: LeaderStatus,
    answer: impl FnMut(Request, u16) -> Option<Reply>,
) -> Option<Result<Answer, Error>> {
    let call = Call::Get(ChunkId::new("run/1").unwrap());
    run(call, handshake, millis, timeout, verifier, status, answer)
}

fn run(
    call: Call,
    handshake: impl Fn(u16) -> Duration,
    millis: impl Iterator<Item = u64>,
    timeout: Duration,
    verifier: RetirementVerifier,
    status: LeaderStatus,
    mut answer: impl FnMut(Request, u16) -> Option<Reply>,
) -> Option<Result<Answer, Error>> {
    let addr = |n| Addr::new([127, 0, 0, 1].into(), 7000 + 2 * n);
    let servers =
        [0, 1, 2, 3, 4, 5].map(|n| Location { server: ServerId(n), rack: n, addr: addr(n) });
    let sender = SenderConfig {
        transport: Transport::Fanout,
        mtu: 1500,
        rate_limit_bits: None,
        share_transfers: true,
        seed: 1,
    };
    let map = ClusterMap::seed(addr(9), &servers, &[VOTER, OTHER_VOTER].map(ServerId));
    let mut core = ClientCore::new(ClientConfig { sender, may_write: false }, map, Time::ZERO)
        .with_verifier(verifier);
    let (out, mut streams) = (&mut Outbox::default(), BTreeMap::new());
    core.on_input(
        Time::ZERO,
        Command::Start { token: 1, call, waited: Duration::ZERO, timeout },
        out,
    );
    let mut opened = BTreeMap::new();
    for now in millis.map(|millis| Time::ZERO + Duration::from_millis(millis)) {
        core.poll(now, out);
        for (stream, op) in std::mem::take(&mut out.net.stream_ops) {
            // What is sent meanwhile waits behind the handshake.
            if let StreamOp::Open(addr) = op {
                opened.entry(stream).or_insert((now, (addr.port() - 7000) / 2));
            }
            if opened.get(&stream).is_some_and(|&(at, server)| now - at < handshake(server)) {
                out.net.stream_ops.push((stream, op));
                continue;
            }
            let event = match op {
                StreamOp::Open(addr) => {
                    let server = ServerId((addr.port() - 7000) / 2);
                    streams.insert(stream, (server.0, addr.port() % 2 == 1));
                    StreamEvent::Up {
                        peer: Role::Server(server),
                        key: KeyFingerprint(0),
                        grant: None,
                    }
                }
                StreamOp::Send(Message::Request { number, request }) => {
                    let (server, is_voters_port) = streams[&stream];
                    let reply = match server {
                        // These servers have no copies. Only their voters know of any.
                        VOTER | OTHER_VOTER if !is_voters_port => Some(Reply::Unconfirmed(vec![])),
                        _ => answer(request, server),
                    };
                    let Some(reply) = reply else { continue };
                    StreamEvent::Message(Message::Reply { number, reply })
                }
                StreamOp::Send(_) => StreamEvent::Message(Message::Pong {
                    status,
                    majority_age_ms: status.leader_term.and(Some(0)),
                }),
                _ => continue,
            };
            core.on_stream(now, stream, event, out);
        }
    }
    out.effects.pop().map(|finished| finished.result)
}

/// Reads a chunk whose first holders are 1 and 2, which refuse, and 3, which is silent. From its
/// second answer on, the voter says `later`. Returns the result, if it comes within a second.
fn get_past_a_silent_holder(later: Reply) -> Option<Result<Answer, Error>> {
    let mut first = Some(Reply::Located(Some(record(1, [1, 2, 3]))));
    get(1000, Some(1), |request, server| match (request, server) {
        (Request::Locate(_), _) => Some(first.take().unwrap_or(later.clone())),
        (Request::Read(_), 1 | 2) => Some(Reply::Refused(Refusal::Unavailable)),
        (Request::Read(_), 4) => Some(Reply::Bytes("frame".into())),
        _ => None,
    })
}

#[test]
fn a_silent_holder_does_not_hide_that_the_chunk_was_retired() {
    assert!(matches!(get_past_a_silent_holder(Reply::Retired), Some(Err(Error::Retired))));
}

#[test]
fn a_silent_holder_does_not_hide_that_the_chunk_has_moved() {
    let moved = Reply::Located(Some(record(2, [1, 3, 4])));
    assert!(matches!(get_past_a_silent_holder(moved), Some(Ok(Answer::Fetched(_)))));
}

/// The reader's side has one voter, whose table is up to date, and one former holder.
#[test]
fn a_minority_reads_from_a_holder_that_the_majority_has_replaced() {
    let result = get(5000, None, |request, server| match (request, server) {
        (Request::Lookup(_), VOTER) => Some(Reply::Unconfirmed(vec![record(2, [2, 3, 4])])),
        (Request::Lookup(_), 1) => Some(Reply::Unconfirmed(vec![record(1, [1, 3, 4])])),
        (Request::Read(_), 1) => Some(Reply::Bytes("frame".into())),
        _ => None,
    });
    assert!(matches!(result, Some(Ok(Answer::Fetched(_)))), "{result:?}");
}

/// The write was never acknowledged, as the holder was cut off before it had the verdict.
#[test]
fn a_minority_reads_from_an_undecided_holder_if_any_of_its_voters_knows_of_the_commit() {
    for knowing in [VOTER, OTHER_VOTER] {
        let mut has_receipt = false;
        let result = get(5000, None, |request, server| match (request, server) {
            (Request::Receipt(_), _) => {
                has_receipt |= server == knowing;
                let receipt = Receipt { voucher: "voucher".into(), proof: "proof".into() };
                Some(Reply::Receipt((server == knowing).then(|| Box::new(receipt))))
            }
            (Request::Lookup(_), _) if server == knowing => {
                Some(Reply::Unconfirmed(vec![record(1, [1, 3, 4])]))
            }
            (Request::Lookup(_), VOTER | OTHER_VOTER | 1) => Some(Reply::Unconfirmed(vec![])),
            (Request::ReadCommitted(_), 1) if has_receipt => Some(Reply::Bytes("frame".into())),
            (Request::Read(_) | Request::ReadCommitted(_), 1) => Some(Reply::Undecided),
            _ => None,
        });
        assert!(matches!(result, Some(Ok(Answer::Fetched(_)))), "{knowing}: {result:?}");
    }
}

#[test]
fn a_read_from_holders_that_accept_streams_but_are_slow_is_busy() {
    let result = get(5100, Some(1), |request, _| match request {
        Request::Locate(_) => Some(Reply::Located(Some(record(1, [1, 2, 3])))),
        _ => None,
    });
    assert!(matches!(result, Some(Err(Error::Busy))), "{result:?}");
}

// The voter's handshake ends after 200 ms, and the holder's after 400.
#[test]
fn a_read_whose_time_runs_out_during_the_holders_handshake_is_busy() {
    let read = |timeout_ms| {
        get_with_handshakes_of(
            |_| Duration::from_millis(200),
            0..1000,
            Duration::from_millis(timeout_ms),
            SimulatedAdmin.verifier(CLUSTER),
            LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() },
            |request, _| match request {
                Request::Locate(_) => Some(Reply::Located(Some(record(1, [1, 2, 3])))),
                _ => Some(Reply::Bytes("frame".into())),
            },
        )
    };
    assert!(matches!(read(500), Some(Ok(Answer::Fetched(_)))));
    let error = read(300).and_then(Result::err);
    assert_ne!(error, Some(Error::Unavailable), "a sound holder was called unavailable");
    assert_eq!(error, Some(Error::Busy));
}

/// The error of a read whose voter's handshake takes 200 ms, and whose holders' take these times.
fn error_on_a_long_path(timeout_ms: u64, holders_ms: [u64; 3], reply: Reply) -> Option<Error> {
    let handshake_ms = |server| match server {
        1..=3 => holders_ms[usize::from(server) - 1],
        _ => 200,
    };
    let result = get_with_handshakes_of(
        |server| Duration::from_millis(handshake_ms(server)),
        0..timeout_ms + 30,
        Duration::from_millis(timeout_ms),
        SimulatedAdmin.verifier(CLUSTER),
        LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() },
        |request, server| match (request, server) {
            (Request::Locate(_), _) => Some(Reply::Located(Some(record(1, [1, 2, 3])))),
            (Request::Lookup(_), _) => Some(Reply::Unconfirmed(vec![])),
            _ => Some(reply.clone()),
        },
    );
    result.expect("it ends by its timeout").err()
}

#[test]
fn no_timeout_makes_a_sound_holder_on_a_long_path_unavailable() {
    for holders_ms in [[200; 3], [200, u64::MAX, u64::MAX], [u64::MAX, u64::MAX, 200]] {
        for timeout_ms in 202..520 {
            let error = error_on_a_long_path(timeout_ms, holders_ms, Reply::Bytes("frame".into()));
            assert!(matches!(error, None | Some(Error::Busy)), "{timeout_ms} ms: {error:?}");
        }
    }
}

/// They are asked again and again, and no such moment may turn the error into `busy`.
#[test]
fn holders_that_are_cut_off_or_have_no_copy_are_unavailable_once_they_could_have_answered() {
    for holders_ms in [[u64::MAX; 3], [200; 3], [200, 200, u64::MAX]] {
        for timeout_ms in (600..4000).step_by(37) {
            let refusal = Reply::Refused(Refusal::Unavailable);
            let error = error_on_a_long_path(timeout_ms, holders_ms, refusal);
            assert_eq!(error, Some(Error::Unavailable), "{holders_ms:?}, {timeout_ms} ms");
        }
    }
}

/// That they are running shows nothing about the third. A refusal takes up to 100 ms to come.
#[test]
fn holders_that_have_no_copy_do_not_make_a_read_busy_while_they_are_asked_again() {
    for third_ms in [u64::MAX, 200] {
        for timeout_ms in (1000..4000).step_by(37) {
            let now_ms = std::cell::Cell::new(0u64);
            let result = get_with_handshakes_of(
                |server| match server {
                    1..=3 if !now_ms.get().is_multiple_of(100) => Duration::MAX,
                    3 => Duration::from_millis(third_ms),
                    _ => Duration::from_millis(200),
                },
                (0..timeout_ms + 30).inspect(|&millis| now_ms.set(millis)),
                Duration::from_millis(timeout_ms),
                SimulatedAdmin.verifier(CLUSTER),
                LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() },
                |request, _| match request {
                    Request::Locate(_) => Some(Reply::Located(Some(record(1, [1, 2, 3])))),
                    Request::Lookup(_) => Some(Reply::Unconfirmed(vec![])),
                    _ => Some(Reply::Refused(Refusal::Unavailable)),
                },
            );
            let error = result.and_then(Result::err);
            assert_eq!(error, Some(Error::Unavailable), "{third_ms} ms, {timeout_ms} ms");
        }
    }
}

#[test]
fn a_holder_that_had_no_copy_and_is_now_busy_makes_a_read_busy() {
    let mut refusals = [Refusal::Unavailable; 3].into_iter();
    let result = get(5100, Some(1), |request, server| match (request, server) {
        (Request::Locate(_), _) => Some(Reply::Located(Some(record(1, [1, 2, 3])))),
        (Request::Lookup(_), _) => Some(Reply::Unconfirmed(vec![])),
        (_, 1) => Some(Reply::Refused(refusals.next().unwrap_or(Refusal::Busy))),
        _ => Some(Reply::Refused(Refusal::Unavailable)),
    });
    assert_eq!(result.and_then(Result::err), Some(Error::Busy));
}

// The path is so slow that a handshake takes 700 ms. It is cut 3.5 s before the read's time is up.
#[test]
fn a_reader_on_a_slow_link_is_told_unavailable_soon_after_a_cut() {
    let is_cut = std::cell::Cell::new(false);
    let result = get_with_handshakes_of(
        |_| if is_cut.get() { Duration::MAX } else { Duration::from_millis(700) },
        (0..5100).inspect(|&millis| is_cut.set(millis >= 1500)),
        Duration::from_secs(5),
        SimulatedAdmin.verifier(CLUSTER),
        LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() },
        |request, _| match request {
            Request::Locate(_) => Some(Reply::Located(Some(record(1, [1, 2, 3])))),
            _ => None,
        },
    );
    let error = result.and_then(Result::err);
    assert_ne!(error, Some(Error::Busy), "a reader that was cut off was told busy");
    assert_eq!(error, Some(Error::Unavailable));
}

/// The log names no holder. A reader that has stalled for a second leaves the servers alone for longer.
#[test]
fn under_strain_a_read_waits_longer_for_the_log_before_it_asks_every_server() {
    let asks_servers = |millis: Vec<u64>| {
        let mut has_asked = false;
        get_polled_at(
            millis.into_iter(),
            Duration::from_secs(9),
            SimulatedAdmin.verifier(CLUSTER),
            LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() },
            |request, server| {
                has_asked |= matches!(request, Request::Lookup(_)) && server == 1;
                None
            },
        );
        has_asked
    };
    assert!(asks_servers((0..2000).collect()));
    assert!(!asks_servers((0..20).chain(1000..2000).collect()));
    assert!(asks_servers((0..20).chain(1000..4000).collect()));
}

/// The reader stalls for a second, which is strain as a late pong is. No holder has the chunk.
#[test]
fn strain_that_is_long_past_does_not_make_a_read_busy() {
    for (timeout_s, expected) in [(7, Error::Busy), (9, Error::Unavailable)] {
        let result = get_polled_at(
            (0..1000).chain(2000..9100),
            Duration::from_secs(timeout_s),
            SimulatedAdmin.verifier(CLUSTER),
            LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() },
            |request, _| match request {
                Request::Locate(_) => Some(Reply::Located(Some(record(1, [1, 2, 3])))),
                _ => Some(Reply::Refused(Refusal::Unavailable)),
            },
        );
        assert_eq!(result.and_then(Result::err), Some(expected), "after {timeout_s} s");
    }
}

#[test]
fn a_minority_says_busy_if_its_holder_is_slow_or_busy_and_unavailable_if_it_has_no_copy() {
    let read = |reply: Option<Reply>| {
        get(5100, None, |request, server| match (request, server) {
            (Request::Lookup(_), VOTER) => Some(Reply::Unconfirmed(vec![record(1, [1, 2, 3])])),
            (Request::Lookup(_), _) => Some(Reply::Unconfirmed(vec![])),
            (Request::Read(_), 1) => reply.clone(),
            (Request::Read(_), _) => Some(Reply::Refused(Refusal::Unavailable)),
            _ => None,
        })
    };
    for reply in [None, Some(Reply::Refused(Refusal::Busy))] {
        let result = read(reply.clone());
        assert!(matches!(result, Some(Err(Error::Busy))), "{reply:?}: {result:?}");
    }
    let result = read(Some(Reply::Refused(Refusal::Unavailable)));
    assert!(matches!(result, Some(Err(Error::Unavailable))), "{result:?}");
}

/// The voters are slow to locate the chunk, and server 1 makes up a record and its bytes.
#[test]
fn one_server_cannot_give_a_reader_other_bytes_while_a_majority_is_in_reach() {
    let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), b"false").unwrap();
    let forged = Record { chunk, ..record(9, [1, 2, 3]) };
    let read = |honest: &[u16]| {
        let result = get(4000, Some(1), |request, server| match (request, server) {
            (Request::Lookup(_), 1) => Some(Reply::Unconfirmed(vec![forged.clone()])),
            (Request::Read(_), 1) => Some(Reply::Bytes("false".into())),
            (Request::Lookup(_), _) if honest.contains(&server) => {
                Some(Reply::Unconfirmed(vec![record(1, [2, 3, 4])]))
            }
            (Request::Read(chunk), _) if chunk == forged.chunk => {
                Some(Reply::Refused(Refusal::Unavailable))
            }
            (Request::Read(_), _) => Some(Reply::Bytes("frame".into())),
            _ => None,
        });
        let Some(Ok(Answer::Fetched(fetched))) = result else { return None };
        Some(fetched.bytes)
    };
    assert_eq!(read(&[]), None);
    assert_eq!(read(&[2, 3]), Some("frame".into()));
    assert_eq!(read(&[VOTER, OTHER_VOTER]), Some("frame".into()));
}

#[test]
fn a_listed_chunk_is_looked_up_only_if_its_holders_cannot_serve_it() {
    let read = |holders: [u16; 3], located: Reply| {
        let was_looked_up = std::cell::Cell::new(false);
        let answer = |request, server| match request {
            Request::Read(_) if holders.contains(&server) => Some(Reply::Bytes("frame".into())),
            Request::Locate(_) => {
                was_looked_up.set(true);
                Some(located.clone())
            }
            _ => Some(Reply::Refused(Refusal::Unavailable)),
        };
        let call = Call::GetListed(Box::new(record(1, [1, 2, 3])), Wanted::ALL);
        let status = LeaderStatus { leader_term: Some(1), ..Default::default() };
        let (timeout, verifier) = (Duration::from_secs(1), SimulatedAdmin.verifier(CLUSTER));
        let result = run(call, |_| Duration::ZERO, 0..1100, timeout, verifier, status, answer);
        (result.unwrap().map(|it| matches!(it, Answer::Fetched(_))), was_looked_up.get())
    };
    let moved = Reply::Located(Some(record(4, [4, 5, 6])));
    assert_eq!(read([3, 4, 5], moved.clone()), (Ok(true), false));
    assert_eq!(read([4, 5, 6], moved), (Ok(true), true));
    assert_eq!(read([4, 5, 6], Reply::Retired), (Err(Error::Retired), true));
}

fn signed_by(server: u16, record: Record) -> Record {
    let (log, key) = (Founding::first(1), SimulatedKey(CLUSTER, Role::Server(ServerId(server))));
    let voucher = Voucher::new(log, ServerId(server), &key, &[]);
    Record { receipt: Some(Box::new(Receipt::alone(&record.chunk, &voucher, &key))), ..record }
}

fn forged() -> Record {
    let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), b"false").unwrap();
    Record { chunk, ..record(9, [1, 2, 3]) }
}

/// What a reader in a minority gets if server 1 lies and server 2 holds the chunk. Both answer
/// with these records, 1 first, and all other servers are silent.
fn read_in_minority(
    has_old_copies: bool,
    lie: Option<Record>,
    truth: Option<Record>,
) -> Option<Bytes> {
    let answer = |request, server| match (request, server) {
        (Request::Lookup(_), 1) => Some(Reply::Unconfirmed(Vec::from_iter(lie.clone()))),
        (Request::Lookup(_), 2) => Some(Reply::Unconfirmed(Vec::from_iter(truth.clone()))),
        (Request::Read(chunk), 1) if chunk == forged().chunk => Some(Reply::Bytes("false".into())),
        (Request::Read(chunk), 2) if chunk != forged().chunk => Some(Reply::Bytes("frame".into())),
        _ => None,
    };
    let result = match has_old_copies {
        true => get_with(SimulatedAdmin.verifier(CLUSTER), 5100, LeaderStatus::default(), answer),
        false => get(5100, None, answer),
    };
    let Some(Ok(Answer::Fetched(fetched))) = result else { return None };
    Some(fetched.bytes)
}

#[test]
fn one_server_cannot_give_a_reader_in_a_minority_other_bytes() {
    let truth = signed_by(VOTER, record(1, [2, 3, 4]));
    let borrowed = Record { receipt: truth.receipt.clone(), ..forged() };
    for lie in [forged(), signed_by(1, forged()), borrowed] {
        let alone = read_in_minority(false, Some(lie.clone()), None);
        assert_eq!(alone, None, "the reader took made-up bytes");
        for has_old_copies in [false, true] {
            let read = read_in_minority(has_old_copies, Some(lie.clone()), Some(truth.clone()));
            assert_eq!(read, Some("frame".into()));
        }
    }
}

/// The receipt is for bytes that the ID had before its run was retired or its holders were declared
/// lost, or it is made with the key of a former voter.
#[test]
fn a_receipt_does_not_overrule_a_majority_that_is_in_reach() {
    let stale = signed_by(VOTER, forged());
    for is_located in [false, true] {
        let result = get(5100, Some(1), |request, server| match (request, server) {
            (Request::Locate(_), _) if is_located => {
                Some(Reply::Located(Some(record(1, [2, 3, 4]))))
            }
            (Request::Lookup(_), 1) => Some(Reply::Unconfirmed(vec![stale.clone()])),
            (Request::Read(_), 1) => Some(Reply::Bytes("false".into())),
            (Request::Read(_), _) => Some(Reply::Refused(Refusal::Busy)),
            _ => None,
        });
        assert!(matches!(result, Some(Err(_))), "{is_located}: {result:?}");
    }
}

#[test]
fn a_true_chunk_with_false_holders_does_not_hide_the_holder_in_reach() {
    let truth = signed_by(VOTER, record(1, [2, 3, 4]));
    let misplaced = record(1, [3, 4, 5]);
    for lie in [Record { receipt: truth.receipt.clone(), ..misplaced.clone() }, misplaced] {
        let read = read_in_minority(false, Some(lie), Some(truth.clone()));
        assert_eq!(read, Some("frame".into()));
    }
}

#[test]
fn a_copy_from_before_receipts_needs_a_second_holders_word() {
    let old = Some(record(1, [2, 3, 4]));
    assert_eq!(read_in_minority(true, old.clone(), old.clone()), Some("frame".into()));
    assert_eq!(read_in_minority(true, None, old.clone()), None);
    assert_eq!(read_in_minority(true, Some(forged()), old), None);
}

#[test]
fn a_successor_in_a_minority_does_not_hide_a_copy_from_before_receipts() {
    for in_minority in [true, false] {
        let status =
            LeaderStatus { leader_term: Some(1), shut: true, in_minority, ..Default::default() };
        let answer = |request, server| match (request, server) {
            (Request::Locate(_), _) => Some(Reply::Refused(Refusal::Unavailable)),
            (Request::Lookup(_), 2 | 3) => Some(Reply::Unconfirmed(vec![record(1, [2, 3, 4])])),
            (Request::Read(_), 2) => Some(Reply::Bytes("frame".into())),
            _ => None,
        };
        let result = get_with(SimulatedAdmin.verifier(CLUSTER), 5100, status, answer);
        assert_eq!(matches!(result, Some(Ok(Answer::Fetched(_)))), in_minority, "{result:?}");
    }
}

/// The old log may be live beyond a cut, and confirm generation 2 a moment later.
#[test]
fn a_successors_generation_is_given_only_if_it_is_confirmed() {
    let high = Founding::LEGACY.successor(9).unwrap().first_generation();
    let locate = |generation, leader_term: Option<u64>, shut, teller| {
        let told = signed_by(VOTER, record(generation, [2, 3, 4]));
        let answer = |request, server| match request {
            Request::Locate(_) => leader_term.and(Some(Reply::Located(Some(told.clone())))),
            _ => Some(Reply::Unconfirmed(Vec::from_iter((server == teller).then(|| told.clone())))),
        };
        let (call, verifier) =
            (Call::Locate(told.chunk.id.clone()), SimulatedAdmin.verifier(CLUSTER));
        let status = LeaderStatus { leader_term, shut, ..Default::default() };
        let timeout = Duration::from_secs(5);
        match run(call, |_| Duration::ZERO, 0..5100, timeout, verifier, status, answer) {
            Some(Ok(Answer::Located(it))) => (it.record.placement.generation, it.confirmed),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(locate(high, Some(1), true, VOTER), (0, false), "from a shut successor");
    assert_eq!(locate(high, None, false, VOTER), (0, false), "from a voter's table");
    assert_eq!(locate(high, None, false, 2), (0, false), "from a holder's note");
    assert_eq!(locate(high, Some(1), false, VOTER), (high, true));
    assert_eq!(locate(7, None, false, 2), (7, false));
}

#[test]
fn a_lookup_for_a_write_ends_within_two_seconds_in_a_minority() {
    let call = Call::LocateByMajority(ChunkId::new("run/1").unwrap());
    let (verifier, timeout) = (SimulatedAdmin.verifier(CLUSTER), Duration::from_secs(10));
    let silence = |_, _| None;
    let ended =
        run(call, |_| Duration::ZERO, 0..2000, timeout, verifier, LeaderStatus::default(), silence);
    assert_eq!(ended.map(Result::err), Some(Some(Error::NoMajority)));
}

#[test]
fn one_server_cannot_pass_other_bytes_off_as_a_copy_from_before_receipts() {
    let read = read_in_minority(true, Some(forged()), None);
    assert_eq!(read, None, "the reader took made-up bytes");
}

#[test]
fn the_record_of_another_id_is_no_answer() {
    let holders = [0, 1, 2].map(|n| Holder { server: ServerId(n), incarnation: 1 });
    let chunk = Chunk::of(ChunkId::new("run/2").unwrap(), b"").unwrap();
    let record = Record::new(chunk, Placement { generation: 1, holders });
    let mut read = Read::new(Time::ZERO, ChunkId::new("run/1").unwrap(), Some(Wanted::ALL));
    read.on_unconfirmed(record);
    assert!(read.unconfirmed.is_empty());
}
