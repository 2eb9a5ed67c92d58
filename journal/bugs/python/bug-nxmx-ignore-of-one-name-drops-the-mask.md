# `ignore` with one name dropped the pixel mask

Found by an independent test of the clients and connectors.

**How it showed.** `nxmx.export(ignore="pixel_mask_enabled")` also left out `pixel_mask`.

**Cause.** `in` looks for a substring of a `str`.

**Fix.** A `str` is one name.

**Test.** `scripts/repro/python/nxmx-ignore-of-one-name-drops-the-mask`
