//! Counting the votes, and gathering the servers' promises.
//!
//! A firm entry is on most electors, so any majority of them has it, and no earlier log can make another
//! one firm once they have promised. With no majority, the others must never be heard again.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{
    DiskCatalogue, Fact, Founding, GivingUp, ListedDisk, Listing, Location, Member, NO_SERVER,
    Promise, RecoveryReply, RecoveryRequest, Refusal, Reply, Request, Roster, ServerId, ServerMap,
    Version, VoterState,
};

use super::asking::{Asking, Silence, each};
use super::catalogue::Best;
use super::census::{Census, denied};
use super::loss::{Loss, Losses};
use super::{Command, Failure, Means};
use crate::words::{list, names};

/// The best catalogue among some servers, and their votes.
pub struct Ballot {
    pub best: Best,
    /// After its last entry.
    pub roster: Roster,
    /// The working disks of each of those servers, but for any that seems not to be mounted.
    present: BTreeMap<ServerId, Vec<ListedDisk>>,
    /// Those of the disks that have a catalogue.
    votes: BTreeMap<ServerId, Vec<ListedDisk>>,
}

/// An election that is won.
pub struct Elected {
    pub epoch: Founding,
    pub ballot: Ballot,
    pub promises: BTreeMap<ServerId, Promise>,
}

impl Ballot {
    /// `None` if no disk has a catalogue.
    async fn count(
        asking: &Asking,
        census: &Census,
        mut disks: BTreeMap<ServerId, Vec<DiskCatalogue>>,
    ) -> Result<Option<Ballot>, Failure> {
        let Some(best) = Best::read(asking, census, &disks).await? else { return Ok(None) };
        // An old copy of a store may lie beneath its mount point, and has the disk's name.
        for (&server, disks) in &mut disks {
            disks.retain(|it| !census.is_unmounted(server, it.disk.number));
        }
        let those = |counts: fn(&&DiskCatalogue) -> bool| {
            let of = |disks: &Vec<_>| disks.iter().filter(counts).map(|it| it.disk).collect();
            disks.iter().map(|(&server, disks)| (server, of(disks))).collect()
        };
        let (present, votes) = (those(|_| true), those(|it| it.position.is_some()));
        Ok(Some(Ballot { roster: best.catalogue.roster(), best, present, votes }))
    }

    /// Completes the census. A server that has just joined may be in the catalogue and in no saved map. And
    /// no log admits one with a disk that is lost for ever, so that is left out.
    pub async fn of_census(
        asking: &Asking,
        means: &Means,
        census: &mut Census,
    ) -> Result<Option<Ballot>, Failure> {
        let mut more = Vec::new();
        let mut ballot = loop {
            let Some(ballot) = Ballot::count(asking, census, census.disks()).await? else {
                return Ok(None);
            };
            let listed = ballot.roster.listings().map(|it| it.location);
            let is_new = |at: &Location| {
                !census.servers.contains_key(&at.server)
                    && !census.asked.contains(&(at.server, at.addr))
            };
            let unasked = Vec::from_iter(listed.filter(is_new));
            if unasked.is_empty() {
                break ballot;
            }
            more.extend(unasked);
            *census = Census::take(asking, means, &more).await?;
        };
        let has_barred =
            |it: &&Listing| it.barred.iter().any(|disk| ballot.has(it.location.server, disk));
        let barred = ballot.roster.listings().filter(has_barred).map(|it| it.location.server);
        for server in Vec::from_iter(barred) {
            asking.note(format_args!("{server} has a disk that is lost for ever; it is left out"));
            census.servers.remove(&server);
            ballot.present.remove(&server);
            ballot.votes.remove(&server);
        }
        Ok(Some(ballot))
    }

    pub fn is_majority(&self) -> bool {
        self.best.catalogue.is_majority(&self.votes)
    }

    fn runs_version_2(&self) -> bool {
        let mut facts = self.best.catalogue.entries.values().map(|it| &it.fact);
        facts.any(|it| matches!(it, Fact::Activated(version) if *version >= Version::SECOND))
    }

    /// A log that runs counts the word of a server that has any of its listed disks.
    pub fn sustains_a_live_log(&self) -> bool {
        let has_any = |it: &Listing| self.lacking(it).count() < it.disks.len();
        self.best.catalogue.every_electorate(|roster| roster.has_majority(has_any))
    }

    /// Whether no firm entry can be missing although the disks of the voters' servers are old copies.
    fn outweighs_restored(&self, voters: &BTreeSet<ServerId>) -> bool {
        let votes = |it: &Listing| {
            self.votes.get(&it.location.server).is_some_and(|disks| it.is_whole_with(disks))
        };
        self.best.catalogue.every_electorate(|roster| {
            let doubted =
                roster.electors().filter(|it| !votes(it) || voters.contains(&it.location.server));
            roster.electors().all(votes) || 2 * doubted.count() <= roster.electors().count()
        })
    }

    pub fn has(&self, server: ServerId, listed: &ListedDisk) -> bool {
        self.present.get(&server).is_some_and(|disks| disks.iter().any(|it| listed.is(it)))
    }

    fn lacking<'a>(&'a self, listing: &'a Listing) -> impl Iterator<Item = &'a ListedDisk> {
        listing.disks.iter().filter(|it| !self.has(listing.location.server, it))
    }

    /// The electors that are silent, and the listed disks that the others lack.
    fn absent(&self) -> Vec<(Loss, Option<&ListedDisk>)> {
        let mut absent = Vec::new();
        for listing in self.roster.electors() {
            let server = listing.location.server;
            match self.present.contains_key(&server) {
                false => absent.push((Loss { server, disk: None }, None)),
                true => absent.extend(
                    self.lacking(listing)
                        .map(|it| (Loss { server, disk: Some(it.number) }, Some(it))),
                ),
            }
        }
        absent
    }

    /// What is lost for ever with no majority: the absent, and the missing disks that have not come back.
    fn forfeited(&self) -> Vec<(Loss, Option<&ListedDisk>)> {
        let mut all = self.absent();
        for listing in self.roster.listings() {
            let server = listing.location.server;
            if listing.disks.is_empty() || self.present.contains_key(&server) {
                let gone =
                    listing.missing.iter().filter(|it| it.name != 0 && !self.has(server, it));
                all.extend(gone.map(|it| (Loss { server, disk: Some(it.number) }, Some(it))));
            }
        }
        all
    }

    fn require_naming(&self, lost: &Losses, why: &str) -> Result<(), Failure> {
        let absent = self.absent().into_iter().map(|(loss, _)| loss);
        let unnamed = Vec::from_iter(absent.filter(|&it| !lost.covers(it)));
        if unnamed.is_empty() {
            return Ok(());
        }
        Err(Failure::Absent {
            servers: unnamed.iter().filter(|it| it.disk.is_none()).map(|it| it.server).collect(),
            disks: unnamed.iter().filter_map(|it| Some((it.server, it.disk?))).collect(),
            why: format!(
                "silent, empty or failed: {}. Start them with their disks mounted, or name what is gone with \
                 `chunkcast recover --lost`. {why}",
                list(&unnamed)
            ),
        })
    }

    /// What the operator must know before going on with no majority.
    pub fn warning(&self) -> String {
        format!(
            "The disks that answer are no majority, so these are lost for ever, and can rejoin only \
             empty: {}. Seals and retirements that only they knew are undone.",
            list(self.forfeited().iter().map(|(loss, _)| loss))
        )
    }

    /// The successor's first members: every server that answers or is listed. One that is struck off may
    /// yet run an old voter, which stops only if the successor announces itself there.
    pub fn members(&self, census: &Census) -> ServerMap<Member> {
        let answering = census.servers.values().map(|it| Member::unregistered(it.location));
        let mut members = ServerMap::from_iter(answering.map(|it| (it.location.server, it)));
        for &Listing { mut location, draining, .. } in self.roster.listings() {
            let answered = census.servers.get(&location.server);
            location.addr = answered.map_or(location.addr, |it| it.location.addr);
            members.insert(location.server, Member { draining, ..Member::unregistered(location) });
        }
        members
    }
}

impl Command {
    pub(super) async fn check_election(
        &self,
        census: &Census,
        ballot: &Ballot,
        lost: &Losses,
    ) -> Result<(), Failure> {
        if !ballot.is_majority() {
            return self.check_giving_up(census, ballot, lost).await;
        } else if ballot.outweighs_restored(&census.voters()) {
            return Ok(());
        }
        ballot.require_naming(lost, "They can still return later, with their copies")
    }

    pub(super) async fn check_giving_up(
        &self,
        census: &Census,
        ballot: &Ballot,
        lost: &Losses,
    ) -> Result<(), Failure> {
        let why = "The others are no majority, so whatever you name is lost for ever, and can rejoin \
                   only empty";
        ballot.require_naming(lost, why)?;
        if self.means.authority.is_none() {
            return Err(Failure::Denied(
                "the disks that answer are no majority, and giving up the others for ever takes the \
                 authority's key. Run this where the cluster file's `keys` folder has it"
                    .into(),
            ));
        }
        self.check_reach(census, &ballot.roster).await
    }

    /// A silent server may only be cut off, and `recover` may be run beside it too. So only a side that
    /// reaches most servers' machines goes on with no majority. Two sides of one cut never both do.
    async fn check_reach(&self, census: &Census, roster: &Roster) -> Result<(), Failure> {
        // A drained server may have kept its vote, in version 1 or beside too few others.
        let all = Vec::from_iter(roster.electors().filter(|it| !it.draining).map(|it| it.location));
        let silent = all.iter().filter(|at| !census.servers.contains_key(&at.server));
        // A machine that refuses the connection is on this side, and its server does not run.
        let knocks =
            silent.map(async |at| (!self.asking.is_refused_at(at.addr).await).then_some(at.server));
        let away = Vec::from_iter(each(knocks).await.into_iter().flatten());
        if !outweighs_the_rest(&away, &Vec::from_iter(all.iter().map(|at| at.server))) {
            return Ok(());
        }
        Err(Failure::Unavailable(format!(
            "no server is declared lost. The machines of {} do not answer, and are enough to open a \
             log of their own if they are only cut off. Heal the cut, or start servers with empty \
             folders in their places until most answer, and repeat this",
            names(&away)
        )))
    }

    /// Call only after [`Self::check_giving_up`].
    pub(super) fn giving_up(&self, ballot: &Ballot, log: Founding) -> Request {
        let mut given_up = GivingUp::default();
        for (Loss { server, .. }, disk) in ballot.forfeited() {
            match disk {
                None => given_up.servers.push(server),
                Some(disk) if ballot.runs_version_2() => {
                    given_up.disks.push((server, disk.name_or_incarnation()))
                }
                Some(disk) => given_up.disks.push((server, disk.name)),
            }
        }
        let sign = self.means.authority.as_ref().expect("it was checked for");
        let signature = sign(&given_up.statement(self.means.signer.cluster(), log));
        Request::Recovery(RecoveryRequest::GiveUp { given_up, signature })
    }

    /// `foreseen` is what the census showed, and the operator has agreed to.
    pub(super) async fn elect(
        &self,
        census: &Census,
        foreseen: &Ballot,
        lost: &Losses,
        attempt: usize,
    ) -> Result<Elected, Failure> {
        // A server that has followed a minority's log with as many recoveries can still join this one.
        let random = self.means.random.rotate_right(attempt as u32) as u16;
        let nonce = u16::from(foreseen.is_majority()) << 15 | random >> 1;
        let too_many = || Failure::Unavailable("the cluster has had too many recoveries".into());
        let epoch = census.next_epoch(nonce).ok_or_else(too_many)?;
        let signed = self.means.signer.voter_certificate(epoch, NO_SERVER);
        let request = RecoveryRequest::Promise { epoch, signed };
        let asks = census.servers.values().map(|it| self.asking.insist(it.location, &request));
        let (mut promises, mut refusing) = (BTreeMap::new(), Vec::new());
        let voters = census.voters();
        for (&server, answer) in census.servers.keys().zip(each(asks).await) {
            match answer {
                Ok(Reply::Recovery(RecoveryReply::Promised(it))) => {
                    _ = promises.insert(server, *it)
                }
                Err(Silence::Denied) => return Err(denied(server)),
                // Its table may have the only record of a run.
                Ok(Reply::Refused(Refusal::Busy))
                    if voters.contains(&server)
                        || census.servers[&server].voter != VoterState::Absent =>
                {
                    return Err(Failure::Unavailable(format!(
                        "{server} has yet to read its voter's folder and save its promise; its log \
                         says if it cannot. Repeat this, or mend or stop that server"
                    )));
                }
                _ => refusing.push(server),
            }
        }
        let lost_election = || {
            Failure::Unavailable(format!(
                "too few servers have promised to follow the new log; {} did not. Is another \
                 `recover` at work? If not, their logs say why. Mend or stop them, and repeat this",
                names(&refusing)
            ))
        };
        let disks = promises.iter().map(|(&server, it)| (server, it.catalogues.clone())).collect();
        let ballot = Ballot::count(&self.asking, census, disks).await?.ok_or_else(lost_election)?;
        // Nothing is given up for ever unless the operator was told, nor while another `recover` competes.
        if !ballot.is_majority() && (foreseen.is_majority() || !refusing.is_empty()) {
            return Err(lost_election());
        }
        let checked = self.check_election(census, &ballot, lost).await;
        checked.map_err(|failure| if refusing.is_empty() { failure } else { lost_election() })?;
        Ok(Elected { epoch, ballot, promises })
    }
}

impl Elected {
    /// The server on which the successor starts, and whether it has a table to start from. A table
    /// holds only what was committed, so the one that has come furthest has all that any other has.
    pub fn choose_founder(&self, census: &Census, failed: &BTreeSet<ServerId>) -> (ServerId, bool) {
        let progress = |id: ServerId, promise: &Promise| {
            let table = promise.stopped.table.as_ref()?;
            // A later log may have given other bytes to the IDs of an older table.
            ([Some(table.log), table.continues].contains(&Some(self.ballot.best.catalogue.epoch))
                && !census.is_usurped
                && census.has_voted(id, table.log, &table.voter_certificates))
            .then_some((table.log, table.applied))
        };
        // A server that was off during an upgrade may still have a release that lacks the active version.
        let best = &self.ballot.best.catalogue;
        let activation = best.entries.iter().rfind(|it| matches!(it.1.fact, Fact::Activated(_)));
        let knows_the_version = |promise: &Promise| {
            let mut saved = promise.catalogues.iter().filter_map(|it| it.position);
            activation
                .is_none_or(|(&at, _)| saved.any(|it| it.epoch == best.epoch && it.length > at))
        };
        let rank = |&(&id, promise): &(&ServerId, &Promise)| {
            let first_disk = census.servers[&id].disks.iter().find(|disk| disk.number == 0);
            let has_room = promise.space.map(|it| !it.is_full());
            (
                progress(id, promise),
                // One that the log refuses would take its only voter away to wait for the mount.
                !census.lacks_a_mount(id),
                !failed.contains(&id)
                    && has_room != Some(false)
                    && matches!(promise.voter, VoterState::Absent | VoterState::Running),
                knows_the_version(promise),
                has_room,
                first_disk.map(|disk| !disk.is_empty),
                self.ballot.roster.get(id).is_none_or(|it| !it.draining),
            )
        };
        let (&id, promise) = self.promises.iter().max_by_key(rank).expect("one has promised");
        (id, progress(id, promise).is_some())
    }
}

/// Both are sorted. Of two halves, the one with the lowest number does.
fn outweighs_the_rest(side: &[ServerId], all: &[ServerId]) -> bool {
    2 * side.len() + usize::from(!side.is_empty() && side.first() == all.first()) > all.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_the_two_sides_of_any_cut_exactly_one_outweighs_the_other() {
        for count in 1..=8 {
            let all = Vec::from_iter((0..count).map(ServerId));
            for cut in 0..1u32 << count {
                let (one, other): (Vec<_>, Vec<_>) =
                    all.iter().partition(|it| cut >> it.0 & 1 == 1);
                assert_ne!(outweighs_the_rest(&one, &all), outweighs_the_rest(&other, &all));
            }
        }
    }
}
