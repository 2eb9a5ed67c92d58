//! Borrowing a caller's buffer.
//!
//! A write may be answered while a sending thread still has packets of it queued, as after a timeout
//! or for a slow spare. So the answer alone does not end the loan: dropping the last view of the buffer does.

use std::sync::{Arc, OnceLock};

use chunkcast_client::{Bytes, ErrorKind};

use crate::boundary::{Failure, Outcome};

/// Who hears that a loan has ended.
pub trait Lender: Send + Sync + 'static {
    fn on_returned(&self, outcome: Outcome);
}

pub struct Loan<L: Lender>(Arc<Shared<L>>);

struct Shared<L: Lender> {
    lender: L,
    outcome: OnceLock<Outcome>,
}

struct View<L: Lender> {
    start: *const u8,
    size: usize,
    _loan: Arc<Shared<L>>,
}

// SAFETY: the buffer is only read, and does not change while it is lent.
unsafe impl<L: Lender> Send for View<L> {}

impl<L: Lender> AsRef<[u8]> for View<L> {
    fn as_ref(&self) -> &[u8] {
        if self.size == 0 {
            return &[];
        }
        // SAFETY: this view keeps the loan from ending; see `Loan::new`.
        unsafe { std::slice::from_raw_parts(self.start, self.size) }
    }
}

impl<L: Lender> Loan<L> {
    /// # Safety
    /// The buffer stays in place and unchanged until `lender` is told.
    pub unsafe fn new(start: *const u8, size: usize, lender: L) -> (Loan<L>, Bytes) {
        let shared = Arc::new(Shared { lender, outcome: OnceLock::new() });
        (Loan(shared.clone()), Bytes::from_owner(View { start, size, _loan: shared }))
    }

    pub fn settle(self, outcome: Outcome) {
        self.0.outcome.get_or_init(|| outcome);
    }
}

impl<L: Lender> Drop for Shared<L> {
    fn drop(&mut self) {
        let words = "a bug in chunkcast ended the write, which may still take effect";
        let outcome = self.outcome.take();
        self.lender
            .on_returned(outcome.unwrap_or_else(|| Err(Failure::new(ErrorKind::Other, words))));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_loan_ends_with_its_last_view_and_fails_unless_it_was_settled() {
        for is_settled in [true, false] {
            let (lender, told) = mpsc::channel();
            // SAFETY: the bytes are a constant.
            let (loan, bytes) = unsafe { Loan::new(b"frame".as_ptr(), 5, lender) };
            let packet = bytes.slice(1..3);
            if is_settled {
                loan.settle(Ok(()))
            } else {
                drop(loan)
            }
            drop(bytes);
            assert!(told.try_recv().is_err(), "the buffer is still in use");
            drop(packet);
            assert_eq!(Vec::from_iter(told.try_iter().map(|it| it.is_ok())), [is_settled]);
        }
    }
}
