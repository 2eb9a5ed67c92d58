# A large file was acknowledged with holders that had long been dead

Found by an independent test of the S3 gateway.

## How it showed

Two servers were destroyed during an upload. It was acknowledged 15 s later, when its early parts had one copy, and one more failure lost it.

## Cause

`Files::commit` trusted each part's acknowledgement, however old.

## Fix

`Client::confirm` runs a put's roll call with no bytes. `commit` has every part confirmed before the manifest, and writes again those that lack a holder. After the manifest, each holder confirms one part more, all at once.

Putting every part again was argued down: it sends the file twice, and takes so long that the first parts' word is old again.

## Cost

Each holder reads and hashes its parts once more, and each part takes two more lookups.

## Test

`holders_that_died_during_an_upload_are_replaced_before_it_is_acknowledged` in `crates/cli/tests/end_to_end/long_uploads.rs`.
