//! What `--lost` names.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use chunkcast_wire::{DescribedDisk, DiskNumber, MAX_DISKS, ServerId, ServerSites};

use super::census::Census;
use super::election::Ballot;
use super::{Failure, Means};

/// A server with all its disks, or one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    pub server: ServerId,
    pub disk: Option<DiskNumber>,
}

/// What one `recover` declares lost.
#[derive(Default)]
pub struct Losses {
    pub servers: Vec<ServerId>,
    pub disks: Vec<(ServerId, DiskNumber)>,
}

impl Losses {
    /// Refuses what is plainly not lost. A server that answers stands for its replaced disks. Those of
    /// `declared` pass, so that the command can be repeated.
    pub fn check(
        named: &[Loss],
        census: &Census,
        ballot: Option<&Ballot>,
        declared: &[(ServerId, DiskNumber)],
        means: &Means,
    ) -> Result<Losses, Failure> {
        let mut losses = Losses::default();
        for loss @ &Loss { server, disk } in named {
            let listing = ballot.and_then(|it| it.roster.get(server));
            if listing.is_none() && !census.names(server) && !means.keyed.contains(&server) {
                return Err(Failure::UnknownServer(server));
            }
            let listed = listing.into_iter().flat_map(|it| it.disks.iter().chain(&it.missing));
            let gone = listed.filter(|disk| ballot.is_some_and(|it| !it.has(server, disk)));
            let gone = Vec::from_iter(gone.map(|it| it.number));
            let is_replaced = |it: &DescribedDisk| {
                it.is_empty || gone.contains(&it.number) || declared.contains(&(server, it.number))
            };
            // A log that lives has given these up already, and has admitted the disks in their places.
            let barred = listing.into_iter().flat_map(|it| &it.barred);
            let barred = Vec::from_iter(barred.map(|it| it.number));
            let is_disputed = |disk| {
                census.servers.keys().any(|&it| census.disputed_disks(it, server).contains(&disk))
            };
            match (census.servers.get(&server).map(|it| &it.disks), disk) {
                (None, None) => losses.servers.push(server),
                (Some(disks), None) if disks.iter().all(is_replaced) => {
                    let mut all = all_disks(server, disks, &census.sites);
                    all.extend(gone.iter().map(|&number| (server, number)));
                    losses.disks.extend(all);
                }
                (Some(disks), None) if disks.iter().all(|it| barred.contains(&it.number)) => {}
                (Some(_), None) => {
                    return Err(Failure::BadInput(format!(
                        "{loss} answers, so it is not lost; name one failed disk like {loss}/disk:1"
                    )));
                }
                (Some(disks), Some(disk))
                    if disks.iter().any(|it| it.number == disk && !is_replaced(it))
                        && !is_disputed(disk) =>
                {
                    if !barred.contains(&disk) {
                        return Err(Failure::BadInput(format!("{loss} works, so it is not lost")));
                    }
                }
                (_, Some(disk)) => losses.disks.push((server, disk)),
            }
        }
        Ok(losses)
    }

    pub fn covers(&self, Loss { server, disk }: Loss) -> bool {
        self.servers.contains(&server) || disk.is_some_and(|it| self.disks.contains(&(server, it)))
    }

    /// The servers that have lost any disk.
    pub fn owners(&self) -> impl Iterator<Item = ServerId> {
        self.servers.iter().copied().chain(self.disks.iter().map(|&(server, _)| server))
    }
}

/// The disks that a server offers, and those that it is recalled to have had.
fn all_disks(
    server: ServerId,
    offered: &[DescribedDisk],
    sites: &[ServerSites],
) -> BTreeSet<(ServerId, DiskNumber)> {
    let recalled = sites.iter().find(|it| it.server == server).map_or(0, |it| it.by_disk.len());
    let numbers = offered.iter().map(|it| it.number).chain((0..).take(recalled));
    numbers.map(|number| (server, number)).collect()
}

impl FromStr for Loss {
    type Err = String;

    fn from_str(name: &str) -> Result<Loss, String> {
        let Some((server, disk)) = name.split_once("/disk:") else {
            return Ok(Loss { server: name.parse()?, disk: None });
        };
        match disk.parse().ok().filter(|&disk| usize::from(disk) < MAX_DISKS) {
            None => Err(format!("{name:?} names no disk; write it like server:3/disk:1")),
            disk => Ok(Loss { server: server.parse()?, disk }),
        }
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.server.fmt(f)?;
        self.disk.map_or(Ok(()), |disk| write!(f, "/disk:{disk}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_server_stands_for_the_disks_that_it_no_longer_offers_too() {
        let had = |server, disks| ServerSites { server, session: 1, by_disk: vec![None; disks] };
        let (server, offered) = (
            ServerId(1),
            [DescribedDisk { number: 0, is_empty: true, ..DescribedDisk::default() }],
        );
        let sites = [had(ServerId(0), 3), had(server, 2)];
        assert_eq!(all_disks(server, &offered, &sites), [(server, 0), (server, 1)].into());
        assert_eq!(all_disks(server, &offered, &[]), [(server, 0)].into());
    }
}
