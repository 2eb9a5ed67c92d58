//! See `docs/internals/versions.md`.

use chunkcast_placement::Command;
use chunkcast_wire::CommitTime;
use chunkcast_wire::layout::Layout;

use crate::counts::OwnCounts;
use crate::entries::{batch_entry, dated_entry, verified_entry};
use crate::voter_message::VoterMessage;

#[test]
fn the_voters_formats_are_frozen() {
    Layout::default()
        .of::<VoterMessage>("a voter's message")
        .of::<OwnCounts>("a voter's counts")
        .sample(
            "the first bytes of a message",
            &chunkcast_wire::codec::encode(&VoterMessage::HasRoom.message()),
        )
        .sample("a plain entry", &batch_entry(b"batch"))
        .sample("a dated entry", &dated_entry(b"batch", CommitTime::from_millis(1)))
        .sample("a verified entry", &verified_entry(&Command::Purge))
        .check("voters.txt");
}
