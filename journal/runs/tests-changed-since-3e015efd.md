# Tests changed since 3e015efd

## The catalogue

| Old | New | Why |
|---|---|---|
| `recover-undoes-an-unheard-retirement` | the same name | It lost five of six disks, which no majority survives. It now loses three of seven, with a retirement that is firm and one that is not. |
| `recover-forgets-servers-added-later`, `recover-without-the-authority-forgets-servers`, `recover-forgets-unlisted-servers` | the last | They lost most electors, and guarded `--servers` and the authority's notes. It now checks that joiners take no copy early, and are asked for later. |
| `returning-servers-eviction-is-void`, `recover-forgets-a-latecomers-eviction` | the first | Three of seven servers can no longer evict. It checks that, and reads and lists the run afterwards. |
| `a_forgotten_eviction_is_not_signed_anew_by_a_later_recover` | `no_recover_frees_an_evicted_runs_name_after_new_keys` | No eviction is forgotten, so its run takes no new chunk that a later `recover` could delete. |
| `lost-group-is-skipped-in-silence` | `recover-loses-a-waiting-group` | It checked a warning. The chunk is now dealt. |
| `scrub-misses-rot-in-the-retirements`, `a_scrub_has_damaged_retirements_fetched_again` | the same, and `a_scrub_has_a_damaged_catalogue_fetched_again` | The file is `catalogue`. Its last bytes are its reserve, so no byte is flipped there. |
| `the_archive_takes_each_retirement_once_and_never_passes_a_gap`, `the_archive_reads_back_in_pages_and_rot_is_noticed` | `store/src/catalogue/tests.rs` | The format is new. |
| `equal_archives_are_sent_once_and_each_with_a_void_retirement_is_cleared`, `the_receipt_of_a_retired_chunk_is_neither_demanded_nor_put_in_the_log` | none | Servers hand no orders over, so none reaches a successor after its records. |
| `a_successor_passes_over_what_its_group_did_if_the_first_worker_wants_only_new_commits` | `..._whatever_the_first_worker_wants` | The start is firm, with a table or without. |
| `a_retirement_that_a_full_disk_refuses_holds_up_no_other_and_is_not_saved_as_done` | the same name | Saving and obeying have separate cursors, so one more order comes before the saved cursor is read. |
