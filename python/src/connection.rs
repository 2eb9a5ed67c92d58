//! The calls that have one answer.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use chunkcast_client::{
    ChunkId, Client, ClusterFile, CommitTime, Cursor, Error, Options, Placement, Record, Run,
    Transport,
};
use chunkcast_files::{Entry, Files, Reader};
use chunkcast_net::Fabric;
use chunkcast_tier::{self as tier, Place, Risks, Unreadable};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::errors::{self, bad_input};
use crate::files::{FileRanges, FileReader, FileWriter, claim_id};
use crate::follower::Follower;
use crate::holds::Hold;
use crate::link::{Link, duration, wait_on};
use crate::loans::borrow;
use crate::reads::{self, Batch, Wanted};
use crate::writer::Writer;

/// A tuple of three names, or of none for an evicted chunk.
pub struct Holders(Vec<chunkcast_client::ServerId>);

impl<'py> IntoPyObject<'py> for Holders {
    type Target = pyo3::types::PyTuple;
    type Output = Bound<'py, Self::Target>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        Self::Target::new(py, self.0.iter().map(ToString::to_string))
    }
}

// Results cross as tuples, with the fields of the dataclasses in `chunkcast/_values.py`.
pub type PlacementFields = (u32, Holders);
type RecordFields = (String, Option<u64>, Option<String>, u32, Holders, bool, Option<f64>);
type RunFields = (String, String, u64, u64, Option<f64>, Option<f64>);
type GroupFields = (String, String, bool, u32, u32, bool);
type FileAndRange<'py> = (Bound<'py, PyAny>, Option<(u64, u64)>);
type StatusFields = (Option<String>, Vec<String>, Vec<String>, u64, u64, Option<u64>);

/// What a listing said of the chunk under a file's ID.
#[pyclass(frozen, module = "chunkcast._native")]
pub struct Listed(pub Record);

type Page = (Vec<(RecordFields, Listed)>, Option<String>);

#[pyclass(frozen, module = "chunkcast._native")]
pub struct Connection {
    pub link: Link,
    pub timeout: Duration,
}

#[pymethods]
impl Connection {
    #[new]
    fn new(
        py: Python<'_>,
        cluster: PathBuf,
        key: Option<PathBuf>,
        rate_limit_bits: Option<u64>,
        place: Option<String>,
        transport: Option<&str>,
    ) -> PyResult<Connection> {
        let timeout = Options::default().timeout;
        py.detach(|| {
            let file = ClusterFile::load(&cluster).map_err(bad_input)?;
            let has_multicast = !matches!(file.fabric, Fabric::Unicast {});
            let transport = match transport {
                None => Transport::default(),
                Some("multicast") if has_multicast => Transport::Multicast,
                Some("narrow") if has_multicast => Transport::Narrow,
                Some("wide") if has_multicast => Transport::Wide,
                Some("forward") => Transport::Forward,
                Some("fanout") => Transport::Fanout,
                Some(_) => {
                    return Err(bad_input(
                        "set transport to \"forward\" or \"fanout\", or if the cluster has multicast \
                         to \"multicast\", \"narrow\" or \"wide\"",
                    ));
                }
            };
            let options =
                Options { key, timeout, rate_limit_bits, transport, place, ..Options::default() };
            let client = Client::connect(&file, options).map_err(errors::of_connect)?;
            Ok(Connection { link: Link::new(client)?, timeout })
        })
    }

    fn with_timeout(&self, timeout: f64) -> PyResult<Connection> {
        Ok(Connection { link: self.link.clone(), timeout: duration(timeout)? })
    }

    fn put(
        &self,
        py: Python<'_>,
        id: &str,
        data: Bound<'_, PyBytes>,
        timeout: Option<f64>,
    ) -> PyResult<PlacementFields> {
        let files = self.files(timeout)?;
        self.answer(py, files.put(chunk_id(id)?, borrow(data))).map(placement_fields)
    }

    fn get<'py>(
        &self,
        file: &Bound<'py, PyAny>,
        range: Option<(u64, u64)>,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let reader =
            self.answer(file.py(), Wanted::new(file, range)?.open(self.files(timeout)?))?;
        self.read_all(file.py(), reader)
    }

    fn get_many<'py>(
        &self,
        py: Python<'py>,
        files: Vec<FileAndRange<'py>>,
        timeout: Option<f64>,
    ) -> PyResult<Vec<Option<Bound<'py, PyBytes>>>> {
        let wanted = files.iter().map(|(file, range)| Wanted::new(file, *range));
        let mut batch = Batch::new(self.files(timeout)?, wanted.collect::<PyResult<_>>()?);
        let mut all = vec![None; files.len()];
        loop {
            let some = self.answer(py, batch.next_few())?;
            if some.is_empty() {
                return Ok(all);
            }
            for (place, reader) in some {
                all[place] = Some(self.read_all(py, reader)?);
            }
        }
    }

    /// Each file goes to its own equal part of the buffer, from `offset` on if there is one. Returns how
    /// many bytes each had, which with no offset may be more than fitted.
    fn get_into(
        &self,
        files: Vec<Bound<'_, PyAny>>,
        buffer: &Bound<'_, PyAny>,
        offset: Option<u64>,
        timeout: Option<f64>,
    ) -> PyResult<Vec<Option<u64>>> {
        reads::with_memory(buffer, |memory| {
            let size = reads::row_bytes(memory, files.len())?;
            let range = offset.map(|offset| (offset, offset.saturating_add(size as u64)));
            let wanted = files.iter().map(|file| Wanted::new(file, range));
            let mut batch = Batch::new(self.files(timeout)?, wanted.collect::<PyResult<_>>()?);
            let mut sizes = vec![None; files.len()];
            self.answer(buffer.py(), async move {
                while let Some((place, reader)) = batch.next().await? {
                    sizes[place] = Some(reader.size());
                    reads::copy(reader, &mut memory[place * size..][..size]).await?;
                }
                Ok(sizes)
            })
        })
    }

    fn runs(&self, py: Python<'_>, within: Option<&str>) -> PyResult<Vec<RunFields>> {
        let (client, within) = (self.client(None)?, within.map(run_named).transpose()?);
        let (mut runs, mut after) = (Vec::new(), None);
        loop {
            let page = self.answer(py, client.runs(within.clone(), after))?;
            runs.extend(page.runs.into_iter().map(|it| {
                (
                    it.run.to_string(),
                    it.stage.to_string(),
                    it.chunks + it.evicted_chunks,
                    it.bytes + it.evicted_bytes,
                    it.first_commit.map(seconds),
                    it.last_commit.map(seconds),
                )
            }));
            let Some(next) = page.next else { return Ok(runs) };
            after = Some(next);
        }
    }

    fn groups(&self, py: Python<'_>, within: Option<&str>) -> PyResult<Vec<GroupFields>> {
        let (client, within) = (self.client(None)?, within.map(run_named).transpose()?);
        let groups = self.link.wait(py, chunkcast_groups::list(&client, within.as_ref()))?;
        Ok(Vec::from_iter(groups.map_err(errors::of_series)?.into_iter().map(|it| {
            let (group, progress) = (it.group, it.progress);
            (
                group.run.to_string(),
                group.name,
                group.of_series,
                progress.workers,
                progress.busy_workers,
                progress.has_returned,
            )
        })))
    }

    fn forget_group(&self, py: Python<'_>, run: &str, name: &str) -> PyResult<()> {
        let (client, run) = (self.client(None)?, run_named(run)?);
        self.link
            .wait(py, chunkcast_groups::forget(&client, &run, name))?
            .map_err(errors::of_series)
    }

    fn locate(&self, py: Python<'_>, id: &str, timeout: Option<f64>) -> PyResult<RecordFields> {
        Ok(record_fields(&Entry::File(
            self.answer(py, self.files(timeout)?.locate(chunk_id(id)?))?,
        )))
    }

    fn put_claim(
        &self,
        py: Python<'_>,
        folder: &str,
        number: u64,
        claim: Bound<'_, PyBytes>,
    ) -> PyResult<()> {
        let (client, id) = (self.client(None)?, chunk_id(&claim_id(folder, number)?)?);
        let claim = borrow(claim);
        self.answer(py, async { client.put(id, claim).await.map(drop).map_err(|it| it.error) })
    }

    fn create(&self, id: &str, timeout: Option<f64>) -> PyResult<FileWriter> {
        let writer = self.files(timeout)?.writer(chunk_id(id)?).map_err(errors::of_call)?;
        Ok(FileWriter::new(self.link.clone(), writer))
    }

    fn open(
        &self,
        py: Python<'_>,
        id: &str,
        start: u64,
        stop: Option<u64>,
        timeout: Option<f64>,
    ) -> PyResult<FileReader> {
        let (files, id) = (self.files(timeout)?, chunk_id(id)?);
        let open =
            async { files.read(&files.locate(id).await?, start..stop.unwrap_or(u64::MAX)).await };
        Ok(FileReader::new(self.link.clone(), self.answer(py, open)?))
    }

    fn ranges(&self, py: Python<'_>, id: &str) -> PyResult<FileRanges> {
        let (files, id) = (self.files(None)?, chunk_id(id)?);
        let open = async { files.ranges(files.locate(id).await?).await };
        Ok(FileRanges::new(self.link.clone(), self.answer(py, open)?))
    }

    fn page(&self, py: Python<'_>, prefix: &str, after: Option<&str>) -> PyResult<Page> {
        let after = after.map(chunk_id).transpose()?;
        let page = self.answer(py, self.files(None)?.list(checked_prefix(prefix)?, after))?;
        let files = page.files.iter().map(|it| (record_fields(it), Listed(it.record().clone())));
        Ok((files.collect(), page.next.map(|id| id.to_string())))
    }

    /// Of all files under the prefix, without it.
    fn names(&self, py: Python<'_>, prefix: &str) -> PyResult<Vec<String>> {
        let (files, prefix) = (self.files(None)?, checked_prefix(prefix)?);
        let (mut names, mut after) = (Vec::new(), None);
        loop {
            let page = self.answer(py, files.list_records(prefix, after))?;
            let ids = page.files.iter().map(|record| record.chunk.id.as_str());
            names.extend(ids.filter_map(|id| id.strip_prefix(prefix)).map(String::from));
            let Some(next) = page.next else { return Ok(names) };
            after = Some(next);
        }
    }

    fn first_retired_run(&self, py: Python<'_>, prefix: &str) -> PyResult<Option<String>> {
        let run = self.answer(py, self.client(None)?.first_retired_run(checked_prefix(prefix)?))?;
        Ok(run.map(|run| run.to_string()))
    }

    fn hold(&self, run: &str) -> PyResult<Hold> {
        Hold::new(self.link.clone(), run_named(run)?)
    }

    /// None for an ID that is in no run.
    fn hold_around(&self, id: &str) -> PyResult<Option<Hold>> {
        Run::around(&chunk_id(id)?).map(|run| Hold::new(self.link.clone(), run)).transpose()
    }

    fn retire(&self, py: Python<'_>, run: &str) -> PyResult<()> {
        self.answer(py, self.client(None)?.retire(run_named(run)?))
    }

    fn seal(&self, py: Python<'_>, run: &str) -> PyResult<()> {
        self.answer(py, self.client(None)?.seal(run_named(run)?))
    }

    fn archive(
        &self,
        py: Python<'_>,
        run: &str,
        place: &str,
        system_disk: bool,
        may_expire: bool,
        timeout: Option<f64>,
    ) -> PyResult<()> {
        let (client, run) = (self.client(timeout)?, run_named(run)?);
        let (place, risks) =
            (Place::from_user(place).map_err(bad_input)?, Risks { system_disk, may_expire });
        self.in_archives(py, async move {
            let archived =
                tier::archive(&client, &run, (&place, risks), Unreadable::Refuse, Arc::default())
                    .await?;
            tier::withdraw_findings(&client, &archived).await;
            Ok(())
        })
    }

    fn evict(
        &self,
        py: Python<'_>,
        run: &str,
        system_disk: bool,
        may_expire: bool,
        timeout: Option<f64>,
    ) -> PyResult<()> {
        let (client, run) = (self.client(timeout)?, run_named(run)?);
        self.in_archives(py, async move {
            let archived = tier::own_archive(&client, &run).await?;
            tier::evict(&client, archived, Risks { system_disk, may_expire }).await.map(drop)
        })
    }

    fn status(&self, py: Python<'_>) -> PyResult<StatusFields> {
        let status = self.answer(py, self.client(None)?.status())?;
        let servers = |up: bool| {
            let known = status.servers.iter().filter(|it| !status.is_unknown(it));
            let alike = known.filter(|it| (it.up && !it.member.fenced) == up);
            alike.map(|it| it.member.location.server.to_string()).collect()
        };
        let leader = status.leader.map(|leader| leader.to_string());
        let is_counted = status.leader.is_some() && status.healing.surveyed;
        let short = is_counted.then(|| status.healing.short.iter().sum());
        Ok((leader, servers(true), servers(false), status.chunks, status.bytes, short))
    }

    fn follow(
        &self,
        py: Python<'_>,
        prefix: &str,
        cursor: Option<u64>,
        only_new: bool,
    ) -> PyResult<Follower> {
        let end = if only_new { Cursor::Newest } else { Cursor::Oldest };
        let from = cursor.map_or(end, Cursor::At);
        Follower::begin(py, self.link.clone(), &self.files(None)?, checked_prefix(prefix)?, from)
    }

    fn writer(&self, buffer_bytes: usize, timeout: Option<f64>) -> PyResult<Writer> {
        Ok(Writer::new(self.link.clone(), buffer_bytes, self.timeout_or(timeout)?))
    }
}

impl Connection {
    fn read_all<'py>(&self, py: Python<'py>, mut reader: Reader) -> PyResult<Bound<'py, PyBytes>> {
        if let Some(bytes) = reader.take_if_whole() {
            return Ok(PyBytes::new(py, &bytes));
        }
        // Each part goes straight to its place, so the file is in memory only once.
        PyBytes::new_with(py, reader.size() as usize, |mut rest| {
            while let Some(part) = self.answer(py, reader.next())? {
                py.detach(|| rest.write_all(&part))?;
            }
            Ok(())
        })
    }

    /// An archive may hang, and needs sockets, so it gets threads of its own.
    fn in_archives(
        &self,
        py: Python<'_>,
        work: impl Future<Output = Result<(), tier::Error>> + Send,
    ) -> PyResult<()> {
        let threads = tier::Threads::new()?;
        wait_on(threads.runtime(), py, work)?.map_err(errors::of_tier)
    }

    fn timeout_or(&self, seconds: Option<f64>) -> PyResult<Duration> {
        seconds.map_or(Ok(self.timeout), duration)
    }

    pub fn client(&self, timeout: Option<f64>) -> PyResult<Client> {
        Ok(self.link.threads()?.client.with_timeout(self.timeout_or(timeout)?))
    }

    fn files(&self, timeout: Option<f64>) -> PyResult<Files> {
        self.client(timeout).map(Files::new)
    }

    fn answer<T: Send>(
        &self,
        py: Python<'_>,
        call: impl Future<Output = Result<T, Error>> + Send,
    ) -> PyResult<T> {
        self.link.wait(py, call)?.map_err(errors::of_call)
    }
}

/// Of the cluster's file and the key. When it changes, a new client needs a new connection.
#[pyfunction]
pub fn digest_of_files(py: Python<'_>, cluster: PathBuf, key: Option<PathBuf>) -> Vec<u8> {
    py.detach(|| {
        let key =
            key.or_else(|| Some(chunkcast_client::default_key(&ClusterFile::load(&cluster).ok()?)));
        let contents =
            key.iter().chain([&cluster]).filter(|it| it.is_file()).flat_map(std::fs::read);
        contents.flat_map(|bytes| chunkcast_wire::Digest::of(&bytes).0).collect()
    })
}

fn run_named(run: &str) -> PyResult<Run> {
    Run::new(run).map_err(bad_input)
}

fn seconds(time: CommitTime) -> f64 {
    time.millis() as f64 / 1e3
}

pub fn chunk_id(id: &str) -> PyResult<ChunkId> {
    ChunkId::new(id).map_err(bad_input)
}

fn checked_prefix(prefix: &str) -> PyResult<&str> {
    if prefix.is_empty() { Ok(prefix) } else { chunk_id(prefix).map(|_| prefix) }
}

pub fn placement_fields(placement: Placement) -> PlacementFields {
    (placement.generation, Holders(placement.real_servers()))
}

fn record_fields(entry: &Entry) -> RecordFields {
    let (record, file) = (entry.record(), entry.file());
    let (generation, holders) = placement_fields(record.placement);
    let (size, digest) = file.map(|file| (file.size, file.digest.to_string())).unzip();
    let confirmed = file.is_none_or(|file| file.confirmed);
    (
        entry.id().to_string(),
        size,
        digest,
        generation,
        holders,
        confirmed,
        record.committed_at.map(seconds),
    )
}
