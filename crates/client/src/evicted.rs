//! Answering from the archive for runs that are evicted.
//!
//! A majority has just given the digest of the run's manifest, and the run was sealed before that was
//! made. So the verified index is as good as the majority's word, for `not-found` too.
//! Whatever else goes wrong there is `unavailable`.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{
    Archived, Chunk, ChunkId, Digest, MAX_PAGE_RECORDS, Placement, Record, Reply, Request, Run,
    RunPage, RunStage, RunSummary, Wait,
};
use tokio::time::Instant;

use crate::core::{Call, Wanted};
use crate::{Client, Error, Located, Page};

const PAGE_RECORDS: usize = MAX_PAGE_RECORDS as usize;
const PAGE_RUNS: usize = 128;
/// For a question that a call can do without.
const ASK_IN_PASSING: Duration = Duration::from_secs(1);

/// A [`Reply::ListedBesideArchives`].
struct Beside {
    held: Page,
    evicted: Vec<Archived>,
    short: Vec<Run>,
}

/// What a listing takes from archives.
#[derive(Clone, Copy)]
pub(crate) enum FromArchives<'a> {
    All,
    /// Not the chunks that a recovery has lost.
    Logged,
    /// Nothing of the runs that pass this test, each of which is named instead.
    AllBut(&'a (dyn Fn(&Run) -> bool + Sync)),
}

fn unavailable(error: chunkcast_archive::Error) -> Error {
    tracing::error!("the archive of an evicted run cannot be read: {error}");
    Error::Waiting(Wait::Archive)
}

/// For an archive that only one voter has named. Only a majority says `not-found`.
pub(crate) fn deny_nothing(error: Error) -> Error {
    if error == Error::NotFound { Error::Unavailable } else { error }
}

fn empty_summary(run: Run) -> RunSummary {
    RunSummary {
        run,
        chunks: 0,
        bytes: 0,
        first_commit: None,
        last_commit: None,
        stage: RunStage::Evicted,
        evicted_chunks: 0,
        evicted_bytes: 0,
    }
}

fn count(summary: &mut RunSummary, record: &Record) {
    summary.evicted_chunks += 1;
    summary.evicted_bytes += u64::from(record.chunk.size);
    summary.first_commit = summary.first_commit.into_iter().chain(record.committed_at).min();
    summary.last_commit = summary.last_commit.max(record.committed_at);
}

impl Client {
    /// Lists the chunks whose IDs start with `prefix`. For the next page, pass this one's last ID.
    ///
    /// A prefix in a retired run gets [`Error::Retired`]. A wider one leaves retired runs out, and
    /// [`Self::retired_runs`] names them. Evicted runs are listed from their archives.
    pub async fn list(&self, prefix: &str, after: Option<ChunkId>) -> Result<Page, Error> {
        self.list_for_key(prefix, after, FromArchives::All).await
    }

    /// The same for a caller that shows some runs as folders. An evicted run that `is_folder` is given as
    /// one empty record under its own name, so its archive is not needed.
    pub async fn list_above_folders(
        &self,
        prefix: &str,
        after: Option<ChunkId>,
        is_folder: &(dyn Fn(&Run) -> bool + Sync),
    ) -> Result<Page, Error> {
        self.list_for_key(prefix, after, FromArchives::AllBut(is_folder)).await
    }

    /// Whether a chunk's ID starts with this prefix, or once did if it is in an archive. This costs about
    /// as much as a lookup, and needs an archive only for a prefix that lies within an evicted run.
    pub async fn has_any(&self, prefix: &str) -> Result<bool, Error> {
        let Beside { held, evicted, .. } = self.list_up_to(prefix, None, 1).await?;
        if !held.records.is_empty() || evicted.iter().any(|it| it.run.prefix().starts_with(prefix))
        {
            return Ok(true);
        }
        for around in &evicted {
            let first = self.archives().list(around, (prefix.into(), 1), self.timeout()).await;
            if first.map_err(unavailable)?.iter().any(|it| it.chunk.id.as_str().starts_with(prefix))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The same, without the chunks of an archived run that a recovery has lost, which only its archive has.
    pub async fn list_as_logged(
        &self,
        prefix: &str,
        after: Option<ChunkId>,
    ) -> Result<Page, Error> {
        self.list_for_key(prefix, after, FromArchives::Logged).await
    }

    async fn list_for_key(
        &self,
        prefix: &str,
        after: Option<ChunkId>,
        taken: FromArchives<'_>,
    ) -> Result<Page, Error> {
        match self.own_prefixes(prefix) {
            Some(own) => Box::pin(self.list_own(&own, after, taken)).await,
            None => self.list_prefix(prefix, after, taken).await,
        }
    }

    pub(crate) async fn list_prefix(
        &self,
        prefix: &str,
        after: Option<ChunkId>,
        taken: FromArchives<'_>,
    ) -> Result<Page, Error> {
        let listed = self.list_beside_archives(prefix, after.clone()).await?;
        if listed.evicted.is_empty() {
            return Ok(listed.held);
        }
        let is_first = after.is_none();
        let page = Box::pin(self.add_evicted(prefix, after, listed, taken)).await?;
        // A voter cannot tell whether other IDs of the archive start with a retired run's name.
        if is_first && page.records.is_empty() && Box::pin(self.is_retired(prefix)).await? {
            return Err(Error::Retired);
        }
        Ok(page)
    }

    async fn is_retired(&self, name: &str) -> Result<bool, Error> {
        let Ok(run) = Run::new(name) else { return Ok(false) };
        match self.run_state(run).await {
            Err(Error::Denied) => Ok(false),
            state => Ok(state?.summary.stage == RunStage::Retired),
        }
    }

    /// Whether a listing is known to answer [`Error::Retired`] where a voter would not.
    pub(crate) async fn is_retired_within_archive(&self, prefix: &str) -> bool {
        let brief = self.with_timeout(self.timeout().min(ASK_IN_PASSING));
        prefix.trim_start_matches('/').contains('/')
            && !prefix.ends_with('/')
            && brief.is_retired(prefix).await == Ok(true)
            && self.list(prefix, None).await.err() == Some(Error::Retired)
    }

    /// Voters take every name within an evicted run for a run. This fails if its index knows better.
    /// An order must go through without the archive too, so nothing else fails it.
    pub(crate) async fn check_name_in_archive(&self, run: &Run) -> Result<(), Error> {
        let brief = self.with_timeout((self.timeout() / 4).min(ASK_IN_PASSING));
        if run.stem().contains('/')
            && let Ok(state) = brief.run_state(run.clone()).await
            && state.summary.stage == RunStage::Evicted
            && state.archive.is_some_and(|it| it.run != *run)
            && let Ok(page) = self.with_timeout(self.timeout() / 2).list(run.prefix(), None).await
            && page.records.is_empty()
        {
            return Err(Error::NotFound);
        }
        Ok(())
    }

    /// The same without evicted runs, so it needs no archive.
    pub async fn list_held(&self, prefix: &str, mut after: Option<ChunkId>) -> Result<Page, Error> {
        loop {
            match self.list_beside_archives(prefix, after).await? {
                Beside { held, evicted, .. } if held.more && held.records.is_empty() => {
                    after = Some(evicted.last().ok_or(Error::Unavailable)?.run.first_id())
                }
                listed => return Ok(listed.held),
            }
        }
    }

    async fn list_beside_archives(
        &self,
        prefix: &str,
        after: Option<ChunkId>,
    ) -> Result<Beside, Error> {
        self.list_up_to(prefix, after, MAX_PAGE_RECORDS).await
    }

    async fn list_up_to(
        &self,
        prefix: &str,
        after: Option<ChunkId>,
        limit: u32,
    ) -> Result<Beside, Error> {
        let request = Request::List { prefix: prefix.into(), after, limit };
        match self.reply_to(Call::AskVoter(request)).await? {
            Reply::Listed { records, more } => {
                Ok(Beside { held: Page { records, more }, evicted: Vec::new(), short: Vec::new() })
            }
            Reply::ListedBesideArchives { records, evicted, short, more } => {
                Ok(Beside { held: Page { records, more }, evicted, short })
            }
            Reply::Retired => Err(Error::Retired),
            _ => Err(Error::Unavailable),
        }
    }

    async fn add_evicted(
        &self,
        prefix: &str,
        after: Option<ChunkId>,
        mut listed: Beside,
        taken: FromArchives<'_>,
    ) -> Result<Page, Error> {
        let mut prefix = prefix.to_owned();
        self.grant().inspect(|grant| _ = grant.narrow(&mut prefix));
        let prefix = prefix.as_str();
        let from = after.map_or(String::new(), |id| format!("{id}\0")).max(prefix.into());
        loop {
            let Beside { held, evicted, short } = listed;
            let (mut records, mut rest) = (Vec::new(), held.records.into_iter().peekable());
            let mut last_read: Option<&Run> = None;
            for archived in &evicted {
                let (run, is_short) = (&archived.run, short.contains(&archived.run));
                // The archive of an outer run has the chunks of this one too.
                if is_short && matches!(taken, FromArchives::Logged)
                    || last_read.is_some_and(|outer| run.prefix().starts_with(outer.prefix()))
                {
                    continue;
                }
                let is_before = |it: &Record| it.chunk.id.as_str() < run.prefix();
                records.extend(std::iter::from_fn(|| rest.next_if(is_before)));
                if matches!(taken, FromArchives::AllBut(is_folder) if is_folder(run))
                    && run.prefix().starts_with(prefix)
                {
                    if run.prefix() >= from.as_str() {
                        let chunk = Chunk { id: run.first_id(), digest: Digest([0; 32]), size: 0 };
                        records.push(Record::new(chunk, Placement::EVICTED));
                    }
                    last_read = Some(run);
                    continue;
                }
                let before = records.len();
                match self.list_archive(archived, prefix, from.clone(), &mut records).await {
                    // An operator has given the lost chunks up, and the others must outlive the archive.
                    Err(Error::Waiting(Wait::Archive)) if is_short => {
                        tracing::warn!("the listing lacks the chunks that {run} has lost");
                        records.truncate(before);
                        continue;
                    }
                    outcome => outcome?,
                }
                last_read = Some(run);
                while let Some(it) =
                    rest.next_if(|it| it.chunk.id.as_str().starts_with(run.prefix()))
                {
                    match records.binary_search_by(|other| other.chunk.id.cmp(&it.chunk.id)) {
                        Ok(at) => records[at] = it,
                        Err(at) => records.insert(at, it),
                    }
                }
                if records.len() > PAGE_RECORDS {
                    break;
                }
            }
            records.extend(rest);
            let more = held.more || records.len() > PAGE_RECORDS;
            records.truncate(PAGE_RECORDS);
            match evicted.last().filter(|_| more && records.is_empty()) {
                Some(last) => {
                    listed = self.list_beside_archives(prefix, Some(last.run.first_id())).await?
                }
                None => return Ok(Page { records, more }),
            }
        }
    }

    /// Appends records until there are more than a page has.
    async fn list_archive(
        &self,
        archived: &Archived,
        prefix: &str,
        mut from: String,
        records: &mut Vec<Record>,
    ) -> Result<(), Error> {
        // One of the two starts with the other.
        let prefix = prefix.max(archived.run.prefix());
        while records.len() <= PAGE_RECORDS {
            let wanted = (from, PAGE_RECORDS + 1 - records.len());
            let listed = self.archives().list(archived, wanted, self.timeout()).await;
            let mut entries = listed.map_err(unavailable)?;
            entries.retain(|it| it.chunk.id.as_str().starts_with(prefix));
            let Some((first, last)) = entries.first().zip(entries.last()) else { break };
            // A run within it may have been retired since it was archived.
            let retired = self.retired_runs(prefix, first.chunk.id.as_str()).await?;
            let after_last = format!("{}\0", last.chunk.id);
            let end = retired.next.into_iter().fold(after_last, String::min);
            let around = |id: &str| retired.runs.iter().find(|run| id.starts_with(run.prefix()));
            let is_listed = |id: &str| id < end.as_str() && around(id).is_none();
            let listed = entries.iter().filter(|it| is_listed(it.chunk.id.as_str()));
            records.extend(listed.map(|it| it.record()));
            from = around(&end).map_or(end, Run::past);
        }
        Ok(())
    }

    /// The log has no rows for the runs within an evicted one, so they are counted from its index.
    pub(crate) async fn evicted_runs(
        &self,
        outer: &Run,
        after: Option<Run>,
    ) -> Result<RunPage, Error> {
        let (mut runs, mut last) = (Vec::<RunSummary>::new(), after.as_ref().map(Run::first_id));
        loop {
            let page = self.list(outer.prefix(), last).await?;
            for record in &page.records {
                let (id, start) = (record.chunk.id.as_str(), outer.prefix().len());
                let Some(slash) = id[start..].find('/') else { continue };
                let run = Run::new(&id[..=start + slash])?;
                if Some(&run) <= after.as_ref() {
                    continue;
                }
                if runs.last().is_none_or(|it| it.run != run) {
                    if runs.len() == PAGE_RUNS {
                        return Ok(RunPage { next: runs.last().map(|it| it.run.clone()), runs });
                    }
                    runs.push(empty_summary(run));
                }
                count(runs.last_mut().expect("there is one now"), record);
            }
            last = page.records.last().filter(|_| page.more).map(|it| it.chunk.id.clone());
            if last.is_none() {
                return Ok(RunPage { runs, next: None });
            }
        }
    }

    /// The same for one of those runs.
    pub(crate) async fn count_evicted(&self, run: &Run) -> Result<RunSummary, Error> {
        let (mut summary, mut last) = (empty_summary(run.clone()), None);
        loop {
            let page = self.list_prefix(run.prefix(), last, FromArchives::Logged).await?;
            page.records.iter().for_each(|record| count(&mut summary, record));
            last = page.records.last().filter(|_| page.more).map(|it| it.chunk.id.clone());
            if last.is_none() {
                return Ok(summary);
            }
        }
    }

    pub(crate) async fn get_evicted(
        &self,
        archived: &Archived,
        id: ChunkId,
        range: Range<u64>,
    ) -> Result<Bytes, Error> {
        let read = self.archives().read(archived, (id, range), self.timeout()).await;
        read.map_err(unavailable)?.ok_or(Error::NotFound)
    }

    pub(crate) async fn locate_evicted(
        &self,
        archived: &Archived,
        id: ChunkId,
    ) -> Result<Located, Error> {
        let found = self.archives().find(archived, id, self.timeout()).await;
        let record = found.map_err(unavailable)?.ok_or(Error::NotFound)?.record();
        Ok(Located { record, confirmed: true })
    }

    /// As holders do for a retry, the archive must show that it has the bytes now.
    pub(crate) async fn put_evicted(
        &self,
        archived: &Archived,
        chunk: Chunk,
    ) -> Result<Placement, Error> {
        let began = Instant::now();
        let found = self.archives().find(archived, chunk.id.clone(), self.timeout()).await;
        if found.map_err(unavailable)?.ok_or(Error::Sealed)?.chunk != chunk {
            return Err(Error::Conflict);
        }
        self.with_time_left(began).get_evicted(archived, chunk.id, Wanted::ALL.range).await?;
        Ok(Placement::EVICTED)
    }
}
