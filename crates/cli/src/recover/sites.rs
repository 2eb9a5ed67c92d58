//! Putting together the servers' copies of the lost log's sites.

use std::collections::{BTreeMap, HashMap};

use chunkcast_wire::{MAX_DISKS, ServerId, ServerSites};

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
