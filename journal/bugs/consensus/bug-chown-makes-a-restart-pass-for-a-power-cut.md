# A `chown` made a restart pass for a power cut

**Found by** an independent test that followed public reports on other systems.

**How it showed.** After a `chown -R` that changed nothing, a restart of three voters beside one dead server stopped all writes until `resume`.

**Cause.** The note named its folder by the change time of `seat`, which any change of owner, mode or label moves.

**Fix.** The note also holds a second name, and fits if either does: the inodes, births and times of modification of `seat` and of the empty file `noted`. Each new note replaces that file. The times of `seat` alone would not do: after a run that could not see the note, `cp -a` of a backup would bring them back. The first name stays, so a note outlasts an upgrade and the way back.

**Cost and limits.** It needs a file system that records births, and a note that this release has made, which is from the machine's next boot on. After a real power cut, a folder that got a `chown` while stopped still counts as a copy, which only makes the roll call stricter.

**Test.** `a_note_outlasts_a_change_of_mode_where_files_have_births` and `a_backup_that_is_written_over_the_folder_revives_no_note`.
