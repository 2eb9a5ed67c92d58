//! The version of each datagram that a node sends.
//!
//! One multicast reaches six servers, so nothing can be agreed with each. A client writes the active version,
//! or its newest if it lacks that, and a server answers each client in the version that it last heard from it.

use std::collections::BTreeMap;

use crate::plant::{Flaw, planted};
use crate::{Build, Source, Version};

/// Beyond this, all are forgotten. A client that gets no answer repeats itself.
const MAX_ASKERS: usize = 16_384;

pub struct DatagramVersions {
    build: Build,
    active: Version,
    /// `None` in a client, and in a build that has only one version.
    askers: Option<BTreeMap<Source, Version>>,
}

impl DatagramVersions {
    pub fn new(build: Build, is_server: bool) -> DatagramVersions {
        let askers = (is_server && build.oldest < build.newest).then(BTreeMap::new);
        DatagramVersions { build, active: Version::FIRST, askers }
    }

    /// Takes [`NetOut::version`](crate::NetOut::version).
    pub fn set_active(&mut self, active: Version) {
        self.active = active;
    }

    /// An authenticated control datagram has come.
    pub fn on_heard(&mut self, from: Source, version: Version) {
        if let Some(askers) = &mut self.askers {
            if askers.len() >= MAX_ASKERS {
                askers.clear();
            }
            askers.insert(from, version);
        }
    }

    pub fn toward(&self, to: Source) -> Version {
        let askers = self.askers.as_ref().filter(|_| !planted(Flaw::OldClientsGetNewAnswers));
        askers.and_then(|it| it.get(&to).copied()).unwrap_or(self.build.writes(self.active))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KeyId;

    #[test]
    fn only_a_server_answers_in_the_version_that_it_heard() {
        let (old, new) = (Version(1), Version(2));
        let build = Build { oldest: old, newest: new, ..Build::own() };
        let source = |key| Source { addr: "10.0.0.1:1".parse().unwrap(), key: KeyId(key) };
        for (is_server, answer) in [(true, old), (false, new)] {
            let mut versions = DatagramVersions::new(build, is_server);
            versions.on_heard(source(1), old);
            assert_eq!([1, 2].map(|key| versions.toward(source(key))), [old, old]);
            versions.set_active(new);
            assert_eq!([1, 2].map(|key| versions.toward(source(key))), [answer, new]);
            versions.set_active(Version(3));
            assert_eq!(versions.toward(source(2)), new);
        }
    }
}
