# A second lost series raised no alert

Found by an independent test of the alerts.

## How it showed

The counter was 1 before a restart and 1 after it, so Prometheus saw no increase.

## Cause

The verdict came before the first scrape.

## Fix

The alert also uses the gauge `lost_recently`. Likewise the gauge `stalled` keeps the alert of a long stall from clearing. A verdict that a receiver gives as it exits is still never scraped, and shows only in its output and exit code.

## Test

The last case of deploy/alerts-beamlines-test.yml.
