//! `chunkcast_series`.

mod follower;
mod writer;

use std::ffi::{CString, c_char};
use std::mem::MaybeUninit;

use chunkcast_client::{ErrorKind, Run};
use chunkcast_series::{Description, Error};

use crate::boundary::{Failure, Outcome, Status, Text, bad_input, given, guarded};
use crate::connection::{Connection, Handle, Link};
use crate::reads::OwnedBytes;

struct Described {
    series: chunkcast_series::Series,
    description: CString,
}

type Series = Handle<Described>;

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::new(error.kind(), error)
    }
}

impl Described {
    fn new(series: chunkcast_series::Series) -> Described {
        let description =
            CString::new(series.description().to_json()).expect("JSON has no zero byte");
        Described { series, description }
    }
}

fn run_named(run: Text) -> Outcome<Run> {
    Run::new(run.string("run")?).map_err(bad_input)
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_series_create(
    client: Option<&Connection>,
    run: Text,
    description: Text,
    series: Option<&mut MaybeUninit<Box<Series>>>,
) -> Status {
    guarded(|| {
        let (link, result) = (Link::of(client)?, given(series, "series")?);
        let description = Description::from_json(description.string("description")?)?;
        let series =
            chunkcast_series::Series::create(link.files.client(), run_named(run)?, description);
        result.write(Handle::new(link, Described::new(link.wait(series)?)));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_series_open(
    client: Option<&Connection>,
    run: Text,
    series: Option<&mut MaybeUninit<Box<Series>>>,
) -> Status {
    guarded(|| {
        let (link, result) = (Link::of(client)?, given(series, "series")?);
        let series = chunkcast_series::Series::open(link.files.client(), run_named(run)?);
        result.write(Handle::new(link, Described::new(link.wait(series)?)));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_series_description(series: Option<&Series>) -> *const c_char {
    series.map_or(c"".as_ptr(), |it| it.value.description.as_ptr())
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_series_get(
    series: Option<&Series>,
    module: u16,
    number: u64,
    bytes: Option<&mut MaybeUninit<OwnedBytes>>,
) -> Status {
    guarded(|| {
        let (Handle { value, link }, bytes) =
            (Handle::usable(series, "series")?, given(bytes, "bytes")?);
        bytes.write(link.wait(value.series.get(module, number))?.into());
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_series_newest(
    series: Option<&Series>,
    number: Option<&mut MaybeUninit<u64>>,
) -> Status {
    guarded(|| {
        let (Handle { value, link }, number) =
            (Handle::usable(series, "series")?, given(number, "number")?);
        let none =
            || Failure::new(ErrorKind::NotFound, "not-found: no frame has all its modules yet");
        number.write(link.wait(value.series.newest())?.ok_or_else(none)?);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_series_end(series: Option<&Series>, frames: u64) -> Status {
    guarded(|| {
        let Handle { value, link } = Handle::usable(series, "series")?;
        Ok(link.wait(value.series.end(frames))?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_series_free(series: Option<Box<Series>>) {
    Handle::free(series);
}
