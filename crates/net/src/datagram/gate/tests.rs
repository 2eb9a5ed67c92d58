//! Replays, as an attacker on the path would try them.
