//! A whole cluster in one seeded thread, with virtual time.
//!
//! The protocol cores, the store, the voters' files and the switch model are the real ones. The
//! simulator supplies what a kernel would: clocks that disagree, processors that work takes time on,
//! sockets that overflow, streams, disks that take time and tear, and processes that die or freeze.
//! A workload and its seed replay exactly.
//!
//! Not modelled: keys, handshakes beyond one round trip, and TCP's own timers and windows.

mod chunk_disk;
mod client;
mod costs;
mod disaster;
mod disk_work;
mod draw;
mod ending;
mod faults;
mod following;
mod forwarding;
mod hard_disk;
mod hazards;
mod holding;
mod hollow;
mod inbox;
mod layers;
mod machine;
mod network;
mod process;
mod processors;
mod receiving_lanes;
mod relief;
mod seeds;
mod send_lanes;
mod series;
mod stream_lanes;
mod trial;
mod upgrade;
mod watching;
mod world;

pub use chunkcast_transfer::Transport;
pub use costs::{Cost, Costs, Ledger, Node, Work};
pub use disaster::{Breach, Disaster, FIRST_SEED_WITH_UPKEEP, try_disaster};
pub use draw::{
    FIRST_HARD_SEED, FIRST_HEAVY_SEED, GREY_SEEDS, LIMIT_SEEDS, Limit, UPGRADE_SEEDS, draw,
    draw_hazards, draw_limit,
};
pub use hazards::Hazards;
pub use holding::{Holding, try_holds};
pub use layers::{Layers, Wrong, try_layers};
pub use seeds::{Crash, for_each_seed, transport_of, try_seed, try_seeds};
pub use trial::{CannotRun, count_work, run, run_at_costs, run_with};
pub use upgrade::Upgrade;
pub use watching::watch;
