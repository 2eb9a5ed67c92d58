//! What a claim does: the first three commit a chunk, and later ones may mend its placement.

use std::io;

use chunkcast_wire::{
    Bar, Chunk, ChunkId, Claim, ClaimKind, Claims, Holder, Outcome, Placement, REPLICAS, RunStage,
    Scope, ServerId, Session,
};

use super::{MAX_REPLACED_PER_SERVER, StateMachine, confirmed, reports, tell};
use crate::joined::Header;
use crate::pending::{Key, MAX_PENDING_CHUNKS, PendingClaim};
use crate::{Condition, Confirmed, CopyHealth, Entry, Notice, Records, Subject};

/// Beyond this many cleared suspects, further ones may be replaced although they have answered.
const MAX_CLEARED_SUSPECTS: usize = 16_384;

/// What the rule knows of a server's disk for the length of one command. No claim changes it.
pub(super) struct Claimant {
    pub holder: Holder,
    session: Session,
    pub is_draining: bool,
    /// The log may have lost commits, or this server knows of some that it lacks.
    pub is_in_doubt: bool,
    may_add_ids: bool,
}

impl Claimant {
    #[inline]
    pub fn pending(&self, number: u64, chunk: &Chunk, index: u64) -> PendingClaim {
        let (holder, session, content) = (self.holder, self.session, (chunk.digest, chunk.size));
        PendingClaim { holder, session, number, content, index }
    }
}

impl StateMachine {
    pub(super) fn claims(
        &mut self,
        mut batch: Claims,
        heeds_drains: bool,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        let Some(mut by) = self.claimant(Header::of(&batch), notices) else { return Ok(()) };
        by.is_draining &= heeds_drains;
        let account = self.accounts.get_mut(&batch.server).expect("its session is open");
        batch.claims.retain(|claim| account.accept(claim.number));
        for Claim { number, chunk, kind } in &batch.claims {
            self.claim(&by, (*number, chunk, *kind), None, records, notices)?;
        }
        Ok(())
    }

    /// Notes how far the disk has come. Returns `None` if its claims do not count.
    pub(super) fn claimant(
        &mut self,
        header: Header,
        notices: &mut Vec<Notice>,
    ) -> Option<Claimant> {
        let Header { server, session, disk, mark } = header;
        let current = self.accounts.get_mut(&server).filter(|a| a.open && a.session == session);
        let (Some(account), Some(member)) = (current, self.map_history.map().members.get(&server))
        else {
            notices.push(Notice::SessionEnded { server, session });
            return None;
        };
        let holder = Holder { server, incarnation: member.incarnations.of(disk)? };
        account.witness(disk, mark);
        Some(Claimant {
            holder,
            session,
            is_draining: member.draining,
            is_in_doubt: self.is_in_doubt() || self.history.is_ahead(server),
            may_add_ids: self.takes_new_ids(),
        })
    }

    /// The rule for one claim. `companions` are the next two on the same chunk, from two other servers.
    /// Returns whether the three have committed it together. If not, the companions have yet to be applied.
    // Inlined, the rule for joined claims loses the branches for all other kinds.
    #[inline(always)]
    pub(super) fn claim(
        &mut self,
        by: &Claimant,
        (number, chunk, kind): (u64, &Chunk, ClaimKind),
        companions: Option<&[PendingClaim; 2]>,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<bool> {
        let Claimant { holder: holder @ Holder { server, .. }, session, is_draining, .. } = *by;
        let (claimed, (mut kind, trace)) = (kind, reports::split(kind));
        // It may have been called drained, so it takes no sound holder's place.
        if is_draining && matches!(kind, ClaimKind::Replaces(it) if !it.contains(server)) {
            kind = ClaimKind::Holds;
        }
        if by.is_in_doubt {
            let outcome = self.outcome_in_doubt(chunk, holder, kind, records)?;
            if matches!(outcome, Outcome::Holder { .. }) {
                records.confirm(Confirmed { server, session, number, chunk: chunk.clone() });
            }
            notices.push(Notice::Outcome { server, session, number, outcome });
            return Ok(false);
        }
        let is_replaced = self.take_replaced(server, chunk);
        let is_withdrawn = self.withdrawn_at(chunk).is_some();
        let claim = by.pending(number, chunk, self.index);
        let (id, content @ (_, size)) = (&chunk.id, claim.content);
        // An ID with pending claims is neither sealed nor committed, which spares two lookups
        // in three.
        let key = Key::of(id);
        let contested = self.pending.has(key);
        let stage = if contested { RunStage::Open } else { records.stage(id.as_str())? };
        // A server names all its copies, with marks or without, before it has reported its marks.
        if let Some(trace) = trace.filter(|_| self.owes_marks(server)) {
            self.note_report((id, stage.is_freed()), trace, records)?;
        }
        if stage.is_freed() && self.defer_for_order(id.as_str(), Subject::Chunks) {
            notices.push(tell(&claim, Outcome::Pending));
            return Ok(false);
        } else if stage == RunStage::Evicted {
            let outcome = match self.defer_for_order(id.as_str(), Subject::Copies) {
                true => Outcome::Evicting,
                false => self.unless_given_up((id, (server, content)), claimed, Outcome::Retired),
            };
            notices.push(tell(&claim, outcome));
            return Ok(false);
        } else if stage.is_freed() {
            notices.push(tell(&claim, Outcome::Retired));
            return Ok(false);
        }
        let committed = if contested { None } else { records.get(id)? };
        if let Some(trace) = trace
            && let Some(outcome) =
                self.screen_report((id, committed), &claim, trace, records, notices)?
        {
            notices.push(tell(&claim, outcome));
            return Ok(false);
        }
        let outcome = match (committed, kind) {
            (Some(entry), _) if !entry.is_gap() => {
                self.weigh((id.clone(), entry), claim, kind, records, notices)?
            }
            (gap, _) if let Some(trace) = trace => match self.frees_no_name() {
                true => {
                    self.on_report((id.clone(), gap), claim, (kind, trace), records, notices)?
                }
                false => {
                    self.adopt_by_earlier_rules((id.clone(), gap), claim, kind, records, notices)?
                }
            },
            (Some(_), _) => Outcome::Expired,
            _ if self.doubts.unmarked_copies(id).is_some() => {
                self.on_withheld_claim(id.clone(), claim, kind, records, notices)?
            }
            // A server that has not reported may hold other bytes under this ID.
            (None, _) if !by.may_add_ids && !self.admit_to_new_run(id) => Outcome::Expired,
            (None, ClaimKind::Damaged | ClaimKind::Absent) => {
                self.pending.withdraw(key, server, content);
                Outcome::Expired
            }
            _ if self.defer_for_decision(id) => Outcome::Pending,
            _ if self.doubts(Scope::one(id.as_str()), records)? => match kind {
                ClaimKind::Leftover if self.doubts.has_overflowed() => Outcome::Withheld,
                _ => self.refusal_in_doubt(),
            },
            _ if stage != RunStage::Open => {
                let must_wait = self.defer_for_order(id.as_str(), Subject::Stages);
                if must_wait { Outcome::Pending } else { Outcome::Barred(Bar::Sealed) }
            }
            _ if self.doubts.closes(id) => Outcome::Barred(Bar::Sealed),
            _ if is_withdrawn => Outcome::Barred(Bar::OverQuota),
            (None, ClaimKind::Leftover)
                if self.may_have_forgotten_refusal_of(id) || self.may_have_given_up(id) =>
            {
                Outcome::Expired
            }
            // Otherwise a claim that comes after the refusal would keep its copy until it expires.
            _ if !contested && self.quotas.bar(id, size, records)? => {
                Outcome::Barred(Bar::OverQuota)
            }
            _ if is_draining => {
                self.pending.withdraw(key, server, content);
                Outcome::Expired
            }
            _ if !contested && self.pending.chunks() >= MAX_PENDING_CHUNKS => Outcome::Expired,
            (None, _) => {
                let StateMachine { copysets, accounts, map_history, index, .. } = self;
                let mut admit =
                    |it| copysets.admit_holders(*index, it, map_history.map(), accounts);
                if let Some([second, third]) = companions.filter(|_| !contested && !is_replaced)
                    && admit([server, second.holder.server, third.holder.server])
                {
                    self.commit(id, [&claim, second].into_iter(), third, records, notices)?;
                    return Ok(true);
                }
                match self.pending.add(key, &claim, admit) {
                    None => Outcome::Pending,
                    Some(earlier) if self.quotas.bar(id, size, records)? => {
                        let barred = Outcome::Barred(Bar::OverQuota);
                        notices.extend(
                            earlier.claims.iter().chain([&claim]).map(|it| tell(it, barred)),
                        );
                        return Ok(false);
                    }
                    Some(earlier) => {
                        self.commit(id, earlier.claims.iter(), &claim, records, notices)?;
                        return Ok(false);
                    }
                }
            }
        };
        let outcome = self.unless_given_up((id, (server, content)), claimed, outcome);
        if is_replaced && kind != ClaimKind::Absent {
            self.follow_replaced_copy(server, chunk.clone(), outcome);
        }
        if records.is_heard_by(server) {
            notices.push(tell(&claim, outcome));
        }
        Ok(false)
    }

    /// A log that may have lost commits only repeats to a holder what it has decided before.
    fn outcome_in_doubt(
        &self,
        chunk: &Chunk,
        claimant: Holder,
        kind: ClaimKind,
        records: &mut impl Records,
    ) -> io::Result<Outcome> {
        if kind.is_damaged() || records.is_freed(chunk.id.as_str())? {
            return Ok(Outcome::Pending);
        }
        let held = records.get(&chunk.id)?.filter(|entry| {
            (entry.digest, entry.size) == (chunk.digest, chunk.size)
                && entry.placement.holders.contains(&claimant)
                && !entry.has_damage()
                && !self.is_unsettled(entry)
        });
        Ok(held.map_or(Outcome::Pending, |entry| Outcome::Holder {
            placement: self.current_placement(entry.placement),
            whole: entry.is_whole(self.map()),
            existing: true,
        }))
    }

    #[inline]
    fn take_replaced(&mut self, server: ServerId, chunk: &Chunk) -> bool {
        let Some(replaced) = self.replaced.get_mut(&server) else { return false };
        let taken = replaced.remove(chunk);
        if replaced.is_empty() {
            self.replaced.remove(&server);
        }
        taken
    }

    /// Makes sure that a replaced copy which is still on its disk is freed even if its server stops.
    fn follow_replaced_copy(&mut self, server: ServerId, chunk: Chunk, outcome: Outcome) {
        match outcome {
            // The server is reminded until it answers that the copy is absent.
            Outcome::Surplus { .. } => _ = self.replaced.entry(server).or_default().insert(chunk),
            // The copy must stay while its chunk is short of holders, which may be for ever. Only the
            // server's memory follows it from here, so after a restart it claims all copies again.
            Outcome::Pending => {
                let account = self.accounts.get_mut(&server).expect("its session is open");
                account.expiries = account.expiries.wrapping_add(1);
            }
            Outcome::Holder { .. }
            | Outcome::Conflict
            | Outcome::Expired
            | Outcome::Retired
            | Outcome::Superseded
            | Outcome::Barred(_)
            | Outcome::GivenUp
            | Outcome::Evicting
            | Outcome::Withheld => {}
        }
    }

    /// Makes the first placement of an ID from the claims that agree with `third`.
    #[inline(always)]
    fn commit<'a>(
        &mut self,
        id: &ChunkId,
        earlier: impl Iterator<Item = &'a PendingClaim> + Clone,
        third: &'a PendingClaim,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        let claims = earlier.chain([third]);
        let mut winners = claims.clone().filter(|claim| claim.content == third.content);
        let holders = std::array::from_fn(|_| winners.next().expect("three agree").holder);
        let placement = Placement { generation: self.first_generation() + 1, holders };
        let (digest, size) = third.content;
        let entry = Entry::new(digest, size, placement);
        // Pending claims die with their session, so all three holders are sound.
        let won = Outcome::Holder { placement, whole: true, existing: false };
        for claim in claims {
            if records.is_heard_by(claim.holder.server) {
                let has_won = claim.content == third.content;
                notices.push(tell(claim, if has_won { won } else { Outcome::Conflict }));
                if has_won {
                    records.confirm(confirmed(id, claim));
                }
            }
        }
        let (condition, racks) = entry.condition_and_racks(self.map());
        self.ever_flagged |= condition != Condition::Settled;
        if condition != Condition::Settled || racks < REPLICAS {
            notices.push(Notice::Changed { id: id.clone(), condition, entry });
        }
        self.insert(id.clone(), entry, records)
    }

    #[inline]
    pub(super) fn insert(
        &mut self,
        id: ChunkId,
        entry: Entry,
        records: &mut impl Records,
    ) -> io::Result<()> {
        self.count_commit(&id, &entry, records);
        records.insert(id, entry)
    }

    pub(super) fn count_commit(&mut self, id: &ChunkId, entry: &Entry, records: &mut impl Records) {
        records.announce(self.counters.commits, id);
        self.counters.commits += 1;
        self.counters.chunks += 1;
        self.counters.bytes += u64::from(entry.counted_size());
        self.counters.batches += u64::from(self.last_placing_index != self.index);
        self.last_placing_index = self.index;
    }

    /// Settles a claim on committed bytes. Retries, healing and returning servers all come here.
    pub(super) fn revise(
        &mut self,
        id: ChunkId,
        old: Entry,
        claim: PendingClaim,
        kind: ClaimKind,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> Outcome {
        let claimant = claim.holder;
        let old = Entry { placement: self.current_placement(old.placement), ..old };
        let mut entry = old;
        let own = old.placement.holders.iter().position(|holder| holder.server == claimant.server);
        let kind = self.without_cleared_suspects(&id, claimant.server, kind);
        if kind.is_damaged() {
            entry.damaged |= own.map_or(0, |place| 1 << place);
            self.ever_flagged = true;
            // Only the server's memory knows that this copy may be replaced. If it was an error
            // that passed, no scrub would free it after a restart, so that must claim all again.
            if let Some(account) = self.accounts.get_mut(&claimant.server).filter(|_| entry != old)
            {
                account.expiries = account.expiries.wrapping_add(1);
            }
        } else if let Some(place) = own
            .or_else(|| self.place_to_take(&old, claimant.server, kind))
            .or_else(|| self.place_to_move_to(&id, &old, claimant.server))
        {
            if own.is_none() {
                let (mut holders, map) = (old.placement.servers(), self.map_history.map());
                holders[place] = claimant.server;
                if !self.copysets.admit_holders(self.index, holders, map, &self.accounts) {
                    return Outcome::Pending;
                }
                self.end_move(&id, claimant.server);
                self.tell_replaced(&id, &old, place, notices);
            }
            entry.placement.generation += u32::from(old.placement.holders[place] != claimant);
            entry.placement.holders[place] = claimant;
            entry.damaged &= !(1 << place);
            let is_inherited = matches!(kind, ClaimKind::Inherited { .. });
            self.counters.rebuilt += u64::from(entry != old && !is_inherited);
        }
        if entry != old {
            let condition = entry.condition(self.map());
            notices.push(Notice::Changed { id: id.clone(), condition, entry });
            records.update(id.clone(), entry);
        }
        let (placement, whole) = (entry.placement, entry.is_whole(self.map()));
        match kind {
            _ if !kind.is_damaged() && placement.names(claimant.server) => {
                if !self.is_unsettled(&entry) {
                    records.confirm(confirmed(&id, &claim));
                }
                Outcome::Holder { placement, whole, existing: true }
            }
            _ if whole => Outcome::Surplus { placement },
            // The server has no copy to keep and no place to fill.
            ClaimKind::Absent if own.is_none() => Outcome::Expired,
            _ => Outcome::Pending,
        }
    }

    /// A retry sends its chunk to several servers at once, and its suspects may be among them. One
    /// that stores the chunk again has confirmed its copy, and the writer may be acknowledged with it.
    /// The retry's other claims, which are still on their way, must then not displace it. A later
    /// suspicion may, as the server may have died since. Those whom no writer has named go too.
    fn without_cleared_suspects(
        &mut self,
        id: &ChunkId,
        claimant: ServerId,
        kind: ClaimKind,
    ) -> ClaimKind {
        let ClaimKind::Replaces(mut suspects) = kind else { return kind };
        if suspects.contains(claimant) && self.cleared.len() < MAX_CLEARED_SUSPECTS {
            self.cleared.insert((id.clone(), claimant, suspects.1), self.index);
        }
        for server in suspects.0.into_iter().flatten() {
            if !self.is_suspected(id, server)
                || self.cleared.contains_key(&(id.clone(), server, suspects.1))
            {
                suspects.remove(server);
            }
        }
        ClaimKind::Replaces(suspects)
    }

    /// Lets the holder at `place` know that its copy is no longer in the record. It frees the copy
    /// only after it has claimed it again and the log has released that claim.
    fn tell_replaced(
        &mut self,
        id: &ChunkId,
        old: &Entry,
        place: usize,
        notices: &mut Vec<Notice>,
    ) {
        let Holder { server, incarnation } = old.placement.holders[place];
        let member = self.map().members.get(&server);
        let has_that_disk = member.is_some_and(|it| it.incarnations.contains(incarnation));
        if !has_that_disk || !self.session(server).1 {
            // After a session expiry or with a new incarnation, it claims all its copies again anyway.
            return;
        }
        let chunk = old.record(id.clone()).chunk;
        if old.standings(self.map())[place] == CopyHealth::Settled {
            // It may miss the notice, above all if a retry found it silent, so the log must remember.
            // But it may only be overloaded, and then ending its session would overload it further.
            let replaced = self.replaced.entry(server).or_default();
            if replaced.len() >= MAX_REPLACED_PER_SERVER {
                return self.expiry(server, notices);
            }
            replaced.insert(chunk.clone());
        }
        notices.push(Notice::Replaced { server, chunk });
    }

    /// The holder in the worst standing, if `claimant` is better or the claim names that holder as
    /// a suspect. Of equals, one in the claimant's own rack.
    fn place_to_take(&self, entry: &Entry, claimant: ServerId, kind: ClaimKind) -> Option<usize> {
        let members = &self.map().members;
        let rack = |server| members.get(&server).map(|member| member.location.rack);
        let draining = members.get(&claimant).is_some_and(|member| member.draining);
        let own = if draining { CopyHealth::Draining } else { CopyHealth::Settled };
        let (standings, servers) = (entry.standings(self.map()), entry.placement.servers());
        let suspected = |server| matches!(kind, ClaimKind::Replaces(it) if it.contains(server));
        (0..servers.len())
            .filter(|&place| standings[place] < own || suspected(servers[place]))
            .min_by_key(|&place| (standings[place], rack(servers[place]) != rack(claimant)))
    }
}
