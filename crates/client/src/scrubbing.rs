//! Having a voter verify its folder.

use chunkcast_wire::{Location, Request};

use crate::core::Call;
use crate::{Client, Error};

impl Client {
    /// Has the voter of the server at this location read all that its next start needs. If any of that
    /// is damaged, its seat is replaced. Needs an admin's key.
    pub async fn scrub_voter(&self, at: Location) -> Result<(), Error> {
        self.reply_to(Call::AskServerAt(at.server, at.voter_addr(), Request::Scrub)).await.map(drop)
    }
}
