//! Clusters of real processes on one machine, with faults and benchmarks.
