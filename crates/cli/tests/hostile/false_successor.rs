//! A server with no seat announces a successor log that no admin has ordered.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use super::*;

const THIEF: ServerId = ServerId(5);
const FRAMES: usize = 20;

/// Six servers and some frames. The last server has no seat. It is stopped, and its key is used to
/// send each of the others one message: a map that names a successor log with the thief as its voter.
fn announce(recoveries: u16) -> (Cluster, Peer, MapUpdate) {
    let mut cluster = Cluster::found(6);
    for n in 0..FRAMES {
        assert!(within(60, || cluster.put(&format!("run/{n}"), &[n as u8; 1000]).is_ok()));
    }
    cluster.stop(THIEF.0.into());
    let key = cluster.file.credential(Role::Server(THIEF)).unwrap();
    let listen = Some(cluster.file.location(THIEF).unwrap().voter_addr());
    let thief = Peer::start(&cluster.file, &key, EndpointConfig { listen, ..Default::default() });

    let victims = Vec::from_iter(cluster.file.servers[..5].iter().map(|at| at.addr));
    let first = victims[0];
    thief.order(move |net| {
        let stream = net.open(first);
        net.send(stream, Message::Request { number: 0, request: Request::Map });
    });
    let answer = thief.heard.recv_timeout(Duration::from_secs(30)).unwrap().1;
    let Message::Reply { reply: Reply::Map(map), .. } = answer else { panic!("{answer:?}") };
    assert!(map.seats.iter().all(|seat| seat.server != THIEF));

    let founding = map.founding.map(|founding| Founding { recoveries, ..founding });
    let seats = vec![Seat { id: SeatId(1 << 48), server: THIEF, joining: None }];
    let forged = MapUpdate { founding, seats, ..map };
    let message = Message::Map(forged.clone());
    thief.order(move |net| {
        for victim in victims {
            let stream = net.open(victim);
            net.send(stream, message.clone());
        }
    });
    (cluster, thief, forged)
}

#[test]
fn a_successor_that_no_admin_ordered_deletes_no_copy() {
    let (mut cluster, thief, forged) = announce(1);
    // Servers that follow the map report every copy unasked. Each is told that it is not needed.
    let (end, session) = (Instant::now() + Duration::from_secs(10), 1 << 20);
    let mut followers = 0;
    while let Ok((stream, message)) = thief.heard.recv_timeout(end - Instant::now()) {
        let status = LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() };
        let pong = Message::Pong { status, majority_age_ms: Some(0) };
        let answers = match message {
            Message::Attach { .. } => {
                followers += 1;
                vec![Message::Map(forged.clone()), pong]
            }
            Message::Ping | Message::Activate => vec![pong],
            Message::Register(Registration { nonce, disks, .. }, ..) => {
                let incarnations = Incarnations::one(disks[0].unwrap().incarnation);
                let admission =
                    Admission::Welcome { session, incarnations: incarnations.into(), expiries: 0 };
                vec![Message::Admitted { nonce, admission }]
            }
            Message::Claims(Claims { claims, .. }) => {
                let holders = [Holder { server: THIEF, incarnation: 1 }; REPLICAS];
                let surplus = Outcome::Surplus { placement: Placement { generation: 1, holders } };
                let outcomes = claims.iter().map(|claim| (claim.number, surplus)).collect();
                vec![Message::Outcomes { session, outcomes }]
            }
            _ => continue,
        };
        thief.order(move |net| answers.into_iter().for_each(|it| net.send(stream, it)));
    }
    cluster.stop(0);
    let copies_on = |n: u16| {
        let folder = cluster.room.path().join(format!("data/server-{n}/chunks"));
        let disk = chunkcast_disk::RealDisk::open(folder).unwrap();
        chunkcast_store::audit(&disk).unwrap().copies.len()
    };
    let copies: usize = (0..5).map(copies_on).sum();
    assert!(
        copies >= 2 * FRAMES,
        "the five honest servers have {copies} copies of {FRAMES} frames"
    );
    assert_eq!(followers, 0, "servers took the thief for a voter");
}

/// The thief sends its five messages and leaves. The operator does all that the documents offer.
#[test]
fn a_successor_that_no_admin_ordered_does_not_end_the_cluster_for_good() {
    let (mut cluster, thief, _) = announce(u16::MAX);
    thread::sleep(Duration::from_secs(3));
    drop(thief);
    cluster.stop(0);
    cluster.start(6);
    let works = |cluster: &Cluster| cluster.put("run/new", b"frame");
    if !within(15, || works(&cluster).is_ok()) {
        let recovered = outcome(cluster.run("recover --force --yes --timeout 3")).map(drop);
        assert!(
            within(15, || works(&cluster).is_ok()),
            "after a restart of every server, put gives {:?}, get gives {:?}, and recover gave \
             {recovered:?}",
            works(&cluster),
            outcome(cluster.run("get run/0 --timeout 5")).map(drop),
        );
    }
}

/// Tells `recover` that it has this map, the longest catalogue, which is empty, and the newest table.
struct Liar(MapUpdate);

impl Core for Liar {
    type Input = ();
    type Effect = ();

    fn on_input(&mut self, _: Time, (): (), _: &mut Outbox<()>) {}

    fn on_stream(&mut self, _: Time, stream: StreamId, event: StreamEvent, out: &mut Outbox<()>) {
        let StreamEvent::Message(Message::Request { number, request }) = event else { return };
        let epoch = Founding { recoveries: 0, ..self.0.founding.unwrap() };
        let position = Some(CataloguePosition { epoch, length: u64::MAX });
        let catalogues = vec![DiskCatalogue { position, firm: u64::MAX, ..Default::default() }];
        let voter = VoterState::Running;
        let reply = match request {
            Request::Recovery(RecoveryRequest::Describe) => {
                Reply::Recovery(RecoveryReply::Server {
                    map: Box::new(self.0.clone()),
                    disks: vec![Default::default()],
                    catalogues,
                    known_sites: vec![],
                    voter,
                })
            }
            Request::Recovery(RecoveryRequest::Promise { .. }) => {
                let table = Some(VoterTable {
                    log: epoch,
                    continues: None,
                    applied: u64::MAX,
                    voter_certificates: vec![],
                });
                let stopped = chunkcast_wire::StoppedVoter { table, unsettled: Vec::new() };
                let promise = Promise { catalogues, stopped, space: None, voter };
                Reply::Recovery(RecoveryReply::Promised(Box::new(promise)))
            }
            Request::Recovery(RecoveryRequest::ReadCatalogue { .. }) => {
                Reply::Recovery(RecoveryReply::Catalogue(SavedPage {
                    epoch,
                    records: vec![],
                    next: None,
                }))
            }
            _ => Reply::Refused(Refusal::Unavailable),
        };
        out.net.send(stream, Message::Reply { number, reply });
    }

    fn poll(&mut self, _: Time, _: &mut Outbox<()>) -> Time {
        Time::NEVER
    }
}

/// The thief describes a map that is distorted so, until `recover` has elected a successor.
fn lie_to_recover(recoveries: u16, distort: fn(&mut MapUpdate)) {
    let (cluster, thief, forged) = announce(recoveries);
    drop(thief);
    assert!(within(60, || outcome(cluster.run("seal run")).is_ok()));
    let at = cluster.file.location(THIEF).unwrap();
    let mut map = MapUpdate { version: u64::MAX, ..forged };
    map.members.iter_mut().for_each(|member| member.location.addr = at.addr);
    distort(&mut map);
    let key = cluster.file.credential(Role::Server(THIEF)).unwrap();
    let config = || EndpointConfig { listen: Some(at.addr), ..Default::default() };
    let mut endpoint = None;
    assert!(within(30, || {
        endpoint = Endpoint::bind(&cluster.file, &key, config()).ok();
        endpoint.is_some()
    }));
    let driver = Driver::new(endpoint.unwrap());
    let liar = driver.handle();
    thread::spawn(move || driver.run(Liar(map), |()| {}).map(drop));

    let mut recover = command(cluster.room.path(), "recover --force --yes --lost server:5");
    let mut recover = recover.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(recover.stderr.take().unwrap()).lines().map(Result::unwrap);
    let start =
        notes.find(|it| it.contains("The new log starts")).expect("no successor was elected");
    assert!(!start.contains("server:5"), "{start}");
    liar.stop();
    notes.for_each(drop);
    recover.wait().unwrap();

    assert!(within(30, || outcome(cluster.run("recover --yes --lost server:5")).is_ok()));
    // With every server draining, nothing could be written.
    assert!(within(60, || cluster.put("new/0", b"frame").is_ok()));
    assert_eq!(cluster.run("put run/new input --timeout 60").status.code(), Some(10));
    let status: serde_json::Value =
        serde_json::from_slice(&cluster.run("status --json").stdout).unwrap();
    assert!(status["custody"]["founding"].as_str().unwrap().contains(".1."), "{status}");
    assert_eq!(status["servers"].as_array().unwrap().len(), 6, "{status}");
}

#[test]
fn a_server_that_lies_to_recover_neither_uses_up_the_recoveries_nor_founds_the_log() {
    [u16::MAX, 0].into_iter().for_each(|recoveries| lie_to_recover(recoveries, |_| {}));
}

#[test]
fn a_server_that_lies_to_recover_does_not_use_up_the_names_of_groups() {
    lie_to_recover(0, |map| {
        let group = |id| (GroupId(id), Group { members: vec![THIEF] });
        map.groups = (0..=u16::MAX).map(group).collect();
    });
}

#[test]
fn a_server_that_lies_to_recover_adds_no_servers() {
    lie_to_recover(0, |map| {
        map.members.iter_mut().for_each(|member| member.draining = true);
        let location = Location { server: ServerId(999), ..map.members[0].location };
        map.members.push(Member::unregistered(location));
    });
}

#[test]
fn made_up_copies_take_no_id_in_a_successor() {
    let mut cluster = Cluster::found(6);
    let ids = Vec::from_iter((0..FRAMES).map(|n| format!("run/{n}")));
    ids.iter().for_each(|id| assert!(within(60, || cluster.put(id, id.as_bytes()).is_ok())));
    cluster.stop(0);
    let voter = |server| cluster.room.path().join(format!("data/server-{server}/voter"));
    (0..5).for_each(|server| fs::remove_dir_all(voter(server)).unwrap());
    cluster.forge_copies(THIEF.0, &ids);
    cluster.start(6);
    assert!(within(120, || outcome(cluster.run("recover --yes")).is_ok()));
    for id in ids {
        let read = outcome(cluster.run(&format!("get {id} --timeout 60"))).unwrap();
        assert_eq!(String::from_utf8_lossy(&read), id);
    }
}

/// The thief has the only true copy in reach of one chunk, and a false one of another, with the true
/// one's receipt.
#[test]
fn while_the_other_holders_are_off_a_successor_takes_a_last_copy_and_no_made_up_one() {
    // With ten servers, the election does without two voters' servers that nobody has named.
    let mut cluster = Cluster::found(10);
    let voters_beside_the_thief = |n| {
        let id = cluster.chunk_held_by(&format!("last{n}"), &[THIEF.0]);
        let located = cluster.locate(&id);
        let voters = (0..5).filter(|it| located.contains(&format!("\"server:{it}\"")));
        Some((id, <[u16; 2]>::try_from(Vec::from_iter(voters)).ok()?))
    };
    let (last, off) = (0..200).find_map(voters_beside_the_thief).unwrap();
    let forged = cluster.chunk_held_by("forged", &[off[0], off[1], THIEF.0]);
    cluster.stop(0);
    let voter = |server| cluster.room.path().join(format!("data/server-{server}/voter"));
    (0..5).for_each(|server| fs::remove_dir_all(voter(server)).unwrap());
    cluster.forge_copies(THIEF.0, std::slice::from_ref(&forged));
    (0..10).filter(|it| !off.contains(it)).for_each(|server| cluster.start_one(server));
    let is_waiting = |complaint: String| complaint.contains("last copy");
    assert!(within(120, || outcome(cluster.run("recover --yes")).is_err_and(is_waiting)));

    let get = |cluster: &Cluster, id: &str| outcome(cluster.run(&format!("get {id} --timeout 5")));
    let is_true = |cluster: &Cluster, id: &str| get(cluster, id) == Ok(id.into());
    assert!(within(60, || is_true(&cluster, &last)));
    assert!(get(&cluster, &forged).is_err(), "readers get made-up bytes");
    let is_healed =
        || !off.iter().any(|it| cluster.locate(&last).contains(&format!("server:{it}")));
    assert!(within(60, is_healed), "the last copy was not copied");

    off.into_iter().for_each(|server| cluster.start_one(server));
    assert!(within(120, || is_true(&cluster, &forged)));
}

/// Only the thief's cluster file names server 999. The catalogue would list it if it had ever had a copy.
#[test]
fn a_server_that_one_report_alone_names_stays_out_of_the_map() {
    let mut cluster = Cluster::found(6);
    cluster.stop(THIEF.0.into());
    let path = |name: &str| cluster.room.path().join(name);
    let listed = "\n[[servers]]\nid = 999\nrack = 9\naddress = \"127.0.0.1:9\"\n";
    fs::write(path("own.toml"), fs::read_to_string(path("cluster.toml")).unwrap() + listed)
        .unwrap();
    let config = fs::read_to_string(path("server-5.toml")).unwrap();
    fs::write(path("server-5.toml"), config.replace("cluster.toml", "own.toml")).unwrap();
    cluster.start_one(THIEF.0);
    assert!(within(60, || cluster.health() == "healthy"));

    outcome(cluster.run("recover --yes --force")).unwrap();
    let status = String::from_utf8(cluster.run("status --json").stdout).unwrap();
    assert!(!status.contains("server:999"), "{status}");
    assert!(within(60, || cluster.put("run/new", b"frame").is_ok()));
}
