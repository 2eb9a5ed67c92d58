//! Workload files, the load they describe, and the report.
