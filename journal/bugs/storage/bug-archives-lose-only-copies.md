# An archive's only copy could be replaced, hidden or forgotten

A review of [the archive](../../decisions/the-archive.md) found these before any release. Each test failed on real processes first, and is in `end_to_end/archives_at_risk.rs`.

| What happened | Fix | Test |
|---|---|---|
| In S3, a slow upload replaced an object that another run had meanwhile archived and evicted. | Uploads carry `If-None-Match`, also those in parts. | `a_slow_upload_does_not_replace_…` |
| `archive` wrote over any file at its recorded place, even if another cluster had filled that since. | It replaces only objects that its own index names, while `latest` names its own manifest. | `mending_replaces_nothing_of_another_cluster` |
| `recover --adopt` puts an empty chunk in place of a series' lost pack. `evict` then said to archive again, which wrote that over the archived pack. | After a recovery, `archive` first compares the run with its archive by ID. `evict` accepts a record with no bytes. | `the_stand_in_for_a_lost_pack_…` |
| Lost chunks were noticed only by count, and not at all beside a retired inner run or when an outer run was archived. The new archive then lacked them. | The same comparison, also with the archives of inner runs. | `no_new_archive_hides_…` |
| An archived run that `recover` had wholly lost could not be evicted, and stayed `not-found`. An archive of a run around it hid it. | A run that has a stage exists, and the voters list the archived ones. | `a_run_that_the_cluster_has_wholly_lost_…` |
| After new keys, `recover` dropped evictions and opened. It listed sealed runs as "retirements", which the runbook said to retire again. | It stays shut until the admin names the archives to believe, and signs those orders anew. Stages are listed apart. | `an_eviction_under_replaced_keys_…` |
| An `evict` that a second `archive` had overtaken pointed the run back at the old place, which the user might have deleted. | The log ignores an order whose archive is superseded. | `an_order_that_was_overtaken_…` |
| 256 reads of an archive that hung took all of a client's turns, and so stopped its reads of the cluster. | Archives have their own turns. | `reads_of_an_archive_that_hangs_…` |
| `../tape` was recorded with the working folder in it, and was unreadable once that was deleted. | `..` is resolved. | `an_archive_outlives_the_folder_…` |
| Once `run/a/` was retired, the chunk `run/a` met the old folder, and `archive` failed for ever. | Such a chunk stays packed. | `a_run_is_archived_again_…` |

Three more were found by reading. Of a new `DEST`, only the last folder's name was synced. One bad read-back deleted an object that another `tier` might have evicted to, so `archive` now deletes nothing but drafts.
And the S3 client followed redirects to any address. The last two have no test.

A second pass closed these, each with a test that failed first. And `recover` [no longer adopts a refused write](../recovery/bug-recover-passes-a-quota.md) into a sealed run unasked.

| What happened | Fix | Test |
|---|---|---|
| A bucket that ignores or refuses `If-None-Match` still let a slow upload replace an only copy. | `archive` writes a probe twice. If both succeed, all chunks go into packs, whose names follow from their content. A lock would not do, since nothing stops an upload that is under way. | `a_slow_upload_replaces_nothing_…` |
| `evict --timeout` did not bound reads of the archive. | They fail once none has ended for that long. A bound on each would fail on a slow link, which 16 reads share. | `evict_gives_up_…` |
| A run that had both lost and gained chunks could be neither archived nor evicted. | `archive` joins the old archive with the cluster's chunks. It holds all of that run's records in memory. | `a_run_that_has_both_lost_…` |

If `--adopt` has given an archived ID other bytes, both commands still refuse, and name it. Only an admin can say which content is right.
