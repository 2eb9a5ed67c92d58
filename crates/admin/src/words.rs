//! Lists in messages.

use std::fmt::Display;

use chunkcast_wire::ServerId;

const NAMES_SHOWN_MAX: usize = 32;
const FEW: usize = 8;

pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

pub fn names(servers: &[ServerId]) -> String {
    let shown = list(servers.iter().take(NAMES_SHOWN_MAX));
    match servers.len().saturating_sub(NAMES_SHOWN_MAX) {
        0 => shown,
        more => format!("{shown} and {more} more, which --json lists"),
    }
}

/// `a, b and 7 more`, or nothing if there are none.
pub fn some_of(items: impl IntoIterator<Item = impl Display>) -> Option<String> {
    let mut items = items.into_iter();
    let first = list(items.by_ref().take(FEW));
    match items.count() {
        0 => Some(first).filter(|first| !first.is_empty()),
        more => Some(format!("{first} and {more} more")),
    }
}
