//! Which object each chunk goes into.
//!
//! A run is listed twice: once to learn what needs care, and once to be copied. So memory does not
//! grow with its ordinary chunks.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_archive::{Entry, Layout, is_plain};
use chunkcast_client::{ChunkId, Client, Error, Located, Record, Run};
use chunkcast_files::{FileInfo, Files, is_undecided};
use chunkcast_wire::{Placement, Retirable, Wait};
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::only_copies::{OnlyCopies, Retired};

/// Smaller chunks are packed, in a run that has many of them.
const SMALL_BYTES: u32 = 1 << 20;
const MAX_LOOSE_SMALL_CHUNKS: u64 = 4096;
/// A pack ends once it has this size.
const PACK_BYTES: u64 = 32 << 20;
const LOOKUPS_IN_FLIGHT: usize = 64;

/// Every chunk of a sealed run, in order of ID.
pub fn records(client: &Client, run: &Run) -> BoxStream<'static, Result<Record, Error>> {
    records_in(client, run, Among::All)
}

#[derive(Clone, Copy)]
pub enum Among {
    All,
    /// Evicted runs are left out, so no archive is read.
    Held,
}

pub fn records_in(
    client: &Client,
    run: &Run,
    among: Among,
) -> BoxStream<'static, Result<Record, Error>> {
    let start = (client.clone(), run.clone(), None);
    let pages = stream::try_unfold(Some(start), move |next| async move {
        let Some((client, run, after)) = next else { return Ok::<_, Error>(None) };
        let page = match among {
            Among::All => client.list_as_logged(run.prefix(), after).await?,
            Among::Held => client.list_held(run.prefix(), after).await?,
        };
        let last = page.records.last().filter(|_| page.more).map(|it| it.chunk.id.clone());
        let next = last.map(|last| (client, run, Some(last)));
        Ok(Some((stream::iter(page.records).map(Ok), next)))
    });
    pages.try_flatten().boxed()
}

pub fn check_decided(record: &Record) -> Result<(), Error> {
    if is_undecided(record) {
        tracing::error!("{} is withheld until `recover --adopt`", record.chunk.id);
        return Err(Error::Unavailable);
    }
    Ok(())
}

/// These chunks' bytes, one after another.
pub struct Object {
    pub key: String,
    pub records: Vec<Record>,
}

#[derive(Default)]
pub struct Plan {
    packs_all: bool,
    small_chunks: u64,
    /// IDs that are or were folders too, and manifests of files that lack a part.
    unfit: BTreeSet<ChunkId>,
    /// The parts of each large file, which the archive has in one piece.
    files: BTreeMap<ChunkId, Vec<Record>>,
    /// The files and offsets at which each of those parts lies.
    parts: BTreeMap<ChunkId, Vec<(String, u64)>>,
}

impl Plan {
    /// Every chunk goes into a pack, whose name follows from its content.
    pub fn packed() -> Plan {
        Plan { packs_all: true, ..Plan::default() }
    }

    pub async fn of(client: &Client, run: &Run, retired: &OnlyCopies) -> Result<Plan, Error> {
        let (mut plan, files) = (Plan::default(), Files::new(client.clone()));
        // The IDs with which the last one starts.
        let (mut records, mut stems) = (records(client, run), Vec::<ChunkId>::new());
        while let Some(record) = records.try_next().await? {
            check_decided(&record)?;
            let id = record.chunk.id.clone();
            plan.small_chunks += u64::from(record.chunk.size < SMALL_BYTES);
            stems.retain(|stem| id.as_str().starts_with(stem.as_str()));
            let is_folder =
                |stem: &mut ChunkId| id.as_str()[stem.as_str().len()..].starts_with('/');
            plan.unfit.extend(stems.extract_if(.., is_folder));
            stems.push(id.clone());
            let file = files.describe(Located { record, confirmed: true }).await?;
            if file.has_parts() && is_plain(id.as_str()) {
                match parts_of(&files, &file).await? {
                    Some(parts) => _ = plan.files.insert(id, parts),
                    None => _ = plan.unfit.insert(id),
                }
            }
        }
        // An earlier archive may have made folders for runs that are retired now.
        for run in Retired::within(client, run).await?.runs() {
            let folders = Retirable::names_covering(run.prefix());
            plan.unfit.extend(folders.flat_map(|it| ChunkId::new(&it[..it.len() - 1])));
        }
        plan.keep_layout_of(retired);
        plan.files.retain(|id, _| !plan.unfit.contains(id));
        for (file, parts) in &plan.files {
            for (part, offset) in with_offsets(parts) {
                plan.parts
                    .entry(part.chunk.id.clone())
                    .or_default()
                    .push((file.to_string(), offset));
            }
        }
        Ok(plan)
    }

    /// The chunks of retired runs lie as they did in the archive that they come from.
    fn keep_layout_of(&mut self, retired: &OnlyCopies) {
        let (mut files, mut enclosed) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeSet::new());
        for entry in retired.entries() {
            let is_new = entry.within.is_none() || enclosed.insert(&entry.chunk.id);
            self.small_chunks += u64::from(is_new && entry.chunk.size < SMALL_BYTES);
            if let Some((key, offset)) = &entry.within
                && is_plain(key)
                && !retired.broken.contains(key)
            {
                files.entry(key.as_str()).or_default().insert(offset, entry.record());
            }
        }
        for id in enclosed {
            match files.remove(id.as_str()) {
                Some(parts) => _ = self.files.insert(id.clone(), parts.into_values().collect()),
                None => _ = self.unfit.insert(id.clone()),
            }
        }
    }

    /// The objects for one page of records, and that page of the index.
    pub fn lay_out(&mut self, layout: &Layout, page: Vec<Record>) -> (Vec<Object>, Vec<Entry>) {
        let entry = |record: &Record, within| Entry {
            chunk: record.chunk.clone(),
            committed_at: record.committed_at,
            within,
        };
        let (mut objects, mut entries) = (Vec::new(), Vec::new());
        let (mut packs, mut pack_bytes) = (Vec::<Vec<Record>>::new(), PACK_BYTES);
        for record in page {
            let (id, size) = (&record.chunk.id, record.chunk.size);
            if let Some(places) = self.parts.remove(id) {
                entries.extend(places.into_iter().map(|place| entry(&record, Some(place))));
                continue;
            }
            let is_one_of_many = size < SMALL_BYTES && self.small_chunks > MAX_LOOSE_SMALL_CHUNKS;
            if let Some(parts) = self.files.remove(id) {
                objects.push(Object { key: id.to_string(), records: parts });
            } else if !self.packs_all
                && is_plain(id.as_str())
                && !self.unfit.contains(id)
                && !is_one_of_many
            {
                entries.push(entry(&record, None));
                objects.push(Object { key: id.to_string(), records: vec![record] });
                continue;
            }
            if pack_bytes >= PACK_BYTES {
                packs.push(Vec::new());
                pack_bytes = 0;
            }
            pack_bytes += u64::from(size);
            packs.last_mut().expect("there is one now").push(record);
        }
        for records in packs {
            let key = layout.pack(records.iter().map(|it| it.chunk.digest));
            let packed = with_offsets(&records);
            entries
                .extend(packed.map(|(record, offset)| entry(record, Some((key.clone(), offset)))));
            objects.push(Object { key, records });
        }
        entries.sort_by(|one, other| one.chunk.id.cmp(&other.chunk.id));
        (objects, entries)
    }

    /// False if a run within this one was retired between a file's parts and the file.
    pub fn has_laid_out_every_file(&self) -> bool {
        self.files.is_empty()
    }
}

fn with_offsets(records: &[Record]) -> impl Iterator<Item = (&Record, u64)> {
    records.iter().scan(0, |end, record| {
        Some((record, std::mem::replace(end, *end + u64::from(record.chunk.size))))
    })
}

/// `None` if the file can never be read. Its chunks are archived all the same.
async fn parts_of(files: &Files, file: &FileInfo) -> Result<Option<Vec<Record>>, Error> {
    // An earlier archive answers for what `recover` has lost. That is compared elsewhere.
    let is_held = file.record.placement != Placement::EVICTED;
    let is_absent = |error: &Error| match error {
        Error::Waiting(Wait::Archive) => is_held,
        error => *error == Error::NotFound,
    };
    let parts = match files.listed_parts(file).await {
        Err(error) if is_absent(&error) => None,
        parts => parts?,
    };
    let Some(parts) = parts else { return Ok(None) };
    let lookups = stream::iter(parts).map(|(id, part)| async move {
        match files.client().locate(id).await {
            Err(error) if is_absent(&error) => Ok(None),
            located => located.map(|it| {
                Some(it.record)
                    .filter(|it| (it.chunk.digest, it.chunk.size) == (part.digest, part.size))
            }),
        }
    });
    let found: Vec<_> = lookups.buffered(LOOKUPS_IN_FLIGHT).try_collect().await?;
    Ok(found.into_iter().collect::<Option<Vec<_>>>().filter(|parts| !parts.is_empty()))
}
