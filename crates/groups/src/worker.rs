//! One worker of a group: takes positions when it has run out, and reads what lies there.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use chunkcast_client::{Client, Error as ClusterError, Run};
use chunkcast_series::{ArchiveOutage, Series};
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{
    FeedPosition, GroupName, GroupProgress, GroupReply, GroupRequest, MAX_CUTS,
    MAX_GROUP_NAME_BYTES, MAX_GROUP_PATIENCE, RunStage,
};
use rand::Rng;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Error;
use crate::feed::Feed;
use crate::member::{HEARTBEAT, Member};
use crate::pace::Pace;
use crate::reading::{self, Batch, Item};
use crate::session::{Acks, PAUSE_AFTER_FAILURE, too_many_open};

const PATIENCE: RangeInclusive<Duration> = Duration::from_secs(2)..=MAX_GROUP_PATIENCE;
/// Having taken all that there was, a worker lets more gather for this long.
const GATHERING: Duration = Duration::from_millis(10);
/// New commits wake every idle worker. All but the one that took the last wait about this long, and
/// mostly find them gone without troubling the log.
const GIVING_WAY: Range<Duration> = Duration::from_millis(15)..Duration::from_millis(40);

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// If the group does not exist yet, it passes over all that is committed now.
    pub only_new: bool,
    /// The others take this worker for dead when it has been silent for so long, from 2 s to a day.
    /// A worker that is merely slow is never silent. The default is 10 s.
    pub patience: Duration,
}

impl Default for Options {
    fn default() -> Options {
        Options { only_new: false, patience: Duration::from_secs(10) }
    }
}

#[derive(Clone, Debug)]
pub struct Delivery {
    pub item: Item,
    /// For [`Acks::ack`]. A worker's tickets rise by one within a batch.
    pub ticket: u64,
    /// Whether a worker has held it before, and may have done some or all of the work.
    pub is_redelivery: bool,
}

/// Dropping it leaves the group without waiting. [`Acks::close`] waits.
pub struct Worker {
    client: Client,
    group: GroupName,
    series: Option<Series>,
    acks: Acks,
    pace: Pace,
    /// All below is of this life of the member, and is made anew if there is none.
    life: Option<u64>,
    feed: Feed,
    ready: VecDeque<Delivery>,
    frontier: FeedPosition,
    /// Whether more can come, as last found out.
    end: End,
    has_ended: bool,
    /// When the last batch came, and its frames and bytes, until the worker comes back for more.
    last_batch: Option<(Instant, usize, usize)>,
    /// How often new commits have come since it last got any.
    misses: u32,
    take_at: Instant,
    outage: ArchiveOutage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Unknown,
    NotAsOf(Instant),
    Committed,
}

impl Worker {
    /// Joins a run's group of this name, or founds it. The run need not exist yet.
    ///
    /// If the run is a series, or becomes one, the group deals its frames, each when it has all its
    /// modules. Otherwise it deals the IDs of its chunks and files, and of those in inner runs. A group that
    /// is older than its series deals the files from before that too.
    pub async fn join(
        client: &Client,
        run: &Run,
        name: &str,
        options: Options,
    ) -> Result<Worker, Error> {
        let mut group = GroupName { run: run.clone(), name: name.into(), of_series: false };
        if !group.is_valid() {
            return Err(Error::Invalid(format!(
                "name the group with 1 to {MAX_GROUP_NAME_BYTES} bytes, and no control character"
            )));
        }
        if !PATIENCE.contains(&options.patience) {
            return Err(Error::Invalid("set a group's patience from 2 seconds to a day".into()));
        }
        let (client, mut series) = (client.clone(), Series::of_run(client, run).await?);
        // A group from before the series is joined under that name, and then renamed.
        if series.is_some()
            && crate::list(&client, Some(run)).await?.iter().any(|it| it.group == group)
        {
            series = None;
        }
        group.of_series = series.is_some();
        let seed = client.draw(|dice| dice.random());
        let (mut member, now) =
            (Member::new(group.clone(), seed, options.only_new, options.patience), Instant::now());
        let GroupReply::Outlook { expel_through, silences } =
            client.ask_about_group(member.outlook()).await?
        else {
            return Err(chunkcast_client::Error::Unavailable.into());
        };
        member.prepare(expel_through, silences);
        let worker = Worker {
            acks: Acks::start(client.clone(), member)?,
            pace: Pace::new(series.as_ref().map_or(1, |it| it.description().block_frames)),
            life: None,
            outage: ArchiveOutage::default(),
            feed: Feed::new(&client, run.prefix(), None, true),
            ready: VecDeque::new(),
            frontier: 0,
            end: End::Unknown,
            has_ended: false,
            last_batch: None,
            misses: 0,
            take_at: now,
            client,
            group,
            series,
        };
        // A group may be full of workers that have yet to be found dead.
        while let Err(error) = worker.acks.settled().await {
            if !worker.acks.with(|it| it.is_refused())
                || now.elapsed() > options.patience + 3 * HEARTBEAT
            {
                return Err(error);
            }
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        Ok(worker)
    }

    pub fn acks(&self) -> &Acks {
        &self.acks
    }

    /// Waits for the next delivery, through elections and cuts. `None` means that the cluster had none
    /// after `timeout`, or that the work [has ended](Self::has_ended).
    ///
    /// It may be cancelled, or called again after an error or `None`, with nothing lost. Only a pack that
    /// gave [`Error::Malformed`] is not tried again.
    pub async fn next(&mut self, timeout: Option<Duration>) -> Result<Option<Delivery>, Error> {
        self.fill(timeout).await?;
        Ok(self.ready.pop_front())
    }

    /// The same for all that the worker has taken, which is about 100 ms of its work.
    pub async fn next_batch(&mut self, timeout: Option<Duration>) -> Result<Vec<Delivery>, Error> {
        self.fill(timeout).await?;
        Ok(std::mem::take(&mut self.ready).into())
    }

    /// The next delivery, if that takes no waiting.
    pub fn try_next(&mut self) -> Option<Delivery> {
        self.ready
            .pop_front()
            .filter(|_| self.acks.with(|it| Some(it.lives()) == self.life && !it.is_leaving()))
    }

    /// Whether the last call found the run sealed or the series at its end, and nothing left to deal.
    /// A worker that has acknowledged all of its own also waits until the others have, in case one dies.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    async fn fill(&mut self, timeout: Option<Duration>) -> Result<(), Error> {
        let began = Instant::now();
        let is_late = || timeout.is_some_and(|timeout| began.elapsed() >= timeout);
        (self.has_ended, self.feed.catch_ups) = (false, 0);
        loop {
            let stepped_at = Instant::now();
            let stepped = self.step().await;
            match stepped.map_err(|it| self.outage.judge(it, stepped_at, self.client.timeout())) {
                Ok(_) if !self.ready.is_empty() || self.has_ended => {
                    self.outage.end();
                    return Ok(());
                }
                // Commits that give it nothing may come for ever. Between two pages that catch up, all of
                // the first has been dealt.
                Ok(is_idle) if (is_idle || self.feed.catch_ups > 1) && is_late() => return Ok(()),
                Ok(_) => {}
                Err(error) if error.is_transient() && !is_late() => {
                    sleep(PAUSE_AFTER_FAILURE).await
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns whether there was nothing to do.
    async fn step(&mut self) -> Result<bool, Error> {
        self.acks.settled().await?;
        let (life, unread, open, has_awaited_series) = self
            .acks
            .with(|it| (it.lives(), it.unread(), it.open_tickets(), it.has_awaited_series()));
        let is_new_life = self.life != Some(life);
        // It looks after joining, so no worker takes from a group of chunks that is younger than the series.
        if (is_new_life || has_awaited_series && self.ready.is_empty())
            && self.turn_to_series().await?
        {
            return Ok(false);
        }
        let has_files = self.series.is_none() || has_awaited_series;
        let deals = (self.feed.arrivals.is_some(), self.feed.has_files);
        if is_new_life || deals != (self.series.is_some(), has_files) {
            let arrivals = self.series.as_ref().map(Series::arrivals);
            self.feed = Feed::new(&self.client, self.group.run.prefix(), arrivals, has_files);
            (self.life, self.ready) = (Some(life), VecDeque::new());
            (self.frontier, self.end) = (0, End::Unknown);
        }
        if !self.ready.is_empty() {
            return Ok(false);
        }
        if let Some((came_at, frames, bytes)) = self.last_batch.take() {
            self.pace.on_batch_done(frames, bytes, came_at.elapsed(), open);
        }
        match unread {
            Some((span, is_redelivery)) => self.read(span, is_redelivery).await.map(|()| false),
            None => self.take().await,
        }
    }

    /// Returns whether the run has become a series.
    async fn turn_to_series(&mut self) -> Result<bool, Error> {
        if self.series.is_some() {
            return Ok(false);
        }
        let Some(series) = Series::of_run(&self.client, &self.group.run).await? else {
            return Ok(false);
        };
        self.acks.with(Member::turn_to_frames);
        self.pace = Pace::new(series.description().block_frames);
        (self.group.of_series, self.series) = (true, Some(series));
        Ok(true)
    }

    async fn read(&mut self, span: Range<FeedPosition>, is_redelivery: bool) -> Result<(), Error> {
        let Batch { end, mut positions, mut items, bytes, malformed } =
            reading::read(&mut self.feed, &span, &mut self.pace).await?;
        // The span may begin within a pack, which then is no item.
        let commits = self.feed.commits().take_while(|it| it.0 < end && self.series.is_none());
        let own =
            Vec::from_iter(commits.filter(|it| Series::may_own(&self.group.run, &it.1)).cloned());
        if !own.is_empty() && self.turn_to_series().await? {
            return Ok(());
        }
        for (position, id) in own {
            if let Ok(place) = positions.binary_search(&position)
                && Series::is_end(&self.client, &self.group.run, &id).await?
            {
                positions.remove(place);
                items.remove(place);
            }
        }
        let tickets = self.acks.with(|member| match Some(member.lives()) == self.life {
            true => member.on_read(span.start..end, &positions),
            false => 0..0,
        });
        if planted(Flaw::WorkerAcksOnReading) {
            self.acks.ack(tickets.clone());
        }
        self.ready = tickets
            .zip(items)
            .map(|(ticket, item)| Delivery { item, ticket, is_redelivery })
            .collect();
        self.last_batch = Some((Instant::now(), self.ready.len(), bytes)).filter(|it| it.1 > 0);
        self.misses = 0;
        malformed.map_or(Ok(()), Err)
    }

    /// Asks for more if there is any, and otherwise reads on in the feed. Returns whether that had nothing.
    async fn take(&mut self) -> Result<bool, Error> {
        if self.take_at > Instant::now() {
            sleep_until(self.take_at).await;
        }
        let progress = self.peek().await?;
        self.frontier = self.frontier.max(progress.frontier);
        self.feed.seek(self.frontier);
        let rivals = (progress.workers as usize).clamp(1, MAX_CUTS);
        let (cuts, are_all) =
            self.pace.cuts(self.frontier, self.feed.commits().map(|it| it.0), rivals);
        if progress.has_returned || !cuts.is_empty() && (!are_all || self.feed.is_caught_up()) {
            let (cuts, are_all) = match (&self.series, cuts.last()) {
                (Some(series), Some(&end)) if series.description().block_frames > 1 => {
                    self.cuts_by_indexes(series, end, rivals).await
                }
                _ => (cuts, are_all),
            };
            if are_all && cuts.len() == 1 {
                self.take_at = Instant::now() + GATHERING;
            }
            let take = |member: &mut Member| (!member.is_full()).then(|| member.take(cuts));
            return self.acks.with(take).map(|()| false).ok_or_else(too_many_open);
        }
        let was_caught_up = self.feed.is_caught_up();
        if self.feed.hear().await? {
            self.end = End::Unknown;
            self.misses = self.misses.saturating_add((was_caught_up && rivals > 1).into());
            if self.misses > 1 {
                self.take_at = Instant::now() + self.client.draw(|it| it.random_range(GIVING_WAY));
            }
            return Ok(false);
        }
        if self.feed.is_caught_up() && cuts.is_empty() && progress.frontier == self.frontier {
            // Two that waited for each other's acknowledgements would never give their own.
            let may_go = progress.busy_workers == 0 || self.acks.with(|it| it.open_tickets() > 0);
            self.has_ended = self.is_over().await? && may_go;
        }
        Ok(self.feed.is_caught_up() && cuts.is_empty())
    }

    /// The last packs do not tell the next ones' sizes, as a burst may follow a trickle. So those up to
    /// the guessed `end` are counted, and any other is taken to be full.
    async fn cuts_by_indexes(
        &self,
        series: &Series,
        end: FeedPosition,
        count: usize,
    ) -> (Vec<FeedPosition>, bool) {
        let full = series.description().block_frames as usize;
        let mut sizes = reading::count_frames(&self.feed, end).await.into_iter();
        let commits = self.feed.commits().map(|it| (it.0, sizes.next().flatten().unwrap_or(full)));
        self.pace.cuts_by_size(self.frontier, commits, count)
    }

    async fn peek(&self) -> Result<GroupProgress, Error> {
        match self.client.ask_about_group(GroupRequest::Peek(self.group.clone())).await? {
            GroupReply::Groups { groups, .. } => Ok(match groups.first() {
                Some(summary) => summary.progress,
                // The voter is behind, or the group was forgotten. The next turn will tell.
                None => GroupProgress { busy_workers: 1, ..GroupProgress::default() },
            }),
            _ => Err(ClusterError::Unavailable.into()),
        }
    }

    /// Whether it was known before the last page of the feed that nothing more is to be waited for.
    async fn is_over(&mut self) -> Result<bool, Error> {
        let has_end = self.feed.arrivals.as_ref().is_some_and(|it| it.has_end());
        // Writers try a frame for as long as this.
        if has_end && self.feed.has_been_quiet_for(self.client.timeout()).await? {
            return Ok(true);
        }
        let is_complete = match (self.end, &self.series) {
            (End::Committed, _) => return Ok(true),
            (End::Unknown, Some(series)) if has_end => match series.survey().await {
                Err(Error::Malformed { .. }) => false,
                survey => survey?.missing().is_empty(),
            },
            (End::NotAsOf(at), _) if at.elapsed() < HEARTBEAT => return Ok(false),
            (End::NotAsOf(_), _) => self.is_sealed().await?,
            (End::Unknown, _) => false,
        };
        self.end = if is_complete { End::Committed } else { End::NotAsOf(Instant::now()) };
        Ok(false)
    }

    async fn is_sealed(&self) -> Result<bool, Error> {
        Ok(self.client.run_state(self.group.run.clone()).await?.summary.stage != RunStage::Open)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.acks.with(Member::leave);
    }
}
