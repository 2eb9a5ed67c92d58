//! `server.toml`: what is particular to one server.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use chunkcast_net::ClusterFile;
use chunkcast_store::StoreConfig;
use chunkcast_wire::{Addr, Location, MAX_CHUNK_BYTES, MAX_DISKS, RetirementVerifier, ServerId};
use serde::{Deserialize, Serialize};

use super::{ServerError, VOTER_FOLDER};
use crate::ServerConfig;

/// Any user may write there, with or without a session, and systemd's sandbox leaves it open.
const USUAL_NOTE_FOLDER: &str = "/dev/shm";

/// Writes get three quarters of the memory, and the largest chunk must fit in that.
const MIN_MEMORY_MIB: usize = (MAX_CHUNK_BYTES >> 20) * 3 / 2;
const MIN_DISK_GB: f64 = 0.001;

/// Paths in the file may be relative to its own folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerFile {
    /// The cluster file.
    pub cluster: PathBuf,
    /// The number in the server's name.
    pub id: ServerId,
    /// The data folder, for chunks and, while the server votes, for the log.
    pub data: PathBuf,
    /// A folder on a disk of the voter's own, to be used for the log instead of `data`. Chunks then
    /// neither take the log's space nor hold up its syncs. Allow 60 bytes a chunk, twice over, and 1 GB.
    /// To set it on a server that votes, stop the server and move `data/voter` there.
    pub voter_data: Option<PathBuf>,
    /// A folder on each further disk, up to 63. Losing a disk loses only the copies on it. Chunks go to
    /// flash while it has room, and then to hard disks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub more_data: Vec<PathBuf>,
    /// Whether all the data folders are on hard disks, or none. By default the server times each disk at its start,
    /// which can mislead it about a virtual disk that is busy, or a drive behind a cache.
    pub hard_disks: Option<bool>,
    /// Whether a new store may lie on the root file system. Otherwise the server takes a data folder
    /// there for the mount point of a disk that is not mounted yet. A temporary folder, or a server on
    /// loopback, does not need it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub system_disk: bool,
    /// The space that chunks may take, in units of 10^9 bytes, shared equally by the data folders.
    /// By default, or with 0, only their file systems limit it. The server keeps that space, and overwrites it
    /// in place. What one folder already holds above its share comes out of the others'.
    pub disk_gb: Option<f64>,
    /// The address of a server that the cluster file does not list, which joins by starting. It also uses the
    /// next port while it votes.
    pub listen: Option<Addr>,
    /// The rack of such a server.
    pub rack: Option<u16>,
    /// The server's key. By default, its own in the cluster's key folder.
    pub key: Option<PathBuf>,
    /// Memory for chunks on their way in and out. The default is the least of 32 a core, 0.1 s of the link
    /// and a sixteenth of the memory, from 256 to 2,048. Hard disks raise it to 512 each, within 1 s of the
    /// link and an eighth of the memory. It is taken as needed, and given back after 10 idle seconds.
    pub memory_mib: Option<usize>,
    /// The speed of the server's port. Without it, the server finds out by watching for queues.
    pub link_mbit: Option<u64>,
    /// The most that the server rebuilds, and verifies when that is urgent. By default it takes what is spare,
    /// and for rebuilding at most a fifth of its card. Both give way to writers.
    pub heal_mb_s: Option<u64>,
    /// How fast the server verifies its copies as a routine. By default all of them in a week, and 8 at least.
    /// It takes a quarter while ingest is near its limit.
    pub scrub_mb_s: Option<u64>,
    /// Where to answer `/metrics`, `/live` and `/ready`, in plain HTTP. Nowhere by default.
    pub metrics: Option<SocketAddr>,
    /// The device by which a hypervisor says that the machine was loaded from a snapshot.
    /// `/dev/vmclock0` by default.
    pub vmclock: Option<PathBuf>,
    /// An operator's word that the voter folder is not an old copy, for when too few voters are left
    /// to confirm it. It is never read from the file, so that it lasts for one start only.
    #[serde(skip)]
    pub trust_disk: bool,
    /// Where a test rig has the voter keep its note, so as to erase it in a staged power cut.
    #[serde(skip)]
    pub note_folder: Option<PathBuf>,
}

impl ServerFile {
    pub fn new(cluster: PathBuf, id: ServerId, data: PathBuf) -> ServerFile {
        ServerFile {
            cluster,
            id,
            data,
            voter_data: None,
            more_data: Vec::new(),
            hard_disks: None,
            system_disk: false,
            disk_gb: None,
            listen: None,
            rack: None,
            key: None,
            memory_mib: None,
            link_mbit: None,
            heal_mb_s: None,
            scrub_mb_s: None,
            metrics: None,
            vmclock: None,
            trust_disk: false,
            note_folder: None,
        }
    }

    pub fn load(path: impl AsRef<Path>) -> Result<ServerFile, ServerError> {
        let path = path.as_ref();
        let wrong = |problem| ServerError::File { path: path.into(), problem };
        let text = fs::read_to_string(path).map_err(|it| wrong(format!("{it}; check the path")))?;
        let mut file = ServerFile::parse(&text).map_err(wrong)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        let paths = [&mut file.cluster, &mut file.data].into_iter().chain(&mut file.more_data);
        for path in paths.chain(&mut file.voter_data).chain(&mut file.key).chain(&mut file.vmclock)
        {
            *path = folder.join(&*path);
        }
        Ok(file)
    }

    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ServerError> {
        let failed = |problem| ServerError::File { path: path.as_ref().into(), problem };
        let text = toml::to_string(self).map_err(|error| failed(error.to_string()))?;
        chunkcast_sys::replace_file(path.as_ref(), text.as_bytes())
            .map_err(|error| failed(error.to_string()))
    }

    fn parse(text: &str) -> Result<ServerFile, String> {
        let file: ServerFile = toml::from_str(text).map_err(|error| error.to_string())?;
        if file.memory_mib.is_some_and(|mib| !(MIN_MEMORY_MIB..=1 << 20).contains(&mib)) {
            return Err(format!("set memory_mib to at least {MIN_MEMORY_MIB}, and under a TiB"));
        }
        if file.more_data.len() >= MAX_DISKS {
            return Err(format!("a server has {MAX_DISKS} disks at most; shorten more_data"));
        }
        if file.disk_gb.is_some_and(|gb| gb != 0.0 && !(MIN_DISK_GB..=1e9).contains(&gb)) {
            return Err(format!("set disk_gb to at least {MIN_DISK_GB}, or to 0 for no limit"));
        }
        let rates = [file.link_mbit, file.heal_mb_s, file.scrub_mb_s];
        if rates.into_iter().flatten().any(|rate| !(1..=10_000_000).contains(&rate)) {
            return Err("link_mbit, heal_mb_s and scrub_mb_s run from 1 to 10000000".into());
        }
        Ok(file)
    }

    pub(super) fn location(&self, cluster: &ClusterFile) -> Result<Location, ServerError> {
        let listed = cluster.location(self.id);
        let addr =
            self.listen.map(Ok).or_else(|| listed.map(|at| cluster.address_of(at))).transpose()?;
        let rack = self.rack.or(listed.map(|at| at.rack));
        let (addr, rack) = addr.zip(rack).ok_or(ServerError::Unlisted(self.id))?;
        if addr.ip().is_unspecified()
            || addr.ip().is_multicast()
            || matches!(addr.port(), 0 | 65535)
        {
            return Err(ServerError::Unreachable(addr));
        }
        Ok(Location { server: self.id, rack, addr })
    }

    /// Disk 0 first.
    pub(super) fn data_folders(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.data].into_iter().chain(&self.more_data)
    }

    /// A server that only its own machine can reach is a trial, and has no disks to wait for.
    pub(super) fn may_use_system_disk(&self, cluster: &ClusterFile) -> bool {
        self.system_disk || self.location(cluster).is_ok_and(|at| at.addr.ip().is_loopback())
    }

    /// Where the server keeps the log while it votes.
    pub fn voter_folder(&self) -> PathBuf {
        self.voter_data.as_ref().unwrap_or(&self.data).join(VOTER_FOLDER)
    }

    pub(super) fn note_folder(&self) -> PathBuf {
        self.note_folder.clone().unwrap_or(USUAL_NOTE_FOLDER.into())
    }

    pub(super) fn store_config(&self, cluster: &ClusterFile) -> StoreConfig {
        let disks = 1 + self.more_data.len() as u64;
        let capacity_bytes =
            self.disk_gb.filter(|gb| *gb > 0.0).map(|gb| (gb * 1e9) as u64 / disks);
        let usual = StoreConfig::new(cluster.id, self.id);
        StoreConfig { capacity_bytes, is_hard: self.hard_disks, ..usual }
    }

    pub(super) fn config(
        &self,
        location: Location,
        verifier: RetirementVerifier,
        socket_bytes: usize,
        hard_disks: usize,
    ) -> ServerConfig {
        let usual = ServerConfig::new(location, verifier, rand::random());
        let million = |count: u64| count * 1_000_000;
        let link_bits = self.link_mbit.map(million);
        let card = link_bits.or_else(|| chunkcast_sys::link_bits((*location.addr.ip()).into()));
        let equipment = chunkcast_sys::equipment(card);
        let memory_bytes = ServerConfig::memory_for(equipment)
            .max(ServerConfig::memory_for_hard_disks(equipment, hard_disks));
        ServerConfig {
            equipment,
            socket_bytes,
            memory_bytes: self.memory_mib.map_or(memory_bytes, |mib| mib << 20),
            link_bits,
            heal_bytes_per_s: self.heal_mb_s.map_or(ServerConfig::heal_rate_for(card), million),
            max_heal_bytes_per_s: self.heal_mb_s.map_or(u64::MAX, million),
            scrub_bytes_per_s: self.scrub_mb_s.map(million),
            ..usual
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_server_file() {
        bolero::check!().with_type::<String>().for_each(|more| {
            let _ = ServerFile::parse(&format!("cluster='c'\nid=1\ndata='d'\n{more}"));
        });
    }

    #[test]
    fn wrong_settings_are_refused_by_name() {
        let parse = |more| ServerFile::parse(&format!("cluster='c'\nid=1\ndata='d'\n{more}"));
        assert_eq!(parse(""), Ok(ServerFile::new("c".into(), ServerId(1), "d".into())));
        assert!(parse("memory_mib=1").unwrap_err().contains("memory_mib"));
        assert!(parse("disk_gb=-1").unwrap_err().contains("disk_gb"));
        assert_eq!(parse("disk_gb=2").unwrap().disk_gb, Some(2.0));
        assert!(parse("heal_mb_s=0").unwrap_err().contains("heal_mb_s"));
        assert!(parse("trust_disk=true").unwrap_err().contains("unknown field"));
    }
}
