//! A server with a real store, whose copies are from before receipts, against a scripted voter.

use std::collections::BTreeSet;

use chunkcast_disk::sim::SimDisk;
use chunkcast_store::{Store, StoreConfig};
use chunkcast_wire::{
    Admission, Branch, Chunk, ChunkId, Claims, ClusterId, Founding, Incarnations, LeaderStatus,
    Location, Message, Outcome, Record, Role, ServerId, SimulatedAdmin, SimulatedKey, StreamOp,
    Voucher, codec,
};

use super::tests::{chunk, placement};
use super::*;

const CLUSTER: ClusterId = ClusterId(1);
const FOUNDER: ServerId = ServerId(0);
const OLD_COPIES: usize = 600;
const STEP: Duration = Duration::from_millis(10);

struct Rig {
    store: Store,
    /// A second disk, which is empty.
    spare: Option<Store>,
    /// Whether the first has only its reserve left.
    is_full: bool,
    refuses_maps: bool,
    core: ServerCore,
    out: Outbox<ServerEffect>,
    now: Time,
    /// Whose key the voter signs with.
    signer: ServerId,
    status: LeaderStatus,
    /// How many copies are written at each step, under IDs that sort last.
    writes: usize,
    written: usize,
    old_claims: usize,
    verified: BTreeSet<Chunk>,
    /// How often the server has been fenced. Each time it gets the next session.
    expiries: u32,
    /// A copy whose ID the log has given to other bytes.
    conflict: Option<Chunk>,
    /// The counts of unexplained copies that the server has sent.
    counts: Vec<u64>,
}

fn start(recovered: Vec<Recovered>, now: Time) -> ServerCore {
    let location = Location { server: FOUNDER, rack: 0, addr: "10.0.0.1:7000".parse().unwrap() };
    let mut map = ClusterMap::seed(location.addr, &[location], &[FOUNDER]);
    map.founding = Some(Founding::first(1));
    let config = ServerConfig::new(location, SimulatedAdmin.verifier(CLUSTER), 1);
    let recovered = recovered.into_iter().map(Some).collect();
    ServerCore::new(config, map, recovered, chunkcast_store::assembler(), now)
}

fn open_store() -> (Store, Recovered) {
    let config = StoreConfig { segment_bytes: 1 << 20, ..StoreConfig::new(CLUSTER, FOUNDER) };
    Store::open(SimDisk::new(0).shared(), config).unwrap()
}

impl Rig {
    fn new() -> Rig {
        let (store, recovered) = open_store();
        for chunk in (0..OLD_COPIES).map(chunk) {
            store.run(vec![Job::keep(chunk.clone(), Default::default())]);
            store.run(vec![Job::Note(Record::new(chunk, placement()))]);
        }
        Rig {
            store,
            spare: None,
            is_full: false,
            refuses_maps: false,
            core: start(vec![recovered], Time::ZERO),
            out: Outbox::default(),
            now: Time::ZERO,
            signer: FOUNDER,
            status: LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() },
            writes: 0,
            written: 0,
            old_claims: 0,
            verified: BTreeSet::new(),
            expiries: 0,
            conflict: None,
            counts: Vec::new(),
        }
    }

    /// Returns whether the server then says that every copy has a receipt.
    fn run(&mut self, seconds: u32) -> bool {
        for _ in 0..seconds * 100 {
            self.now += STEP;
            for _ in 0..self.writes {
                self.written += 1;
                let id = ChunkId::new(&format!("z/{:08}", self.written)).unwrap();
                let bytes = Default::default();
                let want =
                    Want::Keep { bytes, ticket: None, suspects: None, partial: None, turn: None };
                self.core.copies.want(Chunk::of(id, b"").unwrap(), want, &mut self.core.jobs);
            }
            self.core.poll(self.now, &mut self.out);
            for (stream, op) in std::mem::take(&mut self.out.net.stream_ops) {
                let StreamOp::Send(message) = op else { continue };
                for answer in self.answers(message) {
                    self.core.on_stream(
                        self.now,
                        stream,
                        StreamEvent::Message(answer),
                        &mut self.out,
                    );
                }
            }
            for effect in std::mem::take(&mut self.out.effects) {
                let ServerEffect::Job { tag, disk, job } = effect else { continue };
                if let Job::Verify(chunk) = &job {
                    self.verified.insert(chunk.clone());
                }
                let result = match (&self.spare, job) {
                    (Some(spare), job) if disk == 1 => spare.run(vec![job]).remove(0),
                    (_, Job::Measure) if self.is_full => Ok(Done::Measured(Default::default())),
                    (_, Job::SaveMap(_)) if self.refuses_maps => {
                        Err(chunkcast_store::Failure::Full)
                    }
                    (_, job) => self.store.run(vec![job]).remove(0),
                };
                self.core.on_input(self.now, JobDone { tag, result }, &mut self.out);
            }
        }
        self.core.has_receipts(&[FOUNDER])
    }

    fn answers(&mut self, message: Message) -> Vec<Message> {
        match message {
            Message::Register(request, ..) => {
                let mut incarnations = Incarnations::one(1);
                incarnations.0[1] = if self.spare.is_some() { 2 } else { 0 };
                let (session, expiries) = (1 + self.expiries, self.expiries);
                let admission =
                    Admission::Welcome { session, incarnations: incarnations.into(), expiries };
                vec![Message::Admitted { nonce: request.nonce, admission }]
            }
            Message::Claims(Claims { session, claims, .. }) => {
                let claims = Vec::from_iter(claims.into_iter().map(|it| (it.number, it.chunk)));
                self.old_claims += claims.iter().filter(|it| it.1.id.as_str() < "z").count();
                let (log, key) =
                    (Founding::first(1), SimulatedKey(CLUSTER, Role::Server(self.signer)));
                let voucher =
                    Some(codec::encode(&Voucher::new(log, self.signer, &key, &[])).into());
                let branches = Branch::sign([&claims[..]].into_iter(), log, &key);
                let held = Outcome::Holder { placement: placement(), whole: true, existing: true };
                let outcome = |chunk| match self.conflict.as_ref() == Some(chunk) {
                    true => Outcome::Conflict,
                    false => held,
                };
                let outcomes = claims.iter().map(|it| (it.0, outcome(&it.1))).collect();
                vec![
                    Message::Receipts { voucher, branches },
                    Message::Outcomes { session, outcomes },
                ]
            }
            Message::Synced(it) => vec![super::tests::news(Founding::first(1), 0, 0, it.session)],
            Message::Unexplained { copies } => {
                self.counts.push(copies);
                Vec::new()
            }
            _ => vec![Message::Pong { status: self.status, majority_age_ms: Some(0) }],
        }
    }

    fn all_have_receipts(&self) -> bool {
        let (trust, map) = (self.core.attachment.trust().unwrap(), self.core.attachment.map());
        let list = Job::List { after: None, limit: 100_000 };
        let Ok(Done::Listed(copies)) = self.store.run(vec![list]).remove(0) else { panic!() };
        copies.into_iter().filter(|it| it.noted.is_some()).all(|it| {
            let found = self.store.run(vec![Job::Lookup(it.chunk.id.clone())]).remove(0);
            matches!(found, Ok(Done::Found(Some(Record { receipt: Some(receipt), .. })))
                if trust.is_committed(map, &it.chunk, &receipt))
        })
    }
}

#[test]
fn old_copies_earn_receipts_at_a_bounded_rate_and_that_ends_under_steady_writes() {
    let mut rig = Rig { writes: 2, ..Rig::new() };
    assert!(!rig.run(3) && (100..=300).contains(&rig.old_claims), "{}", rig.old_claims);
    assert!(rig.run(7) && rig.all_have_receipts());
    assert_eq!(rig.old_claims, OLD_COPIES);
    assert!(!rig.core.has_receipts(&[FOUNDER, ServerId(1)]));

    // The next start only looks them up.
    (rig.core, rig.writes) = (start(vec![Recovered::default()], rig.now), 0);
    rig.verified.clear();
    assert!(rig.run(5) && rig.verified.is_empty());
}

#[test]
fn receipts_wait_for_a_log_that_is_overloaded() {
    let mut rig = Rig::new();
    rig.status.overloaded = true;
    assert!(!rig.run(5) && rig.old_claims == 0);
    rig.status.overloaded = false;
    assert!(rig.run(10) && rig.all_have_receipts());
}

/// After new keys, a voter that is no founder has no voter certificate until a leader signs it again.
#[test]
fn a_voter_without_a_voter_certificate_neither_ends_the_walk_nor_starves_the_scrub() {
    let mut rig = Rig { signer: ServerId(1), ..Rig::new() };
    assert!(!rig.run(100) && rig.old_claims < 50, "{}", rig.old_claims);
    assert_eq!(rig.verified.len(), OLD_COPIES);
    rig.signer = FOUNDER;
    assert!(rig.run(100) && rig.all_have_receipts());

    // A new copy can get a useless receipt too.
    (rig.signer, rig.writes) = (ServerId(1), 1);
    assert!(!rig.run(1));
    (rig.signer, rig.writes) = (FOUNDER, 0);
    assert!(rig.run(20) && rig.all_have_receipts());
}

#[test]
fn receipts_leave_the_reserve_of_a_full_disk_alone_although_another_has_room() {
    let mut rig = Rig { spare: Some(open_store().0), is_full: true, ..Rig::new() };
    rig.core = start(vec![Recovered::default(), Recovered::default()], rig.now);
    assert!(!rig.run(10) && rig.old_claims == 0, "{}", rig.old_claims);
    rig.is_full = false;
    assert!(rig.run(30) && rig.all_have_receipts());
}

/// With a count of 0, `status` says `healthy`, and `drain` that the disk can go.
#[test]
fn an_unexplained_copy_stays_counted_until_a_walk_after_an_expiry_has_ended() {
    // This copy sorts last, and a walk takes 5 s to come to it.
    let mut rig = Rig { conflict: Some(chunk(99)), ..Rig::new() };
    rig.run(10);
    rig.core.config.max_heal_bytes_per_s = 4_000_000;
    let counts_after_an_expiry = |rig: &mut Rig| {
        rig.expiries += 1;
        rig.core.session_manager.on_session_ended(rig.expiries);
        rig.counts.clear();
        rig.run(10);
        rig.counts.dedup();
        rig.counts.clone()
    };
    assert_eq!(counts_after_an_expiry(&mut rig), [1]);
    rig.conflict = None;
    assert_eq!(counts_after_an_expiry(&mut rig), [1, 0]);
}
