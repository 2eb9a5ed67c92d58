//! The options by which every client command finds its cluster.

use std::ffi::OsString;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::Result;
use chunkcast_client::{Client, ClusterFile, Error, Options, Transport};
use chunkcast_net::Fabric;
use chunkcast_wire::relay::Place;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

use crate::bad_input;

/// They hash the parts of files. The client has a thread of its own for the network.
const WORKER_THREADS: usize = 4;

/// Puts the calling thread at a place in the network of a cluster, if `dev up` made that cluster.
pub type EnterLocal = fn(&ClusterFile, Place) -> Result<()>;

pub const HEADING: &str = "Common options";

#[derive(clap::Args)]
#[command(next_help_heading = HEADING)]
pub struct Connection {
    /// The cluster file, for commands that act as a client
    #[arg(long, global = true, env = "CHUNKCAST_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// A client's key [default: the admin's, writer's or reader's in the cluster's key folder]
    #[arg(long, global = true, env = "CHUNKCAST_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Where a client sits in a local cluster's network: writer:N or reader:N
    #[arg(long, global = true, env = "CHUNKCAST_HOST", value_name = "PLACE")]
    host: Option<String>,
    #[arg(skip)]
    enter_local: Option<EnterLocal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum TransportKind {
    /// One multicast to six servers, narrowed to three under congestion
    Multicast,
    /// The same, but it starts with three, to save the servers' processors
    Narrow,
    /// Never narrowed
    Wide,
    /// One unicast copy, which each keeper passes on to the next
    Forward,
    /// Three unicast copies
    Fanout,
}

impl From<TransportKind> for Transport {
    fn from(kind: TransportKind) -> Transport {
        match kind {
            TransportKind::Multicast => Transport::Multicast,
            TransportKind::Narrow => Transport::Narrow,
            TransportKind::Wide => Transport::Wide,
            TransportKind::Forward => Transport::Forward,
            TransportKind::Fanout => Transport::Fanout,
        }
    }
}

#[derive(clap::Args)]
pub struct Patience {
    /// How long to keep trying
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    pub timeout: Duration,
}

pub fn seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|seconds| (0.001..=1e7).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or_else(|| "give seconds, like 2 or 0.5".into())
}

impl Connection {
    pub fn with_local_clusters(self, enter: EnterLocal) -> Connection {
        Connection { enter_local: Some(enter), ..self }
    }

    pub fn file(&self) -> Result<ClusterFile> {
        let path = self.cluster.as_ref().ok_or_else(|| {
            let local =
                self.enter_local.map(|_| ". `chunkcast dev up DIR` makes one on this machine");
            bad_input(format_args!(
                "which cluster? Pass --cluster FILE or set CHUNKCAST_CLUSTER{}",
                local.unwrap_or_default()
            ))
        })?;
        Ok(ClusterFile::load(path)?)
    }

    pub fn options(&self, file: &ClusterFile, transport: Option<TransportKind>) -> Result<Options> {
        let transport = match (transport.map(Transport::from), &file.fabric) {
            (Some(transport), Fabric::Unicast {}) if transport.uses_multicast() => {
                return Err(bad_input(
                    "this cluster has no multicast; use --transport forward or --transport fanout",
                ));
            }
            (transport, _) => transport.unwrap_or_default(),
        };
        Ok(Options { key: self.key.clone(), transport, ..Options::default() })
    }

    pub fn connect(&self, timeout: Duration) -> Result<Client> {
        let file = self.file()?;
        let client = self.connect_with(&file, Options { timeout, ..self.options(&file, None)? })?;
        let unknown = Vec::from_iter(file.unknown_hosts());
        match unknown.first() {
            Some(why) if unknown.len() == file.servers.len() => {
                Err(anyhow::Error::new(Error::Unavailable).context(why.to_string()))
            }
            _ => Ok(client),
        }
    }

    pub fn connect_with(&self, file: &ClusterFile, options: Options) -> Result<Client> {
        Ok(Client::connect(file, Options { place: self.enter(file)?, ..options })?)
    }

    pub fn key(&self, file: &ClusterFile) -> PathBuf {
        self.key.clone().unwrap_or_else(|| chunkcast_client::default_key(file))
    }

    /// The variables that make another program a client like this one.
    pub fn environment(&self) -> Result<Vec<(&'static str, OsString)>> {
        Ok(vec![
            ("CHUNKCAST_KEY", self.key(&self.file()?).into()),
            ("CHUNKCAST_CLUSTER", self.cluster.clone().unwrap_or_default().into()),
            ("CHUNKCAST_HOST", self.host.clone().unwrap_or_default().into()),
        ])
    }

    /// Puts this thread at the place that was asked for, and returns its name.
    pub fn enter(&self, file: &ClusterFile) -> Result<Option<String>> {
        let host = self.host.clone().filter(|host| !host.is_empty());
        let place = host.as_ref().map_or(Ok(Place::Anonymous), |host| host.parse());
        let place = place.map_err(bad_input)?;
        self.enter_local.map_or(Ok(()), |enter| enter(file, place))?;
        Ok(host)
    }
}

/// Waits for a call that runs tasks beside it, as reading or writing a file with parts does.
pub fn run_tasks<T>(call: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let runtime =
            Builder::new_multi_thread().worker_threads(WORKER_THREADS).enable_all().build();
        runtime.expect("the system allows a few more threads")
    });
    RUNTIME.block_on(call)
}

/// Call this before connecting, which on a local cluster may move the thread into another network.
pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).map_err(|error| match error.kind() {
        // A machine may boot before it has its address, and no service is restarted after bad input.
        std::io::ErrorKind::AddrNotAvailable => anyhow::Error::new(Error::Unavailable)
            .context(format!("cannot listen on {address} until this machine has that address")),
        _ => bad_input(format_args!("cannot listen on {address}: {error}; choose another address")),
    })
}
