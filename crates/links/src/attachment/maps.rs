//! Whose map counts.
//!
//! Only a voter's, and a successor's only if an admin has signed for it. The map of any other server
//! is gossip. It says where to look, for voters whose voter certificates it shows and for chunks in a
//! minority, and is forgotten as soon as there is a leader.

use std::collections::BTreeSet;

use chunkcast_wire::{ClusterMap, MapUpdate, NetOut, ServerId, StreamId, Time, Trust};

use super::Attachment;
use super::link::VoterLink;

impl Attachment {
    /// Without this no voter certificate can be checked, so the node hears only the voters of its own map, and
    /// follows no successor.
    pub fn with_trust(self, trust: Trust) -> Self {
        Attachment { trust: Some(trust), ..self }
    }

    pub fn trust(&self) -> Option<&Trust> {
        self.trust.as_ref()
    }

    pub fn trust_mut(&mut self) -> Option<&mut Trust> {
        self.trust.as_mut()
    }

    /// Takes a map from an admin.
    pub fn offer_map(&mut self, now: Time, update: MapUpdate, net: &mut NetOut) {
        self.apply(now, update, None, net);
    }

    /// Takes a map that a server has sent unasked, if that server is one of its voters.
    pub fn on_announced(&mut self, now: Time, from: ServerId, update: MapUpdate, net: &mut NetOut) {
        if self.voters_by(&update).contains(&from) {
            self.apply(now, update, None, net);
        }
    }

    /// Whether this map is of the node's log, or of a successor that an admin has ordered.
    pub fn may_follow(&self, update: &MapUpdate) -> bool {
        let is_ordered =
            |trust: &Trust| trust.is_ordered(update.founding, &update.voter_certificates);
        self.map.is_continued_by(update)
            && (self.map.founding.is_none_or(|own| Some(own) == update.founding)
                || self.trust.as_ref().is_some_and(is_ordered))
    }

    /// Where servers are said to be. With no leader in reach that may be any server's word, so it is
    /// good only for finding bytes that are verified anyway.
    pub fn directory(&self) -> &ClusterMap {
        self.gossip.as_ref().unwrap_or(&self.map)
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// The map, if it or the directory has changed since the last call.
    pub fn take_new_map(&mut self) -> Option<&ClusterMap> {
        std::mem::take(&mut self.map_changed).then_some(&self.map)
    }

    /// Who may be taken for a voter of the update's log, by what the node knows and the update shows.
    pub(super) fn voters_by(&self, update: &MapUpdate) -> BTreeSet<ServerId> {
        match &self.trust {
            Some(trust) => trust.voters(&self.map, update.founding, &update.voter_certificates),
            None => self.map.seats.iter().map(|seat| seat.server).collect(),
        }
    }

    pub(super) fn on_sought(
        &mut self,
        now: Time,
        from: ServerId,
        update: MapUpdate,
        net: &mut NetOut,
    ) {
        if !self.may_follow(&update) {
            return;
        }
        if !self.map.is_behind(&update) {
            return self.on_older_map(now, &update, net);
        }
        let voters = self.voters_by(&update);
        if voters.contains(&from) {
            return self.apply(now, update, None, net);
        }
        let mut gossip = self.map.clone();
        gossip.apply(update);
        for (&server, &member) in &self.map.members {
            gossip.members.insert_if_absent(server, member);
        }
        let seated = gossip.seats.iter().filter(|seat| voters.contains(&seat.server));
        let locations = seated.filter_map(|seat| gossip.location(seat.server));
        self.rumoured.extend(locations.map(|at| (at.server, at.voter_addr())));
        (self.gossip, self.map_changed) = (Some(gossip), true);
        self.follow_seats(now, net);
    }

    /// `from` is the stream of the voter that brought the update, if a voter did.
    pub(super) fn apply(
        &mut self,
        now: Time,
        update: MapUpdate,
        from: Option<StreamId>,
        net: &mut NetOut,
    ) {
        let founding = self.map.founding;
        if !self.may_follow(&update) || !self.map.apply(update) {
            return;
        }
        self.map_changed = true;
        self.gossip
            .take_if(|it| it.founding != self.map.founding || it.version <= self.map.version);
        if self.gossip.is_none() {
            self.rumoured.clear();
        }
        // Voters that have answered so far belong to the log that was just replaced.
        if founding.is_some() && self.map.founding != founding {
            let source = from.and_then(|stream| self.index_of(stream));
            for index in (0..self.links.len()).filter(|&index| Some(index) != source) {
                self.disconnect(now, index, net);
            }
        }
        self.follow_seats(now, net);
    }

    /// Makes `links` match the voters of the map, in this node's order of preference.
    pub(super) fn follow_seats(&mut self, now: Time, net: &mut NetOut) {
        let mut voters: Vec<ServerId> = self.map.seats.iter().map(|seat| seat.server).collect();
        let is_new = |voter: &&ServerId| self.map.seats.iter().all(|seat| seat.server != **voter);
        voters.extend(self.rumoured.keys().filter(is_new));
        let count = voters.len();
        if count > 1 {
            let own = voters.iter().position(|&voter| Some(voter) == self.own_server);
            voters.rotate_left(own.unwrap_or(self.spread % count));
            // Nodes with the same first choice differ in their second.
            voters[1..].rotate_left(self.spread / count % (count - 1));
        }
        for index in 0..self.links.len() {
            if !voters.contains(&self.links[index].voter) {
                self.disconnect(now, index, net);
            }
        }
        let mut old = std::mem::take(&mut self.links);
        for voter in voters {
            let link = match old.iter().position(|link| link.voter == voter) {
                Some(place) => old.swap_remove(place),
                None => VoterLink::new(voter, now + self.standby_dial_pause(0)),
            };
            self.links.push(link);
        }
    }
}
