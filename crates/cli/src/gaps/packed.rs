//! The series within a run. The names of their packs say nothing of which frames they have.

use std::collections::BTreeMap;

use anyhow::Result;
use chunkcast_client::{ChunkId, Client, Run};
use chunkcast_console::block_on;
use chunkcast_series::{Series, Survey};

use super::Gap;

/// `None` if the run is no series.
pub fn survey(client: &Client, run: &Run) -> Result<Option<(Series, Survey)>> {
    let Some(series) = block_on(Series::of_run(client, run))? else { return Ok(None) };
    let survey = block_on(series.survey())?;
    Ok(Some((series, survey)))
}

#[derive(Default)]
pub struct PackedSeries {
    /// Whether each inner run that may be a series is one.
    known: BTreeMap<Run, bool>,
    pub has_any: bool,
    pub gaps: Vec<Gap>,
    /// One of those whose last frames may be missing unseen.
    pub without_end: Option<Run>,
}

impl PackedSeries {
    /// Checks the series that the chunk belongs to, if any. Returns whether its name needs no check.
    /// That of a description does, which shows a scan that is missing altogether.
    pub fn accounts_for(&mut self, client: &Client, outer: &Run, id: &ChunkId) -> Result<bool> {
        let run = id.as_str().rfind('/').and_then(|slash| Run::new(&id.as_str()[..=slash]).ok());
        let Some(run) = run.filter(|it| Series::may_own(it, id)) else { return Ok(false) };
        if !self.known.contains_key(&run) {
            let found = survey(client, &run)?;
            found.iter().for_each(|(_, survey)| self.add(outer, &run, survey));
            self.known.insert(run.clone(), found.is_some());
        }
        Ok(self.known[&run] && Series::names_pack_or_end(&run, id))
    }

    fn add(&mut self, outer: &Run, run: &Run, survey: &Survey) {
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
        self.has_any = true;
        if survey.end.is_none() {
            self.without_end = Some(run.clone());
        }
    }
}
