# Recovering with the earlier release undid revocations

**Found by** an independent test of upgrades and keys.

## How it showed

The log was lost at an upgrade's full stop, and `recover` asked for the earlier release. Under that, a revoked admin's key worked again, and after one more order for good.

## Cause

The first start rewrote each `restrictions` file in format 2, long before the label barred the earlier release.

## Fix

A disk that has belonged to a log and has no catalogue keeps format 1 until the start after it has one.

## Test

`scripts/repro/security/recovery-with-the-old-release-undoes-revocations`, which fails on 0.3.0 and needs the earlier release, and `a_disk_with_no_catalogue_keeps_the_format_that_its_earlier_release_reads`.
