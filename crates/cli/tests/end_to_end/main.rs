//! The real binary, run as a user would run it.

mod archive_model;
mod archive_places;
mod archives;
mod archives_at_risk;
mod archives_replaced;
mod authority;
mod bad_input;
mod batches;
mod benchmarks;
mod by_hand;
mod faults;
mod files;
mod first_day;
mod following;
mod history;
mod honest_answers;
mod huge_pages;
mod lab;
mod long_uploads;
mod lost_packs;
mod old_disks;
mod operators;
mod quotas;
mod real_machines;
mod recovery;
mod revoked_admins;
mod revoking;
mod runs;
#[path = "../saved/mod.rs"]
mod saved;
mod sealing;
mod series;
mod shared_writer;
mod space;
mod tiering;
mod upgrade;
