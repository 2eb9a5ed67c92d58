//! A model of a switched network, and the relay that runs it on real packets.
