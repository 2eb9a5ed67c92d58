//! A load's calls on the frames of series, made through the series' own cores.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_check::{self as check, Outcome, frame_of};
use chunkcast_client::Error;
use chunkcast_client::core::{Answer, Call, Wanted};
use chunkcast_series::core::{self as series, ChainView, Effect, Index, Layout, Need, WriterCore};
use chunkcast_series::{Answers, Description, Ticket};
use chunkcast_wire::{Chunk, ChunkId, MAX_PAGE_RECORDS, Record, Reply, Request, Run, Time};
use chunkcast_workload::{self as lab, Action, Host, READ_TIMEOUT};

use crate::costs::{Bill, Cost};
use crate::world::World;

const MAX_OPEN_READS: usize = 64;
/// Disks are shrunk so that a short run fills them, some to less than one pack. So the host flushes
/// often enough for a disk to hold this many packs, as it does of the largest drawn chunks.
const LEAST_PACKS_ON_A_DISK: u64 = 16;
const AWAIT_EVERY: Duration = Duration::from_micros(500);

/// What one client's process knows of series.
#[derive(Default)]
pub struct SeriesHost {
    writers: BTreeMap<String, WriterCore>,
    /// The puts that wait for their series' description to be stored.
    creating: BTreeMap<String, Vec<lab::Request>>,
    views: BTreeMap<(String, series::Block), ChainView>,
    unflushed_bytes: u64,
    /// By the token of the client's call.
    pub calls: BTreeMap<u64, Purpose>,
}

pub enum Purpose {
    Create(String),
    /// The run, the writer's token, and the pack if it is put.
    Write(String, u64, Option<Chunk>),
    Read(Read, Step),
}

pub struct Read {
    id: ChunkId,
    layout: Arc<Layout>,
    began: Time,
    /// The final read-back has none.
    load_token: Option<u64>,
}

pub enum Step {
    Record,
    Index(u32),
    Frame,
}

impl SeriesHost {
    pub fn wake_at(&self) -> Time {
        self.writers.values().map(WriterCore::wake_at).min().unwrap_or(Time::NEVER)
    }

    pub fn is_writing(&self) -> bool {
        !self.creating.is_empty() || self.writers.values().any(|it| it.memory_bytes() > 0)
    }

    /// The frame's chain, and its slot.
    fn view(&mut self, Read { id, layout, .. }: &Read) -> (&mut ChainView, u16) {
        let (run, number) = frame(id);
        let (block, slot) = layout.place(0, number).expect("a load names only valid frames");
        let view = self.views.entry((run.into(), block));
        (view.or_insert_with(|| ChainView::new(layout.clone(), block)), slot)
    }
}

fn frame(id: &ChunkId) -> (&str, u64) {
    frame_of(id.as_str()).expect("the load is of series")
}

fn put(id: ChunkId, bytes: Bytes) -> Call {
    Call::Put { chunk: Chunk::of(id, &bytes).expect("a pack fits a chunk"), bytes }
}

fn get_range(record: &Record, Range { start, end }: Range<usize>) -> Call {
    let range = start as u64..end as u64;
    Call::GetPart(record.chunk.id.clone(), Wanted { range, ..Wanted::ALL })
}

impl World {
    fn description(&self) -> Vec<u8> {
        let hosts = self.workload.writers_per_run().into();
        Description { hosts, ..Description::default() }.encode().expect("the workload is valid")
    }

    fn layout(&self, run: &str) -> Arc<Layout> {
        let run = Run::new(run).expect("a load names only valid runs");
        Arc::new(Layout::decode(run, &self.description()).expect("it was just encoded"))
    }

    pub fn start_frame_call(&mut self, host: Host, request: lab::Request, bill: &mut Bill) {
        let run = frame(&request.id).0.to_owned();
        let Action::Put(payload) = request.action else {
            return self.start_frame_read(host, request.id, Some(request.token));
        };
        bill.add(Cost::PayloadByte, payload.size as usize);
        let state = &mut self.client(host).series;
        if state.writers.contains_key(&run) {
            return self.put_frame(host, &request);
        }
        let (timeout, waiting) = (request.timeout, state.creating.entry(run.clone()).or_default());
        waiting.push(request);
        if waiting.len() == 1 {
            let id = Layout::description_id(self.layout(&run).run()).expect("the name is short");
            let call = put(id, self.description().into());
            self.call_for(host, Purpose::Create(run), call, timeout);
        }
    }

    fn put_frame(&mut self, host: Host, request: &lab::Request) {
        let Action::Put(payload) = request.action else { unreachable!("only puts wait") };
        let (run, number) = frame(&request.id);
        let most = self.workload.disk_bytes().map_or(u64::MAX, |it| it / LEAST_PACKS_ON_A_DISK);
        let state = &mut self.client(host).series;
        state.unflushed_bytes += u64::from(payload.size);
        if state.unflushed_bytes > most {
            state.unflushed_bytes = payload.size.into();
            for run in Vec::from_iter(state.writers.keys().cloned()) {
                self.tell_writer(host, &run, WriterCore::flush);
            }
        }
        self.tell_writer(host, run, |core, now, out| {
            let ticket = Ticket { number, tag: request.token };
            core.put(now, 0, ticket, &payload.bytes(), out).expect("the workload is valid");
        });
    }

    pub fn send_due_packs(&mut self, host: Host) {
        let now = self.now;
        let writers = self.client(host).series.writers.iter();
        let due = writers.filter(|(_, core)| core.wake_at() <= now).map(|(run, _)| run.clone());
        for run in Vec::from_iter(due) {
            self.tell_writer(host, &run, WriterCore::on_time);
        }
    }

    fn tell_writer(
        &mut self,
        host: Host,
        run: &str,
        event: impl FnOnce(&mut WriterCore, Time, &mut Vec<Effect>),
    ) {
        let (now, mut effects) = (self.now, Vec::new());
        let core = self.client(host).series.writers.get_mut(run).expect("the run has a writer");
        event(core, now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Call { token, call, waited, timeout } => {
                    let call = match call {
                        series::Call::Put(id, bytes) => put(id, bytes),
                        series::Call::Get(id) => Call::Get(id),
                        series::Call::GetRange(id, range) => {
                            Call::GetPart(id, Wanted { range, ..Wanted::ALL })
                        }
                        series::Call::List { prefix, after } => {
                            Call::AskVoter(Request::List { prefix, after, limit: MAX_PAGE_RECORDS })
                        }
                    };
                    let pack = match &call {
                        Call::Put { chunk, .. } => Some(chunk.clone()),
                        _ => None,
                    };
                    let started = self.start_after_waiting(host, call, waited, timeout);
                    let purpose = Purpose::Write(run.into(), token, pack);
                    self.client(host).series.calls.insert(started, purpose);
                }
                Effect::Answer(Answers { frames, result, .. }) => {
                    let outcome = result.map_or_else(|it| self.refusal(it), |it| lab::acked(&it));
                    frames.iter().for_each(|it| self.answer_load(host, it.tag, outcome.clone()));
                }
            }
        }
    }

    fn refusal(&self, error: chunkcast_series::Error) -> Outcome {
        match error {
            chunkcast_series::Error::Cluster(error) => self.outcome(Err(error)),
            chunkcast_series::Error::Conflict(_) => Outcome::Conflict,
            other => Outcome::Failed(other.to_string()),
        }
    }

    fn answer_load(&mut self, host: Host, token: u64, outcome: Outcome) {
        let now = self.elapsed();
        if let Some(load) = &mut self.client(host).load {
            load.answer(now, token, outcome);
        }
    }

    fn call_for(&mut self, host: Host, purpose: Purpose, call: Call, timeout: Duration) {
        let token = self.start_inspection(host, call, timeout);
        self.client(host).series.calls.insert(token, purpose);
    }

    pub fn on_series_answer(
        &mut self,
        host: Host,
        purpose: Purpose,
        result: Result<Answer, Error>,
    ) {
        let reply = result.and_then(|answer| match answer {
            Answer::Placed(placement) => Ok(series::Reply::Placed(placement)),
            Answer::Fetched(fetched) => {
                Ok(series::Reply::Bytes(fetched.verify().expect("no holder sends wrong bytes")))
            }
            Answer::Located(located) => Ok(series::Reply::Listed(vec![located.record])),
            Answer::Reply(Reply::Listed { records, .. }) => Ok(series::Reply::Listed(records)),
            Answer::Reply(Reply::Retired) => Err(Error::Retired),
            Answer::Reply(_) => Err(Error::Unavailable),
        });
        match purpose {
            Purpose::Create(run) => self.on_created(host, run, reply.err()),
            Purpose::Write(run, token, pack) => {
                if let (Some(pack), Ok(series::Reply::Placed(placement))) = (pack, &reply) {
                    self.audit_ack(host, &pack, placement);
                }
                self.tell_writer(host, &run, |core, now, out| core.on_reply(now, token, reply, out))
            }
            Purpose::Read(read, step) => self.on_read(host, read, step, reply),
        }
    }

    fn on_created(&mut self, host: Host, run: String, error: Option<Error>) {
        let waiting = self.client(host).series.creating.remove(&run).unwrap_or_default();
        if let Some(outcome) = error.map(|error| self.outcome(Err(error))) {
            return waiting.iter().for_each(|it| self.answer_load(host, it.token, outcome.clone()));
        }
        let core = WriterCore::new(self.layout(&run), waiting[0].timeout);
        self.client(host).series.writers.insert(run, core);
        waiting.iter().for_each(|request| self.put_frame(host, request));
    }

    fn start_frame_read(&mut self, host: Host, id: ChunkId, load_token: Option<u64>) {
        let layout = self.layout(frame(&id).0);
        self.advance_read(host, Read { id, layout, began: self.now, load_token });
    }

    fn advance_read(&mut self, host: Host, read: Read) {
        let (view, slot) = self.client(host).series.view(&read);
        let (step, call) = match view.find([slot].into_iter().collect()) {
            (found, None) => {
                (Step::Frame, get_range(&found[0].record, found[0].frames[0].1.clone()))
            }
            (_, Some(Need::Records(link))) => (Step::Record, Call::Locate(view.id_of(link))),
            (_, Some(Need::Indexes(links))) => {
                let (link, record) = &links[0];
                let tail = Index::tail(&read.layout, record.chunk.size);
                (Step::Index(*link), get_range(record, tail))
            }
        };
        self.call_for(host, Purpose::Read(read, step), call, READ_TIMEOUT);
    }

    fn on_read(&mut self, host: Host, read: Read, step: Step, reply: Result<series::Reply, Error>) {
        let (view, _) = self.client(host).series.view(&read);
        let outcome = match (reply, step) {
            (Ok(series::Reply::Listed(records)), _) => {
                view.add_records(records);
                None
            }
            (Ok(series::Reply::Bytes(tail)), Step::Index(link)) => {
                view.add_index(link, &tail).err().map(|error| self.refusal(error))
            }
            (Ok(series::Reply::Bytes(bytes)), _) => Some(Outcome::Read(lab::content_of(&bytes))),
            (Ok(series::Reply::Placed(_)), _) => unreachable!("a read puts nothing"),
            (Err(error), _) => Some(self.outcome(Err(error))),
        };
        match (outcome, read.load_token) {
            (None, _) => self.advance_read(host, read),
            (Some(outcome), Some(token)) => self.answer_load(host, token, outcome),
            (Some(outcome), None) => {
                self.record(host, read.id.as_str(), check::Call::Get, read.began..self.now, outcome)
            }
        }
    }

    /// Reads these frames as the conductor, and records the answers.
    pub fn read_frames_back(&mut self, ids: Vec<ChunkId>) {
        let await_at_most = |world: &mut World, most: usize| {
            let are_few = |it: &mut World| it.client(Host::Conductor).series.calls.len() <= most;
            while !are_few(world) {
                world.run_until(AWAIT_EVERY, READ_TIMEOUT, are_few);
            }
        };
        for id in ids {
            await_at_most(self, MAX_OPEN_READS - 1);
            self.start_frame_read(Host::Conductor, id, None);
        }
        await_at_most(self, 0);
    }
}
