# Frames of a series waited for others

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `get` inside a loop over `follow` hung | The follower kept reads open between calls, unpolled, and they held what the client's reads share | It reads eight blocks to the end within one call | `a_follower_that_rests_holds_up_no_other_read_of_its_client` |
| With one pack out of reach, a follower gave no new frame | It asked for commits only when no block was left to read | Failed blocks are tried apart, and give way | `a_pack_out_of_reach_keeps_a_follower_from_no_other_block` |
| A new frame timed out, on seed 152 as a series, once the checker's excuse was narrowed | It shared a pack with a retry that had to read a destroyed one | When a read is slow, the frames that do not need it go on | `a_new_frame_does_not_wait_with_a_retry_for_a_pack_out_of_reach` |
| With listings refused, as during a recovery, a second writer of a block got nowhere | It learnt of other packs only by listing | After 3 s it reads them | `a_new_writer_joins_a_chain_while_a_recovery_refuses_listings` |
| A replay of 51,000 small packs in large ones timed out, however often it was repeated | One timeout covered a pack's whole walk | It starts again at each link that decides a frame | `a_replay_over_many_small_packs_does_not_time_out_while_it_advances` |
| Reading two frames needed every pack between them | All those indexes were fetched at once | Only the first that may have each frame | `a_read_of_two_frames_needs_no_pack_between_them` |

Following 100,000 frames of 4 kB on busy cores took 0.60 and 0.67 s, against 0.48 and 0.58 s before.
A pack out of reach still holds a follower up once, for the client's timeout.
