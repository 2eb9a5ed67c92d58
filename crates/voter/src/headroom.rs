//! Keeps the voters from filling their disks, so that a run can always be retired.
//!
//! There are two defences. A voter that shares a disk with chunks asks the chunk store to leave a
//! reserve free, which follows the size of its table. But the table grows with every commit in the
//! cluster, even when this server takes no more chunks, so any reserve can run out. The leader
//! therefore stops new writes when the log could not go on without a voter that is short of space.
//! Reads, healing and retirements continue in the space that is left.
//!
//! Something else can still fill the disks. The log then lives on what it has allocated ahead, which the
//! leader rations: see [`RoomFor`].

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use chunkcast_consensus::{LogWriter, PeerStatus};
use chunkcast_disk::{Access, Disk, Table};
use chunkcast_wire::timeouts::{PEER_PROBE, VOTER_SPACE_REPORT_LIFE};
use chunkcast_wire::{Seat, ServerId, Time};
use serde::{Deserialize, Serialize};

use crate::Submit;
use crate::{Out, VoterEffect};

/// A voter writes about 40 MB a second at the log's top speed.
const MEASURE_EVERY: Duration = Duration::from_millis(500);
/// Writes may be waiting for a voter that is short of space, so it looks more often.
const MEASURE_EVERY_WHILE_SHORT: Duration = Duration::from_millis(100);
/// Room for the log that is kept, a checkpoint and a step of compaction.
const BASE_RESERVE_BYTES: u64 = 192 << 20;
/// A voter with less than this free is short of space. It is enough for the writes that are under
/// way, and for the checkpoint that then clears a retired run.
const MIN_FREE_BYTES: u64 = 128 << 20;
/// It stays short until it has this much more, so that writes do not start and stop all the time.
const HYSTERESIS_BYTES: u64 = 32 << 20;
/// The parts of the log's own reserve that claims leave alone, and that retirements do too.
const KEPT_FOR_RETIREMENTS: f64 = 0.75;
const KEPT_FOR_ELECTIONS: f64 = 0.125;

/// What a voter has room for. Each includes those above it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RoomFor {
    /// Reads need a leader.
    Elections,
    /// These may free the disks.
    Retirements,
    Healing,
    #[default]
    Writes,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct DiskUsage {
    log_reserves_left: f64,
    bytes_for_claims: u64,
    free_bytes: u64,
    log_bytes: u64,
    table_bytes: u64,
}

/// Asks for the [`DiskUsage`] of the folder that has this table.
pub(crate) struct Measure(pub Arc<dyn Table>);

impl DiskUsage {
    /// Whether the log may grow for the sake of absent voters. It shrinks again well before the voter
    /// would be short of space.
    pub fn has_room_to_spare(&self, quota_bytes: Option<u64>) -> bool {
        let used_bytes = self.log_bytes + self.table_bytes;
        self.free_bytes >= BASE_RESERVE_BYTES + self.table_bytes
            && quota_bytes.is_none_or(|quota| quota >= 2 * used_bytes + HYSTERESIS_BYTES)
    }

    pub fn measure(disk: &dyn Disk, log: &LogWriter, table: &dyn Table) -> io::Result<DiskUsage> {
        let mut log_bytes = 0;
        for name in disk.list()? {
            log_bytes += match disk.open_read_only(&name, Access::Buffered) {
                // The log was trimmed just now.
                Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
                file => file?.used_bytes()?,
            };
        }
        let free_bytes = disk.free_bytes()?;
        let log_reserves_left = log.reserves_left(free_bytes);
        let bytes_for_claims =
            ((log_reserves_left - KEPT_FOR_RETIREMENTS) * log.reserve_bytes() as f64) as u64;
        Ok(DiskUsage {
            log_reserves_left,
            bytes_for_claims,
            free_bytes,
            log_bytes,
            table_bytes: table.used_bytes(),
        })
    }
}

#[derive(Default)]
pub(crate) struct Headroom {
    /// Never, while a measurement is out.
    measure_at: Time,
    pub own_room: RoomFor,
    table_bytes: u64,
    /// See [`VoterInput::Quota`](crate::VoterInput::Quota).
    pub quota_bytes: Option<u64>,
    /// When each other voter last told this one, as its leader, that it is short of space.
    reports: BTreeMap<ServerId, (Time, RoomFor)>,
    /// The leader's verdict, whether that is this voter or another.
    pub log_is_full: bool,
    /// That of a majority, as far as this voter can judge.
    pub room_of_log: RoomFor,
    /// Until then, a new leader takes the others to have no more room than it has.
    reports_due_at: Time,
    /// What claims may take of this voter's disk until it is measured again. They can outrun any report.
    bytes_for_claims: u64,
    /// The size of the batch that this did not suffice for.
    refused_bytes: u64,
}

impl Headroom {
    pub fn poll(&mut self, now: Time, table: &Arc<dyn Table>, out: &mut Out) {
        if now >= self.measure_at {
            self.measure_at = Time::NEVER;
            Measure(table.clone()).submit(out);
        }
    }

    pub fn on_measured(&mut self, now: Time, usage: DiskUsage, out: &mut Out) {
        let extra = if self.is_short() { HYSTERESIS_BYTES } else { 0 };
        let used_bytes = usage.log_bytes + usage.table_bytes;
        let is_short = usage.free_bytes < MIN_FREE_BYTES + extra
            || self.quota_bytes.is_some_and(|it| it < used_bytes + extra);
        if is_short && !self.is_short() {
            tracing::warn!(
                usage.free_bytes,
                self.quota_bytes,
                used_bytes,
                "the voter's disk is nearly full; retire a run"
            );
        }
        self.own_room = match usage.log_reserves_left {
            _ if !is_short => RoomFor::Writes,
            left if left < KEPT_FOR_ELECTIONS => RoomFor::Elections,
            left if left < KEPT_FOR_RETIREMENTS => RoomFor::Retirements,
            _ => RoomFor::Healing,
        };
        self.measure_at = now + if is_short { MEASURE_EVERY_WHILE_SHORT } else { MEASURE_EVERY };
        (self.table_bytes, self.bytes_for_claims) = (usage.table_bytes, usage.bytes_for_claims);
        out.effects.push(VoterEffect::Space {
            used_bytes,
            // The table can double, or a snapshot can put a second one beside it.
            reserve_bytes: BASE_RESERVE_BYTES + usage.table_bytes,
        });
    }

    pub fn is_short(&self) -> bool {
        self.own_room < RoomFor::Writes
    }

    /// Call on each turn until this voter has taken up the lead.
    pub fn on_following(&mut self, now: Time) {
        (self.room_of_log, self.reports_due_at) = (self.own_room, now + PEER_PROBE * 2);
    }

    /// Whether the leader may propose a batch of this size. If not, the log is rationed.
    pub fn spend(&mut self, now: Time, bytes: u64) -> bool {
        let fits = self.has_room_for(now, bytes);
        if fits {
            (self.bytes_for_claims, self.refused_bytes) =
                (self.bytes_for_claims.saturating_sub(bytes), 0);
        } else {
            (self.room_of_log, self.refused_bytes) = (RoomFor::Retirements, bytes);
        }
        fits
    }

    fn has_room_for(&self, now: Time, bytes: u64) -> bool {
        let others_could_go_on = !self.log_is_full && now >= self.reports_due_at;
        !self.is_short() || others_could_go_on || bytes <= self.bytes_for_claims
    }

    /// For the leader: whether the log lives on its reserve.
    pub fn is_rationed(&self) -> bool {
        self.room_of_log < RoomFor::Healing
    }

    /// The free space that a server needs to take a new seat: a table like this one, and its reserve.
    pub fn bytes_for_a_seat(&self) -> u64 {
        BASE_RESERVE_BYTES + 2 * self.table_bytes
    }

    pub fn on_report(&mut self, now: Time, from: ServerId, room: RoomFor) {
        self.reports.retain(|_, (at, _)| now - *at < VOTER_SPACE_REPORT_LIFE);
        self.reports.insert(from, (now, room));
    }

    pub fn on_room_reported(&mut self, from: ServerId) {
        self.reports.remove(&from);
    }

    /// The voters that are short of space, in order. Only the leader hears of the others.
    pub fn short_voters(&self, now: Time, me: ServerId) -> Vec<ServerId> {
        let recent = self.reports.iter().filter(|(_, (at, _))| now - *at < VOTER_SPACE_REPORT_LIFE);
        let mut short = Vec::from_iter(recent.map(|(&server, _)| server));
        short.extend(self.is_short().then_some(me));
        short.sort();
        short
    }

    /// For the leader. A minority that is short stops nothing, just as a minority that is dead.
    pub fn judge(
        &mut self,
        now: Time,
        me: ServerId,
        seats: &[Seat],
        majority: usize,
        peers: &[PeerStatus],
    ) {
        let short = self.short_voters(now, me);
        let answers = |seat: &Seat| {
            peers
                .iter()
                .find(|peer| peer.seat == seat.id)
                .is_none_or(|it| it.silent_for < VOTER_SPACE_REPORT_LIFE)
        };
        let voters = seats.iter().filter(|seat| seat.joining.is_none());
        let (without_room, with_room): (Vec<&Seat>, Vec<&Seat>) =
            voters.filter(|seat| answers(seat)).partition(|seat| short.contains(&seat.server));
        let is_full = !without_room.is_empty() && with_room.len() < majority;
        if is_full && !self.log_is_full {
            tracing::error!(
                ?short,
                "the voters' disks are full, so writes are refused; retire a run"
            );
        }
        self.log_is_full = is_full;
        let room_of =
            |seat: &&Seat| self.reports.get(&seat.server).map_or(self.own_room, |it| it.1);
        let mut rooms = Vec::from_iter(without_room.iter().map(room_of));
        rooms.sort();
        let needed = rooms.into_iter().rev().take(majority.saturating_sub(with_room.len()));
        let presumed = (now < self.reports_due_at).then_some(self.own_room);
        let spent = (!self.has_room_for(now, self.refused_bytes)).then_some(RoomFor::Retirements);
        self.room_of_log = needed.chain(presumed).chain(spent).min().unwrap_or_default();
    }
}
