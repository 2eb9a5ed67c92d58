//! One storage server: its core and its process.
