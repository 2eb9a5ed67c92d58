//! Random archives, moves, evictions, retirements, recoveries, stalls and late servers, on nested runs and
//! two places.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_console::block_on;
use rand::prelude::*;
use rustix::process::Signal;

use crate::archives::{Background, store};
use crate::archives_at_risk::{NINE_SERVERS, wipe_voters_and};
use crate::following::{Readers, listed};
use crate::lab::{Lab, signal};
use crate::series::connect;

const RUNS: [&str; 5] = ["run/p", "run/p/a", "run/p/a/x", "run/p/b", "run/q"];
const PLACES: [&str; 2] = ["one", "two"];
const STEPS: usize = 40;

struct Model<'a> {
    lab: &'a Lab,
    /// These must read through the cluster.
    readable: BTreeMap<String, Vec<u8>>,
    /// `recover` has lost these, while the archive of this run had them. They must read once it is evicted.
    archived_only: BTreeMap<String, (String, Vec<u8>)>,
    /// What `archived ls` has ever shown for a run and a place.
    listed: BTreeMap<String, BTreeSet<String>>,
    stalled: Option<Background>,
    is_one_away: bool,
    readers: Readers,
}

impl Model<'_> {
    fn step(&mut self, random: &mut StdRng) {
        let (run, place) = (RUNS.choose(random).unwrap(), PLACES.choose(random).unwrap());
        let (archive, evict) = (format!("archive {run} {place}"), format!("evict {run} --yes"));
        let choice = random.random_range(0..20);
        eprintln!("{choice} {run} {place}");
        match choice {
            // Either may be refused.
            0..7 => eprint!("{}", self.lab.run(&archive).stderr),
            7..11 => eprint!("{}", self.lab.run(&evict).stderr),
            11..15 => {
                self.wake();
                let line = if choice < 14 { archive } else { evict };
                let command = Background::start(&mut self.lab.command(&line));
                std::thread::sleep(std::time::Duration::from_millis(random.random_range(0..80)));
                signal(command.0.id(), Signal::STOP);
                self.stalled = Some(command);
            }
            15..17 if run.len() > "run/p".len() => {
                if self.lab.run(&format!("retire {run} --yes --timeout 60")).code == 0 {
                    self.readable.retain(|id, _| !id.starts_with(run));
                    self.archived_only.retain(|id, _| !id.starts_with(run));
                }
            }
            17 if !self.is_one_away => {
                self.lab.kill("server:8");
                self.lab
                    .run("recover --force --yes --servers 9 --lost server:8 --reopen run/")
                    .ok();
                self.is_one_away = true;
            }
            18 if !self.is_one_away => self.lose_disks(),
            _ => self.bring_back(),
        }
    }

    fn wake(&mut self) {
        if let Some(mut command) = self.stalled.take() {
            signal(command.0.id(), Signal::CONT);
            command.0.wait().unwrap();
        }
    }

    fn bring_back(&mut self) {
        if std::mem::take(&mut self.is_one_away) {
            self.lab.run("dev start . server:8").ok();
        }
    }

    fn lose_disks(&mut self) {
        let client = connect(self.lab);
        for id in Vec::from_iter(self.readable.keys().cloned()) {
            let placement = block_on(client.locate(id.parse().unwrap())).unwrap().record.placement;
            let run = id.rsplit_once('/').unwrap().0.parse().unwrap();
            let state = block_on(client.run_state(run)).unwrap();
            if !state.summary.stage.is_freed()
                && placement.servers().iter().all(|it| !(5..8).contains(&it.0))
            {
                let bytes = self.readable.remove(&id).unwrap();
                let is_in = |it: &chunkcast_client::Archived| {
                    self.lab.run(&format!("archived get {} {} {id}", it.run, it.place)).code == 0
                };
                let archive = state.archive.filter(is_in);
                self.archived_only.extend(archive.map(|it| (id, (it.run.to_string(), bytes))));
            }
        }
        let recover = wipe_voters_and(self.lab, Vec::new()).replace("--adopt", "--reopen");
        self.lab.run(&format!("{recover} --force")).ok();
    }

    fn check(&mut self) {
        let client = connect(self.lab);
        let is_evicted = |run: &str| {
            block_on(client.run_state(run.parse().unwrap())).unwrap().summary.stage.is_freed()
        };
        let back = self.archived_only.extract_if(.., |_, (run, _)| is_evicted(run));
        self.readable.extend(back.map(|(id, (_, bytes))| (id, bytes)));
        for (id, bytes) in &self.readable {
            assert_eq!(
                block_on(client.get(id.parse().unwrap())).as_deref(),
                Ok(&bytes[..]),
                "{id}"
            );
        }
        self.readers.check(&client, &listed(&client, "run/"));
        for which in RUNS.iter().flat_map(|run| PLACES.map(|place| format!("{run} {place}"))) {
            let text = self.lab.run(&format!("archived ls {which}")).text();
            let now = BTreeSet::from_iter(text.lines().map(String::from));
            let before = self.listed.insert(which.clone(), now.clone()).unwrap_or_default();
            assert!(now.is_superset(&before), "{which} has lost {:?}", &before - &now);
        }
    }
}

#[test]
fn no_id_that_has_a_copy_becomes_unreadable() {
    for seed in 1..=3 {
        let lab = &Lab::up(NINE_SERVERS);
        let ids = RUNS.iter().flat_map(|run| (0..12).map(move |n| format!("{run}/{n}")));
        let mut model = Model {
            lab,
            readable: store(lab, ids, 20).into_iter().collect(),
            archived_only: BTreeMap::new(),
            listed: BTreeMap::new(),
            stalled: None,
            is_one_away: false,
            readers: Readers::new(&connect(lab), "run/"),
        };
        let random = &mut StdRng::seed_from_u64(seed);
        for _ in 0..STEPS {
            model.step(random);
            model.check();
        }
        model.wake();
        model.bring_back();
        model.check();
    }
}
