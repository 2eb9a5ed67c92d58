//! Draws disasters that need an operator: lost majorities, late servers, backups that are put back,
//! orders in flight, and several recoveries in a row. The operator runs the real `recover`.
//!
//! A seed draws a story of a few dozen events, and clients call between them. [`judge`] then checks
//! what they were told. It excuses only what the story knows from the disks to be one of the stated limits.

mod calls;
mod ending;
mod events;
mod judge;
mod operator;
mod upkeep;

use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::time::Duration;

use chunkcast_admin::recovery::{Failure, Loss};
use chunkcast_transfer::Transport;
use chunkcast_wire::Founding;
use chunkcast_workload::{Cluster, Disk, Host, Nanos, Readers, Workload, Writers, mix};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::calls::Calls;
use self::events::{Backup, Event};
pub use self::judge::Breach;
use self::judge::{Log, Record};
use self::operator::Attempt;
pub use self::upkeep::FIRST_SEED_WITH_UPKEEP;
use crate::seeds::{Crash, crash_of};
use crate::world::World;
use crate::{Costs, Hazards, Upgrade};

const EVENTS: usize = 30;
/// How often the story looks for answers, and lets `recover` go on.
const TICK: Duration = Duration::from_millis(2);
/// This client stays with the operator, and the other goes with the servers that are cut off.
const NEAR: Host = Host::Writer(0);
const FAR: Host = Host::Writer(1);

/// What one seed came to.
#[derive(Debug, Default)]
pub struct Disaster {
    pub breaches: Vec<Breach>,
    /// Logs that `recover` founded, and that answered a client.
    pub successors: u64,
    /// Those that it founded with no majority.
    pub forced: u64,
    pub acknowledged: u64,
    pub orders: u64,
    /// Answers that would be wrong but for a stated limit or an operator's decision.
    pub excused: u64,
}

struct Story {
    world: World,
    dice: SmallRng,
    calls: Calls,
    record: Record,
    attempt: Option<Attempt>,
    /// The servers on the far side of the cut.
    cut: BTreeSet<u16>,
    backup: Option<Backup>,
    /// A backup is back, and the cluster has yet to prove that it has noticed.
    is_restoring: bool,
    /// Servers whose stores have gone back with a backup.
    gone_back: BTreeSet<u16>,
    /// Servers that were declared lost for ever, and have not been emptied since.
    barred: Vec<Loss>,
    /// The operator has put the servers that joined later into the cluster file.
    lists_added_servers: bool,
    last_attempt: Result<(), Failure>,
    /// The drained servers that never start again.
    taken_away: BTreeSet<u16>,
    /// The cluster began in version 1, and a server gets the new build when it restarts.
    is_upgrading: bool,
    /// How many runs were written only to see whether the cluster works.
    trial_runs: u64,
}

pub fn try_disaster(seed: u64) -> Result<Disaster, Crash> {
    catch_unwind(|| Ok(Story::begin(seed)?.tell())).unwrap_or_else(|panic| Err(crash_of(&panic)))
}

impl Story {
    fn begin(seed: u64) -> Result<Story, Crash> {
        let mut dice = SmallRng::seed_from_u64(mix(&[seed, 40]));
        let workload = Workload {
            seed,
            cluster: Cluster {
                servers: one_of(&mut dice, &[5, 6, 6, 7, 7, 8, 9, 9, 12]),
                racks: one_of(&mut dice, &[1, 3, 6]),
                repair_after_s: one_of(&mut dice, &[1.0, 4.0, 60.0]),
                ..Cluster::default()
            },
            disk: Disk { fsync_us: one_of(&mut dice, &[50, 500, 8000]), ..Disk::default() },
            writers: Writers { count: 2, ..Writers::default() },
            readers: Readers { count: 0, ..Readers::default() },
            ..Workload::default()
        };
        let is_upgrading = seed >= FIRST_SEED_WITH_UPKEEP && dice.random_bool(0.2);
        let by_hand = Upgrade { back_from: 0, back_until: 0, finish_from: Nanos::MAX };
        let hazards = Hazards {
            upgrade: is_upgrading.then_some(by_hand),
            short_log: dice.random_bool(0.3),
            extra_disks: one_of(&mut dice, &[0, 0, 1]),
            ..Hazards::default()
        };
        let fabric = crate::trial::fabric_config(&workload).map_err(|why| why.to_string())?;
        let mut world =
            World::new(&workload, fabric, Transport::Multicast, hazards, Costs::fixed(), false);
        world.boot().map_err(|why| why.to_string())?;
        world.origin = world.now;
        Ok(Story {
            world,
            dice,
            calls: Calls::default(),
            record: Record::default(),
            attempt: None,
            cut: BTreeSet::new(),
            backup: None,
            is_restoring: false,
            gone_back: BTreeSet::new(),
            barred: Vec::new(),
            lists_added_servers: false,
            last_attempt: Ok(()),
            taken_away: BTreeSet::new(),
            is_upgrading,
            trial_runs: 0,
        })
    }

    fn tell(mut self) -> Disaster {
        let has_upkeep = self.world.workload.seed >= FIRST_SEED_WITH_UPKEEP;
        let events = Event::draw_mix(&mut self.dice, has_upkeep);
        self.work();
        for _ in 0..EVENTS {
            let event = one_of(&mut self.dice, &events);
            self.carry_out(event);
            let pause = one_of(&mut self.dice, &[0, 1, 5, 30, 200, 1000]);
            self.wait(Duration::from_millis(pause));
        }
        self.end();
        let complaints = self.world.history.ops.iter();
        let complaints = complaints.map(|op| format!("{}: {:?}", op.id, op.outcome));
        self.record.failures.extend(complaints);
        self.record.judge()
    }

    fn wait(&mut self, time: Duration) {
        self.wait_until(time, |_| false);
    }

    /// Returns whether `is_done` came true in time.
    fn wait_until(&mut self, limit: Duration, is_done: impl Fn(&Story) -> bool) -> bool {
        let deadline = self.world.now + limit;
        loop {
            self.take_answers();
            self.pursue_attempt();
            if is_done(self) || self.world.now >= deadline {
                return is_done(self);
            }
            self.world.run_to(deadline.min(self.world.now + TICK));
        }
    }

    fn servers(&self) -> impl Iterator<Item = u16> + use<> {
        0..self.world.machines.len() as u16
    }

    fn log_of(&self, founding: Option<Founding>) -> Log {
        self.world.successors.iter().position(|&it| Some(it) == founding).map_or(0, |at| at + 1)
    }

    fn say(&self, what: std::fmt::Arguments) {
        tracing::info!("at {:.3}, {what}", chunkcast_workload::seconds(self.world.elapsed()));
    }
}

fn one_of<T: Copy>(dice: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(dice).expect("there is a choice")
}
