//! Why a node could not get onto the network.

use std::io;

use chunkcast_wire::{Addr, ClusterId, Role};

#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error("the key is of cluster {key}, but the cluster file of {file}; use that cluster's key")]
    WrongCluster { key: ClusterId, file: ClusterId },
    #[error("a {0:?} key cannot serve; use the server's own key")]
    NotAServer(Role),
    #[error("the cluster file is wrong: {0}")]
    Cluster(String),
    #[error("{0}")]
    Place(String),
    #[error("{0} is in use; stop the process that has it, or give this server another address")]
    InUse(Addr),
    #[error("cannot listen on {addr}: {error}; use an address of this machine")]
    Bind { addr: Addr, error: io::Error },
    #[error("this machine has no route to {addr}: {error}; check its network and the cluster file")]
    NoRoute { addr: Addr, error: io::Error },
    #[error("this machine has no network device {0:?}; correct the fabric's interface")]
    Interface(String),
    #[error("the cluster's fabric has no multicast; use the fanout transport")]
    NoMulticast,
    #[error("a system call for the network failed: {0}")]
    Io(#[from] io::Error),
}

impl NetError {
    pub(crate) fn binding(addr: Addr) -> impl Fn(io::Error) -> NetError {
        move |error| match error.kind() {
            io::ErrorKind::AddrInUse => NetError::InUse(addr),
            _ => NetError::Bind { addr, error },
        }
    }
}
