//! What `--lost` names.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use chunkcast_client::{Error, ServerId};
use chunkcast_wire::{DiskNumber, MAX_DISKS};

use super::census::Census;
use crate::exit::bad_input;

/// A server with all its disks, or one disk.
#[derive(Clone, Copy)]
pub struct Loss {
    pub server: ServerId,
    pub disk: Option<DiskNumber>,
}

impl Loss {
    pub fn check(&self, census: &Census) -> Result<()> {
        if !census.map.members.contains_key(&self.server) {
            return Err(Error::UnknownServer).context(self.server);
        }
        let is_disputed = |disk| {
            census.servers.keys().any(|&it| census.disputed_disks(it, self.server).contains(&disk))
        };
        match (census.servers.get(&self.server), self.disk) {
            (Some(_), None) => Err(bad_input(format_args!(
                "{self} answers, so it is not lost; name one failed disk like {self}/disk:1"
            ))),
            (Some(server), Some(disk)) if server.disks.contains(&disk) && !is_disputed(disk) => {
                Err(bad_input(format_args!("{self} works, so it is not lost")))
            }
            _ => Ok(()),
        }
    }
}

/// The whole servers, and the single disks.
pub fn split(losses: &[Loss]) -> (Vec<ServerId>, Vec<(ServerId, DiskNumber)>) {
    let servers = losses.iter().filter(|it| it.disk.is_none()).map(|it| it.server);
    (servers.collect(), losses.iter().filter_map(|it| Some((it.server, it.disk?))).collect())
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
