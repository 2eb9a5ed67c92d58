# A disk that was mounted under a running server was overwritten

## How it showed

`scripts/repro/recovery/late-mount-overwrites-chunks`: three holders started before their disks were mounted. After `mount` and more writes, an acknowledged chunk was on no disk.

## Cause

A folder was locked by its descriptor, but its files and tables were opened, renamed and removed by path. A new segment took whatever file had its name.

## Fix

Every name is looked up in the open folder (`OpenFolder`), for the store, the voter's log and all tables. The folder above the voter's is held in the same way, so leaving a seat cannot set aside
or delete another disk's. A new segment whose name is taken fails the disk, and the file is left as it is.

Writing on into the hidden folder would confirm chunks that the next start cannot see. So each write first checks that the path still leads to the open folder. If not, the disk counts as
failed, and a voter there stops, until a restart. What was written before the mount stays beneath it, and is rebuilt from other servers if they have it.

Chunks that were written beneath a mount point were hidden by the next restart. So a server now founds no store beneath a known mount point that has nothing mounted on it. It waits for the mount as for a hung disk:
for ever if that is its only disk, and else for 60 s. Mount points are known from `/etc/fstab`, and from a list of those that the server has used, which it keeps on each of its disks, in `voter_data`, in the unit's `StateDirectory` or else in `/var/tmp`, and in `/dev/shm`.
A new disk is mounted where the old one was, so replacing a disk is as before.

At first any mount on a remembered point counted. But systemd binds each of the unit's `ReadWritePaths` onto itself, so a disk on `/srv/chunkcast` always seemed to be there. A mount that shows the very folder that it covers is now no disk.

That left two cases. After a reboot, a machine with no line in `/etc/fstab`, no shipped unit and none of its disks had no list. And a container's volume is a mount even if the host's folder is bare.

So each store now has a *site*: the depth of its mount point, and its path within its file system, which a container sees too. That path is short on a disk and long in the bare folder, and a new disk has the old one's.
The lists keep the sites, and so does the log: a server names them when it registers. The log refuses a store that lacks the mount which its folder last had, so that store never gets a session or a chunk.
That covers an old store beneath the mount point too, as is left when the folder was copied to a new disk. A store that has the newest session was moved on purpose, and is taken.

A server that is refused notes why in `mount-in-doubt` beside the store, and runs its own program anew. That start waits for the mount as above. It cannot ask before it founds a store, since `recover` needs servers with empty folders while no voter runs.

The log has no site if `recover` found no voter's table. A rebooted machine without the unit then passed for one with a lost disk, and its last copies were denied. That is why the list is in `/var/tmp` too.
Only a file that is private to the server's account counts as a list. Another user who took its name first could still keep it from being written. The list then stays under its draft's random name, and is found there.
So does one whose first write was cut short. The check for an old store, below, at first looked only under the usual name, and `recover` denied the disk's last copies: see `an_old_store_is_doubted_although_the_list_has_its_drafts_name`.

Lists were asked only before a store was founded, so with no site in the log an old store beneath the mount point was taken, and the disk's last copies were denied. Now a server waits, as after the log's refusal,
if the lists off its disks know of a missing mount and the list beside the store does not. A store that was moved off its disk has brought that list along.
So has an old copy of the disk. The lists therefore have a *stamp* for each store, which is drawn at each start, and a store whose own list lacks the machine's stamp is doubted too.

A container that was made anew has no list, and after the loss of all voters no log had its site. Now the voters send all sites to every server, as soon as one registers, and each saves them with its map.
`recover` collects these copies and gives them to the successor before that admits anybody. For each server it takes the newest sites on which two copies agree, so that one stolen key cannot make all servers wait, and else the newest of any.
Where a surviving table differs, the site with the mount counts. The successor then refuses the bare folder, whether it is empty or has an old copy. `recover` names such a server, and founds the log on another.

That still denied last copies if the servers that knew of the mount came only after the first `recover`, when the bare folder had registered and reported. But a successor opens only once every server has reported or is declared lost.
So a server keeps an earlier log's site whose mount the successor's lacks, and names it in its report. The voter takes no such report while a store runs without that mount, [or its server has yet to register](bug-rival-beats-an-unmounted-disk.md).
When the disk is mounted, its server owes a new report. A liar thus holds up only its own report, as it always could.

That new report changed what a logged `RegisterAt` does. A voter that replayed an older release's log stayed shut where the others had opened, and dropped every later commit. So the command has a new code, and old entries apply as they did.
And if the bare server had stopped, `recover` waited for the witnesses without saying why. It now names that server. A `recover` that began before the witnesses started takes a new census once they report.

With the stamps, every start rewrote the lists, and 100 starts that failed on a port in use left 70 drafts behind. Each start now removes them, and of several drafts the longest counts.

All of that needs a record of the mount, and a disk that was never mounted has none. We had called that unfixable, since such a machine is one that is meant to use its system disk. But the server's file can say which it is.
So `init` refuses, and a server waits, if a new store would lie on the file system of `/`, bound or not, unless `system_disk` is set. Stores that exist open as before.
Temporary folders and servers on loopback are exempt: they are trials, and a rule for all would have broken every script that starts a few servers by hand.
Making every file name its mount point was weighed too. It would cover any file system, but stop every existing server at its next new disk.

## Cost

One `stat` for each write; not measured. Moving the folder of a running server now fails that disk. There are new files `mount-points`, `mount-in-doubt` and `/var/tmp/chunkcast-mounts-*`. The ledger has format 7, with about 25 bytes for each disk, and the log has a new command.

Streams have version 7 and the saved map format 4, which adds about 25 bytes for each disk of the cluster. That is about 240 KB for 600 servers of 16 disks, by count and not by measurement, and a server's answer to `recover` is as long.
Every server saves its map at once when any store's site changes, as at a first registration, and rewrites its lists at each start. Neither was measured. `Reported` has a new field.
A server that was off since before another's store was moved off its disk keeps a successor shut, and holds up its healing, until that disk is named in `--lost`. `recover` says so.
After the loss of all voters, a server with no list whose lost disk got no new one now needs the operator's word too.

A refused server needs its supervisor only if it cannot write `mount-in-doubt`. It leaves an empty store beneath the mount point. A container that does not see its host's later mounts must be restarted after the mount.
A server also waits if its new disk is mounted in another way than the old one, as when it is a subvolume, or a container's volume is another folder of the host. So does one whose `chunks` was moved off its disk without `mount-points`, or with one that missed the last start, as on a full disk or when that start was cut short. To use the folder as it is, the operator does what the server's log says:
create `chunks` in it, or delete `mount-in-doubt`.

## What cannot be fixed

A store is still founded beneath a mount point if the bare folder is on a file system that the server may use, such as a separate `/srv` or a container's volume, and nothing has a record of the mount. Take two histories:

1. The operator means the store to lie in that folder, as it is.
2. The operator means to mount a disk there, has never done so while the server ran, and has not listed it in `/etc/fstab`.

The server's file, the table of mounts and the log are the same in both. In the first the server must take writes (B8), so it does in the second. Only a word from the operator can tell them apart, and a line in `/etc/fstab` is that word.
After the mount, the folder beneath is out of an unprivileged process's reach. No answer is wrong and nothing is lost: the chunks are `unavailable` until the folder is added to `more_data`.

An independent audit found that this is no proof: a server could wait for the operator's word before it founds a store. That has not been tried.

The same holds if every record of an earlier mount is lost, or if the bare folder is bound exactly as the disk was, which is what a replacement looks like.

`recover` asks the servers for their sites only when it begins, so it cannot name a disk that only later witnesses dispute. That was found by reading, and has no test.

## Test

`a_folder_that_takes_the_place_of_the_open_one_is_never_touched`, `a_file_that_appears_under_the_next_segments_name_is_not_overwritten`, the script, the tests in `crates/server/src/process/mounts.rs`,
`a_store_that_lacks_its_folders_last_mount_is_refused_unless_it_was_moved_or_vouched_for`, and `scripts/repro/recovery/late-mount-is-waited-for`, `late-mount-beneath-the-unit`, `late-mount-hides-chunks` and `unmounted-disk-and-no-table`, which run in CI.
So do `old-store-beneath-the-mount`, which was seen to fail without its fix, and `hidden-folders-become-disks`, which follows the runbook for chunks that were hidden.
`unmounted-disk-and-no-list`, `old-copy-of-the-disk-beneath-the-mount` and `an_old_store_that_was_copied_from_the_disk_is_doubted` were seen to fail without the copies of sites and the stamps.
`a_successor_refuses_a_store_that_lacks_a_mount_which_its_table_or_the_servers_recall` and `the_newest_sites_count_unless_one_copy_alone_contradicts_two` test the rules.
`unmounted-disk-and-late-witnesses`, `a_mount_that_is_recalled_late_is_missed_until_its_disk_has_reported_or_is_lost`, `drafts_of_starts_that_were_cut_short_neither_pile_up_nor_hide_the_list`
and `a_site_that_has_changed_is_saved_at_once_but_a_mere_registration_costs_no_write` were seen to fail without their fixes.
So were `a_late_mount_in_a_log_of_the_release_before_demands_no_report` and `unmounted-disk-on-a-stopped-server`.
Containers were imitated by bind mounts and by tables of mounts; none was run. `a_disk_that_nothing_has_a_record_of_is_waited_for` fails without the rule for the root file system, and `the_system_disk_takes_a_store_that_exists_or_is_allowed_or_temporary` has its exemptions.
For what stays open, `scripts/repro/recovery/first-mount-hides-chunks` is expected to fail.
