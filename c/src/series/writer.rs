//! `chunkcast_writer`.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;

use chunkcast_client::ConnectError;
use chunkcast_series::Answers;

use super::Series;
use crate::boundary::{OK, Outcome, Status, check_buffer, given, guarded, told};
use crate::connection::{Handle, IN_WRITERS_CALLBACK};
use crate::process::SignalsBlocked;

type Writer = Handle<chunkcast_series::Writer>;

/// `chunkcast_ticket`.
#[repr(C)]
struct Ticket {
    number: u64,
    tag: u64,
    data: *const u8,
    size: usize,
}

/// `chunkcast_answers`.
#[repr(C)]
struct ToldAnswers {
    frames: *const Ticket,
    count: usize,
    error: *const c_char,
    status: Status,
    module: u16,
}

type Function = unsafe extern "C" fn(*mut c_void, *const ToldAnswers);

fn calling(function: Function, context: *mut c_void) -> impl Fn(Answers) + Send + Sync {
    let context = context.expose_provenance();
    move |Answers { module, frames, result, failed_bytes }| {
        let tickets = Vec::from_iter(frames.iter().enumerate().map(|(at, frame)| {
            let (data, size) =
                failed_bytes.get(at).map(|it| (it.as_ptr(), it.len())).unwrap_or_default();
            Ticket { number: frame.number, tag: frame.tag, data, size }
        }));
        let outcome = result.map(drop).map_err(Into::into);
        let ((status, error), frames) = (told(&outcome), tickets.as_ptr());
        let answers = ToldAnswers { frames, count: tickets.len(), error, status, module };
        IN_WRITERS_CALLBACK.set(true);
        // SAFETY: the caller gave this function and this context for as long as the writer is open.
        unsafe { function(std::ptr::with_exposed_provenance_mut(context), &answers) };
        IN_WRITERS_CALLBACK.set(false);
    }
}

/// # Safety
/// The buffer is NULL, or stays unchanged for as long as the result is used.
unsafe fn buffer<'a>(data: *const u8, size: usize) -> Outcome<&'a [u8]> {
    check_buffer(data, size)?;
    // SAFETY: it is not NULL.
    Ok(if size == 0 { &[] } else { unsafe { std::slice::from_raw_parts(data, size) } })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_writer_open(
    series: Option<&Series>,
    callback: Option<Function>,
    context: *mut c_void,
    writer: Option<&mut MaybeUninit<Box<Writer>>>,
) -> Status {
    guarded(|| {
        let (Handle { value, link }, result) =
            (Handle::usable(series, "series")?, given(writer, "writer")?);
        let _signals = SignalsBlocked::new();
        let writer = value.series.writer(calling(given(callback, "callback")?, context));
        result.write(Handle::new(link, writer.map_err(ConnectError::from)?));
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn chunkcast_writer_put(
    writer: Option<&Writer>,
    module: u16,
    number: u64,
    data: *const u8,
    size: usize,
    tag: u64,
) -> Status {
    guarded(|| {
        // SAFETY: the caller's buffer outlasts this call.
        let bytes = unsafe { buffer(data, size)? };
        Ok(Handle::usable(writer, "writer")?.value.put(module, number, bytes, tag)?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_writer_flush(writer: Option<&Writer>) -> Status {
    guarded(|| Ok(Handle::usable(writer, "writer")?.value.flush()?))
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_writer_close(writer: Option<Box<Writer>>) -> Status {
    let status = writer.as_deref().map_or(OK, |writer| chunkcast_writer_flush(Some(writer)));
    Handle::free(writer);
    status
}
