//! What each run is to hold, what its clients were told, and the rules between the two.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use chunkcast_wire::{ChunkId, Run};
use chunkcast_workload::{FaultKind, Host, Nanos, Step, mix, seconds};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};

/// A little less than is promised, since a client speaks only now and then.
const SILENCE_OF_A_HOLDER_S: f64 = 29.0;
const SIZES: [usize; 5] = [1, 100, 1500, 9000, 70_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Files,
    Series { block_frames: u32 },
}

/// A run of numbered items. An item is a file, or a frame with a part for each module.
#[derive(Clone, Debug)]
pub struct RunPlan {
    pub number: u16,
    pub kind: Kind,
    pub items: u64,
    pub modules: u16,
    /// If not, its writer keeps it open only by writing.
    pub is_held: bool,
    salt: u64,
}

impl RunPlan {
    pub fn draw(number: u16, dice: &mut SmallRng) -> RunPlan {
        let block_frames = *[1, 4, 16].choose(dice).expect("there are some");
        let (kind, items, modules) = match dice.random() {
            true => (Kind::Files, dice.random_range(8..24), 1),
            false => {
                (Kind::Series { block_frames }, dice.random_range(16..60), dice.random_range(1..=2))
            }
        };
        let is_held = kind != Kind::Files || dice.random_bool(0.6);
        RunPlan { number, kind, items, modules, is_held, salt: dice.random() }
    }

    pub fn writer(&self) -> Host {
        Host::Writer(self.number)
    }

    pub fn run(&self) -> Run {
        Run::new(&format!("run{}", self.number)).expect("a plain name")
    }

    pub fn file_id(&self, item: u64) -> ChunkId {
        ChunkId::new(&format!("run{}/{item}", self.number)).expect("a plain name")
    }

    pub fn item_of(&self, id: &ChunkId) -> Option<u64> {
        (0..self.items).find(|&item| self.file_id(item) == *id)
    }

    pub fn bytes(&self, item: u64, module: u16) -> Bytes {
        let mut dice = SmallRng::seed_from_u64(mix(&[self.salt, item, module.into()]));
        let mut bytes = vec![0; *SIZES.choose(&mut dice).expect("there are some")];
        dice.fill_bytes(&mut bytes);
        bytes.into()
    }

    pub fn parts(&self, item: u64) -> Vec<Bytes> {
        (0..self.modules).map(|module| self.bytes(item, module)).collect()
    }
}

/// A broken rule, and what has shown it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wrong {
    /// A read has given other bytes, or an item that nobody wrote.
    Bytes(String),
    /// An acknowledged item was denied, or could not be read at the end.
    Unreadable(String),
    /// A follower has given an item twice, or a group has dealt it twice as new.
    Repeated(String),
    /// A follower or a group has passed over an acknowledged item.
    Missed(String),
    /// Or while its writer was writing, and nothing hindered that.
    SealedWhileHeld(String),
    /// A call has given an error that no fault explains.
    Refused(String),
    /// A writer or `tier` has not finished after the faults.
    Stuck(String),
}

impl fmt::Display for Wrong {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use Wrong::{Bytes, Missed, Refused, Repeated, SealedWhileHeld, Stuck, Unreadable};
        let (Bytes(why) | Unreadable(why) | Repeated(why) | Missed(why) | SealedWhileHeld(why)
        | Refused(why) | Stuck(why)) = self;
        f.write_str(why)
    }
}

/// What one seed came to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Layers {
    pub breaches: Vec<Wrong>,
    pub faults: u64,
    /// Files, and frames with all their modules.
    pub acknowledged: u64,
    /// Items that followers, workers and audits have compared.
    pub reads: u64,
    pub redeliveries: u64,
    /// Runs that `tier` has sealed while a fault kept their writers away.
    pub cut_short: u64,
    /// It depends on the moment of every acknowledgement and read.
    pub fingerprint: u64,
}

#[derive(Default)]
struct Books {
    modules: u16,
    acknowledged: BTreeSet<(u64, u16)>,
    is_written: bool,
    /// Its writer has died, been cut off, or been paused for long.
    may_lose_hold: bool,
    /// There has been some fault since its last acknowledgement.
    was_hindered: bool,
    /// By the follower's present process.
    followed: BTreeSet<u64>,
    dealt_as_new: BTreeSet<u64>,
    worked: BTreeSet<u64>,
}

impl Books {
    fn whole_items(&self) -> impl Iterator<Item = u64> {
        let is_whole = |item| (0..self.modules).all(|it| self.acknowledged.contains(&(item, it)));
        self.acknowledged.iter().filter(move |it| it.1 == 0 && is_whole(it.0)).map(|it| it.0)
    }
}

pub struct Judge {
    pub now: Nanos,
    books: Vec<Books>,
    /// When those began that have not ended, by number.
    faults: BTreeMap<usize, Nanos>,
    /// What the audit is waiting for.
    audit: Option<Wrong>,
    outcome: Layers,
}

impl Judge {
    pub fn new(plans: &[RunPlan]) -> Judge {
        let books = plans.iter().map(|it| Books { modules: it.modules, ..Books::default() });
        Judge {
            now: 0,
            books: books.collect(),
            faults: BTreeMap::new(),
            audit: None,
            outcome: Layers::default(),
        }
    }

    pub fn outcome(&self) -> Layers {
        let acknowledged = self.books.iter().flat_map(Books::whole_items).count() as u64;
        Layers { acknowledged, ..self.outcome.clone() }
    }

    pub fn breach(&mut self, wrong: Wrong) {
        tracing::warn!("at {:.3}, {wrong}", seconds(self.now));
        self.outcome.breaches.push(wrong);
    }

    fn of(&mut self, plan: &RunPlan) -> &mut Books {
        &mut self.books[usize::from(plan.number)]
    }

    fn note(&mut self, plan: &RunPlan, item: u64) {
        let so_far = self.outcome.fingerprint;
        self.outcome.fingerprint = mix(&[so_far, self.now, plan.number.into(), item]);
    }

    pub fn on_fault(&mut self, fault: &Step) {
        self.outcome.faults += 1;
        self.faults.insert(fault.number, self.now);
        for (number, books) in (0..).zip(&mut self.books) {
            let is_struck = fault.targets.contains(&Host::Writer(number));
            books.may_lose_hold |= is_struck && fault.kind != FaultKind::Pause;
            books.was_hindered = true;
        }
    }

    pub fn on_fault_ended(&mut self, fault: &Step) {
        let lasted = self.now - self.faults.remove(&fault.number).expect("it has begun");
        for (number, books) in (0..).zip(&mut self.books) {
            let is_struck = fault.targets.contains(&Host::Writer(number));
            books.may_lose_hold |= is_struck && seconds(lasted) > SILENCE_OF_A_HOLDER_S;
        }
    }

    pub fn acknowledged(&mut self, plan: &RunPlan) -> BTreeSet<(u64, u16)> {
        self.of(plan).acknowledged.clone()
    }

    pub fn on_acknowledged(&mut self, plan: &RunPlan, item: u64, module: u16) {
        self.note(plan, item);
        self.of(plan).acknowledged.insert((item, module));
        self.of(plan).was_hindered = !self.faults.is_empty();
    }

    pub fn is_written(&mut self, plan: &RunPlan) -> bool {
        self.of(plan).is_written
    }

    pub fn on_written(&mut self, plan: &RunPlan) {
        self.of(plan).is_written = true;
    }

    pub fn on_sealed(&mut self, plan: &RunPlan) {
        self.outcome.cut_short += 1;
        let books = self.of(plan);
        if !(if plan.is_held { books.may_lose_hold } else { books.was_hindered }) {
            let why = format!("{} was sealed while its writer used it", plan.run());
            self.breach(Wrong::SealedWhileHeld(why));
        }
    }

    pub fn on_read(&mut self, plan: &RunPlan, item: u64, is_right: bool) {
        self.note(plan, item);
        self.outcome.reads += 1;
        if !is_right || item >= plan.items {
            self.breach(Wrong::Bytes(format!("{} gave other bytes for item {item}", plan.run())));
        }
    }

    pub fn on_new_follower(&mut self, plan: &RunPlan) {
        self.of(plan).followed.clear();
    }

    pub fn on_followed(&mut self, plan: &RunPlan, item: u64, may_repeat: bool) {
        if !self.of(plan).followed.insert(item) && !may_repeat {
            let why = format!("the follower of {} gave item {item} twice", plan.run());
            self.breach(Wrong::Repeated(why));
        }
    }

    pub fn on_dealt(&mut self, plan: &RunPlan, item: u64, is_redelivery: bool) {
        self.outcome.redeliveries += u64::from(is_redelivery);
        if !is_redelivery && !self.of(plan).dealt_as_new.insert(item) {
            let why = format!("the group of {} dealt item {item} twice as new", plan.run());
            self.breach(Wrong::Repeated(why));
        }
    }

    pub fn on_worked(&mut self, plan: &RunPlan, item: u64) {
        self.of(plan).worked.insert(item);
    }

    pub fn begin_audit(&mut self) {
        self.audit = Some(Wrong::Stuck("the audit has not begun".into()));
    }

    /// `None` ends the audit.
    pub fn on_audit_waiting(&mut self, wrong_if_for_ever: Option<Wrong>) {
        self.audit = wrong_if_for_ever;
    }

    pub fn unfinished_audit(&self) -> Option<Wrong> {
        self.audit.clone()
    }

    pub fn unfinished_writer(&self) -> Option<Wrong> {
        let number = self.books.iter().position(|it| !it.is_written)?;
        Some(Wrong::Stuck(format!("the writer of run{number} has not finished")))
    }

    pub fn unfinished_reader(&self) -> Option<Wrong> {
        self.books.iter().enumerate().find_map(|(number, books)| {
            let mut readers = [("follower", &books.followed), ("group", &books.worked)].into_iter();
            readers.find_map(|(reader, seen)| {
                let item = books.whole_items().find(|item| !seen.contains(item))?;
                Some(Wrong::Missed(format!("the {reader} of run{number} never got item {item}")))
            })
        })
    }
}
