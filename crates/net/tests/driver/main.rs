//! Real drivers on real sockets.

mod datagrams;
mod multicast;
mod puppet;
mod relay;
mod streams;
