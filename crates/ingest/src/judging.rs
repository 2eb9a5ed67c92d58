//! One round of looks at the series that are due.

use std::sync::Mutex;

use chunkcast_client::Error;
use chunkcast_wire::Time;

use crate::cluster::Cluster;
use crate::cores::Cores;
use crate::seating::{Detector, Seating};
use crate::verdict::{Verdict, look};
use crate::{lock, note};

pub struct Round<'a, C, D> {
    pub cores: &'a Mutex<Cores>,
    pub cluster: &'a C,
    pub seating: &'a Seating,
    pub detector: &'a D,
    /// Every series is due, and gets its last verdict.
    pub is_stopping: bool,
}

impl<C: Cluster, D: Detector> Round<'_, C, D> {
    /// Reports the verdicts that are new. The cores may have jobs afterwards.
    pub async fn run(
        self,
        now: impl Fn() -> Time,
        mut report: impl FnMut(Verdict),
    ) -> Result<(), Error> {
        let Round { cores, cluster, seating, detector, is_stopping } = self;
        let (all, mut outage) = (lock(cores).due(now(), is_stopping), None);
        for (due, stored_as) in all {
            let looked = async {
                outage.clone().map_or(Ok(()), Err)?;
                let name = match stored_as {
                    Some(name) => name,
                    None => seating.seat(cluster, detector, &due.series).await?,
                };
                look(cluster, &name, &due.announced, due.awaits_end).await
            };
            let found = match looked.await {
                Ok(found) => found,
                Err(error) => {
                    lock(cores).look_failed(now(), &due);
                    if !due.is_foreign {
                        return Err(error);
                    }
                    tracing::warn!("cannot check {}, of another run: {error}", due.series);
                    outage = Some(error).filter(Error::is_transient);
                    continue;
                }
            };
            let judgement = lock(cores).judge(now(), &due, found);
            judgement.verdict.into_iter().for_each(&mut report);
            let notes = if judgement.is_last { lock(cores).close(&due.series) } else { Vec::new() };
            for id in notes {
                if let Err(error) = note::withdraw(cluster, &id, &due.series).await {
                    tracing::warn!("the next receiver may judge {} again: {error}", due.series);
                }
            }
        }
        Ok(())
    }
}
