//! What a holder says of its copies, if they are damaged, gone or were never committed.

use std::os::unix::fs::FileExt;

use super::limited_keys::{Naming, chunk};
use super::*;

/// The chunk's bytes are its ID, which its record's header has too, earlier.
fn rot(cluster: &Cluster, server: u16, id: &str) {
    let folder = cluster.room.path().join(format!("data/server-{server}/chunks"));
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.file_name().unwrap().to_string_lossy().starts_with("segment-")
            && let bytes = fs::read(&path).unwrap()
            && let Some(at) = bytes.windows(id.len()).rposition(|it| it == id.as_bytes())
        {
            let file = fs::File::options().write(true).open(path).unwrap();
            return file.write_all_at(b"rot!", at as u64).and(file.sync_all()).unwrap();
        }
    }
    panic!("server {server} has no copy of {id}");
}

/// A writer that has this holder's verdict asks again while it waits for another holder.
#[test]
fn a_holder_that_restarts_does_not_vouch_for_a_copy_that_it_had_found_damaged() {
    let mut cluster = Cluster::with_chunks(3, &["run/sound", "other/rotten"]);
    (0..3).for_each(|server| rot(&cluster, server, "other/rotten"));
    outcome(cluster.run("scrub server:2 --timeout 60")).unwrap();
    let key = cluster.file.credential(Role::Writer).unwrap();
    let (peer, holder) = (cluster.peer(&key), cluster.file.servers[2].addr);
    let ask = |id| peer.holding(&key, holder, id, |chunk| Control::Ask(chunk.id));
    assert_eq!(ask("other/rotten"), Holding::Nothing);

    // The other holders would try to fetch the copy, and so have it read.
    cluster.stop(0);
    cluster.start_one(2);
    assert!(matches!(ask("run/sound"), Holding::Noted(_) | Holding::Verified(_)));
    assert_eq!(ask("other/rotten"), Holding::Nothing);
}

#[test]
fn a_reader_that_says_a_chunk_is_committed_gets_no_bytes_that_never_were() {
    let cluster = Cluster::found(3);
    let key = cluster.file.credential(Role::Writer).unwrap();
    let reader = cluster.peer(&cluster.file.credential(Role::Reader).unwrap());
    let (writer, holder) = (cluster.peer(&key), cluster.file.servers[0]);
    let slice = Request::ReadSlice { chunk: chunk("run/0"), range: 1..3, committed: true };
    for request in [Request::ReadCommitted(chunk("run/0")), slice] {
        // One copy never commits, and is freed when its claim expires.
        assert!(within(60, || {
            writer.write(&key, holder, &["run/0"], Naming::InOffer);
            let reply = reader.ask(holder.addr, request.clone());
            assert!(matches!(reply, Reply::Undecided | Reply::Refused(_)), "{reply:?}");
            reply == Reply::Undecided
        }));
    }
}

#[test]
fn a_wiped_disk_is_not_blamed_for_the_history_of_the_one_before() {
    let mut cluster = Cluster::found(6);
    cluster.chunk_held_by("old", &[5]);
    cluster.stop(5);
    fs::remove_dir_all(cluster.room.path().join("data/server-5/chunks")).unwrap();
    cluster.start_one(5);
    cluster.chunk_held_by("new", &[5]);
    let log = fs::read_to_string(cluster.room.path().join("server-5.log")).unwrap();
    assert!(!log.contains("another history"), "{log}");
}
