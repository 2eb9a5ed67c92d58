//! The process's one set of [`Restrictions`], which its server and its voter share.
//!
//! Each data folder has a copy in a file of its own. That belongs to no log, so `recover` leaves it be.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{fs, thread};

use chunkcast_wire::{
    Quota, Restriction, Restrictions, RetirementVerifier, Run, SignedRestriction,
    TooManyRestrictions, codec,
};

use super::{ServerError, spawn};

const FILE: &str = "restrictions";
const DRAFT: &str = "restrictions.new";
const VERSION: u8 = 1;
const RETRY_SAVING_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct SharedRestrictions(Arc<Shared>);

struct Shared {
    verifier: RetirementVerifier,
    current: Mutex<Arc<Restrictions>>,
    /// The quotas of an earlier authority. They bind nobody, and are kept so that `recover` can name them.
    former_quotas: BTreeMap<Run, Quota>,
    changed: Condvar,
    /// Counts the changes since the start. It rises only under the lock.
    version: AtomicU64,
    /// The newest version that some disk has.
    saved: AtomicU64,
}

impl SharedRestrictions {
    /// Reads the folders' copies, and keeps them up to date. Each has a thread for that, so that one
    /// disk that hangs holds up no other.
    pub fn open(
        folders: Vec<PathBuf>,
        verifier: RetirementVerifier,
    ) -> Result<SharedRestrictions, ServerError> {
        let mut copies = Vec::new();
        for folder in &folders {
            match read(folder) {
                Ok(copy) => copies.push(copy),
                Err(error) if chunkcast_disk::is_shortage(&error) => {
                    return Err(ServerError::Folder { path: folder.clone(), error });
                }
                Err(error) => tracing::error!(
                    "cannot read {}: {error}; other disks and servers will make up for it",
                    folder.join(FILE).display()
                ),
            }
        }
        copies.dedup();
        let mut former = Restrictions::default();
        for signed in copies.iter().flatten() {
            if matches!(signed.restriction, Restriction::Quota(..))
                && !signed.is_by_an_admin(&verifier)
            {
                _ = former.add(signed.clone());
            }
        }
        let (current, changed, version, saved) = Default::default();
        let former_quotas = former.quotas().clone();
        let shared = Shared { verifier, current, former_quotas, changed, version, saved };
        let shared = SharedRestrictions(Arc::new(shared));
        // Those of an earlier authority drop out here, as its keys have.
        copies.into_iter().for_each(|copy| _ = shared.add(copy));
        for folder in folders {
            let shared = shared.clone();
            spawn("restrictions", move || shared.keep_saving(&folder))?;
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

    pub fn is_saved(&self, version: u64) -> bool {
        self.0.saved.load(SeqCst) >= version
    }

    /// Adds those that an admin has signed, and returns whether that is all of them.
    pub fn add(&self, mut page: Vec<SignedRestriction>) -> Result<bool, TooManyRestrictions> {
        let offered = page.len();
        page.retain(|signed| signed.is_by_an_admin(&self.0.verifier));
        let (are_genuine, mut current) = (page.len() == offered, self.lock());
        for signed in page {
            let dismisses = matches!(signed.restriction, Restriction::Dismissal(_));
            if !current.voids(&signed, &self.0.verifier)
                && Arc::make_mut(&mut current).add(signed)?
            {
                if dismisses {
                    Arc::make_mut(&mut current).drop_void(&self.0.verifier);
                }
                self.0.version.fetch_add(1, SeqCst);
                self.0.changed.notify_all();
            }
        }
        Ok(are_genuine)
    }

    fn lock(&self) -> MutexGuard<'_, Arc<Restrictions>> {
        self.0.current.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn keep_saving(&self, folder: &Path) {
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
            match write(folder, current.iter().cloned().chain(unsigned).collect()) {
                Ok(()) => {
                    saved = version;
                    self.0.saved.fetch_max(version, SeqCst);
                }
                Err(error) => {
                    tracing::error!("cannot save {}: {error}", folder.join(FILE).display());
                    thread::sleep(RETRY_SAVING_EVERY);
                }
            }
        }
    }
}

fn read(folder: &Path) -> io::Result<Vec<SignedRestriction>> {
    match fs::read(folder.join(FILE)) {
        Ok(bytes) if bytes.first() == Some(&VERSION) => {
            codec::decode(&bytes[1..]).map_err(io::Error::other)
        }
        Ok(_) => Err(io::Error::other("it is damaged, or of another release")),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

fn write(folder: &Path, restrictions: Vec<SignedRestriction>) -> io::Result<()> {
    let mut options = fs::File::options();
    let mut file =
        options.write(true).create(true).truncate(true).mode(0o600).open(folder.join(DRAFT))?;
    file.write_all(&codec::encode(&(VERSION, restrictions)))?;
    file.sync_all()?;
    fs::rename(folder.join(DRAFT), folder.join(FILE))?;
    fs::File::open(folder)?.sync_all()
}
