//! Getting a voter's receipt for a holder that has the bytes, and has not heard of their commit.

use std::time::Duration;

use chunkcast_wire::{Chunk, Message, Receipt, Request, Time};

use crate::core::{Context, Turn};

/// The holder is then asked again with no receipt, as it may have heard by now.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ReceiptSearch {
    /// It serves the read's later fetches too, since an ID has one content.
    found: Option<Box<Receipt>>,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Wanted(Chunk),
    Asking {
        unanswered: usize,
        until: Time,
    },
}

impl ReceiptSearch {
    pub fn start(&mut self, chunk: Chunk) {
        self.state = State::Wanted(chunk);
    }

    pub fn on_found(&mut self, receipt: Option<Box<Receipt>>) {
        self.found = receipt.or(self.found.take());
    }

    pub fn on_reply(&mut self, receipt: Option<Box<Receipt>>) {
        self.on_found(receipt);
        if let State::Asking { unanswered, .. } = &mut self.state {
            *unanswered = unanswered.saturating_sub(1);
        }
    }

    pub fn advance(&mut self, turn: &Turn, context: &mut Context<'_>) {
        if let State::Wanted(chunk) = &self.state {
            // Without a leader, any one voter may be the only node in reach that has heard of the commit.
            let voters = match context.attachment.route() {
                _ if self.found.is_some() => Vec::new(),
                Some(route) => vec![route],
                None => Vec::from_iter(context.attachment.answering_streams()),
            };
            for &stream in &voters {
                let request = Request::Receipt(chunk.clone());
                context.net.send(stream, Message::Request { number: turn.token, request });
            }
            self.state = State::Asking { unanswered: voters.len(), until: turn.now + PATIENCE };
        }
        if let State::Asking { unanswered, until } = self.state
            && (self.found.is_some() || unanswered == 0 || turn.now >= until)
        {
            context.fetcher.show_receipt(turn.token, self.found.clone());
            self.state = State::Idle;
        }
    }
}
