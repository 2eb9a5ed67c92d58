//! A load's calls on the frames of series.

use std::collections::{BTreeMap, HashMap};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use chunkcast_check::{Outcome, frame_of};
use chunkcast_client::Client;
use chunkcast_series::{Answers, Description, Error, Series, Writer, WriterOptions};
use chunkcast_wire::Run;
use chunkcast_workload::{self as lab, Payload, Request};

use super::Event;
use crate::Clock;

/// With more writers than this, the idle ones are closed. Their runs have probably ended.
const MAX_IDLE_WRITERS: usize = 4;

/// One host's writers, by run. The host's own thread makes each frame, as a detector's would.
pub(super) struct Writers {
    client: Client,
    hosts: u32,
    events: Sender<Event>,
    open: BTreeMap<String, Writer>,
    frame: Vec<u8>,
}

impl Writers {
    pub fn new(client: Client, hosts: u32, events: Sender<Event>) -> Writers {
        Writers { client, hosts, events, open: BTreeMap::new(), frame: Vec::new() }
    }

    /// Returns the outcome, if that is known at once.
    pub fn put(
        &mut self,
        request: &Request,
        payload: Payload,
        clock: Clock,
    ) -> Result<Option<Outcome>> {
        let (run, number) = frame_of(request.id.as_str()).expect("the load is of series");
        if !self.open.contains_key(run) {
            let description = Description { hosts: self.hosts, ..Description::default() };
            let client = self.client.with_timeout(request.timeout);
            match crate::block_on(Series::create(&client, Run::new(run)?, description)) {
                Ok(series) => self.add(&series, clock)?,
                Err(error) => return Ok(Some(refusal(error))),
            }
        }
        self.frame.resize(payload.size as usize, 0);
        payload.fill(&mut self.frame);
        Ok(self.open[run].put(0, number, &self.frame, request.token).err().map(refusal))
    }

    fn add(&mut self, series: &Series, clock: Clock) -> Result<()> {
        if self.open.len() > MAX_IDLE_WRITERS {
            self.open.retain(|_, writer| !writer.wait_for_answers(Default::default()));
        }
        let events = self.events.clone();
        let options = WriterOptions { outlast_refusals: false, ..WriterOptions::default() };
        let writer = series.writer_with(options, move |Answers { frames, result, .. }| {
            let outcome = result.map_or_else(refusal, |placement| lab::acked(&placement));
            // The host has stopped listening if its drain has ended.
            let _ = events.send(Event::Answers { frames, at: clock.now(), outcome });
        })?;
        self.open.insert(series.run().prefix().into(), writer);
        Ok(())
    }
}

impl Drop for Writers {
    fn drop(&mut self) {
        std::mem::take(&mut self.open).into_values().for_each(Writer::abandon);
    }
}

/// One client's open series, by run.
#[derive(Clone, Default)]
pub(crate) struct Readers(Arc<Mutex<HashMap<String, Series>>>);

impl Readers {
    /// Reads frames and hashes each anew, trusting nothing of the client's own check.
    pub async fn read(&self, client: &Client, run: &str, numbers: Vec<u64>) -> Vec<Outcome> {
        let mut outcomes = self.read_together(client, run, numbers.clone()).await;
        // One lost pack fails them all, but each frame is judged by itself.
        if numbers.len() > 1 && outcomes[0] == Outcome::Unavailable {
            let reads = Vec::from_iter(numbers.into_iter().map(|number| {
                let (readers, client, run) = (self.clone(), client.clone(), run.to_owned());
                tokio::spawn(
                    async move { readers.read_together(&client, &run, vec![number]).await },
                )
            }));
            for (outcome, read) in outcomes.iter_mut().zip(reads) {
                *outcome = read.await.expect("a read does not panic").remove(0);
            }
        }
        outcomes
    }

    async fn read_together(&self, client: &Client, run: &str, numbers: Vec<u64>) -> Vec<Outcome> {
        let count = numbers.len();
        let frames = match self.open(client, run).await {
            Ok(series) => series.with_timeout(client.timeout()).read(0, numbers).await,
            Err(error) => Err(error),
        };
        let outcome = |frame: Option<chunkcast_client::Bytes>| {
            frame.map_or(Outcome::NotFound, |bytes| Outcome::Read(lab::content_of(&bytes)))
        };
        match frames {
            Ok(frames) => frames.into_iter().map(outcome).collect(),
            Err(error) => vec![refusal(error); count],
        }
    }

    async fn open(&self, client: &Client, run: &str) -> Result<Series, Error> {
        let known = || self.0.lock().expect("nothing panics under this lock");
        if let Some(series) = known().get(run) {
            return Ok(series.clone());
        }
        let series = Series::open(client, Run::new(run)?).await?;
        Ok(known().entry(run.into()).or_insert(series).clone())
    }
}

fn refusal(error: Error) -> Outcome {
    match error {
        Error::Cluster(error) => super::refusal(error),
        Error::NotFound(_) => Outcome::NotFound,
        Error::Conflict(_) => Outcome::Conflict,
        other => Outcome::Failed(other.to_string()),
    }
}
