//! What 4 kB of a large chunk costs, beside a chunk of 4 kB. Every answer is checked.
//!
//! `cargo run --release -p chunkcast-client --example ranges -- CLUSTER.toml CHUNKS SIZE`
//!
//! The first pass reads each chunk for the first time, as when there are more than any cache holds.

use std::error::Error;
use std::time::Instant;

use chunkcast_client::{ChunkId, Client, ClusterFile, Options};
use rand::seq::SliceRandom;
use tokio::task::JoinSet;

const READ_BYTES: u64 = 4000;
const LATER_PASSES: usize = 40;

fn content(id: &ChunkId, offset: u64, length: u64) -> Vec<u8> {
    let mut stream = blake3::Hasher::new().update(id.as_str().as_bytes()).finalize_xof();
    let mut bytes = vec![0; length as usize];
    stream.set_position(offset);
    stream.fill(&mut bytes);
    bytes
}

/// Microseconds for each read, of a random place in each chunk, in random order.
async fn time(client: &Client, mut ids: Vec<ChunkId>, size: u64, in_flight: usize) -> f64 {
    ids.shuffle(&mut rand::rng());
    let began = Instant::now();
    let readers = ids.chunks(ids.len().div_ceil(in_flight)).map(|share| {
        let (client, share) = (client.clone(), share.to_vec());
        async move {
            for id in share {
                let offset = rand::random_range(0..=size - READ_BYTES);
                let bytes = client.get_range(id.clone(), offset..offset + READ_BYTES).await;
                assert_eq!(bytes.unwrap(), content(&id, offset, READ_BYTES));
            }
        }
    });
    JoinSet::from_iter(readers).join_all().await;
    began.elapsed().as_secs_f64() * 1e6 / ids.len() as f64
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, cluster, chunks, size] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give the cluster file, the number of chunks and their size".into());
    };
    let client = Client::connect(&ClusterFile::load(cluster)?, Options::default())?;
    let (chunks, run): (usize, u32) = (chunks.parse()?, rand::random());
    for size in [READ_BYTES, size.parse()?] {
        let ids = (0..chunks).map(|index| ChunkId::new(&format!("ranges{run}/{size}/{index}")));
        let ids = ids.collect::<Result<Vec<_>, _>>()?;
        for id in &ids {
            client.put(id.clone(), content(id, 0, size)).await?;
        }
        // Opens the streams.
        for id in ids.iter().take(50) {
            client.get(id.clone()).await?;
        }
        for (ids, in_flight) in ids.chunks(chunks.div_ceil(2)).zip([1, 32]) {
            let first = time(&client, ids.to_vec(), size, in_flight).await;
            let later = time(&client, [ids; LATER_PASSES].concat(), size, in_flight).await;
            println!("{size} bytes, {in_flight} in flight: first {first:.1} µs, later {later:.1}");
        }
    }
    Ok(())
}
