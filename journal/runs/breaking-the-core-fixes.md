# Breaking the fixes to acknowledgements, orders, cookies and marks

Somebody who wrote none of these fixes read them, and tried them on real processes and in the simulator. The machine was overloaded, so the times are only good for comparing.

## Finds

Each test was seen to fail first. The store's needs the new outcome to compile, and fails if compaction tells nothing.

| Find | Test |
|---|---|
| A holder that restarted vouched for a copy that it had found damaged. | `a_holder_that_restarts_does_not_vouch_for_a_copy_that_it_had_found_damaged`, on real processes |
| A write found a rotten copy on a full disk, and only the store knew. By reading, so it was with a compaction. | `a_holder_does_not_confirm_a_copy_that_a_write_has_found_damaged_and_not_replaced`, `damage_that_a_write_or_a_compaction_finds_is_told_unless_it_is_mended` |
| One disk found the damage, and the server heard of it only when its other disks had answered. | `a_holder_does_not_confirm_a_damaged_copy_while_its_other_disk_hangs` |
| Every wiped disk was disowned once more, with an untrue error, by its predecessor's mark. | `a_wiped_disk_is_not_blamed_for_the_history_of_the_one_before`, on real processes |
| A write that once saw no spare server waited a minute for a slow holder, although a spare had returned. | `a_slow_holder_is_waited_for_only_until_a_server_could_replace_it` |

[The bug's file](../bugs/transport/bug-put-acknowledged-with-copies-known-lost.md) has the design for the first three. The test of the restart passed at first: the other holders tried to fetch the copy, and so had it read again at once.

One case is left. If a second disk of the holder has a good duplicate, a check succeeds there, and the holder vouches for those bytes although its note is beside the rotten ones. That was found by reading.

## Runs with no violation

- `chunkcast demo`, and the shift with nine servers: 360 frames through the relay, and 1,001 on real multicast. Four cores did not allow a rate that is sure to call the receiving lanes.
- Five drains at once on five servers, eight times. Two succeeded each time.

## Cookies

Six servers in namespaces with real multicast. Each figure is the median of 15 to 25 new clients' first writes. The two columns ran a minute apart, the second beside a compiler.

| First write | 3e015efd | With cookies |
|---|---|---|
| 2 kB | 6.2 ms | 6.6 ms |
| 4 MB | 33 ms | 54 ms |
| 2 kB, 10% of datagrams lost | 5.9 ms | 24 ms |
| 2 kB, 30% lost | 13 ms | 81 ms, and 267 ms at most |
| The slowest of eight, by an old client after a server's restart | 10 ms | 21 ms |

No write failed, also after all servers restarted, or with the client's source ports rewritten. Answers go to the address in the header, so a client whose address is translated gets none, as before; that was not run.
Under loss a first write needs two more datagrams for each holder, once for each client and server. That was left as it is. An answer that waits for an echo can be up to 500 ms old, like one that the network delays.

## Marks

No sound disk was disowned in 54 registrations of real servers, with kills, retirements and two `recover --force` under load. Nor was one in 228 simulated ones, with power cuts on small disks that retire runs.
The check misses if the page is trimmed. That is common on a sound disk too, whose notes and frees follow its last claim, so such a disk cannot be disowned. Keeping each page's checksum would change the index's format. The known issues have a row for it.

## Revocations and the electorate

By reading, `counted_servers` is the electorate of the last firm entry, and an election needs a majority of that or of a later one. The server that both share has the order on a listed disk.
Servers that join later get it by gossip when they first reach a voter. Nothing makes their listing wait for that save, which takes fewer steps. That race was not staged.

## Tests that had never been seen to fail

| Test | Fails |
|---|---|
| `a_server_sends_a_third_address_nothing_but_a_cookie` | with the screen taken out |
| `an_order_that_half_the_servers_lack_is_no_success_although_all_voters_have_it` | if only voters are counted |
| `a_reader_that_says_a_chunk_is_committed_gets_no_bytes_that_never_were`, which is new | if the holder takes the reader's word |
| `test_a_stranger_at_one_address_shuts_no_other_address_out`, which is new | on 3e015efd, at its form |
| `scripts/repro/transport/put-acknowledged-with-copies-known-lost` | on 3e015efd six times of six, and before two of three |

That script depends on the phase of the slow holder's syncs. Four writers that began together all passed in one run of three. Two writers now begin half a sync apart.

## Tests that the fixes had changed

- `a_disk_that_went_back_and_stored_as_much_again_shows_that_at_its_next_start` asks the store in place of comparing marks. It is as strict beside its test on real processes, and also checks the disk's own mark.
- `a_reader_with_a_made_up_record_gets_no_bytes` is stricter, with slices, another chunk's receipt and a false one.
- The three tests of undecided reads supply a receipt, and assert what they did before.
- The simulator's prying reader had stopped sending the plain `Read`. It now sends both kinds, by the chunk's digest.
- `restrictions_reach_servers_that_were_off_and_outlast_restarts_and_recover` failed under the new recovery, since three lost disks leave its run in doubt. It now reopens that run, and asserts all that it did.
