//! The test plays the event loop, and makes it look busy or idle by how fast its clock goes.

use std::thread::{self, ThreadId};
use std::time::Duration;

use chunkcast_net::{Driver, Fabric, Relieved};
use chunkcast_wire::*;
use rustix::time::{ClockId, clock_gettime};

use crate::puppet::*;

/// Opens a stream for each input, and closes one that says anything. Reports where it heard each.
struct Opener;

type Out = Outbox<(StreamId, ThreadId)>;

impl Core for Opener {
    type Input = ();
    type Effect = (StreamId, ThreadId);

    fn on_input(&mut self, _: Time, (): (), out: &mut Out) {
        let stream = out.net.open("127.0.0.1:1".parse().unwrap());
        out.effects.push((stream, thread::current().id()));
    }

    fn on_stream(&mut self, _: Time, stream: StreamId, _: StreamEvent, out: &mut Out) {
        out.net.close(stream);
        out.effects.push((stream, thread::current().id()));
    }

    fn poll(&mut self, _: Time, _: &mut Out) -> Time {
        Time::NEVER
    }
}

fn compute_for(span: Duration) {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let end = used() + span;
    while used() < end {}
}

#[test]
fn a_core_leaves_a_busy_event_loop_and_returns_with_nothing_lost_or_heard_after_a_close() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let driver = Driver::new(cluster.bind(Role::Reader, None).unwrap());
    let (mut core, mut out) = (Relieved::new(Opener, driver.handle()), Out::default());
    let (mut heard, mut ops, period) = (Vec::new(), Vec::new(), Duration::from_millis(100));
    let mut turn = |now, inputs, messages| {
        (0..inputs).for_each(|_| core.on_input(now, (), &mut out));
        for _ in 0..messages {
            let ping = StreamEvent::Message(Message::Ping);
            core.on_stream(now, StreamId::Accepted(1), ping, &mut out);
        }
        core.poll(now, &mut out);
        heard.extend(out.effects.drain(..).map(|(it, on)| (it, on == thread::current().id())));
        ops.extend(out.net.stream_ops.drain(..).map(|(stream, _)| stream));
    };
    let start = Time::ZERO + PATIENCE;
    turn(start, 1, 0);
    compute_for(period);
    turn(start + period, 1, 0);
    (0..100).for_each(|_| turn(start + period, 1000, 0));
    turn(start + period, 0, 3);
    turn(start + PATIENCE, 1, 0);
    turn(start + PATIENCE, 1, 0);

    let opened = |number| (StreamId::Opened(number), !(3..=100_003).contains(&number));
    let mut expected = Vec::from_iter((1..=100_004).map(opened));
    expected.insert(100_002, (StreamId::Accepted(1), false));
    assert!(heard == expected && ops.iter().eq(expected.iter().map(|(stream, _)| stream)));
}
