//! Finding out which servers are left, with no log to ask. A census changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{
    Addr, ClusterMap, DescribedDisk, DiskCatalogue, Founding, Location, MapUpdate, Quota,
    RecoveryReply, RecoveryRequest, Reply, Request, Restrictions, Run, ServerId, ServerSites,
    Trust, VoterCertificate, VoterState,
};

use super::asking::{Asking, Silence, each};
use super::{Failure, Means, mounts};
use crate::words::list;

pub struct Census {
    /// The newest epoch that an admin has signed for, or that two servers name.
    pub founding: Founding,
    /// Those that answered.
    pub servers: BTreeMap<ServerId, Server>,
    pub asked: BTreeSet<(ServerId, Addr)>,
    /// Where they say that the stores of all servers last lay.
    pub sites: Vec<ServerSites>,
    pub void_quotas: BTreeMap<Run, Quota>,
    /// It heeds the servers' dismissals of admins.
    pub trust: Trust,
    /// A dismissed admin has founded the only log that is left.
    pub is_usurped: bool,
    /// The map of the cluster file.
    pub seed: ClusterMap,
}

pub struct Server {
    pub location: Location,
    pub map: Box<MapUpdate>,
    pub disks: Vec<DescribedDisk>,
    pub catalogues: Vec<DiskCatalogue>,
    pub known_sites: Vec<ServerSites>,
    pub voter: VoterState,
}

/// `None` if nobody answers. A key that is refused is an error.
pub async fn describe(asking: &Asking, location: Location) -> Result<Option<Server>, Failure> {
    match asking.ask(location, Request::Recovery(RecoveryRequest::Describe)).await {
        Ok(Reply::Recovery(RecoveryReply::Server {
            map,
            disks,
            catalogues,
            known_sites,
            voter,
        })) => Ok(Some(Server { location, map, disks, catalogues, known_sites, voter })),
        Err(Silence::Denied) => Err(denied(location.server)),
        _ => Ok(None),
    }
}

pub fn denied(by: ServerId) -> Failure {
    Failure::Denied(format!("recovering needs an admin's key, and {by} refuses this one"))
}

impl Census {
    /// Asks the servers of the cluster file and `more`, then those that their maps add, and so on.
    pub async fn take(
        asking: &Asking,
        means: &Means,
        more: &[Location],
    ) -> Result<Census, Failure> {
        let in_file = means.seed.members.values().map(|it| it.location);
        let (mut servers, asked) = ask_around(asking, in_file.chain(more.iter().copied())).await?;
        let founding = newest_believed(&servers, &means.trust).ok_or_else(|| {
            let why = "no server that has ever belonged to a log answers; start them first";
            Failure::Unavailable(why.into())
        })?;
        // A server may have stopped after binding its disks to an epoch, and before saving the signature.
        let is_made_up = |_: &ServerId, it: &mut Server| {
            it.map
                .founding
                .is_some_and(|own| own.recoveries > founding.recoveries.saturating_add(1))
        };
        for (id, _) in servers.extract_if(.., is_made_up) {
            asking.note(format_args!(
                "{id} names a log that no admin has signed for; it is left out"
            ));
        }
        check_one_lineage(&servers)?;
        let sites = mounts::merge(servers.values().map(|it| &it.known_sites[..]));
        let (trust, seed, void_quotas) = (means.trust.clone(), means.seed.clone(), BTreeMap::new());
        let mut census =
            Census { founding, servers, asked, sites, void_quotas, trust, is_usurped: false, seed };
        census.gather_restrictions(asking).await?;
        census.check_for_usurped(&means.trust)?;
        Ok(census)
    }

    /// The authority has signed each dismissal, so one server's word is enough. Only a successor can be
    /// a false log, so without one a server that does not answer is passed over.
    async fn gather_restrictions(&mut self, asking: &Asking) -> Result<(), Failure> {
        let asks = self.servers.values().map(|it| asking.ask(it.location, Request::StandingOrders));
        let mut all = Restrictions::default();
        for (server, answer) in self.servers.keys().zip(each(asks).await) {
            match answer {
                Ok(Reply::StandingOrders { dismissals, void_quotas }) => {
                    let signed = dismissals.into_iter();
                    let signed = signed.filter(|it| it.is_by_an_admin(self.trust.verifier()));
                    signed.for_each(|it| all.add(it));
                    for (run, quota) in void_quotas {
                        let newest = self.void_quotas.entry(run).or_insert(quota);
                        *newest = quota.max(*newest);
                    }
                }
                Err(Silence::Unanswered) if self.founding.recoveries > 0 => {
                    return Err(Failure::Unavailable(format!(
                        "cannot ask {server} for its revocations; repeat this, or stop it"
                    )));
                }
                _ => {}
            }
        }
        self.trust.heed(all.into());
        Ok(())
    }

    /// A false log would pass for the newest, and its catalogue for the best.
    fn check_for_usurped(&mut self, unwarned: &Trust) -> Result<(), Failure> {
        let is_usurped = |it: &&Server| {
            let is_ordered =
                |by: &Trust| by.is_ordered(it.map.founding, &it.map.voter_certificates);
            !is_ordered(&self.trust) && is_ordered(unwarned)
        };
        let usurped = list(self.servers.values().filter(is_usurped).map(|it| it.location.server));
        let logs = BTreeSet::from_iter(self.servers.values().filter_map(|it| it.map.founding));
        self.is_usurped = !usurped.is_empty();
        // With no other log left, this is the only way to the chunks.
        if usurped.is_empty() || logs.len() == 1 {
            return Ok(());
        }
        Err(Failure::Unavailable(format!(
            "a revoked admin's key has founded the log of {usurped}; stop each, name it in --lost, \
             and repeat this"
        )))
    }

    /// An epoch that every server which has answered can promise.
    pub fn next_epoch(&self, nonce: u16) -> Option<Founding> {
        let promised = self.servers.values().filter_map(|it| it.map.founding).max();
        promised.unwrap_or(self.founding).successor(nonce)
    }

    /// What each server's working disks have saved.
    pub fn disks(&self) -> BTreeMap<ServerId, Vec<DiskCatalogue>> {
        self.servers.iter().map(|(&id, it)| (id, it.catalogues.clone())).collect()
    }

    /// Whether the cluster file, or the map of any server, has this one.
    pub fn names(&self, server: ServerId) -> bool {
        let mut members = self.servers.values().flat_map(|it| &it.map.members);
        self.seed.members.contains_key(&server) || members.any(|it| it.location.server == server)
    }

    /// The voters of the newest map that has any.
    pub fn voters(&self) -> BTreeSet<ServerId> {
        let maps = self.servers.values().map(|it| &it.map).filter(|it| it.version > 0);
        let newest = maps.max_by_key(|it| (it.founding, it.version));
        let seats = newest.map_or(&self.seed.seats, |it| &it.seats);
        seats.iter().filter(|it| it.joining.is_none()).map(|it| it.server).collect()
    }

    /// One stolen key must not make its server a voter. So a server's word for its own seat needs a
    /// voter certificate, or a second server that agrees.
    pub fn has_voted(&self, id: ServerId, log: Founding, shown: &[VoterCertificate]) -> bool {
        let others = self.servers.iter().filter(|(other, it)| **other != id && it.map.version > 0);
        others.flat_map(|(_, it)| &it.map.seats).any(|seat| seat.server == id)
            || self.trust.voters(&self.seed, Some(log), shown).contains(&id)
    }

    /// Whether the newest log is a successor with no valid signature of an admin, as after new keys.
    pub fn lacks_a_signature(&self) -> bool {
        let is_signed = |it: &Server| {
            self.trust.is_signed_by_an_admin(Some(self.founding), &it.map.voter_certificates)
        };
        self.founding.recoveries > 0 && !self.servers.values().any(is_signed)
    }
}

/// Returns those that answered, and all that were asked.
async fn ask_around(
    asking: &Asking,
    first: impl Iterator<Item = Location> + Clone,
) -> Result<(BTreeMap<ServerId, Server>, BTreeSet<(ServerId, Addr)>), Failure> {
    let (mut servers, mut asked) = (BTreeMap::<_, Server>::new(), BTreeSet::new());
    loop {
        // The newest map may be a liar's, so a silent server is tried at each of its addresses.
        let in_maps = servers.values().flat_map(|server| &server.map.members);
        let locations = first.clone().chain(in_maps.map(|member| member.location));
        let locations = locations.filter(|at| !servers.contains_key(&at.server));
        let new = Vec::from_iter(locations.filter(|at| asked.insert((at.server, at.addr))));
        if new.is_empty() {
            return Ok((servers, asked));
        }
        for answer in each(new.into_iter().map(|at| describe(asking, at))).await {
            servers.extend(answer?.map(|it| (it.location.server, it)));
        }
    }
}

/// One stolen key must not use up the recoveries, nor have a log that lives replaced.
fn newest_believed(servers: &BTreeMap<ServerId, Server>, trust: &Trust) -> Option<Founding> {
    let named = Vec::from_iter(servers.values().filter_map(|it| it.map.founding));
    let believed = |Server { map, .. }: &Server| {
        map.founding.filter(|&own| {
            named.len() == 1
                || (own.recoveries, own.nonce) == (0, 0)
                || named.iter().filter(|&&it| it == own).count() > 1
                || trust.is_ordered(map.founding, &map.voter_certificates)
        })
    };
    servers.values().filter_map(believed).max()
}

fn check_one_lineage(servers: &BTreeMap<ServerId, Server>) -> Result<(), Failure> {
    let mut lineages = BTreeMap::<u64, Vec<ServerId>>::new();
    for (&id, server) in servers {
        if let Some(founding) = server.map.founding {
            lineages.entry(founding.lineage).or_default().push(id);
        }
    }
    if lineages.len() <= 1 {
        return Ok(());
    }
    Err(Failure::BadInput(format!(
        "the servers belong to different foundings ({}); was `init` run twice? \
         docs/operate/runbooks.md says what to do",
        Vec::from_iter(lineages.values().map(list)).join("; against ")
    )))
}
