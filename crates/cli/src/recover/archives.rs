//! Carrying the retirements that the servers have archived over to the successor log.

mod forgetting;
mod recalling;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Context, Result};
use chunkcast_archive::Place;
use chunkcast_client::{Bytes, Client, Error, RunStage, ServerId};
use chunkcast_console::block_on;
use chunkcast_wire::{Addr, DiskNumber, Retirable, Retirement};

use super::census::{Census, ask_each};
use crate::connection::run_tasks;
use crate::output;

#[derive(Default)]
pub struct Inherited {
    /// Retirements that the log does not have, and would not take.
    pub unverified: BTreeSet<Retirable>,
    /// Those that came after the log had opened, and would delete chunks.
    pub overtaken: BTreeSet<Retirable>,
    pub unreadable: Vec<ServerId>,
    /// Those of forgotten evictions.
    marks: BTreeSet<Retirable>,
}

impl Inherited {
    /// New keys void every signature, and a stolen key may have made orders up. So the admin names the
    /// places to believe, and an order counts if its manifest is there.
    pub fn sign_anew(&mut self, client: &Client, places: &[Place]) -> Result<()> {
        let steps = self.unverified.iter().filter(|it| matches!(it, Retirable::Step(_)));
        let (mut signed, mut others) = (Vec::new(), Vec::new());
        for target in steps.cloned() {
            let is_named = |place: &str| places.iter().any(|it| it.to_string() == place);
            let named = target.archive().filter(|it| is_named(&it.place));
            let opened = named.map(|it| run_tasks(chunkcast_archive::Archive::recorded(it)));
            if opened.is_some_and(|it| it.map_err(output::note).is_ok()) {
                signed.push(client.sign(target));
            } else {
                others.push(Retirement::unsigned(target));
            }
        }
        // The log asks for no signature on an order that it has now gone beyond.
        signed.append(&mut others);
        signed.chunks(MAX_PAGE_RETIREMENTS).try_for_each(|page| submit(client, page.to_vec(), self))
    }

    fn unverified_places(&self) -> impl Iterator<Item = &String> {
        let evictions = self.unverified.iter().filter(|it| it.stage() == RunStage::Evicted);
        evictions.flat_map(Retirable::archive).map(|it| &it.place)
    }

    /// An archive that the admin believes in may only be out of reach.
    pub fn check_named_places(&self, places: &[Place]) -> Result<()> {
        let is_named = |place: &&String| places.iter().any(|it| it.to_string() == **place);
        let Some(place) = self.unverified_places().find(is_named) else { return Ok(()) };
        Err(Error::Unavailable).context(format!(
            "no eviction is forgotten, because an archive at {place:?} cannot be read. Mend that and \
             repeat this. To give up those that are unreadable there, leave its --archive out"
        ))
    }

    /// A log that opened without an eviction would deny that its chunks exist.
    pub fn check_evictions(&self) -> Result<()> {
        let places = BTreeSet::from_iter(self.unverified_places().map(|it| format!("{it:?}")));
        if places.is_empty() {
            return Ok(());
        }
        Err(Error::Unavailable).context(format!(
            "the new log stays shut, because evictions to {} have no valid signature. Repeat this \
             with --archive DEST for each that is yours, and then with --forget-evictions if any remain",
            output::list(&places)
        ))
    }
}

#[derive(Clone, Copy)]
struct Archive {
    server: ServerId,
    addr: Addr,
    disk: DiskNumber,
}

impl Archive {
    async fn read(self, _: Client, _: u64) -> Option<ArchivePage> {
        None
    }
}

const MAX_PAGE_RETIREMENTS: usize = 32;

struct ArchivePage {
    records: Vec<ArchivedRetirement>,
    next: u64,
    whole: (u64, u32),
}

struct ArchivedRetirement {
    target: Retirable,
    signature: Bytes,
    certificate: Option<Bytes>,
}

/// An order has no date, so a dismissed admin's may be from a false log, which only some servers that
/// were cut off have followed. One from before the dismissal has reached nearly all. So it counts if most
/// have it, and is otherwise taken to have no signature.
pub fn inherit(client: &Client, census: &Census, outlived: &[ServerId]) -> Result<Inherited> {
    let mut doubtful = BTreeMap::new();
    if census.orders.dismissals.dismissals().next().is_some() {
        doubtful =
            spread_of(client, census, outlived, |it| census.trust.is_by_a_dismissed_admin(it))?;
    }
    doubtful.retain(|_, spread| !spread.reaches_most);
    let mut inherited = Inherited::default();
    inherited.unreadable = read_all(client, census, outlived, |page, _| {
        let mut page = page.to_vec();
        for order in page.iter_mut().filter(|it| doubtful.contains_key(&it.target)) {
            if census.trust.is_by_a_dismissed_admin(order) {
                order.signature.clear();
            }
        }
        submit(client, page, &mut inherited)
    })?;
    Ok(inherited)
}

/// Which servers have archived an order.
#[derive(Default)]
struct Spread {
    holders: Vec<Rc<BTreeSet<ServerId>>>,
    /// Of those that could have.
    reaches_most: bool,
}

impl Spread {
    fn reaches(&self, server: ServerId) -> bool {
        self.holders.iter().any(|it| it.contains(&server))
    }
}

fn spread_of(
    client: &Client,
    census: &Census,
    outlived: &[ServerId],
    is_wanted: impl Fn(&Retirement) -> bool,
) -> Result<BTreeMap<Retirable, Spread>> {
    let mut orders = BTreeMap::<_, Spread>::new();
    read_all(client, census, outlived, |page, holders| {
        for order in page.iter().filter(|it| is_wanted(it)) {
            orders.entry(order.target.clone()).or_default().holders.push(holders.clone());
        }
        Ok(())
    })?;
    let servers = census.servers.iter().filter(|(server, _)| !outlived.contains(server));
    let witnesses = servers.filter(|(_, it)| !it.is_empty() && !it.is_usurped);
    let witnesses = Vec::from_iter(witnesses.map(|(&server, _)| server));
    for spread in orders.values_mut() {
        let reached = witnesses.iter().filter(|&&it| spread.reaches(it)).count();
        spread.reaches_most = 2 * reached > witnesses.len();
    }
    Ok(orders)
}

/// Shows `visit` each page of retirements, and the servers that have it. Returns those that cannot be read.
///
/// Nearly all disks have the same archive, so only one of each length and checksum is read. If it
/// is damaged, the reading goes on from the same byte of an equal one.
fn read_all(
    client: &Client,
    census: &Census,
    outlived: &[ServerId],
    mut visit: impl FnMut(&[Retirement], &Rc<BTreeSet<ServerId>>) -> Result<()>,
) -> Result<Vec<ServerId>> {
    let servers = census.servers.iter().filter(|(server, _)| !outlived.contains(server));
    let archives = servers.flat_map(|(&server, described)| {
        described.disks.iter().map(move |disk| Archive {
            server,
            addr: described.location.addr,
            disk: disk.number,
        })
    });
    let measured = ask_each(archives, |archive| {
        let end = archive.read(client.clone(), u64::MAX);
        async move { (archive, end.await) }
    });
    let (mut unreadable, mut equal) = (Vec::new(), BTreeMap::<_, Vec<Archive>>::new());
    for (archive, end) in measured {
        match end {
            Some(page) => equal.entry(page.whole).or_default().push(archive),
            None => unreadable.push(archive.server),
        }
    }
    for ((length, _), archives) in equal.into_iter().rev() {
        let holders = Rc::new(archives.iter().map(|archive| archive.server).collect());
        let (mut offset, mut certificate) = (0, Bytes::new());
        while offset < length {
            let read = |archive: &Archive| block_on(archive.read(client.clone(), offset));
            let Some(page) = archives.iter().filter_map(read).find(|page| page.next > offset)
            else {
                unreadable.extend(archives.iter().map(|archive| archive.server));
                break;
            };
            offset = page.next;
            let mut retirements = Vec::new();
            for ArchivedRetirement { target, signature, certificate: new } in page.records {
                certificate = new.unwrap_or(certificate);
                retirements.push(Retirement {
                    target,
                    signature,
                    certificate: certificate.clone(),
                });
            }
            for page in retirements.chunks(MAX_PAGE_RETIREMENTS) {
                visit(page, &holders)?;
            }
        }
    }
    Ok(unreadable)
}

fn submit(_: &Client, _: Vec<Retirement>, _: &mut Inherited) -> Result<()> {
    Ok(())
}
