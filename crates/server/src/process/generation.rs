//! The hypervisor's word that this machine was loaded from a snapshot.
//!
//! Linux keeps the VM generation ID to itself, but shows the VMClock device's page, whose generation
//! counter changes on such a load and on no pause or migration.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use chunkcast_voter::{VoterCore, VoterEffect, VoterInput};
use chunkcast_wire::{Core, Outbox, Restrictions, StreamEvent, StreamId, Time};

use super::guard::Guarded;

pub const USUAL_DEVICE: &str = "/dev/vmclock0";
/// As in Linux's `vmclock-abi.h`.
const FLAGS_AT: u64 = 24;
const HAS_COUNTER: u64 = 1 << 8;
const COUNTER_AT: u64 = 104;

pub struct Generation {
    device: File,
    /// As it was when the device was opened.
    pub counter: u64,
}

impl Generation {
    /// There is none on a real machine, or under a hypervisor that does not count. Only a shortage
    /// is an error, since it passes.
    pub fn open(path: &Path) -> io::Result<Option<Generation>> {
        let open = || {
            let device = File::open(path)?;
            let counts = number_at(&device, FLAGS_AT)? & HAS_COUNTER != 0;
            let counter = counts.then(|| number_at(&device, COUNTER_AT)).transpose()?;
            io::Result::Ok(counter.map(|counter| Generation { device, counter }))
        };
        open().or_else(|error| {
            if chunkcast_disk::is_shortage(&error) {
                return Err(error);
            }
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(
                    "cannot read {} ({error}), so only other servers can tell this one that its \
                     machine was resumed from a snapshot; let this user read it",
                    path.display()
                );
            }
            Ok(None)
        })
    }

    /// Whether the machine may have been resumed since the last call. It forgets a device that fails.
    pub fn take_change(watched: &mut Option<Generation>) -> bool {
        let Some(old) = watched.take_if(|it| it.may_have_changed()) else { return false };
        let counter = number_at(&old.device, COUNTER_AT).ok();
        *watched = counter.map(|counter| Generation { counter, ..old });
        true
    }

    fn may_have_changed(&self) -> bool {
        number_at(&self.device, COUNTER_AT).ok() != Some(self.counter)
    }
}

fn number_at(device: &File, offset: u64) -> io::Result<u64> {
    let mut bytes = [0; 8];
    device.read_exact_at(&mut bytes, offset).map(|()| u64::from_le_bytes(bytes))
}

/// A voter that looks at the counter before each poll, since its promises leave only in those. What it
/// says between a snapshot and the next look rests on nothing newer, and so only repeats itself.
pub struct Watched(pub VoterCore, pub Option<Generation>);

type Out = Outbox<VoterEffect>;

impl Guarded for Watched {
    fn on_restrictions(&mut self, _calendar: Duration, restrictions: Arc<Restrictions>) {
        self.0.set_restrictions(restrictions);
    }

    fn is_usurper(&self, restrictions: &Arc<Restrictions>) -> bool {
        self.0.is_usurper(restrictions.clone())
    }
}

impl Core for Watched {
    type Input = VoterInput;
    type Effect = VoterEffect;

    fn on_input(&mut self, now: Time, input: VoterInput, out: &mut Out) {
        self.0.on_input(now, input, out);
    }

    fn on_stream(&mut self, now: Time, stream: StreamId, event: StreamEvent, out: &mut Out) {
        self.0.on_stream(now, stream, event, out);
    }

    fn poll(&mut self, now: Time, out: &mut Out) -> Time {
        if self.1.as_ref().is_some_and(Generation::may_have_changed) {
            self.0.on_input(now, VoterInput::Resumed, out);
        }
        self.0.poll(now, out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_that_cannot_be_read_any_more_does_not_pass_for_unchanged() {
        let device = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&device, [1; 128]).unwrap();
        let generation = Generation::open(device.path()).unwrap().unwrap();
        assert!(!generation.may_have_changed());
        device.as_file().set_len(0).unwrap();
        assert!(generation.may_have_changed());
    }
}
