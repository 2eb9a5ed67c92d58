//! Small files that are replaced whole: the label, which says whose folder this is, and the map.
//!
//! Each is two equal halves, a CRC-32C and then the content, so one flipped bit loses nothing.
//! A full disk has no room for a second file, so there one of a single sector is overwritten.

use std::io;

use chunkcast_disk::{Access, Disk, is_damage, is_full};
use chunkcast_wire::{Build, ClusterId, Release, ServerId, Version, codec};
use serde::{Deserialize, Serialize};

use crate::{OpenError, StoreConfig};

/// Covers every format in the folder. It is the first four bytes of the label's content.
const VERSION: u32 = 6;
/// That of a folder with no catalogue yet, which the release before can still recover.
const VERSION_5: u32 = 5;
/// Its files are read as they are. The label is raised before anything of a later format is written,
/// so that an old build refuses the folder instead of taking new journal pages for damage.
const OLDEST_VERSION: u32 = 1;
/// From the cluster's second [`Version`] on, the label has this plus that version, and ends with the release
/// that raised it. No release may change that, since earlier ones read it to say why they refuse the folder.
const LATER_VERSIONS: u32 = 1000;
const LABEL_FILE: &str = "label";
pub(crate) const SCRUB_CURSOR_FILE: &str = "scrub-cursor";
pub(crate) const SERVED_FILE: &str = "served";
pub(crate) const MAP_FILE: &str = "map";
const MAX_FILE_BYTES: u64 = 64 << 20;
/// A drive writes this much whole or not at all.
const SECTOR_BYTES: usize = 512;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Label {
    pub cluster: ClusterId,
    pub server: ServerId,
    #[serde(skip)]
    pub is_outdated: bool,
    #[serde(skip)]
    pub has_catalogue: bool,
    /// A version after the first, in which the folder may have been written, and the release that allowed it.
    #[serde(skip)]
    pub raised: Option<(Version, Release)>,
}

impl Label {
    pub fn load(disk: &dyn Disk) -> Result<Option<Label>, OpenError> {
        read(disk, LABEL_FILE)?.map(|file| Label::decode(&file)).transpose()
    }

    fn decode(file: &[u8]) -> Result<Label, OpenError> {
        let damaged = || OpenError::Damaged("its label is unreadable");
        let (version, rest) =
            unseal(file).and_then(<[u8]>::split_first_chunk).ok_or_else(damaged)?;
        match u32::from_le_bytes(*version) {
            version @ OLDEST_VERSION..=VERSION => {
                let label = codec::decode(rest).map_err(|_| damaged())?;
                Ok(Label {
                    is_outdated: version < VERSION_5,
                    has_catalogue: version == VERSION,
                    ..label
                })
            }
            other => {
                let version = other.checked_sub(LATER_VERSIONS).and_then(|it| it.try_into().ok());
                let version = version.map(Version).ok_or(OpenError::UnknownVersion(other))?;
                let (label, release) = codec::decode(rest).map_err(|_| damaged())?;
                if version > Build::own().newest {
                    return Err(OpenError::LaterVersion { version, release });
                }
                Ok(Label { has_catalogue: true, raised: Some((version, release)), ..label })
            }
        }
    }

    pub fn of(config: &StoreConfig) -> Label {
        Label {
            cluster: config.cluster,
            server: config.server,
            is_outdated: false,
            has_catalogue: false,
            raised: None,
        }
    }

    pub fn version(&self) -> Version {
        self.raised.map_or(Version::FIRST, |(version, _)| version)
    }

    fn encode(&self) -> Vec<u8> {
        if let Some((Version(version), release)) = self.raised {
            let version = LATER_VERSIONS + u32::from(version);
            return [&version.to_le_bytes()[..], &codec::encode(&(self, release))].concat();
        }
        let version = if self.has_catalogue { VERSION } else { VERSION_5 };
        [&version.to_le_bytes()[..], &codec::encode(self)].concat()
    }

    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        replace(disk, LABEL_FILE, &self.encode())
    }

    /// Call before the first entry of a catalogue is saved.
    pub fn allow_catalogue(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if !self.has_catalogue {
            Label { has_catalogue: true, ..*self }.save(disk)?;
            self.has_catalogue = true;
        }
        Ok(())
    }

    /// Call before anything is written in that version.
    pub fn allow_version(&mut self, disk: &dyn Disk, version: Version) -> io::Result<()> {
        if version > self.version() {
            let raised = Label { raised: Some((version, Build::own().release)), ..*self };
            raised.save(disk)?;
            *self = raised;
        }
        Ok(())
    }

    /// Saves the label again unless the disk has it whole.
    pub fn mend(&self, disk: &dyn Disk) -> io::Result<()> {
        match read(disk, LABEL_FILE) {
            Ok(Some(found)) if found == seal(&self.encode()) => Ok(()),
            Err(error) if !is_damage(&error) => Err(error),
            _ => {
                self.save(disk).inspect(|()| tracing::warn!("the label was damaged, and is mended"))
            }
        }
    }

    pub fn check(&self, config: &StoreConfig) -> Result<(), OpenError> {
        if self.cluster != config.cluster {
            return Err(OpenError::OtherCluster { found: self.cluster, wanted: config.cluster });
        }
        if self.server != config.server {
            return Err(OpenError::OtherServer { found: self.server, wanted: config.server });
        }
        Ok(())
    }
}

pub(crate) fn read(disk: &dyn Disk, name: &str) -> io::Result<Option<Vec<u8>>> {
    let file = match disk.open_read_only(name, Access::Buffered) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    file.drop_cache()?;
    let mut bytes = vec![0; file.size()?.min(MAX_FILE_BYTES) as usize];
    file.read_at(0, &mut bytes)?;
    Ok(Some(bytes))
}

pub(crate) fn replace(disk: &dyn Disk, name: &str, content: &[u8]) -> io::Result<()> {
    match chunkcast_disk::replace(disk, name, &format!("{name}.draft"), &[&seal(content)]) {
        Err(error) if is_full(&error) && overwrite(disk, name, content)? => Ok(()),
        result => result,
    }
}

/// Returns false unless the file lies in one sector, and has room for the first half.
///
/// The file keeps its length, so that a crash leaves the old content or the new. If the content's
/// length has changed, the second half is of no use until the file is next replaced.
fn overwrite(disk: &dyn Disk, name: &str, content: &[u8]) -> io::Result<bool> {
    let mut bytes = seal(content);
    let length = match disk.open_read_only(name, Access::Buffered) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
        file => file?.size()? as usize,
    };
    if !(bytes.len() / 2..=SECTOR_BYTES).contains(&length) {
        return Ok(false);
    }
    bytes.resize(length, 0);
    let file = disk.open(name, Access::Buffered)?;
    file.write_at(0, &[&bytes])?;
    file.sync()?;
    disk.sync_names().and(Ok(true))
}

/// Starts from 1, so that a run of zeros is not valid.
fn checksum(content: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(1, content).to_le_bytes()
}

fn seal(content: &[u8]) -> Vec<u8> {
    [&checksum(content), content].concat().repeat(2)
}

pub(crate) fn unseal(file: &[u8]) -> Option<&[u8]> {
    let halves = <[&[u8]; 2]>::from(file.split_at(file.len() / 2));
    // Where the first half ends in a file that was overwritten, only its checksum tells.
    let starts = (0..=file.len().min(SECTOR_BYTES)).map(|length| &file[..length]);
    halves.into_iter().chain(starts).find_map(|half| {
        let (sum, content) = half.split_first_chunk()?;
        (*sum == checksum(content)).then_some(content)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_of_another_version_is_refused() {
        let error = Label::decode(&seal(&[7, 0, 0, 0, 9, 9, 9]));
        assert!(matches!(error, Err(OpenError::UnknownVersion(7))));
    }

    #[test]
    fn a_folder_of_a_later_version_is_refused_with_the_name_of_its_release() {
        let disk = chunkcast_disk::sim::SimDisk::new(1);
        let mut label = Label::of(&StoreConfig::new(ClusterId(1), ServerId(2)));
        label.save(&*disk.shared()).unwrap();
        disk.set_full(true);
        let newest = Version(Build::own().newest.0 + 1);
        let pose = Build { release: Release([9, 8, 7]), newest, ..Build::own() }.pose();
        label.allow_version(&*disk.shared(), newest).unwrap();
        disk.power_loss();
        assert_eq!(Label::load(&*disk.shared()).unwrap().unwrap().version(), newest);
        drop(pose);
        let error = Label::load(&*disk.shared()).unwrap_err().to_string();
        assert!(error.contains("release 9.8.7"), "{error}");
    }

    #[test]
    fn any_one_byte_may_rot() {
        for place in 0..seal(b"map").len() {
            let mut file = seal(b"map");
            file[place] ^= 1;
            assert_eq!(unseal(&file), Some(&b"map"[..]));
        }
    }

    #[test]
    fn a_full_disk_overwrites_a_small_file_and_a_power_cut_leaves_it_whole() {
        for length in 0..=44 {
            let (sim, new) = (chunkcast_disk::sim::SimDisk::new(length as u64), vec![2; length]);
            replace(&*sim.shared(), "file", &[1; 20]).unwrap();
            sim.set_full(true);
            replace(&*sim.shared(), "file", &new).unwrap();
            assert!(replace(&*sim.shared(), "file", &[3; 45]).is_err());
            sim.power_loss();
            assert_eq!(unseal(&read(&*sim.shared(), "file").unwrap().unwrap()), Some(&new[..]));
        }
    }

    #[test]
    fn fuzz_label() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let _ = Label::decode(bytes);
            let _ = Label::decode(&seal(&[&VERSION.to_le_bytes(), bytes].concat()));
        });
    }
}
