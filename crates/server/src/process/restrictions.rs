//! The process's one set of [`Restrictions`], which its server and its voter share.
//!
//! Each data folder has a copy in a file of its own. That belongs to no log, so `recover` leaves it be.

mod file;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use chunkcast_wire::{
    DiskNumber, Quota, Restriction, Restrictions, RetirementVerifier, Run, SignedRestriction,
};

pub use self::file::Format;
use super::{ServerError, spawn};

const RETRY_SAVING_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct SharedRestrictions(Arc<Shared>);

struct Shared {
    verifier: RetirementVerifier,
    /// It hears of a withdrawal before any thread can pass on that one's secret.
    on_withdrawal: Box<dyn Fn(&Restrictions) + Send + Sync>,
    current: Mutex<Arc<Restrictions>>,
    /// The quotas of an earlier authority. They bind nobody, and are kept so that `recover` can name them.
    former_quotas: BTreeMap<Run, Quota>,
    changed: Condvar,
    /// Counts the changes since the start. It rises only under the lock.
    version: AtomicU64,
    /// The newest version that each disk has.
    saved: BTreeMap<DiskNumber, AtomicU64>,
    /// The newest that any disk has saved, or has failed to.
    tried: AtomicU64,
}

impl SharedRestrictions {
    /// Reads the folders' copies, and keeps them up to date. Each has a thread for that, so that one
    /// disk that hangs holds up no other.
    pub fn open(
        folders: Vec<(DiskNumber, PathBuf, Format)>,
        verifier: RetirementVerifier,
        on_withdrawal: impl Fn(&Restrictions) + Send + Sync + 'static,
    ) -> Result<SharedRestrictions, ServerError> {
        let mut copies = Vec::new();
        for (_, folder, _) in &folders {
            match file::read(folder) {
                Ok(copy) => copies.push(copy),
                Err(error) if chunkcast_disk::is_shortage(&error) => {
                    return Err(ServerError::Folder { path: folder.clone(), error });
                }
                Err(error) => tracing::error!(
                    "cannot read {}: {error}; other disks and servers will make up for it",
                    file::path(folder).display()
                ),
            }
        }
        copies.dedup();
        // Those of an earlier authority drop out here, as its keys have.
        let (genuine, others): (Vec<_>, Vec<_>) =
            copies.into_iter().map(|copy| copy.sort_out(&verifier)).unzip();
        let mut former = Restrictions::default();
        others.into_iter().flatten().for_each(|signed| former.add(signed));
        let (current, changed, version, tried) = Default::default();
        let saved = folders.iter().map(|&(disk, ..)| (disk, AtomicU64::new(0))).collect();
        let former_quotas = former.quotas().clone();
        let on_withdrawal = Box::new(on_withdrawal);
        let shared = Shared {
            verifier,
            on_withdrawal,
            current,
            former_quotas,
            changed,
            version,
            saved,
            tried,
        };
        let shared = SharedRestrictions(Arc::new(shared));
        genuine.into_iter().for_each(|copy| shared.add_genuine(copy));
        for (disk, folder, format) in folders {
            let shared = shared.clone();
            spawn("restrictions", move || shared.keep_saving(disk, &folder, format))?;
        }
        Ok(shared)
    }

    pub fn current(&self) -> Arc<Restrictions> {
        self.lock().clone()
    }

    /// The quotas that new keys have voided, and that no admin has set again.
    pub fn void_quotas(&self) -> Vec<(Run, Quota)> {
        let (current, former) = (self.current(), self.0.former_quotas.clone());
        former.into_iter().filter(|(run, _)| !current.quotas().contains_key(run)).collect()
    }

    pub fn version(&self) -> u64 {
        self.0.version.load(SeqCst)
    }

    /// Whether some disk works, and each that does has synced this version. So the server still has it
    /// when any of them is all that is left.
    pub fn is_saved(&self, version: u64, is_working: impl Fn(DiskNumber) -> bool) -> bool {
        let working = self.0.saved.iter().filter(|&(&disk, _)| is_working(disk));
        working.map(|(_, saved)| saved.load(SeqCst)).min().is_some_and(|oldest| oldest >= version)
    }

    /// Whether no disk has had its chance to save the newest.
    pub fn is_saving(&self) -> bool {
        self.0.tried.load(SeqCst) < self.version()
    }

    /// Adds those that an admin has signed, and returns whether that is all of them.
    pub fn add(&self, mut page: Vec<SignedRestriction>) -> bool {
        let offered = page.len();
        page.retain(|signed| signed.is_by_an_admin(&self.0.verifier));
        let are_genuine = page.len() == offered;
        self.add_genuine(page);
        are_genuine
    }

    fn add_genuine(&self, page: Vec<SignedRestriction>) {
        let mut current = self.lock();
        for signed in page {
            let dismisses = matches!(signed.restriction, Restriction::Dismissal(_));
            let withdraws = matches!(signed.restriction, Restriction::Withdrawal(..));
            if current.lacks(&signed.restriction) && !current.voids(&signed, &self.0.verifier) {
                Arc::make_mut(&mut current).add(signed);
                if dismisses {
                    Arc::make_mut(&mut current).drop_void(&self.0.verifier);
                }
                if withdraws {
                    (self.0.on_withdrawal)(&current);
                }
                self.0.version.fetch_add(1, SeqCst);
                self.0.changed.notify_all();
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Arc<Restrictions>> {
        self.0.current.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn keep_saving(&self, disk: DiskNumber, folder: &Path, format: Format) {
        file::reserve_room(folder);
        let mut saved = 0;
        loop {
            let current = self.0.changed.wait_while(self.lock(), |_| self.version() == saved);
            let version = self.version();
            let current = current.unwrap_or_else(PoisonError::into_inner).clone();
            let unsigned = self.void_quotas().into_iter().map(|(run, quota)| {
                let (certificate, signature) = Default::default();
                SignedRestriction {
                    restriction: Restriction::Quota(run, quota),
                    certificate,
                    signature,
                }
            });
            let written = file::write(folder, format, current.iter().cloned().chain(unsigned));
            self.0.tried.fetch_max(version, SeqCst);
            match written {
                Ok(()) => {
                    saved = version;
                    self.0.saved[&disk].store(version, SeqCst);
                }
                Err(error) => {
                    tracing::error!("cannot save {}: {error}", file::path(folder).display());
                    thread::sleep(RETRY_SAVING_EVERY);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Instant;

    use chunkcast_wire::{ClusterId, KeyFingerprint, KeyId, Role, SimulatedAdmin, SimulatedKey};

    use super::*;

    #[test]
    fn a_disk_with_no_catalogue_keeps_the_format_that_its_earlier_release_reads() {
        let folder = tempfile::tempdir().unwrap();
        let (folders, verifier) =
            (vec![(0, folder.path().into(), Format::First)], SimulatedAdmin.verifier(ClusterId(1)));
        let shared = SharedRestrictions::open(folders, verifier, |_| ()).unwrap();
        let revocation = Restriction::Revocation(KeyId(1), KeyFingerprint(2));
        let all = vec![revocation.signed_by(&SimulatedKey(ClusterId(1), Role::Admin))];
        assert!(shared.add(all.clone()));
        while !shared.is_saved(shared.version(), |_| true) {
            thread::sleep(Duration::from_millis(1));
        }
        let saved = fs::read(file::path(folder.path())).unwrap();
        assert_eq!(saved, chunkcast_wire::codec::encode(&(1_u8, all)));
    }

    #[test]
    fn an_order_is_saved_only_when_every_working_disk_has_it() {
        let (good, bad) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        fs::create_dir(bad.path().join("restrictions.new")).unwrap();
        let folders =
            vec![(0, good.path().into(), Format::Present), (2, bad.path().into(), Format::Present)];
        let shared =
            SharedRestrictions::open(folders, SimulatedAdmin.verifier(ClusterId(1)), |_| ())
                .unwrap();
        let revocation = Restriction::Revocation(KeyId(1), KeyFingerprint(2));
        assert!(shared.add(vec![revocation.signed_by(&SimulatedKey(ClusterId(1), Role::Admin))]));
        let began = Instant::now();
        while !shared.is_saved(shared.version(), |disk| disk == 0) {
            assert!(began.elapsed() < Duration::from_secs(60), "the good disk saves it");
            thread::sleep(Duration::from_millis(1));
        }
        assert!(!shared.is_saved(shared.version(), |_| true));
        assert!(!shared.is_saved(shared.version(), |_| false));
    }
}
