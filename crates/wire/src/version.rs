//! Releases, and the versions of a cluster that each can work in.
//!
//! The log holds one *active* version. An admin raises it once every server's build supports the next.
//! A node writes only that, and reads all that it supports. `docs/internals/versions.md` says how to add one.

mod datagrams;
mod encodings;

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::datagrams::DatagramVersions;
pub use self::encodings::Versioned;
use crate::ServerId;
use crate::plant::{Flaw, planted};

/// A release supports the newest version of the release before it, and no older one.
const OLDEST: Version = Version(1);
const NEWEST: Version = Version(2);
const RELEASE: Release = Release([
    number(env!("CARGO_PKG_VERSION_MAJOR")),
    number(env!("CARGO_PKG_VERSION_MINOR")),
    number(env!("CARGO_PKG_VERSION_PATCH")),
]);

const fn number(digits: &str) -> u16 {
    let Ok(number) = u16::from_str_radix(digits, 10) else { panic!("Cargo has checked it") };
    number
}

/// Stands for the wire, the log's commands and rule, and the stored formats, all together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u16);

impl Version {
    /// That of every log which has activated no other.
    pub const FIRST: Version = Version(1);
    /// That of release 0.4.0.
    pub const SECOND: Version = Version(2);
}

impl Default for Version {
    fn default() -> Version {
        Version::FIRST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A release's number: major, minor and patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Release(pub [u16; 3]);

impl Release {
    pub fn own() -> Release {
        RELEASE
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
    }
}

/// A peer's release, which shares no version with this one. Those before 0.3.0 do not name themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OtherRelease(pub Option<Release>);

impl fmt::Display for OtherRelease {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(release) => write!(f, "release {release}")?,
            None => f.write_str("release 0.2.0 or earlier")?,
        }
        write!(f, ", which cannot work with this program's {RELEASE}")
    }
}

/// A program, and the versions that it supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Build {
    pub release: Release,
    pub oldest: Version,
    pub newest: Version,
}

thread_local! {
    static POSE: Cell<Option<Build>> = const { Cell::new(None) };
}

/// While it lives, [`Build::own`] is another build on this thread.
#[cfg(feature = "sim")]
#[must_use]
pub struct Pose(Option<Build>);

#[cfg(feature = "sim")]
impl Drop for Pose {
    fn drop(&mut self) {
        POSE.set(self.0);
    }
}

impl Build {
    const COMPILED: Build = Build { release: RELEASE, oldest: OLDEST, newest: NEWEST };

    #[inline]
    pub fn own() -> Build {
        cfg!(feature = "sim").then(|| POSE.get()).flatten().unwrap_or(Build::COMPILED)
    }

    /// Lets one thread run nodes of several releases.
    #[cfg(feature = "sim")]
    pub fn pose(self) -> Pose {
        Pose(POSE.replace(Some(self)))
    }

    /// What it writes, given the newest version that it knows to be active.
    pub fn writes(self, active: Version) -> Version {
        match planted(Flaw::NewBuildWritesNewVersion) {
            true => self.newest,
            false => active.clamp(self.oldest, self.newest),
        }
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
    /// The servers with the builds of their last registrations, but for those with no seat that are fenced, or
    /// drained and silent. One that has yet to register has none.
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
