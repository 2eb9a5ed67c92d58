//! The voter's part in the catalogue: telling servers how it stands, and passing their word to the log.

use chunkcast_placement::{CatalogueCommand, Command};
use chunkcast_wire::{CatalogueSynced, Message, NetOut, ServerId};

use super::VoterCore;

impl VoterCore {
    /// No majority is asked. The catalogue only grows, so a voter that lags is late and never wrong.
    pub(super) fn spread_catalogue_news(&mut self, net: &mut NetOut) {
        let catalogue = self.applier.state_machine.catalogue();
        let standing = (catalogue.length(), catalogue.firm());
        if std::mem::replace(&mut self.told_catalogue, standing) != standing {
            for server in self.connections.attached_servers() {
                self.tell_catalogue_news(server, net);
            }
        }
    }

    /// The server first gets the position, which it saves before it acts.
    fn tell_catalogue_news(&mut self, server: ServerId, net: &mut NetOut) {
        let state_machine = &self.applier.state_machine;
        if let Some(news) = state_machine.catalogue_news(server) {
            self.connections.update_position(server, state_machine);
            if let Some(session) = state_machine.session_that_owes_marks(server) {
                self.connections.tell(server, Message::ReportOwed { session }, net);
            }
            self.connections.tell(server, Message::Catalogue(news), net);
        }
    }

    pub(super) fn on_synced(
        &mut self,
        server: ServerId,
        mut synced: CatalogueSynced,
        net: &mut NetOut,
    ) {
        synced.names.truncate(chunkcast_wire::MAX_DISKS);
        if self.applier.state_machine.needs_synced(server, &synced) {
            self.intake.push(&Command::Catalogue(CatalogueCommand::Synced(server, synced)));
        }
        self.tell_catalogue_news(server, net);
    }

    /// The leader's share of a tick. This bypasses the intake, where the survey's result could grow stale.
    pub(super) fn keep_catalogue(&mut self) {
        let is_whole = self.healing().is_some_and(|it| it.surveyed && it.short == [0; 3])
            && !self.headroom.is_rationed();
        if self.has_begun_epoch()
            && let Some(command) = self.applier.state_machine.catalogue_upkeep(is_whole)
        {
            self.propose_own([Command::Catalogue(command)]);
        }
    }
}
