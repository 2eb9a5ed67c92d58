//! Answers from the records. The same code gives them from memory, on the voter's thread, and from a
//! view of the table, on a worker.
//!
//! A view is made after its requests were confirmed, and its answers are those of that moment. That lies
//! between the question and the reply, so reads are linearizable however long a worker takes.

use std::collections::BTreeSet;
use std::io;

use chunkcast_placement::{Knowledge, RecordStore, RecordView, Records, Scope};
use chunkcast_wire::{
    Archived, Bar, Chunk, ChunkId, MAX_ID_BYTES, MAX_LOOKUP_IDS, MAX_PAGE_ENTRIES,
    MAX_PAGE_RECORDS, Record, RecoveryStage, Refusal, Reply, Request, Retirable, Run, RunStage,
    RunState, Scope as Ids, ServerId, fill_page,
};

use super::{Asker, entries_needed};
use crate::applier::Applier;

const MAX_PAGE_RUNS: usize = 128;
/// A client reads the index of each for one page of a listing.
const MAX_PAGE_ARCHIVES: usize = 16;
const MAX_PAGE_RETIRED_NAMES: usize = 1024;
/// Having a receipt fetched and checked counts as this many reads.
const COST_OF_A_RECEIPT: usize = 256;
/// Until it is known. Most followers have caught up, and find a few commits in memory.
const COST_OF_FOLLOWING: usize = 8;

pub(crate) struct Answer {
    pub(super) asker: Asker,
    /// The request's, among those that wait.
    pub(super) weight: usize,
    pub(super) reply: Reply,
    /// So many entries of the catalogue must be firm before it is sent.
    pub(super) entries_needed: u64,
    /// About how many lookups of a record would have taken as long, and how many were foreseen.
    pub(super) cost: usize,
    pub(super) expected_cost: usize,
    /// The holder of a lone copy that was asked for.
    pub(super) wanted_receipt: Option<(ServerId, ChunkId)>,
}

/// Requests for one worker.
pub(crate) struct QueryBatch {
    knowledge: Knowledge,
    view: RecordView,
    requests: Vec<(Asker, Request, u64)>,
}

impl QueryBatch {
    pub(super) fn new(
        applier: &Applier,
        requests: Vec<(Asker, Request)>,
    ) -> io::Result<QueryBatch> {
        let knowledge =
            applier.state_machine.knowledge(requests.iter().map(|(_, it)| ids_in(it).prefix));
        let mut view = applier.records.view()?;
        let mut widen = |scope| applier.records.widen(&mut view, scope);
        for (_, request) in &requests {
            widen(Scope::Find(ids_of(request)));
            // For the counts of seals.
            if knowledge.recoveries > 0 {
                widen(Scope::RunsAround(ids_in(request).prefix));
            }
            // For `is_retired_prefix`.
            if let Request::List { prefix, .. } | Request::Follow { prefix, .. } = request {
                widen(Scope::List { prefix, after: None, limit: 0 });
            }
            match request {
                Request::List { prefix, after, limit } => {
                    widen(Scope::List { prefix, after: after.as_ref(), limit: page_limit(*limit) })
                }
                Request::Damaged { prefix, after } | Request::ListKnown { prefix, after } => {
                    widen(Scope::List {
                        prefix,
                        after: after.as_ref(),
                        limit: page_limit(u32::MAX),
                    })
                }
                Request::Follow { prefix, from, after } => {
                    let own = knowledge.commit_numbers.clone();
                    widen(Scope::Follow { own, prefix, from: *from, after: after.as_ref() })
                }
                Request::Runs { within, .. } => {
                    widen(Scope::Runs { prefix: within.as_ref().map_or("", Run::prefix) })
                }
                Request::Quotas { prefix } => {
                    widen(Scope::RunsAround(prefix));
                    widen(Scope::Runs { prefix })
                }
                Request::RunState(run) => widen(Scope::Runs { prefix: run.prefix() }),
                _ => {}
            }
        }
        let with_entries = |(asker, request)| {
            let entries = entries_needed(&applier.state_machine, &request);
            (asker, request, entries)
        };
        Ok(QueryBatch {
            knowledge,
            view,
            requests: requests.into_iter().map(with_entries).collect(),
        })
    }

    pub fn requests(&self) -> usize {
        self.requests.len()
    }

    pub fn run(self) -> io::Result<Vec<Answer>> {
        let QueryBatch { knowledge, view, requests } = self;
        requests.into_iter().map(|it| answer(&knowledge, &view, it)).collect()
    }
}

fn ids_of(request: &Request) -> &[ChunkId] {
    match request {
        Request::Locate(id) | Request::WhyBarred(Chunk { id, .. }) => std::slice::from_ref(id),
        Request::Lookup(ids) => &ids[..ids.len().min(MAX_LOOKUP_IDS)],
        _ => &[],
    }
}

/// The IDs that the reply could deny or leave out.
pub(crate) fn ids_in(request: &Request) -> Ids<&str> {
    match request {
        Request::Locate(id) | Request::WhyBarred(Chunk { id, .. }) => Ids::one(id.as_str()),
        Request::List { prefix, .. }
        | Request::ListKnown { prefix, .. }
        | Request::Doubts { prefix, .. }
        | Request::Follow { prefix, .. }
        | Request::RetiredRuns { prefix, .. } => Ids::under(prefix),
        Request::Runs { within: Some(run), .. } | Request::RunState(run) => {
            Ids::under(run.prefix())
        }
        _ => Ids::under(""),
    }
}

fn page_limit(wanted: u32) -> usize {
    wanted.min(MAX_PAGE_RECORDS) as usize
}

/// Whether [`answer`] needs no disk. That holds for writers' lookups, and for those of new chunks.
pub(super) fn is_in_memory(records: &RecordStore, request: &Request) -> bool {
    match request {
        Request::Locate(_) | Request::Lookup(_) => {
            ids_of(request).iter().all(|id| records.can_locate(id))
        }
        Request::Catalogue { from } => records.has_entries_in_memory(*from),
        _ => false,
    }
}

/// What this voter knows by itself to be committed under the ID.
pub(super) fn known_record(
    knowledge: &Knowledge,
    records: &RecordStore,
    id: &ChunkId,
) -> io::Result<Option<Record>> {
    let entry = if records.is_freed(id.as_str())? { None } else { records.find(id)? };
    Ok(entry.and_then(|entry| knowledge.settled_record(id.clone(), &entry)))
}

/// In lookups of a record.
pub(super) fn expected_cost(request: &Request) -> usize {
    match request {
        Request::List { limit, .. } => 1 + page_limit(*limit),
        Request::Damaged { .. } | Request::ListKnown { .. } | Request::Doubts { .. } => {
            page_limit(u32::MAX)
        }
        // Each run takes a seek and a lookup.
        Request::Runs { .. } => 2 * MAX_PAGE_RUNS,
        Request::RetiredRuns { .. } => MAX_PAGE_RETIRED_NAMES,
        Request::Catalogue { .. } => MAX_PAGE_ENTRIES,
        Request::Follow { .. } => COST_OF_FOLLOWING,
        _ => ids_of(request).len().max(1),
    }
}

pub(super) fn answer(
    knowledge: &Knowledge,
    records: &RecordStore,
    (asker, request, entries_needed): (Asker, Request, u64),
) -> io::Result<Answer> {
    let (weight, expected_cost) = (super::weight(&request), expected_cost(&request));
    let (reads_before, mut cost) = (records.reads_of_runs(), 1);
    let reply = look_up(knowledge, records, &request, &mut cost)?;
    let mut wanted_receipt = None;
    if let (Request::Locate(id), Reply::Refused(_)) = (request, &reply)
        && let Some(witness) = awaited_witness(knowledge, records, &id)?
    {
        cost += COST_OF_A_RECEIPT;
        wanted_receipt = Some((witness, id));
    }
    cost += records.reads_of_runs() - reads_before;
    Ok(Answer { asker, weight, reply, entries_needed, cost, expected_cost, wanted_receipt })
}

/// The server whose receipt would let a successor log locate this chunk.
pub(crate) fn awaited_witness(
    knowledge: &Knowledge,
    records: &RecordStore,
    id: &ChunkId,
) -> io::Result<Option<ServerId>> {
    if records.is_freed(id.as_str())? {
        return Ok(None);
    }
    Ok(records.find(id)?.and_then(|entry| knowledge.awaited_witness(&entry)))
}

/// Adds to `cost` about as much as looking up that many records would take.
fn look_up(
    knowledge: &Knowledge,
    records: &RecordStore,
    request: &Request,
    cost: &mut usize,
) -> io::Result<Reply> {
    let unavailable = Reply::Refused(Refusal::Unavailable);
    Ok(match request {
        &Request::Catalogue { from: first } => {
            let (epoch, length) = knowledge.catalogue;
            let page = fill_page((first..length).map(|number| records.catalogue_entry(number)))?;
            *cost += page.len();
            Reply::Catalogue { epoch, first, page }
        }
        // The table may still have records of a run that the lost log had retired.
        _ if knowledge.recovery_stage == RecoveryStage::InheritingRetirements => unavailable,
        Request::Locate(id) => match locate(knowledge, records, id)? {
            Reply::Located(None) | Reply::Refused(Refusal::Doubtful)
                if let Some(it) = fuller_archive(knowledge, records, id.as_str())? =>
            {
                Reply::Evicted(Box::new(it))
            }
            reply => reply,
        },
        Request::WhyBarred(chunk) => match why_barred(knowledge, records, chunk)? {
            Reply::Barred(_)
                if let Some(it) = fuller_archive(knowledge, records, chunk.id.as_str())? =>
            {
                Reply::Evicted(Box::new(it))
            }
            reply => reply,
        },
        // The lost commits may have set or changed a quota.
        Request::Quotas { .. } if knowledge.may_lack_commits => unavailable,
        Request::Quotas { prefix } => {
            // No run's name is longer than an ID.
            let prefix = &prefix[..prefix.floor_char_boundary(MAX_ID_BYTES)];
            let is_known =
                |run: &Run| Ok(knowledge.refusal(Ids::under(run.prefix()), records)?.is_none());
            let uses = knowledge.quotas.uses(prefix, is_known, records)?;
            *cost += uses.len();
            Reply::Quotas(uses)
        }
        Request::KnownEviction(id) => {
            Reply::KnownEviction(match records.is_freed(id.as_str())? {
                true => records.archive_around(id.as_str())?.map(Box::new),
                false => None,
            })
        }
        Request::Lookup(_) => {
            let mut found = Vec::new();
            for id in ids_of(request) {
                *cost += 1;
                found.extend(known_record(knowledge, records, id)?);
            }
            Reply::Unconfirmed(found)
        }
        Request::List { prefix, .. } | Request::Follow { prefix, .. }
            if is_retired_prefix(records, prefix)? =>
        {
            Reply::Retired
        }
        Request::Runs { within: Some(run), .. } if records.is_freed(run.prefix())? => {
            freed(records, run.prefix())?
        }
        // A listing that leaves a chunk out says that there is no such chunk.
        Request::List { .. }
        | Request::Runs { .. }
        | Request::Follow { .. }
        | Request::RunState(_)
            if let Some(refusal) = knowledge.refusal(ids_in(request), records)? =>
        {
            Reply::Refused(refusal)
        }
        Request::RetiredRuns { prefix, .. } if !knowledge.is_open_under(prefix) => unavailable,
        Request::Doubts { prefix, after } => {
            Reply::Doubts(knowledge.doubts(prefix, after.as_ref(), records)?)
        }
        Request::ListKnown { prefix, after } if knowledge.is_open_under(prefix) => {
            let (page, more) = records.list(prefix, after.as_ref(), page_limit(u32::MAX))?;
            *cost += page.len();
            Reply::Listed {
                records: page.into_iter().map(|it| knowledge.current(it)).collect(),
                more,
            }
        }
        Request::List { prefix, after, limit } => {
            let (mut page, mut more) = records.list(prefix, after.as_ref(), page_limit(*limit))?;
            *cost += page.len();
            let from = after.as_ref().map_or("", ChunkId::as_str);
            let mut evicted = match prefix.len() <= MAX_ID_BYTES {
                true => records.evicted_runs(prefix, from, MAX_PAGE_ARCHIVES + 1)?,
                false => Vec::new(),
            };
            let short = archives_of_short_runs(knowledge, records, prefix, from)?;
            evicted.extend(short.iter().cloned());
            evicted.sort();
            if let Some(last) = page.last().filter(|_| more) {
                evicted.retain(|it| it.run.prefix() < last.chunk.id.as_str());
            }
            if let Some(left_out) = evicted.get(MAX_PAGE_ARCHIVES) {
                page.retain(|record| record.chunk.id.as_str() < left_out.run.prefix());
                evicted.truncate(MAX_PAGE_ARCHIVES);
                more = true;
            }
            let records = page.into_iter().map(|record| knowledge.current(record)).collect();
            let short = short.into_iter().map(|it| it.run).collect();
            match evicted.is_empty() {
                true => Reply::Listed { records, more },
                false => Reply::ListedBesideArchives { records, evicted, short, more },
            }
        }
        Request::EvictedRun { prefix, after } if knowledge.knows_every_commit => {
            let from = after.as_ref().map_or("", Run::prefix);
            let short = archives_of_short_runs(knowledge, records, prefix, from)?;
            Reply::EvictedRun(records.evicted_run(prefix, after.as_ref(), short)?)
        }
        Request::Damaged { prefix, after } => {
            *cost += page_limit(u32::MAX);
            let (records, more) = records.damaged(prefix, after.as_ref(), page_limit(u32::MAX))?;
            Reply::Listed { records, more }
        }
        Request::ArchivedRun { within, after } => {
            Reply::ArchivedRun(records.archived_run(within, after)?)
        }
        Request::RunState(run) => Reply::RunState(Box::new(RunState {
            summary: records.run_summary(run.clone())?,
            archive: records.archive_around(run.prefix())?,
        })),
        Request::Runs { within, after } => {
            Reply::Runs(records.runs(within.as_ref(), after.as_ref(), MAX_PAGE_RUNS)?)
        }
        Request::RetiredRuns { prefix, from } => {
            Reply::RetiredRuns(records.retired_runs(prefix, from, MAX_PAGE_RETIRED_NAMES)?)
        }
        Request::Follow { prefix, from, after } if knowledge.knows_every_commit => {
            // A majority has confirmed that this voter has every commit from before the request, so it
            // is not merely behind. Waiting for the log to reach the cursor would skip chunks.
            let own = knowledge.commit_numbers.clone();
            let in_future = Reply::CursorInFuture { newest: records.newest_cursor(&own) };
            let page = records.follow(own, prefix, (*from, after.as_ref()), cost)?;
            page.map_or(in_future, Reply::Followed)
        }
        _ => unavailable,
    })
}

pub(super) fn why_barred(
    knowledge: &Knowledge,
    records: &RecordStore,
    chunk: &Chunk,
) -> io::Result<Reply> {
    Ok(match locate(knowledge, records, &chunk.id)? {
        Reply::Refused(Refusal::Doubtful) => Reply::Barred(Bar::Doubtful),
        Reply::Located(None)
            if records.stage(chunk.id.as_str())? != RunStage::Open
                || knowledge.is_closed(&chunk.id) =>
        {
            Reply::Barred(Bar::Sealed)
        }
        Reply::Located(None) if knowledge.quotas.bar(&chunk.id, chunk.size, records)? => {
            Reply::Barred(Bar::OverQuota)
        }
        reply => reply,
    })
}

fn locate(knowledge: &Knowledge, records: &RecordStore, id: &ChunkId) -> io::Result<Reply> {
    Ok(match records.stage(id.as_str())? {
        RunStage::Retired => Reply::Retired,
        RunStage::Evicted => freed(records, id.as_str())?,
        _ => match records.find(id)?.map(|entry| knowledge.settled_record(id.clone(), &entry)) {
            Some(None) => Reply::Refused(Refusal::Unavailable),
            Some(record) => Reply::Located(record),
            None => not_found(knowledge.refusal(Ids::one(id.as_str()), records)?),
        },
    })
}

/// The archive that may have this ID although its run is not evicted, since `recover` has lost the chunk.
fn fuller_archive(
    knowledge: &Knowledge,
    records: &RecordStore,
    id: &str,
) -> io::Result<Option<Archived>> {
    if knowledge.recoveries == 0 || records.stage(id)? != RunStage::Archived {
        return Ok(None);
    }
    let Some(archive) = records.archive_around(id)? else { return Ok(None) };
    // A chunk that was given up may have come back after the archive was made, and be missing again.
    if !knowledge.lies_in_counted_run(id) && knowledge.refusal(Ids::one(id), records)?.is_some() {
        return Ok(None);
    } else if knowledge.lies_in_short_run(id) {
        return Ok(Some(archive));
    }
    // The seals of earlier releases have no count.
    let now = records.totals(&Retirable::Run(archive.run.clone()))?;
    let known =
        (now.chunks.wrapping_add(now.evicted_chunks), now.bytes.wrapping_add(now.evicted_bytes));
    // A retired inner run makes them differ too, and must not make an intact run need its archive.
    let differs = known != (archive.chunks, archive.bytes);
    Ok((differs && !records.has_retired_within(&archive.run)?).then_some(archive))
}

/// The first such archives that may have IDs with this prefix, from `from` on.
fn archives_of_short_runs(
    knowledge: &Knowledge,
    records: &RecordStore,
    prefix: &str,
    from: &str,
) -> io::Result<Vec<Archived>> {
    if prefix.len() > MAX_ID_BYTES {
        return Ok(Vec::new());
    }
    let mut found = BTreeSet::from_iter(fuller_archive(knowledge, records, prefix)?);
    for run in knowledge.short_runs(prefix).filter(|&it| it > from || from.starts_with(it)) {
        found.extend(records.archive_around(run)?);
        if found.len() > MAX_PAGE_ARCHIVES {
            break;
        }
    }
    Ok(found.into_iter().collect())
}

/// The answer for a name that is retired or evicted.
fn freed(records: &RecordStore, name: &str) -> io::Result<Reply> {
    Ok(records.archive_around(name)?.map_or(Reply::Retired, |it| Reply::Evicted(Box::new(it))))
}

pub(super) fn not_found(refusal: Option<Refusal>) -> Reply {
    refusal.map_or(Reply::Located(None), Reply::Refused)
}

/// Whether the prefix lies inside a retired run. A retired name without its closing slash counts
/// too, unless other chunks start with it.
fn is_retired_prefix(records: &RecordStore, prefix: &str) -> io::Result<bool> {
    // No retired name is longer than an ID.
    let start = &prefix[..prefix.floor_char_boundary(MAX_ID_BYTES)];
    let is_retired = records.is_retired(start)? || records.is_retired(&format!("{start}/"))?;
    if !is_retired || records.list(prefix, None, 0)?.1 {
        return Ok(false);
    }
    let evicted = records.evicted_runs(start, "", 1)?;
    let is_within_one = records.stage(start)? == RunStage::Evicted;
    Ok(!is_within_one && !evicted.iter().any(|it| it.run.prefix().starts_with(prefix)))
}
