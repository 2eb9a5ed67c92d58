//! Sends each byte once where there is no multicast: to the first keeper, which passes it on to the second,
//! and that to the third.
//!
//! No keeper is relied on for this. Offers, credit, NACKs and verdicts go between the writer and each member,
//! and a repair goes to the member that asks. So what a forwarder fails to pass on is only a loss. The order
//! of a transfer's members is its chain, and a member that is at fault moves to the end, where it feeds nobody.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::timeouts::DOUBTED_FORWARDER;
use chunkcast_wire::{PieceSet, ServerId, Time};

use super::member::{Member, Step};
use super::peers::Peers;

/// A write up to this size goes by three unicasts. It is one burst, which further hops would only delay.
pub const MAX_UNCHAINED_BYTES: usize = 64 << 10;
/// A link is judged once it has lost all of so many pieces, or some so many times. Less may be chance, or a stall.
const TELLING_LOSS: (u32, u32) = (16, 3);
/// A link is at fault if it loses more than one piece in so many.
const TELLING_PART: u32 = 4;
/// When so many forwarders fail and none works in between, datagrams do not pass between servers at all.
const FAILURES_OF_ALL: usize = 3;
/// A keeper whose link is slower than another's by this factor comes last. Its link is as slow outwards, where its
/// statuses and its streams to the log would queue behind what it passed on.
const SLOWER_LINK: f64 = 1.8;

/// Why a server should feed no other, the lesser reason first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    /// It has lost much of what it should have passed on in one transfer. So it seems whenever the next port's
    /// buffer overflows, and the end of a chain is as good a place as any.
    Unproven,
    /// It has lost much of what we sent it ourselves. So may all servers, behind one full uplink. Three copies
    /// would then only make things worse, so this cuts no chain.
    Hearing,
    /// It was unproven, and has failed in the next transfer that it had to pass on.
    Forwarding,
}

#[derive(Default)]
pub struct DoubtedForwarders {
    /// When each server last gave cause for each doubt.
    doubts: BTreeMap<(ServerId, Doubt), Time>,
    /// The forwarders that have failed since one last worked, and when the last of them did.
    failed_in_a_row: (BTreeSet<ServerId>, Time),
}

impl DoubtedForwarders {
    fn has(&self, now: Time, server: ServerId, doubt: Doubt) -> bool {
        let (failed, last_at) = &self.failed_in_a_row;
        let of_all =
            (doubt == Doubt::Forwarding && failed.len() >= FAILURES_OF_ALL).then_some(last_at);
        self.doubts
            .get(&(server, doubt))
            .max(of_all)
            .is_some_and(|&at| now - at < DOUBTED_FORWARDER)
    }

    /// Whether a chain that got its order at that time is the server's second chance.
    fn is_on_trial(&self, now: Time, server: ServerId, ordered_at: Time) -> bool {
        self.has(now, server, Doubt::Unproven)
            && self.doubts[&(server, Doubt::Unproven)] <= ordered_at
    }

    fn on_failed(&mut self, now: Time, server: ServerId, ordered_at: Time) {
        self.failed_in_a_row.0.insert(server);
        self.failed_in_a_row.1 = now;
        if self.is_on_trial(now, server, ordered_at) {
            self.doubts.insert((server, Doubt::Forwarding), now);
        } else if !self.has(now, server, Doubt::Unproven) {
            self.doubts.insert((server, Doubt::Unproven), now);
        }
    }

    fn on_worked(&mut self, now: Time, server: ServerId, ordered_at: Time) {
        self.failed_in_a_row.0.clear();
        if self.is_on_trial(now, server, ordered_at) {
            self.doubts.remove(&(server, Doubt::Unproven));
        }
    }

    /// The greater this is, the later the server comes in a chain. Of the unproven, the oldest gets its second chance.
    fn rank(&self, now: Time, server: ServerId) -> Option<(Doubt, Time)> {
        let worst_first = [Doubt::Forwarding, Doubt::Hearing, Doubt::Unproven];
        let doubt = worst_first.into_iter().find(|&doubt| self.has(now, server, doubt))?;
        Some((
            doubt,
            if doubt == Doubt::Unproven { self.doubts[&(server, doubt)] } else { Time::ZERO },
        ))
    }

    /// How many of these servers one chain reaches. It ends at the first that does not pass data on.
    fn reach(&self, now: Time, mut servers: impl ExactSizeIterator<Item = ServerId>) -> usize {
        let all = servers.len();
        servers.position(|it| self.has(now, it, Doubt::Forwarding)).map_or(all, |last| last + 1)
    }

    /// Orders `keepers` as a chain, and returns how many that reaches. The others need copies of their own.
    /// Keepers in one rack are neighbours, so that the data enters it once.
    pub fn arrange(&self, now: Time, keepers: &mut [ServerId], peers: &Peers) -> usize {
        let first_rack = peers[keepers[0]].rack;
        let known = keepers.iter().map(|&it| peers[it].capacity).filter(|it| it.is_finite());
        let least = known.fold(0.0, f64::max) / SLOWER_LINK;
        keepers.sort_by_key(|&server| {
            let peer = &peers[server];
            (self.rank(now, server), peer.capacity < least, peer.rack != first_rack)
        });
        self.reach(now, keepers.iter().copied())
    }
}

pub struct Chain {
    /// One for each that was ever a member.
    links: Vec<Link>,
    /// When the order last changed, and how many pieces had been sent by then.
    ordered_at: Time,
    sent_before: u32,
}

/// A member, and what it has asked for again of the pieces since the order last changed.
struct Link {
    server: ServerId,
    pieces: u32,
    nacks: u32,
}

impl Chain {
    pub fn new(now: Time, servers: &[ServerId]) -> Chain {
        let links = servers.iter().map(|&server| Link { server, pieces: 0, nacks: 0 }).collect();
        Chain { links, ordered_at: now, sent_before: 0 }
    }

    /// Those that hear the transfer's offers and its release. One that was dismissed learns so from them.
    pub fn listeners(&self) -> impl Iterator<Item = ServerId> {
        self.links.iter().map(|link| link.server)
    }

    /// Pieces that left under an earlier order were lost by other links.
    pub fn on_nack(&mut self, by: ServerId, asked: &PieceSet) {
        let pieces = asked.iter().filter(|&piece| piece >= self.sent_before).count() as u32;
        if let Some(link) = self.links.iter_mut().find(|link| link.server == by && pieces > 0) {
            link.pieces = link.pieces.saturating_add(pieces);
            link.nacks = link.nacks.saturating_add(1);
        }
    }

    /// Doubts a forwarder that has had the `sent` pieces and has lost many of them, unless a crowd at
    /// the next port explains that. The fault may lie with that next member. It then comes first in some chain,
    /// where it alone can be blamed, and from then on it excuses those that feed it.
    pub fn judge_links(
        &self,
        now: Time,
        members: &[Member],
        sent: u32,
        is_crowded: impl Fn(ServerId) -> bool,
        doubted: &mut DoubtedForwarders,
    ) {
        let link_to = |member: &Member| self.links.iter().find(|link| link.server == member.server);
        // Pieces then go one by one, and would take long to add up.
        let is_stalled = members.iter().any(|member| member.flight.is_stalled());
        let feeders = [None].into_iter().chain(members.iter().map(Some));
        for (feeder, member) in feeders.zip(members) {
            let link = link_to(member).expect("a chain gains no members");
            let lost =
                link.pieces.saturating_sub(feeder.and_then(link_to).map_or(0, |it| it.pieces));
            let sent_since = sent - self.sent_before;
            if lost <= sent_since / TELLING_PART {
                let has_worked = member.step > Step::Receiving
                    && self.sent_before == 0
                    && link.pieces < sent / 2;
                if let Some(feeder) = feeder.filter(|_| has_worked) {
                    doubted.on_worked(now, feeder.server, self.ordered_at);
                }
                continue;
            }
            let is_all = lost >= TELLING_LOSS.0.max(sent_since);
            let is_telling = is_all || link.nacks >= TELLING_LOSS.1 || is_stalled;
            match feeder {
                _ if is_crowded(member.server) => {}
                None if is_telling => {
                    _ = doubted.doubts.insert((member.server, Doubt::Hearing), now)
                }
                // A small window that is lost whole counts too, since more would take a timeout for every few pieces.
                Some(feeder)
                    if (is_telling || member.flight.has_timed_out())
                        && !doubted.has(now, member.server, Doubt::Hearing)
                        && (feeder.step > Step::Receiving
                            || feeder.have >= self.sent_before + lost / 2) =>
                {
                    doubted.on_failed(now, feeder.server, self.ordered_at);
                }
                _ => {}
            }
        }
    }

    /// Moves the members that should feed nobody to the end, and dismisses those that the chain then does not
    /// reach. Returns whether anything has changed.
    pub fn mend(
        &mut self,
        now: Time,
        members: &mut Vec<Member>,
        sent: u32,
        doubted: &DoubtedForwarders,
    ) -> bool {
        // The doubts rank as in `arrange`, or a new chain would be cut at once, and begin afresh without end.
        let rank = |it: &Member| (!it.is_paced(), !it.counts(), doubted.rank(now, it.server));
        let (was_sorted, count) = (members.is_sorted_by_key(rank), members.len());
        if !was_sorted {
            members.sort_by_key(rank);
            members.iter_mut().for_each(|member| member.flight.on_new_path());
            *self =
                Chain { sent_before: sent, ..Chain::new(now, &Vec::from_iter(self.listeners())) };
        }
        members.truncate(doubted.reach(now, members.iter().map(|member| member.server)));
        !was_sorted || members.len() < count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keeper_with_a_slower_link_feeds_nobody() {
        let (mut peers, servers) = (Peers::default(), [0, 1, 2].map(ServerId));
        peers.set_full(Time::ZERO, &servers);
        let mut order_for = |capacities: [f64; 3]| {
            servers.into_iter().zip(capacities).for_each(|(it, rate)| peers[it].capacity = rate);
            let mut keepers = servers;
            assert_eq!(DoubtedForwarders::default().arrange(Time::ZERO, &mut keepers, &peers), 3);
            keepers.map(|it| it.0)
        };
        assert_eq!(order_for([375e6, 1250e6, f64::INFINITY]), [1, 2, 0]);
        assert_eq!(order_for([900e6, 1250e6, f64::INFINITY]), [0, 1, 2]);
    }
}
