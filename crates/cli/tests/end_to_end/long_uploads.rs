//! A file's parts have three live holders when it is acknowledged, however long ago they were stored.

use chunkcast_client::ChunkId;
use chunkcast_console::block_on;
use chunkcast_files::{Files, IfPresent, internal_id};

use crate::lab::{Lab, eventually, frame};
use crate::series::connect;

#[test]
fn holders_that_died_during_an_upload_are_replaced_before_it_is_acknowledged() {
    let lab = Lab::up("--servers 6");
    let files = Files::new(connect(&lab));
    let id: ChunkId = "run/movie".parse().unwrap();
    let content = block_on(async {
        let mut writer = files.part_writer(id.clone()).unwrap();
        writer.write(&frame(1, 100_000)).await.unwrap();
        writer.finish().await.unwrap()
    });
    let part = internal_id(&id, content.digest).unwrap();
    let mut dead = Vec::new();
    // The second commit is a repeat, as of an S3 upload's completion.
    for _ in 0..2 {
        dead.push(lab.holders(part.as_str()).remove(0));
        lab.kill(dead.last().unwrap());
        eventually("the file is acknowledged", || {
            block_on(files.commit(id.clone(), &content, IfPresent::Succeed)).is_ok()
        });
        let holders = lab.holders(part.as_str());
        assert!(holders.iter().all(|it| !dead.contains(it)), "{holders:?} include {dead:?}");
    }
}
