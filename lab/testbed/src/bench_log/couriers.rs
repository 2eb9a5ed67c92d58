//! Threads that take the dealer's hands to the claimants.
//!
//! Each hand costs a system call, and with 600 claimants those would fill the dealer's thread.

use std::io;
use std::sync::mpsc::{self, Sender};

use chunkcast_net::Handle;

use super::claimant::Hand;

const CLAIMANTS_PER_COURIER: usize = 150;

/// The threads end with this. The dealer bounds the chunks that are on their way.
pub struct Couriers(Vec<Sender<Vec<Hand>>>);

impl Couriers {
    pub fn start(claimants: &[Handle<Hand>]) -> io::Result<Couriers> {
        let start = |share: &[Handle<Hand>]| {
            let ((courier, rounds), share) = (mpsc::channel::<Vec<Hand>>(), share.to_vec());
            let deliver = move || {
                let hands = rounds.iter().flat_map(|hands| share.iter().zip(hands));
                hands.filter(|(_, hand)| !hand.is_empty()).for_each(|(to, hand)| _ = to.send(hand));
            };
            std::thread::Builder::new().name("courier".into()).spawn(deliver).map(|_| courier)
        };
        claimants.chunks(CLAIMANTS_PER_COURIER).map(start).collect::<Result<_, _>>().map(Couriers)
    }

    /// One hand for each claimant, in their order.
    pub fn send(&self, hands: Vec<Hand>) {
        let mut hands = hands.into_iter();
        for courier in &self.0 {
            drop(courier.send(hands.by_ref().take(CLAIMANTS_PER_COURIER).collect()));
        }
    }
}
