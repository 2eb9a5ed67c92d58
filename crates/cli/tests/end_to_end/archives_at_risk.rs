//! Archives that have the only copy, beside other archivers and after `recover`.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, RwLock, mpsc};
use std::thread;
use std::time::Duration;

use chunkcast_client::{Archived, ClusterFile, Run, RunStage, RunStep};
use chunkcast_console::block_on;
use chunkcast_series::Description;

use crate::archives::{MINIO_KEYS, start_minio, store};
use crate::lab::{Lab, eventually, finish, frame, has_program};
use crate::recovery::has_copy;
use crate::series::{connect, create, put};

pub const NINE_SERVERS: &str = "--servers 9 --repair-after 600";

/// Wipes the voters and these servers, and returns the command that recovers from that.
pub fn wipe_voters_and(lab: &Lab, others: Vec<String>) -> String {
    let lost = BTreeSet::from_iter((0..5).map(|n| format!("server:{n}")).chain(others));
    let lost = Vec::from_iter(lost).join(",");
    lab.run(&format!("dev fault . wipe {lost}")).ok();
    (0..9).for_each(|number| drop(lab.run(&format!("dev start . server:{number}"))));
    format!("recover --yes --servers 9 --lost {lost} --adopt run/")
}

/// Afterwards the cluster has neither a copy nor a record of the chunk.
pub fn lose(lab: &Lab, id: &str) {
    lab.run(&lose_every_trace_of(lab, id)).ok();
}

/// Returns the command that recovers from that.
fn lose_every_trace_of(lab: &Lab, id: &str) -> String {
    let client = connect(lab);
    let chunk = block_on(client.locate(id.parse().unwrap())).unwrap().record.chunk;
    let servers = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap().servers;
    let has_copy = |&at: &_| has_copy(&client, at, &chunk) != Some(false);
    eventually("its spare copies were freed", || {
        servers.iter().copied().filter(has_copy).count() == 3
    });
    drop(client);
    wipe_voters_and(lab, lab.holders(id))
}

#[test]
fn mending_replaces_nothing_of_another_cluster() {
    let first = Lab::up("--servers 3");
    let (tape, old_tape) = (first.dir().join("tape"), first.dir().join("old"));
    first.put("run/0", b"first");
    first.run("archive run tape").ok();
    fs::rename(&tape, &old_tape).unwrap();
    // What another cluster's run of the same name leaves there.
    fs::create_dir_all(tape.join("run/.chunkcast-archive")).unwrap();
    for root in [&tape, &old_tape] {
        fs::write(root.join("run/0"), "second").unwrap();
        fs::write(root.join("run/.chunkcast-archive/latest"), "ab".repeat(32)).unwrap();
    }
    for _ in 0..2 {
        first.run("archive run tape").fails(7, "other bytes");
    }
    fs::remove_dir_all(&tape).unwrap();
    fs::rename(&old_tape, &tape).unwrap();
    first.run("archive run tape").fails(7, "other bytes");
    assert_eq!(fs::read(tape.join("run/0")).unwrap(), b"second");
}

#[test]
fn a_run_is_archived_again_after_one_within_it_is_retired() {
    let lab = &Lab::up("--servers 3");
    let stored = store(lab, ["run/0", "run/a", "run/a/b/c"].map(String::from), 100);
    lab.run("archive run tape").ok();
    lab.run("retire run/a/b --yes").ok();
    fs::write(lab.dir().join("tape/run/0"), "rot").unwrap();
    lab.run("archive run tape").ok();
    lab.run("evict run --yes").ok();
    stored[..2].iter().for_each(|(id, bytes)| lab.assert_holds(id, bytes));
}

#[test]
fn an_archive_outlives_the_folder_from_which_it_was_named() {
    let lab = &Lab::up("--servers 3");
    lab.put("run/0", b"frame");
    let scratch = lab.dir().join("scratch");
    fs::create_dir(&scratch).unwrap();
    let mut archive = lab.command("archive run ../tape --cluster ../cluster.toml");
    finish(archive.current_dir(&scratch), &[]).ok();
    lab.run("evict run --yes").ok();
    fs::remove_dir(scratch).unwrap();
    lab.assert_holds("run/0", b"frame");
    lab.run("archive run s3:/bucket").fails(2, "s3://BUCKET");
}

#[test]
fn an_order_that_was_overtaken_does_not_take_a_run_back_to_its_old_archive() {
    let lab = &Lab::up("--servers 3");
    let (client, run) = (connect(lab), Run::new("run").unwrap());
    let state = || block_on(client.run_state(run.clone())).unwrap();
    lab.put("run/0", b"frame");
    lab.run("archive run old").ok();
    let old = state().archive.unwrap();
    lab.run("archive run new").ok();
    fs::remove_dir_all(lab.dir().join("old")).unwrap();
    // The last acts of commands that were paused meanwhile.
    let rival = Archived { serial: old.serial + 1, ..old.clone() };
    for step in [RunStep::Evict(old), RunStep::Archive(rival.clone())] {
        block_on(client.take_step(step)).unwrap();
        lab.assert_holds("run/0", b"frame");
        assert_eq!(state().summary.stage, RunStage::Archived);
    }
    lab.run("evict run --yes").ok();
    block_on(client.take_step(RunStep::Evict(rival))).unwrap();
    lab.assert_holds("run/0", b"frame");
}

#[test]
fn a_run_that_the_cluster_has_wholly_lost_reads_from_its_archive_once_evicted() {
    let lab = &Lab::up(NINE_SERVERS);
    lab.put("run/deep/in/0", b"frame");
    store(lab, (0..200).map(|n| format!("run/{n}")), 100);
    lab.run("archive run/deep/in tape").ok();
    lose(lab, "run/deep/in/0");
    lab.run("archive run tape").fails(7, "evict run/deep/in");
    lab.run("evict run/deep/in --yes").ok();
    lab.assert_holds("run/deep/in/0", b"frame");
}

#[test]
fn reads_of_an_archive_that_hangs_hold_up_no_read_of_the_cluster() {
    let lab = &Lab::up("--servers 3");
    let (client, silent) = (connect(lab), TcpListener::bind("127.0.0.1:0").unwrap());
    let stored = store(lab, ["new/0", "old/0"].map(String::from), 100);
    lab.run("archive old tape").ok();
    let archived = block_on(client.run_state("old".parse().unwrap())).unwrap().archive.unwrap();
    let place = format!("s3://tape?endpoint=http://{}", silent.local_addr().unwrap());
    block_on(client.take_step(RunStep::Evict(Archived { place, serial: 2, ..archived }))).unwrap();
    let get = |id: &str| Box::pin(client.get(id.parse().unwrap()));
    let mut hung = Vec::from_iter((0..1000).map(|_| get("old/0")));
    let mut last = get("new/0");
    let read = block_on(std::future::poll_fn(|context| {
        assert!(hung.iter_mut().all(|it| it.as_mut().poll(context).is_pending()));
        last.as_mut().poll(context)
    }));
    assert!(read.unwrap() == stored[0].1);
}

#[test]
fn no_new_archive_hides_a_chunk_that_only_an_older_one_has() {
    let lab = &Lab::up(NINE_SERVERS);
    let stored = store(lab, (0..200).map(|n| format!("run/in/{n}")), 100);
    lab.put("run/in/bad/0", b"frame");
    lab.run("retire run/in/bad --yes").ok();
    lab.run("archive run/in tape").ok();
    lose(lab, "run/in/0");
    for line in ["archive run tape", "archive run/in tape", "archive run/in other"] {
        lab.run(line).fails(7, "evict run/in");
    }
    for line in ["evict run/in --yes", "archive run tape", "evict run --yes"] {
        lab.run(line).ok();
    }
    stored.iter().step_by(20).for_each(|(id, bytes)| lab.assert_holds(id, bytes));
}

#[test]
fn a_chunk_that_only_the_archive_has_is_read_before_the_eviction() {
    let lab = &Lab::up(NINE_SERVERS);
    let stored = store(lab, (0..200).map(|n| format!("run/{n}")), 100);
    lab.run("archive run tape").ok();
    lose(lab, "run/0");
    stored.iter().step_by(20).for_each(|(id, bytes)| lab.assert_holds(id, bytes));
    lab.run("get run/never --timeout 60").fails(3, "not-found");
}

#[test]
fn an_archived_run_that_has_lost_a_chunk_is_read_but_not_listed_as_whole() {
    let lab = &Lab::up(NINE_SERVERS);
    // The listing has several pages.
    let stored = store(lab, (0..2500).map(|n| format!("run/{n}")), 100);
    lab.run("archive run tape").ok();
    let recover = lose_every_trace_of(lab, "run/0");
    lab.run(recover.trim_end_matches(" --adopt run/")).ok();
    lab.assert_holds(&stored[0].0, &stored[0].1);
    lab.run("ls run/ --timeout 60").fails(4, "--adopt");
    lab.run("evict run --yes --timeout 60").fails(4, "--adopt");
    lab.run("recover --yes --adopt run/").ok();
    let mut ids = Vec::from_iter(stored.iter().map(|(id, _)| id));
    ids.sort();
    assert!(lab.run("ls run/ --timeout 60").ok().text().lines().eq(ids));
}

#[test]
fn the_stand_in_for_a_lost_pack_does_not_replace_the_archived_pack() {
    let lab = &Lab::up(NINE_SERVERS);
    let open = || create(&connect(lab), "run", Description::default()).unwrap();
    let (series, stored) = (open(), |n| (n, frame(n, 5000)));
    (0..100).for_each(|n| assert_eq!(put(&series, 0, [stored(n)]), [Ok(())]));
    lab.run("archive run tape").ok();
    let records = block_on(connect(lab).list("run/series.pack", None)).unwrap().records;
    lose(lab, records[1].chunk.id.as_str());
    let again = lab.run("archive run tape");
    lab.run("archived verify run tape").ok();
    again.fails(7, "evict run");
    lab.run("evict run --yes").ok();
    let read = block_on(open().read(0, 0..100)).unwrap();
    assert!(read.into_iter().eq((0..100).map(|n| Some(stored(n).1.into()))));
}

#[test]
fn a_run_is_not_archived_without_the_chunks_of_servers_that_are_away() {
    let lab = &Lab::up(NINE_SERVERS);
    let stored = store(lab, (0..200).map(|n| format!("run/{n}")), 100);
    let away = lab.holders("run/0");
    away.iter().for_each(|server| lab.kill(server));
    lab.run(&format!("recover --force --yes --lost {}", away.join(","))).ok();
    lab.run("archive run tape").fails(4, "--adopt");
    away.iter().for_each(|server| drop(lab.run(&format!("dev start . {server}"))));
    eventually("the doubt had ended", || lab.run("ls run/").code == 0);
    for line in ["archive run tape", "evict run --yes"] {
        lab.run(line).ok();
    }
    stored.iter().step_by(20).for_each(|(id, bytes)| lab.assert_holds(id, bytes));
}

#[test]
fn an_eviction_under_replaced_keys_outlasts_the_loss_of_every_voter() {
    let lab = &Lab::up(NINE_SERVERS);
    store(lab, (0..50).map(|n| format!("run/{n}")), 100);
    lab.run("seal run").ok();
    for (run, dest) in [("gone", "old"), ("gone", "tape"), ("doubted", "elsewhere")] {
        lab.put(&format!("{run}/0"), b"frame");
        lab.run(&format!("archive {run} {dest}")).ok();
        lab.run(&format!("evict {run} --yes")).ok();
    }
    lab.run("dev down .").ok();
    fs::remove_dir_all(lab.dir().join("keys")).unwrap();
    lab.run("keys create").ok();
    lab.run("dev up .").ok();
    let recover = wipe_voters_and(lab, Vec::new());
    let report = lab.run(&format!("{recover} --archive tape --forget-evictions")).ok().stderr;
    assert!(!report.contains("Not recovered"), "{report}");
    lab.feed("put run/new - --timeout 60", b"frame").fails(10, "sealed");
    ["gone/0", "doubted/0"].iter().for_each(|id| lab.assert_holds(id, b"frame"));
    lab.feed("put gone/0 - --timeout 60", b"other").fails(7, "conflict");
}

/// Passes requests on to `server`. Each that starts with `method` is announced, and then waits for the gate.
/// That of `archive`'s probe does not.
fn slow_way_to(
    server: String,
    method: &'static [u8],
    gate: Arc<RwLock<()>>,
) -> (String, mpsc::Receiver<()>) {
    editing_way_to(server, method, |_| {}, gate)
}

fn position(bytes: &[u8], word: &[u8]) -> Option<usize> {
    bytes.windows(word.len()).take(2000).position(|it| it == word)
}

fn editing_way_to(
    server: String,
    method: &'static [u8],
    edit: fn(&mut [u8]),
    gate: Arc<RwLock<()>>,
) -> (String, mpsc::Receiver<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (announce, uploads)) = (listener.local_addr().unwrap(), mpsc::channel());
    thread::spawn(move || {
        for mut from in listener.incoming().flatten() {
            let (gate, announce) = (gate.clone(), announce.clone());
            let mut to = TcpStream::connect(&server).unwrap();
            let mut back = (to.try_clone().unwrap(), from.try_clone().unwrap());
            thread::spawn(move || {
                (io::copy(&mut back.0, &mut back.1), back.1.shutdown(Shutdown::Both))
            });
            thread::spawn(move || {
                let mut bytes = vec![0; 1 << 16];
                while let length @ 1.. = from.read(&mut bytes)? {
                    edit(&mut bytes[..length]);
                    if bytes.starts_with(method)
                        && position(&bytes[..length], b"-archive/probe").is_none()
                    {
                        drop((announce.send(()), gate.read()));
                    }
                    to.write_all(&bytes[..length])?;
                }
                io::Result::Ok(())
            });
        }
    });
    (address.to_string(), uploads)
}

/// The runs `0` and `in/0` lie at the same keys, as two clusters' runs of one name would.
#[test]
fn a_slow_upload_does_not_replace_what_has_become_an_only_copy() {
    if !has_program("minio") {
        return;
    }
    let lab = &Lab::up("--servers 3");
    let ((_minio, direct), gate) = (start_minio(lab), Arc::<RwLock<()>>::default());
    let run = |line: &str| {
        let mut command = lab.command(line);
        command.env("CHUNKCAST_ARCHIVE_ACCESS_KEY_ID", MINIO_KEYS.0).env("NO_PROXY", "127.0.0.1");
        finish(command.env("CHUNKCAST_ARCHIVE_SECRET_ACCESS_KEY", MINIO_KEYS.1), &[])
    };
    let dest = format!("s3://tape?endpoint=http://{direct}");
    eventually("it served", || run(&format!("archived ls run {dest}")).stderr.contains("missing"));
    // The second is uploaded in parts.
    for (name, size) in [(0, 1000), (1, 50 << 20)] {
        lab.put(&format!("{name}/frame"), &frame(1, size));
        lab.put(&format!("in/{name}/frame"), b"the only copy");
        let (slow, uploads) = slow_way_to(direct.clone(), b"PUT ", gate.clone());
        let line = format!("archive {name} s3://tape/in?endpoint=http://{slow}");
        let late = thread::scope(|scope| {
            let (shut, late) = (gate.write(), scope.spawn(|| run(&line)));
            uploads.recv_timeout(Duration::from_secs(60)).unwrap();
            run(&format!("archive in/{name} {dest}")).ok();
            run(&format!("evict in/{name} --yes")).ok();
            drop(shut);
            late.join().unwrap()
        });
        assert_eq!(run(&format!("get in/{name}/frame")).ok().text(), "the only copy");
        late.fails(7, "other bytes");
    }

    // A slow eviction frees nothing once the run has another archive.
    let (slow, reads) = slow_way_to(direct, b"GET ", gate.clone());
    run(&format!("archive 0 s3://tape/slow?endpoint=http://{slow}")).ok();
    reads.try_iter().for_each(drop);
    thread::scope(|scope| {
        let (shut, late) = (gate.write(), scope.spawn(|| run("evict 0 --yes")));
        reads.recv_timeout(Duration::from_secs(60)).unwrap();
        run("archive 0 folder").ok();
        drop(shut);
        late.join().unwrap().fails(7, "came first");
    });
    assert_eq!(lab.holders("0/frame").len(), 3);
}

fn hide_condition(request: &mut [u8]) {
    position(request, b"if-none-match").into_iter().for_each(|at| request[at] = b'x');
}

#[test]
fn a_slow_upload_replaces_nothing_in_a_bucket_that_ignores_conditions() {
    race_two_uploads(hide_condition, b"PUT /tape/in/run/frame", b"other bytes");
}

#[test]
fn a_slow_upload_replaces_nothing_in_a_bucket_that_ignores_conditions_on_parts() {
    let ignore: fn(&mut [u8]) = |request| {
        if request.starts_with(b"POST ") {
            hide_condition(request);
        }
    };
    race_two_uploads(ignore, b"POST /tape/in/run/frame", &vec![7; 41 << 20]);
}

fn race_two_uploads(ignore: fn(&mut [u8]), held: &'static [u8], other_bytes: &[u8]) {
    if !has_program("minio") {
        return;
    }
    let lab = &Lab::up("--servers 3");
    let ((_minio, direct), gate) = (start_minio(lab), Arc::<RwLock<()>>::default());
    let run = |line: &str| {
        let mut command = lab.command(line);
        command.env("CHUNKCAST_ARCHIVE_ACCESS_KEY_ID", MINIO_KEYS.0).env("NO_PROXY", "127.0.0.1");
        finish(command.env("CHUNKCAST_ARCHIVE_SECRET_ACCESS_KEY", MINIO_KEYS.1), &[])
    };
    let list = format!("archived ls run s3://tape?endpoint=http://{direct}");
    eventually("it served", || run(&list).stderr.contains("missing"));
    let (fast, _uploads) = editing_way_to(direct.clone(), b"PUT ", ignore, Arc::default());
    let (slow, uploads) = editing_way_to(direct, held, ignore, gate.clone());
    lab.feed("put run/frame - --timeout 60", other_bytes).ok();
    lab.put("in/run/frame", b"the only copy");
    let line = format!("archive run s3://tape/in?endpoint=http://{slow}");
    thread::scope(|scope| {
        let (shut, late) = (gate.write(), scope.spawn(|| run(&line).ok()));
        eventually("it hung or ended", || uploads.try_recv().is_ok() || late.is_finished());
        run(&format!("archive in/run s3://tape?endpoint=http://{fast}")).ok();
        run("evict in/run --yes").ok();
        drop(shut);
    });
    run("evict run --yes").ok();
    assert_eq!(run("get in/run/frame").ok().text(), "the only copy");
    assert!(run("get run/frame").ok().stdout == other_bytes);
}

#[test]
fn evict_gives_up_on_an_archive_that_hangs() {
    let lab = &Lab::up("--servers 3");
    let (client, silent) = (connect(lab), TcpListener::bind("127.0.0.1:0").unwrap());
    lab.put("run/0", b"frame");
    lab.run("archive run tape").ok();
    let archived = block_on(client.run_state("run".parse().unwrap())).unwrap().archive.unwrap();
    let place = format!("s3://tape?endpoint=http://{}", silent.local_addr().unwrap());
    block_on(client.take_step(RunStep::Archive(Archived { place, serial: 2, ..archived })))
        .unwrap();
    let mut evict = lab.command("evict run --yes --timeout 2");
    let mut evict = evict.env("NO_PROXY", "127.0.0.1").spawn().unwrap();
    eventually("it gave up", || evict.try_wait().unwrap().is_some());
    assert_eq!(evict.wait().unwrap().code(), Some(4));
    assert_eq!(lab.holders("run/0").len(), 3);
}

/// The recorded archive is another cluster's, which differs from the run as `recover` can make it.
#[test]
fn a_run_that_has_both_lost_and_gained_chunks_is_archived_with_all_of_them() {
    let (lab, tape) = (Lab::up("--servers 3"), tempfile::tempdir().unwrap());
    ["run/both", "run/lost"].iter().for_each(|id| drop(lab.put(id, id.as_bytes())));
    let archive = format!("archive run {}", tape.path().display());
    lab.run(&archive).ok();
    let archived = block_on(connect(&lab).run_state("run".parse().unwrap())).unwrap().archive;
    drop(lab);

    let lab = &Lab::up("--servers 3");
    ["run/both", "run/gained"].iter().for_each(|id| drop(lab.put(id, id.as_bytes())));
    lab.run("recover --force --yes").ok();
    lab.run("seal run").ok();
    block_on(connect(lab).take_step(RunStep::Archive(archived.unwrap()))).unwrap();
    lab.run("evict run --yes").fails(4, "the archive lacks run/gained");
    lab.run(&archive).ok();
    lab.run("evict run --yes").ok();
    ["run/both", "run/gained", "run/lost"]
        .iter()
        .for_each(|id| lab.assert_holds(id, id.as_bytes()));
}
