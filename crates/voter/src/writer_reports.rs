//! The last report of each writer that uses this voter.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use chunkcast_wire::{
    Grant, MAX_LISTED_WRITERS, ReportedWriter, ReportedWriters, Requester, StreamId, Time,
    WriterReport,
};

/// The streams that are open bound both maps.
#[derive(Default)]
pub(crate) struct WriterReports {
    grants: BTreeMap<StreamId, Box<Grant>>,
    reports: BTreeMap<StreamId, (Time, ReportedWriter)>,
}

impl WriterReports {
    pub fn on_up(&mut self, stream: StreamId, grant: Option<Box<Grant>>) {
        self.grants.extend(grant.map(|grant| (stream, grant)));
    }

    pub fn on_report(&mut self, now: Time, from: Requester, report: WriterReport) {
        let beamline = self.grants.get(&from.stream).map(|it| it.beamline.clone());
        let writer = ReportedWriter { key: from.key, beamline, age: Default::default(), report };
        match writer.report.is_idle {
            true => self.forget(from.stream),
            false => drop(self.reports.insert(from.stream, (now, writer))),
        }
    }

    /// The writer rests, or reports to another voter from now on.
    pub fn forget(&mut self, stream: StreamId) {
        self.reports.remove(&stream);
    }

    pub fn tick(&mut self, is_open: impl Fn(StreamId) -> bool) {
        self.grants.retain(|&stream, _| is_open(stream));
        self.reports.retain(|&stream, _| is_open(stream));
    }

    /// Those that the key of the asker's stream may know of, or all.
    pub fn list(&self, now: Time, asker: Option<StreamId>) -> ReportedWriters {
        let grant = asker.and_then(|stream| self.grants.get(&stream));
        let shown = self.reports.values().filter(|it| grant.is_none_or(|to| it.1.is_shown_to(to)));
        let mut listed =
            Vec::from_iter(shown.map(|(at, it)| ReportedWriter { age: now - *at, ..it.clone() }));
        listed.sort_by_key(|it| Reverse(it.urgency()));
        let unlisted = listed.len().saturating_sub(MAX_LISTED_WRITERS) as u64;
        listed.truncate(MAX_LISTED_WRITERS);
        ReportedWriters { listed, unlisted }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{KeyFingerprint, KeyId};

    use super::*;

    fn report(reports: &mut WriterReports, number: u64, key: KeyFingerprint, it: WriterReport) {
        reports.on_report(Time::ZERO, Requester { key, stream: StreamId::Accepted(number) }, it);
    }

    fn ids(writers: ReportedWriters) -> Vec<u64> {
        writers.listed.iter().map(|it| it.report.id).collect()
    }

    #[test]
    fn a_limited_key_sees_only_its_own_beamlines_writers_under_its_prefixes() {
        let mut reports = WriterReports::default();
        let keys = [("mx", "mx"), ("mx", "mx/p1"), ("mx", "mx/p2"), ("saxs", "mx/p1")];
        for (id, (beamline, run)) in (0..).zip(keys) {
            let (key, run) = (KeyId::limited(beamline, id as u32, true), run.parse().unwrap());
            let grant =
                Grant { key, beamline: beamline.into(), prefixes: vec![run], expires: None };
            let own =
                WriterReport { id, run: grant.prefixes.first().cloned(), ..Default::default() };
            reports.on_up(StreamId::Accepted(id), Some(Box::new(grant)));
            report(&mut reports, id, key.into(), own);
        }
        report(&mut reports, 4, KeyFingerprint(7), WriterReport { id: 4, ..Default::default() });
        let seen_by = |stream| ids(reports.list(Time::ZERO, Some(StreamId::Accepted(stream))));
        assert_eq!([0, 1, 3, 4].map(seen_by), [&[0, 1, 2][..], &[1], &[3], &[0, 1, 2, 3, 4]]);
    }

    #[test]
    fn a_full_list_has_the_writers_in_trouble() {
        let mut reports = WriterReports::default();
        for id in 0..1000 {
            let failed = u64::from(id == 3);
            let own = WriterReport { id, longest_wait_us: id, failed, ..Default::default() };
            report(&mut reports, id, KeyFingerprint(7), own);
        }
        let writers = reports.list(Time::ZERO, None);
        assert_eq!((writers.unlisted, &ids(writers)[..3]), (744, &[3, 999, 998][..]));
    }

    #[test]
    fn a_writer_is_forgotten_when_it_rests_moves_or_leaves() {
        let mut reports = WriterReports::default();
        for id in 0..4 {
            report(&mut reports, id, KeyFingerprint(7), WriterReport { id, ..Default::default() });
        }
        let rest = WriterReport { is_idle: true, ..Default::default() };
        report(&mut reports, 0, KeyFingerprint(7), rest);
        reports.forget(StreamId::Accepted(1));
        reports.tick(|stream| stream != StreamId::Accepted(2));
        assert_eq!(ids(reports.list(Time::ZERO, None)), [3]);
    }
}
