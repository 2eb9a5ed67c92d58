//! The simulation's clock, and its model of the cluster.
//!
//! A call takes up to 20 ms. The cluster may stall, so that calls time out, or refuse every put. A
//! put that times out may still take effect.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use chunkcast_client::{Bytes, ChunkId, Error, Run};
use chunkcast_wire::Time;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, Page, is_hidden};
use crate::names::parent;

const TIMEOUT: Duration = Duration::from_secs(2);
const PAGE_IDS: usize = 16;

/// The time and the chance that all models share. Every task is polled at every step.
pub struct Dice {
    pub now: Cell<Time>,
    rng: RefCell<SmallRng>,
}

impl Dice {
    pub fn new(seed: u64) -> Rc<Dice> {
        Rc::new(Dice { now: Cell::default(), rng: SmallRng::seed_from_u64(seed).into() })
    }

    pub fn now(&self) -> Time {
        self.now.get()
    }

    pub fn below(&self, bound: u64) -> u64 {
        self.rng.borrow_mut().random_range(0..bound)
    }

    pub fn one_in(&self, count: u64) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Clone>(&self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize].clone()
    }

    /// A time less than so many milliseconds from now.
    pub fn within(&self, millis: u64) -> Time {
        self.now() + Duration::from_millis(self.below(millis))
    }

    pub async fn until(&self, is_over: impl Fn(Time) -> bool) {
        poll_fn(|_| if is_over(self.now()) { Poll::Ready(()) } else { Poll::Pending }).await;
    }
}

#[derive(Default)]
pub struct Store {
    pub chunks: BTreeMap<String, Bytes>,
    pub sealed: BTreeSet<String>,
    pub stalled_until: Time,
    pub refuses_until: Time,
}

#[derive(Clone)]
pub struct ModelCluster {
    pub dice: Rc<Dice>,
    pub store: Rc<RefCell<Store>>,
}

impl ModelCluster {
    async fn reach(&self) -> Result<(), Error> {
        let (soonest, latest) = (self.dice.within(20), self.dice.now() + TIMEOUT);
        let is_reached = |now| now >= soonest.max(self.store.borrow().stalled_until);
        self.dice.until(|now| is_reached(now) || now >= latest).await;
        if is_reached(self.dice.now()) { Ok(()) } else { Err(Error::Unavailable) }
    }
}

impl Cluster for ModelCluster {
    async fn put(&self, id: ChunkId, bytes: Bytes) -> Result<(), Error> {
        let reached = self.reach().await;
        if reached.is_err() && !self.dice.one_in(4) {
            return reached;
        }
        let mut store = self.store.borrow_mut();
        let outcome = match store.chunks.get(id.as_str()) {
            Some(stored) if *stored == bytes => Ok(()),
            Some(_) => Err(Error::Conflict),
            None if store.sealed.contains(parent(id.as_str())) => Err(Error::Sealed),
            None if self.dice.now() < store.refuses_until => Err(Error::OverQuota),
            None => {
                store.chunks.insert(id.to_string(), bytes);
                Ok(())
            }
        };
        reached.and(outcome)
    }

    async fn get(&self, id: ChunkId) -> Result<Option<Bytes>, Error> {
        self.reach().await?;
        Ok(self.store.borrow().chunks.get(id.as_str()).cloned())
    }

    async fn exists(&self, id: ChunkId) -> Result<bool, Error> {
        Ok(self.get(id).await?.is_some())
    }

    async fn list_page(&self, prefix: &str, after: Option<ChunkId>) -> Result<Page, Error> {
        self.reach().await?;
        let store = self.store.borrow();
        let all = store.chunks.range(prefix.to_owned()..).map(|(id, _)| id);
        let all = all
            .take_while(|id| id.starts_with(prefix))
            .filter(|id| is_hidden(id) == is_hidden(prefix));
        let rest = all.filter(|id| after.as_ref().is_none_or(|after| id.as_str() > after.as_str()));
        let ids = Vec::from_iter(rest.take(PAGE_IDS).map(|id| ChunkId::new(id).unwrap()));
        Ok(Page { next: ids.get(PAGE_IDS - 1).cloned(), ids })
    }

    async fn is_open(&self, run: Run) -> Result<bool, Error> {
        self.reach().await?;
        Ok(!self.store.borrow().sealed.contains(run.stem()))
    }
}
