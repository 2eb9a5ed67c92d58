"""One user's process, which records every call: facility_client.py FOLDER SPEC_AS_JSON

Which item is due when is a function of the clock, so processes race without talking.
A process ends on SIGTERM, once its calls have.
"""

import errno
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
import traceback
import zlib
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property, partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import chunkcast

from facility_record import Notebook, Use, content
from record import TRANSIENT, fingerprint, now

THREADS, GREEDY_THREADS = 24, 12
OVERDUE_S = 1  # older work is dropped, which leaves gaps
stopping = threading.Event()


def call(op: str, run: str, item: str, function: Callable[[], Any]) -> tuple[Use, Any]:
    start = now()
    try:
        value = function()
    except chunkcast.Error as error:
        return Use(op, run, item, start, now(), type(error).__name__, detail=str(error)), None
    return Use(op, run, item, start, now()), value


class User(Notebook):
    def __init__(self, folder: Path, spec: SimpleNamespace) -> None:
        super().__init__(folder, spec.name)
        self.folder, self.spec = folder, spec
        self.random = random.Random(f"{spec.seed}-{spec.name}")
        threading.Thread(target=self.watch_for_stalls, daemon=True).start()

    @cached_property
    def client(self) -> chunkcast.Client:
        it = self.spec
        return chunkcast.Client(
            host=it.host, key=it.key, timeout=it.timeout, transport=it.transport
        )

    def watch_for_stalls(self) -> None:
        while True:
            before = now()
            time.sleep(0.05)
            if now() - before > 0.5:
                self.note(Use("stall", "", "", before, now()))

    def due(self) -> int:
        return int((now() - self.spec.began) * self.spec.rate)

    def past(self) -> int:
        """An index that is in flight, recent, or any."""
        due = max(0, self.due())
        reach = self.random.choice((self.spec.rate // 20, self.spec.rate * 3, due))
        return self.random.randint(max(0, due - reach), due + 1)

    def offer(self, run: str, item: str, variant: int) -> tuple[Use, bytes]:
        """Sizes lean towards the smallest."""
        smallest, largest = self.spec.sizes
        share = (zlib.crc32(item.encode()) % 1000 / 999) ** 4
        data = content(run, item, variant, smallest + int((largest - smallest) * share))
        return Use("offer", run, item, now(), now(), "", fingerprint(data), variant), data

    def look(self, op: str, run: str, function: Callable[[], Any]) -> None:
        use, value = call(op, run, "", function)
        self.note(use._replace(detail=value) if use.answer == "ok" else use)


class Chunks(User):
    """Uses the runs r0, r1, ... within `spec.run`, each of which is due for `spec.run_s`."""

    def place(self, index: int) -> tuple[str, str]:
        return f"{self.spec.run}/r{index // (self.spec.rate * self.spec.run_s)}", f"{index:07}"

    def put(self, run: str, item: str, variant: int) -> None:
        offer, data = self.offer(run, item, variant)
        self.note(offer)
        use, _ = call("put", run, item, lambda: self.client.put(f"{run}/{item}", data))
        self.note(use._replace(content=offer.content))

    def get(self, run: str, item: str, op: str = "get") -> None:
        use, data = call(op, run, item, lambda: self.client.get(f"{run}/{item}"))
        self.note(use if data is None else use._replace(content=fingerprint(data)))

    def get_range(self, run: str, item: str) -> None:
        size = len(self.offer(run, item, 0)[1])
        at = self.random.randint(0, size)
        offset = self.random.choice((at, at // 16384 * 16384, max(0, size - 1)))
        span = offset, self.random.choice((0, 1, 4096, 16385, 300_000))
        use, data = call("range", run, item, lambda: self.client.get(f"{run}/{item}", *span))
        self.note(use if data is None else use._replace(content=fingerprint(data), detail=span))

    def survey(self, run: str) -> None:
        def items() -> list[str]:
            return [it.id.removeprefix(f"{run}/") for it in self.client.list(f"{run}/")]

        self.look("list", run, items)
        use, runs = call("stage", run, "", lambda: self.client.runs(self.spec.run))
        self.note(*(use._replace(run=it.name.rstrip("/"), detail=it.state) for it in runs or ()))

    def step(self, index: int) -> None:
        draw, (run, old) = self.random.random(), self.place(self.past())
        if self.spec.peer is None:
            if draw < 2 / self.spec.rate:
                self.survey(run)
            elif draw < 100 / self.spec.rate:
                self.random.choice((partial(self.get), partial(self.get_range)))(run, old)
        elif index % self.spec.peers == self.spec.peer:
            self.put(*self.place(index), 0)
        elif draw < 0.1:
            self.put(*self.place(index), self.random.randrange(2))
        elif draw < 0.25:
            self.put(run, old, self.random.randrange(2))
        elif draw < 0.3:
            self.put(run, f"{old}-late", 0)

    def load(self) -> None:
        """As a peer, writes its share, races the others, and repeats old IDs. Otherwise reads."""

        def work(thread: int) -> None:
            for index in indices:
                wait = self.spec.began + index / self.spec.rate - now()
                if stopping.wait(max(0, wait)):
                    return
                if wait > -OVERDUE_S:
                    self.step(index)

        indices = itertools.count(max(0, self.due()))
        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(work, range(THREADS)))

    def pace(self) -> None:
        """Writes each new ID when it is due, and nothing else."""
        with ThreadPoolExecutor(THREADS) as pool:
            for index in itertools.count(self.due() + 1):
                if stopping.wait(max(0, self.spec.began + index / self.spec.rate - now())):
                    return
                pool.submit(self.put, *self.place(index), 0)

    def flat_out(self, step: Callable[[int], None]) -> None:
        def work(thread: int) -> None:
            while not stopping.is_set():
                step(next(turns))

        turns = itertools.count()
        with ThreadPoolExecutor(GREEDY_THREADS) as pool:
            list(pool.map(work, range(GREEDY_THREADS)))

    def flood(self) -> None:
        self.flat_out(lambda n: self.put(f"{self.spec.run}/r0", f"{self.spec.peer}-{n}", 0))

    def devour(self) -> None:
        self.flat_out(lambda _: self.get(*self.place(self.past())))

    def stray(self) -> None:
        """Makes every kind of call on a run that its key does not cover."""
        calls: dict[str, Callable[[str, str], Any]] = {
            "put": lambda run, id: self.client.put(id, b"astray"),
            "get": lambda run, id: self.client.get(id),
            "range": lambda run, id: self.client.get(id, 1, 1),
            "get_many": lambda run, id: self.client.get_many([id]),
            "locate": lambda run, id: self.client.locate(id),
            "list": lambda run, id: list(self.client.list(id)),
            "runs": lambda run, id: self.client.runs(run),
            "follow": lambda run, id: self.client.follow(f"{run}/").poll(1),
            "join": lambda run, id: self.client.follow(run, group="astray").poll(1),
            "series": lambda run, id: chunkcast.Series(self.client, run),
        }
        while not stopping.wait(0.02):
            (run, item), name = self.place(self.past()), self.random.choice(list(calls))
            item += self.random.choice(("", "-never"))
            use, _ = call("stray", run, item, partial(calls[name], run, f"{run}/{item}"))
            self.note(use._replace(detail=name))

    def read_back(self) -> None:
        offered = json.loads((self.folder / "items").read_text())
        places = [(run, item) for run, item in offered if run.startswith(f"{self.spec.run}/")]
        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(lambda place: self.get(place[0], place[1], "back"), places))
        for run in {run for run, _ in places}:
            self.survey(run)


class Frames(User):
    """Uses the series `spec.run`."""

    @cached_property
    def series(self) -> chunkcast.Series:
        while True:
            try:
                return chunkcast.Series.create(self.client, self.spec.run, **self.spec.series)
            except chunkcast.Transient:
                if stopping.wait(0.1):
                    raise

    def parts(self, numbers: range) -> dict[tuple[int, int], int]:
        """The variant to put for each number and module: its share, others' too, and old ones."""
        series, parts = self.series, {}
        for number, module in itertools.product(numbers, range(series.modules)):
            if (number // series.turn_frames + module) % self.spec.peers == self.spec.peer:
                parts[number, module] = 0
            elif self.random.random() < 0.02:
                parts[number, module] = self.random.randrange(2)
        old = self.past(), self.random.randrange(series.modules)
        return {**parts, old: self.random.randrange(2)}

    def write(self) -> None:
        """Begins with the frames that a writer which has just died may have had in flight."""
        writer, done = self.series.writer(), 0
        while not stopping.wait(0.03):
            numbers = range(max(done, self.due() - self.spec.rate * OVERDUE_S), self.due())
            done = max(0, numbers.stop)
            offers = {
                part: self.offer(self.spec.run, "{}.{}".format(*part), variant)
                for part, variant in self.parts(numbers).items()
            }
            self.note(*(offer for offer, _ in offers.values()))
            for (number, module), (_, data) in offers.items():
                writer.put(number, data, module=module)
            puts = {part: it._replace(op="put", answer="ok") for part, (it, _) in offers.items()}
            try:
                writer.flush()
            except chunkcast.WriteFailed as failure:
                for frame in failure.frames:
                    assert frame.number is not None
                    part = frame.number, frame.module
                    intact = frame.data == offers[part][1] and puts[part].answer == "ok"
                    answer = type(frame.error).__name__ if intact else "handed back wrongly"
                    puts[part] = puts[part]._replace(answer=answer, detail=str(frame.error))
            end = now()
            self.note(*(put._replace(end=end) for put in puts.values()))
        writer.close()

    def get(self, numbers: Iterable[int], module: int, op: str = "get") -> None:
        use, frames = call(op, self.spec.run, "", lambda: self.series.read(numbers, module=module))
        for number, data in zip(numbers, frames or itertools.repeat(None), strict=False):
            one = use._replace(item=f"{number}.{module}")
            if data is not None:
                self.note(one._replace(content=fingerprint(data)))
            else:
                self.note(one._replace(answer="NotFound") if frames else one)

    def time_lone_frames(self) -> None:
        """Puts a frame and a chunk in turn. It does not flush, which might send the pack early."""

        def wait_for(writer: Any, name: object) -> float:
            start = now()
            writer.put(name, bytes(self.spec.sizes[0]))
            while writer.progress.pending:
                time.sleep(0.0005)
            return now() - start

        with self.series.writer() as frames, self.client.writer() as chunks:
            for n in range(200):
                waits = wait_for(frames, n), wait_for(chunks, f"{self.spec.run}/chunks/{n}")
                self.note(Use("lone", self.spec.run, "", now(), now(), detail=waits))

    def survey(self) -> None:
        series, run = self.series, self.spec.run
        self.look("missing", run, lambda: [(gap.start, gap.stop) for gap in series.missing()])
        self.look("newest", run, series.newest)
        self.look("ended", run, series.ended)

    def load(self) -> None:
        """As a peer, writes. Otherwise reads, and comes back to what it has just read."""
        if self.spec.peer is not None:
            return self.write()
        numbers: list[int] = []
        while not stopping.wait(0.02):
            numbers = [self.past() for _ in range(4)] + numbers[:4]
            self.get(numbers, self.random.randrange(self.series.modules))
            if self.random.random() < 0.05:
                self.survey()

    def follow(self) -> None:
        follower, run = self.series.follow(), self.spec.run
        while True:
            use, frame = call("follow", run, "", lambda: next(follower, None))
            if frame:
                for module, data in enumerate(frame.modules):
                    item = f"{frame.number}.{module}"
                    self.note(use._replace(item=item, content=fingerprint(data)))
            elif use.answer not in TRANSIENT:
                return self.note(use._replace(op="followed"))

    def read_back(self) -> None:
        numbers = range(self.series.ended() or 0)
        for first, module in itertools.product(numbers[::1000], range(self.series.modules)):
            self.get(numbers[first : first + 1000], module, "back")
        self.survey()


class Worker(User):
    """One of `spec.group`. On SIGTERM it leaves, with its last frame not acknowledged."""

    def take(self, use: Use, frame: chunkcast.Delivery) -> None:
        use = use._replace(detail=frame.redelivered)
        if frame.id:
            run, _, item = frame.id.rpartition("/")
            deals = [use._replace(run=run, item=item)]
        else:
            deals = [
                use._replace(item=f"{frame.number}.{module}", content=fingerprint(data))
                for module, data in enumerate(frame.modules)
            ]
        self.note(*deals)
        if self.random.random() < 0.1:
            time.sleep(0.005)
        if not stopping.is_set():
            self.note(*(Use("ack", deal.run, deal.item, now(), now()) for deal in deals))
            frame.ack()

    @cached_property
    def worker(self) -> chunkcast.Worker:
        spec = self.spec
        return self.client.follow(spec.run, group=str(spec.group), patience=spec.patience)

    def work(self) -> None:
        flushed, run = now(), self.spec.run
        while True:
            use, frame = call("deal", run, "", lambda: self.worker.poll(0.2))
            if use.answer in TRANSIENT:
                continue
            if frame:
                self.take(use, frame)
            elif use.answer != "ok" or self.worker.has_ended:
                self.note(use._replace(op="worked"))
                break
            if stopping.is_set():
                break
            if now() > flushed + 1:
                self.look("flush", run, self.worker.flush)
                flushed = now()
        self.look("flush", run, self.worker.close)


class Visitor(Chunks):
    """Reads a load by path, through the mount at `spec.mount`, one call at a time."""

    def by_path(self, op: str, run: str, item: str, function: Callable[[], Any]) -> tuple[Use, Any]:
        start = now()
        try:
            value = function()
        except OSError as error:
            answer = {errno.ENOENT: "NotFound", errno.EIO: "Unavailable"}.get(error.errno or 0)
            return Use(op, run, item, start, now(), answer or repr(error), detail=str(error)), None
        return Use(op, run, item, start, now()), value

    def read_file(self) -> None:
        run, item = self.place(self.past())
        path, draw = Path(self.spec.mount, run, item), self.random.random()
        span = self.random.randrange(self.spec.sizes[0] + 1), self.random.choice((4096, 300_000))

        def read_range() -> bytes:
            with open(path, "rb") as file:
                file.seek(span[0])
                return file.read(span[1])

        if draw < 0.1:
            use, names = self.by_path("list", run, "", lambda: os.listdir(path.parent))
            is_absent = use.answer == "NotFound"
            self.note(use._replace(answer="ok" if is_absent else use.answer, detail=names or []))
            return
        op, read = ("range", read_range) if draw < 0.4 else ("get", path.read_bytes)
        use, data = self.by_path(op, run, item, read)
        self.note(use if data is None else use._replace(content=fingerprint(data), detail=span))

    def read_frames(self) -> None:
        import h5py  # Only this role needs it, and it is slow to load.

        run, path = self.spec.run, f"{self.spec.mount}/{self.spec.run}.h5"
        use, file = self.by_path("shape", run, "", lambda: h5py.File(path))
        if file is None:
            return self.note(use)
        with file:
            frames = file["entry/data/data"]
            self.note(use._replace(detail=len(frames)))
            for number in {min(self.past(), len(frames) - 1) for _ in range(3)} - {-1}:
                use, data = self.by_path(
                    "get", run, f"{number}.0", partial(frames.__getitem__, number)
                )
                self.note(
                    use if data is None else use._replace(content=fingerprint(data.tobytes()))
                )

    def load(self) -> None:
        while not stopping.wait(0.1):
            self.read_frames() if self.spec.series else self.read_file()


def main() -> int:
    # The handler may interrupt this thread while it holds the event's lock.
    signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=stopping.set).start())
    spec = SimpleNamespace(**json.loads(sys.argv[2]))
    kind = Visitor if spec.mount else Worker if spec.group else Frames if spec.series else Chunks
    try:
        getattr(kind(Path(sys.argv[1]), spec), spec.role)()
    except Exception:
        traceback.print_exc()
        return 1
    return 0


if __name__ == "__main__":
    os._exit(main())
