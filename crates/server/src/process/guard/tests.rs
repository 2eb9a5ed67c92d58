use std::time::Instant;

use chunkcast_net::keys;
use chunkcast_wire::{ClusterId, KeyId, Restriction};

use super::*;
use crate::process::restrictions::Format;

const VOTER: StreamId = StreamId::Opened(1);

/// Says `Synced` when it is told to.
struct Syncer;

impl Guarded for Syncer {
    fn on_restrictions(&mut self, _: Duration, _: Arc<Restrictions>) {}
}

impl Core for Syncer {
    type Input = ();
    type Effect = ();

    fn on_input(&mut self, _: Time, (): (), out: &mut Outbox<()>) {
        let synced = CatalogueSynced { session: 1, names: Vec::new(), length: 1 };
        out.net.send(VOTER, Message::Synced(synced));
    }

    fn on_stream(&mut self, _: Time, _: StreamId, _: StreamEvent, _: &mut Outbox<()>) {}

    fn poll(&mut self, _: Time, _: &mut Outbox<()>) -> Time {
        Time::NEVER
    }
}

#[test]
fn a_server_is_not_listed_while_it_lacks_its_voters_restrictions() {
    let (folder, me) = (tempfile::tempdir().unwrap(), ServerId(0));
    let authority = keys::create(folder.path().join("keys"), ClusterId(7)).unwrap();
    let own = Credential::load(authority.issue(Role::Server(me)).unwrap()).unwrap();
    let admin = Credential::load(keys::path(folder.path().join("keys"), Role::Admin)).unwrap();
    let disks = vec![(0, folder.path().into(), Format::Present)];
    let shared = SharedRestrictions::open(disks, own.verifier(), |_| ()).unwrap();
    let mut guard = Guard::new(Syncer, (me, Port::Server), own, shared);
    let (out, now) = (&mut Outbox::default(), Time::ZERO);
    let gossip = |it| StreamEvent::Message(Message::Restrictions(it));
    let has_said = |out: &Outbox<()>| {
        out.net.stream_ops.iter().any(|it| matches!(it.1, StreamOp::Send(Message::Synced(_))))
    };

    let (peer, key) = (Role::Server(ServerId(1)), KeyFingerprint(1));
    guard.on_stream(now, VOTER, StreamEvent::Up { peer, key, grant: None }, out);
    guard.on_stream(now, VOTER, gossip(RestrictionGossip::Summary(1)), out);
    guard.on_input(now, (), out);
    guard.poll(now, out);
    assert!(!has_said(out));

    let revocation = Restriction::Revocation(KeyId(1), KeyFingerprint(2)).signed_by(&admin);
    guard.on_stream(now, VOTER, gossip(RestrictionGossip::Missing(vec![revocation], None)), out);
    let began = Instant::now();
    while !has_said(out) {
        assert!(began.elapsed() < Duration::from_secs(60), "it is said in the end");
        guard.poll(now, out);
    }
    assert!(folder.path().join("restrictions").exists());
}
