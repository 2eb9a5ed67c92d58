//! `chunkcast_worker`.

use std::ffi::{CString, c_char};
use std::mem::MaybeUninit;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use chunkcast_client::Run;
use chunkcast_groups::{Acks, Delivery, Item, Options};

use crate::boundary::{ENDED, Failure, NOTHING_NEW, OK, Status, Text, bad_input, given, guarded};
use crate::connection::{Connection, Handle, Link};
use crate::reads::OwnedBytes;

type Worker = Handle<(Mutex<Receiver>, Acks)>;

struct Receiver {
    worker: chunkcast_groups::Worker,
    /// Of the delivery that the caller has.
    id: Option<CString>,
    modules: Vec<OwnedBytes>,
}

/// `chunkcast_group_options`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct GroupOptions {
    only_new: u32,
    patience_ms: u32,
    reserved: [u64; 4],
}

/// `chunkcast_delivery`.
#[repr(C)]
struct LentDelivery {
    ticket: u64,
    id: *const c_char,
    number: u64,
    modules: *const OwnedBytes,
    count: usize,
    redelivered: bool,
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_group_join(
    client: Option<&Connection>,
    run: Text,
    group: Text,
    options: Option<&GroupOptions>,
    worker: Option<&mut MaybeUninit<Box<Worker>>>,
) -> Status {
    guarded(|| {
        let (link, result) = (Link::of(client)?, given(worker, "worker")?);
        let (run, group) =
            (Run::new(run.string("run")?).map_err(bad_input)?, group.string("group")?);
        let GroupOptions { only_new, patience_ms, reserved } = options.copied().unwrap_or_default();
        if reserved != [0; 4] {
            return Err(bad_input("`reserved` is not zero; zero the options first"));
        }
        let mut options = Options { only_new: only_new > 0, ..Options::default() };
        if patience_ms > 0 {
            options.patience = Duration::from_millis(patience_ms.into());
        }
        let worker =
            link.wait(chunkcast_groups::Worker::join(link.files.client(), &run, group, options))?;
        let acks = worker.acks().clone();
        let receiver = Receiver { worker, id: None, modules: Vec::new() };
        result.write(Handle::new(link, (receiver.into(), acks)));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_worker_next(
    worker: Option<&Worker>,
    timeout_ms: i32,
    delivery: Option<&mut MaybeUninit<LentDelivery>>,
) -> Status {
    guarded(|| {
        let (Handle { value, link }, delivery) =
            (Handle::usable(worker, "worker")?, given(delivery, "delivery")?);
        let Receiver { worker, id, modules } =
            &mut *value.0.lock().unwrap_or_else(PoisonError::into_inner);
        let timeout = timeout_ms.try_into().ok().map(Duration::from_millis);
        let Some(Delivery { item, ticket, is_redelivery }) = link.wait(worker.next(timeout))?
        else {
            return Err(match worker.has_ended() {
                true => Failure { status: ENDED, words: c"the group's work has ended".into() },
                false => Failure { status: NOTHING_NEW, words: c"there is nothing to deal".into() },
            });
        };
        let number;
        (*id, number, *modules) = match item {
            Item::Chunk(id) => (CString::new(id.as_str()).ok(), 0, Vec::new()),
            Item::Frame(it) => (None, it.number, it.modules.into_iter().map(Into::into).collect()),
        };
        delivery.write(LentDelivery {
            ticket,
            id: id.as_ref().map_or(std::ptr::null(), |id| id.as_ptr()),
            number,
            modules: modules.as_ptr(),
            count: modules.len(),
            redelivered: is_redelivery,
        });
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_worker_ack(worker: Option<&Worker>, ticket: u64) -> Status {
    guarded(|| Handle::usable(worker, "worker").map(|it| it.value.1.ack([ticket])))
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_worker_flush(worker: Option<&Worker>) -> Status {
    guarded(|| {
        let Handle { value, link } = Handle::usable(worker, "worker")?;
        Ok(link.wait(value.1.flush())?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_worker_close(worker: Option<Box<Worker>>) -> Status {
    let Some(worker) = worker else { return OK };
    let status = guarded(|| {
        let Handle { value, link } = Handle::usable(Some(&*worker), "worker")?;
        Ok(link.wait(value.1.close())?)
    });
    Handle::free(Some(worker));
    status
}
