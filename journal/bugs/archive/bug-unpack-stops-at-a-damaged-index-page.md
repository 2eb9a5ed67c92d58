# `unpack` stopped at a damaged page of the index

Found by an independent test of archives.

**How it showed.** One wrong byte cost the 11,808 intact files of the other pages.

**Cause.** The walk returned at the first page that failed.

**Fix.** `unpack` and `ls` name the page, go on, and exit 4.

**Test.** `scripts/repro/archive/unpack-stops-at-a-damaged-index-page`
