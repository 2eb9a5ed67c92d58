//! Voters whose release cannot work with this one.

use chunkcast_wire::{OtherRelease, StreamId};

use super::Attachment;

impl Attachment {
    /// See [`chunkcast_wire::Core::on_other_release`].
    pub fn on_other_release(&mut self, stream: StreamId, release: OtherRelease) {
        if let Some(index) = self.index_of(stream) {
            self.links[index].other_release = Some(release);
        }
    }

    /// The release that keeps this node from the log: that of most voters, or of any if none answers.
    pub fn other_release(&self) -> Option<OtherRelease> {
        let mut others = self.links.iter().filter_map(|link| link.other_release);
        let is_the_cause = others.clone().count() > self.links.len() / 2
            || self.answering_streams().next().is_none();
        others.next().filter(|_| is_the_cause && self.route().is_none())
    }
}
