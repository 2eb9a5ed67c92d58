//! Series on a real cluster, through the Rust API and the command line.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use chunkcast_client::{Client, ClusterFile, Error as ClusterError, Options};
use chunkcast_console::block_on;
use chunkcast_series::{Description, Error, FRAME_LIMIT, MAX_FRAME_BYTES, Series, WriterOptions};

use crate::lab::{Lab, eventually, frame};

pub fn connect(lab: &Lab) -> Client {
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    Client::connect(&cluster, options).unwrap()
}

pub fn create(client: &Client, run: &str, description: Description) -> Result<Series, Error> {
    block_on(Series::create(client, run.parse().unwrap(), description))
}

fn open(client: &Client, run: &str) -> Result<Series, Error> {
    block_on(Series::open(client, run.parse().unwrap()))
}

/// Puts the frames through a new writer, and gives the answer to each.
pub fn put(
    series: &Series,
    module: u16,
    frames: impl IntoIterator<Item = (u64, Vec<u8>)>,
) -> Vec<Result<(), Error>> {
    let (sender, answers) = mpsc::channel();
    let options = WriterOptions { memory_bytes: 16 << 20, ..WriterOptions::default() };
    let writer = series.writer_with(options, move |it| sender.send(it).unwrap()).unwrap();
    let mut results = Vec::new();
    for (number, bytes) in frames {
        writer.put(module, number, &bytes, results.len() as u64).unwrap();
        results.push(None);
    }
    drop(writer);
    for answers in answers.try_iter() {
        for ticket in answers.frames {
            let earlier = results[ticket.tag as usize].replace(answers.result.clone().map(drop));
            assert_eq!(earlier, None);
        }
    }
    results.into_iter().map(Option::unwrap).collect()
}

fn put_all(series: &Series, module: u16, frames: impl IntoIterator<Item = (u64, Vec<u8>)>) {
    put(series, module, frames).into_iter().for_each(Result::unwrap);
}

fn pairs(ranges: Vec<Range<u64>>) -> Vec<(u64, u64)> {
    ranges.into_iter().map(|range| (range.start, range.end)).collect()
}

#[test]
fn frames_of_any_size_come_back_and_keep_their_first_content() {
    let lab = &Lab::up("--servers 3");
    let client = &connect(lab);
    let series = &create(client, "run", Description::default()).unwrap();
    let size = |n: u64| match n {
        7 => 0,
        100 => 6_000_000,
        200..230 => 200_000,
        _ => 1000 + n as u32,
    };
    let stored = |n: u64| (n, frame(n, size(n)));
    put_all(series, 0, (0..3000).map(stored));
    assert!(block_on(client.list("run/", None)).unwrap().records.len() < 100);

    let again = [stored(5), (6, frame(0, 9)), stored(3000), stored(3000), (3000, vec![])];
    let is_conflict = |result: &Result<_, _>| matches!(result, Err(Error::Conflict(_)));
    let results = put(series, 0, again);
    assert_eq!(Vec::from_iter(results.iter().map(is_conflict)), [false, true, false, false, true]);
    assert_eq!(results.iter().flatten().count(), 3);

    let reader = open(client, "run").unwrap();
    for n in [0, 6, 7, 100, 215, 1023, 1024, 3000] {
        assert!(block_on(reader.get(0, n)).unwrap() == stored(n).1, "frame {n} differs");
    }
    assert!(matches!(block_on(reader.get(0, 3001)), Err(Error::NotFound(_))));
    let numbers = (0..3010).rev().step_by(3);
    for (n, read) in numbers.clone().zip(block_on(reader.read(0, numbers)).unwrap()) {
        assert!(read == (n <= 3000).then(|| stored(n).1.into()), "frame {n} differs");
    }
    put_all(series, 0, [stored(3001)]);
    assert!(block_on(reader.get(0, 3001)).is_ok(), "a reader keeps no not-found");

    lab.run("retire run --yes").ok();
    let retired = Error::Cluster(ClusterError::Retired);
    assert_eq!(block_on(reader.get(0, 0)), Err(retired.clone()));
    assert_eq!(put(series, 0, [stored(4000)]), [Err(retired)]);
}

#[test]
fn a_follower_gets_each_frame_once_it_has_all_its_modules() {
    let lab = &Lab::up("--servers 3");
    let client = &connect(lab);
    let description = Description {
        modules: 2,
        hosts: 3,
        turn_frames: 2,
        block_frames: 25,
        ..Description::array("uint16", &[4, 8])
    };
    let series = &create(client, "run", description).unwrap();
    let part = |module: u16, n: u64| frame(n * 2 + u64::from(module), 64);
    let is_lost = |module, n| module == 1 && ((40..50).contains(&n) || n >= 590);
    assert_eq!(block_on(series.newest()), Ok(None));

    let mut follower = series.follow(10).with_patience(Duration::ZERO);
    let mut follow = || {
        let mut frames = BTreeMap::new();
        while let Some(frame) = block_on(follower.next()).unwrap() {
            assert_eq!(frame.modules, [0, 1].map(|module| part(module, frame.number)));
            assert!(frames.insert(frame.number, ()).is_none(), "{} came twice", frame.number);
        }
        Vec::from_iter(frames.into_keys())
    };
    let followed = std::thread::scope(|scope| {
        let following = scope.spawn(&mut follow);
        let writers = Vec::from_iter((0..6).map(|writer| {
            let (module, host) = (writer % 2, u64::from(writer / 2));
            let numbers = (0..600).filter(move |&n| n / 2 % 3 == host && !is_lost(module, n));
            scope.spawn(move || put_all(series, module, numbers.map(|n| (n, part(module, n)))))
        }));
        writers.into_iter().for_each(|writer| writer.join().unwrap());
        block_on(series.end(605)).unwrap();
        following.join().unwrap()
    });
    assert_eq!(followed, Vec::from_iter((10..40).chain(50..590)));

    let survey = block_on(open(client, "run").unwrap().survey()).unwrap();
    assert_eq!((survey.end, survey.newest()), (Some(605), Some(589)));
    assert_eq!(pairs(survey.missing()), [(40, 50), (590, 605)]);
    assert_eq!(pairs(survey.missing_of(0)), [(600, 605)]);
    assert_eq!(block_on(series.newest()), Ok(Some(589)));
    assert_eq!(block_on(series.end(605)), Ok(()));
    assert!(matches!(block_on(series.end(600)), Err(Error::Conflict(_))));

    put_all(series, 1, [(45, part(1, 45))]);
    assert_eq!(follow(), [45]);
}

#[test]
fn a_follower_that_resumes_misses_no_frame_that_the_last_had_yet_to_give() {
    let lab = &Lab::up("--servers 3");
    let description = Description { hosts: 2, block_frames: 10, ..Description::default() };
    let series = &create(&connect(lab), "run", description).unwrap();
    put_all(series, 0, (0..60).filter(|&n| n != 33).map(|n| (n, frame(n, 8))));
    let (mut follower, mut left) = (series.follow(3), BTreeSet::from_iter(3..60));
    while left.len() > 1 {
        assert_eq!(Some(&follower.resume_from()), left.first());
        assert!(left.remove(&block_on(follower.next()).unwrap().unwrap().number));
    }

    put_all(series, 0, [(33, frame(33, 8))]);
    block_on(series.end(60)).unwrap();
    let mut heir = series.follow(follower.resume_from());
    let frames = std::iter::from_fn(|| block_on(heir.next()).unwrap());
    assert_eq!(BTreeSet::from_iter(frames.map(|it| it.number)), BTreeSet::from_iter(33..60));
    assert_eq!(heir.resume_from(), 60);
}

#[test]
fn a_full_writer_has_room_again_once_its_packs_are_answered() {
    let lab = &Lab::up("--servers 3");
    let series = &create(&connect(lab), "run", Description::default()).unwrap();
    let options = WriterOptions { memory_bytes: 1, ..WriterOptions::default() };
    let writer = series.writer_with(options, drop).unwrap();
    assert!(writer.wait_for_room(Duration::ZERO));
    lab.run("dev fault . pause server:0,server:1,server:2").ok();
    writer.put(0, 0, b"frame", 0).unwrap();
    assert!(!writer.wait_for_answers(Duration::ZERO));
    assert!(!writer.wait_for_room(Duration::from_millis(100)));
    lab.run("dev heal .").ok();
    assert!(writer.wait_for_room(Duration::from_secs(60)));
    writer.flush().unwrap();
}

#[test]
fn the_newest_frame_is_found_among_more_packs_than_a_listing_has() {
    let lab = &Lab::up("--servers 3");
    let description = Description { block_frames: 1, modules: 2, ..Description::default() };
    let series = &create(&connect(lab), "run", description).unwrap();
    let empty = |n| (n, Vec::new());
    put_all(series, 0, (1_000_000..1_009_000).map(empty));
    put_all(series, 1, (1_000_000..1_000_100).map(empty));
    assert_eq!(block_on(series.newest()), Ok(Some(1_000_099)));
    assert_eq!(pairs(block_on(series.missing(0)).unwrap()), [(0, 1_000_000)]);
    (0..2).for_each(|module| put_all(series, module, [empty(FRAME_LIMIT - 1)]));
    assert_eq!(block_on(series.newest()), Ok(Some(FRAME_LIMIT - 1)));
}

#[test]
fn writers_that_race_while_the_leader_dies_agree_on_every_frame() {
    let lab = &Lab::up("--servers 6");
    let content = |writer: u64, n: u64| frame(n * 2 + (n / 7 + writer * n / 3) % 2, 300);
    let numbers = |writer: u64| (0..3000).filter(move |n| n / 5 % 4 != writer);
    let leader = lab.servers().into_iter().find(|server| server["leader"] == true).unwrap();
    let race = |writer: u64| {
        let series = create(&connect(lab), "run", Description::default()).unwrap();
        let frames = numbers(writer).map(|n| {
            if (writer, n) == (1, 1500) {
                lab.kill(leader["name"].as_str().unwrap());
            }
            std::thread::sleep(Duration::from_micros(200));
            (n, content(writer, n))
        });
        put(&series, 0, frames)
    };
    let results = std::thread::scope(|scope| {
        [0, 1, 2].map(|writer| scope.spawn(move || race(writer))).map(|it| it.join().unwrap())
    });
    let stored = block_on(open(&connect(lab), "run").unwrap().read(0, 0..3000)).unwrap();
    for (writer, results) in (0..).zip(results) {
        for (n, result) in numbers(writer).zip(results) {
            assert!(matches!(result, Ok(()) | Err(Error::Conflict(_))), "{result:?}");
            let has_won = stored[n as usize].clone().unwrap() == content(writer, n);
            assert_eq!(result.is_ok(), has_won, "frame {n} of writer {writer}");
        }
    }
}

#[test]
fn a_stuck_callback_delays_no_pack_and_a_flush_waits_only_for_earlier_frames() {
    let lab = &Lab::up("--servers 3");
    let series = &create(&connect(lab), "run", Description::default()).unwrap();
    let gate = Arc::new(Mutex::new(()));
    let passage = gate.clone();
    let writer = &series.writer(move |_| drop(passage.lock())).unwrap();
    let closed = gate.lock().unwrap();
    for number in 0..8 {
        writer.put(0, number, b"frame", 0).unwrap();
        eventually("the frame was stored", || block_on(series.get(0, number)).is_ok());
    }
    drop(closed);

    std::thread::scope(|scope| {
        let flushing = scope.spawn(|| (0..20).try_for_each(|_| writer.flush()));
        for number in (8..).take_while(|_| !flushing.is_finished()) {
            assert!(number < 500_000, "the flushes never end");
            writer.put(0, number, b"frame", 0).unwrap();
            std::thread::sleep(Duration::from_micros(100));
        }
        flushing.join().unwrap().unwrap();
    });
}

#[test]
fn bad_input_and_foreign_chunks_get_clear_errors() {
    let lab = &Lab::up("--servers 3");
    let client = &connect(lab);
    let says = |error: Option<Error>, words: &str| {
        let text = error.expect(words).to_string();
        assert!(text.contains(words), "no {words:?} in: {text}");
    };
    let array = Description::array;
    says(create(client, "run", array("uint12", &[2])).err(), "none of uint8");
    says(create(client, "run", array("uint64", &[u64::MAX; 2])).err(), "split it into modules");
    says(create(client, "run", Description { hosts: 0, ..Default::default() }).err(), "hosts is 0");
    says(create(client, &"x".repeat(218), Description::default()).err(), "at most 217 bytes");
    says(open(client, "run").err(), "not-found: run is no series");
    lab.put("other/series.json", b"{}");
    says(open(client, "other").err(), "lacks the key");
    says(create(client, "other", Description::default()).err(), "lacks the key");
    lab.put("newer/series.json", b"{\"chunkcast_series\": 2}");
    says(open(client, "newer").err(), "its format is 2");

    let longest = &create(client, &"x".repeat(217), Description::default()).unwrap();
    put_all(longest, 0, [(0, vec![1]), (1023, vec![2; MAX_FRAME_BYTES])]);
    let writer = longest.writer(drop).unwrap();
    says(writer.put(0, 1, &vec![0; MAX_FRAME_BYTES + 1], 0).err(), "split it into modules");

    let series = &create(client, "run", array("uint16", &[2])).unwrap();
    says(create(client, "run", array("int16", &[2])).err(), "conflict: run has another");
    let writer = series.writer(drop).unwrap();
    says(writer.put(0, 0, b"abc", 0).err(), "has 3 bytes");
    says(writer.put(1, 0, b"abcd", 0).err(), "modules 0 to 0, not 1");
    says(writer.put_block(0, FRAME_LIMIT - 1, 1, 4, b"abcdefgh", 0).err(), "numbered below");
    says(writer.put_block(0, 0, 1, 4, b"abcde", 0).err(), "no whole number");
    assert_eq!((writer.flush(), block_on(series.newest())), (Ok(()), Ok(None)));

    lab.put("run/series.pack.000000000000000.000.000000", b"not a pack at all");
    says(put(series, 0, [(3, b"abcd".into())]).remove(0).err(), "000000 has a name that belongs");
    says(block_on(series.get(0, 3)).err(), "it is no pack");
    says(block_on(series.survey()).err(), "it is no pack");
    says(block_on(series.follow(0).next()).err(), "it is no pack");
}

#[test]
fn the_command_line_writes_checks_and_reads_a_series_and_its_copy() {
    let lab = &Lab::up("--servers 3");
    let create = "series create run --shape 2,25 --dtype uint16 --hosts 2";
    lab.run(&format!("{create} --metadata {{\"energy\":12.398419843320026}}")).ok();
    lab.run(create).fails(7, "another description");
    lab.run("series create bad --shape 0 --dtype uint8").fails(2, "none of 0");
    lab.run("series show bad").fails(3, "bad is no series");

    let frames = frame(1, 1000);
    let turns = |first| Vec::from_iter(frames.chunks(100).skip(first).step_by(2)).concat();
    assert_eq!(lab.feed("series put run 0 - --step 2", &turns(0)).ok().text(), "run: 5 frames\n");
    lab.run("series end run 12").ok();
    assert_eq!(lab.run("series missing run").exits(3).text(), "1\n3\n5\n7\n9-11\n");
    lab.run("series get run 0-9").fails(3, "lacks frame 1");
    lab.feed("series put run 1 - --step 2", &turns(1)).ok();
    lab.feed("series put run 0 -", &frames).ok();
    lab.feed("series put run 1 -", &frames[..100]).fails(7, "other bytes");
    lab.feed("series put run 10 -", &frames[..99]).fails(2, "a frame that has 99 bytes");
    assert_eq!(lab.run("ls --missing run").exits(3).text(), "10-11\n");
    assert_eq!(lab.run("series get run 3").ok().stdout, frames[300..400]);
    assert_eq!(lab.run("series follow run --from 9 --timeout 3").ok().text(), "9\n");

    lab.run("get -r run -o archive").ok();
    lab.run("put copy archive").ok();
    assert_eq!(lab.run("series get copy 0-9").ok().stdout, frames);
    let shown = lab.run("series show copy --json").ok().json();
    assert_eq!((shown["end"].as_u64(), shown["newest"].as_u64()), (Some(12), Some(9)));
    assert_eq!(shown["metadata"]["energy"], 12.398419843320026);
}

#[test]
fn a_follower_that_rests_holds_up_no_other_read_of_its_client() {
    let lab = &Lab::up("--servers 3");
    let description = Description { modules: 8, block_frames: 4, ..Description::default() };
    let series = create(&connect(lab), "run", description).unwrap();
    let writer = series.writer(drop).unwrap();
    (0..800).for_each(|n| writer.put(n % 8, (n / 8).into(), &[7; 100_000], 0).unwrap());
    writer.flush().unwrap();
    let reading = std::thread::spawn(move || {
        let mut follower = series.follow(0);
        for _ in 0..100 {
            let frame = block_on(follower.next()).unwrap().unwrap();
            assert!(*block_on(series.get(0, frame.number)).unwrap() == [7; 100_000]);
        }
    });
    eventually("the reads ended", || reading.is_finished());
    reading.join().unwrap();
}

#[test]
fn a_pack_out_of_reach_keeps_a_follower_from_no_other_block() {
    let lab = &Lab::up("--servers 9 --repair-after 600");
    let description = Description { block_frames: 1, ..Description::default() };
    let series = &create(&connect(lab), "run", description).unwrap();
    let servers = lab.servers();
    let votes =
        |name: &String| servers.iter().any(|it| it["name"] == **name && it["voter"] == true);
    let store = |n: u64| {
        put_all(series, 0, [(n, vec![1])]);
        (n, lab.holders(&format!("run/series.pack.{n:015}.000.000000")))
    };
    let (hidden, holders) = (0..).map(store).find(|it| !it.1.iter().all(votes)).unwrap();
    lab.run(&format!("dev fault . pause {}", holders.join(","))).ok();
    let mut follower = series.with_timeout(Duration::from_secs(2)).follow(hidden);
    let mut comes = |number: u64| {
        let batch = block_on(follower.next_batch());
        batch.is_ok_and(|frames| frames.unwrap().iter().any(|it| it.number == number))
    };
    for number in hidden + 1..hidden + 3 {
        store(number);
        eventually("a later frame came", || comes(number));
    }
    lab.run("dev heal .").ok();
    eventually("the hidden frame came", || comes(hidden));
}

#[test]
fn a_writer_and_a_reader_outlive_a_recovery_that_loses_the_end_of_their_chain() {
    let lab = &Lab::up("--servers 9 --repair-after 600");
    let client = &connect(lab);
    let series = create(client, "run", Description::default()).unwrap();
    let writer = series.writer(drop).unwrap();
    let put_and_read = |n| {
        writer.put(0, n, &frame(n, 10), 0).and_then(|()| writer.flush()).unwrap();
        assert_eq!(block_on(series.get(0, n)).unwrap(), frame(n, 10));
    };
    (0..2).for_each(put_and_read);

    let mut lost = BTreeSet::from_iter(lab.holders("run/series.pack.000000000000000.000.000001"));
    lost.extend((0..5).map(|voter| format!("server:{voter}")));
    let lost = Vec::from_iter(lost).join(",");
    lab.run(&format!("dev fault . wipe {lost}")).ok();
    lost.split(',').for_each(|server| drop(lab.run(&format!("dev start . {server}"))));
    lab.run(&format!("recover --yes --lost {lost} --reopen run/")).ok();

    put_and_read(2);
    let newcomer = create(&connect(lab), "run", Description::default()).unwrap();
    assert_eq!(block_on(newcomer.get(0, 2)).unwrap(), frame(2, 10));
}

#[test]
fn frames_that_have_lost_their_description_are_unavailable_until_it_is_created_again() {
    let lab = &Lab::up("--servers 3");
    let client = &connect(lab);
    put_all(&create(client, "whole", Description::default()).unwrap(), 0, [(0, frame(0, 10))]);
    assert!(matches!(open(client, "run"), Err(Error::NotFound(_))));
    let name = "series.pack.000000000000000.000.000000";
    lab.put(&format!("run/{name}"), &lab.run(&format!("get whole/{name}")).ok().stdout);
    assert_eq!(open(client, "run").err(), Some(ClusterError::Unavailable.into()));
    let series = create(client, "run", Description::default()).unwrap();
    assert_eq!(block_on(series.get(0, 0)).unwrap(), frame(0, 10));
}

#[test]
fn frames_of_one_size_that_were_put_in_reverse_are_found() {
    let lab = &Lab::up("--servers 3");
    let series = create(&connect(lab), "run", Description::array("uint8", &[10])).unwrap();
    put_all(&series, 0, Vec::from_iter((0..200).rev().map(|n| (n, frame(n, 10)))));
    assert_eq!(block_on(series.get(0, 130)).unwrap(), frame(130, 10));
}

#[test]
fn recover_brings_back_the_frames_behind_a_pack_whose_record_is_lost() {
    let lab = &Lab::up("--servers 5");
    let client = &connect(lab);
    let [whole, series] =
        ["whole", "run"].map(|run| create(client, run, Description::default()).unwrap());
    (0..6).for_each(|n| put_all(&whole, 0, [(n, frame(n, 10))]));
    for link in [1, 4, 5] {
        let name = format!("series.pack.000000000000000.000.{link:06}");
        lab.put(&format!("run/{name}"), &lab.run(&format!("get whole/{name}")).ok().stdout);
    }
    lab.kill("server:4");
    lab.run("recover --yes --force --lost server:4 --timeout 60").ok();
    let hasty = series.with_timeout(Duration::from_secs(2));
    assert!(block_on(hasty.get(0, 4)).is_err_and(|error| error.is_transient()));
    assert!(put(&hasty, 0, [(5, frame(0, 10))])[0].as_ref().is_err_and(Error::is_transient));

    assert_eq!(lab.run("recover --reopen run/ --timeout 60").ok().text(), "");
    assert_eq!(lab.run("series missing run --timeout 60").exits(3).text(), "0\n2-3\n");
    assert_eq!(block_on(series.get(0, 3)), Err(chunkcast_client::Error::Unavailable.into()));
    let results = put(&series, 0, [(2, frame(2, 10)), (4, frame(4, 10)), (5, frame(0, 10))]);
    assert!(matches!(results[..], [Ok(()), Ok(()), Err(Error::Conflict(_))]), "{results:?}");
}

#[test]
fn a_writer_whose_buffer_stays_full_in_a_minority_says_no_majority() {
    let lab = &Lab::up("--servers 3");
    let client = &connect(lab);
    let description = Description { block_frames: 1, ..Description::default() };
    create(client, "run", description).unwrap();
    let (hasty, mut series) = (client.with_timeout(Duration::from_secs(3)), None);
    eventually("the series is open", || {
        series = open(&hasty, "run").ok();
        series.is_some()
    });
    ["server:0", "server:1"].into_iter().for_each(|name| lab.kill(name));
    eventually("the majority is lost", || {
        block_on(hasty.list("", None)).err() == Some(ClusterError::NoMajority)
    });
    // Answers that the callback has not taken keep the writer full.
    let gate = Arc::new(Mutex::new(()));
    let (options, wait) =
        (WriterOptions { outlast_refusals: false, ..Default::default() }, gate.clone());
    let writer = series.unwrap().writer_with(options, move |_| drop(wait.lock())).unwrap();
    let shut = gate.lock().unwrap();
    let mut numbers = 0..100_000;
    eventually("the full writer says no-majority", || {
        let refusal = numbers.find_map(|number| {
            std::thread::sleep(Duration::from_micros(200));
            writer.put(0, number, b"frame", 0).err()
        });
        refusal == Some(ClusterError::NoMajority.into())
    });
    drop(shut);
    writer.abandon();
}
