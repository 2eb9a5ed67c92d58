//! The names of a series' packs, as far as a recovery needs them. `docs/internals/series.md` has the format.

use crate::ChunkId;

/// A link's name within its run. Each 0 stands for a digit, and the last six number the link.
pub const LINK_NAME: &str = "series.pack.000000000000000.000.000000";
const LINK_DIGITS: usize = 6;
/// A chain holds at most so many frames. This also bounds what one claim can cost.
const MAX_GAP_LINKS: usize = 1024;

/// The links before this one, the nearest first. An ID that is no link has none.
pub fn links_before(id: &ChunkId) -> impl Iterator<Item = ChunkId> {
    let (chain, link) = chain_and_link(id.as_str()).unwrap_or_default();
    let name = move |link| ChunkId::new(&format!("{chain}{link:0LINK_DIGITS$}")).ok();
    (0..link).rev().take(MAX_GAP_LINKS).filter_map(name)
}

/// The links just before and after this one. Both are `None` for any other ID.
pub fn links_beside(id: &ChunkId) -> [Option<ChunkId>; 2] {
    let Some((chain, link)) = chain_and_link(id.as_str()) else { return [None, None] };
    let name = |link| ChunkId::new(&format!("{chain}{link:0LINK_DIGITS$}")).ok();
    [link.checked_sub(1).and_then(name), name(link + 1)]
}

/// The prefix of a link's chain, and its number there.
pub fn chain_and_link(id: &str) -> Option<(&str, u32)> {
    let name = id.rsplit_once('/')?.1;
    let shape = name.bytes().map(|it| if it.is_ascii_digit() { b'0' } else { it });
    let (chain, link) = shape.eq(LINK_NAME.bytes()).then(|| id.split_at(id.len() - LINK_DIGITS))?;
    Some((chain, link.parse().ok()?))
}
