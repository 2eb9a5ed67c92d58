# A disk that hung at the start kept the whole server down

## How it showed

`scripts/repro/storage/hung-disk-stops-the-start`: with its second disk frozen, a server still took no writes after 100 s.

## Cause

The disks were opened in turn, with no limit, before anything else started.

## Fix

Each is opened on a thread of its own. Once another has opened, a disk that has not advanced for 60 s is left out like one that failed. A large disk shows its progress
file by file, and is waited for.

The voter's folder was still opened by the thread that starts and stops the server, and `/metrics` measured the disks on the thread that answers `/live`. So a hung `voter_data` disk, or any drive that did not
answer lookups of names, held up the start, and any hung disk held up a stop for ever.

Now one thread of its own does all that touches the voter's folder. The server waits 3 s for it and goes on, and the voter starts whenever its disk answers. Each disk's space is measured on its own thread.
The thread that takes SIGTERM touches no disk: it leaves at once during the start, and otherwise after 13 s at most.

The kernel keeps a process, with its ports and locks, while one of its threads waits in a drive's driver or in a frozen file system. The next server then ended as if its folder were in use, and systemd did not start it again.
So a server that stops gives up its ports and its sound disks itself. The next takes a folder that an ended process still locks for a hung disk, and waits for it in the same way.

## Cost

A start with a hung disk of chunks takes 60 s. `doctor` says that a voter cannot run while it is still opening its folder. The sizes in `/metrics` are up to 1 s old. No format changed.

After SIGKILL a server can give up nothing. Its ports stay taken until the drive answers or is taken offline, and no program can change that. A server that is stopped while it still waits for such a disk at its start keeps its other disks locked for as long.

## Test

`a_disk_that_hangs_is_left_out_and_one_that_advances_is_waited_for`, the script, `scripts/repro/storage/hung-voter-disk-stops-the-start`, `scripts/repro/storage/restart-beside-a-hung-disk`, and `scripts/repro/storage/disk-answers-no-lookups`, which runs in CI.
