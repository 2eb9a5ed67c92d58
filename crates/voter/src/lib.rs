//! One seat on the placement log.
