use super::*;

const A: ServerId = ServerId(0);
const B: ServerId = ServerId(1);
const FROM: Requester = Requester { key: KeyFingerprint(7), stream: StreamId::Accepted(1) };

/// Two voters and their log. `B` leads.
struct Rig {
    now: Time,
    log: RunNotes,
    voters: [HoldKeeper; 2],
    usage: [Usage; 2],
    is_up: [bool; 2],
    has_leader: bool,
}

impl Rig {
    /// A client has told `A` that it holds a run.
    fn new() -> Rig {
        let mut rig = Rig {
            now: Time::ZERO,
            log: RunNotes::default(),
            voters: [A, B].map(|it| HoldKeeper::new(it, 0)),
            usage: [Usage::InUse, Usage::Standby],
            is_up: [true; 2],
            has_leader: true,
        };
        rig.tell(0, 1, &["run"]);
        rig
    }

    fn tell(&mut self, voter: usize, serial: u64, runs: &[&str]) {
        let holds =
            Holds { runs: runs.iter().map(|it| it.parse().unwrap()).collect(), ..Holds::default() };
        let page = HoldPage { client: 1, number: 0, serial, holds };
        self.log.apply(self.voters[voter].on_page(self.now, FROM, page).unwrap());
    }

    fn is_held_after(&mut self, seconds: u64) -> bool {
        for _ in 0..seconds * 5 {
            self.now += Duration::from_millis(200);
            for voter in (0..2).filter(|&it| self.is_up[it]) {
                let log = (self.has_leader.then_some(B), &self.log);
                let is_heard = |it: ServerId| self.is_up[usize::from(it.0)];
                let notes = self.voters[voter].tick(self.now, log, |_| self.usage[voter], is_heard);
                notes.into_iter().for_each(|it| self.log.apply(it));
            }
        }
        self.log.pages().values().any(|it| it.holds.count() > 0)
    }
}

#[test]
fn a_hold_ends_soon_after_its_voter_has_closed_the_stream() {
    let mut rig = Rig::new();
    assert!(rig.is_held_after(100));
    rig.usage[0] = Usage::Closed;
    assert!(rig.is_held_after(2) && !rig.is_held_after(2));
    assert!(rig.log.pages().is_empty());
}

#[test]
fn a_client_that_closes_a_stream_has_gone_only_if_that_was_sound() {
    for (voter_stalls, client_is_silent) in [(false, false), (true, false), (false, true)] {
        let mut rig = Rig::new();
        assert!(rig.is_held_after(5));
        rig.now += LONGEST_GAP * 2 * u32::from(voter_stalls);
        let heard_at = if client_is_silent { Time::ZERO } else { rig.now };
        let notes = rig.voters[0].on_closed(rig.now, FROM.stream, heard_at);
        notes.into_iter().for_each(|it| rig.log.apply(it));
        let lasts = voter_stalls || client_is_silent;
        assert_eq!([0, 29, 2].map(|it| rig.is_held_after(it)), [lasts, lasts, false]);
    }
}

#[test]
fn the_hold_of_a_silent_client_outlasts_its_voter_by_thirty_seconds_with_a_leader() {
    for restarts in [true, false] {
        let mut rig = Rig::new();
        (rig.voters[0], rig.is_up[0], rig.has_leader) = (HoldKeeper::new(A, 1), restarts, false);
        assert!(rig.is_held_after(100));
        rig.has_leader = true;
        assert!(rig.is_held_after(29) && !rig.is_held_after(2));
    }
}

#[test]
fn a_client_that_has_moved_keeps_and_ends_its_hold_through_its_new_voter() {
    let mut rig = Rig::new();
    // The first voter has not heard that it was left.
    rig.usage[1] = Usage::InUse;
    rig.tell(1, 2, &["run"]);
    assert!(rig.is_held_after(40));
    rig.tell(1, 3, &[]);
    assert!(!rig.is_held_after(1) && !rig.is_held_after(1));
    rig.tell(1, 4, &["run"]);
    rig.usage[0] = Usage::Closed;
    assert!(rig.is_held_after(40));
}

#[test]
fn a_page_that_the_log_lacks_is_told_again() {
    let mut rig = Rig::new();
    rig.log = RunNotes::default();
    assert!(rig.is_held_after(1));
}

#[test]
fn a_voter_has_not_listened_across_a_pause_or_an_election() {
    let (mut keeper, log) = (HoldKeeper::new(A, 0), RunNotes::default());
    let mut listened_ms = |ms, has_leader: bool| {
        let now = Time::ZERO + Duration::from_millis(ms);
        keeper.tick(now, (has_leader.then_some(B), &log), |_| Usage::InUse, |_| true);
        keeper.heard_holds(now, &log, "").listened_for.as_millis()
    };
    let ticks = [(0, true), (900, true), (1000, false), (1100, true), (1200, true), (9000, true)];
    assert_eq!(ticks.map(|(ms, led)| listened_ms(ms, led)), [0, 900, 0, 0, 100, 0]);
}
