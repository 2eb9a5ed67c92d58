# Independent tests since 546d61ff

Each ran on real processes, and was made by a model that wrote none of the fixes. The bugs have [their own files](../bugs/README.md).

| Part | Commit | What it checked | Finds |
|---|---|---|---|
| The core | 546d61ff | 75,638 calls and 16 faults, with no groups and no final read-back | 1 |
| Clients and connectors | 546d61ff | 36,000 frames, 18,088 messages and 15 faults | 14 |
| The operator's tools | 546d61ff | about 34,000 calls, and 90 faults or steps | 10 |
| Fixes of the receiver, S3 and Python | 2b3c22cd | about 200 stops and 1,200 uploads | 12 |
| Fixes of `recover` | 2b3c22cd | 45 recoveries, with no load | 5 |
| Fixes of the log and the store | f4741b81 | about 71,000 calls and 35 faults | 3 |
| Fixes of the transport | f4741b81 | about 10,000 calls and 11 faults | 5 |
| Fixes of series, files and archives | 921e1d4a | 12,797 deliveries and 20 faults | 8 |
| Later fixes of the receiver, S3 and Python | ff998fc1 | 170 cases of fsspec, 2,700 uploads and 20 stops | 7 |
| Later fixes of `recover` and `tier` | ff998fc1 | 4,142 puts and 30 faults | 6 |
| Later fixes of groups and reads | 2cf2e3c9 | 7,245 chunks and 9 faults | 4 |

At 2cf2e3c9, the simulator passed 600 new seeds, from 9,100,000. The outside check, with seed 2027, passed `strangers`, `recover-on-both-sides` and `seven-voters`. Three scenarios failed:

- `recover` and `recover-lost` do not adopt the 1 and 40 IDs that were withheld. None of those had been acknowledged or read.
- `new-keys` expects a reader in a minority to take one server's unproved word, which none does now.
