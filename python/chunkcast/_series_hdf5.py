"""A series behind `hdf5.export`."""

from __future__ import annotations

import bisect
import json
from pathlib import Path

from ._arrays import batch_frames, pixel_form
from ._errors import MissingFrames, NotFound
from ._series import Series
from .hdf5 import Exported, _check_gaps, _check_request, _count, _Form, _group, _lay_out, _new_file


def export_series(
    series: Series, path: Path, numbers: range | None, missing: str, overwrite: bool
) -> Exported:
    """A frame that lacks a module counts as missing, but the modules that it has are written."""
    form = _Form(*pixel_form(series))
    _, length, lacking = series._open().survey(None)
    all_gaps = [range(*gap) for gap in lacking]
    numbers = range(max(length, 1)) if numbers is None else numbers
    _check_request(path, numbers, missing, overwrite)

    # All beyond the series' length are missing too.
    trailing = all_gaps.pop().start if all_gaps and all_gaps[-1].stop == length else length
    whole = trailing - _count(all_gaps)
    all_gaps.append(range(trailing, numbers.stop))
    cut = (range(max(gap.start, numbers.start), min(gap.stop, numbers.stop)) for gap in all_gaps)
    gaps = [gap for gap in cut if gap]
    if not (frames := _count([numbers]) - _count(gaps)):
        raise NotFound(f"{series.run} has none of these frames whole")
    _check_gaps(series.run, gaps, missing, 'write them, or pass missing="mark"')

    # A frame that `recover` has given up would fail the read of its whole batch.
    gaps_by_module = [
        [range(*gap) for gap in series._open().survey(module)[2]]
        if gaps and series.modules > 1
        else gaps
        for module in range(series.modules)
    ]
    modules = (series.modules,) if series.modules > 1 else ()
    corner, batch_size = (0,) * len(form.shape), batch_frames(series)
    with _new_file(path, overwrite) as file:
        data = _lay_out(file, series.run, form, numbers, gaps, modules)
        note = _group(file["entry"], "metadata", "NXnote")
        note["type"], note["data"] = "application/json", json.dumps(series.metadata)
        write = data.id.write_direct_chunk
        for start in range(numbers.start, min(numbers.stop, length), batch_size):
            batch = range(start, min(start + batch_size, numbers.stop))
            for module in range(series.modules):
                place = (module, *corner) if modules else corner
                stored = [it for it in batch if not _is_in(gaps_by_module[module], it)]
                for number, frame in zip(stored, series.read(stored, module=module), strict=True):
                    if frame is not None:
                        form.check(f"frame {number} of {series.run}", frame)
                        write((number - numbers.start, *place), frame)
                    elif not _is_in(gaps, number):
                        words = f"frame {number} of {series.run} was lost during the export"
                        raise MissingFrames(
                            f"{words}; export it again", [range(number, number + 1)]
                        )
    return Exported(frames, gaps, whole - frames)


def _is_in(gaps: list[range], number: int) -> bool:
    place = bisect.bisect_right(gaps, number, key=lambda gap: gap.start)
    return place > 0 and number in gaps[place - 1]
