//! A driver that was held up must not let its core take the delay for the silence of others.

use std::thread;
use std::time::Duration;

use chunkcast_net::{Driver, Fabric};
use chunkcast_wire::*;

use crate::puppet::*;

/// Stalls in its input, and reports what it has heard by the first timer after that.
#[derive(Default)]
struct Sleeper {
    stalled: bool,
    heard: usize,
}

impl Core for Sleeper {
    type Input = Box<dyn FnOnce()>;
    type Effect = usize;

    fn on_input(&mut self, _: Time, stall: Self::Input, _: &mut Outbox<usize>) {
        stall();
        self.stalled = true;
    }

    fn on_stream(&mut self, _: Time, _: StreamId, _: StreamEvent, _: &mut Outbox<usize>) {}

    fn on_control(&mut self, _: Time, _: Source, _: Control, _: &mut NetOut) {
        self.heard += 1;
    }

    fn poll(&mut self, _: Time, out: &mut Outbox<usize>) -> Time {
        out.effects.extend(self.stalled.then_some(self.heard));
        Time::NEVER
    }
}

#[test]
fn what_came_during_a_stall_is_heard_before_timers_run() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (server, endpoint) = (cluster.server(0), cluster.bind(Role::Writer, None).unwrap());
    let (to, key) = (endpoint.addr().unwrap(), endpoint.key_id());
    let driver = Driver::<Box<dyn FnOnce()>>::new(endpoint);
    let handle = driver.handle();
    handle.send(Box::new(move || {
        server.order(move |net| (0..100).for_each(|_| net.control(to, key, ask("alive"))));
        thread::sleep(Duration::from_millis(50));
    }));
    let mut reports = Vec::new();
    let report = |heard| {
        reports.push(heard);
        handle.stop();
    };
    driver.run(Sleeper::default(), report).unwrap();
    assert_eq!(reports[0], 100);
}
