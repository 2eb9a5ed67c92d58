//! Groups of writers that have a key, and perhaps a load, of their own.

use serde::{Deserialize, Serialize};

use super::Workload;
use crate::Host;

/// Beamlines take their writers from `writers.count`, in order. The rest keep the unlimited key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Beamline {
    pub name: String,
    pub writers: u16,
    /// Its writers together. This and the next two replace the keys of `[writers]`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chunks_per_s: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_flight: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sizes: Option<Vec<(u32, f64)>>,
}

impl Workload {
    pub fn beamline_of(&self, host: Host) -> Option<&Beamline> {
        let Host::Writer(writer) = host else { return None };
        let mut end = 0;
        self.beamlines.iter().find(|beamline| {
            end += u32::from(beamline.writers);
            u32::from(writer) < end
        })
    }

    /// The workload in which every writer does as those of `beamline` do.
    pub(crate) fn like(&self, beamline: &Beamline) -> Workload {
        let mut writers = self.writers.clone();
        let multiple = f64::from(writers.count) / f64::from(beamline.writers);
        writers.chunks_per_s =
            beamline.chunks_per_s.map_or(writers.chunks_per_s, |it| it * multiple);
        writers.in_flight = beamline.in_flight.unwrap_or(writers.in_flight);
        writers.sizes = beamline.sizes.clone().unwrap_or(writers.sizes);
        Workload { writers, beamlines: Vec::new(), ..self.clone() }
    }
}
