//! Something else has filled every voter's disk, so the log lives on what it allocated ahead.

use super::*;
use crate::headroom::RoomFor;

fn fill_disks(cluster: &mut Cluster) {
    cluster.disks.values().for_each(|disk| disk.set_full(true));
    cluster.no_room.extend(cluster.disks.keys());
}

fn on_full_disks(servers: u16) -> Cluster {
    let mut cluster = Cluster::start_with(servers, 1, SECOND * 3600);
    cluster.write(0..400, &[0, 1, 2]);
    cluster.run(3 * SECOND);
    fill_disks(&mut cluster);
    cluster.run(SECOND);
    cluster
}

fn retire(cluster: &mut Cluster, number: usize) -> Reply {
    cluster.run(SECOND / 5);
    let run = Retirable::from_name(&format!("old-{number:0200}/")).unwrap();
    cluster.ask(0, Request::RetireEvenIfAbsent(SimulatedAdmin.retire(ClusterId(1), run)))
}

#[test]
fn retirements_end_as_busy_before_they_stop_a_voter() {
    let mut cluster = on_full_disks(5);
    let leaders = |cluster: &Cluster| cluster.voters[&0].core.state_machine().counters().leaders;
    let before = leaders(&cluster);
    let refused = (0..400).find(|&number| retire(&mut cluster, number) != Reply::Done).unwrap();
    assert!(refused > 30, "{refused}");
    assert_eq!(retire(&mut cluster, refused), Reply::Refused(Refusal::Busy));
    assert_eq!(leaders(&cluster), before, "each hand-over takes room");

    (0..5).for_each(|voter| cluster.restart_voter(voter, false));
    cluster.run(2 * SECOND);
    assert_eq!(cluster.list(0).len(), 400);
    cluster.disks.values().for_each(|disk| disk.set_full(false));
    cluster.run(SECOND);
    assert_eq!(retire(&mut cluster, refused), Reply::Done);
}

#[test]
fn claims_leave_room_for_retirements_and_are_decided_once_there_is_more() {
    let mut cluster = on_full_disks(5);
    for number in 400..800 {
        (0..3).for_each(|server| cluster.connection(server).claim(chunk(number), ClaimKind::Holds));
        cluster.run(SECOND / 10);
    }
    assert!((0..10).all(|number| retire(&mut cluster, number) == Reply::Done));
    cluster.add(5);
    cluster.until("a server registers", |it| it.connections[&5].session.is_some());
    cluster.disks.values().for_each(|disk| disk.set_full(false));
    cluster.write(800..801, &[0, 1, 2]);
    assert_eq!(cluster.list(0).len(), 801);
}

fn room_of_log(cluster: &mut Cluster) -> RoomFor {
    let leader = cluster.leader();
    cluster.voters[&leader].core.room_of_log()
}

fn use_reserve_until(cluster: &mut Cluster, room: RoomFor) {
    let mut numbers = 0..400;
    while room_of_log(cluster) > room {
        retire(cluster, numbers.next().unwrap());
    }
}

#[test]
fn the_roll_call_after_a_power_cut_ends_on_what_is_left() {
    for (room, answer) in
        [(RoomFor::Retirements, Reply::Done), (RoomFor::Elections, Reply::Refused(Refusal::Busy))]
    {
        let mut cluster = on_full_disks(9);
        use_reserve_until(&mut cluster, room);
        // Servers have their stores to open, and so come later than the voters.
        (0..5).for_each(|voter| cluster.stop_voter(voter));
        cluster.paused.extend(5..9);
        (0..5).for_each(|voter| cluster.open_voter(voter));
        cluster.run(3 * SECOND);
        cluster.paused.clear();
        cluster.run(10 * SECOND);
        assert_eq!(cluster.ask(0, Request::Locate(chunk(400).id)), Reply::Located(None));
        assert_eq!(retire(&mut cluster, 400), answer);
    }
}

#[test]
fn a_rationed_log_that_nobody_uses_stands_still() {
    let mut cluster = Cluster::start_with(18, 1, SECOND * 3600);
    cluster.connections.values_mut().for_each(|it| it.follows_advice = false);
    cluster.write(0..400, &[5, 11, 17]);
    cluster.run(3 * SECOND);
    fill_disks(&mut cluster);
    use_reserve_until(&mut cluster, RoomFor::Retirements);
    cluster.kill(8);
    let index = |cluster: &Cluster| cluster.voters[&0].core.state_machine().index();
    // Each other server is offered a seat once.
    cluster.run(200 * SECOND);
    let before = index(&cluster);
    cluster.run(120 * SECOND);
    assert_eq!(index(&cluster), before);

    cluster.disks.values().for_each(|disk| disk.set_full(false));
    cluster.connections.values_mut().for_each(|it| it.follows_advice = true);
    cluster.until_status("copies move again", |it| it.healing.rebuilt > 0);
}

#[test]
fn repeated_requests_do_not_pile_up_behind_a_rationed_log() {
    for room in [RoomFor::Retirements, RoomFor::Elections] {
        let mut cluster = on_full_disks(9);
        use_reserve_until(&mut cluster, room);
        cluster.add(9);
        let group = GroupName { run: "run".parse().unwrap(), name: "a".into(), of_series: false };
        let join = Request::FollowerGroup(GroupRequest::Turn(group, WorkerTurn::default().into()));
        let leader = cluster.leader();
        let queued = [2, 40].map(|repeats| {
            for _ in 0..repeats {
                assert_eq!(cluster.ask(0, join.clone()), Reply::Refused(Refusal::Busy));
            }
            cluster.voters[&leader].core.queued_bytes()
        });
        assert!(queued[1] <= queued[0] + 100, "{queued:?}");
    }
}

#[test]
fn a_new_leader_rations_the_log_before_it_has_heard_from_the_others() {
    let mut cluster = on_full_disks(5);
    use_reserve_until(&mut cluster, RoomFor::Retirements);
    for number in 400..800 {
        (0..3).for_each(|server| cluster.connection(server).claim(chunk(number), ClaimKind::Holds));
    }
    for _ in 0..5 {
        (0..5).for_each(|voter| cluster.restart_voter(voter, false));
        (0..3).for_each(|server| cluster.connection(server).switch_voter());
        cluster.run(3 * SECOND);
    }
    assert_eq!(retire(&mut cluster, 400), Reply::Done);
}

/// As when servers claim all their copies again.
#[test]
fn a_flood_of_claims_does_not_outrun_the_rationing() {
    let mut cluster = on_full_disks(5);
    cluster.connections.values_mut().for_each(|it| it.be_patient());
    for number in 400..800 {
        (0..3).for_each(|server| cluster.connection(server).claim(chunk(number), ClaimKind::Holds));
        cluster.run(SECOND / 1000);
    }
    cluster.run(3 * SECOND);
    assert!((0..10).all(|number| retire(&mut cluster, number) == Reply::Done));
}

// Known issue: any reserve ends. See journal/bugs/consensus/bug-retirements-stop-full-voters.md.
#[test]
#[should_panic(expected = "a retirement was refused")]
fn runs_can_be_retired_for_as_long_as_the_voters_disks_stay_full() {
    let mut cluster = on_full_disks(5);
    assert!((0..400).all(|it| retire(&mut cluster, it) == Reply::Done), "a retirement was refused");
}
