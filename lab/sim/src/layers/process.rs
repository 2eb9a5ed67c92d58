//! A process that runs a program on the real `Client`, with a runtime and a clock of its own.

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use chunkcast_client::Client;
use chunkcast_wire::{SimulatedKey, Time};
use chunkcast_workload::Host;
use rand::Rng;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, advance, timeout_at};

use super::TICK;
use super::judge::Judge;
use super::programs::Program;
use crate::client::role_of;
use crate::machine::CLUSTER;
use crate::process::Pid;
use crate::world::World;

const TIMEOUT: Duration = Duration::from_secs(10);
const MEMORY_BYTES: usize = 256 << 20;

/// It starts its program anew whenever its host has a new core, as after a kill.
pub struct ClientProcess {
    pub host: Host,
    program: Program,
    life: Option<Life>,
}

struct Life {
    pid: Pid,
    /// It never ends. It is dropped before the runtime on which its timers are.
    main: Pin<Box<dyn Future<Output = ()>>>,
    runtime: Runtime,
    began: (Time, Instant),
}

impl ClientProcess {
    pub fn new(host: Host, program: Program) -> ClientProcess {
        ClientProcess { host, program, life: None }
    }

    /// Runs its tasks up to the world's time, and gives their commands to the core.
    pub fn turn(&mut self, world: &mut World, judge: &Rc<RefCell<Judge>>) {
        let host = self.host;
        let Some(pid) = world.client(host).pid else { return self.life = None };
        if world.client(host).paused {
            return;
        }
        if self.life.as_ref().is_none_or(|it| it.pid != pid) {
            self.life = Some(self.start(world, judge));
        }
        let Life { main, runtime, began, .. } = self.life.as_mut().expect("it has just started");
        let (until, _span) = (began.1 + (world.now - began.0), world.span(pid));
        runtime.block_on(async {
            // After a pause, every timer that is overdue fires at once.
            let missed = (until - Instant::now()).saturating_sub(TICK);
            if !missed.is_zero() {
                advance(missed).await;
            }
            let _ = timeout_at(until, main).await;
        });
        while let Some(command) = world.client(host).port.as_ref().and_then(|it| it.next_command())
        {
            world.command(host, command);
        }
    }

    fn start(&self, world: &mut World, judge: &Rc<RefCell<Judge>>) -> Life {
        // Tokens begin again with each client, so no earlier client may have used its core.
        world.end_client(self.host);
        world.start_client(self.host);
        let key = SimulatedKey(CLUSTER, role_of(self.host));
        let (client, port) = Client::simulated(key, TIMEOUT, MEMORY_BYTES, world.rng.random());
        world.client(self.host).port = Some(port);
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime with no I/O needs nothing of the system");
        let (program, judge) = (self.program.clone(), judge.clone());
        Life {
            pid: world.client(self.host).pid.expect("it has just started"),
            main: Box::pin(async move {
                program.run(client, &judge).await;
                std::future::pending().await
            }),
            began: (world.now, runtime.block_on(async { Instant::now() })),
            runtime,
        }
    }
}
