# Putting a frame again does not mend a rotten pack (open)

**Found** by a review of series. All three copies of a pack have rotted. Putting its frame again ends as `unavailable`, whereas that mends a plain chunk.

**Cause.** A retry reads the pack, to compare its frames and then put that very pack again (`Chain::walk` in crates/series/src/core/chain.rs). Only the pack's exact bytes can mend it.

**Fix.** Open. Which frames a pack has, and in what order, is written only in the pack. A writer could guess that only for frames that were put in order, and only if it held all of them at once. That has not been tried.

**Test.** `scripts/repro/frame-does-not-mend-a-rotten-pack` is expected to fail.
