# `ls --missing` fails a whole series that has sparse inner files (open)

**Found** by a review of the fixes to `ls --missing`. The series `scan` has every frame, and `scan/previews/` has the files 0 and 10. `ls scan --missing` names 1 to 9, and exits 3.

**Cause.** The inner runs of a series are checked as those of any run are, since `retire` takes them along. Names cannot show that a gap is meant.

**Fix.** None is possible from names. An inner run that had the files 0 to 10, and lost 1 to 9, has the same listing. Passing even steps would also pass a run for which only one of ten writers worked.
So the command names what is absent. It says that the gaps are in inner runs, and that `series missing` checks the frames alone.

**Test.** `scripts/repro/interfaces/missing-fails-a-series-with-sparse-files` is expected to fail.
