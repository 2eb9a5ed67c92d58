# Open: after a disk has failed, `recover` can name the wrong disk as not mounted

## How it showed

It was found by reading. In a test, a server whose disk 0 had failed described itself with one disk and two sites.

## Cause

`Census::disputed_disks` pairs a server's disks with its sites by position. A disk that fails while the server runs leaves the first list, but not the second. Each later disk then gets the site of an earlier one.

So `recover` can name a sound disk as [lacking its mount](bug-04-late-mount.md), or name none, and `--lost` refuses the right one as working. The log does not use that pairing, and stays shut.
A restart of that server makes the lists agree. These consequences were read and not run.

## Fix

None was tried. The server should name only the sites of the disks that it lists.

## Test

`a_server_whose_disk_has_failed_describes_each_other_disk_with_its_own_site`, which is expected to fail.
