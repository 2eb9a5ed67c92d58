//! What a run records, and its file format: one JSON object a line, a header first.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, BufRead, Write};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Blocks, Digest, Host};

pub const FORMAT_VERSION: u32 = 1;

/// Nanoseconds since the load began, by the clock of the host that recorded them.
pub type Nanos = u64;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;

/// All that was seen of one run. The lists may be in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    pub header: Header,
    /// How far each host's clock may be from the conductor's, either way. Absent means exact.
    pub clock_error_ns: BTreeMap<Host, Nanos>,
    pub ops: Vec<Op>,
    pub faults: Vec<Fault>,
    /// When every fault had been undone. From then on, each chunk that was acknowledged or read
    /// must be read back by [`Host::Conductor`].
    pub healed_ns: Option<Nanos>,
    /// The disks as they were once healing had ended.
    pub audit: Option<Audit>,
    pub unsynced: Vec<Unsynced>,
    pub known_bad: Vec<KnownBad>,
    pub peaks: Vec<Peak>,
    pub room: Vec<Room>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// How many servers the cluster had at the start, numbered from 0.
    pub servers: u16,
    /// How long a server may be away before its copies are rebuilt.
    pub repair_after_ns: Nanos,
    /// Whether the log waits for every server after a power cut, and not for all but two.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_every_server: bool,
    /// The space that each server may use, if it is limited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk_bytes: Option<u64>,
    /// When hosts stop waiting for answers, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub calls_end_ns: Option<Nanos>,
    /// If the runs are series. Otherwise every ID is judged as a chunk's, whatever its name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub series: Option<Blocks>,
}

/// One call of a client. A write that is refused and sent again is several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    pub host: Host,
    pub id: String,
    pub call: Call,
    /// When the workload wanted it done. The attempts of one write share this.
    pub due_ns: Nanos,
    /// Taken before the call.
    pub invoke_ns: Nanos,
    /// Taken after the answer, or when the host stopped waiting for one.
    pub return_ns: Nanos,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Put(Content),
    Get,
    Locate,
    /// Retires a run. The operation's ID is the run's prefix, with its closing slash.
    Retire,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Content {
    pub digest: Digest,
    pub size: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub generation: u32,
    /// Server numbers.
    pub holders: Vec<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Acked(Placement),
    /// A `get` returned these bytes, as hashed by the caller.
    Read(Content),
    Located {
        content: Content,
        placement: Placement,
        confirmed: bool,
    },
    NotFound,
    Unavailable,
    NoMajority,
    Busy,
    Conflict,
    /// The ID belongs to a retired run. For [`Call::Retire`] this is success.
    Retired,
    /// Any other error. No workload should meet one.
    Failed(String),
    /// No answer came before the run ended or the host died. A write may still take effect.
    Open,
    /// Due, but never handed to a client.
    Unsent,
}

impl Outcome {
    /// Whether a write has had its final answer.
    pub fn settles(&self) -> bool {
        matches!(self, Outcome::Acked(_) | Outcome::Conflict | Outcome::Retired)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    PowerLoss,
    Wipe,
    Rollback,
    SlowLink,
    SlowDisk,
    DiskFull,
    BitRot,
    Partition,
    BurstLoss,
    AddServers,
    LossyLink,
}

/// How old a disk is when it returns from [`FaultKind::Rollback`].
pub const ROLLBACK_NS: Nanos = 5 * SECOND;

impl FaultKind {
    /// Whether it ends the target's process.
    pub fn stops(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::Wipe | Self::Rollback)
    }

    /// Whether it destroys copies that were durable.
    pub fn destroys(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback | Self::BitRot)
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for FaultKind {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<FaultKind, Self::Err> {
        FaultKind::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

/// A fault as it was applied, by the conductor's clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    /// For `add_servers`, the new ones.
    pub targets: Vec<Host>,
    /// Taken before it was applied.
    pub start_ns: Nanos,
    /// Taken before it was undone, if it ever was.
    pub end_ns: Option<Nanos>,
    /// The longest that applying it, or undoing it, may have taken.
    pub slack_ns: Nanos,
    /// A partition that loses only what the targets send.
    pub one_way: bool,
    /// The servers that had seats when it began.
    pub voters: Vec<u16>,
    /// Those of them that were still joining, and so had no vote yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub learners: Vec<u16>,
    /// The targets that were drained instead, until its end.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drained: Vec<Host>,
    /// The targets of a `slow_disk` whose disks finished nothing at all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hung: Vec<Host>,
    /// The targets of a `kill` or `power_loss` that ran on with failing disks until its end.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failing: Vec<Host>,
    /// The servers among the targets of a `lossy_link`, with each time from and to which it stopped one of
    /// their streams for 0.6 s or more. Only the simulator knows these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silences: Vec<(u16, Nanos, Nanos)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    /// The servers whose disks were read.
    pub servers: Vec<u16>,
    /// Every committed placement.
    pub records: Vec<Record>,
    /// Every copy on those disks.
    pub copies: Vec<DiskCopy>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub id: String,
    pub content: Content,
    pub placement: Placement,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskCopy {
    pub server: u16,
    pub id: String,
    /// What the copy claims to be.
    pub content: Content,
    /// Whether its bytes are that.
    pub good: bool,
}

/// An acknowledgement named a holder that would not have had the bytes after a power cut at that
/// moment. Only a simulator can see this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsynced {
    pub at_ns: Nanos,
    pub id: String,
    pub generation: u32,
    pub server: u16,
    /// The placement that the log had at that moment. If the run is retired soon after, no call or
    /// audit ever shows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed: Option<Placement>,
}

/// An acknowledgement named a holder whose disk had told it that the copy was damaged. Only a
/// simulator can see this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownBad {
    pub at_ns: Nanos,
    pub id: String,
    pub writer: Host,
    pub server: u16,
    pub known_since_ns: Nanos,
}

/// A time in which a server had room for chunks, and the voters for their records. Only a simulator
/// records these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    pub server: u16,
    pub from_ns: Nanos,
    pub to_ns: Nanos,
}

/// The most that a writer sent in any 100 ms, as the fabric counted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peak {
    pub host: Host,
    pub bytes: u64,
    pub bound_bits_per_s: u64,
}

impl Peak {
    pub const WINDOW_NS: Nanos = 100 * MILLISECOND;
    const BURST_BYTES: f64 = 256.0 * 1024.0;

    /// Above 1 if the writer broke its bound.
    pub fn over_bound(&self) -> f64 {
        let window_s = Self::WINDOW_NS as f64 / SECOND as f64;
        self.bytes as f64 / (self.bound_bits_per_s as f64 / 8.0 * window_s + Self::BURST_BYTES)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    History {
        version: u32,
        #[serde(flatten)]
        header: Header,
    },
    Clock {
        host: Host,
        error_ns: Nanos,
    },
    Op(Op),
    Fault(Fault),
    HealedNs(Nanos),
    Audited(Vec<u16>),
    Record(Record),
    Copy(DiskCopy),
    Unsynced(Unsynced),
    KnownBad(KnownBad),
    Peak(Peak),
    Room(Room),
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("cannot read the history: {0}")]
    Io(#[from] io::Error),
    #[error("line {0} is not part of a history ({1}); record one with `bench --history FILE`")]
    Malformed(usize, serde_json::Error),
    #[error("the history has no header; record one with `bench --history FILE`")]
    NoHeader,
    #[error("the history has format {0}, not {FORMAT_VERSION}; check it with its own chunkcast")]
    Version(u32),
}

impl History {
    /// Reads one history, or several hosts' parts of one that were joined end to end.
    pub fn read(input: impl BufRead) -> Result<History, ReadError> {
        let mut history = History::default();
        let mut has_header = false;
        for (number, text) in (1..).zip(input.lines()) {
            let text = text?;
            if text.trim().is_empty() {
                continue;
            }
            match serde_json::from_str(&text).map_err(|why| ReadError::Malformed(number, why))? {
                Line::History { version: FORMAT_VERSION, header } => {
                    has_header = true;
                    history.header = history.header.or(header);
                }
                Line::History { version, .. } => return Err(ReadError::Version(version)),
                Line::Clock { host, error_ns } => history.doubt_clock(host, error_ns),
                Line::Op(op) => history.ops.push(op),
                Line::Fault(fault) => history.faults.push(fault),
                Line::HealedNs(at) => history.healed_ns = Some(at),
                Line::Audited(all) => history.audit.get_or_insert_default().servers.extend(all),
                Line::Record(record) => history.audit.get_or_insert_default().records.push(record),
                Line::Copy(copy) => history.audit.get_or_insert_default().copies.push(copy),
                Line::Unsynced(unsynced) => history.unsynced.push(unsynced),
                Line::KnownBad(known_bad) => history.known_bad.push(known_bad),
                Line::Peak(peak) => history.peaks.push(peak),
                Line::Room(room) => history.room.push(room),
            }
        }
        if has_header { Ok(history) } else { Err(ReadError::NoHeader) }
    }

    pub fn write(&self, output: impl Write) -> io::Result<()> {
        let mut output = io::BufWriter::new(output);
        let header = Line::History { version: FORMAT_VERSION, header: self.header.clone() };
        let clocks = self.clock_error_ns.iter();
        let audit = self.audit.iter().flat_map(|audit| {
            std::iter::once(Line::Audited(audit.servers.clone()))
                .chain(audit.records.iter().cloned().map(Line::Record))
                .chain(audit.copies.iter().cloned().map(Line::Copy))
        });
        let lines = std::iter::once(header)
            .chain(clocks.map(|(&host, &error_ns)| Line::Clock { host, error_ns }))
            .chain(self.faults.iter().cloned().map(Line::Fault))
            .chain(self.healed_ns.map(Line::HealedNs))
            .chain(self.ops.iter().cloned().map(Line::Op))
            .chain(self.unsynced.iter().cloned().map(Line::Unsynced))
            .chain(self.known_bad.iter().cloned().map(Line::KnownBad))
            .chain(self.peaks.iter().copied().map(Line::Peak))
            .chain(self.room.iter().copied().map(Line::Room))
            .chain(audit);
        for line in lines {
            serde_json::to_writer(&mut output, &line)?;
            output.write_all(b"\n")?;
        }
        output.flush()
    }

    /// Adds another host's part of the same run.
    pub fn merge(&mut self, part: History) {
        self.header = std::mem::take(&mut self.header).or(part.header);
        for (host, error_ns) in part.clock_error_ns {
            self.doubt_clock(host, error_ns);
        }
        self.ops.extend(part.ops);
        self.faults.extend(part.faults);
        self.healed_ns = self.healed_ns.or(part.healed_ns);
        self.unsynced.extend(part.unsynced);
        self.known_bad.extend(part.known_bad);
        self.peaks.extend(part.peaks);
        self.room.extend(part.room);
        if let Some(theirs) = part.audit {
            let audit = self.audit.get_or_insert_default();
            audit.servers.extend(theirs.servers);
            audit.records.extend(theirs.records);
            audit.copies.extend(theirs.copies);
        }
    }

    fn doubt_clock(&mut self, host: Host, error_ns: Nanos) {
        let known = self.clock_error_ns.entry(host).or_default();
        *known = error_ns.max(*known);
    }

    /// The IDs that were acknowledged or read, sorted: what the final read-back must cover.
    pub fn promised_ids(&self) -> Vec<&str> {
        let promises = |op: &&Op| {
            matches!(op.outcome, Outcome::Acked(_) | Outcome::Read(_) | Outcome::Located { .. })
        };
        let mut ids: Vec<&str> = self.ops.iter().filter(promises).map(|op| &*op.id).collect();
        ids.sort_unstable();
        ids.dedup();
        ids
    }
}

impl Header {
    /// A host that records only its own calls may leave the header empty.
    fn or(self, other: Header) -> Header {
        if self == Header::default() { other } else { self }
    }
}
