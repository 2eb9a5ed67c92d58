//! Finding the gaps among names.
//!
//! People run this before `retire`, so a false alarm is better than a missed gap. Names are
//! compared by their *shape*, which is the name with its numbers taken out. The names of one shape
//! are a grid, with one side for each number that varies, and every hole in it is a gap. One of
//! those numbers is the frame's index, and the others tell one series from another.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::Result;

use super::indices::Indices;
use super::name::{Name, Number};
use super::{Expectation, Gap};

/// The series of all numbered names that resemble no other, such as those with a random suffix.
const IRREGULAR: &str = "*#*";
/// Numbers that have more values together count frames, not scans.
const MAX_SCANS: u64 = 1 << 16;

#[derive(Default)]
pub struct GapScan {
    /// By pattern, and then by shape, because a name may hold a `#` or a `*` of its own.
    pub series: BTreeMap<(String, String), Series>,
    /// Numbers of several shapes together, in case those are one series whose text varies. They
    /// would repeat the gaps of the series, so they count only if those have none.
    pools: BTreeMap<(String, usize), Pool>,
    /// A name of a shape to which `--expect` could not be applied, and its likeliest pattern.
    pub ambiguous: Option<(String, String)>,
}

#[derive(Default)]
struct Pool {
    indices: Indices,
    names: u64,
    /// The same for each scan by itself, since one scan fills the gaps of another. They count only if
    /// no pool has gaps.
    scans: BTreeMap<String, Indices>,
}

impl Pool {
    fn add(&mut self, value: u64, scan: Option<String>) {
        self.indices.add(value);
        self.names += 1;
        if let Some(scan) = scan {
            self.scans.entry(scan).or_default().add(value);
        }
    }

    /// If no number comes twice, then one counter runs through all the names.
    fn has_scans(&self) -> bool {
        self.indices.count < self.names
    }
}

pub struct Series {
    pub indices: Indices,
    expected: RangeInclusive<u64>,
}

impl GapScan {
    fn add(&mut self, pattern: String, shape: &str, index: u64, expected: RangeInclusive<u64>) {
        let series = self.series.entry((pattern, shape.into()));
        let series = series.or_insert(Series { indices: Indices::default(), expected });
        series.indices.add(index);
        series.expected = widen(&series.expected, &(index..=index));
    }

    fn add_to_pools(
        &mut self,
        name: &Name,
        positions: impl Iterator<Item = usize>,
        scan_at: impl Fn(usize) -> Option<String>,
    ) {
        let shape = name.shape();
        for position in positions {
            let before: Vec<_> = shape.split('\0').take(position + 1).collect();
            let pool = (format!("{}#*", before.join("*")), 0);
            self.pools
                .entry(pool)
                .or_default()
                .add(name.numbers[position].value, scan_at(position));
        }
    }

    /// For a name that resembles no other, a scan is told by its folder and its other numbers.
    fn add_irregular(&mut self, name: &Name, positions: &[usize]) {
        for &position in positions {
            let value = name.numbers[position].value;
            let pool = self.pools.entry((IRREGULAR.into(), position)).or_default();
            pool.add(value, Some(name.loose_pattern(position)));
        }
    }

    /// Checks the numbers other than the index, which finds the series that lack every frame.
    fn add_other_sides(&mut self, name: &Name, grid: &Grid, index: usize) {
        for other in (0..name.numbers.len()).filter(|&it| it != index && grid.varies(it)) {
            let pattern = name.pattern(other, |it| it == index || (it > other && grid.varies(it)));
            let span = grid.sides[other].span.clone();
            self.add(pattern, &name.shape(), name.numbers[other].value, span);
        }
    }
}

fn widen(one: &RangeInclusive<u64>, other: &RangeInclusive<u64>) -> RangeInclusive<u64> {
    *one.start().min(other.start())..=*one.end().max(other.end())
}

/// What the names of one shape have in each of their numbers.
#[derive(Default)]
struct Grid {
    sides: Vec<Side>,
}

struct Side {
    values: Indices,
    span: RangeInclusive<u64>,
    digits: usize,
}

impl Grid {
    fn add(&mut self, name: &Name) {
        for (position, &Number { start, end, value }) in name.numbers.iter().enumerate() {
            if position == self.sides.len() {
                self.sides.push(Side {
                    values: Indices::default(),
                    span: value..=value,
                    digits: 0,
                });
            }
            let side = &mut self.sides[position];
            side.values.add(value);
            side.span = widen(&side.span, &(value..=value));
            side.digits = side.digits.max(end - start);
        }
    }

    fn varies(&self, position: usize) -> bool {
        self.sides[position].values.count > 1
    }

    /// A scan is told by all that comes before a number.
    fn scan_at(&self, name: &Name, position: usize) -> Option<String> {
        let earlier = self.sides[..position].iter().map(|it| it.values.count);
        (position > 0 && earlier.fold(1, u64::saturating_mul) <= MAX_SCANS)
            .then(|| format!("{}#*", &name.text[..name.numbers[position].start]))
    }

    /// The numbers that could be an index.
    fn positions(&self, name: &Name) -> Vec<usize> {
        let counts = |&position: &usize| self.varies(position) || !name.is_in_extension(position);
        (0..self.sides.len()).filter(counts).collect()
    }

    /// Whether `expect` may as well be meant for the number at `other`, with another verdict.
    fn is_rival(&self, other: usize, index: usize, expect: &RangeInclusive<u64>) -> bool {
        let (is_later, varies) = (other > index, self.varies(other));
        let (rival, index) = (&self.sides[other], &self.sides[index]);
        let covers = |side: &Side| widen(&side.span, expect) == side.span;
        if !varies && !expect.contains(rival.span.start()) {
            false
        } else if index.span == *expect {
            // Nine frames of ten channels have the same names as nine rows of ten frames.
            let overlaps = rival.span.start() <= expect.end() && expect.start() <= rival.span.end();
            // Programs leave the most room for the number that counts frames.
            !covers(rival) && (overlaps || is_later || rival.digits >= index.digits)
        } else if covers(index) {
            !covers(rival)
        } else {
            rival.span == *expect && rival.digits > index.digits
        }
    }
}

/// Sorts a run's names into series, by pattern. It goes through the names twice instead of keeping
/// them, because a run may have more than fit in memory.
pub fn find_series(
    for_each_name: impl Fn(&mut dyn FnMut(&str)) -> Result<()>,
    Expectation { expect, pattern }: &Expectation,
) -> Result<GapScan> {
    if let Some(pattern) = pattern {
        return find_by_pattern(for_each_name, pattern, expect);
    }
    let mut gap_scan = GapScan::default();
    place_all(&mut gap_scan, for_each_name, expect.as_ref())?;
    if let Some(expected) = expect.clone().filter(|_| gap_scan.series.is_empty()) {
        let series = Series { indices: Indices::default(), expected };
        gap_scan.series.insert((IRREGULAR.into(), String::new()), series);
    }
    Ok(gap_scan)
}

pub fn place_all(
    gap_scan: &mut GapScan,
    for_each_name: impl Fn(&mut dyn FnMut(&str)) -> Result<()>,
    expect: Option<&RangeInclusive<u64>>,
) -> Result<()> {
    let mut grids = BTreeMap::<String, Grid>::new();
    for_each_name(&mut |name| {
        let name = Name::parse(name);
        grids.entry(name.shape()).or_default().add(&name);
    })?;
    for_each_name(&mut |name| {
        let name = Name::parse(name);
        // A shape that is new since the first pass belongs to chunks that are newer than the check.
        if let Some(grid) = grids.get(&name.shape()) {
            place(gap_scan, &name, grid, expect);
        }
    })
}

/// Adds a name to one series for each side of its grid.
fn place(gap_scan: &mut GapScan, name: &Name, grid: &Grid, expect: Option<&RangeInclusive<u64>>) {
    let (shape, values) = (name.shape(), name.values());
    let positions = grid.positions(name);
    let Some(&last) = positions.iter().max_by_key(|&&it| grid.varies(it)) else { return };
    gap_scan.add_to_pools(name, positions.iter().copied(), |it| grid.scan_at(name, it));
    if !grid.varies(last) && expect.is_none() {
        gap_scan.add_irregular(name, &positions);
        return gap_scan.add(IRREGULAR.into(), "", values[last], values[last]..=values[last]);
    }

    let is_ambiguous = expect.is_some_and(|expect| {
        positions.iter().any(|&other| other != last && grid.is_rival(other, last, expect))
    });
    if is_ambiguous && gap_scan.ambiguous.is_none() {
        gap_scan.ambiguous = Some((name.text.into(), name.pattern(last, |it| grid.varies(it))));
    }
    // Without `--expect`, the choice of the index decides little but how the gaps are written.
    let most_values = positions.iter().copied().max_by_key(|&it| grid.sides[it].values.count);
    let index = most_values.filter(|_| expect.is_none() || is_ambiguous).unwrap_or(last);
    let span = &grid.sides[index].span;
    let expected = match expect {
        Some(expect) if !is_ambiguous => widen(span, expect),
        _ => span.clone(),
    };
    gap_scan.add(name.pattern(index, |_| false), &shape, values[index], expected);
    gap_scan.add_other_sides(name, grid, index);
}

fn find_by_pattern(
    for_each_name: impl Fn(&mut dyn FnMut(&str)) -> Result<()>,
    pattern: &str,
    expect: &Option<RangeInclusive<u64>>,
) -> Result<GapScan> {
    let for_each_match = |visit: &mut dyn FnMut(&Name, usize, u64)| {
        for_each_name(&mut |name| {
            let name = Name::parse(name);
            if let Some(index) = name.index_by(pattern) {
                visit(&name, index, name.numbers[index].value);
            }
        })
    };
    let (mut all, mut matched) = (GapScan::default(), 0);
    let mut grids = BTreeMap::<String, Grid>::new();
    for_each_match(&mut |name, _, value| {
        grids.entry(name.shape()).or_default().add(name);
        all.add(pattern.into(), "", value, expect.clone().unwrap_or(value..=value));
        matched += 1;
    })?;
    let Some(pooled) = all.series.values().find(|it| it.indices.count < matched) else {
        return Ok(all);
    };
    // An index came twice, so one series could fill the gaps of another.
    let mut apart = GapScan::default();
    for_each_match(&mut |name, index, value| {
        apart.add(name.pattern(index, |_| false), &name.shape(), value, pooled.expected.clone());
        if let Some(grid) = grids.get(&name.shape()) {
            apart.add_other_sides(name, grid, index);
            apart.add_to_pools(
                name,
                grid.positions(name).into_iter().filter(|&it| it != index),
                |_| None,
            );
        }
    })?;
    Ok(apart)
}

pub fn gaps_of(gap_scan: &GapScan) -> Vec<Gap> {
    let in_series = |pattern: &str, indices: &Indices, expected| {
        let gap = |(first, last)| Gap { series: pattern.into(), first, last };
        Vec::from_iter(indices.gaps(expected).into_iter().map(gap))
    };
    let mut gaps = Vec::new();
    for ((pattern, _), Series { indices, expected }) in &gap_scan.series {
        gaps.extend(in_series(pattern, indices, Some(expected.clone())));
    }
    let pools = &gap_scan.pools;
    if gaps.is_empty() {
        gaps.extend(pools.iter().flat_map(|(key, pool)| in_series(&key.0, &pool.indices, None)));
    }
    if gaps.is_empty() {
        let scans = pools.values().filter(|it| it.has_scans()).flat_map(|it| &it.scans);
        gaps.extend(scans.flat_map(|(pattern, indices)| in_series(pattern, indices, None)));
        gaps.sort_by(|one, other| one.series.cmp(&other.series));
    }
    gaps
}

#[cfg(test)]
mod tests;
