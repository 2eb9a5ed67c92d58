"""A made-up DECTRIS detector and real `chunkcast ingest dectris` processes.

Every pixel follows from its image's `seed` and index, so a reader can tell series apart.
"""

import itertools
import json
import os
import random
import subprocess
import sys
import time
from datetime import datetime, timedelta, timezone

import cbor2
import zmq

from cluster import Setup, within

CONTROL = "--control" in sys.argv
SIDE = 16


def pixels(seed, index, side=SIDE):
    return random.Random(f"{seed}/{index}").randbytes(2 * side * side)


def armed_at(seed):
    return datetime(2026, 1, 1, tzinfo=timezone.utc) + timedelta(
        seconds=random.Random(str(seed)).randrange(10**7)
    )


class V2:
    """The messages of one series of Stream V2. Each is a list of ZeroMQ parts."""

    def __init__(self, number, images, seed=None, unique_id="X", side=SIDE):
        self.number, self.count, self.side, self.unique_id = number, images, side, unique_id
        self.seed = number if seed is None else seed
        self.name = f"{number}-{unique_id}"

    def message(self, kind, **fields):
        return [
            cbor2.dumps(
                {
                    "type": kind,
                    "series_id": self.number,
                    "series_unique_id": self.unique_id,
                    **fields,
                }
            )
        ]

    def start(self, **more):
        fields = dict(
            number_of_images=self.count,
            arm_date=armed_at(self.seed),
            frame_time=0.01,
            incident_wavelength=1.0,
            pixel_size_x=75e-6,
            pixel_size_y=75e-6,
            sensor_material="Si",
            sensor_thickness=450e-6,
            beam_center_x=8.0,
            beam_center_y=8.0,
            detector_translation=[0.0, 0.0, -0.2],
            channels=["threshold_1"],
        )
        return self.message("start", **fields | more)

    def image(self, index):
        array = cbor2.CBORTag(
            40, [[self.side, self.side], cbor2.CBORTag(69, pixels(self.seed, index, self.side))]
        )
        return self.message("image", image_id=index, data={"threshold_1": array})

    def end(self):
        return self.message("end")

    def images(self, first=0, stop=None):
        return (self.image(index) for index in range(first, self.count if stop is None else stop))

    def whole(self):
        return [self.start(), *self.images(), self.end()]


class V1(V2):
    """The same for Stream V1."""

    def first(self, htype, **fields):
        return json.dumps({"htype": htype, "series": self.number, **fields}).encode()

    def start(self, **more):
        settings = dict(
            nimages=self.count,
            ntrigger=1,
            trigger_mode="ints",
            data_collection_date=armed_at(self.seed).isoformat(),
            frame_time=0.01,
            wavelength=1.0,
            x_pixel_size=75e-6,
            y_pixel_size=75e-6,
            sensor_material="Si",
            sensor_thickness=450e-6,
            beam_center_x=8.0,
            beam_center_y=8.0,
            detector_distance=0.2,
        )
        return [
            self.first("dheader-1.0", header_detail="basic"),
            json.dumps(settings | more).encode(),
        ]

    def image(self, index):
        form = {
            "htype": "dimage_d-1.0",
            "shape": [self.side, self.side],
            "type": "uint16",
            "encoding": "<",
        }
        return [
            self.first("dimage-1.0", frame=index),
            json.dumps(form).encode(),
            pixels(self.seed, index, self.side),
            b"{}",
        ]

    def end(self):
        return [self.first("dseries_end-1.0")]


class Detector:
    """A PUSH socket on one of the cluster's own loopback addresses."""

    def __init__(self, cluster, port=31001, queue=1000, heartbeat_ms=0, handshake_s=30):
        self.address = f"tcp://{cluster.network}.200:{port}"
        self.socket = zmq.Context.instance().socket(zmq.PUSH)
        self.socket.linger, self.socket.sndhwm, self.socket.sndtimeo = 0, queue, 20_000
        self.socket.heartbeat_ivl, self.socket.heartbeat_timeout = heartbeat_ms, 10_000
        self.socket.handshake_ivl = 1000 * handshake_s
        self.socket.bind(self.address)

    def send(self, *messages):
        for parts in messages:
            self.socket.send_multipart(parts)


class Receiver:
    """Returns once it is connected to the detector, unless it is told not to wait."""

    numbers = itertools.count(1)

    def __init__(
        self, cluster, detector, run, *options, key=None, spool="spool", before=(), wait=True
    ):
        number = next(Receiver.numbers)
        self.out, self.err = (
            cluster.dir / f"receiver-{number}-{it}.log" for it in ("verdicts", "notes")
        )
        line = [
            *before,
            *cluster.command(
                "ingest", "dectris", detector.address, "--run", run, "--json", *options
            ),
        ]
        line += ["--key", key] if key else []
        line += ["--spool", cluster.dir / spool] if spool else []
        environment = {**os.environ, "NO_COLOR": "1", "XDG_STATE_HOME": str(cluster.dir / "state")}
        with open(self.out, "wb") as out, open(self.err, "wb") as err:
            self.process = subprocess.Popen(
                list(map(str, line)),
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=err,
                env=environment,
                start_new_session=True,
            )
        cluster.processes.append(self.process)
        if wait:
            if not within(20, lambda: "connected to the detector" in self.log(), 0.05):
                raise Setup(f"the receiver did not connect: {self.last_words()}")
            time.sleep(0.1)

    def log(self):
        return self.err.read_text()

    def last_words(self):
        return (self.log().strip().splitlines() or [""])[-1][:220]

    def verdicts(self, part=""):
        lines = self.out.read_text().split("\n")[:-1]
        return [it for it in map(json.loads, lines) if part in it["series"]]

    def wait(self, seconds):
        """Its exit code, or None if it is still running."""
        try:
            return self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            return None

    def stop(self, seconds=60):
        self.process.terminate()
        return self.wait(seconds)

    def kill(self):
        self.process.kill()
        self.process.wait()


def listed(cluster, prefix, *options):
    return cluster.cli("ls", prefix, *options).stdout.decode().split()


def spooled(folder):
    return list(folder.rglob("*.message"))
