# The Rust client's defaults ended it on a unicast cluster

## How it showed

With `Options::default()`, the first put ended the client's thread, and every later call said `Stopped`.

## Cause

`Client::connect` ignored the cluster's fabric. The command line and Python each corrected the transport by themselves.

## Fix

`connect` chooses `Fanout` on a cluster with no multicast.

## Cost

None.

## Test

`a_client_with_default_options_writes_to_a_cluster_without_multicast`.
