//! A relay's slow work: obeying controllers, counting the host's drops, forgetting clients.

use std::net::TcpStream;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use std::{io, thread};

use chunkcast_wire::Addr;

use super::control::{Answer, Command, read_message, write_message};
use super::drops::SocketDrops;
use super::hub::Hub;
use super::lock;
use super::transmitter::Transmitter;
use crate::Counters;

/// Listing a thousand sockets is slow, so the timeline places the host's drops only this well.
const ROUND: Duration = Duration::from_millis(500);

pub struct Keeper {
    hub: Arc<Hub>,
    listen: Addr,
    drops: Mutex<SocketDrops>,
}

impl Keeper {
    pub fn new(hub: Arc<Hub>, listen: Addr) -> Keeper {
        Keeper { hub, listen, drops: Mutex::default() }
    }

    /// Unpark the thread to have it notice a stop.
    pub fn make_rounds(&self) {
        let mut last = None;
        while !self.hub.is_stopping() {
            let total = self.hub.with(|state, now| {
                state.roster.remove_silent(now).into_iter().for_each(|at| state.fabric.unplug(at));
                state.fabric.counters().total
            });
            if last.replace(total) != Some(total) {
                self.count_drops();
            }
            thread::park_timeout(ROUND);
        }
    }

    /// Only a node's home relay counts its drops, so that relays on one machine add up.
    fn count_drops(&self) {
        let watched: Vec<Addr> =
            self.hub.with(|state, _| state.roster.at_home().chain([self.listen]).collect());
        let mut drops = lock(&self.drops);
        let new = drops.sample(&watched)
            + self.hub.transmitters.iter().map(Transmitter::take_drops).sum::<u64>();
        self.hub.with(|state, now| state.fabric.count_host_drops(now, new));
    }

    /// Serves one controller until it leaves.
    pub fn obey(keeper: &Weak<Keeper>, mut controller: TcpStream) -> io::Result<()> {
        controller.set_nodelay(true)?;
        loop {
            let command = read_message(&mut controller)?;
            let Some(answer) = keeper.upgrade().map(|keeper| keeper.carry_out(command)) else {
                return Ok(());
            };
            write_message(&mut controller, &answer)?;
        }
    }

    fn carry_out(&self, command: Command) -> Answer {
        if matches!(command, Command::Counters | Command::ResetCounters) {
            self.count_drops();
        }
        self.hub.with(|state, now| {
            match command {
                Command::Apply { id, fault, lasts } => {
                    fault.validate().map_err(|error| error.to_string())?;
                    state.fabric.apply(now, id, fault, lasts);
                }
                Command::Undo(id) => state.fabric.undo(now, id),
                Command::Heal => state.fabric.heal(now),
                Command::ResetCounters => state.fabric.reset_counters(now),
                Command::Counters => return Ok(state.fabric.counters().clone()),
            }
            Ok(Counters::default())
        })
    }
}
