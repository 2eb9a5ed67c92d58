//! Finding out, while the voter runs, whether it could start again.
//!
//! A voter works from memory and from open files, so it would go on without its folder. If most did,
//! the next power cut would leave no majority. One that knows has its seat replaced while it can vote.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use chunkcast_consensus::{LogWriter, OpenError, SEAT_FILE, seat_on};
use chunkcast_disk::{Access, Disk, Table};
use chunkcast_wire::{NetOut, Refusal, Reply, Time};

use crate::folder::Slot;
use crate::queries::Asker;
use crate::{Out, Submit};

const VERIFY_LOG_EVERY: Duration = Duration::from_secs(3600);
const MAX_ASKERS: usize = 16;

/// Says when to read the whole folder.
pub(crate) struct Inspector {
    /// The admins that wait for an inspection to begin, and those of the one under way.
    waiting: Vec<Asker>,
    under_way: Option<Vec<Asker>>,
    due_at: Time,
}

/// Reads the seat and the log from the device. The table has [its own routine](crate::scrubber), so it
/// is read only for an admin.
pub(crate) struct Inspection {
    table: Arc<dyn Table>,
    reads_table: bool,
}

/// What a start would stumble on, in the folder that had this table.
pub(crate) struct Damage {
    pub table: Arc<dyn Table>,
    pub error: io::Error,
    /// One of the table's own files is missing or cut short.
    pub is_in_table: bool,
}

impl Inspector {
    pub fn new(now: Time) -> Inspector {
        Inspector { waiting: Vec::new(), under_way: None, due_at: now + VERIFY_LOG_EVERY }
    }

    pub fn on_request(&mut self, asker: Asker, net: &mut NetOut) {
        match self.waiting.len() < MAX_ASKERS {
            true => self.waiting.push(asker),
            false => asker.reply(Reply::Refused(Refusal::Busy), net),
        }
    }

    pub fn is_reading(&self) -> bool {
        self.under_way.is_some()
    }

    pub fn poll(&mut self, now: Time, table: &Arc<dyn Table>, out: &mut Out) {
        let reads_table = !self.waiting.is_empty();
        if !self.is_reading() && (reads_table || now >= self.due_at) {
            self.under_way = Some(std::mem::take(&mut self.waiting));
            self.due_at = now + VERIFY_LOG_EVERY;
            Inspection { table: table.clone(), reads_table }.submit(out);
        }
    }

    pub fn on_inspected(&mut self, net: &mut NetOut) {
        self.under_way.take().into_iter().flatten().for_each(|it| it.reply(Reply::Done, net));
    }
}

impl Inspection {
    pub fn run(self, disk: &dyn Disk, log: &LogWriter) -> Option<Damage> {
        find_damage(&self.table, || {
            disk.open_read_only(SEAT_FILE, Access::Buffered)?.drop_cache()?;
            check_files(disk, &*self.table)?;
            log.verify()?;
            if self.reads_table { self.table.verify(&|| ()) } else { Ok(()) }
        })
    }
}

/// Looks for files that are missing or cut short. It is cheap enough for every measurement.
pub(crate) fn glance(disk: &dyn Disk, table: &Arc<dyn Table>) -> Option<Damage> {
    find_damage(table, || check_files(disk, &**table))
}

fn check_files(disk: &dyn Disk, table: &dyn Table) -> io::Result<()> {
    let damaged = |text: String| io::Error::new(io::ErrorKind::InvalidData, text);
    match seat_on(disk) {
        Ok(Some(_)) => {}
        Ok(None) => return Err(damaged(format!("the file `{SEAT_FILE}` is missing"))),
        Err(OpenError::Io(error)) => return Err(error),
        Err(other) => return Err(damaged(other.to_string())),
    }
    Slot::in_use(disk)?.ok_or_else(|| damaged("no file says which table is in use".into()))?;
    table.check_files()
}

/// An error may pass, or come from a file that was changing just then. So it counts only if it is repeated.
fn find_damage(table: &Arc<dyn Table>, check: impl Fn() -> io::Result<()>) -> Option<Damage> {
    let error = check().or_else(|_| check()).err().filter(|it| !chunkcast_disk::is_shortage(it))?;
    Some(Damage { table: table.clone(), error, is_in_table: table.check_files().is_err() })
}
