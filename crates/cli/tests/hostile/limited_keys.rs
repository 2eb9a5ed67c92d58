//! Limited, expired and revoked keys, in the hands of a program that makes none of a client's checks.

use super::*;

const PATIENCE: Duration = Duration::from_secs(60);
const DENIED: Reply = Reply::Refused(Refusal::Denied);
const REFUSED: Progress = Progress::Failed(Refusal::Denied);

/// Each chunk's bytes are its ID.
pub(super) fn chunk(id: &str) -> Chunk {
    Chunk::of(id.parse().unwrap(), id.as_bytes()).unwrap()
}

fn list(prefix: &str) -> Request {
    Request::List { prefix: prefix.into(), after: None, limit: 100 }
}

fn follow(prefix: &str) -> Request {
    Request::Follow { prefix: prefix.into(), from: Cursor::Oldest, after: None }
}

impl Cluster {
    pub(super) fn with_chunks(size: u16, ids: &[&str]) -> Cluster {
        let cluster = Cluster::found(size);
        ids.iter().for_each(|id| assert!(within(60, || cluster.put(id, id.as_bytes()).is_ok())));
        cluster
    }

    pub(super) fn issue(&self, role: &str, name: &str, limits: &str) -> Credential {
        outcome(self.run(&format!("keys issue {role} --name {name} {limits}"))).unwrap();
        Credential::load(self.file.keys.join(format!("{name}.key"))).unwrap()
    }

    pub(super) fn peer(&self, key: &Credential) -> Peer {
        Peer::start(&self.file, key, EndpointConfig { datagrams: true, ..Default::default() })
    }

    pub(super) fn code(&self, line: &str) -> i32 {
        self.run(line).status.code().unwrap()
    }

    /// Whether the server turns the key away, on a new stream and in datagrams.
    fn turns_away(&self, server: usize, key: &Credential, lapse: Lapse) -> bool {
        let (peer, at) = (self.peer(key), self.file.servers[server]);
        assert!(within(60, || std::net::TcpStream::connect(at.addr).is_ok()), "it does not listen");
        peer.say(at.addr, Request::Vitals, Duration::from_secs(20))
            == Some(Message::KeyLapsed { at: at.server, lapse })
            && peer.write(key, at, &["mx/late"], Naming::InOffer) == REFUSED
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Naming {
    InOffer,
    AfterTheBytes,
}

impl Peer {
    fn say(&self, to: Addr, request: Request, patience: Duration) -> Option<Message> {
        self.order(move |net| {
            let stream = net.open(to);
            net.send(stream, Message::Request { number: 0, request });
        });
        Some(self.heard.recv_timeout(patience).ok()?.1)
    }

    pub(super) fn ask(&self, to: Addr, request: Request) -> Reply {
        match self.say(to, request, PATIENCE) {
            Some(Message::Reply { reply, .. }) => reply,
            other => panic!("heard {other:?}"),
        }
    }

    /// Sends until `answer` finds one. If asked, it shows the certificate of `shown`.
    fn exchange<T>(
        &self,
        shown: &Credential,
        to: Addr,
        send: impl Fn(&mut NetOut) + Clone + Send + 'static,
        answer: impl Fn(Control) -> Option<T>,
    ) -> T {
        let end = Instant::now() + PATIENCE;
        while Instant::now() < end {
            self.order(send.clone());
            while let Ok(control) = self.controls.recv_timeout(Duration::from_millis(200)) {
                if control == Control::ShowCertificate {
                    self.tell(to, Control::Certificate(shown.certificate()));
                } else if let Some(answer) = answer(control) {
                    return answer;
                }
            }
        }
        panic!("no answer from {to}");
    }

    fn tell(&self, to: Addr, control: Control) {
        self.order(move |net| net.control(to, KeyId::default(), control));
    }

    pub(super) fn holding(
        &self,
        key: &Credential,
        to: Addr,
        id: &str,
        question: fn(Chunk) -> Control,
    ) -> Holding {
        let question = question(chunk(id));
        let send = move |net: &mut NetOut| net.control(to, KeyId::default(), question.clone());
        self.exchange(key, to, send, |control| match control {
            Control::Answer { holding: Holding::Expecting, .. } => None,
            Control::Answer { id: of, holding, .. } if of.as_str() == id => Some(holding),
            _ => None,
        })
    }

    /// Sends the chunks to one server in one transfer. Returns its refusal, or else `Stored`.
    pub(super) fn write(
        &self,
        key: &Credential,
        to: Location,
        ids: &[&str],
        naming: Naming,
    ) -> Progress {
        self.write_on(key, to, None, ids, naming)
    }

    /// The same, and asks the server to pass the bytes on to the `next`, if there is one.
    pub(super) fn write_on(
        &self,
        key: &Credential,
        to: Location,
        next: Option<ServerId>,
        ids: &[&str],
        naming: Naming,
    ) -> Progress {
        let members = [to.server].into_iter().chain(next);
        let (mut chunks, mut bytes) =
            (Vec::from_iter(ids.iter().map(|id| chunk(id))), ids.concat().into_bytes());
        let chunk_list = (naming == Naming::AfterTheBytes).then(|| {
            let (start, list) = (bytes.len() as u32, codec::encode(&std::mem::take(&mut chunks)));
            bytes.extend(&list);
            ChunkList { start, bytes: list.len() as u16 }
        });
        let (transfer, stamp, piece_bytes) = (TransferId(rand::random()), Stamp(0), 1000);
        let offer = Offer {
            transfer,
            serial: 1,
            chunks,
            chunk_list,
            piece_bytes,
            duties: members.map(|server| Duty { server, keep: true, answer: true }).collect(),
            sent: 1,
            repaired: true,
            stamp,
            data_stamp: stamp,
            round_trip_us: 100,
            oldest_open: 0,
            age_ms: 0,
            usual_kb_s: u32::MAX,
            suspects: None,
            chained: next.is_some(),
        };
        let payload = chunkcast_client::Bytes::from(bytes).into();
        let burst = Burst {
            transfer,
            first_index: 0,
            repair: false,
            stamp,
            piece_bytes,
            payload,
            hops: Hops::of(next.is_some().into()),
        };
        let send = move |net: &mut NetOut| {
            net.control(to.addr, KeyId::default(), Control::Offer(offer.clone()));
            net.burst(to.addr, burst.clone());
            let poll = Poll { stamp, transfers: vec![transfer] };
            net.control(to.addr, KeyId::default(), Control::Poll(poll));
        };
        self.exchange(key, to.addr, send, |control| {
            let Control::Status(status) = control else { return None };
            match status.transfers.iter().find(|it| it.transfer == transfer)?.progress {
                Progress::Stored | Progress::Counted | Progress::Decided => Some(Progress::Stored),
                refusal @ Progress::Failed(_) => Some(refusal),
                _ => None,
            }
        })
    }
}

#[test]
fn a_limited_key_cannot_write_outside_its_prefixes_alone_or_in_a_batch() {
    let cluster = Cluster::with_chunks(3, &["saxs/0"]);
    let key = cluster.issue("writer", "mx", "--prefix mx");
    let peer = cluster.peer(&key);
    for &server in &cluster.file.servers {
        for naming in [Naming::InOffer, Naming::AfterTheBytes] {
            assert_eq!(peer.write(&key, server, &["mx/0", "mx/1"], naming), Progress::Stored);
            for ids in [&["saxs/0"][..], &["saxs/1"], &["mx2/0"], &["mx"], &["mx/0", "saxs/2"]] {
                assert_eq!(peer.write(&key, server, ids, naming), REFUSED, "{ids:?}");
            }
        }
    }
    assert!(within(60, || cluster.put("saxs/3", b"later").is_ok()));
    let listed = || String::from_utf8(outcome(cluster.run("ls")).unwrap()).unwrap();
    let ids = || {
        Vec::from_iter(listed().split_whitespace().filter(|it| it.contains('x')).map(String::from))
    };
    assert!(within(60, || ids() == ["mx/0", "mx/1", "saxs/0", "saxs/3"]), "{}", listed());
}

#[test]
fn a_limited_key_cannot_read_list_follow_or_find_an_id_outside_its_prefixes() {
    let cluster = Cluster::with_chunks(3, &["gone/0", "mx/0", "mx2/0", "saxs/0"]);
    outcome(cluster.run("retire gone --yes")).unwrap();
    let peer = cluster.peer(&cluster.issue("writer", "mx", "--prefix mx/"));
    let (holder, voter) = (cluster.file.servers[0].addr, cluster.file.servers[0].voter_addr());
    let Reply::Located(Some(own)) = peer.ask(voter, Request::Locate(chunk("mx/0").id)) else {
        panic!("its own chunk was not found");
    };
    for run in ["mx", "mx2", "saxs", "gone", "absent"] {
        let (prefix, chunk) = (format!("{run}/"), chunk(&format!("{run}/0")));
        let both = vec![own.chunk.id.clone(), chunk.id.clone()];
        let group = GroupName { run: run.parse().unwrap(), name: "g".into(), of_series: false };
        let groups = GroupRequest::List { within: run.parse().ok(), after: None };
        for (to, request) in [
            (voter, Request::FollowerGroup(GroupRequest::Turn(group.clone(), Box::default()))),
            (voter, Request::FollowerGroup(GroupRequest::Peek(group.clone()))),
            (voter, Request::FollowerGroup(GroupRequest::Forget(group, 0))),
            (voter, Request::FollowerGroup(groups)),
            (voter, Request::EvictedRun { prefix: prefix.clone(), after: None }),
            (voter, Request::Suspect(chunk.id.clone(), Suspects::default())),
            (holder, Request::Read(chunk.clone())),
            (holder, Request::ReadCommitted(chunk.clone())),
            (holder, Request::ReadSlice { chunk: chunk.clone(), range: 0..1, committed: true }),
            (holder, Request::Lookup(both.clone())),
            (voter, Request::Lookup(both)),
            (voter, Request::Locate(chunk.id.clone())),
            (voter, Request::Receipt(chunk.clone())),
            (voter, Request::WhyBarred(chunk.clone())),
            (voter, Request::RunState(run.parse().unwrap())),
            (voter, Request::Quotas { prefix: prefix.clone() }),
            (voter, list(&prefix)),
            (voter, follow(&prefix)),
            (
                voter,
                Request::FollowWhenNew { prefix: prefix.clone(), from: 0, hold: Duration::ZERO },
            ),
            (voter, Request::Runs { within: run.parse().ok(), after: None }),
            (voter, Request::RetiredRuns { prefix: prefix.clone(), from: String::new() }),
        ] {
            let reply = peer.ask(to, request.clone());
            assert_eq!(reply == DENIED, run != "mx", "{request:?}: {reply:?}");
        }
    }
    assert_eq!(peer.ask(voter, Request::Runs { within: None, after: None }), DENIED);
    assert_eq!(peer.ask(holder, Request::Beamlines), DENIED);
    for wide in ["", "m", "mx"] {
        let Reply::Listed { records, more: false } = peer.ask(voter, list(wide)) else { panic!() };
        assert!(records.iter().map(|it| it.chunk.id.as_str()).eq(["mx/0"]), "{records:?}");
        let Reply::Followed(page) = peer.ask(voter, follow(wide)) else { panic!() };
        assert!(page.commits.iter().map(|it| it.id.as_str()).eq(["mx/0"]), "{page:?}");
        let retired = Request::RetiredRuns { prefix: wide.into(), from: "gone/0".into() };
        assert_eq!(peer.ask(voter, retired), Reply::RetiredRuns(RetiredPage::default()));
    }
}

#[test]
fn a_server_sends_a_third_address_nothing_but_a_cookie() {
    let cluster = Cluster::found(3);
    let peer = cluster.peer(&cluster.file.credential(Role::Reader).unwrap());
    let third = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    third.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let asker = Addr::new([127, 0, 0, 1].into(), third.local_addr().unwrap().port());
    let at = cluster.file.servers[0];
    let cookie_bytes = codec::encode(&Control::Cookie(u64::MAX)).len();
    let most =
        chunkcast_wire::frame::HEADER_BYTES + chunkcast_wire::frame::SEAL_BYTES + cookie_bytes;
    for token in 0..3 {
        assert!(within(60, || {
            peer.tell(
                at.addr,
                Control::Bounced { token, by: at.server, asker, padding: "".into() },
            );
            let size = third.recv(&mut [0; 9000]);
            size.inspect(|&size| assert!(size <= most, "it got {size} bytes")).is_ok()
        }));
    }
}

#[test]
fn another_runs_digest_or_cursor_takes_a_limited_key_nowhere() {
    let others = ["a/theirs/0", "a/theirs-gone/0", "mx0/theirs/0", "z/theirs/0", "z/theirs-gone/0"];
    let cluster = Cluster::with_chunks(3, &[&others[..], &["mx/own/0"]].concat());
    fs::create_dir(cluster.room.path().join("archive")).unwrap();
    for line in [
        "retire a/theirs-gone --yes",
        "retire z/theirs-gone --yes",
        "archive mx0/theirs archive",
        "evict mx0/theirs --yes",
    ] {
        outcome(cluster.run(line)).unwrap();
    }
    let peer = cluster.peer(&cluster.issue("reader", "mx", "--prefix mx"));
    let (holder, voter) = (cluster.file.servers[0].addr, cluster.file.servers[0].voter_addr());
    for id in ["mx/own/0", "mx/absent"] {
        let borrowed = Chunk { id: id.parse().unwrap(), ..chunk("z/theirs/0") };
        let reply = peer.ask(holder, Request::ReadCommitted(borrowed));
        assert_eq!(reply, Reply::Refused(Refusal::Unavailable));
    }
    for name in others.into_iter().chain(["a", "mx", "mx0", "z"]) {
        let prefix = || String::from("mx/");
        for request in [
            Request::List { prefix: prefix(), after: name.parse().ok(), limit: 100 },
            Request::Follow { prefix: prefix(), from: Cursor::Oldest, after: name.parse().ok() },
            Request::Runs { within: "mx".parse().ok(), after: name.parse().ok() },
            Request::RetiredRuns { prefix: prefix(), from: name.into() },
            Request::EvictedRun { prefix: prefix(), after: name.parse().ok() },
        ] {
            let reply = peer.ask(voter, request.clone());
            assert!(!matches!(reply, Reply::Refused(_)), "{request:?}: {reply:?}");
            assert!(!format!("{reply:?}").contains("theirs"), "{request:?}: {reply:?}");
        }
    }
}

#[test]
fn a_restarted_holder_in_a_minority_still_keeps_a_key_to_its_prefixes() {
    let mut cluster = Cluster::with_chunks(3, &["mx/0", "saxs/0"]);
    cluster.stop(0);
    cluster.start(1);
    let key = cluster.issue("writer", "mx", "--prefix mx");
    let own = || outcome(cluster.run("get mx/0 --key keys/mx.key"));
    assert!(within(60, || own() == Ok(b"mx/0".into())), "{:?}", own());

    let (peer, holder) = (cluster.peer(&key), cluster.file.servers[0].addr);
    assert_eq!(peer.ask(holder, Request::Read(chunk("saxs/0"))), DENIED);
    assert_eq!(peer.ask(holder, Request::Lookup(vec![chunk("saxs/0").id])), DENIED);
    for question in [|it: Chunk| Control::Ask(it.id), Control::Verify] {
        assert_ne!(peer.holding(&key, holder, "mx/0", question), Holding::Nothing);
        assert_eq!(peer.holding(&key, holder, "saxs/0", question), Holding::Nothing);
    }
}

#[test]
fn a_limited_key_gains_nothing_by_showing_another_keys_certificate_or_an_altered_one() {
    let cluster = Cluster::with_chunks(3, &["saxs/0"]);
    let key = cluster.issue("writer", "mx", "--prefix saxt --beamline same");
    let other = cluster.issue("writer", "saxs", "--prefix saxs --beamline same");
    let wanted = Grant { key: key.key_id(), ..other.grant().unwrap().clone() };
    let text = |grant| base64_simd::URL_SAFE_NO_PAD.encode_to_string(codec::encode(grant));
    let (own, wanted) = (text(key.grant().unwrap()), text(&wanted));
    let mut altered = key.certificate().to_vec();
    let at = altered.windows(own.len()).position(|it| it == own.as_bytes()).unwrap();
    altered[at..][..own.len()].copy_from_slice(wanted.as_bytes());

    let peer = cluster.peer(&key);
    for (shown, &server) in
        [other.certificate(), altered.into()].into_iter().zip(&cluster.file.servers)
    {
        peer.tell(server.addr, Control::Ask(chunk("saxs/0").id));
        while peer.controls.recv_timeout(PATIENCE).unwrap() != Control::ShowCertificate {}
        peer.tell(server.addr, Control::Certificate(shown));
        assert_eq!(peer.write(&key, server, &["saxs/1"], Naming::InOffer), REFUSED);
        assert_eq!(peer.write(&key, server, &["saxt/1"], Naming::InOffer), Progress::Stored);
    }
}

#[test]
fn an_expired_key_loses_its_open_streams_and_gets_in_nowhere() {
    let cluster = Cluster::with_chunks(3, &["mx/0"]);
    let key = cluster.issue("writer", "brief", "--expires 8s");
    let (peer, at) = (cluster.peer(&key), cluster.file.servers[0]);
    assert_eq!(peer.ask(at.addr, Request::Read(chunk("mx/0"))), Reply::Bytes("mx/0".into()));
    assert_eq!(peer.write(&key, at, &["mx/1"], Naming::InOffer), Progress::Stored);

    let lapsed = Message::KeyLapsed { at: at.server, lapse: Lapse::Expired };
    assert_eq!(peer.heard.recv_timeout(PATIENCE).unwrap().1, lapsed);
    assert!((0..3).all(|server| within(5, || cluster.turns_away(server, &key, Lapse::Expired))));
    assert_eq!(cluster.code("get mx/0 --key keys/brief.key"), 9);
    assert_eq!(cluster.code("put mx/2 input --key keys/brief.key"), 9);
}

#[test]
fn a_revoked_key_loses_its_open_streams_and_gets_in_nowhere() {
    let cluster = Cluster::with_chunks(3, &["mx/0"]);
    let at = cluster.file.servers[0];
    cluster.issue("writer", "spared", "--prefix mx");
    for (name, limits) in [("limited", "--prefix mx"), ("unlimited", "")] {
        let key = cluster.issue("writer", name, limits);
        let peer = cluster.peer(&key);
        assert_eq!(peer.ask(at.addr, Request::Read(chunk("mx/0"))), Reply::Bytes("mx/0".into()));
        assert!(matches!(peer.ask(at.voter_addr(), list("mx/")), Reply::Listed { .. }));
        assert_eq!(peer.write(&key, at, &["mx/0"], Naming::InOffer), Progress::Stored);

        // The file has been handed over, as it usually has.
        let room = cluster.room.path();
        fs::rename(room.join(format!("keys/{name}.key")), room.join("theirs.key")).unwrap();
        outcome(cluster.run(&format!("keys revoke {name}"))).unwrap();
        for _ in ["the holder's", "the voter's"] {
            let (stream, message) = peer.heard.recv_timeout(Duration::from_secs(5)).unwrap();
            assert_eq!(message, Message::KeyLapsed { at: at.server, lapse: Lapse::Revoked });
            let request = Request::Lookup(vec![chunk("mx/0").id]);
            peer.order(move |net| net.send(stream, Message::Request { number: 1, request }));
        }
        assert!((0..3).all(|server| cluster.turns_away(server, &key, Lapse::Revoked)));
        for line in ["get mx/0", "put mx/0 input", "ls mx/", "follow mx/", "status"] {
            assert_eq!(cluster.code(&format!("{line} --key theirs.key")), 9, "{line}");
        }
        assert_eq!(peer.heard.try_recv().ok(), None);
    }
    assert_eq!(cluster.code("put mx/0 input --key keys/spared.key"), 0);
    let listed = outcome(cluster.run("keys list --json")).unwrap();
    let listed: Vec<serde_json::Value> = serde_json::from_slice(&listed).unwrap();
    let revoked = listed.iter().filter(|key| key["revoked"] != false).map(|key| &key["name"]);
    assert_eq!(
        (listed.len(), Vec::from_iter(revoked)),
        (6, vec![&"limited".into(), &"unlimited".into()])
    );
}

/// Server 5 has no seat. There are more revocations than fit one message.
#[test]
fn restrictions_reach_servers_that_were_off_and_outlast_restarts_and_recover() {
    let mut cluster = Cluster::with_chunks(6, &["mx/0"]);
    let names = Vec::from_iter((0..=MAX_PAGE_RESTRICTIONS).map(|n| format!("key{n}")));
    let keys = Vec::from_iter(names.iter().map(|it| cluster.issue("writer", it, "--prefix mx")));
    let refuses_all = |cluster: &Cluster, server| {
        keys.iter().all(|key| within(60, || cluster.turns_away(server, key, Lapse::Revoked)))
    };
    cluster.stop(4);
    outcome(cluster.run("quota set full --bytes 1")).unwrap();
    names
        .iter()
        .for_each(|name| drop(outcome(cluster.run(&format!("keys revoke {name}"))).unwrap()));
    (4..6).for_each(|server| cluster.start_one(server));
    assert!(refuses_all(&cluster, 4) && refuses_all(&cluster, 5));

    cluster.stop(0);
    cluster.start_one(5);
    assert!(refuses_all(&cluster, 5), "it is alone, and has only its disk to go by");

    cluster.stop(0);
    for server in 0..3 {
        fs::remove_dir_all(cluster.room.path().join(format!("data/server-{server}"))).unwrap();
    }
    cluster.start(6);
    let recover =
        || outcome(cluster.run("recover --yes --servers 6 --lost server:0,server:1,server:2"));
    assert!(within(60, || recover().is_ok()), "{:?}", recover());
    // Three disks are gone, and may have had all copies of a chunk.
    outcome(cluster.run("recover --yes --reopen mx/")).unwrap();
    assert!(within(60, || cluster.put("mx/1", b"frame").is_ok()));
    assert_eq!(cluster.code("put full/0 input"), 11);
    assert!((0..6).all(|server| refuses_all(&cluster, server)));
}

#[test]
fn only_an_admins_key_can_revoke_or_set_a_quota() {
    let cluster = Cluster::with_chunks(3, &["mx/0"]);
    let at = cluster.file.servers[0];
    let victim = cluster.issue("reader", "victim", "--prefix mx");
    let revocation = Restriction::Revocation(victim.key_id(), victim.key_id().into());
    let quota = Restriction::Quota("mx".parse().unwrap(), Quota { serial: 1, bytes: Some(0) });
    for role in [Role::Reader, Role::Writer, Role::Server(ServerId(1))] {
        let key = cluster.file.credential(role).unwrap();
        let peer = Peer::start(&cluster.file, &key, EndpointConfig::default());
        let signed = [&revocation, &quota].map(|it| it.clone().signed_by(&key));
        let orders = signed.clone().map(|it| Request::Restrict(Box::new(it)));
        for request in orders.into_iter().chain([Request::Restrictions]) {
            assert_eq!(peer.ask(at.addr, request), DENIED, "{role:?}");
        }
        if let Role::Server(_) = role {
            peer.order(move |net| {
                let stream = net.open(at.voter_addr());
                net.send(
                    stream,
                    Message::Restrictions(RestrictionGossip::Missing(signed.into(), None)),
                );
                net.send(stream, Message::Request { number: 0, request: Request::Status });
            });
            peer.heard.recv_timeout(PATIENCE).unwrap();
        }
    }
    let admin = cluster.peer(&cluster.file.credential(Role::Admin).unwrap());
    assert_eq!(admin.ask(at.addr, Request::Restrictions), Reply::Restrictions(Vec::new()));
    assert_eq!(cluster.code("keys revoke victim --key keys/writer.key"), 9);
}

#[test]
fn a_writer_that_ignores_the_refusal_cannot_exceed_a_quota() {
    let cluster = Cluster::with_chunks(3, &["mx/0"]);
    let key = cluster.issue("writer", "mx", "--prefix mx");
    outcome(cluster.run("quota set mx --bytes 12")).unwrap();
    let peer = cluster.peer(&key);
    for &server in cluster.file.servers.iter().cycle().take(9) {
        peer.write(&key, server, &["mx/1", "mx/2", "mx/3", "mx/4"], Naming::AfterTheBytes);
    }
    assert!(within(60, || cluster.put("later/0", b"frame").is_ok()));
    let stored = || match peer.ask(cluster.file.servers[0].voter_addr(), list("mx/")) {
        Reply::Listed { records, .. } => records.len(),
        other => panic!("{other:?}"),
    };
    assert!(within(60, || stored() >= 3));
    assert_eq!(stored(), 3);
}

/// A plain socket stands for a host that has joined a group.
#[test]
fn a_host_that_overhears_any_key_sees_neither_its_ids_nor_its_bytes() {
    let cluster = Cluster::configure(3);
    for (name, limits) in [("open", ""), ("mx", "--prefix mx")] {
        let peer = cluster.peer(&cluster.issue("writer", name, limits));
        let burst = |pieces: usize| {
            let payload = b"mx/secret.".repeat(100 * pieces).into();
            let (transfer, stamp) = (TransferId(1), Stamp(0));
            Body::Burst(Burst {
                transfer,
                first_index: 0,
                repair: false,
                stamp,
                piece_bytes: 1000,
                payload,
                hops: Hops::NONE,
            })
        };
        for body in [Body::Control(Control::Ask(chunk("mx/secret").id)), burst(1), burst(50)] {
            let listener = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
            listener.set_read_timeout(Some(PATIENCE)).unwrap();
            let to = listener.local_addr().unwrap().to_string().parse().unwrap();
            peer.order(move |net| net.transmits.push(Transmit { to, key: KeyId::default(), body }));
            let mut heard = [0; 2000];
            listener.recv(&mut heard).unwrap();
            assert!(!heard.windows(9).any(|it| it == b"mx/secret"), "{name}");
        }
    }
}

#[test]
fn a_limited_admin_seals_and_retires_its_own_runs_and_does_nothing_else() {
    let cluster = Cluster::with_chunks(3, &["mx/a/0", "mx/b/0", "saxs/0"]);
    let key = cluster.issue("admin", "staff", "--prefix mx");
    let (peer, at) = (cluster.peer(&key), cluster.file.servers[0]);
    let theirs = key.sign(Retirable::Run("saxs".parse().unwrap()));
    let quota = Restriction::Quota("mx".parse().unwrap(), Quota { serial: 9, bytes: None });
    let quota = Request::Restrict(Box::new(quota.signed_by(&key)));
    for (to, request) in [
        (at.voter_addr(), Request::Retire(theirs.clone())),
        (at.voter_addr(), Request::RetireEvenIfAbsent(theirs.clone())),
        (at.voter_addr(), Request::FindRetirable(theirs.target.clone())),
        (at.voter_addr(), Request::DrainAsOf { server: at.server, draining: true, map_version: 0 }),
        (at.voter_addr(), Request::Recovery(RecoveryRequest::Describe)),
        (at.addr, Request::Recovery(RecoveryRequest::Describe)),
        (at.addr, Request::Discard),
        (at.addr, Request::Restrictions),
        (at.addr, quota.clone()),
    ] {
        assert_eq!(peer.ask(to, request.clone()), DENIED, "{request:?}");
    }

    // Nor do its signatures count when somebody else hands them in.
    let admin = cluster.peer(&cluster.file.credential(Role::Admin).unwrap());
    assert_eq!(admin.ask(at.voter_addr(), Request::Retire(theirs)), DENIED);
    assert_eq!(admin.ask(at.addr, quota), DENIED);
    let (trust, log) = (Trust::new(key.verifier(), &cluster.file.seed_map()), Founding::first(1));
    assert!(!trust.is_ordered(Some(log), &[key.voter_certificate(log, at.server)]));

    fs::create_dir(cluster.room.path().join("archive")).unwrap();
    assert_eq!(cluster.code("archive mx/b archive --key keys/staff.key"), 9);
    assert_eq!(cluster.code("put mx/b/1 input"), 0, "the denied order has sealed the run");
    assert_eq!(fs::read_dir(cluster.room.path().join("archive")).unwrap().count(), 0);
    let lines = ["seal mx/a", "put mx/a/1 input", "retire mx/b --yes", "get mx/b/0", "get saxs/0"];
    assert_eq!(
        lines.map(|it| cluster.code(&format!("{it} --key keys/staff.key"))),
        [0, 10, 0, 8, 9]
    );
}

#[test]
fn a_key_with_several_prefixes_lists_them_all_and_nothing_between() {
    let own = ["a/own/0", "a/own/1", "c/0"];
    let cluster =
        Cluster::with_chunks(3, &[&own[..], &["a/other/0", "b/0", "d/gone/0", "z/0"]].concat());
    outcome(cluster.run("retire d/gone --yes")).unwrap();
    cluster.issue("reader", "many", "--prefix c --prefix a/own --prefix a/empty --prefix d");
    let first_words = |line: &str| {
        let printed = outcome(cluster.run(&format!("{line} --key keys/many.key"))).unwrap();
        let printed = String::from_utf8(printed).unwrap();
        Vec::from_iter(printed.lines().map(|it| it.split_whitespace().next().unwrap().to_owned()))
    };
    assert_eq!(first_words("ls"), own);
    assert_eq!(first_words("runs"), ["RUN", "a/own", "c"]);

    let key = Some(cluster.file.keys.join("many.key"));
    let options = chunkcast_client::Options { key, ..Default::default() };
    let client = chunkcast_client::Client::connect(&cluster.file, options).unwrap();
    assert_eq!(
        chunkcast_console::block_on(client.first_retired_run("")),
        Ok("d/gone".parse().ok())
    );
}

#[test]
fn a_limited_key_sees_all_its_quotas_and_groups_and_its_runs_within_an_evicted_one() {
    let cluster = Cluster::with_chunks(3, &["a/own/0", "a/own/1", "a/other/0", "c/0"]);
    cluster.issue("reader", "many", "--prefix a/empty --prefix a/own --prefix c");
    let peer = cluster.peer(&cluster.file.credential(Role::Reader).unwrap());
    for run in ["a", "a/other", "a/own", "c"] {
        outcome(cluster.run(&format!("quota set {run} --bytes 1000"))).unwrap();
        let group = GroupName { run: run.parse().unwrap(), name: "g".into(), of_series: false };
        let join = Request::FollowerGroup(GroupRequest::Turn(group, Box::default()));
        peer.ask(cluster.file.servers[0].voter_addr(), join);
    }
    fs::create_dir(cluster.room.path().join("archive")).unwrap();
    outcome(cluster.run("archive a archive")).unwrap();
    outcome(cluster.run("evict a --yes")).unwrap();
    let column = |(line, field): (&str, &str)| {
        let printed = outcome(cluster.run(&format!("{line} --json --key keys/many.key")));
        let rows: Vec<serde_json::Value> = serde_json::from_slice(&printed.ok()?).unwrap();
        Some(Vec::from_iter(rows.iter().map(|row| row[field].clone())))
    };
    let asked =
        [("quota list", "prefix"), ("groups", "run"), ("runs", "run"), ("runs a", "evicted_bytes")];
    assert_eq!(
        serde_json::json!(asked.map(column)),
        serde_json::json!([["a/", "a/own/", "c/"], ["a/own", "c"], ["a/own", "c"], [14]])
    );
}
