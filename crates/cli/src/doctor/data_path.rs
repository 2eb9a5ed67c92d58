//! Which way this machine's bytes go to their three keepers, and why.

use chunkcast_net::{ClusterFile, Fabric};
use chunkcast_wire::{BounceTo, ServerId};

use super::{Finding, Grade, some_of};
use crate::examiner::{Examiner, Path, Persistence, Target};

/// `servers` have answered packets of the full size. `multicast` is the finding of that check, if it was made.
pub fn examine(
    examiner: &mut Examiner,
    file: &ClusterFile,
    servers: &[Target],
    multicast: Option<&Finding>,
    how: Persistence,
) -> Finding {
    // Each server sends one packet and gets one, which shows its firewall and its port in both directions.
    let servers =
        Vec::from_iter(servers.iter().filter_map(|it| Some((it.to, *it.members.first()?))));
    let links = servers.iter().zip(servers.iter().cycle().skip(1)).map(|(&(to, _), &(_, next))| {
        Target { to, members: [next].into(), path: Path::OnTo(BounceTo::Server(next)) }
    });
    let unreached = examiner.ask(&Vec::from_iter(links), file.mtu.into(), how).silent_servers();
    let without_multicast = match multicast {
        _ if matches!(file.fabric, Fabric::Unicast {}) => {
            Some("the cluster is configured for unicast")
        }
        Some(it) if it.grade == Grade::Ok => None,
        _ if examiner.is_behind_nat() => Some("multicast does not pass this machine's NAT"),
        _ => Some("multicast does not reach all servers"),
    };
    describe(without_multicast, Vec::from_iter(unreached), examiner.is_behind_nat())
}

fn describe(
    without_multicast: Option<&str>,
    unreached: Vec<ServerId>,
    is_behind_nat: bool,
) -> Finding {
    let way = match without_multicast {
        None => "each byte leaves once, by multicast".into(),
        Some(why) => format!("each byte leaves once, and its keepers pass it on, since {why}"),
    };
    let answers = if is_behind_nat { "; answers come back through NAT" } else { "" };
    let Some(names) = some_of(unreached) else {
        return Finding::ok("path", format!("{way}{answers}"));
    };
    let found = match without_multicast {
        None => format!("{way}, but were that to fail, no server could pass data on to {names}"),
        Some(why) => format!(
            "bytes may leave three times, since {why}, and a server cannot pass data on to {names}"
        ),
    };
    Finding::warning(
        "path",
        found + answers,
        "Let UDP of the full size pass between the servers' own ports.",
    )
}
