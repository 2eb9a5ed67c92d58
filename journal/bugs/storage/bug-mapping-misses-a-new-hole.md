# A mapping on tmpfs does not notice a new hole

**How it showed.** In a review, and then in `a_hole_that_appears_later_is_left_to_the_kernel`. A store to a hole raises SIGBUS if tmpfs is full, where a write would only fail.
A real server whose segments were punched did not crash, since it refused writes as soon as tmpfs was full.

**Cause.** Each part of a file was searched for holes once. After that only a smaller size was noticed.

**Fix.** The look at the size before each write also counts the file's blocks. If there are fewer, the file is searched anew.

## A cut during the copy

If another program cut a segment short during the copy itself, SIGBUS ended the server. A handler now replaces the mapping with anonymous memory, and the write is made again by the kernel (`crates/sys/src/bus_error.rs`).
The store then finds the shortened file as it does after any other cut. Any other SIGBUS ends the process as before. The cost is three stores for each write; not measured.

`a_file_that_is_cut_short_during_a_write_does_not_end_the_process` dies of SIGBUS without the handler.
