# A revoked key reads from a server that missed the revocation (open)

## How it showed

Found by an independent audit of the documents. A holder is off during `keys revoke`, and returns with no voter in reach. It serves the revoked key. By reading, so does a server that restarts with its disks too full to save the revocation, and one whose clock is behind serves an expired key.

## Cause

A server in a minority serves its chunks by what it knows, and cannot ask whether a key is still valid.

## Fix

None is possible while a minority must serve its chunks. The holder has the same disk and hears the same whether or not the key was revoked while it was off.
A lease on keys would rest on a clock, and end all reads in a long cut. `keys revoke` names the servers that it has not reached.

## Test

`scripts/repro/security/revoked-key-reads-in-a-minority` is expected to fail.

The case of full disks was tried later, and did not show. `full-disk-forgets-a-revocation` fills a holder's disk before each of three revocations, and the restarted holder refuses the key, on 0.3.0 too. The file's draft keeps room for about 150 further orders. A disk that was full before that room was ever reserved is still exposed.
