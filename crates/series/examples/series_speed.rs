//! Times one writer of a series flat out, a follower, and reads of single frames beside reads of lone
//! chunks of the same size. Every frame that is read is compared with what was put.
//!
//! `chunkcast dev exec DIR -- series_speed DIR/cluster.toml FRAMES FRAME_BYTES`

use std::error::Error;
use std::time::{Duration, Instant};

use chunkcast_client::{ChunkId, Client, ClusterFile, Options, Run};
use chunkcast_series::{Description, Series};
use futures_util::{StreamExt, stream};

/// Frames cycle through so much memory, which no cache holds.
const RING_BYTES: usize = 256_000_000;
/// At least so many single frames are timed in each way.
const READS: u64 = 1500;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, cluster, frames, size] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a cluster file, a number of frames and their size".into());
    };
    let (frames, size): (u64, usize) = (frames.parse()?, size.parse()?);
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    let client = &Client::connect(&ClusterFile::load(cluster)?, options)?;
    let run = Run::new(&format!("speed-{}", rand::random::<u32>()))?;
    let description = Description::array("uint8", &[size as u64]);
    let series = Series::create(client, run.clone(), description).await?;
    let mut ring = vec![0; RING_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut ring);
    let frame = &|number: u64| &ring[number as usize % (RING_BYTES / size) * size..][..size];
    let report = |what: &str, began: Instant| {
        let rate = frames as f64 / began.elapsed().as_secs_f64();
        println!("{what}: {rate:.0} frames/s, {:.0} MB/s", rate * size as f64 / 1e6);
    };

    let (writer, began) = (series.writer(drop)?, Instant::now());
    (0..frames).try_for_each(|number| writer.put(0, number, frame(number), 0))?;
    writer.flush()?;
    report("write", began);
    series.end(frames).await?;

    let (mut follower, mut followed, began) = (series.follow(0), 0, Instant::now());
    while let Some(next) = follower.next().await? {
        assert!(next.modules[0] == frame(next.number));
        followed += 1;
    }
    assert_eq!(followed, frames);
    report("follow", began);

    // A pass reads one frame of each block, and opens the series anew, so that no index is known.
    let block = u64::from(series.description().block_frames);
    let blocks = frames / block;
    let passes = READS.div_ceil(blocks.max(1));
    let picks = |pass| (0..blocks).map(move |at| at * block + (at + pass) * 7919 % block);
    let id = &|number: u64| ChunkId::new(&format!("{run}/lone/{number}")).expect("it is short");
    let put = |number| async move { drop(client.put(id(number), frame(number).to_vec()).await) };
    if size > 1 << 20 {
        return Ok(());
    }
    stream::iter((0..passes).flat_map(picks)).for_each_concurrent(256, put).await;
    for in_flight in [1, 64] {
        let mut took = [Duration::ZERO; 3];
        for pass in 0..passes {
            let series = &Series::open(client, run.clone()).await?;
            for (kind, took) in took.iter_mut().enumerate() {
                let get = |number| async move {
                    let bytes = match kind {
                        0 => client.get(id(number)).await.ok(),
                        _ => series.get(0, number).await.ok(),
                    };
                    assert!(bytes.is_some_and(|bytes| bytes == frame(number)));
                };
                let (numbers, began) = (picks(pass + kind as u64 * passes), Instant::now());
                stream::iter(numbers).for_each_concurrent(in_flight, get).await;
                *took += began.elapsed();
            }
        }
        let [lone, first, later] = took.map(|it| it.as_secs_f64() * 1e6 / (passes * blocks) as f64);
        println!(
            "{in_flight} at once, µs: lone {lone:.1}, frame {first:.1}, with its index {later:.1}"
        );
    }
    Ok(())
}
