//! Telling a disk that is not mounted from one that was replaced, by what the servers recall.

use std::collections::{BTreeMap, HashMap};

use chunkcast_wire::{DescribedDisk, DiskNumber, Founding, MAX_DISKS, ServerId, ServerSites};

use super::census::Census;

impl Census {
    /// Whether this disk, of a server that has answered, seems to be the folder beneath its mount.
    pub fn is_unmounted(&self, server: ServerId, disk: DiskNumber) -> bool {
        let described = self.servers[&server].disks.iter().find(|it| it.number == disk);
        let recalled = self.sites.iter().find(|it| it.server == server);
        recalled.zip(described.and_then(|it| it.site)).is_some_and(|(all, site)| all.dispute(&site))
    }

    pub fn lacks_a_mount(&self, server: ServerId) -> bool {
        self.servers[&server].disks.iter().any(|it| self.is_unmounted(server, it.number))
    }

    /// The disks of `server` that seem to lack a mount which `witness` recalls.
    pub fn disputed_disks(&self, witness: ServerId, server: ServerId) -> Vec<DiskNumber> {
        let Some((witness, owner)) = self.servers.get(&witness).zip(self.servers.get(&server))
        else {
            return Vec::new();
        };
        let recalled = witness.known_sites.iter().find(|it| it.server == server);
        let is_disputed = |disk: &&DescribedDisk| {
            recalled.zip(disk.site).is_some_and(|(recalled, site)| recalled.dispute(&site))
        };
        owner.disks.iter().filter(is_disputed).map(|disk| disk.number).collect()
    }

    /// Whether `server` did not answer, and `witness` still had its sites from before `founding`.
    pub fn recalls_silent(&self, witness: ServerId, server: ServerId, founding: Founding) -> bool {
        let mut recalled = self.servers.get(&witness).into_iter().flat_map(|it| &it.known_sites);
        !self.servers.contains_key(&server)
            && recalled.any(|it| it.server == server && it.session <= founding.counter_base())
    }
}

/// For each server, the newest sites that two copies agree on, so that one stolen key cannot make all
/// others wait for mounts. If there are none, one copy is believed: to wait in vain loses nothing.
pub fn merge<'a>(copies: impl Iterator<Item = &'a [ServerSites]>) -> Vec<ServerSites> {
    let mut accounts = BTreeMap::<ServerId, Vec<&ServerSites>>::new();
    for copy in copies {
        let sound = copy.iter().filter(|it| it.by_disk.len() <= MAX_DISKS);
        for (server, sites) in BTreeMap::from_iter(sound.map(|it| (it.server, it))) {
            accounts.entry(server).or_default().push(sites);
        }
    }
    let believed = |accounts: Vec<&ServerSites>| {
        let mut witnesses = HashMap::<_, usize>::new();
        accounts.iter().for_each(|&it| *witnesses.entry(&it.by_disk).or_default() += 1);
        accounts.into_iter().max_by_key(|it| (witnesses[&it.by_disk] > 1, it.session)).cloned()
    };
    accounts.into_values().filter_map(believed).collect()
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::Site;

    use super::*;

    #[test]
    fn the_newest_sites_count_unless_one_copy_alone_contradicts_two() {
        let at = |session, mount_depth| {
            let by_disk = vec![Some(Site { mount_depth, ..Site::default() })];
            ServerSites { server: ServerId(1), session, by_disk }
        };
        let merged = |copies: &[&[ServerSites]]| merge(copies.iter().copied());
        let (old, new, lie) = (&[at(1, 1)], &[at(2, 2)], &[at(9, 9), at(9, 9)]);
        assert_eq!(merged(&[&[], new]), new);
        assert_eq!(merged(&[new, old]), new);
        assert_eq!(merged(&[new, new, old, old, old]), new);
        assert_eq!(merged(&[new, new, lie]), new);
    }
}
