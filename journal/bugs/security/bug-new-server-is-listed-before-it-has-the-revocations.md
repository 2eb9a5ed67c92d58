# A new server could count toward a majority before it had saved the revocations

**Found by** a review of the core's fixes, by reading.

## How it showed

It was never seen. A revocation is safe because most electors have it. A server that joined could become an elector first, and a later majority could then lack the revocation.

## Cause

Restrictions spread by gossip, and nothing tied that to `Synced`, by which a server is listed.

## Fix

The guard holds `Synced` back while it is fetching restrictions from that voter, or has yet to save them. A save that fails ends the wait, or full disks could stop the retirement that frees them.

## Test

`a_server_is_not_listed_while_it_lacks_its_voters_restrictions`.
