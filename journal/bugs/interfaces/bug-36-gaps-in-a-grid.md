# `ls --missing` passed a grid scan that lacked frames

## How it showed

`scripts/repro/interfaces/missing-frames-in-a-grid`: 30 rows of 10 frames, five of them missing, and `--expect 0-9` exited 0. `--pattern 'row*_#.cbf'` passed it
too.

## Cause

The number with the most values was taken for the index, here the row, and `--expect` then limited the check to rows 0 to 9. The other numbers were
checked only pooled, and so were all names that matched a pattern.

## Fix

The names of one shape are a grid, and every hole between its lowest and highest numbers is a gap, also where the last series ends before the others.
`--expect` widens the check and never narrows it. It applies to the last number that varies, and where the
names suggest another, the command exits 2 and asks for `--pattern`. Names that match a pattern are checked series by series once an index comes
twice. Numbers are also pooled across shapes, for a series whose text varies.

Nine frames of ten channels are the same names as nine rows of ten frames. So it asks whenever another number has some of what is expected but not all, even one that
does not vary, and it suggests the likeliest pattern. At first the number with more digits was taken for the index, which passed `1_ch01` to `2_ch03` for three frames.
Then it asked only if that number lay wholly within what is expected, which passed `0_ch01` to `2_ch03` for `--expect 1-3`. A number that has none of what is expected is still not taken for the index, unless it varies and is later or as wide.

## Cost

More false alarms: series of different lengths, or a number that is repeated in folder and name, now need `--pattern`. `--expect` can no longer select
a part of a run. With `--expect 1-3600`, whole runs such as `s1_0001` to `s2_3600` or `lyso_1_0001` to `lyso_1_3600` need `--pattern` too.

## Test

`a_grid_of_any_shape_passes_only_if_it_is_whole` in `crates/cli/src/gaps.rs` compares 5,000 random grids and ways of naming with a plain model.
`an_index_that_is_narrower_than_a_later_number_of_the_same_range_is_checked` has the ambiguous names, and
`a_number_that_has_only_some_of_what_is_expected_never_passes_unasked` tries all ranges of two numbers up to 5. The model lets a whole grid ask in just those cases, since it has the same names.

Reviewed independently: `gaps_are_found_whatever_the_order_and_the_padding` now expects gaps outside `--expect` too, which is stricter. The model excused a
last series that ended early, and never tried an earlier index with as many digits as the last number. Both hid gaps, and both are now checked.

The test changes of aef9977 were reviewed by someone who did not write them. They are stricter about hidden gaps, and the short last series has rightly moved from the whole runs to the gaps. One was weaker:
the model no longer checked `--expect` on a whole grid whose numbers have equal digits. It now demands that such a grid passes or asks for a pattern, and never reports a gap.
