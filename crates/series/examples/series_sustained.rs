//! Offers series small frames at a steady rate, and counts those that are acknowledged late.
//!
//! A new series begins every two seconds. Under load, a sample of each finished one is read back and compared
//! with what was put, and it is then retired. The last is read back whole. So a long run needs little space.
//!
//! `chunkcast dev exec DIR -- series_sustained DIR/cluster.toml HOSTS FRAMES_PER_S SECONDS`

use std::error::Error;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use chunkcast_client::{Client, ClusterFile, Options, Run};
use chunkcast_series::{Answers, Description, Series};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

const FRAME_BYTES: usize = 1024;
/// Hosts take turns of so many frames, and each turn is put at once, when its last frame is due.
const TURN_FRAMES: u64 = 1024;
const TURN_BYTES: usize = TURN_FRAMES as usize * FRAME_BYTES;
/// Turns cycle through so much memory, which no cache holds.
const RING_TURNS: u64 = 251;
const SERIES_SECONDS: u64 = 2;
/// A frame that waits for longer is lost.
const BUFFER: Duration = Duration::from_secs(2);
/// Under load, one turn in so many is read back.
const SAMPLE_STEP: usize = 17;
const TURNS_READ_AT_ONCE: usize = 32;

type Failure = Box<dyn Error + Send + Sync>;

struct Load {
    runs: Vec<Run>,
    hosts: u64,
    frames_per_s: f64,
    turns_per_series: u64,
    ring: Vec<u8>,
    began: Instant,
    /// How long each acknowledged frame waited, in milliseconds.
    waits: Mutex<Vec<u16>>,
}

impl Load {
    fn bytes(&self, series: usize, turn: u64) -> &[u8] {
        let place = (series as u64 * self.turns_per_series + turn) % RING_TURNS;
        &self.ring[place as usize * TURN_BYTES..][..TURN_BYTES]
    }

    fn due(&self, series: usize, frame: u64) -> Instant {
        let earlier = series as u64 * self.turns_per_series * TURN_FRAMES + frame;
        self.began + Duration::from_secs_f64(earlier as f64 / self.frames_per_s)
    }

    fn on_answers(&self, series: usize, Answers { frames, result, .. }: Answers) {
        let now = Instant::now();
        let waits = frames.iter().map(|it| (now - self.due(series, it.number)).as_millis() as u16);
        match result {
            Ok(_) => self.waits.lock().expect("nothing panics under it").extend(waits),
            Err(error) => eprintln!("{} frames failed: {error}", frames.len()),
        }
    }

    /// Sends the number of each series to `ended` once the host has all its answers.
    fn write(
        self: &Arc<Self>,
        host: u64,
        all: Vec<Series>,
        ended: mpsc::UnboundedSender<usize>,
    ) -> Result<(), Failure> {
        for (number, series) in all.into_iter().enumerate() {
            let load = self.clone();
            let writer = series.writer(move |answers| load.on_answers(number, answers))?;
            for turn in (host..self.turns_per_series).step_by(self.hosts as usize) {
                let first = turn * TURN_FRAMES;
                thread::sleep(self.due(number, first + TURN_FRAMES) - Instant::now());
                writer.put_block(0, first, 1, FRAME_BYTES, self.bytes(number, turn), 0)?;
            }
            let ended = ended.clone();
            thread::spawn(move || {
                drop(writer);
                ended.send(number)
            });
        }
        Ok(())
    }

    async fn check_and_retire(
        self: &Arc<Self>,
        client: &Client,
        number: usize,
    ) -> Result<(), Failure> {
        let series = Series::open(client, self.runs[number].clone()).await?;
        let check = |turn: u64| {
            let (load, series) = (self.clone(), series.clone());
            tokio::spawn(async move {
                let frames = series.read(0, turn * TURN_FRAMES..(turn + 1) * TURN_FRAMES).await?;
                let expected = load.bytes(number, turn).chunks(FRAME_BYTES).map(Some);
                assert!(frames.iter().map(Option::as_deref).eq(expected), "a frame differs");
                Ok::<_, Failure>(())
            })
        };
        let step = if number + 1 == self.runs.len() { 1 } else { SAMPLE_STEP };
        let checks = stream::iter((0..self.turns_per_series).step_by(step)).map(check);
        checks.buffer_unordered(TURNS_READ_AT_ONCE).map(|it| it?).try_collect::<()>().await?;
        Ok(client.retire(self.runs[number].clone()).await?)
    }
}

fn main() -> Result<(), Failure> {
    let [_, cluster, hosts, rate, seconds] = &Vec::from_iter(std::env::args())[..] else {
        return Err(
            "give a cluster file, and the numbers of hosts, frames a second and seconds".into()
        );
    };
    let (hosts, rate, seconds): (u32, u64, u64) = (hosts.parse()?, rate.parse()?, seconds.parse()?);
    let (cluster, runtime) = (ClusterFile::load(cluster)?, Runtime::new()?);
    let options = Options { timeout: Duration::from_secs(30), ..Options::default() };
    let name = format!("sustained-{}", rand::random::<u32>());
    let runs = (0..seconds / SERIES_SECONDS).map(|number| Run::new(&format!("{name}-{number}")));
    let runs: Vec<Run> = runs.collect::<Result<_, _>>()?;
    let description = Description {
        hosts,
        turn_frames: TURN_FRAMES as u32,
        ..Description::array("uint8", &[FRAME_BYTES as u64])
    };
    let mut opened = Vec::new();
    for _ in 0..hosts {
        let client = Client::connect(&cluster, options.clone())?;
        let create =
            |run: &Run| runtime.block_on(Series::create(&client, run.clone(), description.clone()));
        opened.push(runs.iter().map(create).collect::<Result<Vec<_>, _>>()?);
    }
    let mut ring = vec![0; RING_TURNS as usize * TURN_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut ring);
    let turns_per_series = (rate * SERIES_SECONDS).div_ceil(TURN_FRAMES);
    let offered = runs.len() * (turns_per_series * TURN_FRAMES) as usize;
    let load = Arc::new(Load {
        runs,
        hosts: hosts.into(),
        frames_per_s: rate as f64,
        turns_per_series,
        ring,
        began: Instant::now(),
        waits: Mutex::new(Vec::with_capacity(offered)),
    });

    let (ended, mut endings) = mpsc::unbounded_channel();
    let writers = Vec::from_iter((0..).zip(opened).map(|(host, all)| {
        let (load, ended) = (load.clone(), ended.clone());
        thread::spawn(move || load.write(host, all, ended))
    }));
    drop(ended);
    let (reader, mut hosts_done) = (Client::connect(&cluster, options)?, vec![0; load.runs.len()]);
    while let Some(number) = endings.blocking_recv() {
        hosts_done[number] += 1;
        if hosts_done[number] == hosts {
            runtime.block_on(load.check_and_retire(&reader, number))?;
        }
    }
    writers.into_iter().try_for_each(|it| it.join().expect("a writer panicked"))?;

    let took = load.began.elapsed();
    let mut waits = std::mem::take(&mut *load.waits.lock().expect("nothing panics under it"));
    waits.sort_unstable();
    let lost = offered - waits.partition_point(|&ms| u128::from(ms) <= BUFFER.as_millis());
    let [p50, p99, most] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{offered} frames, {lost} lost; waits: p50 {p50}, p99 {p99}, longest {most} ms");
    println!("the last series was read back and retired after {took:.1?}");
    Ok(())
}
