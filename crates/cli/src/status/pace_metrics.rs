//! The judgement of who is slow, for Prometheus. Alerts take their names from it, and judge nothing.

use std::collections::BTreeMap;

use chunkcast_admin::status::pace::{Kind, Pace, Writer};
use chunkcast_watch::Sheet;
use chunkcast_wire::OTHER_BEAMLINES;

/// Each name is a series, so only the first few of a kind get one.
const MAX_NAMED: usize = 32;
/// So that a dashboard can tell good news from none.
const NOBODY: (&str, u64) = ("", 0);

pub fn add_pace(sheet: &mut Sheet, pace: &Pace) {
    for kind in Kind::ALL {
        let named = pace.findings.iter().filter(|it| it.kind == kind).take(MAX_NAMED);
        let (name, help) = match kind {
            Kind::Writer => ("cluster_writer_behind", "1 for each writer that may lose frames"),
            Kind::Server => ("cluster_slow_server", "1 for each that is late, silent or avoided"),
            Kind::Disk => ("cluster_slow_disk", "1 for each that is far slower than the others"),
            Kind::Port => ("cluster_slow_port", "1 for each that is slow or loses packets"),
            Kind::Reader => ("cluster_greedy_reader", "1 for a key that makes most of the traffic"),
        };
        sheet.gauges(name, help, "name", named.map(|it| (it.name.as_str(), 1)).chain([NOBODY]));
    }
    let unheard = pace.unheard_voters.len() as u64;
    sheet.gauge("cluster_unheard_voters", "Voters whose writers are not known", unheard);
    let waits = by_beamline(pace, |it| it.longest_wait().as_millis() as u64, u64::max);
    let help = "The longest of late, from when a frame was handed over";
    sheet.gauges("cluster_writer_wait_milliseconds", help, "beamline", waits);
    let backlogs = by_beamline(pace, |it| it.backlog().bytes, u64::saturating_add);
    let help = "Handed over and not acknowledged";
    sheet.gauges("cluster_writer_backlog_bytes", help, "beamline", backlogs);
    let readers = pace
        .readers
        .iter()
        .take(MAX_NAMED)
        .map(|it| (it.key_name.as_str(), it.bytes_s as u64))
        .chain([NOBODY]);
    sheet.gauges("cluster_reader_bytes_per_second", "Of the keys that read most", "key", readers);
}

fn by_beamline(
    pace: &Pace,
    figure: fn(&Writer) -> u64,
    join: fn(u64, u64) -> u64,
) -> BTreeMap<&str, u64> {
    let mut all = BTreeMap::from([(OTHER_BEAMLINES, 0)]);
    for writer in &pace.writers {
        let name = writer.reported.beamline.as_deref().unwrap_or(OTHER_BEAMLINES);
        let joined = all.entry(name).or_default();
        *joined = join(*joined, figure(writer));
    }
    all
}
