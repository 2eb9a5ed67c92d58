# A zeroed end of the journal made the store delete intact copies

## How it showed

The last pages held only a compaction. With them zeroed the disk kept its incarnation, and the store deleted the file with the moved copies.

## Cause

The segments were searched only if the log found that the disk had gone back. The log never hears of compaction, so it cannot miss those pages.

## Fix

Every start looks past the known end of each segment. If the disk keeps its incarnation, a record there is adopted, with its note, if the index has the chunk and its copy is unreadable or lies in a
file that has been reused. Other records are not, so no freed copy comes back.

A file that the journal never named is searched whole. It is deleted only if its first block is blank or a record of that very file. Any other is kept, with a warning.

## Cost

Up to two reads of 64 KiB for each segment file at every start, before the server takes writes. Reads go on meanwhile. At the 0.26 ms a file that was measured earlier on an SSD, that is 6 s for 5.8 TB,
and about 30 times as long on a hard disk. It was not measured again. No format changed.

## Test

`a_zeroed_end_of_the_journal_costs_no_copy_that_compaction_has_moved`, `no_length_of_zeroed_end_costs_a_copy_that_compaction_has_moved_between_reused_files`, `a_file_that_the_store_did_not_write_is_kept`.
