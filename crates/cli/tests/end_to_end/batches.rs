//! Chunks that share a transfer each meet their own fate.

use std::time::Duration;

use chunkcast_client::{Client, ClusterFile, Error, Options};
use tokio::runtime::Builder;

use crate::lab::{Lab, frame};

/// Makes all the writes at once, through one client.
pub fn put_together(lab: &Lab, writes: &[(String, Vec<u8>)], seconds: u64) -> Vec<Option<Error>> {
    put_with(lab, writes, Options { timeout: Duration::from_secs(seconds), ..Options::default() })
}

pub fn put_with(lab: &Lab, writes: &[(String, Vec<u8>)], options: Options) -> Vec<Option<Error>> {
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let client = Client::connect(&cluster, options).unwrap();
    let runtime = Builder::new_current_thread().enable_time().build().unwrap();
    let puts = Vec::from_iter(writes.iter().cloned().map(|(id, bytes)| {
        let client = client.clone();
        runtime.spawn(async move { client.put(id.parse().unwrap(), bytes).await.err() })
    }));
    puts.into_iter().map(|put| runtime.block_on(put).unwrap().map(|it| it.error)).collect()
}

#[test]
fn many_repeats_of_one_chunk_fail_neither_it_nor_its_neighbours() {
    let lab = &Lab::up("--servers 3");
    let write = |n| (format!("run/{n}"), frame(n, 100));
    let writes = Vec::from_iter((0..3000).map(|n| write(if n % 4 == 0 { n } else { 0 })));
    let errors = Vec::from_iter(put_together(lab, &writes, 30).into_iter().flatten());
    assert_eq!((errors.len(), errors.first()), (0, None));
}

#[test]
fn chunks_with_the_longest_ids_are_kept_beside_rivals_and_retired_ones() {
    let lab = &Lab::up("--servers 3");
    lab.put("old/0", b"frame");
    lab.run("retire old --yes").ok();
    let write = |n: u64, size| {
        (format!("{}/{n:0252}", if n % 3 == 1 { "old" } else { "new" }), frame(n, size))
    };
    let first = Vec::from_iter((0..6000).step_by(3).map(|n| write(n, 7)));
    assert!(put_together(lab, &first, 60).iter().all(Option::is_none));
    let writes = Vec::from_iter((0..6000).map(|n| write(n, [0, 1, 1025][n as usize / 2000])));
    let expected = [Some(Error::Conflict), Some(Error::Retired), None];
    assert!(put_together(lab, &writes, 60).chunks(3).all(|errors| errors == expected));
    writes.iter().skip(2).step_by(600).for_each(|(id, bytes)| lab.assert_holds(id, bytes));
}
