//! A randomised model of the rules of recovery. It shares no code with the product, so try each change of
//! rule here first.
//!
//! Raft is taken as correct: a log acts in one step while most of its voters run on one side of the cut.
//! Promising, saving the catalogue, storing, committing, marking and reporting are separate steps for each
//! server. A run has no inner runs, a server has one disk, nobody lies, and placements have no generations.
//! After a power cut a log waits for every server.

mod catalogue;
mod checks;
mod faults;
mod marks;
mod random;
mod recovery;
mod service;
mod world;

pub use checks::Breach;
use random::Random;
use world::World;

const STEPS: usize = 150;

/// What happens, from 0 to 110, and the seed of its details.
type Step = (usize, u64);

/// A rule that is left out, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Omit {
    WaitForFirmOrders,
    DeleteOnlyWhenFirm,
    WaitForFirmDisks,
    BothElectorates,
    StrikeOffOnlyWhenWhole,
    Promise,
    WideElection,
    LostIsForEver,
    Doubt,
    DoubtUntilAllReport,
    DoubtUntilDecisionIsFirm,
    UnmarkedCopiesCastDoubt,
    OrdersCastDoubt,
    NewRunsAskEveryDisk,
    OldMarksAreKept,
    OldMarksAwaitMissingDisks,
    OldMarksTakeTurns,
    OldMarksVoidCounts,
    RivalsAreGivenUpFirmly,
    Withholding,
}

/// What the operator may declare lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub enum Lost {
    #[default]
    Nothing,
    /// Any silent disks, once a majority has elected the successor.
    Minority,
    /// Any silent disks, also to make up a majority.
    Majority,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Case {
    pub lost: Lost,
    /// A backup brings back the stores of up to five voters' servers, too. Clusters have up to 20 servers.
    pub images: bool,
    pub omit: Option<Omit>,
}

/// What some histories came to.
#[derive(Debug, Default)]
pub struct Tally {
    pub histories: u64,
    /// For each kind of breach, the histories that had it, and the first one's seed.
    pub breaches: std::collections::BTreeMap<Breach, (u64, u64)>,
    pub successors: u64,
    pub writes_in_new_runs: u64,
    pub writes_in_old_runs: u64,
}

impl Tally {
    pub fn breaks_a_promise(&self) -> bool {
        self.breaches.keys().any(|it| !it.is_a_stated_limit())
    }
}

impl Case {
    /// The design, with each thing that an operator and a backup can do. None may break a promise.
    pub fn designed() -> Vec<Case> {
        let lost = [Lost::Nothing, Lost::Minority, Lost::Majority];
        let plain = lost.map(|lost| Case { lost, ..Case::default() });
        [&plain[..], &plain.map(|it| Case { images: true, ..it })[..2]].concat()
    }

    /// The design less one rule. Each must break a promise.
    pub fn flawed() -> Vec<Case> {
        use Omit::*;
        let case = |lost, images, omit| Case { lost, images, omit: Some(omit) };
        let plain = [
            WaitForFirmOrders,
            DeleteOnlyWhenFirm,
            WaitForFirmDisks,
            BothElectorates,
            StrikeOffOnlyWhenWhole,
            Promise,
            Doubt,
            DoubtUntilDecisionIsFirm,
            UnmarkedCopiesCastDoubt,
            OrdersCastDoubt,
            NewRunsAskEveryDisk,
            OldMarksAreKept,
            OldMarksAwaitMissingDisks,
            OldMarksTakeTurns,
            OldMarksVoidCounts,
            RivalsAreGivenUpFirmly,
            Withholding,
        ];
        let others = [
            case(Lost::Majority, false, LostIsForEver),
            case(Lost::Nothing, true, WideElection),
            case(Lost::Minority, true, DoubtUntilAllReport),
        ];
        [&plain.map(|it| case(Lost::Minority, false, it))[..], &others].concat()
    }

    /// Plays so many histories. With a rule left out, it stops at the first broken promise.
    pub fn search(self, histories: u64) -> Tally {
        let mut tally = Tally::default();
        for seed in 0..histories {
            let (size, steps) = self.draw(seed);
            let world = self.play(size, &steps, false);
            tally.histories += 1;
            tally.successors += world.told.successors;
            tally.writes_in_new_runs += world.told.writes_in_new_runs;
            tally.writes_in_old_runs += world.told.writes_in_old_runs;
            for &breach in &world.told.breaches {
                tally.breaches.entry(breach).or_insert((0, seed)).0 += 1;
            }
            if self.omit.is_some() && tally.breaks_a_promise() {
                break;
            }
        }
        tally
    }

    /// The history of this seed in words, less every step that the breach does not need.
    pub fn explain(self, seed: u64, breach: Breach) -> Vec<String> {
        let (size, mut steps) = self.draw(seed);
        for _ in 0..4 {
            for at in (0..steps.len()).rev() {
                let fewer = [&steps[..at], &steps[at + 1..]].concat();
                if self.play(size, &fewer, false).told.breaches.contains(&breach) {
                    steps = fewer;
                }
            }
        }
        let story = self.play(size, &steps, true).trace.unwrap_or_default();
        [vec![format!("there are {size} servers")], story].concat()
    }

    /// Each history has some kinds of step often and others never, which finds far more than one mix does.
    fn draw(self, seed: u64) -> (usize, Vec<Step>) {
        let x = &mut Random(seed.wrapping_mul(0x2545f4914f6cdd1d));
        let size = if self.images && seed % 2 == 1 { 10 + x.below(11) } else { 5 + x.below(5) };
        let starts = [
            0, 3, 4, 7, 11, 18, 19, 21, 25, 26, 28, 42, 46, 49, 55, 58, 65, 69, 72, 80, 100, 103,
            106, 107, 111,
        ];
        let mut kinds = vec![21, 28, 42, 49, 80];
        for span in starts.windows(2) {
            let weights = if span[1] - span[0] < 3 { [0, 0, 1, 6] } else { [0, 1, 1, 3] };
            (0..weights[x.below(4)]).for_each(|_| kinds.extend(span[0]..span[1]));
        }
        // Most of these histories have many backups, and few recoveries of a log that works.
        if self.images && x.chance(75) {
            kinds.retain(|it| !(21..=24).contains(it) && *it != 3);
            kinds.extend([11, 19, 21].repeat(1 + kinds.len() / 100));
            kinds.extend([26, 28, 65].repeat(2 + kinds.len() / 20));
        }
        (size, (0..STEPS).map(|_| (kinds[x.below(kinds.len())], x.next())).collect())
    }

    fn play(self, size: usize, steps: &[Step], traced: bool) -> World {
        let mut world = World::new(self, size);
        world.trace = traced.then(Vec::new);
        steps.iter().for_each(|&it| world.step(it));
        world
    }
}
