//! The format of the log's entries.

use bytes::Bytes;
use chunkcast_consensus::{Refused, Replica};
use chunkcast_placement::Command;
use chunkcast_wire::codec::DecodeError;
use chunkcast_wire::{CommitTime, Incarnation, Version, codec};

/// The first byte of each log entry. It covers the rule too: voters that would apply an entry
/// differently must stop rather than disagree.
const ENTRY_VERSION: u8 = 3;
/// The first byte of an entry whose commands the leader has verified. Only the leader writes that
/// byte, so a batch that another voter forwards can never pass for one.
pub(crate) const VERIFIED_ENTRY: u8 = 0x80 | ENTRY_VERSION;
/// The first byte of an entry whose commands follow eight bytes of the leader's calendar time.
pub(crate) const DATED_ENTRY: u8 = 0x60 | ENTRY_VERSION;
/// The same, from a leader whose voters kept the order of recent commits only.
const OLD_DATED_ENTRY: u8 = 0x40 | ENTRY_VERSION;
/// The first byte of any other entry. Commit numbers jump at a roll call that it begins, as they did not
/// for a bare [`ENTRY_VERSION`].
pub(crate) const PLAIN_ENTRY: u8 = 0x20 | ENTRY_VERSION;
/// Set in the first byte by a leader that has decoded what others forwarded. Releases before 0.3.0 did not.
const CHECKED: u8 = 0x10;

/// An entry that carries a batch of commands.
pub(crate) fn batch_entry(batch: &[u8]) -> Bytes {
    [&[PLAIN_ENTRY | CHECKED], batch].concat().into()
}

/// Proposes the leader's own commands, past the intake. Like that, it drops those whose version is not
/// `active` yet. Returns whether it proposed any.
pub(crate) fn propose_own(
    replica: &mut Replica,
    active: Version,
    commands: impl IntoIterator<Item = Command>,
) -> Result<bool, Refused> {
    let batch = batch_for(active, commands);
    if batch.is_empty() { Ok(false) } else { replica.propose(batch_entry(&batch)).map(|_| true) }
}

fn batch_for(active: Version, commands: impl IntoIterator<Item = Command>) -> Vec<u8> {
    let mut batch = Vec::new();
    commands.into_iter().filter(|it| it.since() <= active).for_each(|it| it.append_to(&mut batch));
    batch
}

/// Like [`batch_entry`], for a batch that may commit chunks. Their records get this time.
pub(crate) fn dated_entry(batch: &[u8], time: Option<CommitTime>) -> Bytes {
    let millis = time.map_or(0, CommitTime::millis).to_le_bytes();
    [&[DATED_ENTRY | CHECKED], &millis[..], batch].concat().into()
}

/// An entry with a command that the leader has verified.
pub(crate) fn verified_entry(command: &Command) -> Bytes {
    let mut entry = vec![VERIFIED_ENTRY | CHECKED];
    command.append_to(&mut entry);
    entry.into()
}

/// An entry that goes with a change of seats. `joining` is for the learner that it adds, if any.
pub(crate) fn reconfiguration_entry(joining: Option<Incarnation>) -> Bytes {
    batch_entry(&codec::encode(&joining))
}

/// Whether a command in it that cannot be decoded is this voter's own lack.
pub(crate) fn is_checked(entry: &[u8]) -> bool {
    entry.first().is_some_and(|it| it & CHECKED != 0)
}

/// An entry's kind, its time and the rest, unless it has an unknown format.
pub(crate) fn open_entry(entry: &[u8]) -> Option<(u8, Option<CommitTime>, &[u8])> {
    match entry.split_first().map(|(first, rest)| (first & !CHECKED, rest)) {
        None => Some((ENTRY_VERSION, None, &[])),
        Some((kind @ (ENTRY_VERSION | PLAIN_ENTRY | VERIFIED_ENTRY), body)) => {
            Some((kind, None, body))
        }
        Some((kind @ (DATED_ENTRY | OLD_DATED_ENTRY), dated)) => {
            let (millis, body) = dated.split_first_chunk()?;
            Some((kind, CommitTime::from_millis(u64::from_le_bytes(*millis)), body))
        }
        Some(_) => None,
    }
}

/// What these are means nothing for an entry that changes the seats. An error is the last item.
pub(crate) fn commands_of(entry: &[u8]) -> Vec<Result<Command, DecodeError>> {
    open_entry(entry).map_or(Vec::new(), |(.., body)| Command::read_batch(body).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leaders_own_command_waits_for_its_version() {
        let command = Command::Expire { through: 1 };
        let count = |active| Command::read_batch(&batch_for(active, [command.clone()])).count();
        assert_eq!([Version(command.since().0 - 1), command.since()].map(count), [0, 1]);
    }
}
