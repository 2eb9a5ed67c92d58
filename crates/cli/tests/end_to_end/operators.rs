//! What an operator sees: metrics, health checks, alerts, the status page and `doctor`.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::Value;

use crate::lab::{Lab, eventually, finish, frame, has_namespaces, has_program};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const BEAMLINE_ALERTS: &str = include_str!("../../../../deploy/alerts-beamlines.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana.json");
const RUNBOOKS: &str = include_str!("../../../../docs/operate/runbooks.md");

/// A command that runs until its test ends.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Starts the status page, and gives its address.
fn status_page(lab: &Lab) -> (Running, String) {
    let mut command = lab.command("status --listen 127.0.0.1:0 --key keys/reader.key");
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (Running(child), url.trim_start_matches("http://").trim_end_matches('/').into())
}

/// The whole response, or nothing.
fn get(addr: &str, path: &str) -> String {
    let mut response = String::new();
    let _ = TcpStream::connect(addr).and_then(|mut stream| {
        stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: {addr}\r\n\r\n").as_bytes())?;
        stream.read_to_string(&mut response)
    });
    response
}

fn metric(addr: &str, series: &str) -> Option<f64> {
    let text = get(addr, "/metrics");
    text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

/// Readers do not know of each other, so this needs no agreement between them.
#[test]
fn reads_of_a_hot_chunk_spread_over_its_three_holders() {
    const SIZE: u32 = 300_000;
    const READERS: usize = 4;
    const READS_EACH: usize = 75;
    let lab = Lab::up("--servers 6");
    let holders = lab.put("hot/0", &frame(0, SIZE));
    std::thread::scope(|scope| {
        for _ in 0..READERS {
            scope
                .spawn(|| (0..READS_EACH).for_each(|_| lab.assert_holds("hot/0", &frame(0, SIZE))));
        }
    });
    let servers = lab.servers();
    let served = |holder: &String| {
        let server = servers.iter().find(|it| it["name"] == *holder).unwrap();
        metric(server["metrics"].as_str().unwrap(), "chunkcast_served_bytes_total").unwrap()
    };
    let least = (READERS * READS_EACH) as f64 * f64::from(SIZE);
    eventually("every read was counted", || holders.iter().map(served).sum::<f64>() >= least);
    let bytes = Vec::from_iter(holders.iter().map(served));
    assert!(bytes.iter().all(|&it| it <= bytes.iter().sum::<f64>() / 2.0), "{bytes:?}");
}

#[test]
fn status_and_metrics_show_each_servers_version() {
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    let lab = Lab::up("--servers 6");
    eventually("status had it", || {
        lab.run("status --json").ok().json()["servers"][5]["version"] == VERSION
    });
    let series = format!("chunkcast_build_info{{version=\"{VERSION}\"}}");
    assert_eq!(metric(lab.servers()[5]["metrics"].as_str().unwrap(), &series), Some(1.0));
}

#[test]
fn metrics_and_health_follow_a_write_and_the_loss_of_the_majority() {
    let lab = Lab::up("--servers 6");
    let (_page, cluster) = status_page(&lab);
    let servers = lab.servers();
    let addr = |server: &Value| server["metrics"].as_str().unwrap().to_owned();
    let holder = lab.put("secret/1", &frame(1, 100_000)).remove(0);
    let holder = addr(servers.iter().find(|it| it["name"] == holder).unwrap());
    eventually("the write was counted", || {
        metric(&holder, "chunkcast_kept_bytes_total") >= Some(100_000.0)
            && metric(&holder, "chunkcast_decided_seconds_bucket{le=\"+Inf\"}") >= Some(1.0)
            && metric(&cluster, "chunkcast_cluster_bytes") == Some(100_000.0)
    });
    eventually("it was ready", || get(&holder, "/ready").starts_with("HTTP/1.1 200"));
    let policy = "[[rule]]\nruns = 'none/*'\narchive = 'tape'\narchive_after_s = 3600\n";
    std::fs::write(lab.dir().join("policy.toml"), policy).unwrap();
    let tier = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let _tier =
        Running(lab.command(&format!("tier policy.toml --metrics {tier}")).spawn().unwrap());
    let groups = Vec::from_iter(ALERTS.split("\n  - name: chunkcast-").skip(1));
    let sources = [("cluster", &cluster), ("servers", &holder), ("tier", &tier)];
    assert_eq!(groups.len(), sources.len());
    for (group, (name, source)) in groups.into_iter().zip(sources) {
        assert!(group.starts_with(name));
        eventually(&format!("{name} served every metric that its alerts use, and no ID"), || {
            let served = get(source, "/metrics");
            let words = group.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
            let is_served =
                |name| [' ', '{'].iter().any(|end| served.contains(&format!("\n{name}{end}")));
            words.filter(|it| it.starts_with("chunkcast_")).all(is_served)
                && !served.contains("secret")
        });
    }

    let (voters, others): (Vec<_>, Vec<_>) = servers.iter().partition(|it| it["voter"] == true);
    voters[..3].iter().for_each(|voter| lab.kill(voter["name"].as_str().unwrap()));
    eventually("the loss showed", || {
        let ready = get(&addr(others[0]), "/ready");
        ready.starts_with("HTTP/1.1 503")
            && ready.contains("majority")
            && get(&addr(others[0]), "/live").starts_with("HTTP/1.1 200")
            && metric(&cluster, "chunkcast_cluster_has_leader") == Some(0.0)
    });
    assert_eq!(metric(&cluster, "chunkcast_cluster_bytes"), None);

    let config = voters[0]["config"].as_str().unwrap();
    let mut command = lab.command(&format!("server {config} --json"));
    let mut again = Running(command.stderr(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(again.0.stderr.take().unwrap()).lines();
    let mut logged = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    assert!(logged.any(|it| it["message"] == "serving" && it["server"] == voters[0]["name"]));
}

#[test]
fn the_alerts_pass_promtool_and_name_real_runbooks() {
    for heading in ALERTS.lines().filter_map(|line| line.trim().strip_prefix("runbook: ")) {
        assert!(RUNBOOKS.contains(&format!("\n## {heading}\n")), "{heading}");
    }
    if has_program("promtool") {
        let deploy = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy");
        for line in ["check config prometheus.yml", "test rules alerts-test.yml"] {
            finish(Command::new("promtool").args(line.split(' ')).current_dir(&deploy), &[]).ok();
        }
    }
}

#[test]
fn a_browser_shows_the_chunks_the_racks_and_a_dead_server() {
    if !has_program("chromium") {
        return;
    }
    let lab = Lab::up("--servers 6 --repair-after 600");
    let (_page, addr) = status_page(&lab);
    lab.put("run/1", &frame(1, 2_500_000));
    lab.kill("server:5");
    let mut browser = Command::new("chromium");
    let flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-sync --dump-dom \
                 --disable-background-networking --disable-component-update --virtual-time-budget=900";
    browser
        .args(flags.split(' '))
        .args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    browser.arg(format!("--user-data-dir={}", lab.dir().join("browser").display()));
    browser.arg(format!("http://{addr}/"));
    eventually("the server was missed", || get(&addr, "/status.json").contains("\"down\""));
    eventually("the page showed it all", || {
        let page = finish(&mut browser, &[]).ok().text();
        let shown = [">degraded<", "1 chunk, 2.5 MB", "5 up, 1 down", ">rack 5<", "<td>server:5<"];
        shown.iter().all(|words| page.contains(words))
    });
}

#[test]
fn metrics_and_the_page_show_each_beamline_and_name_no_run() {
    let lab = Lab::up("--servers 6");
    lab.run("keys issue writer --name eiger --prefix mx/secret").ok();
    lab.run("quota set mx --bytes 120kB").ok();
    lab.put("secret/0", &frame(0, 7000));
    let (_page, page) = status_page(&lab);
    let line = "put mx/secret/0 - --key keys/eiger.key --timeout 60";
    let beamline = || {
        let response = get(&page, "/status.json");
        let body = response.split_once("\r\n\r\n").unwrap_or_default().1;
        serde_json::from_str::<Value>(body).unwrap_or_default()["beamlines"]["mx"].take()
    };
    eventually("the page had the beamline's rates, wait and space", || {
        lab.feed(line, &frame(1, 100_000)).ok();
        lab.run("get mx/secret/0 --key keys/eiger.key").ok();
        let (shown, figures) = (beamline(), ["kept_bytes_s", "served_bytes_s", "decided_p99_ms"]);
        figures.iter().all(|it| shown[it].as_f64() > Some(0.0)) && shown["bytes"] == 100_000
    });
    let used = metric(&page, "chunkcast_cluster_quota_used_bytes{prefix=\"mx/\"}");
    assert_eq!(used, Some(100_000.0));

    let mut served = get(&page, "/metrics") + &get(&page, "/status.json");
    for server in lab.servers() {
        let addr = server["metrics"].as_str().unwrap();
        let kept = |name| {
            metric(addr, &format!("chunkcast_beamline_kept_bytes_total{{beamline=\"{name}\"}}"))
        };
        assert!(kept("(other)") < Some(100_000.0) && kept("mx").unwrap_or(0.0) % 100_000.0 == 0.0);
        served += &get(addr, "/metrics");
    }
    let mut gateway = lab.command("s3 --listen 127.0.0.1:0 --metrics 127.0.0.1:0");
    gateway.envs([("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "test")]);
    let detector = TcpListener::bind("127.0.0.1:0").unwrap();
    let options = "--run mx/secret --spool spool --metrics 127.0.0.1:0";
    let receiver = format!("ingest dectris tcp://{} {options}", detector.local_addr().unwrap());
    for mut command in [gateway, lab.command(&receiver)] {
        let (output, end) = std::io::pipe().unwrap();
        let _running =
            Running(command.stdout(end.try_clone().unwrap()).stderr(end).spawn().unwrap());
        drop(command);
        let addr_in =
            |line: String| Some(line.split_once("//")?.1.strip_suffix("/metrics")?.to_owned());
        let addr = BufReader::new(&output).lines().map(Result::unwrap).find_map(addr_in).unwrap();
        served += &get(&addr, "/metrics");
    }
    assert!(!served.contains("secret"));
    let is_separator = |it: char| !it.is_ascii_alphanumeric() && it != '_';
    let words = [BEAMLINE_ALERTS, DASHBOARD].into_iter().flat_map(|it| it.split(is_separator));
    for name in words.filter(|it| it.starts_with("chunkcast_")) {
        assert!([' ', '{'].iter().any(|end| served.contains(&format!("\n{name}{end}"))), "{name}");
    }
}

#[test]
fn the_beamlines_alerts_and_the_dashboards_queries_pass_promtool() {
    for heading in BEAMLINE_ALERTS.lines().filter_map(|it| it.trim().strip_prefix("runbook: ")) {
        assert!(RUNBOOKS.contains(&format!("\n## {heading}\n")), "{heading}");
    }
    if !has_program("promtool") {
        return;
    }
    let dashboard: Value =
        serde_json::from_str(&DASHBOARD.replace("$__rate_interval", "1m")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let queries = panels.filter_map(|it| it["targets"].as_array()).flatten().enumerate();
    let rules =
        queries.map(|(n, it)| serde_json::json!({ "record": format!("q{n}"), "expr": it["expr"] }));
    let rules =
        serde_json::json!({ "groups": [{ "name": "all", "rules": Vec::from_iter(rules) }] });
    let mut file = tempfile::NamedTempFile::new().unwrap();
    write!(file, "{rules}").unwrap();
    finish(Command::new("promtool").args(["check", "rules"]).arg(file.path()), &[]).ok();
    let tests =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/alerts-beamlines-test.yml");
    finish(Command::new("promtool").args(["test", "rules"]).arg(tests), &[]).ok();
}

/// The checks that failed, each with what it found and its remedy.
fn failures(lab: &Lab) -> Vec<String> {
    let ran = lab.run("doctor --json --data . --timeout 60 --host writer:0");
    let findings = ran.json();
    let failed = findings.as_array().unwrap().iter().filter(|it| it["grade"] == "failed");
    let words =
        |it: &Value| ["check", "found", "remedy"].map(|key| it[key].as_str().unwrap()).join(": ");
    let failed: Vec<_> = failed.map(words).collect();
    ran.exits(i32::from(!failed.is_empty()));
    failed
}

#[test]
fn the_doctor_passes_a_sound_cluster_and_names_a_server_that_is_cut_off() {
    let lab = Lab::up("--servers 7 --repair-after 600");
    eventually("all was well", || failures(&lab).is_empty());
    assert_eq!(lab.run("doctor --timeout 60").text().matches("GB/s, bounded by its").count(), 2);
    lab.run("dev fault . partition server:6").ok();
    assert!(failures(&lab)[0].starts_with("servers: no answer from server:6: "));
}

#[test]
fn the_doctor_finds_a_port_without_multicast_and_one_with_a_small_mtu() {
    if !has_namespaces() {
        return;
    }
    let lab = Lab::up("--servers 7 --fabric multicast --repair-after 600");
    eventually("all was well", || failures(&lab).is_empty());
    let bridge = chunkcast_testbed::Cluster::open(lab.dir()).unwrap().bridge().unwrap();
    bridge
        .configure(
            "link set side type bridge mcast_snooping 0\n\
             link set server-6 type bridge_slave mcast_flood off\n\
             link set server-5 mtu 1420",
        )
        .unwrap();
    let [multicast, mtu] = failures(&lab).try_into().unwrap();
    assert!(multicast.starts_with("multicast: server:6 did not hear 239."), "{multicast}");
    assert!(mtu.contains("do not reach server:5: ") && mtu.contains("mtu = 1400"), "{mtu}");
}

/// A switch whose snooping table has room for the groups and their halves alone does that.
#[test]
fn the_doctor_finds_a_trio_that_multicast_does_not_reach() {
    if !has_namespaces() {
        return;
    }
    let lab = Lab::up("--servers 7 --racks 7 --fabric multicast");
    eventually("all was well", || failures(&lab).is_empty());
    let astray = "ip neighbour replace 239.192.1.47 lladdr 02:00:00:00:00:01 dev eth0";
    lab.run(&format!("dev exec . -- {astray}")).ok();
    let ran = lab.run("doctor --timeout 60");
    assert!(ran.text().contains("did not hear 239.192.1.47"), "{}", ran.text());
}

#[test]
fn a_voter_moves_to_a_disk_of_its_own_and_keeps_its_seat() {
    let lab = Lab::up("--servers 5");
    lab.put("run/1", b"frame");
    lab.run("dev down .").ok();
    let home = lab.dir().join("server-0");
    let settings = std::fs::read_to_string(home.join("server.toml")).unwrap();
    std::fs::write(home.join("server.toml"), format!("voter_data = 'own'\n{settings}")).unwrap();
    lab.run("server server-0/server.toml").fails(2, "move that folder");

    std::fs::create_dir(home.join("own")).unwrap();
    std::fs::rename(home.join("data/voter"), home.join("own/voter")).unwrap();
    let seat = std::fs::read(home.join("own/voter/seat")).unwrap();
    lab.run("dev up .").ok();
    eventually("all five vote", || lab.run("status --json").ok().json()["health"] == "healthy");
    assert_eq!(std::fs::read(home.join("own/voter/seat")).unwrap(), seat);
    assert!(!home.join("data/voter").exists());
}

#[test]
fn a_relay_serves_metrics() {
    let dir = tempfile::tempdir().unwrap();
    let ip = format!("127.{}.{}.3", rand::random_range(1..255), rand::random_range(1..255));
    let file = format!("listen = '{ip}:7400'\nmetrics = '{ip}:7402'");
    std::fs::write(dir.path().join("relay.toml"), file).unwrap();
    let mut relay = crate::lab::command(dir.path(), "relay relay.toml");
    let mut relay = relay.stderr(Stdio::piped()).spawn().unwrap();
    let is_up = |line: std::io::Result<String>| line.unwrap().contains("the relay is up");
    assert!(BufReader::new(relay.stderr.take().unwrap()).lines().any(is_up));
    let mut stream = TcpStream::connect(format!("{ip}:7402")).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    let sheet = std::io::read_to_string(stream);
    relay.kill().and_then(|()| relay.wait()).unwrap();
    assert!(sheet.unwrap().contains("chunkcast_relay_delivered_bytes_total 0"));
}

#[test]
fn upgrade_status_names_each_servers_release_and_finish_has_nothing_to_do() {
    let lab = Lab::up("--servers 6");
    let status = || lab.run("upgrade status --json").ok().json();
    eventually("the log had it", || status()["nodes"][5]["release"] == env!("CARGO_PKG_VERSION"));
    assert_eq!(status()["nodes"][5]["name"], "server:5");
    eventually("a new cluster ran the newest version", || status()["active"] == 2);
    assert_eq!(status()["nodes"][5]["supports"], serde_json::json!([1, 2]));
    assert_eq!(lab.run("upgrade finish --yes --json").ok().json()["active"], 2);
}
