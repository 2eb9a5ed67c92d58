//! Fetches and views that are read long after they were made, and in any order.

use chunkcast_disk::sim::SimDisk;
use chunkcast_wire::{
    ClusterId, ClusterMap, Cursor, Digest, Holder, Placement, ServerId, SimulatedAdmin,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::MemoryRecords;

/// A store whose records are added, moved, retired and saved at random, and what it must hold.
struct Churn {
    rng: SmallRng,
    store: RecordStore,
    model: MemoryRecords,
    checkpoint: Option<Checkpoint>,
    commits: u64,
    step: u32,
    /// How many more runs enclose each.
    depth: usize,
}

impl Churn {
    fn new(seed: u64) -> Churn {
        let store = RecordStore::new(SimDisk::new(seed).shared().table("t", 0).unwrap());
        let (rng, model) = (SmallRng::seed_from_u64(seed), MemoryRecords::default());
        Churn { rng, store, model, checkpoint: None, commits: 0, step: 0, depth: 0 }
    }

    fn run(&mut self) -> String {
        let number = self.step / 400 + self.rng.random_range(0..6);
        let folders = format!("{}/", number / 8).repeat(self.depth);
        format!("beam{}/{folders}run{number:03}/", number % 2)
    }

    fn id(&mut self) -> ChunkId {
        format!("{}{:02}", self.run(), self.rng.random_range(0..60)).parse().unwrap()
    }

    fn advance_checkpoint(&mut self) {
        self.step += 1;
        if self.rng.random_ratio(1, 15) {
            let map = ClusterMap::seed("239.1.0.0:1".parse().unwrap(), &[], &[]);
            match self.checkpoint.take() {
                Some(checkpoint) => checkpoint.write(Vec::new()).unwrap(),
                None if self.store.saving.is_some() => self.store.end_checkpoint(),
                None => self.checkpoint = self.store.begin_checkpoint(&StateMachine::found(map)),
            }
        }
    }

    fn change(&mut self, id: &ChunkId) {
        let (retires, number) = (self.rng.random_ratio(1, 500), self.commits);
        let saw = change(&mut self.store, id, retires, number, self.step);
        assert_eq!(saw, change(&mut self.model, id, retires, number, self.step), "{id}");
        self.commits += u64::from(saw == Saw::Entry(None));
    }
}

#[derive(Debug, PartialEq)]
enum Saw {
    Retired,
    Totals(Totals, Totals),
    Entry(Option<Entry>),
}

fn change(records: &mut impl Records, id: &ChunkId, retires: bool, number: u64, step: u32) -> Saw {
    if records.is_retired(id.as_str()).unwrap() {
        return Saw::Retired;
    }
    if retires {
        let runs = Vec::from_iter(totals::runs_of(id.as_str()).filter_map(Retirable::from_name));
        let removed = records.remove(&runs[runs.len() - 1]).unwrap();
        records.add_retirement(&SimulatedAdmin.retire(ClusterId(1), runs[runs.len() - 1].clone()));
        return Saw::Totals(removed, records.totals(&runs[0]).unwrap());
    }
    let holders = [1, 2, 3].map(|server| Holder { server: ServerId(server), incarnation: 1 });
    let entry = Entry::new(Digest([7; 32]), 9, Placement { generation: step, holders });
    let old = records.get(id).unwrap();
    if old.is_some() {
        records.update(id.clone(), entry);
    } else {
        records.announce(number, id);
        records.insert(id.clone(), entry).unwrap();
    }
    Saw::Entry(old)
}

#[test]
fn a_fetch_that_checkpoints_have_overtaken_brings_back_no_old_row() {
    for seed in 0..8 {
        let mut churn = Churn { depth: [0, 20][seed as usize % 2], ..Churn::new(seed) };
        churn.store.promise_to_fetch_ahead();
        if seed >= 2 {
            churn.store.keep_one_saved_layer();
        }
        let (mut waiting, mut out) = (Vec::new(), Vec::new());
        for _ in 0..10_000 {
            churn.advance_checkpoint();
            waiting.push(churn.id());
            for id in std::mem::take(&mut waiting) {
                if churn.store.fetch(&id) { churn.change(&id) } else { waiting.push(id) }
            }
            while churn.store.ids_wanted() > 0 {
                out.push((churn.rng.random_ratio(1, 8), churn.store.begin_fetch(1).unwrap()));
            }
            let ends =
                |(is_slow, _): &mut _| churn.rng.random_ratio(1, if *is_slow { 100 } else { 2 });
            for (_, fetch) in out.extract_if(.., ends) {
                churn.store.end_fetch(fetch.run().unwrap());
            }
        }
        assert!(churn.commits > 1000 && waiting.len() < 500, "{}", churn.commits);
    }
}

struct Questions {
    id: ChunkId,
    prefix: String,
    limit: usize,
    from: Cursor,
    commits: u64,
}

impl Questions {
    const KINDS: usize = 5;

    fn scope(&self, kind: usize) -> Scope<'_> {
        let Questions { ref id, ref prefix, limit, from, commits } = *self;
        match kind {
            0 => Scope::Find(std::slice::from_ref(id)),
            1 => Scope::List { prefix, after: Some(id), limit },
            2 => Scope::Follow { own: 0..commits, prefix, from, after: None },
            3 => Scope::Runs { prefix: "beam0/" },
            _ => Scope::Find(&[]),
        }
    }

    fn ask(&self, kind: usize, store: &RecordStore) -> String {
        let Questions { ref id, ref prefix, limit, from, commits } = *self;
        match kind {
            0 if store.is_retired(id.as_str()).unwrap() => "retired".into(),
            0 => format!("{:?}", store.find(id).unwrap()),
            1 => format!("{:?}", store.list(prefix, Some(id), limit).unwrap()),
            2 => format!("{:?}", store.follow(0..commits, prefix, (from, None), &mut 0).unwrap()),
            3 => format!("{:?}", store.runs(Run::new("beam0").ok().as_ref(), None, 99).unwrap()),
            _ => format!("{:?}", store.retired_runs(prefix, "", limit).unwrap()),
        }
    }
}

#[test]
fn a_view_answers_as_its_store_did_whatever_is_retired_or_saved_later() {
    let (mut churn, mut views) = (Churn::new(1), std::collections::VecDeque::new());
    for step in 0..15_000 {
        churn.advance_checkpoint();
        let id = churn.id();
        churn.change(&id);
        let (mut prefix, commits) = (churn.run(), churn.commits);
        prefix.truncate(churn.rng.random_range(0..20));
        let (limit, from) = (churn.rng.random_range(0..9), churn.rng.random_range(0..200));
        let from = Cursor::At(commits.saturating_sub(from));
        let questions = Questions { id: churn.id(), prefix, limit, from, commits };
        let (kind, mut view) = (step % Questions::KINDS, churn.store.view().unwrap());
        churn.store.widen(&mut view, questions.scope(kind));
        views.push_back((questions.ask(kind, &churn.store), questions, kind, view));
        if let Some((expected, questions, kind, view)) = views.pop_front_if(|_| step >= 300) {
            assert_eq!(questions.ask(kind, &view), expected);
        }
    }
}
