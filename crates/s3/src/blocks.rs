//! A request's body in blocks of one size, however its sender cut it up.
//!
//! `s3s` gathers some bodies before it knows who sent them, and its limits count only their bytes.
//! But each piece that hyper gives keeps a whole read buffer alive, even if it has one byte.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use chunkcast_client::Bytes;
use http::Request;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use s3s::{Body, StdError};

/// `s3s` joins a block of a form to the end of the one before, and refuses more than 64 KiB.
const BLOCK_BYTES: usize = 32 << 10;

/// For a form's fields, or the framing and trailers of a body in `aws-chunked` encoding.
const FRAMING_BYTES: u64 = 256 << 10;

/// How much more of a body may be read. `s3s` gathers each chunk of an `aws-chunked` body whole, at
/// whatever size its sender states, and only this bounds it.
#[derive(Clone, Default)]
pub struct Allowance(Arc<AtomicU64>);

impl Allowance {
    pub fn set(&self, bytes: u64) {
        self.0.store(bytes + FRAMING_BYTES, Relaxed);
    }

    fn take(&self, bytes: usize) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes as u64)).is_ok()
    }
}

/// Whether all of a request's body has been read from its connection.
#[derive(Clone)]
pub struct BodyEnd(Arc<AtomicBool>);

impl BodyEnd {
    pub fn of(request: &Request<impl HttpBody>) -> BodyEnd {
        BodyEnd(Arc::new(request.body().is_end_stream().into()))
    }

    pub fn is_reached(&self) -> bool {
        self.0.load(Relaxed)
    }
}

pub struct Blocks {
    end: BodyEnd,
    source: Body,
    /// What is left of the source's last piece.
    unread: Bytes,
    block: Vec<u8>,
    allowance: Allowance,
}

impl Blocks {
    /// Puts the body in blocks, and its [`Allowance`] among the request's extensions.
    pub fn install(request: &mut Request<Body>, allowed_bytes: usize, end: BodyEnd) {
        let (source, allowance) = (std::mem::take(request.body_mut()), Allowance::default());
        allowance.set(allowed_bytes as u64);
        request.extensions_mut().insert(allowance.clone());
        let blocks = Blocks { end, source, unread: Bytes::new(), block: Vec::new(), allowance };
        *request.body_mut() = Body::http_body(blocks);
    }
}

impl HttpBody for Blocks {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let Blocks { end, source, unread, block, allowance } = &mut *self;
        while block.len() < BLOCK_BYTES {
            if unread.is_empty() {
                // Even an empty piece holds its buffer.
                *unread = Bytes::new();
                let Some(frame) = ready!(Pin::new(&mut *source).poll_frame(context)?) else {
                    *source = Body::empty();
                    end.0.store(true, Relaxed);
                    break;
                };
                *unread = frame.into_data().unwrap_or_default();
            }
            let room = BLOCK_BYTES - block.len();
            block.reserve_exact(room);
            block.extend_from_slice(&unread.split_to(room.min(unread.len())));
        }
        let block = std::mem::take(block);
        if !allowance.take(block.len()) {
            return Poll::Ready(Some(Err("the body, or one chunk of it, is too large".into())));
        }
        Poll::Ready((!block.is_empty()).then(|| Ok(Frame::data(block.into()))))
    }

    fn size_hint(&self) -> SizeHint {
        let held = (self.unread.len() + self.block.len()) as u64;
        let to_come = HttpBody::size_hint(&self.source).exact();
        to_come.map(|it| SizeHint::with_exact(it.saturating_add(held))).unwrap_or_default()
    }
}
