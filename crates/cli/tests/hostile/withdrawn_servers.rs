//! A server's key is revoked in a running cluster, and a thief has it.

use chunkcast_client::Bytes;

use super::*;

const LAST: u16 = 6;

impl Peer {
    /// Whether a server answers a question that is sealed with the master secret, as the writer's.
    fn is_answered_as(&self, writer: KeyId, to: Addr, tries: u32) -> bool {
        (0..tries).any(|_| {
            let question = Control::Ask("run/0".parse().unwrap());
            self.order(move |net| net.control(to, writer, question));
            self.controls.recv_timeout(Duration::from_millis(200)).is_ok()
        })
    }

    fn is_heard_at(&self, to: Addr, patience: Duration) -> bool {
        self.order(move |net| {
            let stream = net.open(to);
            net.send(stream, Message::Attach { map_version: 0, founding: None });
            net.send(stream, Message::Ping);
        });
        self.heard.recv_timeout(patience).is_ok()
    }
}

impl Cluster {
    fn server_key(&self, server: u16) -> Credential {
        self.file.credential(Role::Server(ServerId(server))).unwrap()
    }

    fn shuts_out(&self, stolen: &Credential) -> bool {
        let writer = self.file.credential(Role::Writer).unwrap().key_id();
        self.file.servers[..LAST.into()].iter().all(|at| {
            let (thief, short) = (self.peer(stolen), Duration::from_millis(200));
            !thief.is_answered_as(writer, at.addr, 2)
                && !thief.is_heard_at(at.addr, short)
                && !thief.is_heard_at(at.voter_addr(), short)
        })
    }

    fn takes_writes_of_every_key(&self, run: &str) -> bool {
        fs::write(self.room.path().join("input"), run).unwrap();
        ["writer", "mx"].iter().all(|key| {
            within(60, || self.code(&format!("put mx/{run}/{key} input --key keys/{key}.key")) == 0)
        })
    }
}

#[test]
fn a_revoked_servers_key_opens_no_stream_and_seals_no_datagram_even_after_a_restart() {
    let mut cluster = Cluster::with_chunks(LAST + 1, &["run/0"]);
    cluster.issue("writer", "mx", "--prefix mx");
    let (stolen, at) = (cluster.server_key(LAST), cluster.file.servers[0]);
    let (thief, writer) = (cluster.peer(&stolen), cluster.file.credential(Role::Writer).unwrap());
    assert!(thief.is_answered_as(writer.key_id(), at.addr, 300));
    assert!(thief.is_heard_at(at.voter_addr(), Duration::from_secs(60)));
    let options =
        chunkcast_client::Options { timeout: Duration::from_secs(60), ..Default::default() };
    let running = chunkcast_client::Client::connect(&cluster.file, options).unwrap();
    let put =
        |id: &str| chunkcast_console::block_on(running.put(id.parse().unwrap(), Bytes::from("x")));
    put("run/1").unwrap();

    // The thief answers at the server's address, and must not be given the order.
    cluster.stop(LAST.into());
    let address = cluster.file.servers[usize::from(LAST)].addr;
    let listen = Some(address);
    let impostor =
        Peer::start(&cluster.file, &stolen, EndpointConfig { listen, ..Default::default() });
    assert!(within(60, || cluster.code(&format!("keys revoke server:{LAST}")) == 0));
    assert!(within(60, || cluster.shuts_out(&stolen)));
    put("run/2").unwrap();
    assert!(cluster.takes_writes_of_every_key("revoked"));
    for (_, message) in impostor.heard.try_iter().chain(thief.heard.try_iter()) {
        let has_secret = matches!(
            message,
            Message::Request { request: Request::Restrict(_), .. }
                | Message::Restrictions(RestrictionGossip::Missing(..))
        );
        assert!(!has_secret, "the thief has heard {message:?}");
    }

    // The server comes back with a new key, which has only the first master secret.
    drop(impostor);
    let file = cluster.file.keys.join(format!("server-{LAST}.key"));
    fs::remove_file(&file).unwrap();
    outcome(cluster.run(&format!("keys issue server:{LAST}"))).unwrap();
    cluster.stop(0);
    assert!(within(60, || std::net::TcpListener::bind(address).is_ok()));
    cluster.start(LAST + 1);
    assert!(within(120, || cluster.health() == "healthy"));
    cluster.chunk_held_by("later", &[LAST]);
    assert!(cluster.takes_writes_of_every_key("restarted") && cluster.shuts_out(&stolen));
    let listed = String::from_utf8(outcome(cluster.run("keys list --servers")).unwrap()).unwrap();
    assert_eq!(listed.matches("revoked").count(), 1, "{listed}");
}

#[test]
fn recover_does_not_count_a_revoked_server_that_still_runs() {
    let mut cluster = Cluster::with_chunks(LAST + 1, &["run/0"]);
    // One that will be left then has the catalogue.
    cluster.chunk_held_by("held", &[LAST]);
    let says = |cluster: &Cluster, line, words| {
        String::from_utf8_lossy(&cluster.run(line).stderr).contains(words)
    };
    assert!(within(60, || says(&cluster, "keys revoke server:0", "No answer from server:0. ")));
    // With no other voter, the command hears of the revocation only when it asks the servers.
    cluster.stop(1);
    for at in [5, 6].map(|it| cluster.file.servers[it]) {
        assert!(within(60, || std::net::TcpListener::bind(at.addr).is_ok()));
        cluster.start_one(at.server.0);
    }
    // The revoked server's answer races with theirs.
    assert!(within(60, || says(&cluster, "recover --yes", "2 of 7 servers answer")));
    for _ in 0..5 {
        assert!(!says(&cluster, "recover --yes --timeout 60", "3 of 7 servers answer"));
    }
}
