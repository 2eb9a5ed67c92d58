# A successor could give a disk the incarnation that its sibling had given it

## How it showed

By reading, and then in a test of the log's rule. A store that is given its own incarnation takes the log for the same. It then neither ends its retirements nor adopts the copies past its journal's end.

## Cause

Siblings count from one base, and the winner went on from the incarnations that the server named. A disk with a missing segment names none, nor does one that is away.

## Fix

If a disk names none, the winner goes on from the most that the server's sessions could have been given.

## Cost

None. No format changed.

## Test

`a_disk_that_does_not_name_its_incarnation_gets_none_that_a_sibling_could_have_given`.
