//! A request's body in blocks of one size, however its sender cut it up.
//!
//! `s3s` gathers some bodies before it knows who sent them, and its limits count only their bytes.
//! But each piece that hyper gives keeps a whole read buffer alive, even if it has one byte.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use chunkcast_client::Bytes;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use s3s::{Body, StdError};

/// `s3s` joins a block of a form to the end of the one before, and refuses more than 64 KiB.
const BLOCK_BYTES: usize = 32 << 10;

pub struct Blocks {
    source: Body,
    /// What is left of the source's last piece.
    unread: Bytes,
    block: Vec<u8>,
}

impl Blocks {
    /// `read` is the start of the body, which has been taken from `source` already.
    pub fn of(read: Bytes, source: Body) -> Body {
        Body::http_body(Blocks { source, unread: read, block: Vec::new() })
    }
}

impl HttpBody for Blocks {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let Blocks { source, unread, block } = &mut *self;
        while block.len() < BLOCK_BYTES {
            if unread.is_empty() {
                // Even an empty piece holds its buffer.
                *unread = Bytes::new();
                let Some(frame) = ready!(Pin::new(&mut *source).poll_frame(context)?) else {
                    *source = Body::empty();
                    break;
                };
                *unread = frame.into_data().unwrap_or_default();
            }
            let room = BLOCK_BYTES - block.len();
            block.reserve_exact(room);
            block.extend_from_slice(&unread.split_to(room.min(unread.len())));
        }
        let block = std::mem::take(block);
        Poll::Ready((!block.is_empty()).then(|| Ok(Frame::data(block.into()))))
    }

    fn size_hint(&self) -> SizeHint {
        let held = (self.unread.len() + self.block.len()) as u64;
        let to_come = HttpBody::size_hint(&self.source).exact();
        to_come.map(|it| SizeHint::with_exact(it.saturating_add(held))).unwrap_or_default()
    }
}
