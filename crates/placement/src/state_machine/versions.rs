//! The cluster's active version, and the builds that its servers run.

use std::collections::BTreeMap;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{
    Admission, Build, Fact, Member, RecoveryStep, Registration, ServerId, Site, Version,
    VersionStatus,
};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::{CatalogueCommand, Command, Records};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Versions {
    active: Version,
    /// The length of the catalogue with this log's last activation.
    activated_in: u64,
    builds: BTreeMap<ServerId, Build>,
}

impl Default for Versions {
    fn default() -> Versions {
        Versions { active: Version::FIRST, activated_in: 0, builds: BTreeMap::new() }
    }
}

impl Versions {
    /// Every server registers anew with a successor.
    pub(super) fn for_successor(self) -> Versions {
        Versions { active: self.active, ..Versions::default() }
    }

    pub(super) fn raise_to(&mut self, version: Version) {
        self.active = self.active.max(version);
    }
}

impl Command {
    /// The version that must be active before the command may enter the log.
    pub fn since(&self) -> Version {
        match self {
            Command::RunNote(_) => Version::SECOND,
            Command::Retire(it) if it.target.if_unused().is_some() => Version::SECOND,
            Command::Catalogue(CatalogueCommand::Relieve(_))
            | Command::Recover(RecoveryStep::GiveUpRivals(_)) => Version::SECOND,
            _ => Version::FIRST,
        }
    }

    /// Whether a voter of this build could go on after the command, in a log that runs the `active` version.
    pub fn suits(&self, build: Build, active: Version) -> bool {
        let is_too_new = |fact: &Fact| matches!(fact, Fact::Activated(it) if *it > build.newest);
        match self {
            Command::Activate(version) | Command::Catalogue(CatalogueCommand::BeginIn(version)) => {
                *version <= build.newest
            }
            Command::Recover(RecoveryStep::Inherit(page)) => {
                !page.entries.iter().any(|(_, entry)| is_too_new(&entry.fact))
            }
            _ => self.since() <= active,
        }
    }
}

impl StateMachine {
    pub fn active_version(&self) -> Version {
        self.versions.active
    }

    /// How many entries must be firm before anybody is told of the active version.
    pub fn entries_needed_for_version(&self) -> u64 {
        self.versions.activated_in.max(self.catalogue.begun().unwrap_or(0))
    }

    /// The active version, once servers and clients may be told of it.
    pub fn firm_version(&self) -> Option<Version> {
        (self.catalogue.firm() >= self.entries_needed_for_version()).then_some(self.versions.active)
    }

    pub fn version_status(&self) -> VersionStatus {
        let map = self.map();
        let counts = |(server, member): &(&ServerId, &Member)| {
            let is_silent = self.silences.contains_key(server) || !self.session(**server).1;
            let is_gone = member.fenced || member.draining && is_silent;
            !is_gone || map.seats.iter().any(|seat| seat.server == **server)
        };
        let servers = map.members.iter().filter(counts);
        let servers = servers.map(|(&it, _)| (it, self.versions.builds.get(&it).copied()));
        VersionStatus { active: self.versions.active, servers: servers.collect() }
    }

    pub(super) fn register_build(
        &mut self,
        registration: Registration,
        sites: &[Option<Site>],
        build: Build,
    ) -> Admission {
        let (server, active) = (registration.location.server, self.versions.active);
        let earlier = self.session(server).0;
        let admission = match sites {
            _ if !build.supports(active) => Admission::Unsupported { active },
            [] => self.register(registration),
            sites => self.register_at(registration, sites),
        };
        // A late duplicate opens no session, and may be from the build before.
        if self.session(server).0 != earlier {
            self.versions.builds.insert(server, build);
        }
        admission
    }

    pub(super) fn command_to_begin(&self) -> CatalogueCommand {
        let newest = Build::own().newest;
        match self.may_begin_in(newest) {
            true => CatalogueCommand::BeginIn(newest),
            false => CatalogueCommand::Begin,
        }
    }

    /// A cluster with no catalogue is new, or comes from a release that shares no version with this one. So it
    /// cannot go back, and needs no `upgrade finish`.
    fn may_begin_in(&self, version: Version) -> bool {
        self.catalogue.is_first()
            && version > self.versions.active
            && self.versions.builds.values().all(|it| it.supports(version))
    }

    /// The first listings are already made by the version's rules.
    pub(super) fn begin_in(&mut self, version: Version, records: &mut impl Records) {
        if !self.may_begin_in(version) {
            return self.begin_catalogue(records);
        }
        self.versions.raise_to(version);
        self.begin_catalogue(records);
        self.versions.activated_in = self.append(Fact::Activated(version), records) + 1;
    }

    pub(super) fn activate(&mut self, version: Version, records: &mut impl Records) {
        if version > self.versions.active
            && self.takes_entries()
            && (self.version_status().lacking(version).next().is_none()
                || planted(Flaw::ActivationAwaitsNobody))
        {
            self.versions.activated_in = self.append(Fact::Activated(version), records) + 1;
            self.versions.raise_to(version);
        }
    }
}
