//! `configure`: the files that a cluster of real machines starts from.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::path::PathBuf;

use anyhow::{Context, Result};
use chunkcast_net::{ClusterFile, Fabric, keys};
use chunkcast_server::ServerFile;
use chunkcast_wire::{Location, ServerId};

use crate::exit::bad_input;
use crate::keys::issue_to_servers;
use crate::output;

#[derive(clap::Args)]
pub struct Configure {
    /// Where to write cluster.toml, server-N.toml and keys/
    dir: PathBuf,
    /// One IP:PORT or NAME:PORT for each server, from server:0 on. Each also uses the next port
    #[arg(required = true, value_name = "ADDRESS")]
    servers: Vec<String>,
    /// Machines, told apart by IP address, are dealt to so many racks in turn [default: one each]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    racks: Option<u16>,
    /// Each server keeps its data in server-N inside this folder, on its own machine
    #[arg(long, value_name = "DIR", default_value = "data")]
    data: PathBuf,
    /// That folder is meant to be on the root file system, so servers wait for no disk there
    #[arg(long)]
    system_disk: bool,
    /// The network has no multicast, so servers pass each chunk on to each other
    #[arg(long, conflicts_with = "relay")]
    unicast: bool,
    /// Send everything through the relay at this IP:PORT; repeatable
    #[arg(long, value_name = "ADDRESS")]
    relay: Vec<SocketAddrV4>,
    /// The largest IP packet that the network carries
    #[arg(long, default_value_t = 1500)]
    mtu: u16,
    /// How long a server may be away before its copies are rebuilt
    #[arg(long, value_name = "SECONDS", default_value_t = 600.0)]
    repair_after: f64,
    /// After a power cut, go on without two servers or a rack. Unsafe if disks are ever restored
    /// from images
    #[arg(long)]
    copysets: bool,
    /// Have each server answer /metrics, /live and /ready on this port, to all who can reach it.
    /// Further servers of one machine take the ports that follow
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..=60_000))]
    metrics_port: Option<u16>,
}

impl Configure {
    pub fn run(self) -> Result<()> {
        let (path, dir) = (self.dir.join("cluster.toml"), self.dir.display());
        if path.try_exists()? {
            return Err(bad_input(format_args!("{dir} holds a cluster; choose another folder")));
        }
        let fabric = match (self.unicast, self.relay) {
            (true, _) => Fabric::Unicast {},
            (false, addresses) if !addresses.is_empty() => Fabric::Relay { addresses },
            (false, _) => Fabric::Multicast { interface: None, ttl: 8 },
        };
        let addresses =
            self.servers.iter().map(|text| chunkcast_net::resolve(text).map_err(bad_input));
        let addresses = addresses.collect::<Result<Vec<_>>>()?;
        let names = addresses
            .iter()
            .copied()
            .zip(self.servers)
            .filter(|(addr, text)| text.parse() != Ok(*addr));
        let servers = locate(&addresses, self.racks.unwrap_or(u16::MAX));
        let (mtu, repair_after_s) = (self.mtu, self.repair_after);
        let file = ClusterFile {
            mtu,
            repair_after_s,
            copysets: self.copysets,
            names: names.collect(),
            ..ClusterFile::new(servers, fabric)
        };
        file.check().map_err(bad_input)?;

        chunkcast_sys::create_folder(&self.dir, 0o777)
            .with_context(|| format!("cannot make {dir}"))?;
        file.save(&path)?;
        issue_to_servers(&keys::create_first(&ClusterFile::load(&path)?)?, &file)?;
        let mut servers_on = BTreeMap::<_, u16>::new();
        for Location { server, addr, .. } in file.servers {
            let name = format!("server-{}", server.0);
            let earlier = servers_on.entry(*addr.ip()).or_default();
            let metrics =
                self.metrics_port.map(|port| (*addr.ip(), port.saturating_add(*earlier)).into());
            *earlier += 1;
            ServerFile {
                metrics,
                system_disk: self.system_disk,
                ..ServerFile::new("cluster.toml".into(), server, self.data.join(&name))
            }
            .save(self.dir.join(name + ".toml"))?;
        }
        output::note(format_args!(
            "Wrote the cluster's files in {dir}. Next:\n\
             1. Give machine N cluster.toml, server-N.toml and keys/server-N.key, laid out as here.\n\
             2. There, run `chunkcast init server-N.toml` once, then `chunkcast server server-N.toml`.\n\
             3. Give each client cluster.toml and one of keys/writer.key, reader.key and admin.key.\n\
             Keep the authority's key in keys/ to yourself: it issues all others."
        ));
        Ok(())
    }
}

/// Servers of one machine fail together, so they share a rack, which keeps their copies apart.
fn locate(addresses: &[SocketAddrV4], racks: u16) -> Vec<Location> {
    let mut machines = BTreeMap::new();
    let locate = |(number, &addr): (u16, &SocketAddrV4)| {
        let next = machines.len() as u16;
        let machine = *machines.entry(*addr.ip()).or_insert(next);
        Location { server: ServerId(number), rack: machine % racks, addr }
    };
    (0..u16::MAX).zip(addresses).map(locate).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_of_one_machine_share_a_rack() {
        let addresses = ["10.0.0.9:1", "10.0.0.9:3", "10.0.0.2:1", "10.0.0.3:1", "10.0.0.2:3"];
        let addresses = addresses.map(|it| it.parse().unwrap());
        let racks = |count| locate(&addresses, count).iter().map(|at| at.rack).collect::<Vec<_>>();
        assert_eq!((racks(u16::MAX), racks(2)), (vec![0, 0, 1, 2, 1], vec![0, 0, 1, 0, 1]));
    }
}
