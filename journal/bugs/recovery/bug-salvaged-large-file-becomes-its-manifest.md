# A salvaged large file was its manifest

**Found by** an independent test of recovery.

**How it showed.** `put` of the saved file under another name, as the manual said for a sealed run, stored 261 bytes of text.

**Cause.** Each chunk was saved under its ID, whatever it stood for.

**Fix.** [Putting back](../../decisions/putting-back.md). A manifest is saved by its digest, and the file is joined if the disk has all its parts. `--as` gives a new name.

**Test.** `scripts/repro/recovery/salvage-breaks-large-files`.
