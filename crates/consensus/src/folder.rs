//! The file that makes a folder a voter's. It is written once, and on purpose.

use chunkcast_disk::{Access, Disk};
use chunkcast_wire::{ClusterId, SeatId, ServerId, codec};
use serde::{Deserialize, Serialize};

use crate::log::NO_DIGEST;
use crate::{OpenError, Position, Seats, segments};

pub const SEAT_FILE: &str = "seat";
/// It stays for as long as its log does, whose checksums it seeds.
pub(crate) const ABANDONED_SEAT_FILE: &str = "seat.old";
const DRAFT_NAME: &str = "seat.new";
/// Of this file and of the log beside it.
const VERSION: u8 = 1;
const MAX_BYTES: u64 = 64 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SeatFile {
    pub cluster: ClusterId,
    pub seat: SeatId,
    /// Where the log starts until there is a checkpoint.
    pub origin: Position,
}

/// Formats the folder of one of a new cluster's voters. Their log starts after index 1, which
/// stands for the state that they all begin with.
pub fn found(
    disk: &dyn Disk,
    cluster: ClusterId,
    me: SeatId,
    voters: &[(SeatId, ServerId)],
) -> Result<(), OpenError> {
    let seats = Seats::founding(voters);
    assert!(seats.is_sane() && seats.votes(me), "founders have IDs from 1, and this is one");
    let origin = Position { index: 1, term: 1, seats, digest: NO_DIGEST };
    SeatFile { cluster, seat: me, origin }.create(disk)
}

/// Formats the folder of a seat that was added as a learner. It starts with a snapshot.
pub fn join(disk: &dyn Disk, cluster: ClusterId, me: SeatId) -> Result<(), OpenError> {
    assert_ne!(me.0, 0, "seats have IDs from 1");
    SeatFile { cluster, seat: me, origin: Position::default() }.create(disk)
}

/// Gives up the folder's seat for good, so that another can be founded there.
pub fn abandon(disk: &dyn Disk) -> Result<(), OpenError> {
    if disk.list()?.iter().any(|name| name == SEAT_FILE) {
        disk.rename(SEAT_FILE, ABANDONED_SEAT_FILE)?;
    }
    Ok(disk.sync_names()?)
}

/// The seat that the folder holds. A seat that cannot be read is an error, not an absent seat.
pub fn seat_on(disk: &dyn Disk) -> Result<Option<SeatId>, OpenError> {
    match SeatFile::read(disk, SEAT_FILE) {
        Ok(file) => Ok(Some(file.seat)),
        Err(OpenError::NoSeat) => Ok(None),
        Err(error) => Err(error),
    }
}

impl SeatFile {
    fn create(&self, disk: &dyn Disk) -> Result<(), OpenError> {
        let names = disk.list()?;
        if names.iter().any(|name| name == SEAT_FILE) {
            return Err(OpenError::Occupied);
        }
        for name in names {
            if [DRAFT_NAME, ABANDONED_SEAT_FILE].contains(&&*name)
                || segments::first_number(&name).is_some()
            {
                disk.remove(&name)?;
            }
        }
        disk.sync_names()?;
        let mut body = vec![VERSION];
        codec::encode_into(self, &mut body);
        let checksum = crc32c::crc32c(&body).to_le_bytes();
        Ok(chunkcast_disk::replace(disk, SEAT_FILE, DRAFT_NAME, &[&checksum, &body])?)
    }

    pub fn read(disk: &dyn Disk, name: &str) -> Result<SeatFile, OpenError> {
        if !disk.list()?.iter().any(|listed| listed == name) {
            return Err(OpenError::NoSeat);
        }
        let file = disk.open_read_only(name, Access::Buffered)?;
        let mut bytes = vec![0; file.size()?.min(MAX_BYTES) as usize];
        file.read_at(0, &mut bytes)?;
        SeatFile::decode(&bytes)
    }

    fn decode(bytes: &[u8]) -> Result<SeatFile, OpenError> {
        let damaged = || OpenError::Damaged(format!("the file `{SEAT_FILE}` fails its checksum"));
        let (sum, body) = bytes.split_first_chunk().ok_or_else(damaged)?;
        match body {
            _ if u32::from_le_bytes(*sum) != crc32c::crc32c(body) => Err(damaged()),
            [VERSION, rest @ ..] => codec::decode(rest).map_err(|_| damaged()),
            [version, ..] => Err(OpenError::Version(*version)),
            [] => Err(damaged()),
        }
    }

    /// Seeds the log's checksums, so that another log's records, or a command that imitates one,
    /// do not pass for its own.
    pub fn salt(&self) -> u32 {
        crc32c::crc32c(&codec::encode(&(self.cluster, self.seat)))
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;

    use super::*;

    #[test]
    fn a_folder_is_formatted_once() {
        let disk = SimDisk::new(1);
        assert_eq!(seat_on(&*disk.shared()).unwrap(), None);
        join(&*disk.shared(), ClusterId(1), SeatId(7)).unwrap();
        disk.power_loss();
        assert_eq!(seat_on(&*disk.shared()).unwrap(), Some(SeatId(7)));
        let again = join(&*disk.shared(), ClusterId(1), SeatId(8));
        assert!(matches!(again, Err(OpenError::Occupied)));
    }

    #[test]
    fn an_unreadable_seat_is_not_taken_for_an_absent_one() {
        let disk = SimDisk::new(1);
        join(&disk, ClusterId(1), SeatId(7)).unwrap();
        disk.flip_bit(SEAT_FILE, 6, 0);
        assert!(matches!(seat_on(&disk), Err(OpenError::Damaged(_))));
        disk.set_error_chance(1.0);
        assert!(seat_on(&disk).is_err());
    }

    #[test]
    fn fuzz_seat_file() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let _ = SeatFile::decode(bytes);
            let body = [&[VERSION], bytes].concat();
            let _ = SeatFile::decode(&[&crc32c::crc32c(&body).to_le_bytes(), &body[..]].concat());
        });
    }
}
