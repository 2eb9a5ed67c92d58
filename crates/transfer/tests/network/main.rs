//! The transfer protocol on the switch model. Every run is seeded and in virtual time.

mod chains;
mod deafness;
mod faults;
mod outcome;
mod overload;
mod seeds;
mod setup;
mod workloads;
mod world;
