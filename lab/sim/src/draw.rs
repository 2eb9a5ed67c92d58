//! Draws a small cluster, a load and a mix of faults from a seed.
//!
//! Each seed turns on only some kinds of trouble. Rare bugs show sooner under a few kinds of fault
//! in plenty than under a little of everything.
//!
//! Draws stay within what a cluster must get over with no operator. Only two servers ever lose
//! copies. One of them may lose its disk again and again, whatever else fails; both do so only in
//! runs where no other voter restarts, or in a theme of their own. The one
//! exception is a storyline in which three servers that do not vote lose their disks together.
//!
//! Almost half of the seeds also have a [`Theme`].
//!
//! Seeds from [`FIRST_HEAVY_SEED`] on also draw frames of 4 MB, dozens of writers, and link rates that
//! nobody is told.
//! The [`GREY_SEEDS`] add machines that lose packets, flap, stall or are slow.
//! The [`UPGRADE_SEEDS`] add an upgrade.
//! The [`LIMIT_SEEDS`] draw cases of their own.

mod grey;
mod limits;
mod themes;
mod upgrade;

use std::ops::Range;

use chunkcast_workload::{
    Cluster, Disk, Fabric, FaultKind, FaultSpec, Host, Pick, Readers, Target, Targets, Workload,
    Writers, mix,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub use self::limits::{LIMIT_SEEDS, Limit, draw_limit};
use self::themes::Theme;
use crate::seeds::{PINNED_SEEDS, has_multicast};
use crate::{Hazards, Transport, transport_of};

pub const FIRST_HEAVY_SEED: u64 = 10_000_000;
/// From here on servers have hard disks, and some have flash too.
pub const FIRST_HARD_SEED: u64 = 20_000_000;
pub const GREY_SEEDS: Range<u64> = 4_000_000..5_000_000;
pub const UPGRADE_SEEDS: Range<u64> = 9_000_000..10_000_000;
/// Long enough for the last fault to end, and for the checker to insist that every write settles.
const DRAIN_S: f64 = 25.0;
const KINDS: [FaultKind; 12] = {
    use FaultKind::*;
    [
        Kill, Pause, PowerLoss, Wipe, Rollback, SlowLink, SlowDisk, DiskFull, BitRot, Partition,
        BurstLoss, AddServers,
    ]
};

struct Dice(SmallRng);

pub fn draw(seed: u64) -> Workload {
    if LIMIT_SEEDS.contains(&seed) {
        return draw_limit(seed).0;
    }
    let mut dice = Dice(SmallRng::seed_from_u64(mix(&[seed])));
    let duration_s = dice.one_of(&[2.0, 4.0, 6.0, 12.0]);
    let mut workload = Workload {
        duration_s,
        drain_s: DRAIN_S,
        seed,
        cluster: Cluster {
            servers: dice.one_of(&[3, 4, 5, 6, 6, 7, 8, 9, 12, 12, 18]),
            racks: dice.one_of(&[1, 2, 3, 6, 6]),
            repair_after_s: dice.one_of(&[1.0, 2.0, 4.0, 10.0]),
            ..Cluster::default()
        },
        fabric: dice.fabric(),
        disk: Disk {
            write_mb_s: dice.one_of(&[100.0, 1500.0]),
            fsync_us: dice.one_of(&[50, 500, 500, 8000]),
            ..Disk::default()
        },
        writers: dice.writers(duration_s),
        readers: Readers {
            count: dice.one_of(&[1, 2]),
            reads_per_s: dice.one_of(&[100.0, 400.0]) / duration_s,
            pick: dice.one_of(&[Pick::Latest, Pick::Zipf, Pick::Uniform]),
            absent_share: dice.one_of(&[0.1, 0.5]),
            ..Readers::default()
        },
        ..Workload::default()
    };
    if seed >= FIRST_HEAVY_SEED {
        Dice(SmallRng::seed_from_u64(mix(&[seed, 30]))).add_weight(Theme::of(seed), &mut workload);
    }
    if !has_multicast(seed) {
        workload.fabric.multicast = false;
        // Smaller chunks go by three unicasts, unless several share a transfer.
        if !matches!(Theme::of(seed), Theme::FillingDisks | Theme::Overload) {
            workload.writers.sizes.push((100_000, 0.3));
        }
    }
    if seed >= FIRST_HARD_SEED && !PINNED_SEEDS.contains(&seed) {
        let mut dice = Dice(SmallRng::seed_from_u64(mix(&[seed, 40])));
        workload.disk.hard_disks = dice.one_of(&[1, 1, 2, 20]);
        workload.disk.servers_with_flash = dice.one_of(&[0, 0, 4, 99]);
    }
    workload.faults = dice.faults(&workload);
    Dice(SmallRng::seed_from_u64(mix(&[seed, 1]))).add_storylines(&mut workload);
    match Theme::of(seed) {
        Theme::Plain => {
            Dice(SmallRng::seed_from_u64(mix(&[seed, 11]))).add_late_retries(&mut workload)
        }
        theme => Dice(SmallRng::seed_from_u64(mix(&[seed, 21]))).add_theme(theme, &mut workload),
    }
    if GREY_SEEDS.contains(&seed) && !PINNED_SEEDS.contains(&seed) {
        Dice(SmallRng::seed_from_u64(mix(&[seed, 40]))).add_grey_faults(&mut workload);
    }
    if UPGRADE_SEEDS.contains(&seed) {
        Dice(SmallRng::seed_from_u64(mix(&[seed, 50]))).add_rolling_restarts(&mut workload);
    }
    workload.faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    workload.cluster.copysets = may_need_resume(&workload);
    workload
}

/// By default a log beside two empty voters, or one of three, waits for `resume`. No simulated admin
/// runs that.
fn may_need_resume(workload: &Workload) -> bool {
    let is_wiped = |&number: &u16| {
        let mut wipes = workload.faults.iter().filter(|it| it.kind == FaultKind::Wipe);
        wipes.any(|it| it.target.0.contains(&Target::Host(Host::Server(number))))
    };
    let founders = workload.cluster.servers.min(5);
    (0..founders).filter(is_wiped).count() >= if founders == 3 { 1 } else { 2 }
}

/// A quarter of the seeds have no hazards.
pub fn draw_hazards(seed: u64) -> Hazards {
    if LIMIT_SEEDS.contains(&seed) {
        return Hazards::default();
    }
    let mut dice = Dice(SmallRng::seed_from_u64(mix(&[seed, 2])));
    let untold = |salt, percent| seed >= FIRST_HEAVY_SEED && mix(&[seed, salt]) % 100 < percent;
    let (untold_servers, untold_writers) = (untold(31, 50), untold(32, 30));
    let untold_of_no_multicast = !has_multicast(seed) && transport_of(seed) == Transport::Multicast;
    let upgrade = UPGRADE_SEEDS.contains(&seed).then(|| upgrade::plan(seed));
    let least = Hazards {
        untold_servers,
        untold_writers,
        untold_of_no_multicast,
        upgrade,
        ..Hazards::default()
    };
    if dice.0.random_bool(0.25) {
        return least;
    }
    Hazards {
        disk_errors: dice.0.random_bool(0.7),
        hung_disks: dice.0.random_bool(0.7),
        drains: dice.0.random_bool(0.6),
        stream_resets: dice.0.random_bool(0.4),
        drift_ppm: dice.one_of(&[0, 100, 10_000]),
        short_log: dice.0.random_bool(0.7),
        routine_scrub: dice.0.random_bool(0.3),
        extra_disks: dice.one_of(&[0, 0, 1, 2]),
        followers: dice.0.random_bool(0.5),
        prompt_scrub: dice.0.random_bool(0.4),
        ..least
    }
}

impl Dice {
    fn add_weight(&mut self, theme: Theme, workload: &mut Workload) {
        // These two have thousands of chunks, and the first has disks that hold no frame.
        if self.0.random_bool(0.35) && !matches!(theme, Theme::FillingDisks | Theme::Overload) {
            workload.writers.sizes.extend([(1_200_000, 0.04), (4_000_000, 0.01)]);
        }
        if self.0.random_bool(0.2) {
            workload.writers.count = self.one_of(&[24, 32, 64]);
        }
    }

    /// Sequences that independent faults would seldom make.
    fn add_storylines(&mut self, workload: &mut Workload) {
        use FaultKind::*;
        if self.0.random_bool(0.15) {
            let kind = self.one_of(&[Kill, Pause, PowerLoss]);
            let writer = Targets(vec![Target::Host(Host::Writer(0))]);
            let fault = self.fault(kind, writer, workload);
            workload.faults.push(fault);
        }
        // Voters go one after another, each for long enough to lose its seat.
        if workload.cluster.servers >= 6 && self.0.random_bool(0.08) {
            let stretch = 24.0 / workload.duration_s;
            (workload.duration_s, workload.cluster.repair_after_s) = (24.0, 1.0);
            workload.writers.chunks_per_s /= stretch;
            workload.readers.reads_per_s /= stretch;
            let lost = workload.faults.iter().filter(|it| matches!(it.kind, Wipe | Rollback));
            let first = lost.clone().next().map(|fault| &fault.target);
            let two_lost = lost.clone().any(|fault| Some(&fault.target) != first);
            let kind =
                self.one_of(&[if two_lost { Pause } else { Kill }, Pause, Partition, DiskFull]);
            let target =
                Targets(vec![self.one_of(&[Target::Leader, Target::Voters(1), Target::Voters(2)])]);
            let (for_s, every_s) = self.one_of(&[(1.6, 1.7), (2.5, 3.0), (5.0, 2.5)]);
            let fault = self.fault(kind, target, workload);
            workload.faults.push(FaultSpec { at_s: 0.5, for_s: Some(for_s), every_s, ..fault });
        }
    }

    /// Retries that come long after the first write, when its holders may be gone. In a small
    /// cluster that is slow to fence, some then find all three destroyed and still in the record.
    fn add_late_retries(&mut self, workload: &mut Workload) {
        use FaultKind::*;
        workload.writers.resend_after_ms = self.one_of(&[0.0, 0.0, 300.0, 1000.0]);
        let Cluster { servers, repair_after_s, .. } = workload.cluster;
        let loses_disks = workload.faults.iter().any(|fault| fault.kind.destroys());
        if !(8..=9).contains(&servers) || repair_after_s < 4.0 || loses_disks {
            return;
        }
        // Only about one chunk in fifty has those three holders, so there must be many retries.
        workload.writers.retry_share = 1.0;
        workload.writers.conflict_share = 0.0;
        workload.writers.chunks_per_s *= 3.0;
        workload.writers.resend_after_ms = workload.duration_s * 400.0;
        let last_three = (servers - 3..servers).map(|number| Target::Host(Host::Server(number)));
        let kind = self.one_of(&[Wipe, Wipe, Wipe, BitRot]);
        let fault = self.fault(kind, Targets(last_three.collect()), workload);
        let (at_s, for_s) = (workload.duration_s / 2.0, fault.for_s.map(|_| 3.0));
        workload.faults.push(FaultSpec { at_s, for_s, every_s: 0.0, ..fault });
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).expect("there are choices")
    }

    fn fabric(&mut self) -> Fabric {
        let link_mbit = self.one_of(&[0.0, 100.0, 1000.0, 10_000.0]);
        let delay_us = self.one_of(&[5, 100, 100, 2000]);
        Fabric {
            writer_link_mbit: link_mbit,
            server_link_mbit: link_mbit,
            uplink_mbit: link_mbit * self.one_of(&[0.0, 0.0, 2.0]),
            buffer_kib: self.one_of(&[256, 4096]),
            delay_us,
            jitter_us: delay_us * self.one_of(&[0, 1]),
            loss: self.one_of(&[0.0, 0.001, 0.01, 0.05]),
            duplicate: self.one_of(&[0.0, 0.0, 0.02]),
            reorder: self.one_of(&[0.0, 0.0, 0.05]),
            corrupt: self.one_of(&[0.0, 0.0, 0.005]),
            mtu: self.one_of(&[1500, 9000]),
            ..Fabric::default()
        }
    }

    fn writers(&mut self, duration_s: f64) -> Writers {
        let bursts = self.0.random_bool(0.3);
        let chunks_per_s = self.one_of(&[60.0, 200.0, 400.0]) / duration_s;
        Writers {
            count: self.one_of(&[1, 2, 3, 4]),
            chunks_per_s: chunks_per_s * if bursts { 20.0 } else { 1.0 },
            sizes: vec![(0, 0.03), (1, 0.03), (3000, 0.6), (20_000, 0.3), (150_001, 0.04)],
            skew: self.one_of(&[0.0, 1.0]),
            on_ms: if bursts { 10.0 } else { 0.0 },
            off_ms: if bursts { 190.0 } else { 0.0 },
            rate_limit_mbit: self.one_of(&[0.0, 0.0, 80.0]),
            retry_share: self.one_of(&[0.0, 0.1, 0.4]),
            conflict_share: self.one_of(&[0.0, 0.1, 0.4]),
            ..Writers::default()
        }
    }

    fn faults(&mut self, workload: &Workload) -> Vec<FaultSpec> {
        use FaultKind::*;
        let servers = workload.cluster.servers;
        let first = self.0.random_range(0..servers.min(6));
        let second = (first + self.0.random_range(1..servers.min(6))) % servers;
        let only_disks_fail = self.0.random_bool(0.1);
        let mut kinds: Vec<FaultKind> = match only_disks_fail {
            true => vec![Wipe, Rollback, BitRot, AddServers],
            false => (0..self.one_of(&[1, 2, 3, 5, 12])).map(|_| self.one_of(&KINDS)).collect(),
        };
        if servers == 3 && !only_disks_fail {
            // Of three voters, one that restarts needs both of the others.
            kinds.iter_mut().filter(|kind| **kind == Wipe).for_each(|kind| *kind = PowerLoss);
        }
        let count = self.one_of(&[1, 2, 3, 5, 8]);
        let fault = |_| {
            let kind = self.one_of(&kinds);
            let either = kind == BitRot || only_disks_fail && servers >= 5;
            let unlucky = if either { self.one_of(&[first, second]) } else { first };
            let target = match kind.destroys() {
                true => Targets(vec![Target::Host(Host::Server(unlucky))]),
                false => self.targets(kind, workload),
            };
            self.fault(kind, target, workload)
        };
        (0..count).map(fault).collect()
    }

    fn fault(&mut self, kind: FaultKind, target: Targets, workload: &Workload) -> FaultSpec {
        let at_s = (self.0.random_range(0.0..workload.duration_s) * 1e3).floor() / 1e3;
        let lasts = !matches!(kind, FaultKind::AddServers | FaultKind::BitRot);
        let for_s = self.one_of(&[0.002, 0.05, 0.3, 1.0, 2.5, 6.0]);
        let repeats = lasts && for_s < 2.0 && self.0.random_bool(0.25);
        FaultSpec {
            at_s,
            // One that stays takes the whole drain, so few do.
            for_s: (lasts && (repeats || self.0.random_bool(0.95))).then_some(for_s),
            every_s: if repeats { for_s + self.one_of(&[0.2, 0.7, 1.5]) } else { 0.0 },
            kind,
            target,
            factor: self.one_of(&[0.02, 0.2]),
            one_way: kind == FaultKind::Partition && self.0.random_bool(0.3),
            count: if kind == FaultKind::AddServers { self.one_of(&[1, 3]) } else { 0 },
        }
    }

    fn targets(&mut self, kind: FaultKind, workload: &Workload) -> Targets {
        use Target::*;
        let servers = workload.cluster.servers;
        let (some, voters) = (self.0.random_range(1..servers), self.0.random_range(1..=3));
        let mut targets = vec![self.one_of(&[
            Leader,
            Leader,
            Random(1),
            Random(2),
            Random(some),
            Voters(voters),
            NonLeaders(2),
            Rack(0),
            All,
        ])];
        let share = match kind {
            FaultKind::SlowDisk | FaultKind::DiskFull | FaultKind::AddServers => 0.0,
            FaultKind::Partition => 0.5,
            _ => 0.1,
        };
        targets.extend(workload.clients().filter(|_| self.0.random_bool(share)).map(Target::Host));
        Targets(targets)
    }
}
