//! The outcomes that one server is owed, until they leave in one message.

use chunkcast_wire::{Message, Outcome, Session};

pub(crate) struct Outcomes {
    pub session: Session,
    /// Of the last entry that added any.
    pub index: u64,
    /// The claims that were called pending. Each with whether it still is.
    counted: Vec<(u64, bool)>,
    decided: Vec<(u64, Outcome)>,
}

impl Outcomes {
    pub fn new(session: Session) -> Outcomes {
        Outcomes { session, index: 0, counted: Vec::new(), decided: Vec::new() }
    }

    pub fn add(&mut self, number: u64, outcome: Outcome) {
        match outcome {
            Outcome::Pending => self.counted.push((number, true)),
            _ => self.decided.push((number, outcome)),
        }
    }

    pub fn message(self) -> Message {
        let Outcomes { session, mut counted, decided: mut outcomes, .. } = self;
        counted.sort_unstable();
        for (number, _) in &outcomes {
            if let Ok(place) = counted.binary_search_by_key(number, |it| it.0) {
                counted[place].1 = false;
            }
        }
        outcomes.extend(counted.iter().filter(|it| it.1).map(|it| (it.0, Outcome::Pending)));
        Message::Outcomes { session, outcomes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_that_is_decided_before_the_message_leaves_is_not_called_pending() {
        let mut owed = Outcomes::new(7);
        [3, 1, 2].into_iter().for_each(|number| owed.add(number, Outcome::Pending));
        [2, 0].into_iter().for_each(|number| owed.add(number, Outcome::Conflict));
        let (decided, pending) = (Outcome::Conflict, Outcome::Pending);
        let outcomes = vec![(2, decided), (0, decided), (1, pending), (3, pending)];
        assert_eq!(owed.message(), Message::Outcomes { session: 7, outcomes });
    }
}
