//! Whether this side of a possible cut is the one that may declare servers lost.
//!
//! A silent server may only be cut off, and `recover` may be run beside it too. So only a side that
//! reaches most servers' machines goes on without the others. Two sides of one cut never both do.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result};
use chunkcast_admin::names;
use chunkcast_client::{Error, ServerId};
use tokio::net::TcpStream;

use super::census::{Census, ask_each};

pub fn check(census: &Census, timeout: Duration) -> Result<()> {
    // A drained server stays in the map when its machine is gone.
    let members = census.map.members.values().filter(|it| !it.draining).map(|it| it.location);
    let all = BTreeSet::from_iter(members.clone().map(|at| at.server));
    let silent = members.filter(|at| !census.servers.contains_key(&at.server));
    let out_of_reach = ask_each(silent, |at| async move {
        // A machine that refuses the connection is on this side, and its server does not run.
        match tokio::time::timeout(timeout, TcpStream::connect(at.addr)).await {
            Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => None,
            _ => Some(at.server),
        }
    });
    let out_of_reach = BTreeSet::from_iter(out_of_reach.into_iter().flatten());
    if !outweighs_the_rest(&out_of_reach, &all) {
        return Ok(());
    }
    Err(Error::Unavailable).context(format!(
        "no server is declared lost, so the new log serves only the chunks that it has found. The \
         machines of {} do not answer, and are enough to open a log of their own if they are only cut \
         off. Heal the cut, or start servers with empty folders in their places until most answer, and \
         repeat this",
        names(&Vec::from_iter(out_of_reach))
    ))
}

/// Of two halves, the one with the lowest number does.
pub fn outweighs_the_rest(side: &BTreeSet<ServerId>, all: &BTreeSet<ServerId>) -> bool {
    let has_lowest = all.first().is_some_and(|it| side.contains(it));
    2 * side.len() + usize::from(has_lowest) > all.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_the_two_sides_of_any_cut_exactly_one_outweighs_the_other() {
        for count in 1..=8 {
            let all = BTreeSet::from_iter((0..count).map(ServerId));
            for cut in 0..1u32 << count {
                let (one, other) = all.iter().partition(|it| cut >> it.0 & 1 == 1);
                assert_ne!(outweighs_the_rest(&one, &all), outweighs_the_rest(&other, &all));
            }
        }
    }
}
