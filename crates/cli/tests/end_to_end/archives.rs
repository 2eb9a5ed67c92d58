//! `archive` and `evict`, and reading what is evicted.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use chunkcast_client::{Error, Options, Placement};
use chunkcast_console::block_on;
use chunkcast_series::Description;

use crate::authority::copies_on;
use crate::batches::put_with;
use crate::lab::{Lab, eventually, finish, frame, has_program, run};
use crate::series::{connect, create, put};

/// It is killed when it is dropped.
pub struct Background(pub Child);

impl Background {
    pub fn start(command: &mut Command) -> Background {
        Background(command.stdin(Stdio::null()).stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(folder).into_iter().flatten();
    entries.filter(|it| it.file_type().is_file()).map(|it| it.into_path()).collect()
}

/// A test stores this many when it needs some of them on every server.
const CHUNKS_ON_EVERY_SERVER: RangeInclusive<usize> = 100..=250;

pub fn store(
    lab: &Lab,
    ids: impl IntoIterator<Item = String>,
    size: u32,
) -> Vec<(String, Vec<u8>)> {
    let chunks = Vec::from_iter(ids.into_iter().zip(0..).map(|(id, n)| (id, frame(n, size))));
    // Chunks that share a transfer share their holders.
    let share_transfers = !CHUNKS_ON_EVERY_SERVER.contains(&chunks.len());
    let options =
        Options { timeout: Duration::from_secs(60), share_transfers, ..Options::default() };
    // A write ends with `busy` when the log stalls for two seconds, however long its timeout.
    let mut left = chunks.clone();
    eventually("the writes were settled", || {
        let mut errors = put_with(lab, &left, options.clone()).into_iter();
        left.retain(|(id, _)| {
            errors.next().unwrap().inspect(|it| assert_eq!(*it, Error::Busy, "{id}")).is_some()
        });
        left.is_empty()
    });
    chunks
}

/// Names that no file system takes as they are, an empty chunk, and a file that has one part twice.
fn store_awkward_run(lab: &Lab) -> BTreeMap<String, Vec<u8>> {
    let long = "x".repeat(252);
    let names =
        ["0", "a", "a-", "a/b", "../up", "../../out", "", "/", ".", "é %2F#?+&=", "b\\c", &long];
    let ids = names.into_iter().chain([".chunkcast-archive/latest"]).map(|it| format!("run/{it}"));
    let mut stored = BTreeMap::from_iter(store(lab, ids, 3000));
    let movie = [vec![0; 16 << 20], frame(1, 50 << 20), vec![7]].concat();
    for (id, bytes) in [("run/movie", movie), ("run/empty", Vec::new())] {
        lab.put(id, &bytes);
        stored.insert(id.into(), bytes);
    }
    stored
}

fn await_empty_disks(lab: &Lab) {
    eventually("the copies were freed", || {
        lab.run("dev down .").ok();
        let are_empty = (0..3).all(|server| copies_on(lab, server).is_empty());
        lab.run("dev up .").ok();
        are_empty
    });
}

fn lines<'a>(ids: impl IntoIterator<Item = &'a String>) -> String {
    ids.into_iter().map(|id| format!("{id}\n")).collect()
}

#[test]
fn an_evicted_run_answers_as_before_and_its_archive_needs_no_cluster() {
    let lab = &Lab::up("--servers 3");
    let (stored, tape) = (store_awkward_run(lab), lab.dir().join("far/tape"));
    let answers = || {
        let mut listed = lab.run("ls --json").ok().json();
        for file in listed.as_array_mut().unwrap() {
            file.as_object_mut().unwrap().retain(|key, _| key != "holders" && key != "generation");
        }
        (listed, lab.run(&format!("follow run/ --count {}", stored.len())).ok().text())
    };
    let (before, client) = (answers(), &connect(lab));
    let old_record = block_on(client.locate("run/0".parse().unwrap())).unwrap().record;

    lab.run("evict run --yes").fails(2, "no archive");
    lab.run("archive typo far/tape").fails(3, "not-found");
    lab.run("archive run far/tape --key keys/writer.key").fails(9, "denied");
    lab.run("archive run far/tape").ok();
    for id in ["run/0", "run/a/b", "run/movie", "run/empty", "run/é %2F#?+&="] {
        assert!(fs::read(tape.join(id)).unwrap() == stored[id], "{id}");
    }
    assert!(files_in(&lab.dir().join("far")).iter().all(|it| it.starts_with(tape.join("run"))));
    lab.run("evict run --yes --key keys/writer.key").fails(9, "denied");
    lab.run("evict run --yes").ok();
    await_empty_disks(lab);

    assert_eq!(answers(), before);
    assert!(block_on(client.get_listed(&old_record)).unwrap() == stored["run/0"]);
    for (id, bytes) in &stored {
        assert!(finish(lab.command("get").arg(id), &[]).ok().stdout == *bytes, "{id}");
    }
    for (id, bytes) in stored.iter().filter(|(id, _)| !id.ends_with('/')) {
        finish(lab.command("put").args([id, "-"]), bytes).ok();
        finish(lab.command("put").args([id, "-"]), b"other").fails(7, "conflict");
    }
    let range = lab.run("get run/movie --range 25165000:2000").ok().stdout;
    assert!(range == stored["run/movie"][25_165_000..][..2000]);
    assert_eq!(lab.holders("run/0"), [""; 0]);
    assert_eq!(lab.run("runs --json").ok().json()[0]["stage"], "evicted");
    assert!(lab.run("runs run").ok().text().contains("\nrun/a "));
    lab.run("get run/never").fails(3, "not-found");
    lab.feed("put run/new -", b"frame").fails(10, "sealed");

    lab.run("dev down .").ok();
    run(lab.dir(), "archived verify run far/tape").ok();
    assert_eq!(run(lab.dir(), "archived ls run far/tape").ok().text(), lines(stored.keys()));
    assert!(
        run(lab.dir(), "archived get run far/tape run/../up").ok().stdout == stored["run/../up"]
    );
    run(lab.dir(), "archived unpack run far/tape copy").fails(2, "left out");
    assert!(fs::read(lab.dir().join("copy/movie")).unwrap() == stored["run/movie"]);
    lab.run("dev up .").ok();
    lab.assert_holds("run/a", &stored["run/a"]);
    assert!(lab.run("retire run --yes").ok().stderr.contains("Its archive at"));
    lab.run("get run/0").fails(8, "retired");
    lab.put("other/0", b"frame");
    assert!(lab.run("retire other --yes").ok().stderr.contains("has no archive"));
}

#[test]
fn a_damaged_archive_frees_nothing_and_gives_no_wrong_answer() {
    let lab = &Lab::up("--servers 3");
    let (stored, tape) =
        (store(lab, ["run/0", "run//1"].map(String::from), 3000), lab.dir().join("tape"));
    fs::create_dir_all(tape.join("run")).unwrap();
    fs::write(tape.join("run/0"), "somebody else's").unwrap();
    lab.run("archive run tape").fails(7, "other bytes");
    assert_eq!(fs::read(tape.join("run/0")).unwrap(), b"somebody else's");
    lab.run("evict run --yes").fails(2, "no archive");
    fs::remove_file(tape.join("run/0")).unwrap();
    lab.run("archive run tape").ok();

    let objects = Vec::from_iter(files_in(&tape).into_iter().filter(|it| !it.ends_with("latest")));
    assert_eq!(objects.len(), 4, "a chunk, a pack, the index and the manifest");
    let with_each_harm = |harms: &[&str], check: &dyn Fn(&Path)| {
        for (path, &harm) in objects.iter().flat_map(|it| harms.iter().map(move |harm| (it, harm)))
        {
            let sound = fs::read(path).unwrap();
            let mut bytes = sound.clone();
            match harm {
                "flip" => bytes[sound.len() - 5] ^= 1,
                "cut" => _ = bytes.pop(),
                _ => bytes.push(b'\n'),
            }
            if harm == "remove" { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();
            check(path);
            fs::write(path, sound).unwrap();
        }
    };
    with_each_harm(&["flip", "cut", "lengthen", "remove"], &|_| {
        lab.run("evict run --yes").exits(4);
        lab.run("archive run tape").ok();
        lab.run("archived verify run tape").ok();
    });
    assert_eq!(lab.holders("run/0").len(), 3);

    lab.run("evict run --yes").ok();
    with_each_harm(&["flip", "cut", "remove"], &|path| {
        let (id, bytes) = &stored[usize::from(!path.ends_with("run/0"))];
        lab.run(&format!("get {id}")).fails(4, "archive");
        lab.run(&format!("get {id} --range 1:2")).fails(4, "archive");
        lab.feed(&format!("put {id} -"), bytes).fails(4, "archive");
    });
    lab.run("archive run moved").ok();
    fs::remove_dir_all(&tape).unwrap();
    lab.assert_holds("run/0", &stored[0].1);
    fs::remove_dir_all(lab.dir().join("moved")).unwrap();
    for line in ["get run/never", "locate run/0", "ls run/", "ls", "put run/0 -"] {
        lab.run(line).fails(4, "archive");
    }
}

#[test]
fn a_killed_archive_resumes_and_small_chunks_are_packed() {
    let lab = &Lab::up("--servers 3");
    let large = store(lab, (0..100).map(|n| format!("run/large/{n}")), 2 << 20);
    let small = store(lab, (0..20_000).map(|n| format!("run/small/{n}")), 100);
    let tape = lab.dir().join("tape");
    let first = Background::start(&mut lab.command("archive run tape"));
    eventually("it had begun", || !files_in(&tape.join("run/large")).is_empty());
    drop(first);
    let report = lab.run("archive run tape --json").ok().json();
    assert!(report["copied_bytes"].as_u64() < report["bytes"].as_u64());
    assert_eq!(files_in(&tape).len(), large.len() + 3 + 3 + 2, "and packs, pages and the manifest");

    lab.run("evict run --yes").ok();
    lab.run("get -r run -o copy").ok();
    for (id, bytes) in large.iter().chain(&small) {
        assert!(fs::read(lab.dir().join(id.replace("run/", "copy/"))).unwrap() == *bytes, "{id}");
    }
}

#[test]
fn a_listing_passes_through_any_mixture_of_held_evicted_and_retired_runs() {
    let lab = &Lab::up("--servers 3");
    let runs = Vec::from_iter((0..40).map(|n| format!("beam/{n:02}")).chain(["../odd".into()]));
    let ids = runs.iter().flat_map(|run| ["a", "inner/b", "z"].map(|it| format!("{run}/{it}")));
    let many = ["beam/03/inner", "beam/04", "beam/30"].into_iter();
    let many = many.flat_map(|run| (0..4500).map(move |n| format!("{run}/{n}")));
    let mut stored =
        BTreeMap::from_iter(store(lab, ids.chain(many).chain(["beam/1/0".into()]), 10));
    for run in runs.iter().filter(|it| !["beam/00", "beam/30"].contains(&it.as_str())) {
        lab.run(&format!("archive {run} tape")).ok();
        lab.run(&format!("evict {run} --yes")).ok();
    }
    assert!(!lab.dir().join("odd").exists());
    let mut retire_and_list = |run: &str| {
        lab.run(&format!("retire {run} --yes")).ok();
        stored.retain(|id, _| !id.starts_with(&format!("{run}/")));
        for prefix in ["", "beam/0", "beam/1", "beam/04/44", "beam/03/"] {
            let expected = lines(stored.keys().filter(|id| id.starts_with(prefix)));
            assert!(
                lab.run(&format!("ls {prefix}")).ok().text() == expected,
                "{prefix} less {run}"
            );
        }
    };
    ["beam/03/inner", "beam/05", "beam/1"].into_iter().for_each(&mut retire_and_list);
    lab.run("archive beam tape").ok();
    lab.run("evict beam/30 --yes").fails(2, "part of beam");
    lab.run("evict beam --yes").ok();
    retire_and_list("beam/06");
    lab.run("keys issue reader --name one --prefix beam/07/").ok();
    let own = lab.run("ls beam --key keys/one.key").ok().text();
    assert_eq!(own, "beam/07/a\nbeam/07/inner/b\nbeam/07/z\n");
    lab.run("get beam/08/a --key keys/one.key").fails(9, "denied");
    lab.run("get beam/06/a").fails(8, "retired");
    lab.assert_holds("beam/07/a", &stored["beam/07/a"]);
}

#[test]
fn an_evicted_series_is_read_and_retried() {
    let lab = &Lab::up("--servers 3");
    let client = &connect(lab);
    let series = &create(client, "run", Description::default()).unwrap();
    let stored = |n| (n, frame(n, 5000));
    assert!(put(series, 0, (0..3000).map(stored)).iter().all(Result::is_ok));
    block_on(series.get(0, 7)).unwrap();
    lab.run("archive run tape").ok();
    lab.run("evict run --yes").ok();
    await_empty_disks(lab);
    for reader in [series, &create(&connect(lab), "run", Description::default()).unwrap()] {
        let read = block_on(reader.read(0, 0..3001)).unwrap();
        assert!(read.into_iter().eq((0..3001).map(|n| (n < 3000).then(|| stored(n).1.into()))));
    }
    let answers = put(series, 0, [stored(5), (6, vec![1]), stored(3000)]);
    assert!(matches!(answers[..2], [Ok(()), Err(chunkcast_series::Error::Conflict(_))]));
    assert_eq!(answers[2], Err(Error::Sealed.into()));
    let listed = block_on(client.list("run/", None)).unwrap().records;
    assert!(listed.iter().all(|it| it.placement == Placement::EVICTED));
}

#[test]
fn a_runs_stage_outlasts_the_loss_of_every_voter() {
    let lab = &Lab::up("--servers 9 --repair-after 600");
    let stored = store(lab, (0..20).map(|n| format!("gone/{n:02}")), 1000);
    store(lab, (0..20).map(|n| format!("shut/{n}")), 1000);
    lab.run("seal shut").ok();
    lab.run("archive gone tape").ok();
    // It misses the eviction, and so offers its copies to the new log.
    lab.kill("server:8");
    lab.run("evict gone --yes --timeout 60").ok();
    let voters = "server:0,server:1,server:2,server:3,server:4";
    lab.run(&format!("dev fault . wipe {voters}")).ok();
    (0..9).for_each(|number| drop(lab.run(&format!("dev start . server:{number}"))));
    fs::rename(lab.dir().join("tape"), lab.dir().join("away")).unwrap();
    lab.run(&format!("recover --yes --servers 9 --lost {voters} --adopt shut/")).ok();
    lab.run("get gone/00").fails(4, "archive");
    fs::rename(lab.dir().join("away"), lab.dir().join("tape")).unwrap();

    stored.iter().for_each(|(id, bytes)| lab.assert_holds(id, bytes));
    lab.feed("put gone/00 - --timeout 60", b"other").fails(7, "conflict");
    lab.feed("put shut/new - --timeout 60", b"frame").fails(10, "sealed");
    let ids = lines(stored.iter().map(|it| &it.0));
    assert_eq!(lab.run("ls gone").ok().text(), ids);
    lab.put("gone2/0", b"frame");
    assert_eq!(lab.run("follow gone --count 1").ok().text(), "gone/00\n");
    assert_eq!(lab.run("follow gone --count 21").ok().text(), ids + "gone2/0\n");
    assert_eq!(lab.run("follow gone/1 --count 1").ok().text(), "gone/10\n");
}

pub const MINIO_KEYS: (&str, &str) = ("archivist", "only-for-this-test");

/// It has the bucket `tape`, and may not serve yet.
pub fn start_minio(lab: &Lab) -> (Background, String) {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    fs::create_dir_all(lab.dir().join("minio/tape")).unwrap();
    let (user, secret) = MINIO_KEYS;
    let mut minio = Command::new("minio");
    minio.args(["server", "minio", "--quiet", "--address", &address]).current_dir(lab.dir());
    minio.envs([("MINIO_ROOT_USER", user), ("MINIO_ROOT_PASSWORD", secret)]).env("HOME", lab.dir());
    minio.envs(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"].map(|it| (it, "off")));
    (Background::start(&mut minio), address)
}

#[test]
fn a_run_is_archived_to_a_real_s3_server_and_read_from_there() {
    if !has_program("minio") {
        return;
    }
    let lab = &Lab::up("--servers 3");
    let stored = store_awkward_run(lab);
    let ((minio, address), (user, secret)) = (start_minio(lab), MINIO_KEYS);
    let signed = |line: &str, secret| {
        let mut command = lab.command(line);
        command.env("CHUNKCAST_ARCHIVE_ACCESS_KEY_ID", user).env("NO_PROXY", "127.0.0.1");
        command.env("CHUNKCAST_ARCHIVE_SECRET_ACCESS_KEY", secret);
        command
    };
    let run = |line: &str| finish(&mut signed(line, secret), &[]);
    let dest = format!("s3://tape/raw?endpoint=http://{address}");
    eventually("it served", || run(&format!("archived ls run {dest}")).stderr.contains("missing"));

    finish(&mut signed(&format!("archive run {dest}"), "wrong"), &[]).fails(4, "403");
    assert_ne!(run(&format!("archive run {dest} --json")).ok().json()["copied_bytes"], 0);
    assert_eq!(run(&format!("archive run {dest} --json")).ok().json()["copied_bytes"], 0);
    run("evict run --yes").ok();
    for (id, bytes) in &stored {
        assert!(finish(signed("get", secret).arg(id), &[]).ok().stdout == *bytes, "{id}");
    }
    assert_eq!(run("ls").ok().text(), lines(stored.keys()));
    finish(&mut signed("get run/0", "wrong"), &[]).fails(4, "archive");
    drop(minio);
    run("get run/0").fails(4, "archive");
}
