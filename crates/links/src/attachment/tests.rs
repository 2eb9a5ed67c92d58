//! An attachment against five scripted voters, in steps of a millisecond.

use std::collections::{BTreeMap, VecDeque};

use chunkcast_wire::StreamOp;

use super::*;
use crate::tests::{map_of, ms};

#[derive(Clone, Copy)]
struct Voter {
    /// How many milliseconds an answer takes.
    delay: u64,
    frozen: bool,
    dead: bool,
    status: LeaderStatus,
    /// When it lost its majority, if it has.
    cut_off_at: Option<u64>,
}

struct Rig {
    attachment: Attachment,
    net: NetOut,
    now: u64,
    waiting: bool,
    writing: bool,
    /// How many milliseconds old the proof is that a voter with a majority has.
    proof_age: u64,
    voters: [Voter; 5],
    /// The voter at the other end of each stream, and the time of each ping that it owes a pong.
    streams: BTreeMap<StreamId, (usize, VecDeque<u64>)>,
    handshakes: usize,
    servers_asked: Vec<usize>,
    pings: usize,
}

impl Rig {
    fn new(servers: u16, own_server: Option<ServerId>, spread: usize) -> Rig {
        let status = LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() };
        let voter = Voter { delay: 1, frozen: false, dead: false, status, cut_off_at: None };
        Rig {
            attachment: Attachment::new(map_of(servers), own_server, spread, ms(0)),
            net: NetOut::default(),
            now: 0,
            waiting: false,
            writing: false,
            proof_age: 0,
            voters: [voter; 5],
            streams: BTreeMap::new(),
            handshakes: 0,
            servers_asked: Vec::new(),
            pings: 0,
        }
    }

    /// A client that uses voter 0, and has had time to open its other streams.
    fn settled() -> Rig {
        let mut rig = Rig::new(6, None, 0);
        rig.run(3000);
        assert_eq!((rig.voter_in_use(), rig.handshakes), (Some(0), 5));
        rig
    }

    fn run(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.step());
    }

    /// Returns how many milliseconds it took.
    fn until(&mut self, done: impl Fn(&Rig) -> bool) -> u64 {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < 60_000, "timed out");
            self.step();
        }
        self.now - start
    }

    fn step(&mut self) {
        self.now += 1;
        let mut events = Vec::new();
        for (&stream, (voter, pings)) in &mut self.streams {
            let Voter { delay, frozen, dead, status, cut_off_at } = self.voters[*voter];
            if dead {
                events.push((stream, StreamEvent::Closed { denied: false }));
            } else if !frozen && pings.pop_front_if(|at| *at + delay <= self.now).is_some() {
                let majority_age_ms =
                    Some(cut_off_at.map_or(self.proof_age, |at| self.now - at) as u32);
                let pong = Message::Pong { status, majority_age_ms };
                events.push((stream, StreamEvent::Message(pong)));
            }
        }
        for (stream, event) in events {
            self.attachment.on_stream(ms(self.now), stream, event, &mut self.net);
        }
        if self.writing {
            self.attachment.note_writing(ms(self.now));
        }
        self.attachment.poll(ms(self.now), self.waiting, &mut self.net);
        for (stream, op) in std::mem::take(&mut self.net.stream_ops) {
            match op {
                StreamOp::Open(addr) if addr.port() % 2 == 0 => {
                    self.servers_asked.push(usize::from(addr.port() - 7000) / 2);
                }
                StreamOp::Open(addr) => {
                    self.handshakes += 1;
                    let voter = usize::from(addr.port() - 7000) / 2;
                    self.streams.insert(stream, (voter, VecDeque::new()));
                }
                StreamOp::Send(Message::Attach { .. } | Message::Activate | Message::Ping) => {
                    self.pings += 1;
                    self.streams.entry(stream).and_modify(|(_, pings)| pings.push_back(self.now));
                }
                StreamOp::Close => drop(self.streams.remove(&stream)),
                _ => {}
            }
        }
    }

    /// The voter in use announces a new status.
    fn announce(&mut self, change: impl Fn(&mut LeaderStatus)) {
        self.voters.iter_mut().for_each(|voter| change(&mut voter.status));
        let news = Message::StatusChanged(self.voters[0].status);
        let stream = self.attachment.stream().unwrap();
        self.attachment.on_stream(ms(self.now), stream, StreamEvent::Message(news), &mut self.net);
    }

    fn voter_in_use(&self) -> Option<usize> {
        Some(self.streams.get(&self.attachment.route()?)?.0)
    }

    fn majority_lost(&self) -> bool {
        self.attachment.majority_lost(ms(self.now))
    }
}

#[test]
fn two_frozen_voters_in_a_row_are_passed_in_under_100_ms_with_no_handshake() {
    let mut rig = Rig::settled();
    let changes = rig.attachment.route_changes();
    rig.waiting = true;
    rig.voters[..2].iter_mut().for_each(|voter| voter.frozen = true);
    assert!(rig.until(|rig| rig.voter_in_use() == Some(2)) < 100);
    assert_eq!((rig.handshakes, rig.attachment.route_changes()), (5, changes + 1));
}

#[test]
fn a_frozen_voter_whose_only_answer_was_slow_is_passed_as_quickly() {
    let mut rig = Rig::new(6, None, 0);
    rig.voters[1].delay = 100;
    rig.run(3000);
    rig.waiting = true;
    rig.voters[..2].iter_mut().for_each(|voter| voter.frozen = true);
    let took = rig.until(|rig| rig.voter_in_use() == Some(2));
    assert!(took < 100, "{took}");
}

#[test]
fn a_server_of_a_large_cluster_leaves_a_silent_voter_at_once_unless_a_pong_was_lately_slow() {
    let took = [1, 50].map(|slowest| {
        let mut rig = Rig::new(600, Some(ServerId(500)), 0);
        for delay in [1, slowest, 1, 1, 1, 1] {
            rig.voters[0].delay = delay;
            rig.run(1000);
        }
        (rig.waiting, rig.voters[0].frozen) = (true, true);
        rig.until(|rig| rig.voter_in_use() == Some(1))
    });
    assert!(took[0] < 40 && took[1] > 150, "{took:?}");
}

#[test]
fn a_silent_voter_is_left_and_returned_to_only_after_a_rest() {
    let mut rig = Rig::settled();
    rig.voters[0].frozen = true;
    rig.until(|rig| rig.voter_in_use() == Some(1));
    rig.voters[0].frozen = false;
    assert!((5000..=10_100).contains(&rig.until(|rig| rig.voter_in_use() == Some(0))));
}

#[test]
fn a_voter_that_grows_slow_is_left_only_for_a_far_quicker_one() {
    for (others, is_left) in [(1, true), (100, false)] {
        let mut rig = Rig::settled();
        rig.writing = true;
        // It is never silent for much longer than usual.
        for delay in 1..=300 {
            rig.voters.iter_mut().for_each(|voter| voter.delay = delay.min(others));
            rig.voters[0].delay = delay;
            rig.run(20);
        }
        for _ in 0..if is_left { 300 } else { 1 } {
            assert_eq!((rig.voter_in_use() != Some(0), rig.handshakes), (is_left, 5));
            rig.run(100);
        }
    }
}

#[test]
fn a_quick_voter_that_loses_touch_is_left_late_for_those_behind_long_queues() {
    let mut rig = Rig::settled();
    rig.writing = true;
    rig.voters[1..].iter_mut().for_each(|voter| voter.delay = 450);
    rig.voters[0].status.leader_term = None;
    let took = rig.until(|rig| rig.voter_in_use().is_some_and(|voter| voter != 0));
    assert!((4000..5000).contains(&took), "{took}");
}

#[test]
fn the_servers_of_a_dead_voter_spread_over_the_others_with_no_handshake() {
    let mut moved_to = [0; 5];
    for server in (5..600).step_by(5).take(20) {
        let mut rig = Rig::new(600, Some(ServerId(server)), server.into());
        rig.run(9000);
        rig.voters[0].dead = true;
        assert!(rig.until(|rig| rig.voter_in_use().is_some_and(|voter| voter != 0)) < 10);
        assert_eq!(rig.handshakes, 5);
        moved_to[rig.voter_in_use().unwrap()] += 1;
    }
    assert_eq!(moved_to, [0, 5, 5, 5, 5]);
}

#[test]
fn voters_that_are_a_second_late_are_not_taken_for_a_lost_majority() {
    let mut rig = Rig::settled();
    rig.waiting = true;
    rig.voters.iter_mut().for_each(|voter| voter.delay = 990);
    for _ in 0..20_000 {
        rig.step();
        assert!(!rig.majority_lost());
    }
    assert_eq!(rig.handshakes, 5);
}

#[test]
fn proofs_that_come_seconds_late_show_a_slow_majority_and_not_a_lost_one() {
    for is_between_voters in [false, true] {
        let mut rig = Rig::settled();
        rig.writing = true;
        for late in (0..=1900).step_by(100) {
            match is_between_voters {
                true => rig.proof_age = late,
                false => rig.voters.iter_mut().for_each(|voter| voter.delay = late),
            }
            for _ in 0..500 {
                rig.step();
                assert!(!rig.majority_lost(), "{late} ms late");
            }
        }
        let call = ms(rig.now)..Time::NEVER;
        let quorum = |rig: &Rig| rig.attachment.quorum(ms(rig.now), call.clone());
        assert_eq!(rig.until(|rig| quorum(rig) != Quorum::Awaited), 1700);
        assert_eq!(quorum(&rig), Quorum::Slow);
    }
}

#[test]
fn a_write_in_a_slow_minority_ends_in_time_and_is_never_busy_two_seconds_after_the_cut() {
    for delay in [1, 500, 900, 1900] {
        for called_after in (0..4000).step_by(250) {
            let mut rig = Rig::settled();
            rig.writing = true;
            rig.voters.iter_mut().for_each(|voter| voter.delay = delay);
            rig.run(5000);
            rig.voters.iter_mut().for_each(|voter| voter.cut_off_at = Some(rig.now));
            rig.voters[2..].iter_mut().for_each(|voter| voter.frozen = true);
            rig.run(called_after);
            let call = ms(rig.now)..Time::NEVER;
            let quorum = |rig: &Rig| rig.attachment.quorum(ms(rig.now), call.clone());
            assert!(rig.until(|rig| quorum(rig) != Quorum::Awaited) <= 1700);
            let may_be_busy = delay > 500 && called_after < 1700;
            assert!(may_be_busy || quorum(&rig) == Quorum::Lost, "{delay}, {called_after}");
        }
    }
}

#[test]
fn starved_voters_whose_own_proofs_are_old_are_slow_until_those_stop_being_renewed() {
    let mut rig = Rig::settled();
    rig.writing = true;
    let quorum = |rig: &Rig| rig.attachment.quorum(ms(rig.now), ms(rig.now - 1700)..Time::NEVER);
    for late in (0..=1600).step_by(100).chain([1600; 20]) {
        rig.proof_age = late * 3 / 2;
        rig.voters.iter_mut().for_each(|voter| voter.delay = late);
        for _ in 0..500 {
            rig.step();
            assert_ne!(quorum(&rig), Quorum::Lost, "{late} ms late");
        }
    }
    rig.voters.iter_mut().for_each(|voter| voter.cut_off_at = Some(rig.now - 2400));
    assert!(rig.until(|rig| quorum(rig) == Quorum::Lost) < 4000);
}

#[test]
fn a_new_client_takes_a_late_proof_from_just_before_its_start_for_a_slow_majority() {
    for (proof_age, expected) in [(500, Quorum::Slow), (5000, Quorum::Lost)] {
        let mut rig = Rig::new(6, None, 0);
        rig.attachment = Attachment::new(map_of(6), None, 0, ms(9000));
        (rig.now, rig.writing, rig.proof_age) = (9000, true, proof_age);
        rig.voters.iter_mut().for_each(|voter| voter.delay = 1300);
        let quorum = |rig: &Rig| rig.attachment.quorum(ms(rig.now), ms(9000)..Time::NEVER);
        assert!(rig.until(|rig| quorum(rig) != Quorum::Awaited) <= 1800);
        assert_eq!(quorum(&rig), expected);
    }
}

#[test]
fn a_late_pong_shows_strain_even_without_a_proof_and_silence_does_not() {
    let mut rig = Rig::settled();
    rig.voters.iter_mut().for_each(|voter| voter.frozen = true);
    rig.run(500);
    assert!(!rig.attachment.is_strained_since(ms(3000)));
    rig.voters[0] = Voter { frozen: false, delay: 600, cut_off_at: Some(0), ..rig.voters[0] };
    rig.run(1000);
    assert!(rig.attachment.is_strained_since(ms(3000)));
}

#[test]
fn a_pong_that_waited_for_a_stalled_writer_does_not_pass_for_a_slow_majority() {
    for phase in 0..100 {
        let mut rig = Rig::settled();
        rig.writing = true;
        rig.run(1000 + phase);
        rig.voters.iter_mut().for_each(|voter| voter.cut_off_at = Some(rig.now));
        rig.now += 800;
        assert!(rig.until(Rig::majority_lost) <= 610);
    }
}

#[test]
fn a_log_that_owes_answers_for_long_draws_few_pings() {
    let mut rig = Rig::settled();
    (rig.waiting, rig.pings) = (true, 0);
    let changes = rig.attachment.route_changes();
    rig.run(4000);
    assert!(rig.pings <= 20, "{}", rig.pings);
    assert_eq!(rig.attachment.route_changes(), changes);
}

#[test]
fn a_lost_majority_is_known_within_1700_ms_however_late_the_pongs_are() {
    for delay in [1, 300, 900] {
        for phase in (0..400).step_by(50) {
            let mut rig = Rig::settled();
            rig.voters.iter_mut().for_each(|voter| voter.delay = delay);
            rig.run(3000 + phase);
            rig.voters.iter_mut().for_each(|voter| voter.cut_off_at = Some(rig.now));
            assert!(rig.until(Rig::majority_lost) <= 1700);
        }
    }
}

/// A writer that has just been cut off, `phase` milliseconds into a round of heartbeats.
fn cut_off_writer(phase: u64) -> Rig {
    let mut rig = Rig::settled();
    rig.writing = true;
    rig.run(1000 + phase);
    rig.voters.iter_mut().for_each(|voter| voter.frozen = true);
    rig
}

#[test]
fn a_writer_knows_of_a_lost_majority_within_1400_ms() {
    for phase in (0..400).step_by(10) {
        let took = cut_off_writer(phase).until(Rig::majority_lost);
        assert!((1300..=1400).contains(&took), "{took}");
    }
}

#[test]
fn a_writer_gives_late_voters_as_long_as_any_node_does_even_after_a_pause_in_its_writes() {
    for phase in (0..400).step_by(50) {
        let mut rig = Rig::settled();
        rig.proof_age = 200;
        rig.run(1000 + phase);
        rig.writing = true;
        rig.voters.iter_mut().for_each(|voter| voter.delay = 990);
        for _ in 0..5000 {
            rig.step();
            assert!(!rig.majority_lost());
        }
    }
}

#[test]
fn stalls_of_a_writer_do_not_restart_its_wait_for_a_majority() {
    for stall_at in (0..1400).step_by(50) {
        let mut rig = cut_off_writer(0);
        rig.run(stall_at);
        rig.now += 500;
        let took = stall_at + 500 + rig.until(Rig::majority_lost);
        assert!(took <= 1400.max(stall_at + 501), "{took} with a stall at {stall_at}");
    }
    let mut starved = cut_off_writer(0);
    for _ in 0..5 {
        starved.now += 350;
        starved.run(30);
    }
    assert!(starved.majority_lost());
}

#[test]
fn news_of_a_leader_from_a_voter_that_does_not_answer_counts_for_nothing() {
    let mut rig = Rig::settled();
    rig.voters.iter_mut().for_each(|voter| voter.frozen = true);
    rig.run(900);
    rig.announce(|status| status.leader_term = Some(2));
    assert!(rig.attachment.leaderless_for(ms(rig.now)) > Duration::from_millis(400));
    assert!(rig.until(Rig::majority_lost) <= 800);
}

#[test]
fn a_new_node_asks_for_a_proof_as_soon_as_there_is_a_leader() {
    let mut rig = Rig::new(6, None, 0);
    rig.voters.iter_mut().for_each(|it| (it.status.leader_term, it.cut_off_at) = (None, Some(0)));
    rig.run(450);
    rig.voters.iter_mut().for_each(|voter| voter.cut_off_at = None);
    rig.announce(|status| status.leader_term = Some(1));
    rig.run(10);
    rig.voters.iter_mut().for_each(|voter| voter.frozen = true);
    assert!(rig.until(Rig::majority_lost) > 1600);
}

#[test]
fn a_node_that_was_frozen_asks_before_it_concludes() {
    let mut rig = Rig::settled();
    rig.now += 5000;
    for _ in 0..2000 {
        rig.step();
        assert!(!rig.majority_lost());
    }
}

#[test]
fn only_a_new_term_or_an_announced_loss_changes_the_route() {
    let mut rig = Rig::settled();
    let changes = rig.attachment.route_changes();
    let mut changes_after = |change: fn(&mut LeaderStatus)| {
        rig.announce(change);
        rig.run(500);
        rig.attachment.route_changes() - changes
    };
    assert_eq!(changes_after(|status| status.leader_term = None), 0);
    assert_eq!(changes_after(|status| status.leader_term = Some(1)), 0);
    assert_eq!(changes_after(|status| status.leader_term = Some(2)), 1);
    assert_eq!(changes_after(|status| status.losses += 1), 2);
}

#[test]
fn dead_voters_are_not_dialled_in_a_tight_loop_beside_a_live_one() {
    for live in 0..5 {
        let mut rig = Rig::new(6, None, 0);
        rig.voters.iter_mut().for_each(|voter| voter.dead = true);
        rig.voters[live].dead = false;
        rig.voters[live].status.leader_term = None;
        rig.run(10_000);
        assert!(rig.handshakes <= 100, "{}", rig.handshakes);
    }
}

#[test]
fn a_new_client_soon_asks_servers_when_the_first_voters_are_dead_or_silent() {
    for dead in [false, true] {
        let mut rig = Rig::new(6, None, 5);
        rig.voters.iter_mut().for_each(|voter| (voter.dead, voter.frozen) = (dead, true));
        assert!(rig.until(|rig| rig.servers_asked.contains(&5)) < 500);
    }
}

#[test]
fn a_return_to_a_voter_by_way_of_one_without_a_leader_changes_the_route() {
    let mut rig = Rig::settled();
    let (first, changes) = (rig.attachment.stream(), rig.attachment.route_changes());
    rig.voters[0].frozen = true;
    rig.voters[1..].iter_mut().for_each(|voter| voter.status.leader_term = None);
    rig.until(|rig| rig.attachment.stream() != first);
    rig.voters[0].frozen = false;
    rig.until(|rig| rig.voter_in_use() == Some(0));
    assert_eq!((rig.attachment.stream(), rig.attachment.route_changes()), (first, changes + 1));
}

/// Seed 7114 once had a writer refuse for 8 s on the stale word of a voter that had been cut off.
#[test]
fn only_the_voter_in_use_is_believed_about_full_servers() {
    let mut rig = Rig::settled();
    for (&stream, &(voter, _)) in &rig.streams {
        let news = StreamEvent::Message(Message::FullServers(vec![ServerId(2)]));
        let heard = rig.attachment.on_stream(ms(rig.now), stream, news, &mut rig.net);
        assert_eq!(matches!(heard, Heard::FromVoter(_)), voter == 0);
    }
}

#[test]
fn a_stranger_at_a_voters_address_does_not_make_a_key_denied_that_another_node_has_accepted() {
    let refuse = |rig: &mut Rig, voter: usize| {
        let stream = |rig: &Rig| Some(rig.attachment.links[voter].connection.as_ref()?.stream);
        rig.until(|rig| stream(rig).is_some());
        let (stream, closed) = (stream(rig).unwrap(), StreamEvent::Closed { denied: true });
        rig.streams.remove(&stream);
        rig.attachment.on_stream(ms(rig.now), stream, closed, &mut rig.net);
        rig.attachment.denied()
    };
    let mut settled = Rig::settled();
    assert_eq!([0, 1, 2].map(|voter| refuse(&mut settled, voter)), [false; 3]);
    let mut new = Rig::new(6, None, 0);
    new.voters.iter_mut().for_each(|voter| voter.frozen = true);
    assert_eq!([0, 0, 1, 2].map(|voter| refuse(&mut new, voter)), [false, false, false, true]);
    new.attachment.note_in_reach(ServerId(5));
    assert!(!new.attachment.denied());
}

#[test]
fn a_running_client_is_denied_once_most_voters_have_new_keys() {
    let mut rig = Rig::settled();
    let is_denied = [0, 1, 2].map(|voter| {
        let stream = rig.attachment.connection(voter).stream;
        rig.attachment.on_other_keys(stream);
        rig.attachment.denied()
    });
    assert_eq!(is_denied, [false, false, true]);
}

mod authority;

// Known issue: until its first answer comes, a node cannot tell slow voters from a cut.
#[test]
#[should_panic(expected = "a majority that is up was called lost")]
fn a_new_client_of_voters_that_take_over_two_seconds_to_answer_is_told_busy() {
    let mut rig = Rig::new(6, None, 0);
    rig.writing = true;
    rig.voters.iter_mut().for_each(|voter| voter.delay = 2500);
    let quorum = |rig: &Rig| rig.attachment.quorum(ms(rig.now), ms(0)..Time::NEVER);
    rig.until(|rig| quorum(rig) != Quorum::Awaited);
    assert_eq!(quorum(&rig), Quorum::Slow, "a majority that is up was called lost");
}

// Known issue: the pongs that are on their way at a cut look like those of a slow majority.
#[test]
#[should_panic(expected = "a minority was called slow")]
fn a_write_that_begins_just_after_slow_voters_are_cut_off_is_told_no_majority() {
    let mut rig = Rig::settled();
    rig.writing = true;
    rig.voters.iter_mut().for_each(|voter| voter.delay = 900);
    rig.run(5000);
    rig.voters.iter_mut().for_each(|voter| voter.cut_off_at = Some(rig.now));
    rig.voters[2..].iter_mut().for_each(|voter| voter.frozen = true);
    let call = ms(rig.now + 1)..Time::NEVER;
    let quorum = |rig: &Rig| rig.attachment.quorum(ms(rig.now), call.clone());
    rig.until(|rig| quorum(rig) != Quorum::Awaited);
    assert_eq!(quorum(&rig), Quorum::Lost, "a minority was called slow");
}

#[test]
fn with_no_leader_only_a_server_with_a_seat_soon_replaces_streams_that_died_in_silence() {
    let replaced = [3, 5].map(|server| {
        let mut rig = Rig::new(6, Some(ServerId(server)), 0);
        rig.run(3000);
        rig.streams.retain(|_, (voter, _)| ![1, 4].contains(voter));
        rig.announce(|status| status.leader_term = None);
        rig.run(3000);
        rig.handshakes - 5
    });
    assert_eq!(replaced, [2, 0]);
}

#[test]
fn a_client_takes_an_older_map_only_from_a_log_that_has_skipped_terms() {
    for (term, version) in [(2, 9), (1 << 20, 4)] {
        let mut rig = Rig::settled();
        let send_map = |rig: &mut Rig, version| {
            let map = Message::Map(ClusterMap { version, ..map_of(6) }.whole());
            let stream = rig.attachment.stream().unwrap();
            rig.attachment.on_stream(ms(rig.now), stream, StreamEvent::Message(map), &mut rig.net);
        };
        send_map(&mut rig, 9);
        rig.announce(|status| status.leader_term = Some(term));
        rig.run(1);
        send_map(&mut rig, 4);
        rig.run(1000);
        send_map(&mut rig, 3);
        assert_eq!((rig.attachment.map().version, rig.voter_in_use()), (version, Some(0)));
    }
}
