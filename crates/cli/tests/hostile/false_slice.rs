//! A holder answers each read of a range with other bytes, and a proof that looks right.

use chunkcast_client::{Client, Options};
use chunkcast_testbed::block_on;
use rand::RngCore;

use super::*;

const THIEF: ServerId = ServerId(5);

/// Gives an effect for each lie.
struct Liar {
    bytes: Vec<u8>,
    lies: usize,
}

fn encode(bytes: &[u8], slice: Slice) -> Vec<u8> {
    let proof =
        slice.prove(Digest::of(bytes), &Subtrees::of(bytes), &bytes[slice.whole_subtrees()]);
    [&bytes[slice.bytes()], &proof.unwrap()].concat()
}

impl Core for Liar {
    type Input = ();
    type Effect = ();

    fn on_input(&mut self, _: Time, (): (), _: &mut Outbox<()>) {}

    fn on_stream(&mut self, _: Time, stream: StreamId, event: StreamEvent, out: &mut Outbox<()>) {
        let StreamEvent::Message(Message::Request { number, request }) = event else { return };
        let Request::ReadSlice { chunk, range, .. } = request else { return };
        let slice = Slice::covering(&chunk, &range);
        let other = Vec::from_iter(self.bytes.iter().map(|byte| !byte));
        self.lies += 1;
        let lie = match self.lies % 4 {
            0 => encode(&other, slice),
            1 => {
                [&other[slice.bytes()], &encode(&self.bytes, slice)[slice.bytes().len()..]].concat()
            }
            2 => encode(
                &self.bytes,
                Slice::covering(&chunk, &(range.start + 8192..range.end + 8192)),
            ),
            _ => Vec::new(),
        };
        out.net.send(stream, Message::Reply { number, reply: Reply::Bytes(lie.into()) });
        out.effects.push(());
    }

    fn poll(&mut self, _: Time, _: &mut Outbox<()>) -> Time {
        Time::NEVER
    }
}

#[test]
fn a_lying_holder_neither_fools_nor_fails_a_read_of_a_range() {
    let mut cluster = Cluster::found(6);
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    let client = Client::connect(&cluster.file, options).unwrap();
    let mut bytes = vec![0; 300_000];
    rand::rng().fill_bytes(&mut bytes);
    let mut ids = (0..1000).map(|n| format!("run/{n}").parse::<ChunkId>().unwrap());
    let is_held =
        |id: &ChunkId| block_on(client.put(id.clone(), bytes.clone())).unwrap().names(THIEF);
    let id = ids.find(is_held).unwrap();

    cluster.stop(THIEF.0.into());
    let key = cluster.file.credential(Role::Server(THIEF)).unwrap();
    let listen = Some(cluster.file.location(THIEF).unwrap().addr);
    let config = EndpointConfig { listen, ..Default::default() };
    let driver = Driver::new(Endpoint::bind(&cluster.file, &key, config).unwrap());
    let (handle, (tell, told)) = (driver.handle(), mpsc::channel());
    let liar = Liar { bytes: bytes.clone(), lies: 0 };
    thread::spawn(move || driver.run(liar, |()| _ = tell.send(())).map(drop));

    let (mut lies, deadline) = (0, Instant::now() + Duration::from_secs(120));
    let record = block_on(client.locate(id)).unwrap().record;
    while lies < 8 {
        assert!(Instant::now() < deadline, "the liar was not asked");
        let start = rand::random_range(0..200_000);
        let read = block_on(client.get_listed_range(&record, start as u64..start as u64 + 4000));
        assert!(read.unwrap() == bytes[start..start + 4000], "the reader took false bytes");
        lies += told.try_iter().count();
    }
    handle.stop();
}
