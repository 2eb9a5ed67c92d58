//! Reading the best catalogue, when any one server may be a liar.
//!
//! The best is the longest of the latest epoch. The shorter ones of that epoch are its beginnings, so two
//! of them serve as witnesses: they show what it has left out or changed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{
    Build, CatalogueEntry, CataloguePosition, DiskCatalogue, DiskNumber, Fact, Location,
    RecoveryReply, RecoveryRequest, Reply, Retirable, Retirement, SavedCatalogue, ServerId, Trust,
};

use super::Failure;
use super::asking::Asking;
use super::census::Census;

const SERVERS_READ: usize = 3;

pub struct Best {
    pub catalogue: SavedCatalogue,
    /// The numbers of the entries that one server has and the witnesses lack.
    unwitnessed: BTreeSet<u64>,
}

impl Best {
    /// `None` if no disk has a catalogue.
    pub async fn read(
        asking: &Asking,
        census: &Census,
        disks: &BTreeMap<ServerId, Vec<DiskCatalogue>>,
    ) -> Result<Option<Best>, Failure> {
        let all = disks.iter().flat_map(|(&id, disks)| disks.iter().map(move |it| (id, it)));
        let saved = all.filter_map(|(id, it)| Some((it.position?, id, it)));
        let mut saved =
            Vec::from_iter(saved.filter(|it| census.founding.continues(Some(it.0.epoch))));
        saved.sort_by_key(|(position, ..)| Reverse(*position));
        if planted(Flaw::ShortestCatalogueWins) {
            saved.drain(..saved.len().saturating_sub(1));
        }
        let Some(&(best, best_server, _)) = saved.first() else { return Ok(None) };
        saved.retain(|(position, ..)| position.epoch == best.epoch);

        let (mut copies, mut read) = (Vec::new(), BTreeSet::new());
        for &(position, id, disk) in &saved {
            // A shorter one must not stand in for the best, which may have the last word of a firm entry.
            if copies.len() == SERVERS_READ || (copies.is_empty() && position < best) {
                break;
            } else if !read.contains(&id)
                && let Some(copy) =
                    read_disk(asking, census.servers[&id].location, disk.disk.number, position)
                        .await
            {
                read.insert(id);
                copies.push(copy);
            }
        }
        if copies.is_empty() {
            return Err(Failure::Unavailable(format!(
                "{best_server} has the newest catalogue, and it cannot be read; repeat this, or stop \
                 that server"
            )));
        }
        // A lower firm length only asks for more votes, so the word of two servers is taken.
        let mut firm = BTreeMap::new();
        for (_, id, disk) in &saved {
            firm.insert(id, disk.firm.max(firm.get(id).copied().unwrap_or(0)));
        }
        let mut firm = Vec::from_iter(firm.into_values());
        firm.sort_by_key(|&it| Reverse(it));
        let mut catalogue = SavedCatalogue::new(best.epoch, firm[1.min(firm.len() - 1)]);
        let (entries, unwitnessed) = compare(&copies);
        catalogue.entries = entries;
        Ok(Some(Best { catalogue, unwitnessed }))
    }

    /// Returns what a successor inherits, and the orders that are left out.
    ///
    /// An order needs a valid signature or a second server. One that has only the latter, as after new
    /// keys, holds but deletes no copy.
    pub fn vouched_for(mut self, trust: &Trust) -> (SavedCatalogue, Vec<Retirable>) {
        let mut left_out = Vec::new();
        self.catalogue.entries.retain(|number, entry| {
            let is_witnessed = !self.unwitnessed.contains(number);
            let (is_signed, certificate) = match &entry.fact {
                Fact::Order { order, .. } => (trust.verifier().verify(order), &order.certificate),
                Fact::Decision(it) => (trust.verifier().verify_decision(it), &it.certificate),
                // One server's word for a version that this release lacks would stop every voter.
                Fact::Activated(it) => return is_witnessed || Build::own().supports(*it),
                _ => return true,
            };
            if !is_witnessed && (!is_signed || trust.dismisses(certificate)) {
                left_out.extend(entry.fact.order().map(|it| it.target.clone()));
                return false;
            } else if let (Fact::Order { order, .. }, false) = (&mut entry.fact, is_signed) {
                *order = Retirement::unsigned(order.target.clone());
            }
            true
        });
        (self.catalogue, left_out)
    }
}

type Entries = BTreeMap<u64, CatalogueEntry>;

/// Under each number, what most copies have, or else what the first has. Also returns the numbers for
/// which that is the word of one copy among several.
fn compare(copies: &[Entries]) -> (Entries, BTreeSet<u64>) {
    let (mut entries, mut unwitnessed) = (Entries::new(), BTreeSet::new());
    for &number in BTreeSet::from_iter(copies.iter().flat_map(Entries::keys)) {
        let said = Vec::from_iter(copies.iter().filter_map(|it| it.get(&number)));
        let agreed = said.iter().find(|&one| said.iter().filter(|&it| it == one).count() > 1);
        unwitnessed.extend((agreed.is_none() && copies.len() > 1).then_some(number));
        entries.insert(number, (*agreed.unwrap_or(&said[0])).clone());
    }
    (entries, unwitnessed)
}

async fn read_disk(
    asking: &Asking,
    at: Location,
    disk: DiskNumber,
    position: CataloguePosition,
) -> Option<Entries> {
    let (mut catalogue, mut offset) = (SavedCatalogue::new(position.epoch, 0), 0);
    loop {
        let request = RecoveryRequest::ReadCatalogue { disk, offset };
        let Ok(Reply::Recovery(RecoveryReply::Catalogue(page))) = asking.insist(at, &request).await
        else {
            return None;
        };
        let next = page.next;
        if !catalogue.add_page(page) {
            return None;
        }
        match next {
            None => return Some(catalogue.entries),
            Some(next) => offset = Some(next).filter(|&it| it > offset)?,
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ClusterId, ClusterMap, Founding, SimulatedAdmin};

    use super::*;

    fn retirement(name: &str, keys: u64) -> CatalogueEntry {
        let order = SimulatedAdmin.retire(ClusterId(keys), Retirable::from_name(name).unwrap());
        CatalogueEntry { recoveries: 0, fact: Fact::Order { order, chunks: None } }
    }

    /// The names that are retired, and whether each order still deletes. The present keys are 1.
    fn inherited(copies: &[&[(u64, &str, u64)]]) -> Vec<(String, bool)> {
        let entries = |copy: &&[(u64, &str, u64)]| {
            copy.iter().map(|&(number, name, keys)| (number, retirement(name, keys))).collect()
        };
        let (entries, unwitnessed) = compare(&Vec::from_iter(copies.iter().map(entries)));
        let mut catalogue = SavedCatalogue::new(Founding::first(1), 0);
        catalogue.entries = entries;
        let seed = ClusterMap::seed("239.1.0.0:1".parse().unwrap(), &[], &[]);
        let trust = Trust::new(SimulatedAdmin.verifier(ClusterId(1)), &seed);
        let (catalogue, _) = Best { catalogue, unwitnessed }.vouched_for(&trust);
        let orders = catalogue.entries.values().filter_map(|it| it.fact.order());
        orders.map(|it| (it.target.name().into(), !it.signature.is_empty())).collect()
    }

    #[test]
    fn one_server_can_neither_make_up_nor_hide_nor_replace_an_order() {
        let honest: &[_] = &[(0, "a/", 1), (1, "b/", 1)];
        let liar: &[_] = &[(1, "forged/", 2), (2, "forged too/", 2)];
        assert_eq!(inherited(&[liar, honest, honest]), [("a/".into(), true), ("b/".into(), true)]);
    }

    #[test]
    fn an_order_needs_a_signature_or_a_witness_and_deletes_only_with_a_signature() {
        let held = inherited(&[&[(0, "old keys/", 2), (1, "lone/", 1)], &[(0, "old keys/", 2)]]);
        assert_eq!(held, [("old keys/".into(), false), ("lone/".into(), true)]);
    }
}
