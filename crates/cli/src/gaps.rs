//! `ls --missing`: which frames a run lacks.
//!
//! People run this before `retire`, so a false alarm is better than a missed gap. Names are
//! compared by their *shape*, which is the name with its numbers taken out. The names of one shape
//! are a grid, with one side for each number that varies, and every hole in it is a gap. One of
//! those numbers is the frame's index, and the others tell one series from another.

mod packed;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use chunkcast_client::{Error, Run};
use chunkcast_files::Files;
use serde::Serialize;
use serde_json::json;

use self::packed::PackedSeries;
use crate::exit::bad_input;
use crate::listing::{no_such_run, note_retired, pages, unreadable};
use crate::series::parse_range;
use crate::{lost_files, output};

/// The series of all numbered names that resemble no other, such as those with a random suffix.
const IRREGULAR: &str = "*#*";

#[derive(clap::Args)]
pub struct Expectation {
    /// Indices that every series should have, besides all from the lowest to the highest. The
    /// index is the last number in the names that varies. If another could be meant, give --pattern
    #[arg(long, requires = "missing", value_name = "FIRST-LAST", value_parser = parse_range)]
    expect: Option<RangeInclusive<u64>>,
    /// Check only the names in the run that match. # is the index and * is any text, as in
    /// 'img_#_*.cbf'. They are one series, unless an index comes twice. Then the numbers of the
    /// series must have no gaps either
    #[arg(long, requires = "missing", value_parser = parse_pattern)]
    pattern: Option<String>,
}

#[derive(Debug, PartialEq, Serialize)]
struct Gap {
    /// A pattern that the names of the series match.
    series: String,
    first: u64,
    last: u64,
}

/// Prints the gaps, and fails with `not-found` if there are any or if the run does not exist.
pub fn report(files: &Files, run: &Run, expectation: &Expectation, json: bool) -> Result<()> {
    let own = packed::survey(files.client(), run)?;
    if let Some((series, survey)) = &own {
        if expectation.expect.is_some() || expectation.pattern.is_some() {
            let why = format!("{run} is a series, whose end says what to expect; give no options");
            return Err(bad_input(why));
        }
        if !survey.missing().is_empty() {
            return crate::series::report_missing(series, survey, json);
        }
    }
    let inner = RefCell::new(PackedSeries::new(expectation));
    let conflict = std::cell::OnceCell::new();
    let for_each_name = |visit: &mut dyn FnMut(&str)| {
        let mut is_empty = true;
        for page in pages(|after| files.list_records(run.prefix(), after)) {
            for record in page? {
                is_empty = false;
                let name = &record.chunk.id.as_str()[run.prefix().len()..];
                // Only its end says what a series should have.
                if own.is_some() && !name.contains('/')
                    || inner.borrow_mut().accounts_for(files.client(), run, &record.chunk.id)?
                {
                    continue;
                }
                match is_conflict(name) {
                    true => drop(conflict.set(record.chunk.id.clone())),
                    false => visit(name),
                }
            }
        }
        if is_empty { Err(no_such_run(files, run)) } else { Ok(()) }
    };
    let mut gap_scan = find_series(for_each_name, expectation)?;
    let mut inner = inner.into_inner();
    inner.add_names_to(&mut gap_scan)?;
    let mut gaps = gaps_of(&gap_scan);
    gaps.append(&mut inner.gaps);
    let lost_files::Found { lost, unchecked } = lost_files::find(files.client(), run.prefix())?;
    note_retired(files.client(), run.prefix())?;
    unchecked.iter().for_each(|id| output::note(format_args!("{}.", unreadable(id))));
    if let Some(id) = conflict.get() {
        output::note(format_args!("{run} may be a mixture of two series; see {id}."));
    }
    for series in &inner.without_end {
        output::note(format_args!("The series {series} has no end, so more frames may be due."));
    }
    if gaps.is_empty() && lost.is_empty() {
        if let Some(id) = unchecked.first() {
            return Err(Error::Unavailable).context(format!("the parts of {id} were not checked"));
        }
        if let Some((series, survey)) = &own {
            return crate::series::report_missing(series, survey, json);
        }
        if gap_scan.series.is_empty() && inner.names.is_empty() {
            return Err(bad_input(match &expectation.pattern {
                Some(pattern) => format!("no name in {run} matches {pattern}; check the pattern"),
                None => format!("no name in {run} has a number, so nothing could be checked"),
            }));
        }
        if let Some((name, likely)) = gap_scan.ambiguous {
            return Err(bad_input(format_args!(
                "--expect may mean more than one of the numbers in {name}; say which with --pattern, \
                 as in --pattern '{likely}'"
            )));
        }
    }
    let describe = |Gap { series: name, first, last }: &Gap| {
        let is_only = !inner.has_any
            && own.is_none()
            && gap_scan.series.keys().all(|(pattern, _)| pattern == name);
        let name = if is_only { String::new() } else { format!("{name}\t") };
        if first == last { format!("{name}{first}\n") } else { format!("{name}{first}-{last}\n") }
    };
    let printed = if json {
        let lost = lost.iter().map(|id| json!({ "unreadable": id }));
        output::json(&Vec::from_iter(gaps.iter().map(|gap| json!(gap)).chain(lost)))
    } else {
        let lost = lost.iter().map(|id| format!("{id}\tunreadable\n"));
        output::write(gaps.iter().map(describe).chain(lost).collect::<String>())
    };
    // The verdict comes first: a reader that stops early, as `head` does, must not hide it.
    if !lost.is_empty() {
        return Err(Error::NotFound).context(format!("{run} has files that cannot be read whole"));
    }
    if !gaps.is_empty() {
        if gap_scan.series.len() > 1 {
            output::note("If the series are meant to differ, give a --pattern that matches one.");
        }
        return Err(Error::NotFound).context(format!("{run} has gaps"));
    }
    if expectation.expect.is_none() {
        output::note("No gaps. Only --expect can show that the first or last frames are missing.");
    } else if gap_scan.series.len() > 1 {
        output::note("No gaps. Names cannot show that the first or last series is missing.");
    }
    printed
}

#[derive(Default)]
struct GapScan {
    /// By pattern, and then by shape, because a name may hold a `#` or a `*` of its own.
    series: BTreeMap<(String, String), Series>,
    /// Numbers of several shapes together, in case those are one series whose text varies. They
    /// would repeat the gaps of the series, so they count only if those have none.
    pools: BTreeMap<(String, usize), Indices>,
    /// A name of a shape to which `--expect` could not be applied, and its likeliest pattern.
    ambiguous: Option<(String, String)>,
}

struct Series {
    indices: Indices,
    expected: RangeInclusive<u64>,
}

impl GapScan {
    fn add(&mut self, pattern: String, shape: &str, index: u64, expected: RangeInclusive<u64>) {
        let series = self.series.entry((pattern, shape.into()));
        let series = series.or_insert(Series { indices: Indices::default(), expected });
        series.indices.add(index);
        series.expected = widen(&series.expected, &(index..=index));
    }

    fn add_to_pools(&mut self, name: &Name, positions: impl Iterator<Item = usize>) {
        let shape = name.shape();
        for position in positions {
            let before: Vec<_> = shape.split('\0').take(position + 1).collect();
            let pool = (format!("{}#*", before.join("*")), 0);
            self.pools.entry(pool).or_default().add(name.numbers[position].value);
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
fn find_series(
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

fn place_all(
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

/// A detector's receiver gives such a name to a second message for one ID. Its hash is no index.
fn is_conflict(name: &str) -> bool {
    name.rsplit_once(".conflict-")
        .is_some_and(|(_, hash)| hash.len() == 32 && hash.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// Adds a name to one series for each side of its grid.
fn place(gap_scan: &mut GapScan, name: &Name, grid: &Grid, expect: Option<&RangeInclusive<u64>>) {
    let (shape, values) = (name.shape(), name.values());
    let positions = grid.positions(name);
    let Some(&last) = positions.iter().max_by_key(|&&it| grid.varies(it)) else { return };
    gap_scan.add_to_pools(name, positions.iter().copied());
    if !grid.varies(last) && expect.is_none() {
        for &position in &positions {
            gap_scan.pools.entry((IRREGULAR.into(), position)).or_default().add(values[position]);
        }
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
            apart.add_to_pools(name, grid.positions(name).into_iter().filter(|&it| it != index));
        }
    })?;
    Ok(apart)
}

fn gaps_of(gap_scan: &GapScan) -> Vec<Gap> {
    let in_series = |pattern: &str, indices: &Indices, expected| {
        let gap = |(first, last)| Gap { series: pattern.into(), first, last };
        Vec::from_iter(indices.gaps(expected).into_iter().map(gap))
    };
    let mut gaps = Vec::new();
    for ((pattern, _), Series { indices, expected }) in &gap_scan.series {
        gaps.extend(in_series(pattern, indices, Some(expected.clone())));
    }
    if gaps.is_empty() {
        gaps.extend(gap_scan.pools.iter().flat_map(|(key, pool)| in_series(&key.0, pool, None)));
    }
    gaps
}

/// A name within its run, and the numbers in it.
struct Name<'a> {
    text: &'a str,
    numbers: Vec<Number>,
}

struct Number {
    start: usize,
    end: usize,
    value: u64,
}

impl Name<'_> {
    fn parse(text: &str) -> Name<'_> {
        let mut numbers = Vec::new();
        let mut end = 0;
        while let Some(offset) = text[end..].find(|it: char| it.is_ascii_digit()) {
            let start = end + offset;
            end = start + leading_digits(&text[start..]).len();
            // Digits that are too many for an index count as text.
            if let Ok(value) = text[start..end].parse() {
                numbers.push(Number { start, end, value });
            }
        }
        Name { text, numbers }
    }

    fn values(&self) -> Vec<u64> {
        self.numbers.iter().map(|number| number.value).collect()
    }

    /// Which number is the index, if the name matches. `#` takes a whole number, never a part of one.
    fn index_by(&self, pattern: &str) -> Option<usize> {
        let (before, after) = pattern.split_once('#')?;
        self.numbers.iter().position(|it| {
            matches(before, &self.text[..it.start]) && matches(after, &self.text[it.end..])
        })
    }

    /// No ID holds a control character, so one can stand for the numbers.
    fn shape(&self) -> String {
        self.replace_numbers(|_| Some("\0"))
    }

    fn pattern(&self, index: usize, is_wildcard: impl Fn(usize) -> bool) -> String {
        self.replace_numbers(
            |it| if it == index { Some("#") } else { is_wildcard(it).then_some("*") },
        )
    }

    fn replace_numbers(&self, replacement: impl Fn(usize) -> Option<&'static str>) -> String {
        let mut replaced = String::new();
        let mut copied = 0;
        for (position, number) in self.numbers.iter().enumerate() {
            if let Some(replacement) = replacement(position) {
                replaced += &self.text[copied..number.start];
                replaced += replacement;
                copied = number.end;
            }
        }
        replaced + &self.text[copied..]
    }

    /// Whether the number is like the 5 of `.h5` or the 2 of `.bz2`, and not like that of `.img0001`.
    fn is_in_extension(&self, position: usize) -> bool {
        let Number { start, end, .. } = self.numbers[position];
        let (before, digits) = (&self.text[..start], &self.text[start..end]);
        if digits.len() > 2 || digits.starts_with('0') {
            return false;
        }
        let letters = before.rsplit_once('.').map_or("", |(_, letters)| letters);
        !letters.is_empty() && letters.chars().all(|it| it.is_ascii_alphabetic())
    }
}

fn leading_digits(text: &str) -> &str {
    &text[..text.find(|it: char| !it.is_ascii_digit()).unwrap_or(text.len())]
}

fn matches(pattern: &str, text: &str) -> bool {
    let Some((head, tail)) = pattern.split_once('*') else { return pattern == text };
    let (middle, end) = tail.rsplit_once('*').unwrap_or(("", tail));
    let rest = text.strip_prefix(head).and_then(|rest| rest.strip_suffix(end));
    rest.and_then(|rest| middle.split('*').try_fold(rest, |rest, it| Some(rest.split_once(it)?.1)))
        .is_some()
}

/// A set of numbers, kept as ranges, so that memory grows with the gaps and not with the frames.
#[derive(Default)]
struct Indices {
    /// From the first number of each range to its last.
    ranges: BTreeMap<u64, u64>,
    count: u64,
}

impl Indices {
    fn add(&mut self, index: u64) {
        let first = match self.ranges.range(..=index).next_back() {
            Some((_, &last)) if last >= index => return,
            Some((&first, &last)) if last + 1 == index => first,
            _ => index,
        };
        let last = index.checked_add(1).and_then(|next| self.ranges.remove(&next));
        self.ranges.insert(first, last.unwrap_or(index));
        self.count += 1;
    }

    /// The gaps within `expected`, or else between the lowest index and the highest.
    fn gaps(&self, expected: Option<RangeInclusive<u64>>) -> Vec<(u64, u64)> {
        let seen = || Some(*self.ranges.first_key_value()?.0..=*self.ranges.last_key_value()?.1);
        let Some(expected) = expected.or_else(seen) else { return Vec::new() };
        let (mut gaps, mut next, end) = (Vec::new(), Some(*expected.start()), *expected.end());
        for (&first, &last) in self.ranges.range(..=end) {
            gaps.extend(next.filter(|&next| next < first).map(|next| (next, first - 1)));
            next = next.zip(last.checked_add(1)).map(|(next, after)| next.max(after));
        }
        gaps.extend(next.filter(|&next| next <= end).map(|next| (next, end)));
        gaps
    }
}

fn parse_pattern(text: &str) -> Result<String, &'static str> {
    match text.matches('#').count() {
        1 => Ok(text.into()),
        _ => Err("put one # where the index is, like img_#.cbf"),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const ASKS: &str = "asks for a pattern";

    fn gaps(names: &str, expect: Option<RangeInclusive<u64>>, pattern: Option<&str>) -> String {
        let for_each_name = |visit: &mut dyn FnMut(&str)| {
            names.split(' ').for_each(visit);
            Ok(())
        };
        let expectation = Expectation { expect, pattern: pattern.map(String::from) };
        let gap_scan = find_series(for_each_name, &expectation).unwrap();
        let gaps = gaps_of(&gap_scan);
        if gaps.is_empty() && gap_scan.ambiguous.is_some() {
            return ASKS.into();
        }
        output::list(gaps.iter().map(|it| format!("{} {}-{}", it.series, it.first, it.last)))
    }

    #[test]
    fn gaps_are_found_whatever_the_order_and_the_padding() {
        let names = "10 2 0003 4 3 notes 8";
        assert_eq!(gaps(names, None, None), "# 5-7, # 9-9");
        assert_eq!(gaps(names, Some(0..=12), None), "# 0-1, # 5-7, # 9-9, # 11-12");
        assert_eq!(gaps(names, Some(6..=8), None), "# 5-7, # 9-9");
    }

    #[test]
    fn no_way_of_naming_frames_hides_a_gap() {
        for (names, expected) in [
            ("l_12.4keV_01.cbf l_12.4keV_03.cbf", "l_12.4keV_#.cbf 2-2"),
            ("frame.0001 frame.0003", "frame.# 2-2"),
            ("x.r001 x.r003", "x.r# 2-2"),
            ("i_1_300K.h5 i_3_300K.h5", "i_#_300K.h5 2-2"),
            ("1/data.h5 3/data.h5", "#/data.h5 2-2"),
            ("a_1 a_3 b_1 b_2 b_3", "a_# 2-2"),
            ("s1/1 s1/3 s2/1 s2/2 s2/3", "s1/# 2-2"),
            ("1_ch1 1_ch2 2_ch2 3_ch1 3_ch2", "#_ch1 2-2"),
            ("s1/1 s1/2 s1/3 s3/1 s3/2 s3/3", "s#/* 2-2"),
            ("ab_1 cd_3", "*#* 2-2"),
            ("i_1_a7 i_3_b8", "*#* 2-2, i_#* 2-2"),
            ("i_1_aa i_2_aa i_4_bb", "i_#* 3-3"),
            ("s1/1 s1/2 s2/1 s2/2 s2/3", "s1/# 3-3"),
            ("s1/1 s1/2 s1/3 s2/1 s2/2", "s2/# 3-3"),
        ] {
            assert_eq!(gaps(names, None, None), expected, "{names}");
        }
        assert_eq!(gaps("a_1.h5 a_2.h5 b_2.h5 master.h5", Some(1..=2), None), "b_#.h5 1-1");
    }

    #[test]
    fn a_whole_run_raises_no_alarm() {
        assert_eq!(gaps("x_7_master.h5 x_7_data_01.h5 x_7_data_02.h5 notes", None, None), "");
        assert_eq!(gaps("s1/1 s1/2 s1/3 s2/1 s2/2 s2/3", None, None), "");
    }

    #[test]
    fn a_pattern_says_which_number_is_the_index() {
        let names = "img_11_t500.tif img_12_t900.tif img_14_t950.tif dark_13_t0.tif";
        assert_eq!(gaps(names, None, Some("img_#_*")), "img_#_* 13-13");
        assert_eq!(gaps(names, None, Some("*_#_t*.tif")), "");
        assert_eq!(gaps("a_1 a_2 a_3 b_1 b_3", None, Some("*_#")), "b_# 2-2");
    }

    #[test]
    fn an_expectation_that_may_mean_another_number_asks_for_a_pattern() {
        assert_eq!(gaps("r0_0 r1_0 r2_0", Some(0..=1), None), ASKS);
        assert_eq!(gaps("1_ch1 1_ch2 1_ch3 2_ch1 2_ch2 2_ch3", Some(1..=3), None), ASKS);
        assert_eq!(
            gaps("001_ch1 001_ch2 001_ch3 002_ch1 002_ch2 002_ch3", Some(1..=3), None),
            ASKS
        );
        assert_eq!(
            gaps("001_ch1 001_ch2 002_ch1 002_ch2 003_ch1 003_ch2", Some(1..=3), None),
            ASKS
        );
    }

    #[test]
    fn an_index_that_is_narrower_than_a_later_number_of_the_same_range_is_checked() {
        let names = "1_ch01 1_ch02 1_ch03 2_ch01 2_ch02 2_ch03";
        assert_ne!(gaps(names, Some(1..=3), None), "", "frame 3 is missing");
        assert_eq!(gaps("1_ch01 1_ch02 1_ch03", Some(1..=3), None), ASKS);
        assert_eq!(gaps(names, Some(1..=3), Some("*_ch#")), "");
    }

    #[test]
    fn a_number_that_has_only_some_of_what_is_expected_never_passes_unasked() {
        let spans = || (0..6_u64).flat_map(|first| (first..6).map(move |last| first..=last));
        for (frames, channels) in spans().flat_map(|one| spans().map(move |it| (one.clone(), it))) {
            let of_frame = |frame| channels.clone().map(move |it| format!("{frame}_ch{it:03}"));
            let names = Vec::from_iter(frames.clone().flat_map(of_frame)).join(" ");
            for expect in spans() {
                let present = expect.clone().filter(|it| frames.contains(it)).count();
                let passes = gaps(&names, Some(expect.clone()), None).is_empty();
                let has_some = 0 < present && present < expect.clone().count();
                assert!(!(passes && has_some), "{expect:?} hides a gap in {names}");
            }
        }
    }

    #[test]
    fn a_pattern_does_not_hide_a_series_that_lacks_every_frame() {
        let names = "s1/001 s1/002 s3/001 s3/002";
        assert_eq!(gaps(names, Some(1..=2), None), "s#/* 2-2");
        assert_eq!(gaps(names, Some(1..=2), Some("s*/#")), "s#/* 2-2");
        assert_eq!(gaps(names, Some(1..=2), Some("s3/#")), "");
        assert_eq!(gaps("s1a/1 s1a/2 s3b/1 s3b/2", None, Some("*/#")), "s#* 2-2");
    }

    /// The model is a full grid of random sides and names, from which it takes frames away.
    #[test]
    fn a_grid_of_any_shape_passes_only_if_it_is_whole() {
        for seed in 0..5000 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let sides = Vec::from_iter((0..rng.random_range(1..=3)).map(|_| {
                let first = [0, 0, 1, 8][rng.random_range(0..4)];
                first..=first + rng.random_range(1..=5)
            }));
            let (index, last) = (rng.random_range(0..sides.len()), sides.len() - 1);
            let digits = Vec::from_iter(sides.iter().map(|_| rng.random_range(1..=5)));
            let words = ["/", "_", "-row", ".", "/img_", "_ch"];
            let words = Vec::from_iter(sides.iter().map(|_| words[rng.random_range(0..6)]));
            let end = ["", ".cbf", ".h5", "/data.bz2"][rng.random_range(0..4)];
            let write = |number: &dyn Fn(usize) -> String| {
                String::from_iter(
                    (0..sides.len()).map(|it| format!("x{}{}", words[it], number(it))),
                ) + end
            };
            let check = |cells: &[Vec<u64>], expect, pattern| {
                let name = |cell: &Vec<u64>| write(&|it| format!("{:01$}", cell[it], digits[it]));
                let names = Vec::from_iter(cells.iter().map(name)).join(" ");
                (gaps(&names, expect, pattern), names)
            };
            let cells_of = |sides: &[RangeInclusive<u64>]| {
                sides.iter().fold(vec![vec![]], |cells: Vec<Vec<u64>>, side| {
                    let longer =
                        |cell: Vec<u64>| side.clone().map(move |it| [&cell[..], &[it]].concat());
                    cells.into_iter().flat_map(longer).collect()
                })
            };
            let expect = Some(sides[index].clone());
            let pattern = write(&|it| if it == index { "#" } else { "*" }.into());

            let whole = cells_of(&sides);
            assert_eq!(check(&whole, None, None).0, "", "seed {seed}");
            assert_eq!(check(&whole, expect.clone(), Some(&pattern)).0, "", "seed {seed}");
            // If a number has a part of what is expected, it may be an index that lacks the rest.
            let expected = &sides[index];
            let is_part = |side: &RangeInclusive<u64>| {
                widen(side, expected) != *side && expected.clone().any(|it| side.contains(&it))
            };
            if index == last {
                let is_widest = digits[..last].iter().all(|&it| it.max(2) < digits[last]);
                let may_ask = !is_widest || sides.iter().any(is_part);
                let found = check(&whole, expect.clone(), None).0;
                assert!(found.is_empty() || (may_ask && found == ASKS), "seed {seed}: {found}");
            }

            // A few frames go, or a line or a slice of the grid.
            let mut left = whole.clone();
            for _ in 0..rng.random_range(1..=3) {
                let cell = &whole[rng.random_range(0..whole.len())];
                let is_free = Vec::from_iter(sides.iter().map(|_| rng.random_ratio(1, 4)));
                left.retain(|other| (0..=last).any(|it| !is_free[it] && other[it] != cell[it]));
            }
            let span = |side: usize| {
                let values = left.iter().map(|cell| cell[side]);
                Some(values.clone().min()?..=values.max()?)
            };
            let Some(mut seen) = (0..=last).map(span).collect::<Option<Vec<_>>>() else { continue };
            let lacks_any = |sides: &[_]| cells_of(sides).iter().any(|cell| !left.contains(cell));
            let (found, names) = check(&left, None, None);
            let has_hole = lacks_any(&seen);
            assert!(!has_hole || !found.is_empty(), "seed {seed} hides a gap in {names}");

            seen[index] = sides[index].clone();
            let lacks = lacks_any(&seen);
            let found = check(&left, expect.clone(), None).0;
            assert!(!lacks || !found.is_empty(), "seed {seed} hides a gap in {names}");
            // With a pattern, names in which no index comes twice are one series.
            let indices = BTreeSet::from_iter(left.iter().map(|cell| cell[index]));
            if indices.len() < left.len() {
                let found = check(&left, expect, Some(&pattern)).0;
                assert_eq!(lacks, !found.is_empty(), "seed {seed}: {found} in {names}");
            }
        }
    }
}
