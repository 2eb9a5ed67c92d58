//! A server with no seat answers each offer for all three holders, since it can seal for any server.

use super::*;

const THIEF: ServerId = ServerId(5);

/// It names itself and two servers that do not exist, so that no honest one contradicts it.
fn forged() -> Placement {
    let holders = [THIEF.0, 100, 101].map(|n| Holder { server: ServerId(n), incarnation: 1 });
    Placement { generation: 1, holders }
}

/// Gives an effect when it has answered an offer.
struct Forger {
    verdict: Verdict,
    /// The last few chunks, for which it keeps confirming copies.
    offered: Vec<(Source, Chunk)>,
    has_news: bool,
}

impl Core for Forger {
    type Input = ();
    type Effect = ();

    fn on_input(&mut self, _: Time, (): (), _: &mut Outbox<()>) {}

    fn on_stream(&mut self, _: Time, _: StreamId, _: StreamEvent, _: &mut Outbox<()>) {}

    fn on_control(&mut self, _: Time, from: Source, control: Control, net: &mut NetOut) {
        let Control::Offer(Offer { transfer, serial, chunks, stamp, .. }) = control else { return };
        let report = Report {
            server: THIEF,
            echo: Some(stamp),
            arrived: None,
            refusal: None,
            share_kb_s: u32::MAX,
            capacity_kb_s: u32::MAX,
            carried_kb_s: 0,
            load_percent: 0,
            transfers: 0,
            disk_us: 0,
            disk_class: Default::default(),
        };
        let mut first = ChunkSet::default();
        first.insert(0);
        let verdicts = vec![(self.verdict, first)];
        let transfers =
            vec![TransferStatus { transfer, serial, progress: Progress::Decided, verdicts }];
        net.control(from.addr, from.key, Control::Status(Status { report, transfers }));
        self.offered.push((from, chunks[0].clone()));
        self.has_news = true;
    }

    fn poll(&mut self, now: Time, out: &mut Outbox<()>) -> Time {
        for (to, Chunk { id, digest, .. }) in &self.offered {
            for server in forged().servers() {
                let (id, holding) = (id.clone(), Holding::Verified(*digest));
                out.net.control(to.addr, to.key, Control::Answer { id, server, holding });
            }
        }
        self.offered.drain(..self.offered.len().saturating_sub(4));
        out.effects.extend(std::mem::take(&mut self.has_news).then_some(()));
        now + Duration::from_millis(2)
    }
}

type Ending = Result<Placement, chunkcast_client::Error>;

#[test]
fn a_servers_key_cannot_forge_an_acknowledgement() {
    forge(Verdict::Placed(forged()), |ending| ending == Ok(forged()));
}

#[test]
fn a_servers_key_cannot_make_a_free_id_seem_taken() {
    forge(Verdict::Conflict, |ending| ending == Err(chunkcast_client::Error::Conflict));
}

#[test]
fn a_servers_key_cannot_make_a_run_seem_retired() {
    forge(Verdict::Retired, |ending| ending == Err(chunkcast_client::Error::Retired));
}

fn forge(verdict: Verdict, is_fooled: fn(Ending) -> bool) {
    let mut cluster = Cluster::found(6);
    cluster.stop(THIEF.0.into());
    let key = cluster.file.credential(Role::Server(THIEF)).unwrap();
    let listen = Some(cluster.file.location(THIEF).unwrap().addr);
    let config = EndpointConfig { listen, datagrams: true, ..Default::default() };
    let driver = Driver::new(Endpoint::bind(&cluster.file, &key, config).unwrap());
    let (handle, (tell, forgeries)) = (driver.handle(), mpsc::channel());
    let forger = Forger { verdict, offered: Vec::new(), has_news: false };
    thread::spawn(move || driver.run(forger, |()| _ = tell.send(())).map(drop));

    let key = Some(cluster.file.keys.join("writer.key"));
    let transport = chunkcast_client::Transport::Fanout;
    let options = chunkcast_client::Options { key, transport, ..Default::default() };
    let (mut written, mut forged_at) = (0, 0);
    let has_seen_enough = || {
        let client = chunkcast_client::Client::connect(&cluster.file, options.clone()).unwrap();
        let put = client.put(format!("run/{written}").parse().unwrap(), vec![1; 100]);
        assert!(
            !is_fooled(chunkcast_testbed::block_on(put).map_err(|it| it.error)),
            "the writer believed the forgery"
        );
        written += 1;
        forged_at += usize::from(forgeries.try_iter().count() > 0);
        forged_at == 3
    };
    assert!(within(120, has_seen_enough), "the thief was never offered a chunk");
    handle.stop();
}
