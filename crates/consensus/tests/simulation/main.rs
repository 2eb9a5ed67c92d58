//! Replicas on simulated disks and a simulated network. A seed replays exactly.

mod chaos;
mod node;
mod scenarios;
mod world;
