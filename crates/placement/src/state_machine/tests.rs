//! The cases that `tests/model.rs` leaves out, or that deserve to be read as examples.

use chunkcast_wire::{Claim, ClaimKind, Claims, Digest, Location, Placement, Suspects};

use chunkcast_wire::{ClusterId, DiskState, Mark, Retirable, SimulatedAdmin};

use super::*;
use crate::MemoryRecords;
use ClaimKind::{Damaged, Holds};

struct Log {
    state_machine: StateMachine,
    records: MemoryRecords,
    number: u64,
}

fn location(server: u16) -> Location {
    Location { server: ServerId(server), rack: server, addr: "10.0.0.1:7000".parse().unwrap() }
}

impl Log {
    /// Six servers that join by registering.
    fn new() -> Log {
        let state_machine = StateMachine::found(ClusterMap::seed(location(0).addr, &[], &[]));
        let mut log = Log { state_machine, records: MemoryRecords::default(), number: 0 };
        for server in 0..6 {
            log.register(server, 0, Mark::default());
        }
        log
    }

    /// With a chunk on servers 0, 1 and 2.
    fn with_chunk() -> Log {
        let mut log = Log::new();
        (0..3).for_each(|server| drop(log.claim(server, 1, Holds)));
        log
    }

    fn apply(&mut self, command: Command) -> Vec<Notice> {
        let mut notices = Vec::new();
        self.state_machine.begin_entry(self.state_machine.index() + 1, 1);
        self.state_machine.apply(command, &mut self.records, &mut notices).unwrap();
        notices
    }

    /// Returns the incarnation and the session expiries.
    fn register(&mut self, server: u16, incarnation: u32, mark: Mark) -> (u32, u32) {
        let (location, replaces) =
            (location(server), self.state_machine.session(ServerId(server)).0);
        let disks = vec![Some(DiskState { incarnation, mark })];
        let command = Command::Register(Registration { location, nonce: 1, replaces, disks });
        let notices = self.apply(command.clone());
        assert_eq!(self.apply(command), notices, "a repeat opens no second session");
        match notices[..] {
            [
                Notice::Admitted {
                    admission: Admission::Welcome { ref incarnations, expiries, .. },
                    ..
                },
            ] => (incarnations.first(), expiries),
            _ => panic!("{notices:?}"),
        }
    }

    fn claim(&mut self, server: u16, content: u8, kind: ClaimKind) -> Vec<(u16, Outcome)> {
        self.number += 1;
        let (server, (session, _)) =
            (ServerId(server), self.state_machine.session(ServerId(server)));
        let chunk =
            Chunk { id: ChunkId::new("run/1").unwrap(), digest: Digest([content; 32]), size: 9 };
        let claims = vec![Claim { number: self.number, chunk, kind }];
        let mark = Mark { session, writes: 10 };
        outcomes(self.apply(Command::Claims(Claims { server, session, disk: 0, mark, claims })))
    }

    fn fence(&mut self, server: u16) {
        let (session, _) = self.state_machine.session(ServerId(server));
        self.apply(Command::Fence { server: ServerId(server), session });
    }

    fn placement(&self) -> Placement {
        self.records.values().next().unwrap().placement
    }

    fn holders(&self) -> (u32, [u16; 3]) {
        (self.placement().generation, self.placement().servers().map(|server| server.0))
    }
}

fn outcomes(notices: Vec<Notice>) -> Vec<(u16, Outcome)> {
    let outcome = |notice| match notice {
        Notice::Outcome { server, outcome, .. } => Some((server.0, outcome)),
        _ => None,
    };
    notices.into_iter().filter_map(outcome).collect()
}

#[test]
fn a_server_that_restarts_after_it_reported_damage_claims_everything_again() {
    let mut log = Log::with_chunk();
    [0, 5].into_iter().for_each(|server| drop(log.claim(server, 1, ClaimKind::Damaged)));
    let mark = Mark { session: 1, writes: 10 };
    assert_eq!([0, 5].map(|server| log.register(server, 1, mark)), [(1, 1), (1, 0)]);
}

#[test]
fn the_first_three_that_agree_are_the_placement() {
    let mut log = Log::new();
    for (server, content) in [(5, 2), (0, 1), (0, 1), (4, 2), (1, 1)] {
        assert_eq!(log.claim(server, content, Holds), [(server, Outcome::Pending)]);
    }
    let told = log.claim(2, 1, Holds);
    let (placement, lost) = (log.placement(), Outcome::Conflict);
    let won = Outcome::Holder { placement, whole: true, existing: false };
    assert_eq!(told, [(5, lost), (0, won), (4, lost), (1, won), (2, won)]);
    assert_eq!(log.claim(3, 1, Holds), [(3, Outcome::Surplus { placement })]);
    assert_eq!(log.claim(3, 2, Holds), [(3, lost)]);
    assert_eq!((log.state_machine.counters().chunks, log.state_machine.pending_claims()), (1, 0));
    assert!(log.state_machine.never_troubled());
}

#[test]
fn only_old_claims_expire() {
    let mut log = Log::new();
    log.claim(0, 1, Holds);
    let through = log.state_machine.index();
    log.claim(1, 1, Holds);
    assert_eq!(outcomes(log.apply(Command::Expire { through })), [(0, Outcome::Expired)]);
    assert_eq!(log.claim(2, 1, Holds), [(2, Outcome::Pending)]);
}

#[test]
fn a_disk_is_the_same_only_if_it_has_all_that_it_claimed() {
    let mut log = Log::with_chunk();
    assert_eq!(log.register(0, 1, Mark { session: 1, writes: 10 }), (1, 0));
    assert_eq!(log.register(1, 1, Mark { session: 1, writes: 9 }), (2, 1));
    assert_eq!(log.register(2, 0, Mark::default()), (2, 1));
    let told = log.claim(1, 1, Holds);
    assert_eq!(
        told,
        [(1, Outcome::Holder { placement: log.placement(), whole: false, existing: true })]
    );
    assert_eq!(log.holders(), (2, [0, 1, 2]));
}

#[test]
fn a_lost_copy_is_replaced_before_one_that_may_return() {
    let mut log = Log::with_chunk();
    log.fence(0);
    assert_eq!(log.claim(2, 1, Damaged), [(2, Outcome::Pending)]);
    log.claim(3, 1, Holds);
    assert_eq!(log.holders(), (2, [0, 1, 3]));
    assert_eq!(log.claim(2, 1, Damaged), [(2, Outcome::Pending)], "not whole yet");
    assert_eq!(log.register(0, 1, Mark { session: 1, writes: 10 }), (1, 1));
    assert_eq!(log.claim(2, 1, Damaged), [(2, Outcome::Surplus { placement: log.placement() })]);
}

#[test]
fn copies_move_off_a_draining_server_and_it_frees_them_if_it_stays() {
    let mut log = Log::with_chunk();
    for server in [1, 3].map(ServerId) {
        log.apply(Command::Drain { server, draining: true });
    }
    assert_eq!(log.claim(3, 1, Holds), [(3, Outcome::Surplus { placement: log.placement() })]);
    log.claim(4, 1, Holds);
    assert_eq!(log.holders(), (2, [0, 4, 2]));
    let ended = Notice::SessionEnded { server: ServerId(1), session: 1 };
    assert_eq!(log.apply(Command::Drain { server: ServerId(1), draining: false }), [ended]);
    assert_eq!(log.register(1, 1, Mark { session: 1, writes: 10 }), (1, 1));
}

#[test]
fn of_two_orders_to_drain_for_one_map_only_the_first_counts() {
    for first in [false, true] {
        let mut log = Log::with_chunk();
        let (server, map_version) = (ServerId(1), log.state_machine.map().version);
        for draining in [first, !first] {
            log.apply(Command::DrainAsOf { server, draining, map_version });
        }
        assert_eq!(log.state_machine.map().members[&server].draining, first);
    }
}

#[test]
fn a_store_that_lacks_its_folders_last_mount_is_refused_unless_it_was_moved_or_vouched_for() {
    let mut log = Log::new();
    // Its stores have missed so many sessions.
    let mut admits = |sites: [Option<Site>; 2], missed: u32| {
        let (location, replaces) = (location(0), log.state_machine.session(ServerId(0)).0);
        let mark = Mark { session: replaces.saturating_sub(missed), writes: 0 };
        let disks = sites.map(|site| site.map(|_| DiskState { incarnation: 1, mark })).into();
        let request = Registration { location, nonce: 1, replaces, disks };
        log.apply(Command::RegisterAt(request, sites.into()));
        log.state_machine.session(ServerId(0)).0 > replaces
    };
    let site = |folder, mount_depth| Some(Site { folder, mount_depth, ..Site::default() });
    let (other, mounted, bare, all) = (site(0, 1), site(1, 2), site(1, 1), u32::MAX);
    assert!(admits([other, mounted], 0) && admits([other, None], 0));
    assert!(
        !admits([other, bare], all) && !admits([bare, other], all) && !admits([other, bare], 1)
    );
    assert!(admits([other, mounted], all), "a new disk");
    assert!(admits([other, bare], 0) && admits([other, mounted], 0), "moved, and moved back");
    let vouched_for = bare.map(|it| Site { is_vouched_for: true, ..it });
    assert!(admits([other, vouched_for], all) && admits([other, bare], all));
}

#[test]
fn the_site_of_a_disk_that_has_failed_is_neither_refused_nor_remembered() {
    let mut log = Log::new();
    let mut admits = |mount_depth, works: bool| {
        let (location, replaces) = (location(0), log.state_machine.session(ServerId(0)).0);
        let disks = vec![Some(DiskState::default()), works.then(DiskState::default)];
        let site = Site { folder: 1, mount_depth, ..Site::default() };
        let request = Registration { location, nonce: 1, replaces, disks };
        log.apply(Command::RegisterAt(request, vec![Some(Site::default()), Some(site)]));
        log.state_machine.session(ServerId(0)).0 > replaces
    };
    assert!(admits(2, true));
    assert!(admits(1, false), "a failed disk keeps the sound one out");
    assert!(!admits(1, true));
}

#[test]
fn a_late_fence_spares_a_server_that_has_returned() {
    let mut log = Log::with_chunk();
    log.register(0, 1, Mark { session: 1, writes: 10 });
    assert_eq!(log.apply(Command::Fence { server: ServerId(0), session: 1 }), []);
}

fn retire(log: &mut Log, run: &str) -> Vec<(u16, Outcome)> {
    let target = Retirable::from_name(run).unwrap();
    outcomes(log.apply(Command::Retire(SimulatedAdmin.retire(ClusterId(1), target))))
}

#[test]
fn retiring_a_run_releases_its_pending_claims_and_every_later_one() {
    let mut log = Log::new();
    (0..2).for_each(|server| drop(log.claim(server, 1, Holds)));
    assert_eq!(retire(&mut log, "run/"), [(0, Outcome::Retired), (1, Outcome::Retired)]);
    assert_eq!(log.claim(2, 1, Holds), [(2, Outcome::Retired)]);
    assert!(log.records.is_empty());
}

#[test]
fn of_a_parts_pin_and_its_retirement_the_first_in_the_log_wins() {
    let mut log = Log::with_chunk();
    let entry = *log.records.values().next().unwrap();
    let commit = |log: &mut Log, id: &str| {
        log.state_machine.insert(id.parse().unwrap(), entry, &mut log.records).unwrap();
    };
    let is_retired_now = |log: &mut Log, id: &str| {
        retire(log, id);
        log.records.is_retired(id).unwrap()
    };
    let (part, pin) = (".chunkcast-part-0", ".chunkcast-part-0-pin");
    for id in [part, pin, ".chunkcast-part-1", "frame", "frame-pin"] {
        commit(&mut log, id);
    }
    assert!(!is_retired_now(&mut log, part));
    for id in [".chunkcast-part-1", "frame", pin, part] {
        assert!(is_retired_now(&mut log, id), "{id}");
    }
}

#[test]
fn retiring_sets_off_no_survey_of_the_other_records() {
    let mut log = Log::with_chunk();
    log.apply(Command::Fence { server: ServerId(0), session: 1 });
    let upheavals = log.state_machine.upheavals();
    retire(&mut log, "run/");
    assert_eq!((log.state_machine.upheavals(), log.state_machine.counters.chunks), (upheavals, 0));
}

#[test]
fn each_fresh_copy_of_a_retry_replaces_one_suspect_and_no_other_holder() {
    let mut log = Log::with_chunk();
    let replaces = ClaimKind::Replaces(Suspects(
        [Some(ServerId(0)), None, Some(ServerId(2))],
        Default::default(),
    ));
    log.claim(3, 1, replaces);
    assert_eq!(log.holders(), (2, [3, 1, 2]));
    log.claim(3, 1, replaces);
    assert_eq!(log.holders(), (2, [3, 1, 2]), "a repeated claim is still one copy");
    assert_eq!(log.claim(4, 2, replaces), [(4, Outcome::Conflict)]);
    log.claim(4, 1, replaces);
    assert_eq!(log.holders(), (3, [3, 1, 4]));
    assert_eq!(log.claim(5, 1, replaces), [(5, Outcome::Surplus { placement: log.placement() })]);
}

#[test]
fn a_suspect_that_was_replaced_keeps_its_session_and_is_reminded_until_the_copy_is_absent() {
    let mut log = Log::with_chunk();
    log.claim(
        3,
        1,
        ClaimKind::Replaces(Suspects([Some(ServerId(0)), None, None], Default::default())),
    );
    assert_eq!(log.state_machine.session(ServerId(0)), (1, true));
    assert_eq!(log.state_machine.replaced_copies(ServerId(0)).count(), 1);
    let released = log.claim(0, 1, ClaimKind::Holds);
    assert_eq!(released, [(0, Outcome::Surplus { placement: log.placement() })]);
    assert_eq!(
        log.state_machine.replaced_copies(ServerId(0)).count(),
        1,
        "it may stop before it frees"
    );
    log.claim(0, 1, ClaimKind::Absent);
    assert_eq!(log.state_machine.replaced_copies(ServerId(0)).count(), 0);
}

/// With a chunk whose copy on server 0 a retry has replaced.
fn with_replaced_copy() -> Log {
    let mut log = Log::with_chunk();
    let suspects = Suspects([Some(ServerId(0)), None, None], Default::default());
    log.claim(3, 1, ClaimKind::Replaces(suspects));
    log
}

#[test]
fn a_replaced_copy_never_makes_a_restarted_server_claim_everything_again() {
    let mut log = with_replaced_copy();
    let restart = |log: &mut Log| {
        let mark = Mark { session: log.state_machine.session(ServerId(0)).0, writes: 10 };
        let (_, expiries) = log.register(0, 1, mark);
        (expiries, log.state_machine.replaced_copies(ServerId(0)).count())
    };
    assert_eq!(restart(&mut log), (0, 1), "before it has heard");
    log.claim(0, 1, Holds);
    assert_eq!(restart(&mut log), (0, 1), "between the release and the freeing");
    log.claim(0, 1, ClaimKind::Absent);
    assert_eq!(restart(&mut log), (0, 0), "after the freeing");
}

#[test]
fn while_a_chunk_is_short_a_replaced_copy_is_kept_if_damaged_and_forgotten_if_absent() {
    for (kind, outcome, expiries) in
        [(Damaged, Outcome::Pending, 1), (ClaimKind::Absent, Outcome::Expired, 0)]
    {
        let mut log = with_replaced_copy();
        log.fence(1);
        assert_eq!(log.claim(0, 1, kind), [(0, outcome)]);
        assert_eq!(log.state_machine.pending_claims(), 0);
        assert_eq!(log.register(0, 1, Mark { session: 1, writes: 10 }), (1, expiries));
    }
}

#[test]
fn a_suspect_that_stores_the_chunk_again_is_not_displaced_until_that_claim_has_expired() {
    let mut log = Log::with_chunk();
    let replaces =
        ClaimKind::Replaces(Suspects([Some(ServerId(0)), None, None], Default::default()));
    log.claim(0, 1, replaces);
    assert_eq!(log.claim(3, 1, replaces), [(3, Outcome::Surplus { placement: log.placement() })]);
    assert!(log.state_machine.has_pending_through(log.state_machine.index()));
    log.apply(Command::Expire { through: log.state_machine.index() });
    log.claim(3, 1, replaces);
    assert_eq!(log.holders(), (2, [3, 1, 2]));
}

#[test]
fn a_suspect_that_answered_one_retry_can_be_replaced_by_the_next_at_once() {
    let mut log = Log::with_chunk();
    let suspected = |round| {
        ClaimKind::Replaces(Suspects(
            [Some(ServerId(0)), None, None],
            chunkcast_wire::Suspicion(round),
        ))
    };
    log.claim(0, 1, suspected(1));
    log.claim(3, 1, suspected(2));
    assert_eq!(log.holders(), (2, [3, 1, 2]));
}

#[test]
fn a_position_is_judged_by_its_epoch_and_not_by_how_far_the_log_has_grown() {
    let begin = |epoch| Command::Begin { epoch, doubts: Vec::new() };
    let mut log = Log::new();
    log.apply(Command::Found(chunkcast_wire::Founding::first(1)));
    log.apply(begin(1));
    let (backup, shared) = (log.state_machine.clone(), log.state_machine.position());
    log.claim(0, 1, Holds);
    let lost = log.state_machine.position();

    // The next leader's empty entry takes the index of the lost one.
    log.state_machine = backup;
    log.state_machine.begin_entry(log.state_machine.index() + 1, 2);
    for epoch in 2..100 {
        log.apply(begin(epoch));
        assert_eq!(log.state_machine.positions_from(lost), []);
        let told = log.state_machine.positions_from(shared);
        assert!(
            told[0].covers(shared.unwrap()) && told.last().copied() == log.state_machine.position()
        );
    }
    for server in (0..3).map(ServerId) {
        assert!(!log.state_machine.is_in_doubt());
        log.apply(Command::Shown { server, position: lost });
    }
    assert!(log.state_machine.is_in_doubt());

    // A server that was away for very long is not taken for one that knows more.
    (100..2000).for_each(|epoch| drop(log.apply(begin(epoch))));
    assert!(!log.state_machine.needs_showing(ServerId(4), shared));
}

fn moving(generation: u32, from: u16, to: u16) -> Command {
    let planned = Move { generation, from: ServerId(from), to: ServerId(to) };
    Command::Move(ChunkId::new("run/1").unwrap(), planned)
}

#[test]
fn a_move_takes_effect_only_with_the_good_claim_of_the_server_that_it_names() {
    let mut log = Log::with_chunk();
    log.apply(moving(1, 1, 4));
    log.claim(3, 1, Holds);
    log.claim(4, 1, Damaged);
    log.claim(4, 2, Holds);
    assert_eq!(log.holders(), (1, [0, 1, 2]));
    log.claim(4, 1, Holds);
    assert_eq!(log.holders(), (2, [0, 4, 2]));
    assert_eq!(log.state_machine.replaced_count(ServerId(1)), 1);
}

#[test]
fn a_move_that_has_been_overtaken_displaces_no_sound_copy() {
    let drain = Command::Drain { server: ServerId(4), draining: true };
    let fence = Command::Fence { server: ServerId(2), session: 1 };
    for (event, holders) in [
        (Command::Expire { through: 99 }, (1, [0, 1, 2])),
        (moving(7, 1, 4), (1, [0, 1, 2])),
        (moving(1, 5, 4), (1, [0, 1, 2])),
        (drain, (1, [0, 1, 2])),
        (fence, (2, [0, 1, 4])),
    ] {
        let mut log = Log::with_chunk();
        log.apply(moving(1, 1, 4));
        log.apply(event.clone());
        log.claim(4, 1, Holds);
        assert_eq!(log.holders(), holders, "{event:?}");
    }
}

#[test]
fn the_word_that_chunks_are_spread_stands_until_one_may_be_in_one_rack() {
    let mut log = Log::new();
    let vouch = |log: &mut Log, entries_ago| {
        log.apply(Command::Spread { as_of: log.state_machine.index() - entries_ago });
        log.state_machine.is_spread()
    };
    assert_eq!([vouch(&mut log, 0), vouch(&mut log, 0)], [false, true]);
    for server in [1, 2] {
        let location = Location { rack: 0, ..location(server) };
        let disks = vec![Some(DiskState::default())];
        log.apply(Command::Register(Registration { location, nonce: 2, replaces: 1, disks }));
        assert_eq!([log.state_machine.is_spread(), vouch(&mut log, 0)], [false, true]);
    }
    (0..3).for_each(|server| drop(log.claim(server, 1, Holds)));
    assert_eq!([log.state_machine.is_spread(), vouch(&mut log, 1)], [false, false]);
}

#[test]
fn a_quota_bars_only_new_ids_and_an_older_order_does_not_undo_a_newer() {
    let quota = |serial, bytes| {
        Command::Quota("run".parse().unwrap(), chunkcast_wire::Quota { serial, bytes })
    };
    let (mut log, barred) = (Log::new(), Outcome::Barred(chunkcast_wire::Bar::OverQuota));
    let write =
        |log: &mut Log| (0..3).map(|server| log.claim(server, 1, Holds)).collect::<Vec<_>>();
    (0..2).for_each(|server| drop(log.claim(server, 1, Holds)));
    log.apply(quota(2, Some(8)));
    log.apply(quota(1, None));
    assert_eq!(log.claim(2, 1, Holds), [(0, barred), (1, barred), (2, barred)]);
    assert_eq!(write(&mut log), [[(0, barred)], [(1, barred)], [(2, barred)]]);
    assert_eq!((log.records.len(), log.state_machine.pending_claims()), (0, 0));

    log.apply(quota(3, Some(9)));
    write(&mut log);
    log.apply(quota(4, Some(0)));
    log.fence(2);
    log.claim(3, 1, Holds);
    assert_eq!(log.holders(), (2, [0, 1, 3]));
}
