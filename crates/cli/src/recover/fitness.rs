//! Which servers could found a log, by what they say of their disks.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::{ServerId, Space, VoterState};

/// A server measures its disks within milliseconds of its start, unless one of them hangs.
const MOST_ROUNDS: usize = 50;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(100);

/// From the worst founder to the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    /// It is full, or cannot use its voter's folder.
    Unfit,
    #[default]
    Unknown,
    Fit,
}

impl Fitness {
    pub fn of(space: Option<Space>, voter: VoterState) -> Fitness {
        match (space, voter) {
            (
                _,
                VoterState::Failed
                | VoterState::Forbidden
                | VoterState::Damaged
                | VoterState::InShortage,
            ) => Fitness::Unfit,
            (Some(space), _) if space.is_full() => Fitness::Unfit,
            (Some(_), _) => Fitness::Fit,
            (None, _) => Fitness::Unknown,
        }
    }
}

/// The fitness of those that answer. One that has only just started is asked until it knows.
pub fn find(
    mut servers: Vec<ServerId>,
    mut ask: impl FnMut(&[ServerId]) -> Vec<(ServerId, Fitness)>,
) -> BTreeMap<ServerId, Fitness> {
    let mut found = BTreeMap::new();
    for _ in 0..MOST_ROUNDS {
        found.extend(ask(&servers));
        servers.retain(|server| found.get(server) == Some(&Fitness::Unknown));
        if servers.is_empty() {
            break;
        }
        std::thread::sleep(BETWEEN_ROUNDS);
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_free(bytes: Option<u64>) -> Fitness {
        let space = bytes.map(|free_bytes| Space { free_bytes, ..Space::default() });
        Fitness::of(space, VoterState::Absent)
    }

    #[test]
    fn a_server_that_has_not_measured_its_disks_does_not_pass_for_one_with_room() {
        assert!(with_free(None) < with_free(Some(1)));
        assert!(with_free(None) > with_free(Some(0)));
    }

    #[test]
    fn a_server_that_has_just_started_is_asked_again_and_a_silent_one_is_not() {
        let [roomy, full, silent] = [0, 1, 2].map(ServerId);
        let mut asked = Vec::new();
        let found = find(vec![roomy, full, silent], |servers| {
            asked.push(servers.to_vec());
            match asked.len() {
                1 => vec![(roomy, with_free(Some(1))), (full, with_free(None))],
                _ => vec![(full, with_free(Some(0)))],
            }
        });
        assert_eq!(found, [(roomy, Fitness::Fit), (full, Fitness::Unfit)].into());
        assert_eq!(asked, [vec![roomy, full, silent], vec![full]]);
    }
}
