# A copied folder grew the catalogue for ever

**Found by** an independent test of the log.

**How it showed.** With a copy of its data folder in `more_data`, one server added ten entries a second.

**Cause.** Both folders had one name, so the copy passed for a disk that had gone back.

**Fix.** At a start, the folder with the lower mark draws a new name. A refusal would have stopped a server whose copy has taken chunks since.

**Test.** The case of this name in `scripts/repro/recovery`.
