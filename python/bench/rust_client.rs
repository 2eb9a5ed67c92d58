//! The Rust side of `goodput.py`: `rust_client write|read CLUSTER FRAMES SIZE IN_FLIGHT DISTINCT` prints
//! the seconds that it took. It never copies a frame, and hashes on every core.

use std::error::Error;
use std::time::{Duration, Instant};

use chunkcast_client::{Bytes, ChunkId, Client, ClusterFile, Options};
use tokio::task::JoinSet;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [verb, cluster, frames, size, in_flight, distinct] = &arguments[..] else {
        return Err("give write|read CLUSTER FRAMES SIZE IN_FLIGHT DISTINCT".into());
    };
    let (frames, size, in_flight): (usize, usize, usize) =
        (frames.parse()?, size.parse()?, in_flight.parse()?);
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    let client = Client::connect(&ClusterFile::load(cluster)?, options)?;
    let make = |first: usize| Bytes::from_iter((first..first + size).map(|at| at as u8));
    let (ring, reads) = (Vec::from_iter((0..distinct.parse()?).map(make)), verb == "read");
    client.put(ChunkId::new("warm-up")?, ring[0].clone()).await?;

    let (began, mut calls) = (Instant::now(), JoinSet::new());
    for index in 0..frames {
        if calls.len() == in_flight
            && let Some(outcome) = calls.join_next().await
        {
            outcome??;
        }
        let (client, id, frame) = (
            client.clone(),
            ChunkId::new(&format!("run/{index:08}"))?,
            ring[index % ring.len()].clone(),
        );
        calls.spawn(async move {
            match reads {
                true => client.get(id).await.map(|it| assert_eq!(it[size - 1], frame[size - 1])),
                false => client.put(id, frame).await.map(drop).map_err(|it| it.error),
            }
        });
    }
    for outcome in calls.join_all().await {
        outcome?;
    }
    println!("{}", began.elapsed().as_secs_f64());
    Ok(())
}
