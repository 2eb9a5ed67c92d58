//! A run's timeline as one SVG: a lane for each kind of fault, over four panels that share its clock.

use std::fmt::{self, Display, Formatter};

use super::axis::{Axis, short};
use super::{FaultMark, Report, TICK_NS, Tick};
use crate::{FaultKind, seconds};

const WIDTH: f64 = 900.0;
const LEFT: f64 = 96.0;
const RIGHT: f64 = WIDTH - 24.0;
const HEADING_HEIGHT: f64 = 44.0;
const LANE_HEIGHT: f64 = 18.0;
const PANEL_TITLE_HEIGHT: f64 = 34.0;
const PLOT_HEIGHT: f64 = 96.0;
const CLOCK_HEIGHT: f64 = 34.0;
/// A longer run has several ticks to a column.
const MAX_COLUMNS: usize = 390;
/// A band for each of more faults than this would hide the plots. The lanes still show them all.
const MAX_BANDS: usize = 40;

// These stay distinct for colour-blind readers.
const BLUE: &str = "#2f7fc1";
const GREEN: &str = "#0b8a66";
const PURPLE: &str = "#8a5fb5";
const GREY: &str = "#98a2ae";
const RED: &str = "#d1451b";
const AMBER: &str = "#e19a12";
const INK: &str = "#1f2933";

/// Prints as a standalone SVG image.
pub struct Chart<'a> {
    report: &'a Report,
    title: &'a str,
    ticks_per_column: usize,
    lanes: Vec<FaultKind>,
}

struct Series {
    name: &'static str,
    colour: &'static str,
    /// One for each column.
    values: Vec<Option<f64>>,
}

struct Panel {
    title: &'static str,
    unit: &'static str,
    /// Waits are dots, on a logarithmic scale if they need one. Rates are stacked bars.
    dots: bool,
    series: Vec<Series>,
}

impl<'a> Chart<'a> {
    pub fn new(report: &'a Report, title: &'a str) -> Chart<'a> {
        let mut lanes = Vec::new();
        for fault in report.faults() {
            if !lanes.contains(&fault.kind) {
                lanes.push(fault.kind);
            }
        }
        let ticks_per_column = report.timeline.len().div_ceil(MAX_COLUMNS).max(1);
        Chart { report, title, ticks_per_column, lanes }
    }

    /// The panels for which the fabric had figures.
    fn panels(&self) -> Vec<Panel> {
        let columns = || self.report.timeline.chunks(self.ticks_per_column);
        let mean = |name, colour, of: &dyn Fn(&Tick) -> Option<f64>| {
            let mean = |ticks: &[Tick]| {
                Some(ticks.iter().map(of).sum::<Option<f64>>()? / ticks.len() as f64)
            };
            Series { name, colour, values: columns().map(mean).collect() }
        };
        let rate = |count: Option<u64>| Some(count? as f64 / seconds(TICK_NS));
        let worst = |ticks: &[Tick]| ticks.iter().filter_map(|it| it.ack_p99_ms).reduce(f64::max);
        let waits = Series { name: "", colour: GREEN, values: columns().map(worst).collect() };
        let goodput = mean("", BLUE, &|tick| Some(tick.goodput_mb_s));
        let nacks = mean("", PURPLE, &|tick| rate(tick.nack_packets));
        let drops = vec![
            mean("injected", GREY, &|tick| rate(tick.injected_drops)),
            mean("by full buffers", RED, &|tick| rate(tick.overflow_drops)),
        ];
        let panel = |title, unit, dots, series| Panel { title, unit, dots, series };
        let mut panels = vec![
            panel("Goodput", "acknowledged MB a second", false, vec![goodput]),
            panel("Waits", "ms, 99th percentile of each 100 ms", true, vec![waits]),
            panel("NACKs", "packets a second", false, vec![nacks]),
            panel("Drops", "packets a second", false, drops),
        ];
        panels.retain(|panel| panel.series[0].values.iter().any(Option::is_some));
        panels
    }

    fn span_s(&self) -> f64 {
        self.report.timeline.len().max(1) as f64 * seconds(TICK_NS)
    }

    fn x(&self, at_s: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (at_s / self.span_s()).min(1.0)
    }

    fn column_x(&self, column: usize) -> f64 {
        self.x((column * self.ticks_per_column) as f64 * seconds(TICK_NS))
    }

    /// Where a fault starts, and a width that shows even the shortest.
    fn extent(&self, fault: &FaultMark) -> (f64, f64) {
        let x = self.x(fault.at_s);
        (x, (self.x(fault.until_s.unwrap_or(f64::INFINITY)) - x).max(2.0))
    }

    fn draw_lanes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (lane, &kind) in self.lanes.iter().enumerate() {
            let y = HEADING_HEIGHT + lane as f64 * LANE_HEIGHT;
            label(f, (LEFT - 8.0, y + 10.0), "end", kind.to_string().replace('_', " "))?;
            rule(f, y + 6.0)?;
            for fault in self.report.faults().filter(|fault| fault.kind == kind) {
                let (x, width) = self.extent(fault);
                write!(f, r#"<rect x="{x:.1}" y="{y}" width="{width:.1}" height="12" "#)?;
                writeln!(f, r#"fill="{AMBER}" opacity=".8"><title>{fault}</title></rect>"#)?;
            }
        }
        Ok(())
    }

    fn draw_bands(&self, f: &mut Formatter<'_>, top: f64) -> fmt::Result {
        if self.report.faults().count() > MAX_BANDS {
            return Ok(());
        }
        for (x, width) in self.report.faults().map(|fault| self.extent(fault)) {
            write!(f, r#"<path d="M{x:.1} {top}h{width:.1}v{PLOT_HEIGHT}H{x:.1}z" "#)?;
            write!(f, r#"fill="{AMBER}" opacity=".08"/><path d="M{x:.1} {top}v{PLOT_HEIGHT}" "#)?;
            writeln!(f, r#"stroke="{AMBER}" stroke-dasharray="3 2"/>"#)?;
        }
        Ok(())
    }

    fn draw_panel(&self, f: &mut Formatter<'_>, panel: &Panel, top: f64) -> fmt::Result {
        let Panel { title, unit, dots, series } = panel;
        write!(f, r#"<text x="{LEFT}" y="{}"><tspan fill="{INK}" font-size="13" "#, top - 9.0)?;
        write!(f, r#"font-weight="600">{title}</tspan><tspan dx="8">{unit}</tspan>"#)?;
        for Series { name, colour, .. } in series.iter().filter(|it| !it.name.is_empty()) {
            write!(f, r#"<tspan dx="16" fill="{colour}">■</tspan><tspan dx="4">{name}</tspan>"#)?;
        }
        writeln!(f, "</text>")?;

        let stacked = |layers: usize| -> Vec<f64> {
            let height = |at| series[..layers].iter().filter_map(|it| it.values[at]).sum();
            (0..series[0].values.len()).map(|at: usize| height(at)).collect()
        };
        let totals = stacked(series.len());
        let most = totals.iter().copied().fold(0.0, f64::max);
        let least = totals.iter().copied().filter(|&value| value > 0.0).fold(most, f64::min);
        let axis = if *dots { Axis::spanning(least, most) } else { Axis::linear(most, 4) };
        let bottom = top + PLOT_HEIGHT;
        let y = |value| bottom - PLOT_HEIGHT * axis.part(value);
        for &mark in axis.marks() {
            rule(f, y(mark))?;
            label(f, (LEFT - 8.0, y(mark) + 4.0), "end", short(mark))?;
        }
        self.draw_bands(f, top)?;
        if most == 0.0 {
            return label(f, ((LEFT + RIGHT) / 2.0, bottom - 8.0), "middle", "none");
        }
        // The tallest stack comes first, and the layers below it are painted over it.
        for (layer, Series { colour, values, .. }) in series.iter().enumerate().rev() {
            if *dots {
                write!(
                    f,
                    r#"<path stroke="{colour}" stroke-width="4" stroke-linecap="round" d=""#
                )?;
                for (at, value) in values.iter().enumerate() {
                    let x = (self.column_x(at) + self.column_x(at + 1)) / 2.0;
                    value.iter().try_for_each(|&value| write!(f, "M{x:.1} {:.1}h.1", y(value)))?;
                }
            } else if values.iter().flatten().any(|&value| value > 0.0) {
                write!(f, r#"<path fill="{colour}" d="M{LEFT} {bottom}"#)?;
                for (at, height) in stacked(layer + 1).into_iter().enumerate() {
                    write!(f, "V{:.1}H{:.1}", y(height), self.column_x(at + 1))?;
                }
                write!(f, "V{bottom}z")?;
            } else {
                continue;
            }
            writeln!(f, r#""/>"#)?;
        }
        Ok(())
    }

    fn draw_clock(&self, f: &mut Formatter<'_>, y: f64) -> fmt::Result {
        let axis = Axis::linear(self.span_s(), 12);
        for &at_s in axis.marks().iter().filter(|&&at_s| at_s <= self.span_s()) {
            writeln!(f, r#"<path d="M{:.1} {y}v5" stroke="{GREY}"/>"#, self.x(at_s))?;
            label(f, (self.x(at_s), y + 19.0), "middle", format_args!("{} s", short(at_s)))?;
        }
        Ok(())
    }
}

impl Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let panels = self.panels();
        let lanes_end = HEADING_HEIGHT + self.lanes.len() as f64 * LANE_HEIGHT - 8.0;
        let bottom_of = |panel| lanes_end + panel as f64 * (PANEL_TITLE_HEIGHT + PLOT_HEIGHT);
        let height = bottom_of(panels.len()) + CLOCK_HEIGHT;
        write!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" "#)?;
        write!(f, r##"width="{WIDTH}" height="{height}" font-size="11" fill="#5f6b7a" "##)?;
        writeln!(f, r#"font-family="system-ui, Helvetica, Arial, sans-serif" role="img">"#)?;
        writeln!(f, r#"<rect id="paper" width="100%" height="100%" fill="white"/>"#)?;
        write!(f, r#"<text id="heading" x="{LEFT}" y="24"><tspan fill="{INK}" font-size="15" "#)?;
        write!(f, r#"font-weight="600">{}</tspan><tspan dx="12">"#, escape(self.title))?;
        let Report { goodput_mb_s, frames_lost, offered, .. } = self.report;
        write!(f, "{goodput_mb_s:.1} MB/s, ")?;
        self.report.ack_ms.iter().try_for_each(|waits| write!(f, "p99 {:.1} ms, ", waits.p99))?;
        writeln!(f, "{frames_lost} of {offered} frames lost</tspan></text>")?;
        self.draw_lanes(f)?;
        for (number, panel) in panels.iter().enumerate() {
            self.draw_panel(f, panel, bottom_of(number) + PANEL_TITLE_HEIGHT)?;
        }
        self.draw_clock(f, bottom_of(panels.len()))?;
        writeln!(f, "</svg>")
    }
}

fn label(f: &mut Formatter<'_>, at: (f64, f64), anchor: &str, text: impl Display) -> fmt::Result {
    writeln!(f, r#"<text x="{:.1}" y="{:.1}" text-anchor="{anchor}">{text}</text>"#, at.0, at.1)
}

fn rule(f: &mut Formatter<'_>, y: f64) -> fmt::Result {
    writeln!(f, r##"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="#e4e7eb"/>"##)
}

/// Makes any text safe between tags.
pub(super) fn escape(text: impl Display) -> String {
    text.to_string().replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
