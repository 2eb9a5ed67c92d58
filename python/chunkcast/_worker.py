"""Workers that share a run."""

from __future__ import annotations

import sys
import warnings
from collections.abc import Iterator
from dataclasses import dataclass, field

from . import _exit, _native
from ._errors import BadInput, Conflict, Error
from ._handover import Handover

_Fields = tuple[str | None, int | None, list[bytes], bool, int]


@dataclass(slots=True, eq=False)
class Delivery:
    """A frame that is this worker's to deal with.

    A chunk or file has an `id`, to pass to `get`. A frame of a series has a `number`, and the bytes
    of its `modules`. If it is `redelivered`, another worker may have done some or all of the work.
    """

    id: str | None
    number: int | None
    modules: list[bytes] = field(repr=False)
    redelivered: bool
    _ticket: int = field(repr=False)
    _worker: _native.Worker = field(repr=False)

    def ack(self) -> None:
        """Says that the work is done. It does not wait, and any thread may call it."""
        self._worker.ack(self._ticket)


class Worker:
    """One of a group of followers. Use it in a `with` block, and iterate over it.

    The loop waits out elections and cuts. It stops once the run is sealed or the series has ended,
    and the group has acknowledged all of it. A worker that has yet to acknowledge some of its own
    does not wait for the others.

    Attributes:
        has_ended: Whether the last call found that.
    """

    def __init__(self, native: _native.Worker) -> None:
        self._native, self._deliveries = native, Handover()
        self.has_ended = False
        _exit.watch_worker(native)

    def __iter__(self) -> Worker:
        return self

    def __next__(self) -> Delivery:
        if delivery := self.poll(None):
            return delivery
        raise StopIteration

    def poll(self, timeout: float | None = 0.0) -> Delivery | None:
        """The next delivery, or None if the cluster has none after `timeout` seconds."""
        batch = self._take(1, timeout)
        return batch[0] if batch else None

    def batches(self, most: int = sys.maxsize) -> Iterator[list[Delivery]]:
        """Iterates over all that the worker has taken at once, such as for `get_many`."""
        if most < 1:
            raise BadInput("a batch has one frame or more")
        return iter(lambda: self._take(most, None), None)

    def _take(self, most: int, timeout: float | None) -> list[Delivery] | None:
        def fill(taken: list[object]) -> None:
            self.has_ended = self._native.next(taken, most, timeout)

        return self._deliveries.take(fill, self._dress, most)

    def _dress(self, taken: list[_Fields]) -> list[Delivery]:
        return [Delivery(*fields, self._native) for fields in taken]

    def flush(self) -> None:
        """Waits until the cluster has every acknowledgement, so none of those is dealt again.

        Raises:
            Conflict: The worker was taken for dead since the last call, and some of its frames
                have gone to others. It has joined again.
        """
        self._native.flush()

    def close(self) -> None:
        """Flushes and leaves. What is not acknowledged goes to other workers at once."""
        try:
            self._native.close()
        except Conflict as error:
            warnings.warn(str(error), RuntimeWarning, stacklevel=2)
        except Error:
            _exit.workers.discard(self._native)
            raise
        # After Ctrl-C, the exit closes it.
        _exit.workers.discard(self._native)

    def __enter__(self) -> Worker:
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        try:
            self.close()
        except Error:
            if kind is None:
                raise
