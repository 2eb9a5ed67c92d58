//! Rate, waits and space by beamline, for the status page.
//!
//! Only beamlines that have a key in use or a quota are shown, so the page names no other run.

use std::collections::BTreeMap;
use std::time::Instant;

use chunkcast_client::{Client, QuotaUse, Run, ServerId};
use chunkcast_console::block_on;
use chunkcast_watch::Sheet;
use chunkcast_wire::{BeamlineVitals, MAX_COUNTED_BEAMLINES, OTHER_BEAMLINES, Waits};
use futures_util::{StreamExt, stream};
use serde::Serialize;
use serde_json::{Value, json};

use crate::quota;

/// The most quotas that are shown. They are the fullest, so that no alert is missed.
const MAX_QUOTAS: usize = 256;
const SERVERS_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Beamlines {
    by_name: BTreeMap<String, Beamline>,
    quotas: Vec<QuotaUse>,
}

#[derive(Default, Serialize)]
struct Beamline {
    /// Of all copies.
    kept_bytes_s: f64,
    served_bytes_s: f64,
    refused_s: f64,
    decided_p50_ms: Option<f64>,
    decided_p99_ms: Option<f64>,
    /// In the run of the beamline's name, counting one copy.
    bytes: Option<u64>,
}

/// The servers' counts at the last look.
#[derive(Default)]
pub struct Observer(BTreeMap<ServerId, (Instant, Vec<BeamlineVitals>)>);

impl Observer {
    pub fn look(&mut self, client: &Client, servers: Vec<ServerId>) -> Beamlines {
        let mut quotas = block_on(client.quotas("")).unwrap_or_default();
        let fullness = |it: &QuotaUse| Some((it.used_bytes + 1) as f64 / it.quota.bytes? as f64);
        quotas.retain(|it| it.quota.bytes.is_some());
        quotas.sort_by(|a, b| fullness(b).partial_cmp(&fullness(a)).expect("neither is 0 / 0"));
        quotas.truncate(MAX_QUOTAS);

        let mut by_name = self.rates(client, servers);
        for name in
            quotas.iter().filter_map(|it| it.run.prefix().split('/').find(|it| !it.is_empty()))
        {
            by_name.entry(name.into()).or_default();
        }
        let measure = async |(name, beamline): (&String, &mut Beamline)| {
            let Some(run) = Run::new(name).ok().filter(|_| name != OTHER_BEAMLINES) else { return };
            beamline.bytes = client.run_state(run).await.ok().map(|it| it.summary.bytes);
        };
        block_on(futures_util::future::join_all(by_name.iter_mut().map(measure)));
        Beamlines { by_name, quotas }
    }

    fn rates(&mut self, client: &Client, servers: Vec<ServerId>) -> BTreeMap<String, Beamline> {
        let ask =
            async |server| Some((server, client.beamlines(server).await.ok()?, Instant::now()));
        let answers: Vec<_> =
            block_on(stream::iter(servers).map(ask).buffer_unordered(SERVERS_AT_ONCE).collect());
        let earlier = std::mem::take(&mut self.0);
        let mut sums = BTreeMap::<String, (Beamline, Waits)>::new();
        for (server, counts, at) in answers.into_iter().flatten() {
            for now in &counts {
                if sums.len() > MAX_COUNTED_BEAMLINES && !sums.contains_key(&now.name) {
                    continue;
                }
                let (sum, waits) = sums.entry(now.name.clone()).or_default();
                let Some((since, before)) = earlier.get(&server) else { continue };
                let before =
                    before.iter().find(|it| it.name == now.name).cloned().unwrap_or_default();
                let seconds = (at - *since).as_secs_f64();
                let rate = |of: fn(&BeamlineVitals) -> u64| {
                    of(now).saturating_sub(of(&before)) as f64 / seconds
                };
                sum.kept_bytes_s += rate(|it| it.kept_bytes);
                sum.served_bytes_s += rate(|it| it.served_bytes);
                sum.refused_s += rate(|it| it.refused);
                waits.add_change(&before.until_decided, &now.until_decided);
            }
            self.0.insert(server, (at, counts));
        }
        let with_waits = |(name, (sum, waits)): (_, (_, Waits))| {
            let [decided_p50_ms, decided_p99_ms] = [0.5, 0.99].map(|it| waits.quantile_ms(it));
            (name, Beamline { decided_p50_ms, decided_p99_ms, ..sum })
        };
        sums.into_iter().map(with_waits).collect()
    }
}

impl Beamlines {
    pub fn to_json(&self) -> (Value, Value) {
        (json!(self.by_name), quota::to_json(&self.quotas))
    }

    pub fn add_to(&self, sheet: &mut Sheet) {
        let sizes = self.by_name.iter().filter_map(|(name, it)| Some((name, it.bytes?)));
        sheet.gauges("cluster_beamline_bytes", "Stored, counting one copy", "beamline", sizes);
        let bounds = quota::in_force(&self.quotas).map(|(it, bytes)| (it.run.prefix(), bytes));
        sheet.gauges("cluster_quota_bytes", "The most that may be stored", "prefix", bounds);
        let used = self.quotas.iter().map(|it| (it.run.prefix(), it.used_bytes));
        sheet.gauges("cluster_quota_used_bytes", "What counts toward that", "prefix", used);
    }
}
