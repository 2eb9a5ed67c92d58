//! Random schedules of losses and recoveries.

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::*;

/// Servers with two disks each, none of which is ever destroyed. So every chunk keeps its copies.
struct Schedule {
    lab: Lab,
    rng: SmallRng,
    /// The chunks that were acknowledged or read. Each one's bytes are its ID.
    known: Vec<String>,
    /// Ends with the step that broke a promise, if one does.
    steps: Vec<String>,
}

impl Schedule {
    const SERVERS: u16 = 7;
    const CUT_OFF: &str = "writer:1";
    const ELSEWHERE: &str = "writer:0";

    fn run(seed: u64, steps: usize) {
        let lab = Lab::up(&format!("--servers {} --repair-after 600", Self::SERVERS));
        lab.run("dev down .").ok();
        (0..Self::SERVERS).for_each(|number| add_second_disk(&lab, number));
        lab.run("dev up .").ok();
        let known = Vec::from_iter((0..8).map(|n| format!("run/{n}")));
        known.iter().for_each(|id| drop(lab.put(id, id.as_bytes())));
        let (rng, first) = (SmallRng::seed_from_u64(seed), vec![format!("seed {seed}")]);
        let mut schedule = Schedule { lab, rng, known, steps: first };
        schedule.lose_logs();
        for _ in 0..steps {
            schedule.step();
            schedule.check();
        }
        schedule.finish();
    }

    fn some_servers(&mut self, counts: std::ops::Range<usize>) -> Vec<u16> {
        let count = self.rng.random_range(counts);
        (0..Self::SERVERS).choose_multiple(&mut self.rng, count)
    }

    fn kill(&self, servers: &[u16]) {
        let target = Vec::from_iter(servers.iter().map(|it| format!("server:{it}"))).join(",");
        self.lab.run(&format!("dev fault . kill {target}")).ok();
    }

    /// The power fails. Most voters lose their logs, some servers stay off, and one lacks a disk.
    fn lose_logs(&mut self) {
        let (kept, off) = (self.some_servers(0..3), self.some_servers(0..3));
        let short = self.some_servers(0..2);
        self.steps.push(format!("logs lost but on {kept:?}, {off:?} off, {short:?} lack a disk"));
        self.kill(&Vec::from_iter(0..Self::SERVERS));
        for server in 0..Self::SERVERS {
            set_second_disk(&self.lab, server, !short.contains(&server));
            if !kept.contains(&server) {
                lose_log(&self.lab, server);
            }
        }
        start_together(&self.lab, (0..Self::SERVERS).filter(|it| !off.contains(it)));
    }

    /// Runs it on these hosts at once, and kills it at a random time unless it has ended.
    fn recover(&mut self, hosts: &[&str]) {
        let force = if self.rng.random_ratio(1, 4) { "--force" } else { "" };
        let millis = self.rng.random_range(0..6000);
        self.steps.push(format!("recover {force} on {hosts:?} for {millis} ms"));
        let spawn = |host| {
            let mut command = self.lab.command(&format!("recover --yes --timeout 1 {force}"));
            command.env("CHUNKCAST_HOST", host).stdout(Stdio::null()).stderr(Stdio::null());
            command.spawn().unwrap()
        };
        let running = Vec::from_iter(hosts.iter().map(spawn));
        std::thread::sleep(Duration::from_millis(millis));
        for mut command in running {
            command.kill().and_then(|()| command.wait()).unwrap();
        }
    }

    fn step(&mut self) {
        match self.rng.random_range(0..8) {
            0 => self.lose_logs(),
            1 => {
                let servers = self.some_servers(1..3);
                self.steps.push(format!("{servers:?} off"));
                self.kill(&servers);
            }
            2 | 3 => self.bring_back(),
            4 | 5 => {
                let side = self.some_servers(1..5);
                self.steps.push(format!("{side:?} cut off"));
                let side: String = side.iter().map(|it| format!("server:{it},")).collect();
                self.lab.run("dev heal .").ok();
                self.lab.run(&format!("dev fault . partition {side}{}", Self::CUT_OFF)).ok();
                self.recover(&[Self::CUT_OFF, Self::ELSEWHERE]);
            }
            _ => self.recover(&[Self::ELSEWHERE]),
        }
    }

    fn bring_back(&mut self) {
        self.steps.push("all is back".into());
        self.lab.run("dev heal .").ok();
        for server in 0..Self::SERVERS {
            if self.lab.dir().join(format!("aside-{server}")).exists() {
                self.kill(&[server]);
                set_second_disk(&self.lab, server, true);
            }
        }
        start_together(&self.lab, 0..Self::SERVERS);
    }

    /// On both sides of any cut, reads every known chunk, tries to change some, and writes a new one.
    fn check(&mut self) {
        let (lab, steps, known) = (&self.lab, &self.steps, &self.known);
        let check_from = |host| {
            let at = move |line: String, input: &[u8]| lab.feed_at(host, &line, input);
            let new = format!("new/{}-{host}", steps.len());
            std::thread::scope(|scope| {
                for (number, id) in known.iter().enumerate() {
                    scope.spawn(move || {
                        let read = at(format!("get {id} --timeout 1"), b"");
                        let is_right = (4..=6).contains(&read.code) || read.stdout == id.as_bytes();
                        assert!(is_right, "{id} on {host}: exit {} after {steps:#?}", read.code);
                        let change = || at(format!("put {id} - --timeout 1"), b"other").code == 0;
                        assert!(number % 4 != 0 || !change(), "{id} changed after {steps:#?}");
                    });
                }
                (at(format!("put {new} - --timeout 1"), new.as_bytes()).code == 0).then_some(new)
            })
        };
        let written = std::thread::scope(|scope| {
            let sides =
                [Self::CUT_OFF, Self::ELSEWHERE].map(|it| scope.spawn(move || check_from(it)));
            sides.map(|side| side.join().unwrap())
        });
        self.known.extend(written.into_iter().flatten());
    }

    fn finish(&mut self) {
        self.bring_back();
        let lab = &self.lab;
        eventually(
            &format!("one log is open and has every server, after {:#?}", self.steps),
            || {
                let (recover, status) = (lab.run("recover --yes"), lab.run("status").text());
                println!("{}{status}", recover.stderr);
                status.starts_with("Health   healthy")
            },
        );
        self.known.iter().for_each(|id| lab.assert_holds(id, id.as_bytes()));
        lab.put("last", b"writes are back");
    }
}

/// `CHUNKCAST_RECOVERY_SEEDS=10..50` runs others. Timing differs from run to run.
#[test]
fn random_schedules_of_recoveries_never_deny_or_change_a_chunk() {
    let seeds = std::env::var("CHUNKCAST_RECOVERY_SEEDS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").expect("a range, like 10..50");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(|seed| Schedule::run(seed, 6));
}
