//! Writing from a caller's buffer.

use std::ffi::c_void;
use std::sync::mpsc;
use std::time::Instant;

use chunkcast_client::{Bytes, ChunkId, Error};

use crate::boundary::{Outcome, Status, Text, bad_input, check_buffer, given, guarded};
use crate::callbacks::Function;
use crate::connection::{Connection, Link};
use crate::loan::{Lender, Loan};

impl Lender for mpsc::Sender<Outcome> {
    fn on_returned(&self, outcome: Outcome) {
        // The receiver waits for this.
        let _ = self.send(outcome);
    }
}

impl Link {
    fn start_write(&self, id: ChunkId, (loan, bytes): (Loan<impl Lender>, Bytes)) {
        let (files, deadline) = (self.files.clone(), Instant::now() + self.timeout);
        self.runtime.spawn(async move {
            let outcome = files.put_until(id, bytes, deadline).await;
            loan.settle(outcome.map(drop).map_err(Into::into));
        });
    }
}

fn checked(id: Text, data: *const u8, size: usize) -> Outcome<ChunkId> {
    let id = id.id()?;
    chunkcast_files::check_name(&id).map_err(bad_input)?;
    check_buffer(data, size).map(|()| id)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn chunkcast_put(
    client: Option<&Connection>,
    id: Text,
    data: *const u8,
    size: usize,
) -> Status {
    guarded(|| {
        let (link, id) = (Link::of(client)?, checked(id, data, size)?);
        let (lender, returned) = mpsc::channel();
        // SAFETY: the caller's buffer outlasts this call, which waits for the loan to end.
        link.start_write(id, unsafe { Loan::new(data, size, lender) });
        returned.recv().unwrap_or_else(|_| Err(Error::Stopped.into()))
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn chunkcast_put_async(
    client: Option<&Connection>,
    id: Text,
    data: *const u8,
    size: usize,
    callback: Option<Function>,
    context: *mut c_void,
) -> Status {
    guarded(|| {
        let (link, id) = (Link::of(client)?, checked(id, data, size)?);
        let promise = link.callbacks.promise(given(callback, "callback")?, context)?;
        // SAFETY: the header has the caller lend the buffer until its callback.
        link.start_write(id, unsafe { Loan::new(data, size, promise) });
        Ok(())
    })
}
