# A map that could not be saved was not saved again

## How it showed

It was found by reading. In a test, a full disk refused the map with a new site, and the server did not try again in the two minutes after there was room.

## Cause

The server notes the map as saved when it submits the job, and ignores the outcome. It saves again only when the map or a site changes.

If it restarts before that, it begins with the older map, which any voter brings up to date. If all voters' folders are lost too, it cannot tell `recover` of the newer [servers](bug-26-servers-that-nobody-knows.md)
or [mounts](bug-04-late-mount.md). That matters only if nobody else can. These consequences were read and not run.

## Fix

A save that no disk took is due again after 5 s. One disk is enough, since a start reads the maps of all.

## Test

`a_map_that_a_full_disk_refused_is_saved_once_there_is_room`.
