# Room for the log

**Problem.** Five servers filled their disks with frames, and the operator added five empty ones, as the runbook says. The table grows with every commit in the
cluster, so it then used up the fixed reserve of 128 MiB on all five voters at the same moment. After that even `retire` failed, and nothing could free space.

| Option | Weakness |
|---|---|
| A larger fixed reserve | One shift's table is 14 GB, and a test cluster's disks have 1 GB. Any fixed figure is wrong for one of them. |
| A reserve that follows the table | Chunks that are stored cannot be asked to leave, so it only postpones the day. |
| Move seats to servers with room | It needs such a server, and time. |
| Refuse writes when any voter is short | One full disk would stop the cluster, although two dead voters do not. |
| Refuse writes when the log needs a voter that is short | By itself it would stop writes early, since chunks take the space first. |

**Choice.** The second and the last together, and seats move as well. The reserve is 192 MiB plus the table's size, so the table can double after the disk is full of chunks, or
take a snapshot beside it. Writes stop when the voters that answer and have 128 MiB free are no majority. These were settled on paper. In the case above, with IDs of 200 bytes and before
seats moved for want of space, the cluster took 260,000 more chunks, then said `busy` with 133 MiB free on the fullest voter, and `retire` worked.
Seats move once a voter has been short for 5 s. If all five become short together, as here, writes are told `busy` for some seconds until three have moved, and then go on.

**What is left.** One or two voters that are short, with nowhere to move to, still fill their disks while the other three carry on.

**`disk_gb`.** At first the voter ignored it: its space was taken from the chunks' share, but a table that more than doubled on a full server exceeded the setting.
Now the store tells the voter what the chunks have left of it, and a voter within 64 MiB of that is short of space. Stopping such a voter at the limit itself
would make the setting exact, but would turn a number in a file into a lost vote, so one that is in a minority and has nowhere to move to goes on.

## The rules in detail, as of 0.3.0

- A voter that shares a disk with chunks has them leave a reserve free: 192 MiB, plus as much as its table takes. With `disk_gb`,
  the reserve and the voter's folder count against it. Below 0.8 GB the reserve counts only with a quarter of `disk_gb`, plus as much as the folder takes.
- The table grows with every commit in the cluster, so a reserve can run out. A voter with under 128 MiB free is *short of space*
  until it has 160 MiB again, and `status` names it. So is one that has under 64 MiB of its server's `disk_gb` left (or under an eighth, if that is less), until it has 32 MiB more.
  Its seat moves to a server with room. If there is none and the other voters can go on without it, it keeps voting and may pass
  `disk_gb`, because a vote is worth more than that setting.
- When the voters that answer and have room are no majority, servers refuse new writes with `busy` and say that the disks are
  full. `status` says `voters-full`. Reads, healing and `retire` go on.
- If something else fills the disks, the log lives on the 4 MiB that it allocates ahead, also across restarts. Claims may use a quarter of that.
  Retirements are refused only when an eighth is left, which is for elections and roll calls. Meanwhile healing pauses, and groups, quotas and drains wait.
- `voter_data` gives the voter a disk of its own.
