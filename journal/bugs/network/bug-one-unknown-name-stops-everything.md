# One host name that did not resolve stopped every client and server

**Found by** independent tests from the manual and from other projects' reports.

## How it showed

One of five servers died, and its name went with it. Every command then exited 2, and so did each server that restarted, which no unit starts again.

## Cause

`resolve_names` failed the whole cluster file at the first name that the resolver did not know.

## Fix

Such a server stays listed, and is silent until its name resolves. So is one whose stale name points at another server's machine. See [the decision](../../decisions/host-names.md).

## Test

`scripts/repro/network/host-names-go-and-change`, which fails on 0.3.0, and `a_server_whose_name_is_gone_or_points_at_another_stays_listed`.
