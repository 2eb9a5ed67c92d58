//! Sockets, keys and the event loop that drives a core.
