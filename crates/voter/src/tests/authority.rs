//! Who may retire a run, and who is heard as a voter.

use chunkcast_placement::Command;
use chunkcast_wire::*;

use super::SECOND;
use super::cluster::{CLIENT, CLUSTER, Cluster, chunk, location};
use super::upkeep::has_five_seats_without;
use crate::channel::Channel;
use crate::counts::Count;
use crate::voter_message::VoterMessage;

const PROBE: VoterMessage =
    VoterMessage::Probe(Count { boot: 0, channel: Channel::Bulk, round_trips: 0 });

fn signed(name: &str) -> Retirement {
    SimulatedAdmin.retire(CLUSTER, Retirable::from_name(name).unwrap())
}

#[test]
fn a_voters_key_cannot_retire_a_run() {
    let mut cluster = Cluster::start(9, 1);
    cluster.write(0..3, &[5, 6, 7]);
    let leader = cluster.leader();
    let thief = (leader + 1) % 5;
    let run = Run::new(chunk(0).id.as_str().split('/').next().unwrap()).unwrap();
    let genuine = signed(run.prefix());
    let forged = Retirement { target: genuine.target.clone(), ..signed("another/") };

    let mut batch = Vec::new();
    Command::RetireUnsigned(run).append_to(&mut batch);
    Command::Retire(forged.clone()).append_to(&mut batch);
    for voter_message in [VoterMessage::Forward(batch.into()), VoterMessage::Retire(forged.clone())]
    {
        cluster.connection(thief).say_aside(location(leader).voter_addr(), voter_message.message());
    }
    let denied = Reply::Refused(Refusal::Denied);
    assert_eq!(cluster.ask_as(thief, leader, Request::Retire(forged.clone())), denied);
    assert_eq!(cluster.ask(leader, Request::Retire(forged)), denied);
    cluster.run(SECOND);
    assert!((0..5).all(|voter| cluster.list(voter).len() == 3));

    assert_eq!(cluster.ask(thief, Request::Retire(genuine.clone())), Reply::Done);
    assert_eq!(cluster.ask(leader, Request::Locate(chunk(0).id)), Reply::Retired);
    assert_eq!(cluster.ask(thief, Request::Retire(genuine.clone())), Reply::Done);
    let Reply::Catalogue { page, .. } = cluster.ask_as(8, thief, Request::Catalogue { from: 0 })
    else {
        panic!()
    };
    assert_eq!(Vec::from_iter(page.iter().filter_map(|it| it.fact.order())), [&genuine]);
}

#[test]
fn no_clients_key_can_claim_or_vote() {
    let mut cluster = Cluster::start(6, 6);
    let founding = cluster.status().custody.founding.unwrap();
    let (server, disks) = (ServerId(5), vec![Some(DiskState::default())]);
    let claims = vec![Claim { number: 1, chunk: chunk(0), kind: ClaimKind::Holds }];
    let key = SimulatedKey(CLUSTER, Role::Admin);
    let receipt = Receipt::alone(&chunk(0), &Voucher::new(founding, server, &key, &[]), &key);
    let forbidden = [
        Message::Claims(Claims { server, session: 1, disk: 0, mark: Mark::default(), claims }),
        Message::Register(
            Registration { location: location(5), nonce: 1, replaces: 1, disks },
            Vec::new(),
            chunkcast_wire::Build::own(),
        ),
        Message::Reported { session: 1, complete: true, sites: Vec::new() },
        Message::Proof(chunk(0), receipt),
        PROBE.message(),
    ];
    for role in [Role::Reader, Role::Writer, Role::Admin] {
        cluster.client_role = role;
        for message in &forbidden {
            let answer = cluster.say(CLIENT, 0, message.clone());
            assert_eq!(answer, StreamEvent::Closed { denied: false }, "{role:?}: {message:?}");
        }
    }
}

/// Not even with an order that an admin has signed. Server 1 is a voter, and 5 is none.
#[test]
fn only_an_admins_key_can_ask_a_voter_to_drain_retire_or_recover() {
    let mut cluster = Cluster::start(6, 7);
    cluster.write(0..1, &[3, 4, 5]);
    let forbidden = [
        Request::DrainAsOf { server: ServerId(4), draining: true, map_version: 0 },
        Request::Retire(signed(&format!("{}/", chunk(0).id.as_str().split('/').next().unwrap()))),
        Request::Recovery(RecoveryRequest::Step(RecoveryStep::DeclareLost(vec![ServerId(4)]))),
    ];
    let clients = [Role::Reader, Role::Writer].map(|role| (CLIENT, role));
    for (from, role) in clients.into_iter().chain([(1, Role::Reader), (5, Role::Reader)]) {
        cluster.client_role = role;
        for request in &forbidden {
            let reply = cluster.ask_as(from, 0, request.clone());
            assert_eq!(reply, Reply::Refused(Refusal::Denied), "{from}, {role:?}: {request:?}");
        }
    }
}

#[test]
fn retiring_what_does_not_exist_leaves_its_name_free() {
    let mut cluster = Cluster::start(6, 2);
    let id = chunk(0).id;
    let run = format!("{}/", id.as_str().split('/').next().unwrap());
    assert_eq!(cluster.ask(0, Request::Retire(signed(&run))), Reply::Located(None));
    cluster.write(0..1, &[3, 4, 5]);
    assert_eq!(cluster.ask(0, Request::Retire(signed(&format!("{id}/")))), Reply::Located(None));
    assert_eq!((cluster.list(0).len(), cluster.status().custody.retirements), (1, 0));
}

#[test]
fn only_an_admin_with_a_true_signature_can_retire_a_name_that_holds_nothing() {
    let mut cluster = Cluster::start(6, 2);
    let order = Request::RetireEvenIfAbsent(signed("movie"));
    let forged = Retirement { target: signed("movie").target, ..signed("another") };
    let denied = Reply::Refused(Refusal::Denied);
    assert_eq!(cluster.ask(0, Request::RetireEvenIfAbsent(forged)), denied);
    cluster.client_role = Role::Writer;
    assert_eq!(cluster.ask(0, order.clone()), denied);
    cluster.client_role = Role::Admin;
    assert_eq!(cluster.ask(0, order), Reply::Done);
    assert_eq!(cluster.ask(1, Request::Locate("movie".parse().unwrap())), Reply::Retired);
}

#[test]
fn a_server_that_never_had_a_seat_is_not_heard_by_the_voters() {
    const THIEF: u16 = 5;
    let mut cluster = Cluster::start(6, 3);
    let founding = cluster.status().custody.founding.unwrap();
    let own = SimulatedKey(CLUSTER, Role::Server(ServerId(THIEF)))
        .voter_certificate(founding, ServerId(THIEF));
    // Every kind of message passes the same check, and this one would be answered.
    for voter_message in [PROBE, VoterMessage::VoterCertificates(founding, vec![own]), PROBE] {
        assert_eq!(
            cluster.say(THIEF, 0, voter_message.message()),
            StreamEvent::Closed { denied: false }
        );
    }
    assert!(matches!(cluster.say(1, 0, PROBE.message()), StreamEvent::Message(_)));
}

/// The first founder sleeps while each of the others is replaced, and then its own seat.
#[test]
fn a_voter_hears_those_that_were_all_seated_after_its_time() {
    let mut cluster = Cluster::start(10, 4);
    cluster.write(0..3, &[7, 8, 9]);
    let mut gone = Vec::new();
    cluster.stop_voter(0);
    cluster.cut.insert(0);
    for founder in 0..5 {
        if founder > 0 {
            cluster.kill(founder);
        }
        gone.push(founder);
        let seated = |c: &mut Cluster| {
            let leader = c.leader();
            let seats = &c.voters[&leader].core.state_machine().map().seats;
            seats.len() == 5 && seats.iter().all(|it| !gone.contains(&it.server.0))
        };
        cluster.until("the new seat", seated);
    }
    assert!(has_five_seats_without(&cluster.status(), &gone));
    cluster.cut.clear();
    cluster.open_voter(0);
    let leader = cluster.leader();
    let map = cluster.voters[&leader].core.state_machine().map().clone();
    let mut answer = |voter_message: VoterMessage| cluster.say(leader, 0, voter_message.message());
    assert_eq!(answer(PROBE), StreamEvent::Closed { denied: false });
    let shown =
        VoterMessage::VoterCertificates(map.founding.unwrap(), map.voter_certificates).message();
    cluster.connection(leader).say_aside(location(0).voter_addr(), shown);
    assert!(matches!(cluster.say(leader, 0, PROBE.message()), StreamEvent::Message(_)));
}

const SUSPECTS: Suspects = Suspects([Some(ServerId(5)), None, None], Suspicion(1));

/// Server 8 claims the place of server 5, which then claims its copy again.
fn frees_its_copy_after(before: impl Fn(&mut Cluster)) -> bool {
    let mut cluster = Cluster::start(9, 5);
    cluster.write(0..2, &[5, 6, 7]);
    before(&mut cluster);
    for (server, kind) in [(8, ClaimKind::Replaces(SUSPECTS)), (5, ClaimKind::Holds)] {
        cluster.connection(server).claim(chunk(0), kind);
        cluster.run(SECOND);
    }
    cluster.connections[&5].outcomes.iter().any(|it| matches!(it.1, Outcome::Surplus { .. }))
}

#[test]
fn a_servers_key_cannot_have_another_servers_copy_deleted() {
    assert!(!frees_its_copy_after(|_| {}), "an honest holder was told to free its copy");
    assert!(!frees_its_copy_after(|cluster| {
        let reply = cluster.ask_as(8, 0, Request::Suspect(chunk(0).id, SUSPECTS));
        assert_eq!(reply, Reply::Refused(Refusal::Denied));
    }));
}

#[test]
fn a_writers_suspicion_counts_for_one_chunk_and_not_for_long() {
    let suspect = |cluster: &mut Cluster, number| {
        assert_eq!(cluster.ask(0, Request::Suspect(chunk(number).id, SUSPECTS)), Reply::Done);
    };
    assert!(frees_its_copy_after(|cluster| suspect(cluster, 0)));
    assert!(!frees_its_copy_after(|cluster| suspect(cluster, 1)));
    assert!(!frees_its_copy_after(|cluster| {
        suspect(cluster, 0);
        cluster.run(2 * timeouts::CLAIM_EXPIRY);
    }));
}

#[test]
fn servers_get_the_position_of_a_retirement_without_waiting_for_a_ping() {
    let mut cluster = Cluster::start(9, 1);
    cluster.run(SECOND);
    let leader = cluster.leader();
    let indexes = |cluster: &mut Cluster| {
        Vec::from_iter((0..9).map(|server| cluster.connection(server).position.unwrap().index))
    };
    for name in ["a/", "b/", "c/"] {
        let before = indexes(&mut cluster).into_iter().max();
        assert_eq!(cluster.ask(leader, Request::RetireEvenIfAbsent(signed(name))), Reply::Done);
        cluster.run(SECOND / 16);
        assert!(indexes(&mut cluster).into_iter().min() > before, "{name}");
    }
}
