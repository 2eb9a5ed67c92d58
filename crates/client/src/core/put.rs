//! One write, from its start to its acknowledgement.
//!
//! A first attempt is safe once the log has committed it, because the three claims that did so are
//! fresh. It then waits briefly for the holders to note the commit, so that each can serve the chunk
//! even if it is cut off from every voter, and it does without one that is silent.
//!
//! A retry, which is a write that finds its ID committed, has no such evidence. The log takes up to
//! `repair_after` to notice a dead server, and never notices a copy that rots unread. So a retry is
//! acknowledged only when all three holders have verified their copies since the write began. It
//! sends the chunk again to replace those that do not.

use bytes::Bytes;
use chunkcast_transfer::WriteOptions;
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::timeouts::RETRY_ROUND_GAP;
use chunkcast_wire::{
    Chunk, Control, Holder, Holding, Placement, Refusal, ServerId, Suspects, Suspicion, Time,
    Verdict,
};

use super::roll_call::RollCall;
use super::{Answer, Ending, Means, Turn};
use crate::Error;

pub struct Put {
    pub chunk: Chunk,
    bytes: Bytes,
    state: State,
    /// Whether some server has said that the chunk was committed before its claim.
    is_retry: bool,
    /// The holders that have verified their copies since this write began.
    confirmed: Vec<Holder>,
    /// The holders whose answers were enough for a first attempt, but would not be for a retry.
    unverified: Vec<ServerId>,
    refusal: Option<Refusal>,
    may_start_at: Time,
}

enum State {
    /// Not handed to the sender yet, for want of a map.
    New,
    Sending,
    Placed(RollCall),
    /// These holders did not confirm their copies. A new transfer will make up for them.
    StartOver(Suspects),
    /// The sender has dropped it, since it had waited too long to meet its deadline.
    Shed,
    Conflict,
    Retired,
}

impl Put {
    pub fn new(chunk: Chunk, bytes: Bytes) -> Put {
        Put {
            chunk,
            bytes,
            state: State::New,
            is_retry: false,
            confirmed: Vec::new(),
            unverified: Vec::new(),
            refusal: None,
            may_start_at: Time::ZERO,
        }
    }

    /// Whether only the sender's news, the deadline, a lost majority or a full cluster can move it on.
    pub fn is_sending(&self) -> bool {
        matches!(self.state, State::Sending)
    }

    pub fn on_refused(&mut self, refusal: Refusal) {
        self.refusal = Some(refusal);
    }

    pub fn on_shed(&mut self) {
        self.state = State::Shed;
    }

    /// A write that has its placement already came before the retirement, and goes on.
    pub fn on_retired(&mut self) {
        if matches!(self.state, State::New | State::Sending) {
            self.state = State::Retired;
        }
    }

    pub fn on_verdict(&mut self, now: Time, by: ServerId, verdict: Verdict) {
        let placement = match verdict {
            Verdict::Placed(it) | Verdict::Found(it) | Verdict::Short(it) => it,
            Verdict::Retired => return self.on_retired(),
            Verdict::Conflict => {
                if self.is_sending() {
                    self.state = State::Conflict;
                }
                return;
            }
        };
        self.is_retry |=
            !matches!(verdict, Verdict::Placed(_)) && !planted(Flaw::RetryTrustsSilentHolders);
        self.confirm(by, placement);
        let is_news = match &self.state {
            State::Sending => true,
            State::Placed(call) => placement.generation > call.placement().generation,
            _ => false,
        };
        if is_news && !matches!(verdict, Verdict::Short(_)) {
            self.state = State::Placed(RollCall::new(now, placement, &self.confirmed));
        }
        self.ask_unverified_again();
    }

    pub fn on_answer(&mut self, server: ServerId, holding: &Holding) {
        let State::Placed(call) = &mut self.state else { return };
        let placement = call.placement();
        match holding {
            Holding::Expecting => call.keep_waiting_for(server),
            Holding::Verified(digest) if *digest == self.chunk.digest => {
                self.confirm(server, placement);
            }
            Holding::Nothing if placement.names(server) => {
                call.tick_off(server);
                self.confirmed.retain(|holder| holder.server != server);
                self.unverified.retain(|&other| other != server);
                self.is_retry = true;
            }
            Holding::Noted(_) | Holding::Undecided if !self.is_retry => {
                call.tick_off(server);
                if placement.names(server) && !self.unverified.contains(&server) {
                    self.unverified.push(server);
                }
            }
            _ => {}
        }
        self.ask_unverified_again();
    }

    /// A first attempt may turn out to be a retry during its roll call. The holders that have
    /// answered by then must be asked to verify their copies before they can be suspected.
    fn ask_unverified_again(&mut self) {
        let (State::Placed(call), true) = (&mut self.state, self.is_retry) else { return };
        for server in self.unverified.drain(..) {
            if self.confirmed.iter().all(|holder| holder.server != server) {
                call.ask_again(server);
            }
        }
    }

    /// Records that `server` has verified its copy, if `placement` names it.
    fn confirm(&mut self, server: ServerId, placement: Placement) {
        let Some(&holder) = placement.holders.iter().find(|it| it.server == server) else { return };
        if !self.confirmed.contains(&holder) {
            self.confirmed.push(holder);
        }
        if let State::Placed(call) = &mut self.state {
            call.tick_off(server);
        }
    }

    /// The holders that keep this write from being acknowledged, once the roll call is over.
    fn suspects(&self, placement: Placement) -> Suspects {
        let is_suspect = |holder| self.is_retry && !self.confirmed.contains(&holder);
        let servers = placement.holders.map(|holder| is_suspect(holder).then_some(holder.server));
        Suspects(servers, Suspicion::default())
    }

    pub fn advance(&mut self, turn: &Turn, means: &mut Means<'_>) -> Ending {
        let Turn { now, token, .. } = *turn;
        let mut wake_at = Time::NEVER;
        if let State::Placed(call) = &mut self.state {
            let answer_time = means.sender.round_trip();
            for server in
                call.take_due(now, answer_time, |server| means.sender.awaits(token, server))
            {
                match self.is_retry {
                    true => means.send(now, server, Control::Verify(self.chunk.clone())),
                    false => means.ask(now, server, &self.chunk.id),
                }
            }
            if call.is_over(now) {
                let placement = call.placement();
                let suspects = self.suspects(placement);
                if suspects.is_empty() {
                    return Ending::Now(Ok(Answer::Placed(placement)));
                }
                // The clock's low bits differ from one round to the next, and between writers.
                let suspicion = Suspicion((now.0 ^ token.rotate_left(16)) as u32);
                self.state = State::StartOver(Suspects(suspects.0, suspicion));
            } else if self.is_retry || turn.majority_lost {
                // A minority must answer within 2 s, and a slow holder may take longer than that.
                wake_at = call.ask_at();
            } else {
                // A first attempt is safe already, so no deadline fails it any more.
                return Ending::NotBefore(call.ask_at());
            }
        }
        let start_with = match self.state {
            State::Conflict => return Ending::Now(Err(Error::Conflict)),
            State::Retired => return Ending::Now(Err(Error::Retired)),
            State::New if means.attachment.map().version > 0 => Some(Suspects::default()),
            State::StartOver(suspects) if now >= self.may_start_at => Some(suspects),
            _ => None,
        };
        if let Some(suspects) = start_with {
            self.may_start_at = now + RETRY_ROUND_GAP;
            means.sender.finish(now, token, means.net);
            let options = WriteOptions { deadline: turn.deadline, suspects };
            means.sender.start_with(now, token, self.chunk.clone(), self.bytes.clone(), options);
            self.state = State::Sending;
        }
        let is_shed = matches!(self.state, State::Shed);
        let error = match self.refusal {
            _ if turn.majority_lost => Error::NoMajority,
            Some(Refusal::NoSpace) if turn.stayed_full => Error::NoSpace,
            _ if now < turn.deadline && !is_shed => return Ending::NotBefore(wake_at),
            Some(Refusal::NoSpace) => Error::NoSpace,
            _ if !means.attachment.has_seen_majority() => Error::NoMajority,
            // Only the voters' silence shows that there is no majority. A server that says so may
            // merely be slow to hear from its own voter.
            Some(Refusal::Busy | Refusal::NoMajority) => Error::Busy,
            _ if is_shed || means.sender.is_overloaded_since(turn.started_at) => Error::Busy,
            _ if means.attachment.route().is_none() => Error::Busy,
            _ => Error::Unavailable,
        };
        Ending::Now(Err(error))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use chunkcast_transfer::{SenderConfig, Transport};
    use chunkcast_wire::{
        ChunkId, ClusterMap, Core, Founding, MapUpdate, NetOut, Outbox, Record, timeouts,
    };

    use super::*;
    use crate::core::{Call, ClientConfig, ClientCore, Command, Finished};

    fn placement(generation: u32, servers: [u16; 3]) -> Placement {
        let holders = servers.map(|n| Holder { server: ServerId(n), incarnation: 1 });
        Placement { generation, holders }
    }

    fn sending() -> Put {
        let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), b"").unwrap();
        Put { state: State::Sending, ..Put::new(chunk, Bytes::new()) }
    }

    /// The holders that the write would replace if it heard nothing more.
    fn suspects(put: &Put) -> Vec<u16> {
        let State::Placed(call) = &put.state else { panic!("the write has no placement") };
        put.suspects(call.placement()).0.into_iter().flatten().map(|server| server.0).collect()
    }

    #[test]
    fn a_write_is_never_acknowledged_with_a_holder_that_says_it_has_no_copy() {
        let placed = Verdict::Placed(placement(1, [0, 1, 2]));
        let mut put = sending();
        put.on_verdict(Time::ZERO, ServerId(0), placed);
        put.on_verdict(Time::ZERO, ServerId(1), placed);
        assert!(suspects(&put).is_empty(), "a first attempt does without a silent holder");
        put.on_answer(ServerId(2), &Holding::Nothing);
        assert_eq!(suspects(&put), [2]);
    }

    #[test]
    fn a_holder_that_answered_a_first_attempt_is_asked_to_verify_when_it_becomes_a_retry() {
        let placed = placement(1, [0, 1, 2]);
        let mut put = sending();
        put.on_verdict(Time::ZERO, ServerId(0), Verdict::Placed(placed));
        put.on_answer(ServerId(1), &Holding::Noted(Record::new(put.chunk.clone(), placed)));
        put.on_verdict(Time::ZERO, ServerId(2), Verdict::Found(placed));
        let State::Placed(call) = &mut put.state else { panic!("the write has no placement") };
        assert_eq!(call.take_due(call.ask_at(), Duration::ZERO, |_| false), [ServerId(1)]);
    }

    /// A client that has no voter to reach.
    fn lone_client() -> ClientCore {
        let sender = SenderConfig {
            transport: Transport::Fanout,
            mtu: 1500,
            rate_limit_bits: None,
            share_transfers: true,
            seed: 1,
        };
        let map = ClusterMap::seed("239.192.0.0:7399".parse().unwrap(), &[], &[]);
        ClientCore::new(ClientConfig { sender, may_write: true }, map, Time::ZERO)
    }

    /// Writes wait for memory in turn. If each then waited afresh, the last would wait for long.
    #[test]
    fn a_write_that_has_waited_for_its_turn_in_a_minority_is_refused_at_once() {
        let (mut core, out) = (lone_client(), &mut Outbox::default());
        let mut now = Time::ZERO;
        while !core.attachment.majority_lost(now) {
            now += Duration::from_millis(1);
            core.poll(now, out);
        }
        for (token, waited) in [(1, Duration::ZERO), (2, timeouts::NEW_CALL_GRACE)] {
            let call = Call::Put { chunk: sending().chunk, bytes: Bytes::new() };
            let timeout = Duration::from_secs(9);
            core.on_input(now, Command::Start { token, call, waited, timeout }, out);
        }
        core.poll(now, out);
        let refused = &out.effects[..];
        assert!(matches!(refused, [Finished { token: 2, result: Err(Error::NoMajority), .. }]));
    }

    #[test]
    fn a_run_is_taken_for_retired_only_until_a_successor_replaces_the_log() {
        let follow = |core: &mut ClientCore, version, recoveries| {
            let founding = Some(Founding { recoveries, ..Founding::first(1) });
            let (members, groups, seats) = Default::default();
            let update = MapUpdate { since: 0, version, members, groups, seats, founding };
            core.attachment.offer_map(Time::ZERO, update, &mut NetOut::default());
            core.poll(Time::ZERO, &mut Outbox::default());
        };
        let is_refused_as_retired = |core: &mut ClientCore, token| {
            let call = Call::Put { chunk: sending().chunk, bytes: Bytes::new() };
            let (waited, timeout) = (Duration::ZERO, Duration::from_secs(9));
            let out = &mut Outbox::default();
            core.on_input(Time::ZERO, Command::Start { token, call, waited, timeout }, out);
            core.poll(Time::ZERO, out);
            matches!(out.effects[..], [Finished { result: Err(Error::Retired), .. }])
        };
        let core = &mut lone_client();
        follow(core, 1, 0);
        core.end_writes_to_run_of(&ChunkId::new("run/0").unwrap());
        follow(core, 2, 0);
        assert!(is_refused_as_retired(core, 1));
        follow(core, 1, 1);
        assert!(!is_refused_as_retired(core, 2));
    }

    #[test]
    fn a_minority_does_not_wait_for_a_slow_holder() {
        let mut core = lone_client();
        let means = &mut Means {
            attachment: &core.attachment,
            sender: &mut core.sender,
            fetcher: &mut core.fetcher,
            fallback: &mut core.fallback,
            asked_of_voter: &mut core.asked_of_voter,
            rng: &mut core.rng,
            net: &mut NetOut::default(),
        };
        let mut put = sending();
        put.on_verdict(Time::ZERO, ServerId(0), Verdict::Placed(placement(1, [0, 1, 2])));
        let (now, deadline) = (Time::ZERO, Time::NEVER);
        let turn = Turn {
            now,
            token: 1,
            started_at: now,
            deadline,
            majority_lost: false,
            stayed_full: false,
        };
        assert!(matches!(put.advance(&turn, means), Ending::NotBefore(_)));
        let ending = put.advance(&Turn { majority_lost: true, ..turn }, means);
        assert!(matches!(ending, Ending::Now(Err(Error::NoMajority))));
    }

    #[test]
    fn a_retry_counts_only_the_holders_that_have_verified_their_copies() {
        let (old, new) = (placement(1, [0, 1, 2]), placement(3, [0, 5, 6]));
        let mut put = sending();
        put.on_verdict(Time::ZERO, ServerId(5), Verdict::Found(old));
        assert_eq!(suspects(&put), [0, 1, 2]);
        put.on_answer(ServerId(0), &Holding::Verified(put.chunk.digest));
        let record = Record::new(put.chunk.clone(), old);
        put.on_answer(ServerId(1), &Holding::Noted(record));
        assert_eq!(suspects(&put), [1, 2]);

        put.state = State::Sending;
        put.on_verdict(Time::ZERO, ServerId(5), Verdict::Short(placement(2, [0, 5, 2])));
        put.on_verdict(Time::ZERO, ServerId(6), Verdict::Found(new));
        assert!(suspects(&put).is_empty());
    }
}
