# After a disk had failed, `recover` could name the wrong disk as not mounted

## How it showed

It was found by reading. In a test, a server whose disk 0 had failed described itself with one disk and two sites.

## Cause

A server described its disks and their sites in two lists, which `recover` paired by position. A disk that failed while the server ran left the first list, but not the second.
Each later disk then got the site of an earlier one, so `recover` could name a sound disk as [lacking its mount](bug-04-late-mount.md), or refuse the right one in `--lost`.

## Fix

There is one list, in which each disk has its own number and site.

## Test

`a_server_whose_disk_has_failed_describes_each_other_disk_with_its_own_site`.
