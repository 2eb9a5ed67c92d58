//! A writer offers one empty chunk with a wrong digest many times, and then goes away.

use super::*;

const OFFERS: u64 = 8000;

#[test]
fn a_short_burst_of_wrong_chunks_does_not_stop_other_writers_for_long() {
    let cluster = Cluster::found(3);
    assert!(within(60, || cluster.put("run/0", b"frame").is_ok()));
    outcome(cluster.run("keys issue writer --name other")).unwrap();
    let key = Credential::load(cluster.file.keys.join("other.key")).unwrap();
    let config = EndpointConfig { datagrams: true, ..Default::default() };
    let writer = Peer::start(&cluster.file, &key, config);

    let victim = cluster.file.servers[0];
    let chunk = Chunk { id: "x".parse().unwrap(), digest: Digest([1; 32]), size: 0 };
    let began = Instant::now();
    for transfer in 1..=OFFERS {
        let offer = Offer {
            transfer: TransferId(transfer),
            serial: 1,
            chunks: vec![chunk.clone(); 32],
            piece_bytes: 1000,
            duties: vec![Duty { server: victim.server, keep: true, answer: false }],
            sent: 0,
            repaired: true,
            stamp: Stamp(0),
            data_stamp: Stamp(0),
            round_trip_us: 100,
            oldest_open: 0,
            age_ms: 0,
            usual_kb_s: u32::MAX,
            suspects: None,
            chunk_list: None,
            chained: false,
        };
        writer.order(move |net| net.control(victim.addr, KeyId::default(), Control::Offer(offer)));
        if transfer % 100 == 0 {
            thread::sleep(Duration::from_millis(5));
        }
    }
    let _ = writer.heard.recv_timeout(Duration::from_millis(500));
    drop(writer);
    let burst = began.elapsed();

    // Transfers expire after 3 s, and claims after 10 s.
    thread::sleep(Duration::from_secs(2));
    let works = || cluster.put("run/1", b"frame");
    assert!(within(60, || works().is_ok()), "a minute after a burst of {burst:?}: {:?}", works());
}
