# One scan hid another's gap from `ls --missing`

Found by an independent test of the clients.

## How it showed

Two scans had names with a random suffix, and one lacked 40 of 100 frames. `ls --missing` said that there were no gaps.

## Cause

Such names are checked only in pools, and a pool had the frames of all scans together.

## Fix

If nothing else has a gap, each scan is checked by itself. A scan is told by all that comes before the number, and for a name that resembles no other also by its folder and its other numbers.

## Cost

Frames that are dealt to several folders, with random text in their names, now count as gaps, as they do with regular names. `--pattern` takes them as one series.

## Test

`no_scan_fills_the_gap_of_another_whose_names_have_random_text`.
