//! The way from a [`Client`] to its core, which runs on a thread or in a simulator.
//!
//! The client and the layers above it read Tokio's clock, take their random numbers from
//! [`Client::draw`], and start threads by [`Client::run_apart`]. So on a paused runtime, all that they
//! do follows from a seed.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use chunkcast_net::Handle;
use chunkcast_wire::VoterCertificateSigner;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::Client;
use crate::answers::Answers;
use crate::client::Inner;
use crate::core::{Command, Finished};

/// The calls that a client admits bound the queue.
#[derive(Clone)]
pub(crate) enum Link {
    Thread(Handle<Command>),
    Simulated(mpsc::Sender<Command>),
}

impl Link {
    /// A core that has ended has failed its calls already.
    pub fn send(&self, command: Command) {
        match self {
            Link::Thread(handle) => _ = handle.send(command),
            Link::Simulated(port) => _ = port.send(command),
        }
    }

    pub fn stop(&self) {
        if let Link::Thread(handle) = self {
            handle.stop();
        }
    }
}

/// A simulator's end of a client. Dropping it fails the client's calls, as the end of a core does.
#[doc(hidden)]
pub struct Port {
    commands: mpsc::Receiver<Command>,
    answers: Arc<Answers>,
}

impl Port {
    pub fn next_command(&self) -> Option<Command> {
        self.commands.try_recv().ok()
    }

    pub fn finish(&self, finished: Finished) {
        self.answers.finish(finished);
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.answers.end();
    }
}

impl Client {
    /// A client with no socket and no thread. The caller carries its commands to a core.
    #[doc(hidden)]
    pub fn simulated(
        key: impl VoterCertificateSigner + 'static,
        timeout: Duration,
        memory_bytes: usize,
        seed: u64,
    ) -> (Client, Port) {
        let ((sender, commands), answers) = (mpsc::channel(), Arc::new(Answers::new()));
        let (link, dice) = (Link::Simulated(sender), SmallRng::seed_from_u64(seed));
        let inner = Inner::new(link, answers.clone(), Arc::new(key), dice, memory_bytes);
        (Client::new(inner, timeout), Port { commands, answers })
    }

    /// Runs `work` to its end on a thread of its own, so that it goes on while the caller's runtime
    /// stands still. A simulated client's process has one thread, and there it becomes a task.
    #[doc(hidden)]
    pub fn run_apart(
        &self,
        name: &str,
        work: impl Future<Output = ()> + Send + 'static,
    ) -> std::io::Result<()> {
        if let Link::Simulated(_) = self.link() {
            tokio::spawn(work);
            return Ok(());
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let thread = std::thread::Builder::new().name(name.into());
        thread.spawn(move || runtime.block_on(work)).map(drop)
    }
}
