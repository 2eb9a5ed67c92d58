# `ls --missing` made up gaps from a conflict

Found by an independent test of the receiver.

## How it showed

With all 20 images and one conflict it named the gap 1-19. With no image it named none.

## Cause

Digits of the conflict's hash were taken for an index, and `--expect` needed a numbered name.

## Fix

A conflict is named as such, and is no frame. With no numbered name, all that is expected is missing.

## Test

The last test of python/tests/test_receiver_verdicts.py.
