//! The series within a run. The names of their packs say nothing of which frames they have.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use chunkcast_client::{ChunkId, Client, ErrorKind, Run};
use chunkcast_console::block_on;
use chunkcast_series::{Error, Series, Survey};

use super::name::Name;
use super::scan::{GapScan, place_all};
use super::{Expectation, Gap};

/// `None` if the run is no series.
pub fn survey(client: &Client, run: &Run) -> Result<Option<(Series, Survey)>, Error> {
    let Some(series) = block_on(Series::of_run(client, run))? else { return Ok(None) };
    let survey = block_on(series.survey())?;
    Ok(Some((series, survey)))
}

pub fn not_checked(series: &Run, error: &Error) -> anyhow::Error {
    anyhow::Error::new(error.clone()).context(format!("the series {series} could not be checked"))
}

pub struct PackedSeries<'a> {
    expectation: &'a Expectation,
    /// Whether each inner run that may be a series is one.
    known: BTreeMap<Run, bool>,
    pub has_any: bool,
    pub gaps: Vec<Gap>,
    /// The descriptions and ends of the series whose index is the frame's number.
    pub names: BTreeSet<String>,
    /// Those whose last frames may be missing unseen.
    pub without_end: Vec<Run>,
    /// Those with a pack or a description that cannot be read.
    pub unchecked: Vec<(Run, Error)>,
}

impl PackedSeries<'_> {
    pub fn new(expectation: &Expectation) -> PackedSeries<'_> {
        let (known, gaps, names, without_end, unchecked) = Default::default();
        PackedSeries { expectation, known, has_any: false, gaps, names, without_end, unchecked }
    }

    /// Checks the series that the chunk belongs to, if any. Returns whether that takes care of its name.
    /// To a pattern, frame 7 of the series `scan` has the name `scan/7`.
    pub fn accounts_for(&mut self, client: &Client, outer: &Run, id: &ChunkId) -> Result<bool> {
        let run = id.as_str().rfind('/').and_then(|slash| Run::new(&id.as_str()[..=slash]).ok());
        let Some(run) = run.filter(|it| Series::may_own(it, id)) else { return Ok(false) };
        let name = &id.as_str()[outer.prefix().len()..];
        let mut is_by_frame = true;
        if let Some(pattern) = &self.expectation.pattern {
            let frame = format!("{}0", &run.prefix()[outer.prefix().len()..]);
            let frame = Name::parse(&frame);
            let index = frame.index_by(pattern);
            if index.is_none() && Name::parse(name).index_by(pattern).is_none() {
                return Ok(false);
            }
            is_by_frame = index == Some(frame.numbers.len() - 1);
        }
        if !self.known.contains_key(&run) {
            let found = survey(client, &run);
            self.known.insert(run.clone(), !matches!(found, Ok(None)));
            match found {
                Ok(None) => {}
                Ok(Some((_, survey))) => self.add(outer, &run, survey, is_by_frame),
                Err(error)
                    if matches!(error, Error::Malformed { .. })
                        || error.kind() == ErrorKind::Unavailable =>
                {
                    self.has_any = true;
                    self.unchecked.push((run.clone(), error));
                }
                Err(error) => return Err(not_checked(&run, &error)),
            }
        }
        if !self.known[&run] {
            return Ok(false);
        }
        if !Series::names_description_or_end(&run, id) {
            return Ok(Series::names_pack_or_end(&run, id));
        }
        self.names.extend(is_by_frame.then(|| name.into()));
        Ok(is_by_frame)
    }

    /// These names show a scan that is missing altogether, or that never ended between two that did.
    /// Their numbers count scans, so the options do not apply to them.
    pub(super) fn add_names_to(&self, gap_scan: &mut GapScan) -> Result<()> {
        if !self.names.is_empty() {
            // An empty series stands for a run in which `--expect` found nothing to check.
            gap_scan.series.retain(|_, it| it.indices.count > 0);
        }
        let for_each_name = |visit: &mut dyn FnMut(&str)| {
            self.names.iter().for_each(|it| visit(it));
            Ok(())
        };
        place_all(gap_scan, for_each_name, None)
    }

    fn add(&mut self, outer: &Run, run: &Run, mut survey: Survey, is_by_frame: bool) {
        self.has_any = true;
        if survey.end.is_none() {
            self.without_end.push(run.clone());
        }
        let expect = self.expectation.expect.as_ref().filter(|_| is_by_frame);
        survey.end = survey.end.max(expect.map(|it| it.end().saturating_add(1)));
        let (name, modules) = (&run.prefix()[outer.prefix().len()..], survey.present.len() as u16);
        for module in 0..modules {
            let series =
                if modules > 1 { format!("{name}# module {module}") } else { format!("{name}#") };
            let gaps = survey.missing_of(module).into_iter();
            self.gaps.extend(gaps.map(|it| Gap {
                series: series.clone(),
                first: it.start,
                last: it.end - 1,
            }));
        }
    }
}
