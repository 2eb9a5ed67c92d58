//! Files and folders that change, share parts, lose parts, or have a slow link.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::future::poll_fn;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::process::{Command, Stdio};
use std::task::Poll;
use std::time::Duration;

use chunkcast_client::{ChunkId, Client, ClusterFile, Error, Options};
use chunkcast_files::{Content, Files, IfPresent, PART_BYTES, Part, internal_id};
use chunkcast_testbed::block_on;
use chunkcast_wire::{Digest, Retirable};
use rustix::process::Signal;

use crate::lab::{Lab, Ran, eventually, finish, frame, signal};

const LARGE: usize = 9 * PART_BYTES;

/// Writes a file by hand, with a manifest of version 1, and leaves out the chunks in `lost`.
fn put_by_hand(lab: &Lab, id: &str, parts: &[&[u8]], lost: impl Fn(&[u8]) -> bool) {
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let client = Client::connect(&cluster, Options::default()).unwrap();
    let put = |id: ChunkId, bytes: &[u8]| {
        eventually("it was written", || block_on(client.put(id.clone(), bytes.to_vec())).is_ok());
    };
    let id = ChunkId::new(id).unwrap();
    let listed = parts.iter().map(|it| Part { digest: Digest::of(it), size: it.len() as u32 });
    let (list, whole) = (Part::encode_list(&Vec::from_iter(listed)), parts.concat());
    for bytes in parts.iter().copied().chain([&list[..]]).filter(|it| !lost(it)) {
        put(internal_id(&id, Digest::of(bytes)).unwrap(), bytes);
    }
    let manifest = format!(
        "chunkcast file 1\nid {}\nsize {:020}\nblake3 {}\nparts {}\nnonce {:032}\n",
        &Digest::of(id.as_str().as_bytes()).to_string()[..32],
        whole.len(),
        Digest::of(&whole),
        Digest::of(&list),
        0
    );
    put(id, manifest.as_bytes());
}

/// Retires a file with no run, and then the parts that this names. Returns their number.
fn retire_with_parts(lab: &Lab, id: &str) -> usize {
    let retire = |id: &str| lab.run(&format!("retire {id} --chunk --yes --json --timeout 60")).ok();
    let report = retire(id).json();
    let parts = report["parts_kept"].as_array().unwrap();
    parts.iter().for_each(|part| drop(retire(part.as_str().unwrap())));
    parts.len()
}

#[test]
fn retiring_a_file_and_its_parts_harms_no_other_file_now_or_later() {
    let lab = Lab::up("--servers 3");
    let content = |last| [vec![0; LARGE], vec![last]].concat();
    lab.put("old", &content(1));
    lab.put("precious", &content(2));
    assert_eq!(retire_with_parts(&lab, "old"), 3);
    lab.assert_holds("precious", &content(2));
    assert_eq!(retire_with_parts(&lab, "precious"), 3);
    lab.put("later", &content(3));
    lab.assert_holds("later", &content(3));
}

#[test]
fn a_part_that_older_files_share_is_retired_only_after_the_last_of_them() {
    let lab = Lab::up("--servers 3");
    lab.put("a/0", b"a run between them");
    put_by_hand(&lab, "a", &[b"zeros", b"1"], |_| false);
    put_by_hand(&lab, "b", &[b"zeros", b"2"], |_| false);
    assert_eq!(retire_with_parts(&lab, "a"), 2);
    let shared = internal_id(&"b".parse().unwrap(), Digest::of(b"zeros")).unwrap();
    lab.run(&format!("retire {shared} --chunk --yes --timeout 60")).fails(2, "is a part of b");
    lab.put("b", b"zeros2");
    lab.assert_holds("b", b"zeros2");
    assert_eq!(retire_with_parts(&lab, "b"), 3);
}

#[test]
fn a_file_whose_part_is_retired_during_its_upload_is_not_called_stored() {
    let lab = Lab::up("--servers 3");
    let mut put = lab.command("put movie - --timeout 60");
    let mut put = put.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // The first part is acknowledged before so many more are read.
    let content = [frame(1, PART_BYTES as u32), vec![0; LARGE]].concat();
    put.stdin.as_mut().unwrap().write_all(&content).unwrap();
    // No manifest names it yet, so it looks like what a broken upload has left.
    let name = format!("part {} movie", Digest::of(&content[..PART_BYTES]));
    let part = internal_id(&"movie".parse().unwrap(), Digest::of(name.as_bytes())).unwrap();
    let retire = format!("retire {part} --chunk --yes --timeout 60");
    eventually("the part is retired", || lab.run(&retire).code == 0);
    let put = put.wait_with_output().unwrap();
    let stderr = String::from_utf8_lossy(&put.stderr);
    assert!(!put.status.success() && stderr.contains("retired"), "it was called stored: {stderr}");
    lab.run("locate movie --timeout 60").exits(3);
}

/// `retire` cannot be held between its look for a part's files and its order, so this takes those steps.
#[test]
fn a_file_whose_upload_ends_between_the_steps_of_retire_keeps_its_parts() {
    let lab = Lab::up("--servers 3");
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let client = Client::connect(&cluster, Options::default()).unwrap();
    let content = vec![0; LARGE];
    let name = format!("part {} movie", Digest::of(&content[..PART_BYTES]));
    let part = internal_id(&"movie".parse().unwrap(), Digest::of(name.as_bytes())).unwrap();
    eventually("a broken upload has left the part", || {
        block_on(client.put(part.clone(), content[..PART_BYTES].to_vec())).is_ok()
    });
    let (files, parts) = (Files::new(client.clone()), BTreeSet::from([part.clone()]));
    eventually("no file needs it", || block_on(files.users_of(&parts, &part)) == Ok(vec![]));
    lab.put("movie", &content);
    eventually("the retirement is settled", || {
        !block_on(client.retire_chunk(part.clone())).is_err_and(|error| error.is_transient())
    });
    let read = lab.run("get movie --timeout 60");
    assert!(read.stdout == content, "a stored file has lost a part: {}", read.stderr);
}

/// An upload that has only its manifest left to write may be paused or dead. This leaves what it would.
#[test]
fn a_part_is_not_retired_until_the_upload_that_pinned_it_can_no_longer_need_it() {
    let lab = Lab::up("--servers 3");
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let client = Client::connect(&cluster, Options::default()).unwrap();
    let content = vec![0; LARGE];
    let leave_pinned_part = |file: &str| {
        let name = format!("part {} {file}", Digest::of(&content[..PART_BYTES]));
        let part = internal_id(&file.parse().unwrap(), Digest::of(name.as_bytes())).unwrap();
        let pin = Retirable::Chunk(part.clone()).pin().unwrap();
        for (id, bytes) in [(&part, &content[..PART_BYTES]), (&pin, file.as_bytes())] {
            eventually("it is left", || block_on(client.put(id.clone(), bytes.to_vec())).is_ok());
        }
        [part, pin]
    };
    let retire = |id: &ChunkId| lab.run(&format!("retire {id} --chunk --yes --timeout 60"));

    let resumed = leave_pinned_part("/resumed");
    resumed.iter().for_each(|id| retire(id).fails(2, "an upload of /resumed has pinned"));
    lab.put("/resumed", &content);
    resumed.iter().for_each(|id| retire(id).fails(2, "is a part of /resumed"));
    lab.assert_holds("/resumed", &content);
    assert_eq!(retire_with_parts(&lab, "/resumed"), 2);

    let [part, pin] = leave_pinned_part("given-up");
    lab.put("given-up", b"other bytes");
    // As a `retire` that is killed between its two orders.
    retire(&pin).ok();
    retire(&part).ok();
    eventually("no part or pin is left", || {
        block_on(client.list("", None)).is_ok_and(|page| page.records.len() == 1)
    });
}

#[test]
fn a_full_cluster_can_free_the_parts_that_a_dead_upload_has_pinned() {
    let lab = Lab::up("--servers 3 --disk-gb 0.3");
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let client = Client::connect(&cluster, Options::default()).unwrap();
    let name = format!("part {} movie", Digest::of(b"part"));
    let part = internal_id(&"movie".parse().unwrap(), Digest::of(name.as_bytes())).unwrap();
    let pin = Retirable::Chunk(part.clone()).pin().unwrap();
    for (id, bytes) in [(&part, "part"), (&pin, "movie")] {
        let put = || block_on(client.put(id.clone(), bytes.as_bytes().to_vec()));
        eventually("it is left", || put().is_ok());
    }
    // While there is room, the upload may only have paused.
    lab.run("retire movie --chunk --yes --timeout 60").fails(3, "is still free");
    let put = |n| lab.feed(&format!("put run/{n} - --timeout 60"), &frame(n, 4_000_000));
    (0..100).map(put).find(|ran| ran.code != 0).unwrap().fails(6, "disks are full");
    lab.await_status("it is full", |it| it["space"]["full"] == true);

    lab.feed("put movie - --timeout 60", b"other bytes");
    lab.run("retire moive --chunk --yes --timeout 60").fails(3, "is still free");
    let given_up = lab.run("retire movie --chunk --yes --json --timeout 60");
    // As if that one had been killed before it could name the part.
    let repeated = lab.run("retire movie --chunk --yes --json --timeout 60");
    let retired = lab.run(&format!("retire {part} --chunk --yes --timeout 60"));
    if retired.code != 0 {
        retired.fails(2, "an upload of movie has pinned");
        panic!("the part cannot be freed");
    }
    assert_eq!(given_up.ok().json()["parts_kept"], serde_json::json!([part.as_str()]));
    assert_eq!(repeated.ok().json()["parts_kept"], serde_json::json!([part.as_str()]));

    // Had the upload only paused, its manifest would now be refused.
    lab.run("retire run --yes --timeout 60").ok();
    eventually("the manifest is refused", || {
        let put = block_on(client.put("movie".parse().unwrap(), b"manifest".to_vec()));
        put.expect_err("a file without its part was stored").error
            == chunkcast_client::Error::Retired
    });
}

/// Any writer's key can store a chunk under a pin's ID. These name files that cannot have the part.
#[test]
fn a_false_pin_does_not_keep_a_part_for_ever() {
    let lab = Lab::up("--servers 3");
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let client = Client::connect(&cluster, Options::default()).unwrap();
    let refused = ".chunkcast-part-absent";
    // The last part has the very name that a part of that file would have.
    let fitting = format!("part {} {refused}", Digest::of(b"part"));
    for (name, file) in [("part", refused), ("another", "absent"), (&fitting, refused)] {
        let part = internal_id(&"movie".parse().unwrap(), Digest::of(name.as_bytes())).unwrap();
        let pin = Retirable::Chunk(part.clone()).pin().unwrap();
        for (id, bytes) in [(&part, "part"), (&pin, file)] {
            let put = || block_on(client.put(id.clone(), bytes.as_bytes().to_vec()));
            eventually("it is left", || put().is_ok());
        }
        lab.run(&format!("retire {part} --chunk --yes --timeout 60")).ok();
    }
}

#[test]
fn a_file_that_has_no_part_list_can_be_retired() {
    let lab = Lab::up("--servers 3");
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let client = Client::connect(&cluster, Options::default()).unwrap();
    let (file, digest): (ChunkId, _) = ("movie".parse().unwrap(), Digest::of(b"movie"));
    let manifest = format!(
        "chunkcast file 2\nid {}\nsize {:020}\nblake3 {digest}\nparts {digest}\nnonce {:032x}\n",
        &digest.to_string()[..32],
        5,
        0
    );
    let part = internal_id(&file, digest).unwrap();
    for (id, bytes) in [(&file, manifest.as_str()), (&part, "of another upload")] {
        let put = || block_on(client.put(id.clone(), bytes.as_bytes().to_vec()));
        eventually("it is left", || put().is_ok());
    }
    let retire = |id: &ChunkId| lab.run(&format!("retire {id} --chunk --yes --timeout 60"));
    retire(&part).fails(4, "could not be listed");
    retire(&file).ok();
    retire(&part).ok();
}

#[test]
fn a_file_that_has_lost_a_part_is_named_by_recover_and_by_ls_missing() {
    let lab = Lab::up("--servers 5");
    put_by_hand(&lab, "run/0", &[b"a", b"b"], |_| false);
    lab.run("ls run --missing --expect 0-0 --timeout 60").ok();
    put_by_hand(&lab, "run/1", &[b"a", b"c"], |bytes| bytes == b"c");
    // This one has lost the list of its parts.
    put_by_hand(&lab, "run/2", &[b"a", b"d"], |bytes| bytes.len() > 1);
    let missing = lab.run("ls run --missing --expect 0-2 --timeout 60").exits(3);
    assert_eq!(missing.text(), "run/1\tunreadable\nrun/2\tunreadable\n");
    assert_eq!(lab.run("recover --yes --force --timeout 60").ok().text(), "run/1\nrun/2\n");
}

#[test]
fn an_older_file_with_no_run_gets_its_lost_part_back_when_it_is_written_again() {
    let lab = Lab::up("--servers 3");
    let content = [vec![0; LARGE], vec![1]].concat();
    put_by_hand(&lab, "movie", &Vec::from_iter(content.chunks(PART_BYTES)), |bytes| bytes == [1]);
    lab.feed("put movie - --timeout 60", &content).ok();
    lab.assert_holds("movie", &content);
}

/// Runs `change` while a put, held up by a paused server, has read 64 MiB.
fn put_while(lab: &Lab, line: &str, change: impl FnOnce()) -> Ran {
    let servers = lab.servers();
    let follower = servers.iter().find(|it| it["leader"] != true).unwrap();
    let server = follower["pid"].as_u64().unwrap() as u32;
    signal(server, Signal::STOP);
    let mut put = lab.command(&format!("{line} --timeout 120"));
    let put = put.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let has_read = |descriptor: fs::DirEntry| {
        let info = fs::read_to_string(descriptor.path()).unwrap_or_default();
        info.split_whitespace().nth(1).is_some_and(|it| it.parse().unwrap_or(0) >= 64 << 20)
    };
    eventually("it has read the start", || {
        fs::read_dir(format!("/proc/{}/fdinfo", put.id())).unwrap().flatten().any(has_read)
    });
    change();
    signal(server, Signal::CONT);
    let output = put.wait_with_output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr).into();
    Ran { code: output.status.code().unwrap(), stdout: output.stdout, stderr }
}

#[test]
fn a_file_or_folder_that_changes_while_it_is_read_is_not_called_stored() {
    let lab = Lab::up("--servers 3 --repair-after 600");
    fs::create_dir(lab.dir().join("in")).unwrap();
    let file = File::create(lab.dir().join("in/movie")).unwrap();
    file.set_len(LARGE as u64).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    // As through a memory map, which need not change the file's time.
    let rewrite = || {
        file.write_all_at(b"new", 0).unwrap();
        file.set_modified(modified).unwrap();
    };
    put_while(&lab, "put run/movie in/movie", rewrite).fails(2, "changed while it was read");
    let grow = || file.set_len(LARGE as u64 + 1).unwrap();
    put_while(&lab, "put run in", grow).fails(2, "changed while it was read");
    // Its writer only pauses.
    for put in ["put run/movie in/movie --timeout 60", "put run in --timeout 60"] {
        lab.run(put).fails(2, "is open for writing");
    }
    lab.run("locate run/movie --timeout 60").fails(3, "not-found");
    drop(file);

    let add = || fs::write(lab.dir().join("in/late"), b"frame").unwrap();
    put_while(&lab, "put run in", add).fails(2, "in changed while it was read");
    lab.assert_holds("run/movie", &fs::read(lab.dir().join("in/movie")).unwrap());
}

#[test]
fn a_folder_goes_in_through_a_link_that_is_too_slow_for_all_its_jobs_at_once() {
    let lab = Lab::up("--servers 3");
    fs::create_dir(lab.dir().join("in")).unwrap();
    (0..16).for_each(|n| fs::write(lab.dir().join(format!("in/{n}")), frame(n, 500_000)).unwrap());
    // On a busy machine a file may time out even by itself. The next attempt then resumes.
    let put = "put run in --rate-limit 8 --timeout 2";
    assert!((0..5).any(|_| lab.run(put).code == 0), "it never ended");
    assert_eq!(lab.run("ls run/ --timeout 60").ok().text().lines().count(), 16);
}

#[test]
fn an_id_that_is_also_a_folder_does_not_stop_the_rest_of_a_run() {
    let lab = Lab::up("--servers 3");
    for id in ["run/a", "run/a/b", "run/a/c/d", "run/z/y"] {
        lab.put(id, b"frame");
    }
    let got = lab.run("get run -r -o new/out --jobs 1 --timeout 60").exits(2);
    assert!(got.stderr.contains("Left out: run/a/b") && got.stderr.contains("Left out: run/a/c/d"));
    for name in ["a", "z/y"] {
        assert_eq!(fs::read(lab.dir().join("new/out").join(name)).unwrap(), b"frame");
    }
}

#[test]
fn the_last_part_is_given_only_if_the_whole_file_matches_its_manifest() {
    let lab = Lab::up("--servers 3");
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    let files = Files::new(Client::connect(&cluster, options).unwrap());
    let content = frame(1, 2 * PART_BYTES as u32 + 1);
    let read_with_digest = async |id: &str, digest| {
        let id: ChunkId = id.parse().unwrap();
        let mut writer = files.part_writer(id.clone()).unwrap();
        writer.write(&content).await.unwrap();
        let stored = Content { digest, ..writer.finish().await.unwrap() };
        files.commit(id.clone(), &stored, IfPresent::Succeed).await.unwrap();
        let mut reader = files.open(id).await.unwrap();
        for part in content.chunks_exact(PART_BYTES) {
            assert!(reader.next().await.unwrap().unwrap() == part);
        }
        reader.next().await
    };
    let last = block_on(read_with_digest("run/sound", Digest::of(&content))).unwrap();
    assert_eq!(last.unwrap(), content[2 * PART_BYTES..]);
    assert_eq!(block_on(read_with_digest("run/false", Digest::of(b""))), Err(Error::Unavailable));
}

#[test]
fn a_folder_is_written_with_the_threads_and_descriptors_that_there_are() {
    let lab = Lab::up("--servers 3");
    fs::create_dir(lab.dir().join("in")).unwrap();
    (0..200).for_each(|n| fs::write(lab.dir().join(format!("in/{n}")), frame(n, 100)).unwrap());
    // A limit on threads does not bind root. Stacks of 1 GB in 50 GB of addresses do.
    let limits = ["export RUST_MIN_STACK=1000000000; ulimit -v 50000000", "ulimit -n 64"];
    for (run, limit) in limits.iter().enumerate() {
        let script = format!("{limit}; exec \"$0\" --cluster cluster.toml put run{run} in");
        let mut put = Command::new("sh");
        put.current_dir(lab.dir()).args(["-c", &script]).arg(lab.command("put").get_program());
        finish(&mut put, b"").ok();
        lab.assert_holds(&format!("run{run}/99"), &frame(99, 100));
    }
}

#[test]
fn a_range_gives_its_bytes_of_a_chunk_or_of_a_file_in_parts() {
    let lab = Lab::up("--servers 3");
    for size in [0, 100, 261, 5000, 4_000_000, LARGE] {
        let bytes = frame(size as u64, size as u32);
        lab.put(&format!("run/{size}"), &bytes);
        let across_parts = (PART_BYTES - 10, PART_BYTES + 20);
        for (offset, length) in [(0, 8), (90, 0), (size / 2, 4000), across_parts, (3, usize::MAX)] {
            let got = lab.run(&format!("get run/{size} --range {offset}:{length} --timeout 60"));
            let rest = &bytes[offset.min(size)..];
            assert!(got.ok().stdout == rest[..length.min(rest.len())], "{size} {offset}:{length}");
        }
    }
    lab.run("get run/none --range 0:1 --timeout 60").exits(3);
    for range in ["5", "5:", "a:1", "1:-1"] {
        lab.run(&format!("get run/100 --range {range}")).fails(2, "an offset and a length");
    }
}

#[test]
fn small_files_that_are_written_together_each_get_their_own_answer() {
    let lab = Lab::up("--servers 3");
    let path = |folder: &str, n: u64| lab.dir().join(format!("{folder}/{n:03}"));
    fs::create_dir(lab.dir().join("in")).unwrap();
    (0..600).for_each(|n| fs::write(path("in", n), frame(n, 1000)).unwrap());
    lab.put("run/123", &frame(123, 1000));
    let report = lab.run("put run in --json --timeout 60").ok().json();
    assert_eq!((&report["copied"], &report["skipped"]), (&599.into(), &1.into()));
    lab.run("get run -r -o out --timeout 60").ok();
    (0..600).for_each(|n| assert_eq!(fs::read(path("out", n)).unwrap(), frame(n, 1000)));

    lab.put("taken/345", b"other bytes");
    lab.run("put taken in --timeout 60").fails(7, "in/345");
}

fn files_of(lab: &Lab) -> Files {
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    Files::new(Client::connect(&cluster, options).unwrap())
}

/// Begins a call and drops it, as a timeout does.
async fn abandon(call: impl Future) {
    let mut call = pin!(call);
    assert!(poll_fn(|it| Poll::Ready(call.as_mut().poll(it).is_pending())).await);
}

#[test]
fn a_reader_goes_on_where_it_was_after_a_call_that_was_dropped_or_failed() {
    let lab = Lab::up("--servers 3");
    put_by_hand(&lab, "run/whole", &[b"one", b"two", b"three"], |_| false);
    put_by_hand(&lab, "run/lacking", &[b"four", b"five", b"six"], |it| it == b"four");
    let files = files_of(&lab);
    on_one_thread(async {
        let open = async |id: &str| files.open_range(id.parse().unwrap(), 1..99).await.unwrap();
        let mut reader = open("run/whole").await;
        abandon(reader.next()).await;
        assert_eq!(reader.next().await, Ok(Some("ne".into())));

        let mut reader = open("run/lacking").await;
        assert_eq!(reader.next().await, Err(Error::Unavailable));
        assert_eq!(reader.next().await, Err(Error::Unavailable));
    });
}

#[test]
fn a_writer_that_has_lost_a_part_makes_no_file() {
    let lab = Lab::up("--servers 3");
    let (files, id) = (files_of(&lab), ChunkId::new("run/cut").unwrap());
    on_one_thread(async {
        let mut writer = files.writer(id.clone()).unwrap();
        abandon(writer.write(&frame(1, LARGE as u32))).await;
        assert_eq!(writer.finish().await.err(), Some(Error::Unavailable));
        assert_eq!(files.locate(id).await.err(), Some(Error::NotFound));
    });
}

/// No task runs while the caller does, so a call that waits for one is pending at first.
fn on_one_thread(work: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(work);
}

#[test]
fn the_steps_that_open_a_range_share_one_timeout() {
    let lab = &Lab::up("--servers 3");
    lab.put("run/0", b"a short file");
    let (client, timeout) = (crate::series::connect(lab), Duration::from_secs(1));
    let read = async |client, range| {
        Files::new(client).open_range("run/0".parse().unwrap(), range).await?.all().await
    };
    for (range, bytes) in [(2..7, "short"), (8..999, "file"), (50..60, ""), (3..3, "")] {
        assert_eq!(block_on(read(client.clone(), range)), Ok(bytes.into()));
    }
    eventually("no further step begins after the timeout", || {
        block_on(async {
            let mut reading = pin!(read(client.with_timeout(timeout), 2..7));
            // The first answer is taken up only after the timeout, unless it comes without a wait.
            if poll_fn(|context| Poll::Ready(reading.as_mut().poll(context).is_ready())).await {
                return false;
            }
            std::thread::sleep(timeout);
            reading.await == Err(Error::Busy)
        })
    });
}
