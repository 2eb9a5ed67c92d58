//! `chunkcast_hold`.

use std::mem::MaybeUninit;

use chunkcast_client::{Run, RunHold};

use crate::boundary::{Status, Text, bad_input, given, guarded};
use crate::connection::{Connection, Handle, Link};

#[unsafe(no_mangle)]
extern "C" fn chunkcast_hold_run(
    client: Option<&Connection>,
    run: Text,
    hold: Option<&mut MaybeUninit<Box<Handle<RunHold>>>>,
) -> Status {
    guarded(|| {
        let (link, hold) = (Link::of(client)?, given(hold, "hold")?);
        let run = Run::new(run.string("run")?).map_err(bad_input)?;
        hold.write(Handle::new(link, link.files.client().hold(run)));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_hold_free(hold: Option<Box<Handle<RunHold>>>) {
    Handle::free(hold);
}
