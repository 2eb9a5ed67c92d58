//! How a history speaks of a series. Calls name its frames, which are judged like chunks. The log and
//! the disks know only its packs, which no call names.

const MARK: &str = "frame#";

/// `run` has its closing slash.
pub fn frame_id(run: &str, number: u64) -> String {
    format!("{run}{MARK}{number:09}")
}

/// The inverse of [`frame_id`].
pub fn frame_of(id: &str) -> Option<(&str, u64)> {
    let (run, name) = id.split_at(id.rfind('/')? + 1);
    Some((run, name.strip_prefix(MARK)?.parse().ok()?))
}

/// Whether it is one of the chunks in which a series is stored.
pub fn holds_series(id: &str) -> bool {
    id.rsplit_once('/').is_some_and(|(_, name)| name.starts_with("series."))
}
