//! Whom this voter hears as a voter, and the warrants that it signs for others.

use std::collections::BTreeSet;
use std::sync::Arc;

use chunkcast_wire::{ClusterMap, Founding, ServerId, Trust, Warrant, WarrantSigner};

pub(crate) struct Warrants {
    trust: Trust,
    signer: Arc<dyn WarrantSigner>,
    /// Voters that are newer than this one's map, and have shown their warrants.
    shown: BTreeSet<ServerId>,
    /// The voters that any node can be shown to be.
    provable: BTreeSet<ServerId>,
    /// The warrants from which those were found.
    checked: Option<Vec<Warrant>>,
}

impl Warrants {
    pub fn new(trust: Trust, signer: Arc<dyn WarrantSigner>) -> Warrants {
        Warrants { trust, signer, shown: BTreeSet::new(), provable: BTreeSet::new(), checked: None }
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    pub fn is_voter(&self, map: &ClusterMap, server: ServerId) -> bool {
        self.shown.contains(&server) || self.trust.knows_as_voter(map, server)
    }

    pub fn on_shown(&mut self, map: &ClusterMap, founding: Founding, warrants: &[Warrant]) {
        self.shown.extend(self.trust.voters(map, Some(founding), warrants));
    }

    /// This voter's warrant for `server`, unless the log has it, or has another that will do.
    pub fn owed(&mut self, map: &ClusterMap, server: ServerId) -> Option<Warrant> {
        let founding = map.founding?;
        if self.checked.as_ref() != Some(&map.warrants) {
            self.provable = self.trust.provable_voters(map);
            self.checked = Some(map.warrants.clone());
        }
        let warrant =
            (!self.provable.contains(&server)).then(|| self.signer.warrant(founding, server));
        warrant.filter(|warrant| !map.warrants.contains(warrant))
    }
}
