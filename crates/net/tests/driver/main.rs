//! Real drivers on real sockets.

mod datagrams;
mod forwarding;
mod hiccups;
mod lanes;
mod multicast;
mod puppet;
mod receiving;
mod relay;
mod relief;
mod stream_lanes;
mod streams;
mod versions;
