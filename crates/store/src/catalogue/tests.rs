use std::ops::Range;

use chunkcast_disk::sim::SimDisk;
use chunkcast_wire::{ClusterId, Retirable, Run, RunStep, SimulatedAdmin};

use super::*;
use crate::LogBinding;
use crate::log_binding::SavedLogBinding;

const FIRST: Founding = Founding { lineage: 1, recoveries: 0, nonce: 0 };
const SECOND: Founding = Founding { recoveries: 1, ..FIRST };

/// Each even entry seals a run, and the next retires it.
fn entry(number: u64) -> CatalogueEntry {
    let run = Run::new(&format!("run{}", number / 2)).unwrap();
    let target = match number % 2 {
        0 => Retirable::Step(RunStep::Seal(run).into()),
        _ => Retirable::Run(run),
    };
    let order = SimulatedAdmin.retire(ClusterId(1), target);
    CatalogueEntry { recoveries: 0, fact: Fact::Order { order, chunks: None } }
}

fn part(numbers: Range<u64>, begun: u64) -> CataloguePart {
    let entries = numbers.clone().map(entry).collect();
    CataloguePart { name: 7, renames: false, first: numbers.start, entries, begun, firm: 0 }
}

fn save(
    saved: &mut SavedLogBinding,
    sim: &SimDisk,
    epoch: Founding,
    part: CataloguePart,
) -> io::Result<()> {
    let binding = LogBinding { founding: Some(epoch), ..LogBinding::default() };
    saved.save(&*sim.shared(), binding, Some(&part))
}

/// What `recover` would read after a power cut.
fn survivor(sim: &SimDisk) -> (Founding, Vec<u64>) {
    sim.power_loss();
    let file = SavedLogBinding::load(&*sim.shared()).unwrap().catalogue;
    assert!(!file.has_rotted(&*sim.shared()).unwrap());
    let (mut all, mut next) = (SavedCatalogue::new(file.state.position.unwrap().epoch, 0), Some(0));
    while let Some(offset) = next {
        let page = file.read(&*sim.shared(), offset).unwrap().unwrap();
        next = page.next;
        assert!(all.add_page(page));
    }
    assert!(all.entries.iter().all(|(&number, it)| *it == entry(number)));
    (all.epoch, all.entries.into_keys().collect())
}

#[test]
fn a_disk_takes_each_entry_once_and_never_passes_a_gap() {
    let (sim, saved) = (&SimDisk::new(1), &mut SavedLogBinding::default());
    for numbers in [0..3, 2..5, 7..9] {
        save(saved, sim, FIRST, part(numbers, 1)).unwrap();
    }
    assert_eq!(survivor(sim), (FIRST, Vec::from_iter(0..5)));
}

#[test]
fn a_successors_catalogue_replaces_the_old_one_only_when_it_is_whole() {
    for (pages, expected) in [(1, (FIRST, 0..9)), (2, (FIRST, 0..9)), (3, (SECOND, 0..6))] {
        let (sim, saved) = (&SimDisk::new(pages), &mut SavedLogBinding::default());
        save(saved, sim, FIRST, part(0..9, 1)).unwrap();
        for page in 0..pages {
            save(saved, sim, SECOND, CataloguePart { name: 8, ..part(2 * page..2 * page + 2, 5) })
                .unwrap();
        }
        assert_eq!(survivor(sim), (expected.0, Vec::from_iter(expected.1)));
        assert_eq!(saved.catalogue.state.name, 7);
    }
}

#[test]
fn a_full_disk_takes_hundreds_of_orders() {
    let (sim, saved) = (&SimDisk::new(1), &mut SavedLogBinding::default());
    save(saved, sim, FIRST, part(0..1, 1)).unwrap();
    sim.set_full(true);
    (1..300).for_each(|number| save(saved, sim, FIRST, part(number..number + 1, 1)).unwrap());
    assert_eq!(survivor(sim), (FIRST, Vec::from_iter(0..300)));
}

#[test]
fn compaction_drops_only_what_firm_orders_cover() {
    let (sim, saved) = (&SimDisk::new(1), &mut SavedLogBinding::default());
    save(saved, sim, FIRST, CataloguePart { firm: 9001, ..part(0..10_000, 1) }).unwrap();
    save(saved, sim, FIRST, part(10_000..10_002, 1)).unwrap();
    let kept = (0..10_002).filter(|&it| it % 2 == 1 || it >= 9000);
    assert_eq!(survivor(sim), (FIRST, kept.collect()));
}

#[test]
fn rot_is_noticed_and_the_rest_stays_until_all_is_fetched_again() {
    let (sim, saved) = (&SimDisk::new(1), &mut SavedLogBinding::default());
    save(saved, sim, FIRST, part(0..6, 1)).unwrap();
    sim.shared().open(FILE, Access::Buffered).unwrap().write_at(9, &[b"?"]).unwrap();
    assert!(saved.catalogue.has_rotted(&*sim.shared()).unwrap());
    assert_eq!(saved.catalogue.read(&*sim.shared(), 0).unwrap(), None);
    saved.catalogue.state.is_damaged = true;
    save(saved, sim, FIRST, part(0..5, 1)).unwrap();
    assert_eq!(saved.catalogue.state.length_in(FIRST), None);
    save(saved, sim, FIRST, part(5..6, 1)).unwrap();
    assert_eq!(survivor(sim), (FIRST, Vec::from_iter(0..6)));
}
