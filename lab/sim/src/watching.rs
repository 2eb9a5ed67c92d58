//! What `top` would say during a run. The cores are read directly, so looking changes nothing.

use std::time::Duration;

use chunkcast_admin::status::pace::{Look, Pace};
use chunkcast_transfer::Transport;
use chunkcast_wire::{ServerId, ServerStatus};
use chunkcast_workload::Workload;

use crate::process::Program;
use crate::trial::fabric_config;
use crate::world::World;
use crate::{CannotRun, Costs, Hazards};

/// Runs only the load, hollow and unchecked. Returns the judgement after each second.
pub fn watch(workload: &Workload, transport: Transport) -> Result<Vec<Pace>, CannotRun> {
    let (fabric, hazards) = (fabric_config(workload)?, Hazards::default());
    let mut world = World::new(workload, fabric, transport, hazards, Costs::fixed(), true);
    world.boot()?;
    let mut looks = Vec::new();
    world.run_load(|world| {
        if Duration::from_nanos(world.elapsed()).as_secs() > looks.len() as u64 {
            looks.push(Pace::judge(&world.look()));
        }
    });
    Ok(looks)
}

impl World {
    fn look(&self) -> Look {
        let mut look = Look::default();
        for process in self.processes.iter().flatten() {
            let now = process.clock.read(self.now);
            match (&process.program, process.host.server().map(ServerId)) {
                (Program::Server(it), Some(server)) => {
                    look.vitals.insert(server, it.core.vitals(now));
                }
                (Program::Voter(it), Some(server)) => {
                    look.writers.insert(server, Some(it.core.writers(now)));
                    let members = it.core.state_machine().map().members.values();
                    let status =
                        |&member| ServerStatus { member, up: true, session: 0, space: None };
                    look.servers = members.map(status).collect();
                }
                _ => {}
            }
        }
        look
    }
}
