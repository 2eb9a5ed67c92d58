# A postponed note moved a disk's saved position of the log back

## How it showed

In a review, and then in a test: a disk that was short of descriptors was given position 20 and then position 10. After a crash there, its server was no witness against [a log that had gone back](bug-03-the-log-went-back.md) to between the two.

## Cause

A note took the position when it was first submitted, and a store keeps the last that it is given. A job that met a shortage ran again later with its old position, after newer ones had passed it.

## Fix

A note, or a job that saves only the position, takes the server's position each time that it goes to a disk.

## Cost

None.

## Test

`a_job_that_a_shortage_postponed_never_moves_the_saved_position_back`.
