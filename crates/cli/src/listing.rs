//! Going through a listing, for the commands that do.

use anyhow::Result;
use chunkcast_client::{ChunkId, Client, Error, Run};
use chunkcast_console::block_on;
use chunkcast_files::{Files, Page};

use crate::output;

/// Refuses one with which no ID can start.
pub fn check_prefix(prefix: &str) -> Result<()> {
    if !prefix.is_empty() {
        ChunkId::new(prefix)?;
    }
    Ok(())
}

/// At least one page of what `list` gives after an ID. An error is the last item.
pub fn pages<T, F: Future<Output = Result<Page<T>, Error>>>(
    list: impl Fn(Option<ChunkId>) -> F,
) -> impl Iterator<Item = Result<Vec<T>>> {
    let (mut after, mut has_ended) = (None, false);
    std::iter::from_fn(move || {
        if has_ended {
            return None;
        }
        let page = block_on(list(after.take()));
        after = page.as_ref().ok().and_then(|page| page.next.clone());
        has_ended = after.is_none();
        Some(page.map(|page| page.files).map_err(Into::into))
    })
}

pub fn unreadable(id: &ChunkId) -> anyhow::Error {
    anyhow::Error::new(Error::Unavailable).context(format!("{id} is unreadable for now"))
}

/// The error for a run that lists no chunk.
pub fn no_such_run(files: &Files, run: &Run) -> anyhow::Error {
    let (why, what) = match block_on(files.client().first_retired_run(run.prefix())) {
        Ok(Some(_)) => (Error::Retired, format!("{run} has only retired runs")),
        found => {
            (found.err().unwrap_or(Error::NotFound), format!("no ID starts with {}", run.prefix()))
        }
    };
    anyhow::Error::new(why).context(what)
}

/// Says so if a listing of `prefix` has passed over retired runs. Call it after the last page.
pub fn note_retired(client: &Client, prefix: &str) -> Result<()> {
    if let Some(run) = block_on(client.first_retired_run(prefix))? {
        output::note(format_args!("This leaves out what is retired, such as the run {run}."));
    }
    Ok(())
}
