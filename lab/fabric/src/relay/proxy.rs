//! The threads that carry streams.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, ErrorKind};
use std::sync::mpsc;

use mio::net::TcpStream;
use mio::{Events, Poll, Token};

use super::hub::Hub;
use super::lock;
use super::stream::{Context, End, Stream};

pub const WAKER: Token = Token(usize::MAX);
/// For each thread. More are closed as they come.
const STREAMS_MAX: usize = 16_384;
const READ_BYTES: usize = 256 << 10;

pub fn run(
    hub: &Hub,
    lane: usize,
    mut poll: Poll,
    accepted: &mpsc::Receiver<TcpStream>,
) -> io::Result<()> {
    let mut events = Events::with_capacity(256);
    let mut scratch = vec![0; READ_BYTES];
    // Numbers are never used twice, so a late parcel finds no stream and not the wrong one.
    let mut streams: HashMap<usize, Stream> = HashMap::new();
    let mut numbers = 0..;
    while !hub.is_stopping() {
        match poll.poll(&mut events, None) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            result => result?,
        }
        let mut cx = Context { hub, registry: poll.registry(), lane, scratch: &mut scratch };
        let mut stirred = BTreeSet::new();
        for (socket, number) in accepted.try_iter().zip(&mut numbers) {
            if streams.len() < STREAMS_MAX {
                streams.insert(number, Stream::accept(number, socket, &cx));
                stirred.insert(number);
            }
        }
        for event in &events {
            let end = End::of(event.token());
            let Some(stream) = streams.get_mut(&end.stream) else { continue };
            if event.is_readable() || event.is_read_closed() || event.is_error() {
                stream.on_readable(end);
            }
            stirred.insert(end.stream);
        }
        let parcels = std::mem::take(&mut *lock(&hub.proxies[lane].parcels));
        for parcel in parcels {
            let Some(stream) = streams.get_mut(&parcel.to.stream) else { continue };
            stirred.insert(parcel.to.stream);
            stream.on_parcel(parcel, &cx);
        }
        for number in stirred {
            if streams.get_mut(&number).is_some_and(|stream| stream.pump(&mut cx)) {
                streams.remove(&number);
            }
        }
    }
    Ok(())
}
