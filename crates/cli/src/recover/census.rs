//! Finding out which servers and voters are left, with no log to ask.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use chunkcast_client::{Client, ClusterStatus, Error, ServerId};
use chunkcast_wire::{
    Addr, ClusterMap, DescribedDisk, DiskNumber, Founding, Location, MapUpdate, Member, REPLICAS,
    RecoveryReply, Reply, ServerSites, Trust,
};
use tokio::task::JoinSet;

use super::accounts::{self, Account, age};
use super::fitness::{self, Fitness};
use super::standing_orders::StandingOrders;
use crate::connection::run_tasks;
use crate::examiner::{Examiner, Persistence, Target};
use crate::exit::bad_input;
use crate::output;

/// Each takes a file descriptor, and its time to answer must not run while it waits for one.
const MAX_ASKED_AT_ONCE: usize = 512;
const ASK_FOR_VITALS: Persistence = Persistence { tries: 5, wait: Duration::from_millis(100) };

pub struct Census {
    /// The newest log that any server belongs to.
    pub founding: Founding,
    /// What the cluster file, a voter or two servers say, with every server that answers.
    pub map: ClusterMap,
    /// The further servers that one server alone names, and that one. They may be made up.
    pub rumoured: BTreeMap<ServerId, (Location, ServerId)>,
    /// Those that answered.
    pub servers: BTreeMap<ServerId, Server>,
    /// Where they say that the stores of all servers last lay.
    pub sites: Vec<ServerSites>,
    pub orders: StandingOrders,
    /// It heeds the dismissals among those.
    pub trust: Trust,
}

pub struct Server {
    pub location: Location,
    pub disks: Vec<DescribedDisk>,
    /// A dismissed admin has founded its log.
    pub is_usurped: bool,
    map: Box<MapUpdate>,
    /// The log of its voter, if it runs one, and how far that has applied it.
    voter: Option<(Option<Founding>, u64)>,
    fitness: Fitness,
    known_sites: Vec<ServerSites>,
}

impl Server {
    /// Whether no log has ever admitted any of its disks.
    pub fn is_empty(&self) -> bool {
        self.disks.iter().all(|disk| disk.is_empty)
    }
}

/// Runs `ask` for many at once. The answers come in any order.
pub fn ask_each<I, T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    items: impl Iterator<Item = I>,
    ask: impl Fn(I) -> F,
) -> Vec<T> {
    run_tasks(async {
        let (mut open, mut answers) = (JoinSet::new(), Vec::new());
        for item in items {
            if open.len() == MAX_ASKED_AT_ONCE {
                answers.extend(open.join_next().await.map(|it| it.expect("no task panics")));
            }
            open.spawn(ask(item));
        }
        answers.extend(open.join_all().await);
        answers
    })
}

/// `None` if nobody answers. A key that is refused is an error.
async fn describe(client: &Client, server: ServerId, addr: Addr) -> Result<Option<RecoveryReply>> {
    match client.describe(server, addr).await {
        Ok(Reply::Recovery(reply)) => Ok(Some(reply)),
        Err(Error::Denied) => Err(Error::Denied).context("recovering needs the admin's key"),
        _ => Ok(None),
    }
}

pub async fn describe_voter(
    client: &Client,
    server: ServerId,
    addr: Addr,
) -> Result<Option<(Option<Founding>, u64)>> {
    Ok(match describe(client, server, addr).await? {
        Some(RecoveryReply::Voter { map, applied }) => Some((map.founding, applied)),
        _ => None,
    })
}

async fn describe_server(client: Client, at: Location) -> Result<Option<(ServerId, Server)>> {
    let Some(RecoveryReply::Server { map, disks, known_sites, .. }) =
        describe(&client, at.server, at.addr).await?
    else {
        return Ok(None);
    };
    let voter = describe_voter(&client, at.server, at.voter_addr()).await?;
    Ok(Some((
        at.server,
        Server {
            location: at,
            disks,
            is_usurped: false,
            map,
            voter,
            fitness: Fitness::Unknown,
            known_sites,
        },
    )))
}

impl Census {
    /// Asks the servers of the cluster file, then those that their maps add, and so on.
    pub fn take(client: &Client, seed: ClusterMap) -> Result<Census> {
        let mut servers = BTreeMap::<_, Server>::new();
        let mut asked = BTreeSet::new();
        loop {
            // The newest map may be a liar's, so a silent server is tried at each of its addresses.
            let in_maps = servers.values().flat_map(|server| &server.map.members);
            let locations = seed.members.values().chain(in_maps).map(|member| member.location);
            let locations = locations.filter(|at| !servers.contains_key(&at.server));
            let new: Vec<_> = locations.filter(|at| asked.insert((at.server, at.addr))).collect();
            if new.is_empty() {
                break;
            }
            for answer in ask_each(new.into_iter(), |at| describe_server(client.clone(), at)) {
                servers.extend(answer?);
            }
        }

        // One that answers has shown its certificate.
        let mut known = seed.clone();
        for (&id, server) in &servers {
            known.members.insert_if_absent(id, Member::unregistered(server.location));
        }
        let unwarned = client.trust(&seed);
        discount_lone_claims(&mut servers, &unwarned, &seed);
        let has_successor =
            servers.values().filter_map(|it| it.map.founding).any(|it| it.recoveries > 0);
        let locations = servers.values().map(|it| it.location);
        let orders = StandingOrders::gather(client, locations, &unwarned, has_successor)?;
        let mut trust = unwarned.clone();
        trust.heed(orders.dismissals.clone());
        for server in servers.values_mut() {
            let is_ordered =
                |by: &Trust| by.is_ordered(server.map.founding, &server.map.voter_certificates);
            server.is_usurped = !is_ordered(&trust) && is_ordered(&unwarned);
            server.voter.take_if(|_| server.is_usurped);
        }
        check_for_usurped(&servers)?;

        let Some(founding) = servers.values().filter_map(|it| it.map.founding).max() else {
            return Err(Error::Unavailable)
                .context("no server that has ever belonged to a log answers; start them first");
        };
        let belongs =
            |server: &Server| server.map.founding.is_none_or(|it| it.lineage == founding.lineage);
        if !servers.values().all(belongs) {
            return Err(bad_input(format_args!(
                "the servers belong to different foundings ({}); was `init` run twice? \
                 docs/operate/runbooks.md says what to do",
                describe_lineages(&servers)
            )));
        }
        let accounts = servers.iter().map(|(&by, it)| Account {
            by,
            is_voter: it.voter.is_some(),
            map: &it.map,
        });
        let (mut map, rumoured) = accounts::merge(known, &Vec::from_iter(accounts));
        map.founding = Some(founding);
        for (id, server) in &servers {
            map.members
                .get_mut(id)
                .into_iter()
                .for_each(|it| it.location.addr = server.location.addr);
        }
        let mut sites = super::sites::merge(servers.values().map(|it| &it.known_sites[..]));
        sites
            .retain(|it| map.members.contains_key(&it.server) || rumoured.contains_key(&it.server));
        Ok(Census { founding, map, rumoured, servers, sites, orders, trust })
    }

    /// Whether most voters of the newest log have answered.
    pub fn has_a_majority(&self) -> bool {
        let seats = self.map.seats.iter().filter(|seat| seat.joining.is_none());
        let voters = seats.clone().filter_map(|seat| self.servers.get(&seat.server)?.voter);
        2 * voters.filter(|(log, _)| *log == Some(self.founding)).count() > seats.count()
    }

    /// Whether this server, which has answered, seems to run without one of its disks mounted.
    pub fn lacks_a_mount(&self, server: ServerId) -> bool {
        let sites = || self.servers[&server].disks.iter().filter_map(|disk| disk.site);
        let own = || sites().filter(|it| !it.is_vouched_for);
        let earlier = self.sites.iter().filter(|it| it.server == server);
        let mut earlier = earlier.flat_map(|it| it.by_disk.iter().flatten());
        earlier.any(|earlier| own().any(|site| site.lacks_mount_of(earlier)))
    }

    /// The disks of `server` that seem to lack a mount which `witness` recalls.
    pub fn disputed_disks(&self, witness: ServerId, server: ServerId) -> Vec<DiskNumber> {
        let Some((witness, owner)) = self.servers.get(&witness).zip(self.servers.get(&server))
        else {
            return Vec::new();
        };
        let recalled = witness.known_sites.iter().find(|it| it.server == server);
        let is_disputed = |disk: &&DescribedDisk| {
            recalled.zip(disk.site).is_some_and(|(recalled, site)| recalled.dispute(&site))
        };
        owner.disks.iter().filter(is_disputed).map(|disk| disk.number).collect()
    }

    /// Whether `server` did not answer, and `witness` still had its sites from before `founding`.
    pub fn recalls_silent(&self, witness: ServerId, server: ServerId, founding: Founding) -> bool {
        let mut recalled = self.servers.get(&witness).into_iter().flat_map(|it| &it.known_sites);
        !self.servers.contains_key(&server)
            && recalled.any(|it| it.server == server && it.session <= founding.counter_base())
    }

    /// Whether the newest log is a successor with no valid signature of an admin, as after new keys.
    pub fn lacks_a_signature(&self) -> bool {
        let is_signed = |it: &Server| {
            self.trust.is_signed_by_an_admin(Some(self.founding), &it.map.voter_certificates)
        };
        self.founding.recoveries > 0
            && !self.servers.values().any(|it| it.is_usurped || is_signed(it))
    }

    /// Whether every successor so far has stayed shut. One that took a chunk has admitted its holders.
    pub fn shows_that_no_successor_opened(&self) -> bool {
        let mut disks = self.servers.values().flat_map(|it| &it.disks);
        let witnesses = self.servers.values().filter(|it| it.disks.iter().all(|it| !it.is_empty));
        !disks.any(|it| it.has_served_a_successor)
            && self.map.members.len() + self.rumoured.len() < witnesses.count() + REPLICAS
    }

    /// The operator has named this server, so it exists or did.
    pub fn confirm(&mut self, server: ServerId) {
        let named = self.rumoured.remove(&server);
        self.map.members.extend(named.map(|(at, _)| (server, Member::unregistered(at))));
    }

    /// Those of `reporting` that name servers which `status` lacks, each with those servers.
    pub fn held_up(
        client: &Client,
        status: &ClusterStatus,
        reporting: &[ServerId],
    ) -> BTreeMap<ServerId, Vec<ServerId>> {
        let members = status.servers.iter().map(|it| it.member.location);
        let listed = BTreeSet::from_iter(members.clone().map(|at| at.server));
        let answers = ask_each(members.filter(|at| reporting.contains(&at.server)), |at| {
            let client = client.clone();
            async move { (at.server, describe(&client, at.server, at.addr).await) }
        });
        let strangers = answers.into_iter().filter_map(|(server, answer)| {
            let RecoveryReply::Server { map, .. } = answer.ok()?? else { return None };
            let named = map.members.iter().map(|it| it.location.server);
            Some((server, Vec::from_iter(named.filter(|it| !listed.contains(it)))))
        });
        strangers.filter(|(_, strangers)| !strangers.is_empty()).collect()
    }

    /// Finds out which servers could found a log.
    pub fn examine(&mut self, mut examiner: Examiner) {
        let target = |&id: &ServerId| Target {
            members: [id].into(),
            ..Target::server(self.servers[&id].location)
        };
        let found = fitness::find(self.servers.keys().copied().collect(), |servers| {
            let targets = Vec::from_iter(servers.iter().map(target));
            let vitals = examiner.ask(&targets, 0, ASK_FOR_VITALS).vitals;
            vitals.into_iter().map(|(id, it)| (id, Fitness::of(it.space, it.voter))).collect()
        });
        for (id, fitness) in found {
            self.servers.entry(id).and_modify(|server| server.fitness = fitness);
        }
    }

    pub fn pass_over(&mut self, founders: &BTreeSet<ServerId>) {
        for &id in founders {
            self.servers.entry(id).and_modify(|server| server.fitness = Fitness::Unfit);
        }
    }

    pub fn any_still_answers(&self, client: &Client, servers: &[ServerId]) -> bool {
        let locations = servers.iter().filter_map(|&server| self.map.location(server));
        let answers = ask_each(locations, |at| {
            let client = client.clone();
            async move { matches!(describe(&client, at.server, at.addr).await, Ok(Some(_))) }
        });
        answers.contains(&true)
    }

    /// The map, with what `server` has heard since it was asked. A log that is replaced by force
    /// may have been taking drains and new servers all the while.
    pub fn map_as_of_now(&self, client: &Client, server: ServerId) -> Result<ClusterMap> {
        let mut map = self.map.clone();
        let reply = run_tasks(describe(client, server, self.servers[&server].location.addr))?;
        if let Some(RecoveryReply::Server { map: newer, .. }) = reply
            && newer.founding == map.founding
            && age(&newer) > age(&self.servers[&server].map)
        {
            map.members.extend(newer.members.iter().map(|it| (it.location.server, *it)));
        }
        Ok(map)
    }

    /// The server on which the successor starts, and whether it has a table to start from. A table
    /// holds only what was committed, so the one that has come furthest has all that any other has.
    pub fn choose_founder(&self) -> (ServerId, bool) {
        let progress = |server: &Server| {
            let (founding, applied) = server.voter?;
            // A voter that has had no leader since it was upgraded has no identity yet.
            let founding = founding.unwrap_or(Founding::LEGACY);
            // A later log may have given other bytes to its IDs.
            let is_outlived = founding.recoveries < self.map.losses.last_opened_in;
            (founding.lineage == self.founding.lineage && !is_outlived)
                .then_some((founding, applied))
        };
        // By its own word, or one server's map could rule out all others.
        let stays = |id: &ServerId| {
            let mut members = self.servers[id].map.members.iter();
            !members.any(|member| member.location.server == *id && member.draining)
        };
        let rank = |(id, server): &(&ServerId, &Server)| {
            // One that the log refuses would take its only voter away to wait for the mount.
            (
                progress(server),
                !self.lacks_a_mount(**id),
                server.fitness,
                server.disks.iter().find(|disk| disk.number == 0).map(|disk| !disk.is_empty),
                stays(id),
            )
        };
        let (&id, server) = self.servers.iter().max_by_key(rank).expect("one has answered");
        (id, progress(server).is_some())
    }
}

/// One stolen key must neither use up the recoveries nor make its server the founder. So a server's
/// word for a successor log, or for its own seat, needs a voter certificate or a second server that agrees.
fn discount_lone_claims(
    servers: &mut BTreeMap<ServerId, Server>,
    trust: &Trust,
    seed: &ClusterMap,
) {
    let (mut disbelieved, mut seatless) = (Vec::new(), Vec::new());
    for (&id, Server { map, voter, .. }) in servers.iter() {
        let others =
            servers.iter().filter(|(other, it)| **other != id && it.map.founding.is_some());
        let others = Vec::from_iter(others.map(|(_, other)| &other.map));
        let is_believed = others.is_empty()
            || map.founding.is_none_or(|it| (it.recoveries, it.nonce) == (0, 0))
            || others.iter().any(|other| other.founding == map.founding)
            || trust.is_ordered(map.founding, &map.voter_certificates);
        let is_seated = || {
            others.iter().any(|other| other.seats.iter().any(|seat| seat.server == id))
                || trust.voters(seed, map.founding, &map.voter_certificates).contains(&id)
        };
        disbelieved.extend((!is_believed).then_some(id));
        seatless.extend((voter.is_some() && !is_seated()).then_some(id));
    }
    for id in seatless {
        output::note(format_args!(
            "{id} runs a voter that has no voter certificate; its table is not used"
        ));
        servers.entry(id).and_modify(|server| server.voter = None);
    }
    for id in disbelieved {
        output::note(format_args!("{id} names a log that no admin has signed for; it is left out"));
        servers.remove(&id);
    }
}

/// A false log would pass for the newest, and its map for the cluster's.
fn check_for_usurped(servers: &BTreeMap<ServerId, Server>) -> Result<()> {
    let logs = BTreeSet::from_iter(servers.values().filter_map(|it| it.map.founding));
    let usurped = Vec::from_iter(servers.iter().filter(|(_, it)| it.is_usurped).map(|it| it.0));
    // With no other log left, this is the only way to the chunks.
    if usurped.is_empty() || logs.len() == 1 {
        return Ok(());
    }
    Err(Error::Unavailable).context(format!(
        "a revoked admin's key has founded the log of {}; stop each, name it in --lost, and repeat this",
        output::list(usurped)
    ))
}

fn describe_lineages(servers: &BTreeMap<ServerId, Server>) -> String {
    let mut lineages = BTreeMap::<u64, Vec<ServerId>>::new();
    for (&id, server) in servers {
        if let Some(founding) = server.map.founding {
            lineages.entry(founding.lineage).or_default().push(id);
        }
    }
    Vec::from_iter(lineages.values().map(output::list)).join("; against ")
}
