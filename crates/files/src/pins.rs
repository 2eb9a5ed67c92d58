//! Keeping the parts of a file with no run from being retired under its upload.
//!
//! Before it writes the manifest, an upload writes a [pin](Retirable::pin) for each part: a small
//! chunk that holds the file's ID. The log refuses to retire a pinned part. A pin may itself be
//! retired once the file's ID can never get a manifest that needs the part.

use std::collections::BTreeSet;

use chunkcast_client::{ChunkId, Client, Error};
use chunkcast_wire::{INTERNAL_PREFIX, PIN_SUFFIX, Retirable};
use tokio::task::JoinSet;

use crate::format::{Naming, folder_of};
use crate::{Files, check_name};

const MAX_CALLS_IN_FLIGHT: usize = 32;

/// What a part's pin stands for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Pin {
    /// This file has the part.
    Needed(ChunkId),
    /// This file is not stored, but its upload may only have paused.
    Awaited(ChunkId),
    /// Its file is retired, is stored without the part, or could never have it. None of that can
    /// change, so the pin, which has this ID, may be retired.
    Spent(ChunkId),
}

impl Files {
    /// After `Ok`, none of `parts` is retired until `file` is, or is stored without that part.
    pub(crate) async fn pin(&self, file: &ChunkId, parts: &BTreeSet<ChunkId>) -> Result<(), Error> {
        // An upload that is bound to fail must not keep its other parts from being freed.
        self.for_each(parts, confirm).await?;
        let pin_and_confirm = |client: Client, part: ChunkId| {
            let pin = Retirable::Chunk(part.clone()).pin().expect("it is a part with no run");
            let file = file.as_str().as_bytes().to_vec();
            async move {
                client.put(pin, file).await.map_err(|failed| failed.error)?;
                confirm(client, part).await
            }
        };
        self.for_each(parts, pin_and_confirm).await
    }

    /// The pin that guards `id`, or that `id` is, unless there is none or the part is retired.
    pub async fn pin_of(&self, id: &ChunkId) -> Result<Option<Pin>, Error> {
        let part = ChunkId::new(id.as_str().strip_suffix(PIN_SUFFIX).unwrap_or(id.as_str()))?;
        let Some(pin) = Retirable::Chunk(part.clone()).pin() else { return Ok(None) };
        let file = match self.client.get(pin.clone()).await {
            Err(Error::NotFound | Error::Retired) => return Ok(None),
            bytes => str::from_utf8(&bytes?).ok().and_then(|it| ChunkId::new(it).ok()),
        };
        let Some(file) = file.filter(|it| check_name(it).is_ok()) else {
            return Ok(Some(Pin::Spent(pin)));
        };
        match self.client.locate(part.clone()).await {
            Err(Error::Retired) => return Ok(None),
            // A part's name is made from its file's, so no upload wrote a pin that names another.
            Ok(it) if Naming::Own.id(&file, it.record.chunk.digest).as_ref() != Ok(&part) => {
                return Ok(Some(Pin::Spent(pin)));
            }
            Ok(_) | Err(Error::NotFound) => {}
            Err(error) => return Err(error),
        }
        let stored = match self.client.locate(file.clone()).await {
            Err(Error::NotFound) => return Ok(Some(Pin::Awaited(file))),
            Err(Error::Retired) => return Ok(Some(Pin::Spent(pin))),
            located => self.describe(located?).await?,
        };
        let is_needed = self.internal_ids(&stored).await?.contains(&part);
        Ok(Some(if is_needed { Pin::Needed(file) } else { Pin::Spent(pin) }))
    }

    /// All the parts that uploads of this file with no run have left, and whether any has a pin.
    pub async fn leftovers(&self, file: &ChunkId) -> Result<(BTreeSet<ChunkId>, bool), Error> {
        let prefix = format!("{}{INTERNAL_PREFIX}", folder_of(file));
        let (mut parts, mut has_pin, mut after) = (BTreeSet::new(), false, None);
        loop {
            let page = self.client.list(&prefix, after.take()).await?;
            for chunk in page.records.into_iter().map(|record| record.chunk) {
                // A pin sorts after its part.
                let pinned = chunk.id.as_str().strip_suffix(PIN_SUFFIX).map(ChunkId::new);
                has_pin |= matches!(pinned, Some(Ok(part)) if parts.contains(&part));
                parts.extend(Naming::Own.id(file, chunk.digest).ok().filter(|it| *it == chunk.id));
                after = Some(chunk.id);
            }
            if !page.more {
                return Ok((parts, has_pin));
            }
        }
    }

    async fn for_each<F: Future<Output = Result<(), Error>> + Send + 'static>(
        &self,
        parts: &BTreeSet<ChunkId>,
        call: impl Fn(Client, ChunkId) -> F,
    ) -> Result<(), Error> {
        let (mut parts, mut calls) = (parts.iter(), JoinSet::new());
        loop {
            for part in parts.by_ref().take(MAX_CALLS_IN_FLIGHT - calls.len()) {
                calls.spawn(call(self.client.clone(), part.clone()));
            }
            let Some(outcome) = calls.join_next().await else { return Ok(()) };
            outcome.map_err(|_| Error::Stopped)??;
        }
    }
}

/// A holder in a minority may not have heard of a retirement, so only a majority's word counts.
async fn confirm(client: Client, part: ChunkId) -> Result<(), Error> {
    client.locate(part).await?.confirmed.then_some(()).ok_or(Error::NoMajority)
}
