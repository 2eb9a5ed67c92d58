//! `ls --missing`: which frames a run lacks.

mod indices;
mod name;
mod packed;
mod scan;

use std::cell::RefCell;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use chunkcast_client::{Error, Run};
use chunkcast_files::Files;
use serde::Serialize;
use serde_json::json;

use self::packed::{PackedSeries, not_checked};
use self::scan::{find_series, gaps_of};
use crate::exit::bad_input;
use crate::listing::{no_such_run, note_retired, pages, unreadable};
use crate::series::parse_range;
use crate::{lost_files, output};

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
    let lost_files::Found { lost, unchecked, .. } = lost_files::find(files.client(), run.prefix())?;
    note_retired(files.client(), run.prefix())?;
    unchecked.iter().for_each(|id| output::note(format_args!("{}.", unreadable(id))));
    if let Some(id) = conflict.get() {
        output::note(format_args!("{run} may be a mixture of two series; see {id}."));
    }
    for series in &inner.without_end {
        output::note(format_args!("The series {series} has no end, so more frames may be due."));
    }
    let mut failures = inner.unchecked.iter().map(|(series, error)| not_checked(series, error));
    let verdict = if gaps.is_empty() && lost.is_empty() { failures.next() } else { None };
    failures.for_each(|failure| output::note(format_args!("chunkcast: {failure:#}")));
    if let Some(failure) = verdict {
        return Err(failure);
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
        if own.is_some() {
            output::note("The gaps are in inner runs. `series missing` checks the frames alone.");
        } else if gap_scan.series.len() > 1 {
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

/// A detector's receiver gives such a name to a second message for one ID. Its hash is no index.
fn is_conflict(name: &str) -> bool {
    name.rsplit_once(".conflict-")
        .is_some_and(|(_, hash)| hash.len() == 32 && hash.bytes().all(|it| it.is_ascii_hexdigit()))
}

fn parse_pattern(text: &str) -> Result<String, &'static str> {
    match text.matches('#').count() {
        1 => Ok(text.into()),
        _ => Err("put one # where the index is, like img_#.cbf"),
    }
}
