//! `libchunkcast`: the functions of `include/chunkcast.h`, which says what each promises and asks.

#![allow(unsafe_code)]

mod boundary;
mod callbacks;
mod connection;
mod follower;
mod hidden;
mod hold;
mod loan;
mod process;
mod reads;
mod series;
mod worker;
mod writes;
