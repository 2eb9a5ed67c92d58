//! An exhaustive model of claim, release, retry and incarnation around the real rule.
//!
//! One ID, four servers. Whatever is sent stays in flight for ever, and may arrive any number of
//! times or never, which covers loss, repetition and reordering at once. The log is a single
//! [`StateMachine`]: that all voters apply the same order is Raft's promise, and is tested with it.

use chunkcast_placement::{Command, Entry, Move, Notice, StateMachine};
use chunkcast_wire::plant::{Flaw, plant};
use chunkcast_wire::*;
use stateright::{Checker, HasDiscoveries, Model, Property};

const SERVERS: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    incarnation: Incarnation,
    mark: Mark,
    /// Which content it holds.
    copy: Option<u8>,
    rotten: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    disk: Disk,
    /// What a rollback brings back: the disk before its last write.
    backup: Disk,
    /// `None` while it registers.
    session: Option<Session>,
    nonce: u64,
    last_claim: u64,
    /// Its disk lost something, and it has not been admitted since.
    harmed: bool,
    has_written: bool,
}

/// To the log. Claims name a server, a session, a number and a content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Sent {
    Claim { server: usize, session: Session, number: u64, content: u8, says: Says, mark: Mark },
    Register { server: usize, nonce: u64, replaces: Session, incarnation: Incarnation, mark: Mark },
    Fence { server: usize, session: Session },
    Move { generation: u32, from: usize, to: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Says {
    Holds,
    Damaged,
    /// It may take the place of server 0 or 1.
    Replaces,
}

/// From the log: only what changes a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Told {
    Released { session: Session, number: u64 },
    Welcome { nonce: u64, session: Session, incarnation: Incarnation },
    Outdated { nonce: u64, newest: Session },
    Ended { session: Session },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mishap {
    /// A server that has written does so again.
    Retry,
    /// A server writes other bytes under the ID.
    Rival,
    Expire,
    Restart,
    Wipe,
    Rollback,
    Rot,
    Fence,
    /// A retry finds servers 0 and 1 silent, rightly or not, and later writes name them.
    Suspect,
    /// The leader has this server's copy moved to the server that is no holder, or, if it is that one,
    /// the first holder's copy moved to it.
    Move,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Write(usize),
    Apply(Sent),
    Hear(usize, Told),
    Suffer(Mishap, usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    state_machine: StateMachine,
    records: chunkcast_placement::MemoryRecords,
    servers: [Server; SERVERS],
    sent: std::collections::BTreeSet<Sent>,
    told: std::collections::BTreeSet<(usize, Told)>,
    mishaps: u8,
    suspected: bool,
    rewrote_history: bool,
    misled: bool,
    good_claim_cost_a_copy: bool,
}

fn chunk(content: u8) -> Chunk {
    Chunk { id: ChunkId::new("run/1").unwrap(), digest: Digest([content; 32]), size: 1 }
}

fn location(server: usize) -> Location {
    let addr = Addr::new([10, 0, 0, 1].into(), 7000);
    Location { server: ServerId(server as u16), rack: server as u16, addr }
}

impl Sent {
    fn command(self) -> Command {
        match self {
            Sent::Claim { server, session, number, content, says, mark } => {
                let kind = match says {
                    Says::Holds => ClaimKind::Holds,
                    Says::Damaged => ClaimKind::Damaged,
                    Says::Replaces => ClaimKind::Replaces(Suspects(
                        [Some(ServerId(0)), Some(ServerId(1)), None],
                        Default::default(),
                    )),
                };
                let claims = vec![Claim { number, chunk: chunk(content), kind }];
                Command::Claims(Claims {
                    server: location(server).server,
                    session,
                    disk: 0,
                    mark,
                    claims,
                })
            }
            Sent::Register { server, nonce, replaces, incarnation, mark } => {
                let location = location(server);
                Command::Register(Registration {
                    location,
                    nonce,
                    replaces,
                    disks: vec![Some(DiskState { incarnation, mark })],
                })
            }
            Sent::Move { generation, from, to } => {
                let [from, to] = [from, to].map(|server| location(server).server);
                Command::Move(chunk(0).id, Move { generation, from, to })
            }
            Sent::Fence { server, session } => {
                Command::Fence { server: location(server).server, session }
            }
        }
    }
}

impl World {
    fn new() -> World {
        let locations: Vec<_> = (0..SERVERS).map(location).collect();
        let mut world = World {
            state_machine: StateMachine::found(ClusterMap::seed(
                locations[0].addr,
                &locations,
                &[],
            )),
            records: Default::default(),
            servers: Default::default(),
            sent: Default::default(),
            told: Default::default(),
            mishaps: 0,
            suspected: false,
            rewrote_history: false,
            misled: false,
            good_claim_cost_a_copy: false,
        };
        (0..SERVERS).for_each(|server| world.register(server, 0));
        std::mem::take(&mut world.sent).into_iter().for_each(|sent| world.apply(sent.command()));
        std::mem::take(&mut world.told).into_iter().for_each(|(to, told)| world.hear(to, told));
        world
    }

    fn entry(&self) -> Option<Entry> {
        self.records.values().next().copied()
    }

    fn sound_copies(&self) -> usize {
        let standings = self.entry().map(|entry| entry.standings(self.state_machine.map()));
        standings.iter().flatten().filter(|copy_health| copy_health.is_sound()).count()
    }

    fn register(&mut self, server: usize, replaces: Session) {
        let me = &mut self.servers[server];
        (me.session, me.nonce) = (None, me.nonce + 1);
        let Disk { incarnation, mark, .. } = me.disk;
        self.sent.insert(Sent::Register { server, nonce: me.nonce, replaces, incarnation, mark });
    }

    fn claim(&mut self, server: usize) {
        self.claim_as(server, Says::Holds);
    }

    fn claim_as(&mut self, server: usize, says: Says) {
        let me = &mut self.servers[server];
        if let (Some(session), Some(content)) = (me.session, me.disk.copy) {
            me.last_claim += 1;
            let (number, mark) = (me.last_claim, me.disk.mark);
            let says = if me.disk.rotten { Says::Damaged } else { says };
            self.sent.insert(Sent::Claim { server, session, number, content, says, mark });
        }
    }

    fn write(&mut self, server: usize, content: u8) {
        let me = &mut self.servers[server];
        if me.disk.copy.is_none() || me.disk.rotten {
            me.backup = me.disk;
            (me.disk.copy, me.disk.rotten) = (me.disk.copy.or(Some(content)), false);
            me.disk.mark.writes += 1;
        }
        me.has_written = true;
        self.claim_as(server, if self.suspected { Says::Replaces } else { Says::Holds });
    }

    fn apply(&mut self, command: Command) {
        let (before, mut notices) = (self.entry(), Vec::new());
        let is_good_news = match &command {
            Command::Claims(batch) => !batch.claims[0].kind.is_damaged(),
            other => matches!(other, Command::Move(..)),
        };
        let sound_before = self.sound_copies();
        self.state_machine.apply(command, &mut self.records, &mut notices).unwrap();
        self.good_claim_cost_a_copy |= is_good_news && self.sound_copies() < sound_before;
        if let (Some(old), Some(new)) = (before, self.entry()) {
            let (was, is) = (old.placement, new.placement);
            let in_order = is == was || is.generation == was.generation + 1;
            self.rewrote_history |= old.digest != new.digest || !in_order;
        }
        for notice in notices {
            if let Some((server, told)) = self.translate(notice) {
                self.told.insert((server.0.into(), told));
            }
        }
    }

    fn translate(&mut self, notice: Notice) -> Option<(ServerId, Told)> {
        match notice {
            Notice::Admitted { server, nonce, admission } => Some(match admission {
                Admission::Welcome { session, incarnations, .. } => {
                    let incarnation = incarnations.first();
                    (server, Told::Welcome { nonce, session, incarnation })
                }
                Admission::Outdated { newest } => (server, Told::Outdated { nonce, newest }),
                Admission::NotMounted { .. } => unreachable!("no server names its sites"),
                Admission::Empty { .. }
                | Admission::Barred { .. }
                | Admission::Unsupported { .. } => {
                    unreachable!("the log is no successor, and has the first version")
                }
            }),
            Notice::SessionEnded { server, session } => Some((server, Told::Ended { session })),
            Notice::Outcome { server, session, number, outcome } => {
                // Either lets a writer be acknowledged.
                if let Outcome::Holder { placement, whole: true, .. }
                | Outcome::Surplus { placement } = outcome
                {
                    self.misled |= placement.holders.iter().any(|holder| {
                        let member = self.state_machine.map().members[&holder.server];
                        member.fenced || !member.incarnations.contains(holder.incarnation)
                    });
                }
                let released = !matches!(outcome, Outcome::Pending | Outcome::Holder { .. });
                released.then_some((server, Told::Released { session, number }))
            }
            Notice::Changed { .. } | Notice::Replaced { .. } | Notice::Retired(_) => None,
        }
    }

    fn concerns(&self, server: usize, told: Told) -> bool {
        let me = &self.servers[server];
        match told {
            Told::Released { session, number } => {
                (Some(session), number) == (me.session, me.last_claim)
            }
            Told::Ended { session } => Some(session) == me.session,
            Told::Welcome { nonce, .. } | Told::Outdated { nonce, .. } => {
                me.session.is_none() && nonce == me.nonce
            }
        }
    }

    fn hear(&mut self, server: usize, told: Told) {
        let me = &mut self.servers[server];
        match told {
            Told::Released { .. } => (me.disk.copy, me.disk.rotten) = (None, false),
            Told::Ended { session: newest } | Told::Outdated { newest, .. } => {
                self.register(server, newest)
            }
            Told::Welcome { session, incarnation, .. } => {
                (me.disk.incarnation, me.disk.mark.session) = (incarnation, session);
                (me.session, me.last_claim, me.harmed) = (Some(session), 0, false);
                self.claim(server);
            }
        }
    }

    fn can_suffer(&self, mishap: Mishap, server: usize) -> bool {
        let me = &self.servers[server];
        match mishap {
            Mishap::Retry => me.has_written && me.session.is_some(),
            Mishap::Rival => !me.has_written && me.session.is_some(),
            Mishap::Expire => server == 0 && self.state_machine.pending_chunks() > 0,
            Mishap::Suspect => server == 0 && !self.suspected && self.entry().is_some(),
            Mishap::Move => self.entry().is_some(),
            Mishap::Rot => me.disk.copy.is_some() && !me.disk.rotten,
            Mishap::Restart | Mishap::Wipe | Mishap::Rollback | Mishap::Fence => me.has_written,
        }
    }

    fn suffer(&mut self, mishap: Mishap, server: usize) {
        self.mishaps += 1;
        let me = &mut self.servers[server];
        match mishap {
            Mishap::Retry => self.write(server, 0),
            Mishap::Suspect => self.suspected = true,
            Mishap::Rival => self.write(server, 1),
            Mishap::Move => {
                let placement = self.entry().expect("only a committed chunk moves").placement;
                let holders = placement.servers().map(|it| usize::from(it.0));
                let to = (0..SERVERS).find(|it| !holders.contains(it)).expect("one is no holder");
                let from = if to == server { holders[0] } else { server };
                self.sent.insert(Sent::Move { generation: placement.generation, from, to });
                self.write(to, 0);
            }
            Mishap::Expire => self.apply(Command::Expire { through: 0 }),
            Mishap::Rot => {
                me.disk.rotten = true;
                self.claim(server);
            }
            Mishap::Fence => {
                let (session, _) = self.state_machine.session(location(server).server);
                self.sent.insert(Sent::Fence { server, session });
            }
            Mishap::Restart | Mishap::Wipe | Mishap::Rollback => {
                if mishap != Mishap::Restart {
                    me.disk = if mishap == Mishap::Wipe { Disk::default() } else { me.backup };
                    me.harmed = true;
                }
                let replaces = me.disk.mark.session;
                self.register(server, replaces);
            }
        }
    }

    /// The heart of it. A release never frees a copy that the record rests on, and the log finds
    /// out about a wiped or old disk no later than when it admits the server again.
    fn sound_holders_have_the_bytes(&self) -> bool {
        let Some(entry) = self.entry() else { return true };
        entry.placement.servers().iter().zip(entry.standings(self.state_machine.map())).all(
            |(id, copy_health)| {
                let server = self.servers[usize::from(id.0)];
                !copy_health.is_sound()
                    || server.harmed
                    || server.disk.copy == Some(entry.digest.0[0])
            },
        )
    }
}

struct Rule {
    mishaps: &'static [Mishap],
    most: u8,
    /// Servers are alike, so mishaps that strike only the first few lose little and save much.
    victims: usize,
    flaw: Option<Flaw>,
}

impl Model for Rule {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend(world.sent.iter().map(|&sent| Action::Apply(sent)));
        let news = world.told.iter().filter(|&&(server, told)| world.concerns(server, told));
        actions.extend(news.map(|&(server, told)| Action::Hear(server, told)));
        for (server, me) in world.servers.iter().enumerate() {
            // The servers that nothing strikes write in turn; their claims still arrive in any order.
            let its_turn = server <= self.victims || world.servers[server - 1].has_written;
            if !me.has_written && me.session.is_some() && its_turn {
                actions.push(Action::Write(server));
            }
            if server < self.victims && world.mishaps < self.most {
                let possible =
                    self.mishaps.iter().filter(|&&mishap| world.can_suffer(mishap, server));
                actions.extend(possible.map(|&mishap| Action::Suffer(mishap, server)));
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        plant(self.flaw);
        let mut next = world.clone();
        match action {
            Action::Write(server) => next.write(server, 0),
            Action::Apply(sent) => next.apply(sent.command()),
            Action::Hear(server, told) => next.hear(server, told),
            Action::Suffer(mishap, server) => next.suffer(mishap, server),
        }
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("three distinct servers", |_, world: &World| {
                world
                    .entry()
                    .map(|entry| entry.placement.servers())
                    .is_none_or(|[a, b, c]| a != b && b != c && a != c)
            }),
            Property::always("sound holders have the bytes", |_, world: &World| {
                world.sound_holders_have_the_bytes()
            }),
            Property::always("one content, and one set a generation", |_, world: &World| {
                !world.rewrote_history
            }),
            Property::always(
                "an acknowledgement has three unfenced holders",
                |_, world: &World| !world.misled,
            ),
            Property::always("no move or good claim costs a sound copy", |_, world: &World| {
                !world.good_claim_cost_a_copy
            }),
            Property::sometimes("a copy is rebuilt", |_, world: &World| {
                world.entry().is_some_and(|entry| entry.placement.generation > 1)
            }),
            Property::sometimes("a copy is freed", |_, world: &World| {
                world.servers.iter().any(|s| s.disk.mark.writes > 0 && s.disk.copy.is_none())
            }),
        ]
    }
}

const ALL: &[Mishap] = {
    use Mishap::*;
    &[Retry, Rival, Expire, Restart, Wipe, Rollback, Rot, Fence]
};

/// `CHUNKCAST_MODEL_EXTRA=1` allows one more mishap, for a run of minutes.
fn verify(mishaps: &'static [Mishap], most: u8, victims: usize) {
    let extra = std::env::var("CHUNKCAST_MODEL_EXTRA").map_or(0, |extra| extra.parse().unwrap());
    let rule = Rule { mishaps, most: most + extra, victims, flaw: None };
    let checker =
        rule.checker().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    checker.assert_properties();
    println!("{mishaps:?}: {} states", checker.unique_state_count());
}

#[test]
fn any_two_mishaps_on_one_server() {
    verify(ALL, 2, 1);
}

#[test]
fn two_servers_that_lose_or_leave_their_copies() {
    verify(&[Mishap::Rollback, Mishap::Rot, Mishap::Fence], 2, 2);
}

#[test]
fn retries_among_releases() {
    verify(&[Mishap::Retry, Mishap::Expire, Mishap::Rot], 4, 1);
}

#[test]
fn replacing_a_suspect_frees_no_copy_that_the_record_needs() {
    verify(&[Mishap::Suspect, Mishap::Retry, Mishap::Wipe, Mishap::Rot], 2, 1);
}

/// With no other mishap, only a move can make "a copy is rebuilt" come true.
#[test]
fn a_copy_moves_away_and_back() {
    verify(&[Mishap::Move, Mishap::Retry], 3, 1);
}

#[test]
fn a_move_and_any_other_mishap() {
    use Mishap::*;
    verify(&[Move, Restart, Wipe, Rollback, Rot, Fence, Suspect], 2, 1);
}

#[test]
fn a_claim_counted_twice_is_caught() {
    let rule = Rule { mishaps: ALL, most: 1, victims: 1, flaw: Some(Flaw::DuplicateClaimCounts) };
    assert!(rule.checker().spawn_bfs().join().discovery("three distinct servers").is_some());
}
