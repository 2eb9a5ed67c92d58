//! Keeping the cluster's map on the disks, so that a restart finds voters that no file names.

use std::time::Duration;

use chunkcast_store::{Job, Recovered};
use chunkcast_wire::{
    ClusterMap, Founding, Group, GroupId, Losses, MapUpdate, Member, Run, Seat, ServerId,
    ServerSites, Time, VoterCertificate, codec,
};

use super::ServerCore;
use super::jobs::Purpose;

/// Starts a saved map, which the sites of all servers follow. The first format starts with a 0, and lists
/// the retired runs.
const MAP_FORMAT: u8 = 5;
/// Its map lacks the losses.
const FORMAT_4: u8 = 4;
/// It lacks the sites too.
const FORMAT_3: u8 = 3;
/// It also lacks the voter certificates and the fields after them.
const FORMAT_2: u8 = 2;
/// A save that no disk took, as when all are full, is repeated after this long.
const RETRY_AFTER: Duration = Duration::from_secs(5);

pub fn encode_map(map: &ClusterMap, sites: &[ServerSites]) -> Vec<u8> {
    codec::encode(&(MAP_FORMAT, map.whole(), sites))
}

pub struct MapSaver {
    /// `None` if the sites that are saved with it have changed, or a failed save is due again.
    saved_version: Option<(Option<Founding>, u64)>,
    /// The log of the map that is being saved, if that is more than a promise.
    saving: Option<Option<Founding>>,
    /// The same, of the last save that has ended.
    ended: Option<Founding>,
    retry_at: Option<Time>,
}

fn log_of(map: &ClusterMap) -> Option<Founding> {
    map.founding.filter(|_| map.version > 0)
}

impl MapSaver {
    /// `map` needs no saving.
    pub fn new(map: &ClusterMap) -> MapSaver {
        let saved_version = Some((map.founding, map.version));
        MapSaver { saved_version, saving: None, ended: log_of(map), retry_at: None }
    }

    /// Whether a map of this log is saved, unless no disk had room for it.
    pub fn has_saved(&self, log: Founding) -> bool {
        self.ended == Some(log)
    }

    pub fn on_sites_changed(&mut self) {
        self.saved_version = None;
    }

    pub fn has_unsaved_sites(&self) -> bool {
        self.saved_version.is_none()
    }

    pub fn on_tick(&mut self, now: Time) {
        if self.retry_at.take_if(|at| now >= *at).is_some() {
            self.saved_version = None;
        }
    }
}

impl ServerCore {
    pub(super) fn on_map_saved(&mut self, now: Time, ok: bool) {
        self.map_saver.retry_at = (!ok).then_some(now + RETRY_AFTER);
        self.map_saver.ended = self.map_saver.saving.take().flatten();
    }

    pub(super) fn save_map_if_changed(&mut self) {
        let map = self.attachment.map();
        let saved_version = Some((map.founding, map.version));
        if saved_version != self.map_saver.saved_version && self.map_saver.saving.is_none() {
            (self.map_saver.saved_version, self.map_saver.retry_at) = (saved_version, None);
            self.map_saver.saving = Some(log_of(map));
            let bytes = encode_map(map, &self.reporting.sites());
            self.jobs.submit(Job::SaveMap(bytes.into()), Purpose::Map);
        }
    }
}

pub fn saved_sites(disk: &Recovered) -> Vec<ServerSites> {
    map_with_sites(disk).map_or(Vec::new(), |(_, sites)| sites)
}

pub fn saved_map(disk: &Recovered) -> Option<MapUpdate> {
    map_with_sites(disk).map(|(map, _)| map)
}

fn map_with_sites(disk: &Recovered) -> Option<(MapUpdate, Vec<ServerSites>)> {
    let (&format, fields) = disk.map.as_ref()?.split_first()?;
    decode(format, fields)
}

/// Takes the fields from each format to the next.
fn decode(format: u8, fields: &[u8]) -> Option<(MapUpdate, Vec<ServerSites>)> {
    type UpToSeats = (u64, u64, Vec<Member>, Vec<(GroupId, Group)>, Vec<Seat>);
    type AddedIn3 = (Vec<VoterCertificate>, Vec<ServerId>, bool);
    match format {
        MAP_FORMAT => codec::decode(fields).ok(),
        FORMAT_4 => {
            let losses = |(_, log, _): (UpToSeats, _, AddedIn3)| Losses::unrecorded(log);
            decode(MAP_FORMAT, &codec::insert_after(fields, losses).ok()?)
        }
        FORMAT_3 => {
            decode(FORMAT_4, &[fields, &codec::encode(&Vec::<ServerSites>::new())].concat())
        }
        FORMAT_2 => decode(FORMAT_3, &[fields, &codec::encode(&AddedIn3::default())].concat()),
        _ => {
            let (map, _): (UpToSeats, Vec<Run>) =
                codec::decode(&[&[format], fields].concat()).ok()?;
            decode(FORMAT_2, &codec::encode(&(map, Some(Founding::LEGACY))))
        }
    }
}
