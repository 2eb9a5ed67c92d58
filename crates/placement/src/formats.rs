//! See `docs/internals/versions.md`.

use chunkcast_wire::CatalogueEntry;
use chunkcast_wire::layout::Layout;

use crate::joined::JoinedClaims;
use crate::retirements::Seal;
use crate::totals::Totals;
use crate::{Command, Entry, StateMachine};

#[test]
fn the_logs_formats_are_frozen() {
    let commands = Layout::default().of::<Command>("a command");
    commands.of::<JoinedClaims>("a joined chunk's claims").check("commands.txt");
    Layout::default()
        .of::<StateMachine>("the state machine's row")
        .of::<crate::state_machine::Version2>("the rest of that row in version 2")
        .of::<Entry>("a record's row")
        .of::<Totals>("a run's totals")
        .of::<Seal>("a seal")
        .of::<CatalogueEntry>("an entry of the catalogue")
        .check("table.txt");
}
