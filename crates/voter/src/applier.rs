//! The state machine under the log: applies entries, and saves the result now and then.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use chunkcast_consensus::{Committed, Position, Replica, Seats};
use chunkcast_disk::{Changes, Table};
use chunkcast_placement::{Checkpoint, Command, Notice, RecordStore, StateMachine};
use chunkcast_wire::{Build, GroupRequest, Incarnation, Reply, Seat, Time, codec};

use crate::Out;
use crate::Submit;
use crate::entries::{DATED_ENTRY, PLAIN_ENTRY, VERIFIED_ENTRY, is_checked, open_entry};
use crate::lookahead::{Commands, Lookahead};

const POSITION_KEY: &[u8] = b"\0position";
/// A chunk's three claims take 180 bytes or more, and have five outcomes, which all the voters share.
const BYTES_PER_NOTICE: usize = 180;

const CHECKPOINT_EVERY: Duration = Duration::from_secs(2);
/// A checkpoint's syncs cost a hard disk dozens of seeks. So the pause is this many times as long as the
/// last checkpoint took, within a bound.
const PAUSE_PER_CHECKPOINT: u32 = 10;
const LONGEST_CHECKPOINT_PAUSE: Duration = Duration::from_secs(10);
/// A claim that comes more than a checkpoint after its run's later ones needs the disk. So a checkpoint takes
/// more records for each pending chunk. Larger ones always would cost a fast log its processor's cache.
const CHECKPOINT_RECORDS: RangeInclusive<usize> = 1 << 15..=1 << 17;
const RECORDS_PER_PENDING_CHUNK: usize = 16;
/// With this many records waiting for a slow disk, no more entries are applied.
pub(crate) const MAX_UNSAVED_RECORDS: usize = 1 << 20;

pub(crate) struct Applier {
    pub state_machine: StateMachine,
    pub records: RecordStore,
    /// To the requests that were applied in this turn.
    pub group_replies: Vec<(GroupRequest, Reply)>,
    lookahead: Lookahead,
    /// The log index that the table reflects; 0 before the first checkpoint.
    pub saved: u64,
    /// Somebody waits for the table to reach this index.
    wanted: u64,
    next_checkpoint: Time,
    /// When the checkpoint that is out began, and how long the last one took.
    saving_since: Option<Time>,
    pub last_checkpoint_took: Duration,
    /// A checkpoint that found the disk full. The log still has all that is in it, so the voter
    /// carries on.
    postponed: Option<(Box<Checkpoint>, Position)>,
}

/// A checkpoint to be written.
pub(crate) struct Save {
    pub checkpoint: Box<Checkpoint>,
    pub position: Position,
    /// Whether a snapshot is being sent, which needs the changes too.
    pub forward: bool,
}

/// Goes into each checkpoint, beside the state machine.
pub(crate) fn position_row(position: &Position) -> Changes {
    vec![(POSITION_KEY.to_vec(), Some(position.encode()))]
}

/// Goes into the checkpoint with which a new log starts.
pub(crate) fn no_position_row() -> Changes {
    vec![(POSITION_KEY.to_vec(), None)]
}

/// A voter that went on in a later version would apply its commands differently.
fn check_version(state_machine: &StateMachine) -> io::Result<()> {
    Build::own().check(state_machine.active_version()).map_err(io::Error::other)
}

impl Applier {
    /// For a running voter, which reads no row on its own thread.
    pub fn load(table: Arc<dyn Table>) -> io::Result<(Applier, Option<Position>)> {
        let (mut applier, position) = Applier::open(table)?;
        applier.records.promise_to_fetch_ahead();
        Ok((applier, position))
    }

    pub fn open(table: Arc<dyn Table>) -> io::Result<(Applier, Option<Position>)> {
        let incomplete = || {
            let text = "the placement table is incomplete; remove this server's voter folder, and \
                        the cluster will replace the seat";
            io::Error::new(io::ErrorKind::InvalidData, text)
        };
        let mut records = RecordStore::new(table);
        let state_machine = records.saved_state_machine()?.ok_or_else(incomplete)?;
        check_version(&state_machine)?;
        records.load_feed(&state_machine)?;
        state_machine.restore_unnumbered(&mut records);
        let position = records.table().get(POSITION_KEY)?;
        let position =
            position.map(|bytes| Position::decode(&bytes).ok_or_else(incomplete)).transpose()?;
        let saved = position.as_ref().map_or(0, |position| position.index);
        let (next_checkpoint, postponed) = (Time::ZERO, None);
        let applier = Applier {
            state_machine,
            records,
            group_replies: Vec::new(),
            lookahead: Lookahead::default(),
            saved,
            wanted: 0,
            next_checkpoint,
            saving_since: None,
            last_checkpoint_took: Duration::ZERO,
            postponed,
        };
        Ok((applier, position))
    }

    /// Has the rows fetched that the next entries will need, committed or not.
    pub fn look_ahead(&mut self, replica: &Replica) {
        self.lookahead.extend(replica, &mut self.records);
    }

    /// Applies the next entry, if it is committed and its rows are in memory. Returns its length.
    pub fn apply_next(
        &mut self,
        replica: &mut Replica,
        notices: &mut Vec<Notice>,
    ) -> io::Result<Option<usize>> {
        let next = self.lookahead.take(replica, &mut self.records, &self.state_machine);
        next.map(|(entry, commands)| self.apply(entry, commands, notices)).transpose()
    }

    /// Returns the entry's length.
    pub fn apply(
        &mut self,
        entry: Committed,
        commands: Commands,
        notices: &mut Vec<Notice>,
    ) -> io::Result<usize> {
        let (kind, time, body) = open_entry(&entry.command).ok_or_else(|| {
            let version = entry.command[0];
            io::Error::other(format!(
                "the log has an entry of format {version}; upgrade this server"
            ))
        })?;
        if kind == DATED_ENTRY {
            self.records.mark_new_records(&self.state_machine);
        }
        self.records.set_commit_time(time);
        self.state_machine.begin_entry(entry.index, entry.term);
        if let Some(seats) = entry.seats {
            self.mirror(&seats, codec::decode(body).unwrap_or(None));
            return Ok(entry.command.len());
        }
        if let Some(Err(error)) = commands.last().filter(|_| is_checked(&entry.command)) {
            let (index, release) = (entry.index, Build::own().release);
            return Err(io::Error::other(format!(
                "entry {index} of the log has a command that release {release} does not know ({error}); \
                 install the release that the other voters run"
            )));
        }
        notices.reserve(body.len() / BYTES_PER_NOTICE);
        let verified = kind == VERIFIED_ENTRY;
        for command in commands {
            match command {
                Ok(command) if command.needs_verifying() && !verified => {
                    tracing::error!(entry.index, "skipped a retirement that nobody had verified");
                }
                Ok(Command::FollowerGroup { key, request }) => self.apply_to_group(key, request)?,
                Ok(command @ Command::Begin { epoch, .. }) if kind == PLAIN_ENTRY => {
                    self.state_machine.apply(command, &mut self.records, notices)?;
                    self.state_machine.jump_at_roll_call(epoch, &mut self.records);
                }
                Ok(
                    command @ (Command::Activate(_) | Command::Recover(_) | Command::Catalogue(_)),
                ) => {
                    self.state_machine.apply(command, &mut self.records, notices)?;
                    check_version(&self.state_machine)?;
                }
                Ok(command) => self.state_machine.apply(command, &mut self.records, notices)?,
                // The voters that wrote this old log all skipped the same bytes.
                Err(error) => tracing::error!(entry.index, %error, "skipped the rest of an entry"),
            }
        }
        self.records.trim_caches();
        Ok(entry.command.len())
    }

    fn mirror(&mut self, seats: &Seats, newcomer: Option<Incarnation>) {
        let old = &self.state_machine.map().seats;
        let seat = |(id, server)| {
            let joining =
                old.iter().find(|seat| seat.id == id).map_or(newcomer, |seat| seat.joining);
            Seat { id, server, joining: joining.filter(|_| !seats.votes(id)) }
        };
        self.state_machine.set_seats(seats.all().map(seat).collect());
    }

    /// Asks for a checkpoint of all that is applied. It is there when `saved` reaches the result.
    pub fn save_soon(&mut self) -> u64 {
        self.wanted = self.state_machine.index();
        self.wanted
    }

    /// With `forward`, the checkpoint also hands back its changes for the snapshots being sent.
    pub fn checkpoint_if_due(
        &mut self,
        now: Time,
        position: impl Fn() -> Position,
        forward: bool,
        out: &mut Out,
    ) {
        if let Some((checkpoint, position)) =
            self.postponed.take_if(|_| now >= self.next_checkpoint)
        {
            Save { checkpoint, position, forward }.submit(out);
        }
        let enough = (RECORDS_PER_PENDING_CHUNK * self.state_machine.pending_chunks())
            .clamp(*CHECKPOINT_RECORDS.start(), *CHECKPOINT_RECORDS.end());
        let due = self.wanted > self.saved
            || self.records.unsaved() >= enough
            || now >= self.next_checkpoint;
        if due
            && self.state_machine.index() > self.saved
            && let Some(checkpoint) = self.records.begin_checkpoint(&self.state_machine)
        {
            let pause = PAUSE_PER_CHECKPOINT * self.last_checkpoint_took;
            self.next_checkpoint = now + pause.clamp(CHECKPOINT_EVERY, LONGEST_CHECKPOINT_PAUSE);
            self.saving_since = Some(now);
            let checkpoint = Box::new(checkpoint);
            Save { checkpoint, position: position(), forward }.submit(out);
        }
    }

    pub fn postpone(&mut self, now: Time, checkpoint: Box<Checkpoint>, position: Position) {
        self.postponed = Some((checkpoint, position));
        self.next_checkpoint = now + CHECKPOINT_EVERY;
    }

    /// For how long the checkpoint that is out has been so.
    pub fn checkpoint_waited(&self, now: Time) -> Duration {
        self.saving_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn on_checkpoint(&mut self, now: Time, index: u64) {
        (self.last_checkpoint_took, self.saving_since) = (self.checkpoint_waited(now), None);
        self.records.end_checkpoint();
        self.saved = index;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_position_and_reconfiguration_entry() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let _ = (Position::decode(bytes), codec::decode::<Option<Incarnation>>(bytes));
        });
    }
}
