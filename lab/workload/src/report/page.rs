//! The report as one web page, which has no script and loads nothing.

use std::fmt::{self, Display, Formatter};

use super::Report;
use super::chart::{Chart, escape};

const STYLE: &str = "\
body { margin: 0; background: #f3f5f7; color: #1f2933;
       font: 14px/1.5 system-ui, Helvetica, Arial, sans-serif }
main { max-width: 924px; margin: auto; padding: 24px 16px }
h1 { margin: 0; font-size: 24px }
p { margin: 0 0 16px; color: #5f6b7a }
.figures { display: flex; flex-wrap: wrap; gap: 0 12px }
section { margin-bottom: 12px; padding: 12px; background: white; border-radius: 8px }
.figures section { flex: 1 1 120px; color: #5f6b7a }
b { display: block; font-size: 22px; color: #1f2933; white-space: nowrap }
.good b { color: #0b8a66 }
.bad b { color: #d1451b }
svg { display: block; width: 100%; height: auto; margin-top: -3% }
#heading, #paper { display: none }
th { padding: 2px 24px 2px 4px; text-align: left; vertical-align: top; white-space: nowrap }";

/// Prints as an HTML document.
pub struct Page<'a> {
    pub report: &'a Report,
    pub title: &'a str,
}

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (report, title) = (self.report, escape(self.title));
        writeln!(f, r#"<!doctype html><html lang="en"><meta charset="utf-8">"#)?;
        writeln!(f, r#"<meta name="viewport" content="width=device-width, initial-scale=1">"#)?;
        writeln!(f, "<title>chunkcast: {title}</title>\n<style>\n{STYLE}\n</style>")?;
        writeln!(f, "<main><h1>{title}</h1><p>{}</p>", escape(report.setting()))?;

        let wanted_none = |count: u64| if count == 0 { "good" } else { "bad" };
        let p99 = report.ack_ms.map_or("none".into(), |waits| format!("{:.1} ms", waits.p99));
        let figures = [
            ("", format!("{:.1} MB/s", report.goodput_mb_s), "acknowledged"),
            ("", p99, "99th percentile wait"),
            ("", format!("{:.1} ms", report.longest_stall_ms), "longest stall"),
            (wanted_none(report.frames_lost), report.frames_lost.to_string(), "frames lost"),
            (wanted_none(report.violations), report.violations.to_string(), "promises broken"),
        ];
        writeln!(f, r#"<div class="figures">"#)?;
        for (class, figure, meaning) in figures {
            writeln!(f, r#"<section class="{class}"><b>{figure}</b>{meaning}</section>"#)?;
        }
        writeln!(f, "</div><section>{}</section>", Chart::new(report, self.title))?;

        let violations = report.first_violations.iter().map(|it| ("Violation", it.to_string()));
        writeln!(f, "<section><table>")?;
        for (label, text) in violations.chain(report.rows(None)) {
            writeln!(f, "<tr><th>{label}<td>{}", escape(text))?;
        }
        writeln!(f, "</table></section></main></html>")
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_check::{Fault, History};

    use super::*;
    use crate::{FaultKind, Host, Measured, SECOND, Sample, Workload};

    #[test]
    fn a_run_with_no_writes_draws_its_faults_and_loads_nothing() {
        let fault = Fault {
            kind: FaultKind::PowerLoss,
            targets: vec![Host::Server(3)],
            start_ns: SECOND,
            end_ns: None,
            slack_ns: 0,
            one_way: false,
            voters: Vec::new(),
            learners: Vec::new(),
            drained: Vec::new(),
            hung: Vec::new(),
            silences: Vec::new(),
            failing: Vec::new(),
        };
        let history = History { faults: vec![fault], ..History::default() };
        let samples = vec![Sample { at_ns: SECOND, nack_packets: 7, ..Sample::default() }];
        let measured = Measured { samples, notes: vec!["<script>".into()], ..Measured::default() };
        let report = Report::new(
            &Workload::parse("duration_s = 2\ncluster.servers = 6\nwriters.count = 1", &[])
                .unwrap(),
            &history,
            &measured,
        );
        let page = Page { report: &report, title: "<script>" }.to_string();
        for wanted in [">power loss<", ">NACKs<", ">Drops<", "&lt;script&gt;"] {
            assert!(page.contains(wanted), "{wanted} is missing");
        }
        for unwanted in ["<script", "src=", "href=", "url(", "NaN", "inf"] {
            assert!(!page.contains(unwanted), "{unwanted} is there");
        }
    }
}
