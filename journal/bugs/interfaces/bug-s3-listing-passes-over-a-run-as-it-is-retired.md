# A listing under way passed over a run as it was retired

Found by an independent test of the S3 gateway and the commands.

## How it showed

`rclone sync` listed a run while it was retired. The page said that it was complete, and lacked the objects with manifests, so rclone deleted their last copies. `ls RUN/` and Python's `list` gave a part of the run in the same way.

## Cause

The check for retired runs came before the manifests were read, and `Files::entries` drops each record whose read says `retired`.

## Fix

S3's page ends before the first record that was dropped, as it does before an unreadable one, so the next page gets 410. Starting over was not chosen, since a stream of retirements could starve it. `Files::list` asks for its page again if any was dropped, which fails if the prefix itself is retired.

## Test

`test_a_listing_of_a_run_that_is_being_retired_is_whole_or_fails` in `python/tests/test_true_listings.py`.
