//! Moves the surviving copies out of segments that are largely dead, so that those can be recycled.
//!
//! It is the fallback for what separating runs cannot free: single copies that the log releases,
//! and runs that share a segment. The victim is the segment with the largest dead share, the
//! "greedy" policy of Rosenblum and Ousterhout's log-structured file system (1992).

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use chunkcast_wire::Space;

use super::{Change, Progress, Store};
use crate::index::Occupancy;
use crate::record::{self, SegmentId};
use crate::segments::{Budget, FileState, Writer, file_name};
use crate::{Failure, lock};

/// One step moves the survivors among this many bytes.
const STEP_BYTES: u64 = 4 << 20;
/// A half-dead segment is compacted at any time, as that writes no more than it frees. It must also
/// free this much, or a quarter of a segment if that is less.
const MIN_GAIN_BYTES: u64 = 1 << 20;
/// A store with no capacity of its own shares the file system with others. While more than this
/// fraction of what its segments hold is dead, it compacts those that are deader than that.
const MAX_DEAD_SHARE: u64 = 5;
/// Space is short when less than this fraction of the capacity is spare. Every segment that would
/// give back the second fraction of its file is then compacted.
const SHORT_OF_SPACE: u64 = 8;
const MIN_GAIN_WHEN_SHORT: u64 = 16;

#[derive(Default)]
pub(super) struct Compactor {
    /// The segment that is being emptied, and how far that has come.
    victim: Option<(SegmentId, u64)>,
    /// The segments that compaction has written to since a copy last came or went. None of them is a
    /// victim, so a store that is left alone moves no copy twice, and comes to rest.
    written: BTreeSet<SegmentId>,
    /// What the free files took just after the last retirement, or after the store was opened. The
    /// next run is likely to need as much, so files beyond this are given back to the file system.
    pub reusable_bytes: Option<u64>,
    /// The idle period in which no file was left to trim.
    pub trimmed_at: u64,
}

/// Segments that could not be emptied, each with the count of copies that it had left. Such a copy
/// is damaged, and the segment is tried again once it has been rebuilt or freed.
pub(super) type Stuck = BTreeMap<SegmentId, u64>;

struct Candidate {
    occupancy: Occupancy,
    size: u64,
    /// The space that compacting it would make writable.
    gain: u64,
}

impl Candidate {
    fn new(occupancy: Occupancy, size: u64, state: FileState) -> Candidate {
        // A short tail is what any segment of such chunks is left with, and moving them gains
        // nothing. A long one remains of a segment that was open at a restart.
        let tail = size.saturating_sub(occupancy.end);
        let lost_tail = if state == FileState::Closed && tail > size / 2 { tail } else { 0 };
        let gain = occupancy.end.saturating_sub(occupancy.live_bytes) + lost_tail;
        Candidate { occupancy, size, gain }
    }

    fn dead_bytes(&self) -> u64 {
        self.occupancy.end.saturating_sub(self.occupancy.live_bytes)
    }

    /// Whether at least this fraction of what it holds is dead, and that is worth a compaction.
    fn is_dead_by(&self, fraction: u64, budget: &Budget) -> bool {
        let least = MIN_GAIN_BYTES.min(budget.segment_bytes / 4);
        self.dead_bytes() >= least && self.dead_bytes() * fraction >= self.occupancy.end
    }

    fn pays_when_short(&self) -> bool {
        self.gain >= (self.size / MIN_GAIN_WHEN_SHORT).max(2 * crate::BLOCK)
    }

    fn dead_share(&self) -> f64 {
        self.gain as f64 / (self.gain + self.occupancy.live_bytes + 1) as f64
    }
}

impl Store {
    /// The space for chunks, and how much of it can be written now or after maintenance.
    pub(super) fn measure(&self) -> io::Result<Space> {
        self.segments.set_index_bytes(self.index.table_bytes());
        let budget = self.segments.budget()?;
        let occupancies = self.index.occupancies();
        let stuck = lock(&self.stuck);
        let mut free = budget.spare_bytes();
        for (file, (size, state)) in self.segments.survey() {
            let bytes = match (state, occupancies.get(&file)) {
                (FileState::Free | FileState::Busy, _) => 0,
                (_, Some(&occupancy)) if !occupancy.is_dead => {
                    let candidate = Candidate::new(occupancy, size, state);
                    let can_compact = budget.for_compaction().available_bytes() > 0
                        && !is_stuck(&stuck, &occupancy);
                    let gain =
                        if can_compact && candidate.pays_when_short() { candidate.gain } else { 0 };
                    match state {
                        FileState::Open { room } if room >= size / 2 => gain + room,
                        _ => gain,
                    }
                }
                _ => size,
            };
            free = free.saturating_add_unsigned(bytes);
        }
        // The pieces may add up to much, although each is too small for what is being written.
        if self.segments.is_still_refusing(&budget) {
            free = 0;
        }
        // Less than a segment may be in pieces that no frame fits, so it counts as nothing.
        let free_bytes = (free.max(0) as u64).saturating_sub(budget.segment_bytes);
        // Neither that segment nor the one for compaction is for chunks, so an empty store is all free.
        let capacity_bytes = budget.capacity_bytes.saturating_sub(2 * budget.segment_bytes);
        self.config.voter_space.set_quota(budget.voter_quota_bytes);
        Ok(Space { capacity_bytes, free_bytes, ..Space::default() })
    }

    pub(super) fn compact(&self, compactor: &mut Compactor) -> Progress {
        if self.copies_changed.swap(false, Relaxed) {
            compactor.written.clear();
        }
        let victim = match compactor.victim.take() {
            Some(victim) => Some(victim),
            None => self
                .choose_victim(&compactor.written)
                .map_err(|error| self.fail(error))?
                .map(|it| (it, 0)),
        };
        let Some((segment, from)) = victim else { return Ok(false) };
        let occupancy = self.index.occupancy(segment.file);
        let Some(occupancy) = occupancy.filter(|it| it.segment == segment && !it.is_dead) else {
            return Ok(true);
        };
        if from >= occupancy.end {
            tracing::warn!(segment.file, "a segment with damaged copies cannot be compacted yet");
            lock(&self.stuck).insert(segment, occupancy.copies);
            return Ok(true);
        }
        let next = self.move_survivors(
            segment,
            from,
            occupancy.end.min(from + STEP_BYTES),
            &mut compactor.written,
        )?;
        compactor.victim = Some((segment, next));
        Ok(true)
    }

    fn choose_victim(&self, exempt: &BTreeSet<SegmentId>) -> io::Result<Option<SegmentId>> {
        let budget = self.segments.budget()?;
        if budget.for_compaction().available_bytes() <= 0 {
            return Ok(None);
        }
        let survey = self.segments.survey();
        let room = |&(_, state): &(u64, FileState)| match state {
            FileState::Open { room } => room as i64,
            _ => 0,
        };
        let spare_bytes = budget.spare_bytes() + survey.values().map(room).sum::<i64>();
        let needs_packing = self.segments.needs_packing(&budget);
        let is_short = needs_packing
            || budget.spare_bytes() < 0
            || spare_bytes < (budget.capacity_bytes / SHORT_OF_SPACE) as i64;
        let occupancies = self.index.occupancies();
        let mut stuck = lock(&self.stuck);
        stuck.retain(|id, _| occupancies.get(&id.file).is_some_and(|it| it.segment == *id));
        let candidates = survey.into_iter().filter_map(|(file, (size, state))| {
            let occupancy = *occupancies.get(&file).filter(|it| !exempt.contains(&it.segment))?;
            let is_idle = matches!(state, FileState::Open { .. } | FileState::Closed);
            // The room in an open segment is lost too, if the chunk that is wanted does not fit it.
            let state = if needs_packing { FileState::Closed } else { state };
            (is_idle && !occupancy.is_dead && !is_stuck(&stuck, &occupancy))
                .then(|| Candidate::new(occupancy, size, state))
        });
        let candidates = Vec::from_iter(candidates);
        let dead_bytes: u64 = candidates.iter().map(Candidate::dead_bytes).sum();
        let held_bytes: u64 = candidates.iter().map(|it| it.occupancy.end).sum();
        let is_wasteful =
            self.config.capacity_bytes.is_none() && dead_bytes * MAX_DEAD_SHARE > held_bytes;
        let fraction = if is_wasteful { MAX_DEAD_SHARE } else { 2 };
        let best = candidates
            .into_iter()
            .filter(|it| it.is_dead_by(fraction, &budget) || is_short && it.pays_when_short())
            .max_by(|a, b| a.dead_share().total_cmp(&b.dead_share()));
        Ok(best.map(|it| it.occupancy.segment).filter(|it| self.segments.close(it.file)))
    }

    /// Moves the live records that start in `from..to`, and returns where to go on. What cannot be
    /// read stays where it is, for the scrubber to find.
    fn move_survivors(
        &self,
        segment: SegmentId,
        from: u64,
        to: u64,
        written: &mut BTreeSet<SegmentId>,
    ) -> Result<u64, Failure> {
        let unreadable = |error| self.unreadable(file_name(segment.file), error).and(Ok(to));
        let scanned = match self.segments.scan(segment.file, from..to) {
            Ok(scanned) => scanned,
            Err(error) => return unreadable(error),
        };
        let (mut chunks, mut extents) = (Vec::new(), Vec::new());
        for (chunk, extent) in scanned.records {
            if self.slot(&chunk)?.is_some_and(|slot| slot.extent == extent) {
                chunks.push(chunk);
                extents.push(extent);
            }
        }
        let payloads = match self.segments.read_all(segment.file, &extents) {
            Ok(payloads) => payloads,
            Err(error) => return unreadable(error),
        };
        let unhashed = |(chunk, bytes)| (chunk, bytes, Default::default());
        let mut contents = Vec::from_iter(chunks.into_iter().zip(payloads).map(unhashed));
        let records =
            record::hash(&mut contents).into_iter().zip(contents.into_iter().zip(extents));
        let sound = records.filter_map(|(is_sound, record)| {
            let ((chunk, ..), _) = &record;
            // Its space may have been given back meanwhile, which only a read can tell from damage.
            if !is_sound && self.read(chunk).is_err_and(|it| it == Failure::Damaged) {
                self.tell_of_damage(chunk);
            }
            is_sound.then_some(record)
        });
        let (survivors, sources): (Vec<_>, Vec<_>) = sound.unzip();

        let appended = self.segments.append(&Vec::from_iter(&survivors), Writer::Compaction);
        let failure = appended.error.map_or(Failure::Full, |error| self.fail_unless_full(error));
        let all_written = appended.places.iter().all(Option::is_some);
        written.extend(appended.places.iter().flatten().map(|(extent, _)| extent.segment));
        let moves = survivors.into_iter().zip(sources).zip(appended.places);
        let moves = moves.filter_map(|(((chunk, ..), from), place)| {
            place.map(|(to, pin)| Change::Moved { chunk, from, to, _pin: pin })
        });
        self.commit_all(moves.collect())?;
        if all_written { Ok(scanned.next) } else { Err(failure) }
    }
}

fn is_stuck(stuck: &Stuck, occupancy: &Occupancy) -> bool {
    stuck.get(&occupancy.segment) == Some(&occupancy.copies)
}
