//! The ZeroMQ socket on which a detector's messages arrive.

use std::mem::ManuallyDrop;
use std::time::{Duration, Instant};

use chunkcast_client::Bytes;
use zmq::{Context, SocketEvent};

/// Messages that ZeroMQ may hold for us. They are lost if this process is killed, so they are few.
const MAX_QUEUED_MESSAGES: i32 = 16;
/// ZeroMQ closes the connection of a peer that announces more. The largest real message, a `start`
/// with the masks and flat fields of four thresholds, has under 600 MB.
const MAX_MESSAGE_BYTES: i64 = 1 << 30;
/// A receiver never sends, so only TCP's probes show that a detector has lost power.
const KEEPALIVE_SECONDS: i32 = 2;
const KEEPALIVE_PROBES: i32 = 10;
const EVENTS_ADDRESS: &str = "inproc://events";
/// After a broken connection ZeroMQ says at once that it will try again. After a protocol error it
/// gives up for good and says nothing, so only this much silence shows it.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(1);

/// A connection to a detector, which is made again whenever it breaks.
///
/// Only [`Stream::new`] makes ZeroMQ sockets. After it, ZeroMQ's threads may have a table of
/// descriptors to themselves.
pub struct Stream {
    messages: zmq::Socket,
    /// Never closed, or ZeroMQ's thread would wait for ever to send one that nobody can receive.
    events: ManuallyDrop<zmq::Socket>,
    address: String,
    /// When the connection broke, unless ZeroMQ has shown since that it is making another.
    broken_at: Option<Instant>,
}

pub enum Arrival {
    /// The parts of one ZeroMQ message.
    Parts(Vec<Bytes>),
    Connected(bool),
    /// The peer broke ZeroMQ's protocol, and a new connection has been begun.
    ProtocolError,
    Nothing,
}

struct Owned(zmq::Message);

impl AsRef<[u8]> for Owned {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Stream {
    /// Starts ZeroMQ's thread, in the network of the calling thread, but takes no message yet.
    pub fn new(address: &str) -> zmq::Result<Stream> {
        let context = Context::new();
        let messages = context.socket(zmq::PULL)?;
        messages.set_rcvhwm(MAX_QUEUED_MESSAGES)?;
        messages.set_maxmsgsize(MAX_MESSAGE_BYTES)?;
        messages.set_linger(0)?;
        messages.set_tcp_keepalive(1)?;
        messages.set_tcp_keepalive_idle(KEEPALIVE_SECONDS)?;
        messages.set_tcp_keepalive_intvl(KEEPALIVE_SECONDS)?;
        messages.set_tcp_keepalive_cnt(KEEPALIVE_PROBES)?;
        let wanted = SocketEvent::HANDSHAKE_SUCCEEDED.to_raw()
            | SocketEvent::DISCONNECTED.to_raw()
            | SocketEvent::CONNECT_RETRIED.to_raw();
        messages.monitor(EVENTS_ADDRESS, wanted.into())?;
        let events = ManuallyDrop::new(context.socket(zmq::PAIR)?);
        events.connect(EVENTS_ADDRESS)?;
        Ok(Stream { messages, events, address: address.into(), broken_at: None })
    }

    /// From now on the detector gives this receiver its share of the messages.
    pub(crate) fn connect(&self) -> zmq::Result<()> {
        self.messages.connect(&self.address)
    }

    pub(crate) fn next(&mut self, timeout: Duration) -> zmq::Result<Arrival> {
        let mut ready = [&*self.events, &self.messages].map(|it| it.as_poll_item(zmq::POLLIN));
        let polled = zmq::poll(&mut ready, timeout.as_millis() as i64);
        let [has_event, has_message] = ready.map(|it| it.is_readable());
        let arrival = polled.and_then(|_| {
            if has_event {
                let event = self.events.recv_multipart(0)?;
                let is = |kind: SocketEvent| {
                    event.first().is_some_and(|it| it.starts_with(&kind.to_raw().to_ne_bytes()))
                };
                self.broken_at = is(SocketEvent::DISCONNECTED).then(Instant::now);
                Ok(Arrival::Connected(is(SocketEvent::HANDSHAKE_SUCCEEDED)))
            } else if has_message {
                self.receive_parts().map(Arrival::Parts)
            } else if self.broken_at.is_some_and(|it| it.elapsed() >= GIVEN_UP_AFTER) {
                // There is no `disconnect` first. If ZeroMQ was only slow, that could throw
                // messages away, whereas a second connection does no harm.
                self.connect()?;
                self.broken_at = None;
                Ok(Arrival::ProtocolError)
            } else {
                Ok(Arrival::Nothing)
            }
        });
        if matches!(arrival, Err(zmq::Error::EINTR)) { Ok(Arrival::Nothing) } else { arrival }
    }

    /// ZeroMQ shows a message only when it has all of its parts, so this does not wait.
    fn receive_parts(&self) -> zmq::Result<Vec<Bytes>> {
        let mut parts = Vec::new();
        loop {
            let part = match self.messages.recv_msg(0) {
                Err(zmq::Error::EINTR) => continue,
                part => part?,
            };
            let is_last = !part.get_more();
            parts.push(Bytes::from_owner(Owned(part)));
            if is_last {
                return Ok(parts);
            }
        }
    }
}

impl Drop for Stream {
    /// Makes room for the last events.
    fn drop(&mut self) {
        while self.events.recv_multipart(zmq::DONTWAIT).is_ok() {}
    }
}
