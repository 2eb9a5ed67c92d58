//! Long work that its callers share, and that goes on if they leave, so that the next finds it done.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};

use crate::error::{Error, Result};
use crate::lock;

pub type Flight<T> = Shared<BoxFuture<'static, Result<T>>>;

pub struct Flights<K, T>(Arc<Mutex<HashMap<K, Flight<T>>>>);

impl<K, T> Default for Flights<K, T> {
    fn default() -> Self {
        Flights(Arc::default())
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, T: Clone + Send + Sync + 'static> Flights<K, T> {
    /// The work for this key, and whether it is `work`, since none was under way.
    pub fn join(
        &self,
        key: K,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> (Flight<T>, bool) {
        let mut flights = lock(&self.0);
        if let Some(flight) = flights.get(&key) {
            return (flight.clone(), false);
        }
        let (all, own) = (self.0.clone(), key.clone());
        let task = tokio::spawn(async move {
            let outcome = tokio::spawn(work).await;
            lock(&all).remove(&own);
            outcome
        });
        let outcome = task.map(|it| it.flatten().unwrap_or_else(|it| Err(Error::other(it))));
        (flights.entry(key).or_insert(outcome.boxed().shared()).clone(), true)
    }
}
