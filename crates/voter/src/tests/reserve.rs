//! Something else has filled every voter's disk, so the log lives on what it allocated ahead.

use super::*;

fn on_full_disks() -> Cluster {
    let mut cluster = Cluster::start_with(5, 1, SECOND * 3600);
    cluster.write(0..400, &[0, 1, 2]);
    cluster.run(3 * SECOND);
    cluster.disks.values().for_each(|disk| disk.set_full(true));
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
    let mut cluster = on_full_disks();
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
    let mut cluster = on_full_disks();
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
