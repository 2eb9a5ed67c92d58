# `fs.put` found no files in a generator

## How it showed

Found by an independent test of the fixes for Python. `fs.put(folder.glob("*"), "run/", recursive=True)` raised `FileNotFoundError`.

## Cause

`put` used up the iterator in looking for links, and passed the empty one on.

## Fix

It makes a list of it first.

## Test

`scripts/repro/python/put-of-a-glob-generator-fails`.
