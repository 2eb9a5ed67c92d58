# `runs` gave an inner run its outer run's name

Found by an independent test of the clients.

**How it showed.** One ID had a doubled slash. `runs mx1` showed its run as `mx1/`, and retiring that name deleted all of `mx1`.

**Cause.** Printing a run dropped one closing slash, and reading it dropped another.

**Fix.** A name keeps its closing slash after a slash or white space. Code that makes keys uses `Run::stem`, so archives keep their folders.

**Test.** `every_name_reads_back_as_its_run`, `a_stray_run_is_retired_by_the_name_that_runs_shows`
