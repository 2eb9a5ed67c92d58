//! Metrics that are filled in when Prometheus asks, so that counting them needs no atomics.

use std::fmt;
use std::time::Duration;

use chunkcast_wire::{Release, Waits};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::Response;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// One scrape's metrics. Every name gets the prefix `chunkcast_`.
pub struct Sheet(Registry);

impl Default for Sheet {
    fn default() -> Sheet {
        let mut sheet = Sheet(Registry::with_prefix("chunkcast"));
        sheet.gauges("build_info", "This process's release", "version", [(Release::own(), 1)]);
        sheet
    }
}

impl Sheet {
    /// Its name gets `_total`.
    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl Into<u64>) {
        self.0.register(name, help, ConstGauge::new(value.into() as i64));
    }

    /// A gauge for each value of one label.
    pub fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (impl ToString, u64)>,
    ) {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key.to_string())]).set(value as i64);
        }
        self.0.register(name, help, family);
    }

    /// A counter for each value of one label.
    pub fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (impl ToString, u64)>,
    ) {
        let family = Family::<[(&str, String); 1], Counter>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key.to_string())]).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    /// A counter of seconds for each value of one label.
    pub fn durations(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (&'static str, Duration)>,
    ) {
        let family = Family::<[(&str, &str); 1], Counter<f64>>::default();
        for (key, time) in values {
            family.get_or_create(&[(label, key)]).inc_by(time.as_secs_f64());
        }
        self.0.register(name, help, family);
    }

    /// In seconds.
    pub fn histogram(&mut self, name: &'static str, help: &'static str, waits: Waits) {
        self.0.register_collector(Box::new(Histograms { name, help, all: vec![(None, waits)] }));
    }

    /// The same for each value of one label.
    pub fn histograms(
        &mut self,
        name: &'static str,
        help: &'static str,
        label: &'static str,
        values: impl IntoIterator<Item = (String, Waits)>,
    ) {
        let all = values.into_iter().map(|(key, waits)| (Some([(label, key)]), waits)).collect();
        self.0.register_collector(Box::new(Histograms { name, help, all }));
    }

    pub fn finish(self) -> Response {
        let mut body = String::new();
        text::encode(&mut body, &self.0).expect("a string takes any text");
        Response::ok(OPEN_METRICS, body)
    }
}

type Label = [(&'static str, String); 1];

#[derive(Debug)]
struct Histograms {
    name: &'static str,
    help: &'static str,
    all: Vec<(Option<Label>, Waits)>,
}

impl Collector for Histograms {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut encoder =
            encoder.encode_descriptor(self.name, self.help, None, MetricType::Histogram)?;
        self.all.iter().try_for_each(|(label, waits)| match label {
            Some(label) => encode_waits(&mut encoder.encode_family(label)?, waits),
            None => encode_waits(&mut encoder, waits),
        })
    }
}

fn encode_waits(encoder: &mut MetricEncoder, waits: &Waits) -> fmt::Result {
    let bounds = Waits::BOUNDS_MS.into_iter().map(|ms| ms as f64 / 1e3).chain([f64::INFINITY]);
    let buckets: Vec<_> = bounds.zip(waits.counts).collect();
    encoder.encode_histogram::<NoLabelSet>(waits.sum_us as f64 / 1e6, waits.count(), &buckets, None)
}
