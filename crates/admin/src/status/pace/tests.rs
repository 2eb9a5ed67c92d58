use chunkcast_wire::{
    Amount, DiskClass, DiskTime, Incarnations, Location, Member, Recent, Refusal, WriterReport,
    codec,
};

use super::*;

const READER: KeyFingerprint = KeyFingerprint(0xabc);

/// Zeros decode to the vitals of a server that refuses nothing and has done nothing.
pub(in crate::status) fn blank() -> Vitals {
    (1..1000).find_map(|length| codec::decode(&vec![0; length]).ok()).unwrap()
}

fn disk(disk: u8, class: DiskClass, ms: u32) -> Option<DiskTime> {
    Some(DiskTime { disk, class, write_us: 1000 * ms, is_last_only: false })
}

fn writer(id: u64, age_s: u64, change: impl FnOnce(&mut WriterReport)) -> ReportedWriter {
    let mut report = WriterReport { id, host: format!("host{id}"), ..WriterReport::default() };
    (report.mean_wait_us, report.longest_wait_us) = (20_000, 150_000);
    change(&mut report);
    let (key, age) = (KeyFingerprint(1), Duration::from_secs(age_s));
    ReportedWriter { key, beamline: Some("mx".into()), age, report }
}

/// Six servers that differ a little, a writer, and a reader that follows it.
fn well() -> Look {
    let mut look = Look::default();
    for n in 0..6u16 {
        let at = Location { server: ServerId(n), rack: n, addr: "10.0.0.1:1".parse().unwrap() };
        let member = Member { incarnations: Incarnations([1; _]), ..Member::unregistered(at) };
        look.servers.push(ServerStatus { member, up: true, session: 1, space: None });
        let recent = Recent {
            span_ms: 4000,
            kept_chunks: 60 + 20 * u64::from(n),
            kept_bytes: 300_000_000,
            served_bytes: 100_000_000,
            pieces: 60_000,
            nacks: 30 * u64::from(n),
            late_us: 1000 * u32::from(n),
            port_bytes_s: (n == 1).then_some(100_000_000),
            slowest_disk: disk(1, DiskClass::Flash, 2 + 4 * u32::from(n)),
            quickest_disk: disk(0, DiskClass::Flash, 2),
            readers: [Some((READER, 100_000_000)), None, None],
            ..Recent::default()
        };
        look.vitals.insert(at.server, Vitals { server: at.server, recent, ..blank() });
    }
    report(&mut look, 0, writer(0, 0, |_| ()));
    look
}

fn report(look: &mut Look, voter: u16, writer: ReportedWriter) {
    look.writers.entry(ServerId(voter)).or_default().get_or_insert_default().listed.push(writer);
}

#[test]
fn without_names_no_host_key_or_run_is_shown() {
    let mut look = well();
    look.key_names.extend([(KeyFingerprint(1), "secret-w".into()), (READER, "secret-r".into())]);
    let in_trouble = |it: &mut WriterReport| {
        (it.host, it.run, it.failed) = ("secret-host".into(), "secret/run".parse().ok(), 1)
    };
    report(&mut look, 1, writer(1, 0, in_trouble));
    assert!(Pace::judge(&look).to_json().to_string().contains("secret"));
    let pace = Pace::judge(&look.without_names());
    assert!(pace.writers_behind() == 1 && !pace.to_json().to_string().contains("secret"));
}

fn named(look: &Look) -> Vec<String> {
    let findings = Pace::judge(look).findings.into_iter();
    findings.map(|it| format!("{}: {}", it.kind.word(), it.name)).collect()
}

fn named_after(change: impl FnOnce(&mut Vitals)) -> Vec<String> {
    let mut look = well();
    change(look.vitals.get_mut(&ServerId(4)).unwrap());
    named(&look)
}

#[test]
fn nobody_is_named_in_a_well_cluster_or_an_empty_look() {
    assert_eq!([well(), Look::default()].map(|it| Pace::judge(&it).word()), ["well"; 2]);
}

#[test]
fn each_slowness_of_a_server_is_named_once_by_its_first_cause() {
    let avoided = |it: &mut Vitals| it.recent.kept_chunks = 3;
    let narrow = |it: &mut Vitals| (avoided(it), it.recent.port_bytes_s = Some(2_500_000)).0;
    let slow =
        |it: &mut Vitals| (narrow(it), it.recent.slowest_disk = disk(1, DiskClass::Flash, 200)).0;
    let late = |it: &mut Vitals| (slow(it), it.recent.late_us = 150_000).0;
    assert_eq!(named_after(avoided), ["server: server:4"]);
    assert_eq!(named_after(narrow), ["port: server:4"]);
    assert_eq!(named_after(slow), ["disk: server:4 disk 1"]);
    assert_eq!(named_after(late), ["server: server:4"]);
    assert_eq!(named_after(|it| it.recent.nacks = 3000), ["port: server:4"]);
    let mut look = well();
    look.vitals.remove(&ServerId(2));
    assert_eq!(named(&look), ["server: server:2"]);
}

#[test]
fn a_server_that_gets_few_chunks_for_a_known_reason_is_not_slow() {
    let reasons: [fn(&mut Vitals); 3] = [
        |it| it.refusal = Some(Refusal::NoSpace),
        |it| it.recent.span_ms = 1000,
        |it| {
            it.recent.disk_class = DiskClass::Hard;
            it.recent.slowest_disk = disk(1, DiskClass::Hard, 600);
        },
    ];
    for reason in reasons {
        assert_eq!(named_after(|it| (reason(it), it.recent.kept_chunks = 0).0), [""; 0]);
    }
    let mut look = well();
    (
        look.servers[4].member.draining,
        look.vitals.get_mut(&ServerId(4)).unwrap().recent.kept_chunks,
    ) = (true, 0);
    assert_eq!(named(&look), [""; 0]);
}

#[test]
fn a_sound_server_is_not_blamed_for_sharing_its_groups_with_a_slow_or_dead_one() {
    let mut look = well();
    look.vitals.get_mut(&ServerId(2)).unwrap().recent.kept_chunks = 0;
    look.vitals.get_mut(&ServerId(4)).unwrap().recent.late_us = 150_000;
    assert_eq!(named(&look), ["server: server:4"]);
    (look.servers[4].up, _) = (false, look.vitals.remove(&ServerId(4)));
    assert_eq!(named(&look), [""; 0]);
}

#[test]
fn one_slow_write_names_a_disk_only_while_the_others_are_busy() {
    let mut look = well();
    let last = disk(0, DiskClass::Flash, 300).map(|it| DiskTime { is_last_only: true, ..it });
    let vitals = look.vitals.get_mut(&ServerId(4)).unwrap();
    (vitals.recent.slowest_disk, vitals.working_disks) = (last, 1);
    assert_eq!(named(&look), ["disk: server:4 disk 0"]);
    look.vitals.values_mut().for_each(|it| it.recent.kept_chunks = 5);
    assert_eq!(named(&look), [""; 0]);
}

#[test]
fn a_port_that_could_carry_far_more_than_the_load_is_not_slow() {
    let named = named_after(|it| {
        (it.recent.kept_chunks, it.recent.port_bytes_s) = (20, Some(1_580_000_000_000));
    });
    assert_eq!(named, [""; 0]);
}

#[test]
fn what_slows_every_server_blames_none() {
    let mut look = well();
    for Vitals { recent, .. } in look.vitals.values_mut() {
        (recent.late_us, recent.nacks, recent.port_bytes_s) = (90_000, 9000, Some(1_000_000));
        recent.slowest_disk = disk(0, DiskClass::Flash, 900);
    }
    assert_eq!(named(&look), [""; 0]);
}

#[test]
fn a_writer_that_may_lose_frames_is_never_well() {
    let troubles = [
        writer(1, 0, |it| it.longest_wait_us = 500_000),
        writer(1, 0, |it| it.mean_wait_us = 250_000),
        writer(1, 0, |it| it.failed = 1),
        writer(1, 0, |it| it.queued.is_full = true),
        writer(1, 0, |it| it.queued.amount = Amount { chunks: 9, bytes: u64::MAX }),
        writer(1, 3, |_| ()),
    ];
    for trouble in troubles {
        let mut look = well();
        report(&mut look, 1, trouble);
        let pace = Pace::judge(&look);
        assert_eq!(named(&look), ["writer: host1 pid 0 of mx"]);
        assert_eq!((pace.word(), &*pace.caveat()), ("behind", ", but a writer is behind"));
    }
    let mut look = well();
    look.writers.insert(ServerId(1), None);
    assert_eq!(Pace::judge(&look).word(), "unknown");
}

#[test]
fn a_writer_that_has_moved_is_judged_by_its_newest_report_and_no_other_key_can_give_that() {
    let mut look = well();
    report(&mut look, 1, writer(0, 9, |_| ()));
    assert_eq!(named(&look), [""; 0]);
    report(&mut look, 2, ReportedWriter { key: KeyFingerprint(2), ..writer(0, 9, |_| ()) });
    assert_eq!(named(&look), ["writer: host0 pid 0 of mx"]);
}

#[test]
fn a_greedy_reader_is_named_by_its_key_but_not_while_nobody_writes() {
    let mut look = well();
    for Vitals { recent, .. } in look.vitals.values_mut() {
        (recent.served_bytes, recent.readers[0]) = (900_000_000, Some((READER, 800_000_000)));
    }
    assert_eq!(named(&look), ["reader: key 0000000000000abc"]);
    look.key_names.insert(READER, "analysis".into());
    assert_eq!(named(&look), ["reader: key analysis"]);
    look.vitals.values_mut().for_each(|it| it.recent.kept_bytes = 0);
    assert_eq!(named(&look), [""; 0]);
}

#[test]
fn many_writers_that_are_behind_do_not_hide_the_cause() {
    let mut look = well();
    (1..100).for_each(|id| report(&mut look, 1, writer(id, 0, |it| it.failed = 1)));
    look.vitals.get_mut(&ServerId(4)).unwrap().recent.late_us = 150_000;
    let lines = Pace::judge(&look).lines();
    assert_eq!(lines.lines().count(), 7, "{lines}");
    assert!(lines.ends_with("Slow     server:4 runs 150 ms late, and others 2.0 ms\n"), "{lines}");
}
