//! Agreeing on versions within the TLS handshake, at no cost in round trips.
//!
//! Each end offers every range of its versions as an ALPN name, the widest first, so the handshake picks just
//! those that both support. With none in common it picks the last name, and each end sends its release and closes.
//! Every later release must do the same.

use std::ops::RangeInclusive;

use chunkcast_wire::{Build, Version};

const NONE_IN_COMMON: &[u8] = b"chunkcast/release";

fn ranges(build: Build) -> impl Iterator<Item = RangeInclusive<Version>> {
    let (oldest, newest) = (build.oldest.0, build.newest.0);
    let of_span =
        move |span| (oldest..=newest - span).map(move |it| Version(it)..=Version(it + span));
    (0..=newest - oldest).rev().flat_map(of_span)
}

fn name(range: &RangeInclusive<Version>) -> Vec<u8> {
    format!("chunkcast/{}-{}", range.start(), range.end()).into()
}

pub fn offered(build: Build) -> Vec<Vec<u8>> {
    ranges(build).map(|it| name(&it)).chain([NONE_IN_COMMON.into()]).collect()
}

pub fn agreed(build: Build, picked: &[u8]) -> Option<RangeInclusive<Version>> {
    ranges(build).find(|it| name(it) == picked)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_builds_agree_on_all_the_versions_that_they_share() {
        let all = Vec::from_iter(ranges(Build { newest: Version(4), ..Build::own() }));
        let build = |it: &RangeInclusive<Version>| Build {
            oldest: *it.start(),
            newest: *it.end(),
            ..Build::own()
        };
        for (ours, theirs) in all.iter().flat_map(|a| all.iter().map(move |b| (build(a), build(b))))
        {
            let picked = offered(ours).into_iter().find(|it| offered(theirs).contains(it)).unwrap();
            let shared = ours.oldest.max(theirs.oldest)..=ours.newest.min(theirs.newest);
            assert_eq!(agreed(theirs, &picked), Some(shared).filter(|it| !it.is_empty()));
        }
    }
}
