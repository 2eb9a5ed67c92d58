//! Whom a fault is aimed at, as a workload file or a command line says it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Host;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Host(Host),
    Rack(u16),
    Leader,
    /// Every server.
    All,
    /// So many servers, drawn from the seed.
    Random(u16),
    Voters(u16),
    NonLeaders(u16),
}

/// Targets joined by commas, such as `leader,random:5,writer:0`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Targets(pub Vec<Target>);

impl FromStr for Target {
    type Err = String;

    fn from_str(name: &str) -> Result<Target, String> {
        match name.split_once(':').map(|(word, number)| (word, number.parse())) {
            None if name == "leader" => Ok(Target::Leader),
            None if name == "all" => Ok(Target::All),
            Some(("server" | "writer" | "reader", Ok(_))) => name.parse().map(Target::Host),
            Some(("rack", Ok(rack))) => Ok(Target::Rack(rack)),
            Some(("random", Ok(count))) => Ok(Target::Random(count)),
            Some(("voters", Ok(count))) => Ok(Target::Voters(count)),
            Some(("non_leaders", Ok(count))) => Ok(Target::NonLeaders(count)),
            _ => Err(format!(
                "{name:?} is no target; use server:N, rack:N, writer:N, reader:N, leader, all, \
                 random:K, voters:K or non_leaders:K"
            )),
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Target::Host(host) => host.fmt(f),
            Target::Rack(rack) => write!(f, "rack:{rack}"),
            Target::Leader => f.write_str("leader"),
            Target::All => f.write_str("all"),
            Target::Random(count) => write!(f, "random:{count}"),
            Target::Voters(count) => write!(f, "voters:{count}"),
            Target::NonLeaders(count) => write!(f, "non_leaders:{count}"),
        }
    }
}

impl FromStr for Targets {
    type Err = String;

    fn from_str(list: &str) -> Result<Targets, String> {
        let names = list.split(',').map(str::trim).filter(|name| !name.is_empty());
        names.map(str::parse).collect::<Result<_, _>>().map(Targets)
    }
}

impl TryFrom<String> for Targets {
    type Error = String;

    fn try_from(list: String) -> Result<Targets, String> {
        list.parse()
    }
}

impl From<Targets> for String {
    fn from(targets: Targets) -> String {
        targets.0.iter().map(Target::to_string).collect::<Vec<_>>().join(",")
    }
}
