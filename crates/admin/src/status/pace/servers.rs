//! Finding the servers that stand out from the others, and why.

use chunkcast_wire::{DiskTime, Recent, Refusal, ServerId, ServerStatus};

use super::words::{millis, speed};
use super::{Finding, Kind, Look};

/// Sound servers differ by nearly this factor by chance.
const MARGIN: f64 = 4.0;
/// Less lateness than this, or a disk that is slower by less, costs no frame.
const NOTABLE_LATE_US: f64 = 20e3;
const NOTABLE_DISK_US: f64 = 50e3;
/// Each of these has a second, stricter value for while a writer is behind. Its own slow link makes the
/// ports that it happens to use seem slow and lossy.
///
/// The NACKs that a lossy port sends for each packet.
const NOTABLE_NACKS: (f64, f64) = (0.01, 0.05);
/// A server with less than this part of the usual chunks is avoided. With no other sign, the second holds.
const AVOIDED_SHARE: (f64, f64) = (0.3, 0.08);
const FEWEST_NACKS: u64 = 20;
/// With fewer chunks for the usual server, or a shorter time, a small share of them may be chance.
const FEWEST_CHUNKS: f64 = 20.0;
const SHORTEST_SPAN_MS: u32 = 3000;

/// The middle one of the others. Of two it is the lower.
fn usual(others: impl Iterator<Item = f64>) -> Option<f64> {
    let mut others = Vec::from_iter(others);
    let middle = others.len().checked_sub(1)? / 2;
    Some(*others.select_nth_unstable_by(middle, f64::total_cmp).1)
}

fn finding(server: ServerId, kind: Kind, why: String) -> Finding {
    Finding { kind, name: server.to_string(), server: Some(server), why }
}

/// One server, beside the rest.
struct Case<'a> {
    server: ServerId,
    own: &'a Recent,
    others: Vec<&'a Recent>,
    is_a_writer_behind: bool,
}

pub fn judge(look: &Look, is_a_writer_behind: bool) -> Vec<Finding> {
    let vitals_of = |it: &ServerStatus| look.vitals.get(&it.member.location.server);
    let is_in_use = |it: &&ServerStatus| {
        let refusal = vitals_of(it).map_or(Some(Refusal::Unavailable), |it| it.refusal);
        it.member.takes_writes()
            && matches!(refusal, None | Some(Refusal::Busy | Refusal::LogBehind))
    };
    let in_use = Vec::from_iter(look.servers.iter().filter(is_in_use).filter_map(vitals_of));
    let (mut findings, mut avoided) = (Vec::new(), Vec::new());
    for status in look.servers.iter().filter(|it| it.up) {
        let server = status.member.location.server;
        let Some(vitals) = vitals_of(status) else {
            findings.push(finding(server, Kind::Server, "does not answer".into()));
            continue;
        };
        let others = in_use.iter().filter(|it| it.server != server).map(|it| &it.recent).collect();
        let case = Case { server, own: &vitals.recent, others, is_a_writer_behind };
        let share = case.share().filter(|_| is_in_use(&status));
        // A late process makes its disks and its port seem slow too.
        let cause = (case.late_process())
            .or_else(|| case.slow_disk(vitals.working_disks))
            .or_else(|| case.lossy_port())
            .or_else(|| case.slow_port(share?));
        findings.extend(cause);
        avoided.extend(share.and_then(|share| case.avoided(share)));
    }
    // Writers avoid whole groups, and with them sound servers that are mostly in those.
    let listed = look.servers.iter().filter(|it| !it.member.fenced);
    if findings.is_empty() && in_use.len() == listed.count() { avoided } else { findings }
}

impl Case<'_> {
    fn usual(&self, figure: impl Fn(&Recent) -> Option<f64>) -> Option<f64> {
        usual(self.others.iter().filter_map(|it| figure(it)))
    }

    fn bar(&self, (usual, strict): (f64, f64)) -> f64 {
        if self.is_a_writer_behind { strict } else { usual }
    }

    /// The chunks that it keeps, as a part of what is usual with its class of disk.
    fn share(&self) -> Option<f64> {
        let is_alike =
            |it: &Recent| it.disk_class == self.own.disk_class && it.span_ms >= SHORTEST_SPAN_MS;
        let chunks = self.usual(|it| is_alike(it).then_some(it.kept_chunks as f64))?;
        let rate = self.usual(|it| is_alike(it).then(|| it.rate(it.kept_chunks)))?;
        (is_alike(self.own) && chunks >= FEWEST_CHUNKS)
            .then(|| self.own.rate(self.own.kept_chunks) / rate)
    }

    fn late_process(&self) -> Option<Finding> {
        let (own, usual) = (f64::from(self.own.late_us), self.usual(|it| Some(it.late_us.into()))?);
        (own > MARGIN * usual + NOTABLE_LATE_US).then(|| {
            let why = format!("runs {} late, and others {}", millis(own), millis(usual));
            finding(self.server, Kind::Server, why)
        })
    }

    fn slow_disk(&self, disks: u64) -> Option<Finding> {
        let DiskTime { disk, class, write_us, is_last_only } = self.own.slowest_disk?;
        // One slow write tells something only if the disk would have had more since, had it been sound.
        if is_last_only
            && self.usual(|it| Some(it.kept_chunks as f64))? < FEWEST_CHUNKS * disks as f64
        {
            return None;
        }
        // The other servers' slowest disks, so that the worst of many is not held against the usual one.
        let time = |it: Option<DiskTime>| {
            it.filter(|it| it.class == class).map(|it| f64::from(it.write_us))
        };
        let usual = self.usual(|it| time(it.slowest_disk).or(time(it.quickest_disk)));
        let (own, usual) = (f64::from(write_us), usual.or(time(self.own.quickest_disk))?);
        (own > MARGIN * usual + NOTABLE_DISK_US + 2e6 * class.cycle().as_secs_f64()).then(|| {
            let why = format!("takes {} for a chunk, and others {}", millis(own), millis(usual));
            let name = format!("{} disk {disk}", self.server);
            Finding { name, ..finding(self.server, Kind::Disk, why) }
        })
    }

    /// A port's estimate of itself dips for harmless reasons, so writers must have turned away from it too.
    fn slow_port(&self, share: f64) -> Option<Finding> {
        let own = self.own.port_bytes_s? as f64;
        let usual = self.usual(|it| Some(it.port_bytes_s.map_or(f64::INFINITY, |it| it as f64)))?;
        // An estimate that is being forgotten grows without bound, and is still less than none.
        let is_a_limit = own < MARGIN * self.usual(|it| Some(it.rate(it.kept_bytes)))?;
        (is_a_limit && MARGIN * own < usual && share < self.bar(AVOIDED_SHARE)).then(|| {
            let why = format!("carries at most {}, so writers avoid it", speed(own));
            finding(self.server, Kind::Port, why)
        })
    }

    fn lossy_port(&self) -> Option<Finding> {
        let nacks = |it: &Recent| (it.pieces > 0).then(|| it.nacks as f64 / it.pieces as f64);
        let (own, usual) = (nacks(self.own)?, self.usual(nacks)?);
        (own > MARGIN * usual + self.bar(NOTABLE_NACKS) && self.own.nacks >= FEWEST_NACKS).then(
            || {
                let (own, usual) = (100.0 * own, 100.0 * usual);
                let why = format!("loses packets: {own:.1} NACKs for 100, and others {usual:.1}");
                finding(self.server, Kind::Port, why)
            },
        )
    }

    fn avoided(&self, share: f64) -> Option<Finding> {
        (share < AVOIDED_SHARE.1).then(|| {
            let why = format!("is avoided by writers: it gets {:.0}% of the usual", 100.0 * share);
            finding(self.server, Kind::Server, why)
        })
    }
}
