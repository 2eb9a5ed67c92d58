//! The rule that turns claims into placements.
