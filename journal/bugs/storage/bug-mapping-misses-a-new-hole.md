# A mapping on tmpfs does not notice a new hole

**How it showed.** In a review, and then in `a_hole_that_appears_later_is_left_to_the_kernel`. A store to a hole raises SIGBUS if tmpfs is full, where a write would only fail.
A real server whose segments were punched did not crash, since it refused writes as soon as tmpfs was full.

**Cause.** Each part of a file was searched for holes once. After that only a smaller size was noticed.

**Fix.** The look at the size before each write also counts the file's blocks. If there are fewer, the file is searched anew.

## Still open

If another program cuts a segment short during the copy itself, SIGBUS ends the server. Only a signal handler could prevent that, and it costs no more than a kill.
