//! For each rule, a history that breaks it, beside the nearest one that does not.

use chunkcast_check::Host::{Conductor, Reader, Server, Writer};
use chunkcast_check::Outcome::*;
use chunkcast_check::*;

const A: Content = Content { digest: Digest([0xaa; 32]), size: 10 };
const B: Content = Content { digest: Digest([0xbb; 32]), size: 10 };

fn at(generation: u32, holders: [u16; 3]) -> Placement {
    Placement { generation, holders: holders.to_vec() }
}

fn op(host: Host, call: Call, (from, to): (u64, u64), outcome: Outcome) -> Op {
    let (invoke_ns, return_ns) = (from * MILLISECOND, to * MILLISECOND);
    Op { host, id: "run/1".into(), call, due_ns: invoke_ns, invoke_ns, return_ns, outcome }
}

fn put(content: Content, ms: (u64, u64), outcome: Outcome) -> Op {
    op(Writer(0), Call::Put(content), ms, outcome)
}

fn acked() -> Op {
    put(A, (0, 10), Acked(at(1, [5, 6, 7])))
}

fn get(ms: (u64, u64), outcome: Outcome) -> Op {
    op(Reader(0), Call::Get, ms, outcome)
}

fn locate(ms: (u64, u64), placement: Placement, confirmed: bool) -> Op {
    op(Reader(0), Call::Locate, ms, Located { content: A, placement, confirmed })
}

/// Lasts from 10 s to 30 s. Servers 0 to 4 vote.
fn fault(kind: FaultKind, targets: &[Host]) -> Fault {
    let (start_ns, end_ns, targets) = (10 * SECOND, Some(30 * SECOND), targets.to_vec());
    Fault {
        kind,
        targets,
        start_ns,
        end_ns,
        slack_ns: 0,
        one_way: false,
        voters: (0..5).collect(),
        learners: Vec::new(),
        drained: Vec::new(),
        hung: Vec::new(),
        silences: Vec::new(),
        failing: Vec::new(),
    }
}

fn history(ops: &[Op], faults: &[Fault]) -> History {
    let header = Header { servers: 12, repair_after_ns: 10 * SECOND, ..Header::default() };
    History { header, ops: ops.to_vec(), faults: faults.to_vec(), ..History::default() }
}

fn rules(history: &History) -> Vec<Rule> {
    check(history).into_iter().map(|violation| violation.rule).collect()
}

fn calm(ops: &[Op]) -> Vec<Rule> {
    rules(&history(ops, &[]))
}

fn cut(targets: &[Host], ops: &[Op]) -> Vec<Rule> {
    rules(&history(ops, &[fault(FaultKind::Partition, targets)]))
}

fn audited(holders: &[(u16, bool)]) -> History {
    let copy = |&(server, good)| DiskCopy { server, id: "run/1".into(), content: A, good };
    let audit = Audit {
        servers: (0..12).collect(),
        records: vec![Record { id: "run/1".into(), content: A, placement: at(1, [5, 6, 7]) }],
        copies: holders.iter().map(copy).collect(),
    };
    let ops = [acked(), op(Conductor, Call::Get, (40_000, 40_001), Read(A))];
    History { healed_ns: Some(40 * SECOND), audit: Some(audit), ..history(&ops, &[]) }
}

const WHOLE: [(u16, bool); 3] = [(5, true), (6, true), (7, true)];

#[test]
fn an_acknowledged_chunk_survives_two_destroyed_holders() {
    let lost = |servers: &[Host], kind| {
        let ops = [acked(), op(Conductor, Call::Get, (30_000, 30_001), Unavailable)];
        rules(&History { healed_ns: Some(30 * SECOND), ..history(&ops, &[fault(kind, servers)]) })
    };
    let holders = [5, 6, 7].map(Server);
    assert!(lost(&holders[..2], FaultKind::Wipe).contains(&Rule::Survives));
    assert_eq!(lost(&holders, FaultKind::PowerLoss), [Rule::Survives]);
    assert_eq!(lost(&holders, FaultKind::Rollback), [Rule::Survives], "older than the rollback");
    assert_eq!(lost(&holders, FaultKind::Wipe), []);
    assert_eq!(
        rules(&History { healed_ns: Some(SECOND), ..history(&[acked()], &[]) }),
        [Rule::Survives]
    );
}

#[test]
fn holders_are_three_and_synced() {
    assert_eq!(calm(&[put(A, (0, 1), Acked(at(1, [5, 6, 5])))]), [Rule::ThreeHolders]);
    let seen = Unsynced {
        at_ns: 10 * MILLISECOND,
        id: "run/1".into(),
        generation: 1,
        server: 6,
        committed: None,
    };
    let history = History { unsynced: vec![seen], ..history(&[acked()], &[]) };
    assert_eq!(rules(&history), [Rule::SyncedWhenAcked]);
}

#[test]
fn an_acknowledgement_names_no_copy_that_its_holder_has_long_known_to_be_bad() {
    let judge = |known_for_ms: u64, faults: &[Fault]| {
        let (at_ns, id) = (12 * SECOND, "run/1".into());
        let known_since_ns = at_ns - known_for_ms * MILLISECOND;
        let seen = KnownBad { at_ns, id, writer: Writer(0), server: 6, known_since_ns };
        let ops = [put(A, (0, 12_000), Acked(at(1, [5, 6, 7])))];
        rules(&History { known_bad: vec![seen], ..history(&ops, faults) })
            .contains(&Rule::NoKnownBadCopy)
    };
    assert!(judge(1100, &[fault(FaultKind::BitRot, &[Server(6)])]));
    assert!(!judge(400, &[]));
    assert!(!judge(1100, &[fault(FaultKind::Pause, &[Writer(0)])]));
}

#[test]
fn an_id_has_one_content_that_somebody_wrote() {
    let rival = |outcome| put(B, (0, 10), outcome);
    assert_eq!(calm(&[acked(), rival(Acked(at(1, [5, 6, 7])))]), [Rule::OneContent]);
    assert_eq!(calm(&[acked(), rival(Busy), get((5, 6), Read(B))]), [Rule::OneContent]);
    assert_eq!(calm(&[rival(Open), get((5, 6), Read(B))]), []);
    assert_eq!(calm(&[rival(Open), get((5, 6), Read(A))]), [Rule::OnlyWrittenBytes]);
    assert_eq!(calm(&[rival(Unsent), get((5, 6), Read(B))]), [Rule::OnlyWrittenBytes]);
    assert_eq!(calm(&[put(A, (7, 8), Open), get((5, 6), Read(A))]), [Rule::OnlyWrittenBytes]);
}

#[test]
fn bytes_that_were_not_committed_are_never_served() {
    let ops = [put(A, (11_000, 11_500), NoMajority), get((12_000, 12_001), Read(A))];
    assert_eq!(cut(&[Writer(0), Reader(0), Server(5)], &ops), [Rule::OnlyCommittedBytes]);
    assert_eq!(cut(&[Reader(0), Server(5)], &ops), [Rule::NoMajorityHasCause]);
    let ops = [put(A, (11_000, 11_500), Open), ops[1].clone()];
    assert_eq!(cut(&[Reader(0), Server(5)], &ops), []);
    let unrecorded = History { audit: Some(Audit::default()), ..history(&ops, &[]) };
    assert_eq!(rules(&unrecorded), [Rule::OnlyCommittedBytes]);
}

#[test]
fn a_conflict_needs_other_bytes_that_won() {
    assert_eq!(calm(&[acked(), put(B, (5, 6), Conflict)]), []);
    assert_eq!(calm(&[put(B, (5, 6), Conflict)]), [Rule::ConflictHasWinner]);
    assert_eq!(calm(&[put(B, (5, 6), Conflict), put(A, (7, 8), Open)]), [Rule::ConflictHasWinner]);
    let against_itself = [acked(), put(B, (0, 1), Open), put(A, (20, 21), Conflict)];
    assert_eq!(calm(&against_itself), [Rule::ConflictHasWinner]);
}

#[test]
fn what_was_found_stays_found() {
    assert_eq!(calm(&[acked(), get((9, 20), NotFound)]), []);
    assert_eq!(calm(&[acked(), get((11, 20), NotFound)]), [Rule::StaysFound]);
    let read_first = [put(A, (0, 99), Open), get((1, 2), Read(A)), get((3, 4), NotFound)];
    assert_eq!(calm(&read_first), [Rule::StaysFound]);
}

#[test]
fn a_doubtful_clock_orders_only_its_own_host() {
    let mut history = history(&[acked(), get((12, 20), NotFound)], &[]);
    history.clock_error_ns.insert(Reader(0), 5 * MILLISECOND);
    assert_eq!(rules(&history), []);
    history.ops.push(get((10, 11), Read(A)));
    assert_eq!(rules(&history), [Rule::StaysFound]);
}

#[test]
fn generations_have_one_set_and_never_go_back() {
    assert_eq!(calm(&[acked(), locate((11, 12), at(1, [7, 5, 6]), true)]), []);
    assert_eq!(calm(&[acked(), locate((11, 12), at(1, [5, 6, 8]), false)]), [Rule::OnePlacement]);
    let newer = locate((11, 12), at(2, [5, 6, 8]), true);
    let older = |confirmed| locate((13, 14), at(1, [5, 6, 7]), confirmed);
    assert_eq!(calm(&[acked(), newer.clone(), older(false)]), []);
    assert_eq!(calm(&[acked(), newer, older(true)]), [Rule::GenerationsAdvance]);
}

#[test]
fn only_an_unconfirmed_answer_may_have_no_generation() {
    let none = |holders, confirmed| locate((5, 12), at(0, holders), confirmed);
    assert_eq!(calm(&[acked(), none([5, 6, 7], false), none([5, 6, 8], false)]), []);
    assert_eq!(calm(&[acked(), none([5, 6, 8], true)]), [Rule::OnePlacement]);
}

#[test]
fn a_minority_decides_nothing() {
    let minority = [Writer(0), Reader(0), Server(0), Server(1)];
    let majority = [Writer(0), Reader(0), Server(0), Server(1), Server(2)];
    let ms = (11_000, 11_010);
    for ops in [
        vec![put(A, ms, Acked(at(1, [5, 6, 7])))],
        vec![get(ms, NotFound)],
        vec![acked(), locate(ms, at(1, [5, 6, 7]), true)],
    ] {
        assert_eq!(cut(&minority, &ops), [Rule::MinorityDecidesNothing]);
        assert_eq!(cut(&majority[2..], &ops), [Rule::MinorityDecidesNothing]);
        assert_eq!(cut(&majority, &ops), []);
    }
    assert_eq!(cut(&minority, &[get((9_999, 10_010), NotFound)]), []);
}

#[test]
fn a_minority_refuses_in_time_and_by_name() {
    let refusal = |ms, outcome| cut(&[Writer(0)], &[put(A, ms, outcome)]);
    assert_eq!(refusal((11_000, 12_900), NoMajority), []);
    assert_eq!(refusal((9_000, 11_900), NoMajority), []);
    assert_eq!(refusal((11_000, 13_100), NoMajority), [Rule::MinorityRefuses]);
    assert_eq!(refusal((13_000, 13_100), Unavailable), [Rule::MinorityRefuses]);
    assert_eq!(refusal((13_000, 13_100), Busy), [Rule::MinorityRefuses]);
}

#[test]
fn a_minority_serves_what_it_holds() {
    let ops = [acked(), get((25_000, 25_100), Unavailable)];
    assert_eq!(cut(&[Reader(0), Server(6)], &ops), [Rule::HolderServes]);
    assert_eq!(cut(&[Reader(0), Server(8)], &ops), []);
}

#[test]
fn a_holder_that_was_cut_off_during_the_write_must_serve_it_too() {
    let ops = [put(A, (9990, 10_200), Acked(at(1, [5, 6, 7]))), get((15_000, 15_100), Unavailable)];
    assert_eq!(cut(&[Reader(0), Server(6)], &ops), [Rule::HolderServes]);
    assert_eq!(cut(&[Reader(0), Server(6), Server(0)], &ops), [Rule::HolderServes]);
}

#[test]
fn a_write_names_no_holder_that_was_down_throughout_or_for_its_last_two_seconds() {
    let judge =
        |ms, faults: &[Fault]| rules(&history(&[put(A, ms, Acked(at(1, [5, 6, 7])))], faults));
    for kind in [FaultKind::Kill, FaultKind::PowerLoss, FaultKind::Wipe, FaultKind::Pause] {
        let down = [fault(kind, &[Server(6)])];
        assert_eq!(judge((10_100, 10_200), &down), [Rule::HoldersLive]);
        assert_eq!(judge((9000, 12_100), &down), [Rule::HoldersLive]);
        assert_eq!(judge((9000, 11_900), &down), []);
        let paused = Fault { end_ns: Some(12 * SECOND), ..fault(FaultKind::Pause, &[Writer(0)]) };
        assert_eq!(judge((9000, 12_100), &[down[0].clone(), paused]), []);
    }
}

#[test]
fn a_short_drain_excuses_only_the_drained_holder() {
    let later = locate((40_000, 40_001), at(2, [5, 8, 7]), true);
    let ops = [acked(), get((25_000, 25_100), Unavailable), later];
    let after_drain_of = |drained| {
        let brief = Fault { end_ns: Some(11 * SECOND), ..fault(FaultKind::DiskFull, &[Server(6)]) };
        let cut = fault(FaultKind::Partition, &[Reader(0), Server(6)]);
        rules(&history(&ops, &[Fault { drained, ..brief }, Fault { start_ns: 20 * SECOND, ..cut }]))
    };
    assert_eq!(after_drain_of(vec![Server(6)]), []);
    assert_eq!(after_drain_of(Vec::new()), [Rule::HolderServes]);
}

#[test]
fn a_drained_copy_may_have_left_and_come_back_only_in_a_generation_that_nobody_saw() {
    let after_drain_of = |drained, generations: &[u32]| {
        let mut ops = vec![acked(), get((25_000, 25_100), Unavailable)];
        ops.extend(generations.iter().map(|&it| locate((40_000, 40_001), at(it, [5, 6, 7]), true)));
        let brief = Fault { end_ns: Some(11 * SECOND), ..fault(FaultKind::DiskFull, &[Server(6)]) };
        let cut = fault(FaultKind::Partition, &[Reader(0), Server(6)]);
        rules(&history(&ops, &[Fault { drained, ..brief }, Fault { start_ns: 20 * SECOND, ..cut }]))
    };
    assert_eq!(after_drain_of(vec![Server(6)], &[3]), []);
    assert_eq!(after_drain_of(vec![Server(6)], &[2, 3]), [Rule::HolderServes]);
    assert_eq!(after_drain_of(vec![Server(6)], &[2]), [Rule::HolderServes]);
    assert_eq!(after_drain_of(vec![Server(5)], &[3]), [Rule::HolderServes]);
}

#[test]
fn a_drain_may_have_moved_a_chunk_that_was_retired_before_anybody_located_it() {
    let after_drain_of = |drained, later: &[Op]| {
        let ops = [&[acked(), get((25_000, 25_100), Unavailable)], later].concat();
        let brief = Fault { end_ns: Some(11 * SECOND), ..fault(FaultKind::DiskFull, &[Server(6)]) };
        let cut = fault(FaultKind::Partition, &[Reader(0), Server(6)]);
        rules(&history(&ops, &[Fault { drained, ..brief }, Fault { start_ns: 20 * SECOND, ..cut }]))
    };
    let retired = [retire((41_000, 41_010), Retired)];
    let unmoved = [locate((40_000, 40_001), at(1, [5, 6, 7]), true), retired[0].clone()];
    assert_eq!(after_drain_of(vec![Server(6)], &retired), []);
    assert_eq!(after_drain_of(vec![Server(6)], &unmoved), [Rule::HolderServes]);
    assert_eq!(after_drain_of(vec![Server(6)], &[]), [Rule::HolderServes]);
    assert_eq!(after_drain_of(Vec::new(), &retired), [Rule::HolderServes]);
    assert_eq!(after_drain_of(vec![Server(5)], &retired), [Rule::HolderServes]);
}

#[test]
fn a_retirement_does_not_excuse_a_holder_with_an_old_or_failed_disk() {
    let ops = [acked(), get((25_000, 25_100), Unavailable), retire((41_000, 41_010), Retired)];
    for (kind, failing) in [(FaultKind::Rollback, vec![]), (FaultKind::Kill, vec![Server(6)])] {
        let brief = Fault { end_ns: Some(11 * SECOND), failing, ..fault(kind, &[Server(6)]) };
        let cut = fault(FaultKind::Partition, &[Reader(0), Server(6)]);
        let faults = [brief, Fault { start_ns: 20 * SECOND, ..cut }];
        assert_eq!(rules(&history(&ops, &faults)), [Rule::HolderServes]);
    }
}

#[test]
fn a_short_crash_excuses_a_replaced_holder_only_if_its_disk_failed() {
    let later = locate((40_000, 40_001), at(2, [5, 8, 7]), true);
    let ops = [acked(), get((25_000, 25_100), Unavailable), later];
    let judge = |failing| {
        let brief = Fault { end_ns: Some(11 * SECOND), ..fault(FaultKind::Kill, &[Server(6)]) };
        let cut = fault(FaultKind::Partition, &[Reader(0), Server(6)]);
        rules(&history(&ops, &[Fault { failing, ..brief }, Fault { start_ns: 20 * SECOND, ..cut }]))
    };
    assert_eq!((judge(vec![Server(6)]), judge(Vec::new())), (vec![], vec![Rule::HolderServes]));
}

#[test]
fn a_holder_that_was_rolled_back_is_excused_only_if_it_was_replaced() {
    let judge = |kind, holders| {
        let later = locate((40_000, 40_001), at(2, holders), true);
        let brief = Fault { end_ns: Some(11 * SECOND), ..fault(kind, &[Server(6)]) };
        let cut = fault(FaultKind::Partition, &[Reader(0), Server(6)]);
        let ops = [acked(), get((25_000, 25_100), Unavailable), later];
        rules(&history(&ops, &[brief, Fault { start_ns: 20 * SECOND, ..cut }]))
    };
    assert_eq!(judge(FaultKind::Rollback, [5, 8, 7]), []);
    assert_eq!(judge(FaultKind::Rollback, [5, 6, 7]), [Rule::HolderServes]);
    assert_eq!(judge(FaultKind::Kill, [5, 8, 7]), [Rule::HolderServes]);
}

#[test]
fn unavailable_needs_a_cause() {
    let killed = |servers: &[u16], ops: &[Op]| {
        let targets: Vec<Host> = servers.iter().copied().map(Server).collect();
        rules(&history(ops, &[fault(FaultKind::Kill, &targets)]))
    };
    let absent = [get((11_000, 11_100), Unavailable)];
    assert_eq!(killed(&[9], &absent), [Rule::UnavailableHasCause]);
    assert_eq!(killed(&[0, 1, 2], &absent), []);
    assert_eq!(
        killed(&[0, 1, 2], &[get((34_000, 34_100), Unavailable)]),
        [Rule::UnavailableHasCause]
    );
    let present = [acked(), absent[0].clone()];
    assert_eq!(killed(&[5, 6, 9], &present), [Rule::HolderServes]);
    assert_eq!(killed(&[5, 6, 7], &present), []);
    assert_eq!(calm(&[put(A, (0, 1), Unavailable)]), [Rule::UnavailableHasCause]);
    assert_eq!(calm(&[get((0, 1), Failed("denied".into()))]), [Rule::KnownAnswers]);
}

#[test]
fn the_majority_writes_and_every_write_settles() {
    let slow = [put(A, (11_000, 29_000), Acked(at(1, [5, 6, 7])))];
    assert_eq!(cut(&[Server(0), Server(1)], &slow), [Rule::MajorityWrites]);
    assert_eq!(cut(&[0, 1, 2].map(Server), &[put(A, (11_000, 11_100), NoMajority)]), []);
    let no_majority = fault(FaultKind::Kill, &[0, 1, 2].map(Server));
    assert_eq!(rules(&history(&slow, &[no_majority])), []);

    let refused = |from| Op { due_ns: 0, ..put(A, (from, from + 1), Busy) };
    assert_eq!(calm(&[refused(0), refused(3_000)]), []);
    assert_eq!(calm(&[refused(0), refused(3_000), refused(6_000)]), [Rule::WritesSettle]);
}

#[test]
fn the_disks_match_the_log() {
    assert_eq!(rules(&audited(&WHOLE)), []);
    assert_eq!(rules(&audited(&WHOLE[..2])), [Rule::HoldersHold]);
    assert_eq!(rules(&audited(&[(5, true), (6, false), (7, true)])), [Rule::HoldersHold]);
    assert_eq!(rules(&audited(&[&WHOLE[..], &[(8, true)]].concat())), [Rule::SurplusFreed]);
    let mut destroyed = audited(&WHOLE[..2]);
    destroyed.audit.as_mut().unwrap().servers.retain(|&server| server != 7);
    assert_eq!(rules(&destroyed), [Rule::HoldersHold]);
    let forgotten = History { audit: Some(Audit::default()), ..audited(&[]) };
    assert_eq!(rules(&forgotten), [Rule::Survives]);
}

#[test]
fn a_writer_keeps_to_its_rate() {
    let sent = |bytes| {
        let peak = Peak { host: Writer(0), bytes, bound_bits_per_s: 80_000_000 };
        rules(&History { peaks: vec![peak], ..History::default() })
    };
    assert_eq!(sent(1_262_144), []);
    assert_eq!(sent(1_262_145), [Rule::RateBound]);
}

#[test]
fn parts_of_a_history_survive_a_file_and_merge() {
    let mut whole =
        History { faults: vec![fault(FaultKind::Pause, &[Server(1)])], ..audited(&WHOLE) };
    let mut part = History { ops: vec![get((1, 2), NotFound)], ..History::default() };
    part.clock_error_ns.insert(Reader(0), 7);
    let mut file = Vec::new();
    whole.write(&mut file).unwrap();
    part.write(&mut file).unwrap();
    whole.merge(part);
    assert_eq!(History::read(&file[..]).unwrap(), whole);
    assert!(matches!(History::read(&b""[..]), Err(ReadError::NoHeader)));
    assert!(matches!(History::read(&b"\n{}"[..]), Err(ReadError::Malformed(2, _))));
}

#[test]
fn a_hot_id_needs_no_search() {
    let mut ops = vec![acked()];
    ops.extend((0..200_000).map(|ms| locate((ms, ms + 20), at(1, [5, 6, 7]), true)));
    assert_eq!(calm(&ops), []);
}

#[test]
fn fuzz_history_files() {
    let mut file = Vec::new();
    let faults = vec![fault(FaultKind::Partition, &[Writer(0)])];
    History { faults, ..audited(&WHOLE) }.write(&mut file).unwrap();
    bolero::check!().with_type::<Vec<(u16, u8)>>().for_each(|edits| {
        let mut file = file.clone();
        for &(at, byte) in edits.iter().take(4) {
            file.insert(usize::from(at) % file.len(), byte);
        }
        if let Ok(history) = History::read(&file[..]) {
            check(&history);
        }
    });
}

#[test]
fn a_holder_that_no_release_could_reach_is_not_excused() {
    let later = locate((40_000, 40_001), at(2, [5, 8, 7]), true);
    let ops = [acked(), get((28_000, 28_100), Unavailable), later];
    let cut =
        Fault { start_ns: 20 * SECOND, ..fault(FaultKind::Partition, &[Reader(0), Server(6)]) };
    for (kind, drained) in [(FaultKind::Rollback, vec![]), (FaultKind::DiskFull, vec![Server(6)])] {
        let (start_ns, end_ns) = (21 * SECOND, Some(22 * SECOND));
        let behind_cut = Fault { start_ns, end_ns, drained, ..fault(kind, &[Server(6)]) };
        assert_eq!(rules(&history(&ops, &[cut.clone(), behind_cut])), [Rule::HolderServes]);
    }
}

fn retire(ms: (u64, u64), outcome: Outcome) -> Op {
    Op { id: "run/".into(), ..op(Conductor, Call::Retire, ms, outcome) }
}

#[test]
fn a_retired_id_answers_retired_and_no_other_does() {
    let after = |last: Op| calm(&[acked(), retire((100, 110), Retired), last]);
    assert_eq!(after(get((99, 101), Retired)), []);
    assert_eq!(after(get((105, 120), Read(A))), []);
    assert_eq!(after(get((90, 95), Retired)), [Rule::RetiredOnlyIfAsked]);
    assert_eq!(after(get((120, 121), Read(A))), [Rule::StaysRetired]);
    assert_eq!(after(put(A, (120, 121), Acked(at(1, [5, 6, 7])))), [Rule::StaysRetired]);
    assert_eq!(after(get((120, 121), NotFound)), [Rule::StaysFound, Rule::StaysRetired]);
    let of = |id: &str, outcome| Op { id: id.into(), ..get((120, 121), outcome) };
    assert_eq!(after(of("run/2", NotFound)), [Rule::StaysRetired]);
    assert_eq!(after(of("run2/1", Retired)), [Rule::RetiredOnlyIfAsked]);

    assert_eq!(calm(&[acked(), retire((5, 6), NotFound)]), []);
    assert_eq!(calm(&[acked(), retire((100, 110), NotFound)]), [Rule::StaysFound]);

    let behind_a_cut = [acked(), retire((11_000, 11_010), Retired), get((12_000, 13_000), Read(A))];
    assert_eq!(cut(&[Reader(0), Server(5)], &behind_a_cut), []);
}

#[test]
fn a_retired_run_leaves_no_record_and_no_copy() {
    let judge = |copies: &[(u16, bool)], listed: bool| {
        let mut history = audited(copies);
        history.ops[1].outcome = Retired;
        history.ops.push(retire((100, 110), Open));
        history.audit.as_mut().unwrap().records.retain(|_| listed);
        rules(&history)
    };
    assert_eq!(judge(&[], false), []);
    assert_eq!(judge(&[], true), [Rule::StaysRetired]);
    assert_eq!(judge(&WHOLE[..1], false), [Rule::RetiredFreed]);
}

#[test]
fn full_disks_excuse_a_silence_until_retired_space_is_due_back() {
    let judge = |disk_bytes, retired: &[Op]| {
        let waiting = Op { id: "new/1".into(), ..put(B, (1_000, 20_000), Open) };
        let mut history = history(&[&[acked(), waiting], retired].concat(), &[]);
        history.header.disk_bytes = Some(disk_bytes);
        rules(&history)
    };
    assert_eq!(judge(4096, &[]), []);
    assert_eq!(judge(1 << 20, &[]), [Rule::WritesSettle]);
    assert_eq!(judge(4096, &[retire((8_000, 8_010), Retired)]), []);
    assert_eq!(judge(4096, &[retire((2_000, 2_010), Retired)]), [Rule::WritesSettle]);
}

#[test]
fn fullness_is_no_excuse_while_three_healthy_servers_had_room() {
    let judge = |servers: &[u16], to_s: u64, faults: &[Fault]| {
        let waiting = Op { id: "new/1".into(), ..put(B, (1_000, 20_000), Open) };
        let mut history = history(&[acked(), waiting], faults);
        history.header.disk_bytes = Some(4096);
        let room = |&server| Room { server, from_ns: 0, to_ns: to_s * SECOND };
        history.room = servers.iter().map(room).collect();
        rules(&history)
    };
    assert_eq!(judge(&[5, 6, 7], 20, &[]), [Rule::WritesSettle]);
    assert_eq!(judge(&[5, 6], 20, &[]), []);
    assert_eq!(judge(&[5, 6, 7], 4, &[]), []);
    assert_eq!(judge(&[5, 6, 7], 20, &[during((1, 20), FaultKind::Kill, &[7])]), []);
}

/// Only servers 0 to 3 can store, and the cluster as a whole is nearly empty.
#[test]
fn servers_that_their_own_copies_have_filled_excuse_a_silence_if_too_few_others_are_left() {
    let judge = |holders, disk_bytes, room_until_s: &[u64], retired: &[Op]| {
        let waiting = Op { id: "new/1".into(), ..put(B, (1_000, 20_000), Open) };
        let stored = put(Content { size: 3840, ..A }, (0, 10), Acked(at(1, holders)));
        let ops = [&[stored, waiting], retired].concat();
        let full = during((1, 20), FaultKind::DiskFull, &Vec::from_iter(4..12));
        let mut history = history(&ops, &[full]);
        history.header.disk_bytes = Some(disk_bytes);
        let room = |(server, to_s): (u16, &u64)| Room { server, from_ns: 0, to_ns: to_s * SECOND };
        history.room = (0..).zip(room_until_s).map(room).collect();
        rules(&history)
    };
    let (two_full, broken) = ([1, 1, 20, 20], [Rule::WritesSettle]);
    assert_eq!(judge([0, 1, 2], 5460, &two_full, &[]), []);
    assert_eq!(judge([0, 1, 2], 5464, &two_full, &[]), broken, "they hold too little");
    assert_eq!(judge([0, 2, 3], 5460, &two_full, &[]), broken, "one of them holds nothing");
    assert_eq!(judge([0, 1, 2], 5460, &[1, 20, 20, 20], &[]), broken, "three have room");
    assert_eq!(judge([0, 1, 2], 5460, &[], &[]), broken, "nobody saw them lack room");
    let retired = [retire((2_000, 2_010), Retired)];
    assert_eq!(judge([0, 1, 2], 5460, &two_full, &retired), broken, "their space is due back");
}

#[test]
fn one_write_may_not_starve_while_later_ones_go_through() {
    let judge = |size, until_ms, faults: &[Fault]| {
        let later = |n: u64| Op {
            id: format!("later/{n}"),
            ..put(A, (n * 500, n * 500 + 10), Acked(at(1, [5, 6, 7])))
        };
        let slow = put(Content { size, ..B }, (0, until_ms), Acked(at(1, [5, 6, 7])));
        rules(&history(&Vec::from_iter((1..30).map(later).chain([slow])), faults))
    };
    assert_eq!(judge(A.size, 13_000, &[]), [Rule::NoWriteStarves]);
    assert_eq!(judge(A.size, 7_000, &[]), []);
    assert_eq!(judge(A.size + 1, 13_000, &[]), [], "smaller writes prove nothing");
    let slow_link = |server| [during((0, 13), FaultKind::SlowLink, server)];
    assert_eq!(judge(A.size, 13_000, &slow_link(&[7])), [Rule::NoWriteStarves]);
    assert_eq!(judge(A.size, 13_000, &slow_link(&[0, 1, 2])), []);
}

fn during(seconds: (u64, u64), kind: FaultKind, servers: &[u16]) -> Fault {
    let targets: Vec<Host> = servers.iter().copied().map(Server).collect();
    Fault {
        start_ns: seconds.0 * SECOND,
        end_ns: Some(seconds.1 * SECOND),
        ..fault(kind, &targets)
    }
}

/// Whether `no-majority` may be said at `ms`.
fn may_say_no_majority(faults: &[Fault], ms: u64) -> bool {
    !rules(&history(&[put(A, (ms - 400, ms), NoMajority)], faults))
        .contains(&Rule::NoMajorityHasCause)
}

#[test]
fn a_lossy_link_excuses_no_majority_only_while_it_has_stopped_the_streams_that_a_majority_needs() {
    let with = |silences: &[(u16, u64, u64)]| {
        let silences = silences.iter().map(|it| (it.0, it.1 * SECOND, it.2 * SECOND)).collect();
        let lossy = Fault { silences, ..during((10, 30), FaultKind::LossyLink, &[1, 2]) };
        [during((10, 30), FaultKind::Kill, &[0]), lossy]
    };
    assert!(!may_say_no_majority(&with(&[]), 15_000));
    assert!(!may_say_no_majority(&with(&[(1, 13, 15)]), 15_000));
    let both = with(&[(1, 13, 15), (2, 14, 15), (1, 29, 40), (2, 29, 40)]);
    assert_eq!(
        [15_000, 20_000, 35_000].map(|ms| may_say_no_majority(&both, ms)),
        [true, false, false]
    );
}

#[test]
fn no_majority_ends_two_seconds_after_a_majority_is_back() {
    use FaultKind::*;
    assert!(!may_say_no_majority(&[], 11_000));
    assert!(!may_say_no_majority(&[during((10, 20), Kill, &[0, 1, 7])], 11_000));
    let pause = [during((10, 20), Pause, &[0, 1, 2])];
    assert!(may_say_no_majority(&pause, 21_900) && !may_say_no_majority(&pause, 22_100));
    let kill = [during((10, 20), Kill, &[0, 1, 2])];
    assert!(may_say_no_majority(&kill, 22_900) && !may_say_no_majority(&kill, 23_100));

    let in_turn = [during((10, 12), Pause, &[0, 1]), during((13, 20), Pause, &[2])];
    assert!(may_say_no_majority(&in_turn, 13_500) && !may_say_no_majority(&in_turn, 14_100));
    let cut_and_kill = [during((10, 20), Partition, &[0, 1]), during((10, 20), Kill, &[2])];
    assert!(may_say_no_majority(&cut_and_kill, 15_000));
}

#[test]
fn a_slow_voter_is_still_a_voter_but_a_hung_one_is_not() {
    let slow = during((10, 20), FaultKind::SlowDisk, &[0, 1, 2, 3, 4]);
    assert!(!may_say_no_majority(&[Fault { kind: FaultKind::SlowLink, ..slow.clone() }], 15_000));
    assert!(!may_say_no_majority(std::slice::from_ref(&slow), 15_000));
    assert!(may_say_no_majority(&[Fault { hung: slow.targets.clone(), ..slow }], 15_000));
}

#[test]
fn a_voter_whose_process_restarts_counts_at_once() {
    use FaultKind::*;
    for kind in [Kill, DiskFull] {
        let third = [during((10, 30), PowerLoss, &[0, 1]), during((12, 13), kind, &[2])];
        assert!(may_say_no_majority(&third, 15_900) && !may_say_no_majority(&third, 16_100));
    }
    let after_wipes = [during((10, 11), Wipe, &[0, 1]), during((12, 13), Kill, &[2])];
    assert!(!may_say_no_majority(&after_wipes, 16_100));
}

#[test]
fn a_voter_that_lost_power_counts_only_once_others_could_tell_it_how_new_the_log_is() {
    use FaultKind::*;
    let third = |kind| [during((10, 30), Pause, &[0, 1]), during((12, 13), kind, &[2])];
    assert!(!may_say_no_majority(&third(Pause), 25_000));
    let third = third(PowerLoss);
    assert!(may_say_no_majority(&third, 31_900) && !may_say_no_majority(&third, 32_100));

    let restart_at = |at| [during((10, 11), Wipe, &[0, 1]), during((at, at + 1), PowerLoss, &[2])];
    assert!(may_say_no_majority(&restart_at(12), 500_000), "nobody is left to vouch for it");
    assert!(!may_say_no_majority(&restart_at(30), 30_500), "the two were replaced by then");
}

#[test]
fn two_voters_that_lost_power_wait_for_a_silent_one_but_not_for_an_empty_one() {
    use FaultKind::*;
    let beside = |fault, struck: &[u16]| [fault, during((12, 13), PowerLoss, struck)];
    let (silent, empty) = (during((10, 30), Pause, &[0]), during((10, 11), Wipe, &[0]));
    assert!(may_say_no_majority(&beside(silent.clone(), &[1, 2]), 31_900));
    assert!(!may_say_no_majority(&beside(silent.clone(), &[1, 2]), 32_100));
    assert!(!may_say_no_majority(&beside(silent, &[1]), 20_000));
    assert!(!may_say_no_majority(&beside(empty, &[1, 2, 3, 4]), 16_100));
}

#[test]
fn after_a_power_cut_the_log_is_shut_only_while_three_unfenced_servers_are_unheard() {
    use FaultKind::*;
    let allows = |ops: &[Op], faults: &[Fault]| rules(&history(ops, faults)).is_empty();
    let refused = |ms: u64| [put(A, (ms - 400, ms), Unavailable)];
    let cut = |voters: &[u16]| during((20, 21), PowerLoss, voters);
    let shut = [during((19, 40), Kill, &[9, 10, 11]), cut(&[0, 1, 2])];
    assert!(allows(&refused(42_900), &shut) && !allows(&refused(43_100), &shut));
    assert!(!allows(&refused(19_900), &shut));

    assert!(allows(&[get((30_000, 30_400), Unavailable)], &shut));
    assert!(!allows(&[acked(), get((30_000, 30_400), Unavailable)], &shut));
    assert!(!may_say_no_majority(&shut, 30_000));

    for (open, why) in [
        ([during((19, 40), Kill, &[10, 11]), cut(&[0, 1, 2])], "only two are unheard"),
        ([during((25, 40), Kill, &[9, 10, 11]), cut(&[0, 1, 2])], "they had answered"),
        ([during((7, 40), Kill, &[9, 10, 11]), cut(&[0, 1, 2])], "they were fenced"),
        ([shut[0].clone(), cut(&[0, 1])], "a majority stayed up"),
        ([shut[0].clone(), during((20, 21), Kill, &[0, 1, 2])], "no disk is in doubt"),
    ] {
        assert!(!allows(&refused(30_000), &open), "{why}");
    }
}

#[test]
fn with_no_copysets_it_is_shut_only_while_some_server_is_unheard() {
    use FaultKind::*;
    let allows = |ms: u64, off_from_s, kind, voters: &[u16]| {
        let faults = [during((off_from_s, 40), Kill, &[11]), during((20, 21), kind, voters)];
        let mut history = history(&[put(A, (ms - 400, ms), Unavailable)], &faults);
        history.header.awaits_every_server = true;
        rules(&history).is_empty()
    };
    for off_from_s in [7, 19] {
        assert!(allows(42_900, off_from_s, PowerLoss, &[0, 1, 2]));
        assert!(!allows(43_100, off_from_s, PowerLoss, &[0, 1, 2]));
    }
    assert!(!allows(30_000, 25, PowerLoss, &[0, 1, 2]), "it had answered");
    assert!(!allows(30_000, 19, PowerLoss, &[0, 1]), "a majority stayed up");
    assert!(!allows(30_000, 19, Kill, &[0, 1, 2]), "no disk is in doubt");
}

#[test]
fn a_read_that_is_busy_or_unanswered_needs_a_cause() {
    let judge = |ops: &[Op], faults: &[Fault]| {
        let mut history = history(&[&[acked()], ops].concat(), faults);
        history.header.calls_end_ns = Some(40 * SECOND);
        rules(&history)
    };
    let late_write = Op { id: "run/2".into(), ..put(B, (10_000, 12_000), Acked(at(1, [5, 6, 7]))) };
    assert_eq!(judge(&[get((11_000, 11_100), Busy)], &[]), [Rule::ReadsAnswered]);
    assert_eq!(judge(&[get((11_000, 11_100), Busy), late_write.clone()], &[]), []);
    assert_eq!(judge(&[get((11_000, 11_100), Unavailable), late_write], &[]), [Rule::HolderServes]);

    assert_eq!(judge(&[get((39_000, 40_000), Open)], &[]), []);
    assert_eq!(judge(&[get((37_000, 40_000), Open)], &[]), [Rule::ReadsAnswered]);
    let abandoned = [get((9_990, 10_000), Open)];
    assert_eq!(judge(&abandoned, &[fault(FaultKind::Kill, &[Server(0)])]), [Rule::ReadsAnswered]);
    assert_eq!(judge(&abandoned, &[fault(FaultKind::Kill, &[Reader(0)])]), []);
}

#[test]
fn a_destroyed_copy_is_an_excuse_only_until_it_must_have_been_rebuilt() {
    let judge = |kind, at: u64| {
        let faults = [during((10, 11), FaultKind::Wipe, &[5]), during((at, at + 1), kind, &[6, 7])];
        rules(&history(&[acked(), get((at * 1000, at * 1000 + 500), Unavailable)], &faults))
    };
    for kind in [FaultKind::Kill, FaultKind::Wipe] {
        assert_eq!(judge(kind, 40), []);
        assert_eq!(judge(kind, 60), [Rule::UnavailableHasCause]);
    }
}

#[test]
fn a_put_that_succeeds_after_its_holders_were_destroyed_must_be_readable() {
    let wipe = [fault(FaultKind::Wipe, &[5, 6, 7].map(Server))];
    let lost_after = |retry: Op| {
        let ops = [acked(), retry, op(Conductor, Call::Get, (30_000, 30_001), Unavailable)];
        rules(&History { healed_ns: Some(30 * SECOND), ..history(&ops, &wipe) })
    };
    let (before, after) = ((9000, 9001), (12_000, 12_200));
    let (old, new) = (Acked(at(1, [5, 6, 7])), Acked(at(4, [8, 9, 10])));
    assert_eq!(lost_after(put(A, after, old.clone())), [Rule::Survives, Rule::RetryHoldersLive]);
    assert_eq!(lost_after(put(A, after, new)), [Rule::Survives]);
    assert_eq!(lost_after(put(A, after, Busy)), []);
    assert_eq!(lost_after(put(A, before, old)), []);
}

#[test]
fn a_late_acknowledgement_may_name_a_holder_only_if_that_can_have_been_replaced() {
    let judge = |later: Placement, faults: &[Fault]| {
        let ops =
            [put(A, (0, 31_000), Acked(at(1, [5, 6, 7]))), locate((40_000, 40_001), later, true)];
        let seen = Unsynced {
            at_ns: 31 * SECOND,
            id: "run/1".into(),
            generation: 1,
            server: 6,
            committed: None,
        };
        rules(&History { unsynced: vec![seen], ..history(&ops, faults) })
            .contains(&Rule::SyncedWhenAcked)
    };
    let away = [fault(FaultKind::Pause, &[Writer(0), Server(6)])];
    assert!(!judge(at(2, [5, 8, 7]), &away) && !judge(at(3, [5, 6, 7]), &away));
    assert!(judge(at(2, [8, 6, 7]), &away) && judge(at(3, [5, 6, 7]), &[]));
}

#[test]
fn an_acknowledgement_may_name_a_holder_that_a_put_at_the_same_time_replaced() {
    let judge = |other_ms, other: Placement| {
        let late = put(A, (0, 31_000), Acked(at(1, [5, 6, 7])));
        let ops = [late, put(A, other_ms, Acked(other))];
        let seen = Unsynced {
            at_ns: 31 * SECOND,
            id: "run/1".into(),
            generation: 1,
            server: 6,
            committed: None,
        };
        rules(&History { unsynced: vec![seen], ..history(&ops, &[]) })
            .contains(&Rule::SyncedWhenAcked)
    };
    assert!(!judge((1, 30_000), at(2, [5, 8, 7])) && !judge((1, 32_000), at(2, [5, 8, 7])));
    assert!(judge((31_500, 32_000), at(2, [5, 8, 7])) && judge((1, 30_000), at(2, [8, 6, 7])));
}

#[test]
fn an_unsynced_holder_needs_both_a_later_record_and_a_reason_for_it() {
    let is_broken = |earlier: Outcome, committed: Placement| {
        let ops = [put(A, (0, 1000), earlier), put(A, (30_000, 31_000), Acked(at(1, [5, 6, 7])))];
        let (at_ns, committed) = (31 * SECOND, Some(committed));
        let seen = Unsynced { at_ns, id: "run/1".into(), generation: 1, server: 6, committed };
        rules(&History { unsynced: vec![seen], ..history(&ops, &[]) })
            .contains(&Rule::SyncedWhenAcked)
    };
    assert!(!is_broken(Busy, at(2, [5, 8, 7])));
    assert!(is_broken(Busy, at(1, [5, 6, 7])) && is_broken(Busy, at(2, [8, 6, 7])));
    assert!(is_broken(Acked(at(1, [5, 6, 7])), at(2, [5, 8, 7])));
}

#[test]
fn a_refused_put_does_not_excuse_an_unsynced_holder_that_was_replaced_only_later() {
    let retry = put(A, (30_000, 31_000), Acked(at(1, [5, 6, 7])));
    let ops = [put(A, (0, 1000), Busy), retry, locate((40_000, 40_001), at(2, [5, 8, 7]), true)];
    let (at_ns, committed) = (31 * SECOND, Some(at(1, [5, 6, 7])));
    let seen = Unsynced { at_ns, id: "run/1".into(), generation: 1, server: 6, committed };
    let history = History { unsynced: vec![seen], ..history(&ops, &[]) };
    assert!(rules(&history).contains(&Rule::SyncedWhenAcked));
}

#[test]
fn a_learner_cannot_vouch_for_a_restarted_voter() {
    let judge = |learners: &[u16]| {
        let faults =
            [during((10, 30), FaultKind::Kill, &[0]), during((10, 11), FaultKind::PowerLoss, &[1])];
        let of_four =
            |fault| Fault { voters: (0..4).collect(), learners: learners.to_vec(), ..fault };
        may_say_no_majority(&faults.map(of_four), 20_000)
    };
    assert!(judge(&[3]) && !judge(&[]));
}

#[test]
fn an_absent_learner_and_one_absent_voter_of_four_leave_a_majority() {
    let judge = |paused: &[u16]| {
        let pause = Fault { learners: vec![4], ..during((10, 30), FaultKind::Pause, paused) };
        may_say_no_majority(&[pause], 20_000)
    };
    assert!(judge(&[0, 1]) && !judge(&[0, 4]));
}

#[test]
fn only_a_retry_of_the_same_bytes_may_have_replaced_a_holder() {
    let pause = during((5, 6), FaultKind::Pause, &[6]);
    let cut =
        Fault { start_ns: 20 * SECOND, ..fault(FaultKind::Partition, &[Reader(0), Server(6)]) };
    let judge = |second_put: Op| {
        let later = locate((40_000, 40_001), at(2, [5, 8, 7]), true);
        let ops = [acked(), second_put, get((28_000, 28_100), Unavailable), later];
        rules(&history(&ops, &[pause.clone(), cut.clone()])).contains(&Rule::HolderServes)
    };
    assert!(!judge(put(A, (5000, 5500), Acked(at(2, [5, 8, 7])))));
    assert!(judge(put(B, (5000, 5500), Conflict)));
}

#[test]
fn a_race_with_other_bytes_does_not_excuse_an_unsynced_holder() {
    let replaced_much_later = locate((40_000, 40_001), at(2, [5, 8, 7]), true);
    let ops = [acked(), put(B, (1, 12), Conflict), replaced_much_later];
    let seen = Unsynced {
        at_ns: 10 * MILLISECOND,
        id: "run/1".into(),
        generation: 1,
        server: 6,
        committed: None,
    };
    let history = History { unsynced: vec![seen], ..history(&ops, &[]) };
    assert_eq!(rules(&history), [Rule::SyncedWhenAcked]);
}

/// Frame 7, which has slot 3 of block 1, is acknowledged and read back. One chunk's holders are wiped.
fn series_history(read_back: Outcome, name: &str, last_slot: u32, wiped: &[u16]) -> History {
    let ops = [acked(), op(Conductor, Call::Get, (40_000, 40_001), read_back)];
    let ops = ops.map(|op| Op { id: frame_id("run/", 7), ..op });
    let (id, content) = (format!("run/series.{name}"), Content { size: 100 + last_slot, ..B });
    let copy = |server| DiskCopy { server, id: id.clone(), content, good: true };
    let copies = (8..11).filter(|server| !wiped.contains(server)).map(copy).collect();
    let records = vec![Record { id, content, placement: at(1, [8, 9, 10]) }];
    let audit = Some(Audit { servers: (0..12).collect(), records, copies });
    let wipe = fault(FaultKind::Wipe, &Vec::from_iter(wiped.iter().copied().map(Server)));
    let mut history = History { healed_ns: Some(40 * SECOND), audit, ..history(&ops, &[wipe]) };
    history.header.series = Some(Blocks { hosts: 2, block_frames: 10 });
    history
}

#[test]
fn a_frame_needs_no_record_but_must_be_read_back_unless_an_earlier_pack_is_destroyed() {
    let judged = |read_back, wiped| rules(&series_history(read_back, "pack.1.0.0", 3, wiped));
    assert_eq!(judged(Read(A), &[]), []);
    assert!(judged(Read(B), &[]).contains(&Rule::OneContent));
    assert!(judged(Unavailable, &[8, 9]).contains(&Rule::Survives));
    assert_eq!(judged(Unavailable, &[8, 9, 10]), []);
    assert!(judged(NotFound, &[8, 9, 10]).contains(&Rule::StaysFound));
    assert!(judged(NoMajority, &[8, 9, 10]).contains(&Rule::NoMajorityHasCause));
}

#[test]
fn a_destroyed_pack_excuses_no_other_block_no_later_slot_and_no_earlier_call() {
    let lost = |name, last_slot| series_history(Unavailable, name, last_slot, &[8, 9, 10]);
    for (name, last_slot) in [("pack.21.0.0", 9), ("pack.0.0.0", 9), ("pack.1.0.0", 2), ("end", 9)]
    {
        assert!(rules(&lost(name, last_slot)).contains(&Rule::Survives), "{name}");
    }
    assert_eq!(rules(&lost("json", 0)), []);
    let mut early = lost("pack.1.0.0", 3);
    early.ops.push(Op { id: frame_id("run/", 7), ..get((20, 30), Unavailable) });
    assert_eq!(rules(&early), [Rule::UnavailableHasCause]);
}

#[test]
fn a_chunk_that_is_named_like_a_frame_or_a_pack_is_judged_as_a_chunk() {
    let mut history = series_history(Read(A), "pack.1.0.0", 3, &[]);
    history.header.series = None;
    let rules = rules(&history);
    assert!(rules.contains(&Rule::Survives) && rules.contains(&Rule::OnlyWrittenBytes));
}

#[test]
fn only_three_voters_that_have_been_four_need_all_three() {
    let judge = |voters_before: u16, paused: u16| {
        let before =
            Fault { voters: (0..voters_before).collect(), ..during((1, 2), FaultKind::Kill, &[7]) };
        let pause = during((10, 30), FaultKind::Pause, &[paused]);
        let pause = Fault { voters: (0..4).collect(), learners: vec![3], ..pause };
        may_say_no_majority(&[before, pause], 20_000)
    };
    assert_eq!([judge(4, 0), judge(3, 0), judge(4, 3), judge(4, 7)], [true, false, false, false]);
}

#[test]
fn a_former_holder_is_excused_only_if_all_three_later_ones_were_destroyed_before_the_read() {
    let blames_former_holder = |wipes: &[Fault]| {
        let ops = [acked(), get((25_000, 25_100), Unavailable)];
        let mut audit = audited(&[]).audit.unwrap();
        audit.records[0].placement = at(2, [5, 8, 7]);
        rules(&History { audit: Some(audit), ..history(&ops, wipes) }).contains(&Rule::HolderServes)
    };
    let wipe = |at, servers: &[u16]| during((at, at + 1), FaultKind::Wipe, servers);
    assert!(!blames_former_holder(&[wipe(10, &[5, 7, 8])]));
    assert!(blames_former_holder(&[wipe(10, &[5, 7])]));
    assert!(blames_former_holder(&[wipe(10, &[5, 7]), wipe(26, &[8])]));
    assert!(blames_former_holder(&[wipe(10, &[5, 7, 8]), wipe(26, &[8])]));
}

#[test]
fn disks_that_nobody_read_do_not_excuse_a_former_holder() {
    let ops = [acked(), get((25_000, 25_100), Unavailable)];
    let mut audit = Audit { servers: vec![5, 6, 7], ..audited(&[]).audit.unwrap() };
    audit.records[0].placement = at(2, [5, 8, 7]);
    let wipe = during((10, 11), FaultKind::Wipe, &[5, 7, 8]);
    let history = History { audit: Some(audit), ..history(&ops, &[wipe]) };
    assert!(rules(&history).contains(&Rule::HolderServes));
}
