use chunkcast_disk::sim::SimDisk;
use chunkcast_wire::{
    ClusterMap, Digest, Holder, MAX_CHUNK_BYTES, Placement, RunSummary, ServerId,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::rows::decode_entry;

fn id(name: &str) -> ChunkId {
    ChunkId::new(name).unwrap()
}

fn entry(generation: u32) -> Entry {
    let holders =
        [997, 998, 999].map(|server| Holder { server: ServerId(server), incarnation: 200 });
    let placement = Placement { generation, holders };
    Entry::new(Digest([7; 32]), MAX_CHUNK_BYTES as u32, placement)
}

fn state_machine(index: u64) -> StateMachine {
    let mut state_machine =
        StateMachine::found(ClusterMap::seed("239.1.0.0:1".parse().unwrap(), &[], &[]));
    state_machine.begin_entry(index, 1);
    state_machine
}

fn open(disk: &SimDisk) -> RecordStore {
    RecordStore::new(disk.shared().table("records", 1 << 20).unwrap())
}

#[test]
fn a_record_is_small() {
    assert_eq!(codec::encode(&entry(1)).len(), 50);
}

#[test]
fn a_checkpoint_holds_one_moment_and_survives_a_power_cut() {
    let disk = SimDisk::new(1);
    let mut store = open(&disk);
    disk.shared().sync_names().unwrap();
    store.update(id("a"), entry(1));
    let checkpoint = store.begin_checkpoint(&state_machine(5)).unwrap();
    store.update(id("a"), entry(2));
    store.update(id("b"), entry(1));
    assert!(store.begin_checkpoint(&state_machine(6)).is_none());
    checkpoint.write(Vec::new()).unwrap();
    store.end_checkpoint();
    assert_eq!(store.find(&id("a")).unwrap(), Some(entry(2)));

    disk.power_loss();
    let store = open(&disk);
    assert_eq!(store.saved_state_machine().unwrap(), Some(state_machine(5)));
    assert_eq!([id("a"), id("b")].map(|id| store.find(&id).unwrap()), [Some(entry(1)), None]);
}

#[test]
fn listing_merges_the_table_and_both_layers() {
    let mut store = open(&SimDisk::new(1));
    let mut expected = BTreeMap::new();
    for layer in 1..=3 {
        for number in (0..30).filter(|number| number % (layer + 1) == 0) {
            for run in ["a", "b", "c"] {
                store.update(id(&format!("{run}/{number}")), entry(layer));
                expected.insert(id(&format!("{run}/{number}")), entry(layer));
            }
        }
        if let Some(checkpoint) = store.begin_checkpoint(&state_machine(1)).filter(|_| layer == 1) {
            checkpoint.write(Vec::new()).unwrap();
            store.end_checkpoint();
        }
    }
    for (prefix, limit) in [("", 7), ("b/", 1), ("b/1", 3), ("c", 100), ("d", 5), ("\0", 5)] {
        let mut listed: Vec<Record> = Vec::new();
        loop {
            let (page, more) =
                store.list(prefix, listed.last().map(|r| &r.chunk.id), limit).unwrap();
            assert!(page.len() == limit || !more);
            listed.extend(page);
            if !more {
                break;
            }
        }
        let matching = expected.iter().filter(|(id, _)| id.as_str().starts_with(prefix));
        assert_eq!(listed, matching.map(|(id, e)| e.record(id.clone())).collect::<Vec<_>>());
    }
}

#[test]
fn remembered_gaps_never_hide_a_record() {
    let mut rng = SmallRng::seed_from_u64(1);
    let (mut store, mut expected) = (open(&SimDisk::new(1)), BTreeMap::new());
    let (mut checkpoint, mut spared) = (None, 0);
    for step in 0..200_000u32 {
        // Runs that mostly advance, with stragglers, repeats and new runs between old ones.
        let lag =
            if rng.random_ratio(1, 8) { rng.random_range(0..3000) } else { rng.random_range(0..9) };
        let run = rng.random_range(0..4 + step / 10_000);
        let id = id(&format!("{run}/{:06}", step.saturating_sub(lag) / 4));
        spared +=
            u32::from(store.vacancies.covers(id.as_str().as_bytes(), Folder::of(id.as_str())));
        assert_eq!(store.get(&id).unwrap(), expected.insert(id.clone(), entry(step)));
        store.update(id, entry(step));
        match step % 300 {
            0 => checkpoint = store.begin_checkpoint(&state_machine(1)),
            100 => checkpoint.take().unwrap().write(Vec::new()).unwrap(),
            200 => store.end_checkpoint(),
            _ => {}
        }
    }
    assert!(spared > 100_000, "{spared}");
}

#[test]
fn fuzz_table_values() {
    bolero::check!().for_each(|bytes| {
        let _ = decode_entry(bytes);
        let _ =
            (codec::decode::<StateMachine>(bytes), codec::decode::<format3::StateMachine>(bytes));
    });
}

#[test]
fn runs_are_listed_with_their_times_from_the_table_and_the_layers() {
    let mut store = open(&SimDisk::new(1));
    let names = ["a/1", "a/x/1", "a/x/y/1", "c/1", "loose", "a-/1", "a/z/1", "b/1", "d/1"];
    for (name, millis) in names.into_iter().zip(1..) {
        store.set_commit_time(CommitTime::from_millis(millis));
        store.insert(id(name), entry(1)).unwrap();
        if name == "loose" {
            store.begin_checkpoint(&state_machine(1)).unwrap().write(Vec::new()).unwrap();
            store.end_checkpoint();
        }
    }
    assert_eq!(store.find(&id("c/1")).unwrap().unwrap().committed_at, CommitTime::from_millis(4));
    let list = |within: Option<&str>, limit| {
        let (within, mut after, mut all) =
            (within.map(|it| Run::new(it).unwrap()), None, Vec::new());
        loop {
            let page = store.runs(within.as_ref(), after.as_ref(), limit).unwrap();
            for RunSummary { run, chunks, first_commit, last_commit, .. } in page.runs {
                let [first, last] = [first_commit, last_commit].map(|it| it.unwrap().millis());
                all.push(format!("{run} {chunks} {first}-{last}"));
            }
            let Some(next) = page.next else { return all };
            after = Some(next);
        }
    };
    for limit in [1, 2, 100] {
        assert_eq!(list(None, limit), ["a- 1 6-6", "a 4 1-7", "b 1 8-8", "c 1 4-4", "d 1 9-9"]);
        assert_eq!(list(Some("a"), limit), ["a/x 2 2-3", "a/z 1 7-7"]);
    }
}
