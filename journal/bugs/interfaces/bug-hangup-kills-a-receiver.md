# A hangup killed a receiver, and its unit left it down

## How it showed

Found by an independent reading of what the product assumes of systemd. SIGHUP ended a receiver with all that it had in memory. After that, or a stray SIGTERM, no unit restarted its process.

## Cause

Only SIGTERM and SIGINT were handled, and `Restart=on-failure` takes all three for clean ends.

## Fix

SIGHUP is a clean stop, unless it is ignored as under `nohup`. The units have `Restart=always`. The status page's also stays down with a refused key, and the gateway's reads /etc/chunkcast/s3.env for a bucket's keys.

## Test

`test_a_hangup_is_a_clean_stop` in python/tests/test_receiver_losses.py. No test runs the units under systemd.
