# NXmx files were wrong, and the export exited 0

## How it showed

- With `two_theta` at 30 degrees, DIALS saw the detector square to the beam. A scan of it became a rotation of the crystal.
- A detector announced 5 images and sent 8. The file had 5.
- One image became a still, and a reverse rotation crashed DIALS.
- A distance of 0, or a translation that disagreed with the beam centre, was written as it was.
- A series that was stopped early could not be exported as taken.

## Cause

The export had been checked against one captured series. It used the fields that this series needed, and passed over the rest.

## Fix

Every field of `start` is in a table with a test of its value, and any other is refused. The geometry is settled before the file is begun.
The listing, and not only the announcement, decides the number of images.

Headers in facilities' public code then showed four more cases. A beam centre that was never set, (0, 0), was exported; it now needs `--beam-center`.
Three sound ones were refused: an EIGER2's translation with only a distance, an electron's wavelength, and three fields of early Stream V2.

## Cost

Series with unknown fields or unusual axes need an option that they did not need before.

## Test

`python/tests/test_nxmx.py` follows each file's chains of transformations to where the beam and the crystal are.
