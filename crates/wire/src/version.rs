//! Releases, and the versions of a cluster that each can work in.
//!
//! The log holds one *active* version. An admin raises it once every server's build supports the next.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ServerId;

/// Stands for the wire, the log's commands and rule, and the stored formats, all together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u16);

impl Version {
    /// That of every log which has activated no other.
    pub const FIRST: Version = Version(1);
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A release's number: major, minor and patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Release([u16; 3]);

impl Release {
    pub fn own() -> Release {
        let parts = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Release(parts.map(|it| it.parse().expect("Cargo has checked it")))
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
    }
}

/// A program, and the versions that it supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Build {
    pub release: Release,
    pub oldest: Version,
    pub newest: Version,
}

impl Build {
    pub fn own() -> Build {
        Build { release: Release::own(), oldest: Version::FIRST, newest: Version::FIRST }
    }

    pub fn supports(self, version: Version) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    pub fn check(self, active: Version) -> Result<(), UnsupportedVersion> {
        self.supports(active).then_some(()).ok_or(UnsupportedVersion { build: self, active })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster runs version {active}, and release {} supports {} to {}; install a release that \
     supports version {active}",
    build.release, build.oldest, build.newest
)]
pub struct UnsupportedVersion {
    pub build: Build,
    pub active: Version,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionStatus {
    pub active: Version,
    /// The servers that have a seat or are not fenced, each with the build of its last registration.
    /// One that has yet to register has none.
    pub servers: Vec<(ServerId, Option<Build>)>,
}

impl VersionStatus {
    /// The servers that keep this version from being activated.
    pub fn lacking(&self, version: Version) -> impl Iterator<Item = ServerId> {
        let lacks = move |build: Option<Build>| !build.is_some_and(|it| it.supports(version));
        self.servers.iter().filter(move |it| lacks(it.1)).map(|it| it.0)
    }

    /// The newest version that any of the servers supports, or else the active one.
    pub fn newest(&self) -> Version {
        self.servers.iter().filter_map(|it| Some(it.1?.newest)).fold(self.active, Version::max)
    }
}
