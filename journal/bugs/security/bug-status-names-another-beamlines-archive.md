# `status` and its page named other beamlines' archives, hosts and keys

**Found by** an independent test of upgrades and keys.

## How it showed

A key for one proposal was told the run and place of another beamline's damaged archive. The page, which has no login, told anybody, and also showed every writer's host and key.

## Cause

`Grant::confine` let `Request::Status` pass because it named no run, and the reply gained a field later.

## Fix

The guard confines each status as it leaves. `Grant::confine_status` names every field, so a new one does not compile until it is judged. The page shows hosts, runs, keys' names and archives only with `--names`.

## Cost

Without `--names`, an alert names a late writer by a number and its beamline. `top` has the host.

## Test

`scripts/repro/security/status-names-another-beamlines-archive`, `a_status_names_only_archives_that_hold_the_keys_runs` and `without_names_no_host_key_or_run_is_shown`.
