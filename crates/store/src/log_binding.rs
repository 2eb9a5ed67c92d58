//! Which log this disk belongs to, and the retirements that it has heard of.
//!
//! `standing` is a small file that is replaced whole. `retirements` is appended to. Only
//! a recovery needs it: it is there so that retired runs stay retired if the voters' disks
//! are lost. A record in it is a CRC-32C, a length (u16), and the target, signature and certificate.
//! The certificate is left out if it is that of the record before.

use std::io;

use chunkcast_disk::{Access, Disk, is_damage};
use chunkcast_wire::{ArchivePage, ArchivedRetirement, Digest, Founding, Retirement, codec};
use serde::{Deserialize, Serialize};

use crate::segments::TRIES_OF_A_SECTOR;
use crate::{Identity, label};

const LOG_BINDING_FILE: &str = "standing";
const ARCHIVE_FILE: &str = "retirements";
const VERSION: u8 = 3;
/// It lacks the last two fields: the length of the journal, and the identity.
const FIRST_VERSION: u8 = 1;
/// The longest record fits in this.
const PAGE_BYTES: u64 = 128 << 10;

/// How a disk stands with the log. The default is that of a disk that has never registered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBinding {
    pub founding: Option<Founding>,
    /// Whether that log has been told of every copy. Only one that `recover` made needs telling.
    pub reported: bool,
    /// The disk has no copy left under any of that log's retirements below this number.
    pub swept: u64,
}

/// The content of the `standing` file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SavedLogBinding {
    pub log_binding: LogBinding,
    /// How many of this founding's retirements the archive has. It keeps earlier foundings' too.
    pub archived: u64,
    /// The archive's length. Whatever a crash left beyond it is overwritten.
    archive_bytes: u64,
    /// Of all those bytes, so that two servers' archives can be compared without reading them.
    archive_checksum: u32,
    last_certificate: Option<Digest>,
    /// The retirements below `log_binding.swept` are carried out by so many pages of the journal.
    pub journal_pages: u64,
    /// One for which the journal had no page, since this file needs no room. It overrules the journal's.
    pub identity: Option<Identity>,
    /// The file could not be made out, and has not been replaced since.
    #[serde(skip)]
    is_damaged: bool,
}

impl SavedLogBinding {
    pub fn load(disk: &dyn Disk) -> io::Result<SavedLogBinding> {
        let read = || label::read(disk, LOG_BINDING_FILE);
        let file = match (1..TRIES_OF_A_SECTOR).fold(read(), |it, _| it.or_else(|_| read())) {
            Ok(None) => return Ok(Default::default()),
            Err(error) if is_damage(&error) => Vec::new(),
            file => file?.unwrap_or_default(),
        };
        let saved = match label::unseal(&file) {
            Some([VERSION, content @ ..]) => codec::decode(content).ok(),
            Some([FIRST_VERSION, content @ ..]) => {
                codec::decode(&[content, &codec::encode(&(0_u64, None::<Identity>))].concat()).ok()
            }
            _ => None,
        };
        Ok(saved.unwrap_or_else(|| {
            // The server falls back on the founding in its saved map, and fetches the rest again.
            tracing::error!("the file `{LOG_BINDING_FILE}` is damaged, and will be written anew");
            SavedLogBinding { is_damaged: true, ..Default::default() }
        }))
    }

    /// The identity that counts, given the journal's. A damaged file may have overruled that, so the
    /// disk gives up its incarnation, and the next save says so.
    pub fn overrule(&mut self, journaled: Identity) -> Identity {
        if self.is_damaged {
            self.identity = Some(Identity { incarnation: 0, ..journaled });
        }
        self.identity.unwrap_or(journaled)
    }

    /// Appends those of `retirements`, numbered from `first`, that the archive lacks, unless that
    /// would leave a gap. Then saves `log_binding`. If it fails, a sound archive has not changed.
    pub fn save(
        &mut self,
        disk: &dyn Disk,
        log_binding: LogBinding,
        first: u64,
        retirements: &[Retirement],
    ) -> io::Result<()> {
        let is_refetched = first == 0 && self.archived == 0 && !retirements.is_empty();
        if is_refetched && self.has_damaged_archive(disk)? {
            self.clear_archive(disk)?;
        }
        let mut next = *self;
        if log_binding.founding != self.log_binding.founding {
            next.archived = 0;
        }
        let known = next.archived.checked_sub(first).map_or(usize::MAX, |count| count as usize);
        let mut records = Vec::new();
        for retirement in retirements.iter().skip(known) {
            next.encode(retirement, &mut records);
        }
        if !records.is_empty() {
            let archive = disk.open(ARCHIVE_FILE, Access::Buffered)?;
            archive.write_at(self.archive_bytes, &[&records])?;
            archive.sync()?;
            if self.archive_bytes == 0 {
                disk.sync_names()?;
            }
            next.archive_bytes += records.len() as u64;
            next.archive_checksum = crc32c::crc32c_append(self.archive_checksum, &records);
        }
        (next.log_binding, next.is_damaged) = (log_binding, false);
        let mut content = vec![VERSION];
        codec::encode_into(&next, &mut content);
        label::replace(disk, LOG_BINDING_FILE, &content)?;
        *self = next;
        Ok(())
    }

    /// Reads all of it from the device.
    pub fn has_damaged_archive(&self, disk: &dyn Disk) -> io::Result<bool> {
        if self.archive_bytes == 0 {
            return Ok(false);
        }
        let read = disk.open_read_only(ARCHIVE_FILE, Access::Buffered).and_then(|file| {
            file.drop_cache()?;
            (0..self.archive_bytes).step_by(PAGE_BYTES as usize).try_fold(0, |sum, offset| {
                let mut bytes = vec![0; (self.archive_bytes - offset).min(PAGE_BYTES) as usize];
                file.read_at(offset, &mut bytes).map(|()| crc32c::crc32c_append(sum, &bytes))
            })
        });
        match read {
            Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::NotFound => Ok(true),
            read => Ok(read? != self.archive_checksum),
        }
    }

    /// Has the archive start over with the log's first page. Until that comes, a recovery may need what
    /// is left of it.
    pub fn refetch_archive(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.archived = 0;
        self.save(disk, self.log_binding, 0, &[])
    }

    /// If it fails, nothing has changed.
    pub fn clear_archive(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let mut next = SavedLogBinding { identity: self.identity, ..SavedLogBinding::default() };
        next.save(disk, self.log_binding, 0, &[])?;
        *self = next;
        Ok(())
    }

    /// If it fails, nothing has changed.
    pub fn set_identity(&mut self, disk: &dyn Disk, identity: Option<Identity>) -> io::Result<()> {
        if identity != self.identity || self.is_damaged {
            let mut next = SavedLogBinding { identity, ..*self };
            next.save(disk, self.log_binding, 0, &[])?;
            *self = next;
        }
        Ok(())
    }

    /// The records from `offset` on, which is 0 or the end of an earlier page. `None` if the first
    /// of them is damaged.
    pub fn read_archive(&self, disk: &dyn Disk, offset: u64) -> io::Result<Option<ArchivePage>> {
        let whole = (self.archive_bytes, self.archive_checksum);
        let mut page = ArchivePage { records: Vec::new(), next: offset, whole };
        let mut bytes = vec![0; self.archive_bytes.saturating_sub(offset).min(PAGE_BYTES) as usize];
        if bytes.is_empty() {
            return Ok(Some(page));
        }
        disk.open_read_only(ARCHIVE_FILE, Access::Buffered)?.read_at(offset, &mut bytes)?;
        let mut rest = &bytes[..];
        while let Some((record, after)) = decode_record(rest) {
            page.records.push(record);
            rest = after;
        }
        page.next += (bytes.len() - rest.len()) as u64;
        Ok(Some(page).filter(|page| !page.records.is_empty()))
    }

    fn encode(&mut self, retirement: &Retirement, records: &mut Vec<u8>) {
        let Retirement { target, certificate, signature } = retirement.clone();
        let signer = Some(Digest::of(&certificate));
        let is_new = std::mem::replace(&mut self.last_certificate, signer) != signer;
        let record =
            ArchivedRetirement { target, signature, certificate: is_new.then_some(certificate) };
        let body = codec::encode(&record);
        // No genuine retirement is a fiftieth of this size.
        if let Ok(length) = u16::try_from(body.len()) {
            records.extend(crc32c::crc32c_append(1, &body).to_le_bytes());
            records.extend(length.to_le_bytes());
            records.extend(body);
        } else {
            self.last_certificate = None;
        }
        self.archived += 1;
    }
}

fn decode_record(bytes: &[u8]) -> Option<(ArchivedRetirement, &[u8])> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
    (crc32c::crc32c_append(1, body) == u32::from_le_bytes(*checksum)).then_some(())?;
    Some((codec::decode(body).ok()?, rest))
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;
    use chunkcast_wire::{ClusterId, Retirable, SimulatedAdmin};

    use super::*;

    fn retirements(numbers: std::ops::Range<u64>) -> Vec<Retirement> {
        let target = |number| Retirable::from_name(&format!("run{number}/")).unwrap();
        numbers.map(|number| SimulatedAdmin.retire(ClusterId(1), target(number))).collect()
    }

    #[test]
    fn the_archive_takes_each_retirement_once_and_never_passes_a_gap() {
        let sim = SimDisk::new(1);
        let log_binding =
            |swept| LogBinding { founding: Some(Founding::first(1)), reported: false, swept };
        let mut saved = SavedLogBinding::default();
        saved.save(&*sim.shared(), log_binding(0), 0, &retirements(0..3)).unwrap();
        saved.save(&*sim.shared(), log_binding(2), 2, &retirements(2..5)).unwrap();
        saved.save(&*sim.shared(), log_binding(7), 7, &retirements(7..9)).unwrap();
        sim.power_loss();
        let saved = SavedLogBinding::load(&*sim.shared()).unwrap();
        assert_eq!((saved.log_binding, saved.archived), (log_binding(7), 5));

        let mut at_once = SavedLogBinding::default();
        at_once.save(&*SimDisk::new(2).shared(), log_binding(0), 0, &retirements(0..5)).unwrap();
        assert_eq!(at_once.archive_checksum, saved.archive_checksum);
    }

    #[test]
    fn a_file_of_the_first_version_is_read() {
        let disk = SimDisk::new(1).shared();
        let log_binding =
            LogBinding { founding: Some(Founding::first(1)), reported: true, swept: 3 };
        let content = (FIRST_VERSION, log_binding, 3_u64, 900_u64, 7_u32, None::<Digest>);
        label::replace(&*disk, LOG_BINDING_FILE, &codec::encode(&content)).unwrap();
        let saved = SavedLogBinding::load(&*disk).unwrap();
        assert_eq!(
            (saved.log_binding, saved.archive_bytes, saved.journal_pages),
            (log_binding, 900, 0)
        );
    }

    #[test]
    fn the_archive_reads_back_in_pages_and_rot_is_noticed() {
        let (disk, all) = (SimDisk::new(1).shared(), retirements(0..5000));
        let mut saved = SavedLogBinding::default();
        saved.save(&*disk, LogBinding::default(), 0, &all).unwrap();
        let (mut read, mut offset) = (Vec::new(), 0);
        while offset < saved.archive_bytes {
            let page = saved.read_archive(&*disk, offset).unwrap().unwrap();
            read.extend(page.records);
            offset = page.next;
        }
        assert!(read.iter().map(|it| &it.signature).eq(all.iter().map(|it| &it.signature)));
        assert_eq!(read.iter().filter(|it| it.certificate.is_some()).count(), 1);

        disk.open(ARCHIVE_FILE, Access::Buffered).unwrap().write_at(9, &[b"?"]).unwrap();
        assert_eq!(saved.read_archive(&*disk, 0).unwrap(), None);
    }
}
