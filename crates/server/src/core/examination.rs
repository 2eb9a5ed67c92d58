//! Answering the datagrams with which `status` and `doctor` test the network.

use bytes::Bytes;
use chunkcast_wire::{BounceTo, Control, NetOut, Source, Subgroup, Time};

use super::ServerCore;

impl ServerCore {
    pub(super) fn on_examine(&self, now: Time, from: Source, token: u64, net: &mut NetOut) {
        // A probe that another server has passed on may be of a key whose limits are not known here.
        let mut vitals = self.vitals_for(now, self.rights.grant_of(from.key));
        if from.key.is_limited() && self.rights.grant_of(from.key).is_none() {
            vitals.recent.readers = Default::default();
        }
        net.control(from.addr, from.key, Control::Examined { token, vitals });
    }

    pub(super) fn on_bounce(
        &self,
        from: Source,
        token: u64,
        to: Option<BounceTo>,
        padding: Bytes,
        net: &mut NetOut,
    ) {
        let map = self.attachment.directory();
        let to = match to {
            None => from.addr,
            Some(BounceTo::Group(group)) if map.groups.contains_key(&group) => {
                map.group_addr(group, Subgroup::All)
            }
            Some(BounceTo::Server(server)) if let Some(at) = map.location(server) => at.addr,
            Some(_) => return,
        };
        let (by, asker) = (self.config.location.server, from.addr);
        net.control(to, from.key, Control::Bounced { token, by, asker, padding });
    }
}
