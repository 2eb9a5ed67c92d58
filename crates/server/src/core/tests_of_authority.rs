//! A server with one committed copy, against a peer that says whatever it likes.

use std::collections::BTreeSet;

use chunkcast_store::{Copy, Identity, LogBinding};
use chunkcast_wire::{
    Admission, Claims, ClusterId, Founding, Incarnations, LeaderStatus, Location, MapUpdate, Mark,
    Message, Outcome, Reply, Request, Retirable, Retirement, Role, Seat, ServerId, SimulatedAdmin,
    SimulatedKey, StreamOp, VoterCertificateSigner,
};

use super::tests::{bind, chunk, news, page, placement};
use super::*;

const CLUSTER: ClusterId = ClusterId(1);
const VOTER: ServerId = ServerId(1);
const THIEF: ServerId = ServerId(2);

fn location(server: u16) -> Location {
    let addr = format!("10.0.0.{server}:7000").parse().unwrap();
    Location { server: ServerId(server), rack: server, addr }
}

#[derive(Default)]
struct Seen {
    registered: bool,
    /// The log and the version of the server's map in the end.
    map: (Option<Founding>, u64),
    deleted: bool,
    unexplained: u64,
    had_count_at_report: Option<bool>,
    /// For each report, the count that has come since the one before.
    counts_at_reports: Vec<u64>,
}

/// The real voter is gone. The thief hands out a map of `founding` in which it is the only voter,
/// makes the server claim its copy again, says that the run is retired, and offers `retirement`.
/// It has a voter certificate from the real voter, as if it had once had a seat.
fn attack(founding: Founding, retirement: Retirement) -> Seen {
    attack_with(founding, Role::Server(VOTER), retirement)
}

/// The same, with a voter certificate that `signer` has signed.
fn attack_with(founding: Founding, signer: Role, retirement: Retirement) -> Seen {
    attack_saying(Outcome::Retired, founding, signer, retirement)
}

/// The same, with this outcome for each claim.
fn attack_saying(said: Outcome, founding: Founding, signer: Role, retirement: Retirement) -> Seen {
    let map = ClusterMap::seed(location(0).addr, &[0, 1, 2].map(location), &[VOTER]);
    let seats = vec![Seat { id: SeatId(9), server: THIEF, joining: None }];
    let voter_certificates = vec![SimulatedKey(CLUSTER, signer).voter_certificate(founding, THIEF)];
    let forged = MapUpdate {
        version: u64::MAX,
        seats,
        voter_certificates,
        founding: Some(founding),
        ..map.whole()
    };
    let disk = Recovered {
        identity: Identity { incarnation: 1, session: 1, expiries_made_good: 0 },
        log_binding: LogBinding { founding: Some(Founding::first(1)), ..LogBinding::default() },
        ..Recovered::default()
    };
    let config = ServerConfig::new(location(0), SimulatedAdmin.verifier(CLUSTER), 1);
    let (assembler, mut now) = (chunkcast_store::assembler(), Time::ZERO);
    let mut core = ServerCore::new(config, map, vec![Some(disk)], assembler, now);
    let (mut out, mut seen, mut to_thief) = (Outbox::default(), Seen::default(), BTreeSet::new());
    let (mut has_count, mut new_count, mut catalogue) = (false, 0, Default::default());
    let visit = StreamId::Accepted(1);
    core.on_stream(now, visit, StreamEvent::up_with_usual_key(Role::Server(THIEF)), &mut out);
    core.on_stream(now, visit, StreamEvent::Message(Message::Map(forged.clone())), &mut out);
    for _ in 0..1000 {
        now += Duration::from_millis(10);
        core.poll(now, &mut out);
        for (stream, op) in std::mem::take(&mut out.net.stream_ops) {
            let reply = |reply| Message::Reply { number: 0, reply };
            let status = LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() };
            let pong = Message::Pong { status, majority_age_ms: Some(0) };
            let answers = match op {
                StreamOp::Open(addr) if addr.ip() == location(THIEF.0).addr.ip() => {
                    to_thief.insert(stream);
                    let up = StreamEvent::up_with_usual_key(Role::Server(THIEF));
                    core.on_stream(now, stream, up, &mut out);
                    continue;
                }
                StreamOp::Send(message) if to_thief.contains(&stream) => match message {
                    Message::Request { request: Request::Map, .. } => {
                        vec![reply(Reply::Map(forged.clone()))]
                    }
                    Message::Synced(it) => vec![news(founding, 1, 1, it.session)],
                    Message::Request { number, request: Request::Catalogue { from } } => {
                        let reply = page(founding, std::slice::from_ref(&retirement), from);
                        vec![Message::Reply { number, reply }]
                    }
                    Message::Attach { .. } => vec![Message::Map(forged.clone()), pong],
                    Message::Register(request, ..) => {
                        seen.registered = true;
                        let incarnations = Incarnations::one(1);
                        let admission = Admission::Welcome {
                            session: 2,
                            incarnations: incarnations.into(),
                            expiries: 1,
                        };
                        vec![Message::Admitted { nonce: request.nonce, admission }]
                    }
                    Message::Claims(Claims { session, claims, .. }) => {
                        let outcomes = claims.iter().map(|it| (it.number, said));
                        vec![Message::Outcomes { session, outcomes: outcomes.collect() }]
                    }
                    Message::Unexplained { copies } => {
                        (seen.unexplained, new_count, has_count) = (copies, copies, true);
                        continue;
                    }
                    Message::Reported { .. } => {
                        seen.had_count_at_report.get_or_insert(has_count);
                        seen.counts_at_reports.push(std::mem::take(&mut new_count));
                        vec![pong]
                    }
                    Message::Standby => continue,
                    _ => vec![pong],
                },
                _ => continue,
            };
            for answer in answers {
                core.on_stream(now, stream, StreamEvent::Message(answer), &mut out);
            }
        }
        for effect in std::mem::take(&mut out.effects) {
            let ServerEffect::Job { tag, job, .. } = effect else { continue };
            let done = match job {
                Job::List { after, .. } | Job::Walk { after, .. } => {
                    let copy = Copy { chunk: chunk(1), noted: Some(placement()) };
                    let listed = !seen.deleted && after < Some(chunk(1));
                    Done::Listed(Vec::from_iter(listed.then_some(copy)))
                }
                Job::Verify(_) => Done::Kept { mark: Mark::default() },
                _ if let Some(done) = bind(&mut catalogue, &job) => done,
                Job::SaveIdentity(_) | Job::SaveMap(_) | Job::SaveScrubCursor(_) | Job::Measure => {
                    Done::Saved
                }
                _ => {
                    seen.deleted = true;
                    Done::Saved
                }
            };
            core.on_input(now, JobDone { tag, result: Ok(done) }, &mut out);
        }
    }
    seen.map = (core.attachment.map().founding, core.attachment.map().version);
    seen
}

fn signed(cluster: ClusterId, name: &str) -> Retirement {
    SimulatedAdmin.retire(cluster, Retirable::from_name(name).unwrap())
}

#[test]
fn a_peers_map_deletes_nothing_without_an_admins_signature() {
    let genuine = signed(CLUSTER, "run/");
    let forgeries = [
        Retirement { signature: Default::default(), ..genuine.clone() },
        Retirement { target: genuine.target.clone(), ..signed(CLUSTER, "another/") },
        signed(ClusterId(2), "run/"),
    ];
    for forgery in forgeries {
        let seen = attack(Founding::first(1), forgery);
        assert_eq!((seen.registered, seen.deleted, seen.unexplained), (true, false, 1));
    }
    assert!(attack(Founding::first(1), genuine).deleted, "the signature alone was missing");
}

#[test]
fn another_foundings_log_is_not_heard_at_all() {
    let seen = attack(Founding::first(2), signed(CLUSTER, "run/"));
    assert!(!seen.registered && !seen.deleted);
}

#[test]
fn an_ordinary_servers_map_neither_redirects_a_server_nor_uses_up_the_versions() {
    let seen = attack_with(Founding::first(1), Role::Server(THIEF), signed(CLUSTER, "run/"));
    assert_eq!((seen.registered, seen.map), (false, (Some(Founding::first(1)), 0)));
}

#[test]
fn only_an_admins_signature_replaces_the_log() {
    let successor = Founding::first(1).successor(1).unwrap();
    let follows = |signer| attack_with(successor, signer, signed(CLUSTER, "other/")).map.0;
    for signer in [Role::Server(THIEF), Role::Server(VOTER), Role::Writer] {
        assert_eq!(follows(signer), Some(Founding::first(1)), "{signer:?}");
    }
    assert_eq!(follows(Role::Admin), Some(successor), "the signature alone was missing");
}

#[test]
fn a_successor_is_told_of_unexplained_copies_before_the_report_ends() {
    let successor = Founding::first(1).successor(1).unwrap();
    let seen = attack_with(successor, Role::Admin, signed(CLUSTER, "other/"));
    assert_eq!(seen.had_count_at_report, Some(true));
}

/// A report is repeated when a leader has died with it, and so with the count that went before it.
#[test]
fn the_count_of_unexplained_copies_is_repeated_with_each_report() {
    let successor = Founding::first(1).successor(1).unwrap();
    let seen = attack_saying(Outcome::Conflict, successor, Role::Admin, signed(CLUSTER, "other/"));
    let counts = seen.counts_at_reports;
    assert!(counts.len() > 1 && counts.iter().all(|&it| it == 1), "{counts:?}");
}
