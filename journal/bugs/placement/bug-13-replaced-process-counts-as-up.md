# A process whose session was replaced kept its successor's copies counted

## How it showed

A clone of a server's folder ran for a while and was stopped. The first process kept the name alive, so `status` said `healthy` while copies that the log counted were on no running server
(`replaced-server-still-counts-as-up`).

## Cause

Pings carried no session, and an idle process was never told that its own had been replaced.

## Fix

The voter knows the session of each attached process (see [bug 6](bug-06-healthy-after-emptying.md)), and answers a ping in an older one with `SessionEnded`. The process registers again, its marks
show that it lacks the clone's copies, and those are rebuilt.

## Cost

While both processes run, they take the session from each other a few times a second, even when idle. Not measured.

## Test

`an_idle_process_learns_that_another_has_taken_its_session`.
