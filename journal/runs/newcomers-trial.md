# A newcomer's trial before 0.2.0

The guides were followed as a user with no privileges, on four cores, with the command of 961c9766 and, for the later steps, of b23b0ad9.
Paths such as `/tape` and `/srv` were moved to that user's home, and deploy.md's addresses lay in one network namespace.

| Tried | Result |
|---|---|
| `cargo run --release -- demo` in a fresh clone of b23b0ad9 | 200 of 200 chunks and no violation, after 8 minutes on busy cores. Run as root, who alone could read the toolchain; the built demo then passed without root too |
| `scripts/test` there, as root | Installed its tools, and passed `dependencies`, `format`, `venv`, `links` and `script-lints`. Stopped after 330 s while it still compiled, so **it ran no test** |
| The examples of all nine guides, with a built wheel and a debug build of the C library | All but two ran. Of C, only the example program was built |
| `configure`, `init`, `doctor`, keys, quotas, `drain`, `scrub`, adding a server | As documented |
| `recover` with three of twelve servers emptied | Named exactly the 61 of 2,200 chunks that only those three had held |
| f7c1d65's Python examples and `beamline.py` | Run. Its quick start and its S3, detector and Rust examples have today's text |
| f7c1d65's 316 options (counted for each command), keys of `status --json`, and the 51 metrics of a calm cluster | None is gone. `seconds_until_full` appears only while disks fill |
| Files, keys and folders of twelve killed servers of f7c1d65, with 2,022 files of 0 to 90 MB | The same bytes, `ls -l` and `follow --json`. A retired run stays retired |

Not tried: systemd's units, the packages of install.md, `cargo install`, `pip install` from source, an archive in S3, `--access-keys`, `--domain`, DIALS, the rolling restart and `workloads/beamlines.toml`.

`end_to_end/upgrade.rs` covers the folders of fcad07b, fcecef5 and f7c1d65. The `upgrade.rs` of `store`, `disk` and `placement` cover fcad07b's formats.

## Mended in 2f4adaf1

- Two Python examples import xarray or Dask, which the guide did not install. With those they run.
- The changelog had no upgrade step for `Error::OverQuota`, `Wait::Archive`, the new fields of three structs, the removal of `Client::warrant` and `CursorTooOld`, or listings of retired runs that now fail.
  The Rust ones were found by comparing public declarations, not by compiling old programs.
- The S3 guide said that all access keys have the same rights, and two guides that only retiring frees space.

## Mended later

- With no majority, `status` could say `Space 0 B free of 0 B`, where it did not know.
- Under `eval`, the note of `dev up` ended in "To use them:" with nothing after it.
- `seal` said "1 chunks".
