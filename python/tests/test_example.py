import os
import re
import subprocess
import sys
import zlib
from pathlib import Path

import h5py

EXAMPLE = Path(__file__).parents[1] / "examples/beamline.py"


def test_the_beamline_loses_no_frame_when_two_servers_die(tmp_path):
    line = [sys.executable, EXAMPLE, tmp_path, "--frames", "120", "--rate", "20"]
    said = subprocess.check_output([*line, "--binary", os.environ["CHUNKCAST_BIN"]], text=True)
    assert re.search(r"with server:\d+( and server:\d+)+ down", said)
    assert "saw 120 frames, each once" in said
    with h5py.File(tmp_path / "heat-ramp-042.nxs") as file:
        assert f"CRC-32 {zlib.crc32(file['entry/data/data'][:]):08x}" in said
    assert (tmp_path / "live.png").read_bytes().startswith(b"\x89PNG")
