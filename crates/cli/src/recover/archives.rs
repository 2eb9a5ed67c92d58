//! Carrying the retirements that the servers have archived over to the successor log.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use chunkcast_client::{Bytes, Client, ServerId};
use chunkcast_console::block_on;
use chunkcast_wire::{
    Addr, ArchivePage, ArchivedRetirement, DiskNumber, MAX_PAGE_RETIREMENTS, RecoveryReply,
    RecoveryRequest, Reply, Retirable, Retirement,
};

use super::census::{Census, ask_each};

#[derive(Default)]
pub struct Inherited {
    /// Retirements that the log does not have, and would not take.
    pub unverified: BTreeSet<Retirable>,
    /// Those that came after the log had opened, and would delete chunks.
    pub overtaken: BTreeSet<Retirable>,
    pub unreadable: Vec<ServerId>,
}

#[derive(Clone, Copy)]
struct Archive {
    server: ServerId,
    addr: Addr,
    disk: DiskNumber,
}

impl Archive {
    async fn read(self, client: Client, offset: u64) -> Option<ArchivePage> {
        let request = RecoveryRequest::ReadArchive { disk: self.disk, offset };
        match client.recovery(Some(self.addr), request).await {
            Ok(Reply::Recovery(RecoveryReply::Archive(page))) => Some(page),
            _ => None,
        }
    }
}

/// Nearly all disks have the same archive, so only one of each length and checksum is read. If it
/// is damaged, the reading goes on from the same byte of an equal one.
pub fn inherit(client: &Client, census: &Census, outlived: &[ServerId]) -> Result<Inherited> {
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
    let (mut inherited, mut equal) = (Inherited::default(), BTreeMap::<_, Vec<Archive>>::new());
    for (archive, end) in measured {
        match end {
            Some(page) => equal.entry(page.whole).or_default().push(archive),
            None => inherited.unreadable.push(archive.server),
        }
    }
    for ((length, _), archives) in equal.into_iter().rev() {
        let (mut offset, mut certificate) = (0, Bytes::new());
        while offset < length {
            let read = |archive: &Archive| block_on(archive.read(client.clone(), offset));
            let Some(page) = archives.iter().filter_map(read).find(|page| page.next > offset)
            else {
                inherited.unreadable.extend(archives.iter().map(|archive| archive.server));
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
                submit(client, page.to_vec(), &mut inherited)?;
            }
        }
    }
    Ok(inherited)
}

fn submit(client: &Client, mut page: Vec<Retirement>, inherited: &mut Inherited) -> Result<()> {
    match block_on(client.recovery(None, RecoveryRequest::Inherit(page.clone())))? {
        // A run that was retired under old keys may have been signed for again.
        Reply::Done => page.iter().for_each(|it| _ = inherited.unverified.remove(&it.target)),
        Reply::Recovery(RecoveryReply::Overtaken(targets)) => inherited.overtaken.extend(targets),
        Reply::Recovery(RecoveryReply::Unverified(_)) if page.len() > 1 => {
            let second_half = page.split_off(page.len() / 2);
            submit(client, page, inherited)?;
            submit(client, second_half, inherited)?;
        }
        Reply::Recovery(RecoveryReply::Unverified(targets)) => inherited.unverified.extend(targets),
        other => bail!("a voter gave an unexpected answer: {other:?}"),
    }
    Ok(())
}
