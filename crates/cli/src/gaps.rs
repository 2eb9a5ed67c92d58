//! `ls --missing`: which frames a run lacks.
//!
//! People run this before `retire`, so a false alarm is better than a missed gap. Names are
//! compared by their *shape*, which is the name with its numbers taken out. Among names of one
//! shape, the number that takes the most values is the frame's index, and the other numbers tell
//! one series from another. Every number that varies is checked for gaps, not only the index.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use chunkcast_client::{Error, Run};
use chunkcast_files::Files;
use serde::Serialize;

use crate::chunks::{no_such_run, pages};
use crate::exit::bad_input;
use crate::output;

/// The series of all numbered names that resemble no other, such as those with a random suffix.
const IRREGULAR: &str = "*#*";

#[derive(clap::Args)]
pub struct Expectation {
    /// The indices that every series should have [default: from its lowest to its highest]
    #[arg(long, requires = "missing", value_name = "FIRST-LAST", value_parser = parse_range)]
    expect: Option<RangeInclusive<u64>>,
    /// Check only the names in the run that match, as one series. # is the index and * is any
    /// text, as in 'img_#_*.cbf'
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
    let for_each_name = |visit: &mut dyn FnMut(&str)| {
        let mut is_empty = true;
        for page in pages(files, run.prefix()) {
            for file in page? {
                is_empty = false;
                visit(&file.id().as_str()[run.prefix().len()..]);
            }
        }
        if is_empty { Err(no_such_run(files, run)) } else { Ok(()) }
    };
    let series = find_series(for_each_name, expectation)?;
    if series.is_empty() {
        return Err(bad_input(match &expectation.pattern {
            Some(pattern) => format!("no name in {run} matches {pattern}; check the pattern"),
            None => format!("no name in {run} has a number, so nothing could be checked"),
        }));
    }
    let gaps = gaps_of(&series);
    let describe = |Gap { series: name, first, last }: &Gap| {
        let name = if series.len() > 1 { format!("{name}\t") } else { String::new() };
        if first == last { format!("{name}{first}\n") } else { format!("{name}{first}-{last}\n") }
    };
    let printed = match json {
        true => output::json(&gaps),
        false => output::write(gaps.iter().map(describe).collect::<String>()),
    };
    // The verdict comes first: a reader that stops early, as `head` does, must not hide it.
    if !gaps.is_empty() {
        return Err(Error::NotFound).context(format!("{run} has gaps"));
    }
    if expectation.expect.is_none() {
        output::note("No gaps. Only --expect can show that the first or last frames are missing.");
    }
    printed
}

#[derive(Default)]
struct Series {
    indices: Indices,
    expected: Option<RangeInclusive<u64>>,
}

/// Sorts a run's names into series, by pattern. It goes through the names twice instead of keeping
/// them, because a run may have more than fit in memory.
fn find_series(
    for_each_name: impl Fn(&mut dyn FnMut(&str)) -> Result<()>,
    Expectation { expect, pattern }: &Expectation,
) -> Result<BTreeMap<String, Series>> {
    let mut all = BTreeMap::<String, Series>::new();
    let mut add = |pattern: String, index: u64, expected: &Option<RangeInclusive<u64>>| {
        let series = all.entry(pattern).or_default();
        series.indices.add(index);
        series.expected = series.expected.take().or_else(|| expected.clone());
    };
    if let Some(pattern) = pattern {
        for_each_name(&mut |name| {
            if let Some(index) = index_by_pattern(pattern, name) {
                add(pattern.clone(), index, expect);
            }
        })?;
        return Ok(all);
    }

    let mut shapes = BTreeMap::<String, Vec<Indices>>::new();
    for_each_name(&mut |name| {
        let name = Name::parse(name);
        let values = shapes.entry(name.shape()).or_default();
        values.resize_with(name.numbers.len(), Indices::default);
        values.iter_mut().zip(&name.numbers).for_each(|(values, it)| values.add(it.value));
    })?;
    for_each_name(&mut |name| {
        let name = Name::parse(name);
        // A shape that is new since the first pass belongs to chunks that are newer than the check.
        let Some(values) = shapes.get(&name.shape()) else { return };
        let varies = |position: usize| values[position].count > 1;
        let candidates = (0..values.len()).filter(|&it| varies(it) || !name.is_in_extension(it));
        let Some(index) = candidates.max_by_key(|&it| values[it].count) else { return };
        let is_irregular = !varies(index) && expect.is_none();
        let pattern = if is_irregular { IRREGULAR.into() } else { name.pattern(index, |_| false) };
        add(pattern, name.numbers[index].value, expect);
        for other in (0..values.len()).filter(|&it| it != index && varies(it)) {
            add(name.pattern(other, varies), name.numbers[other].value, &None);
        }
    })?;
    Ok(all)
}

fn gaps_of(all: &BTreeMap<String, Series>) -> Vec<Gap> {
    let mut gaps = Vec::new();
    for (pattern, series) in all {
        for (first, last) in series.indices.gaps(series.expected.clone()) {
            gaps.push(Gap { series: pattern.clone(), first, last });
        }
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

    /// Whether the number is like the 5 of `.h5` or the 2 of `.bz2`.
    fn is_in_extension(&self, position: usize) -> bool {
        let before = &self.text[..self.numbers[position].start];
        let letters = before.rsplit_once('.').map_or("", |(_, letters)| letters);
        !letters.is_empty() && letters.chars().all(|it| it.is_ascii_alphabetic())
    }
}

fn leading_digits(text: &str) -> &str {
    &text[..text.find(|it: char| !it.is_ascii_digit()).unwrap_or(text.len())]
}

/// The index in `name`, if it matches the pattern. `#` takes a whole number, never a part of one.
fn index_by_pattern(pattern: &str, name: &str) -> Option<u64> {
    let (before, after) = pattern.split_once('#')?;
    let fits = |it: &&Number| matches(before, &name[..it.start]) && matches(after, &name[it.end..]);
    Name::parse(name).numbers.iter().find(fits).map(|number| number.value)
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

fn parse_range(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    let parse = |(first, last): (&str, &str)| Some(first.parse().ok()?..=last.parse().ok()?);
    let range = text.split_once('-').and_then(parse).filter(|range| !range.is_empty());
    range.ok_or("give the first index and the last, like 0-9999")
}

fn parse_pattern(text: &str) -> Result<String, &'static str> {
    match text.matches('#').count() {
        1 => Ok(text.into()),
        _ => Err("put one # where the index is, like img_#.cbf"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gaps(names: &str, expect: Option<RangeInclusive<u64>>, pattern: Option<&str>) -> String {
        let for_each_name = |visit: &mut dyn FnMut(&str)| {
            names.split(' ').for_each(visit);
            Ok(())
        };
        let expectation = Expectation { expect, pattern: pattern.map(String::from) };
        let gaps = gaps_of(&find_series(for_each_name, &expectation).unwrap());
        output::list(gaps.iter().map(|it| format!("{} {}-{}", it.series, it.first, it.last)))
    }

    #[test]
    fn gaps_are_found_whatever_the_order_and_the_padding() {
        let names = "10 2 0003 4 3 notes 8";
        assert_eq!(gaps(names, None, None), "# 5-7, # 9-9");
        assert_eq!(gaps(names, Some(0..=12), None), "# 0-1, # 5-7, # 9-9, # 11-12");
        assert_eq!(gaps(names, Some(6..=8), None), "# 6-7");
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
            ("s1/1 s1/2 s1/3 s3/1 s3/2", "s#/* 2-2"),
            ("ab_1 cd_3", "*#* 2-2"),
        ] {
            assert_eq!(gaps(names, None, None), expected, "{names}");
        }
        assert_eq!(gaps("a_1.h5 a_2.h5 b_2.h5 master.h5", Some(1..=2), None), "b_#.h5 1-1");
    }

    #[test]
    fn a_whole_run_raises_no_alarm() {
        assert_eq!(gaps("x_7_master.h5 x_7_data_01.h5 x_7_data_02.h5 notes", None, None), "");
        assert_eq!(gaps("s1/1 s1/2 s1/3 s2/1 s2/2", None, None), "");
    }

    #[test]
    fn a_pattern_says_which_number_is_the_index() {
        let names = "img_11_t500.tif img_12_t900.tif img_14_t950.tif dark_13_t0.tif";
        assert_eq!(gaps(names, None, Some("img_#_*")), "img_#_* 13-13");
        assert_eq!(gaps(names, None, Some("*_#_t*.tif")), "");
    }
}
