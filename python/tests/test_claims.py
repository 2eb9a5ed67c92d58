"""Seeded races of writers that claim their files, in which any of them may die at any step."""

import random
import threading

import pytest

import chunkcast
from chunkcast._claims import Claim, folder_of


class Race:
    """A cluster in memory, which lets one writer go on at a time."""

    def __init__(self, random):
        self.random, self.claims, self.files = random, {}, {}
        self.turns, self.paused = {}, threading.Semaphore(0)

    def step(self):
        self.paused.release()
        self.turns[threading.current_thread()].acquire()
        if self.random.random() < 0.01:
            raise TimeoutError

    def read_claim(self, folder, number):
        self.step()
        return self.claims.get((folder, number))

    def add_claim(self, folder, number, claim):
        self.step()
        return self.claims.setdefault((folder, number), claim) == claim

    def absent(self, ids):
        self.step()
        return [id for id in ids if id not in self.files]

    def write(self, files, outcomes):
        folders = {folder_of(id): {} for id in sorted(files)}
        for id in files:
            folders[folder_of(id)][id] = files[id]
        try:
            claims = {folder: Claim(self, folder, own) for folder, own in folders.items()}
            new = self.absent(files)
            if any(self.files[id] != files[id] for id in files if id not in new):
                raise chunkcast.Conflict
            for folder, claim in claims.items():
                claim.take([id for id in folders[folder] if id in new])
            for id, content in files.items():
                self.step()
                if self.files.setdefault(id, content) != content:
                    return outcomes.append("in part")
            outcomes.append("stored")
        except (chunkcast.Conflict, TimeoutError) as error:
            outcomes.append(type(error).__name__)
        finally:
            del self.turns[threading.current_thread()]
            self.paused.release()

    def run(self, writers):
        outcomes = []
        while writers or self.turns:
            if writers and (not self.turns or self.random.random() < 0.15):
                thread = threading.Thread(target=self.write, args=(writers.pop(), outcomes))
                self.turns[thread] = threading.Semaphore(0)
                thread.start()
            else:
                self.random.choice(list(self.turns.values())).release()
            self.paused.acquire()
        return outcomes


def test_no_writer_that_has_its_claims_meets_other_bytes():
    ids, seen = [f"{folder}/{name}" for folder in "ab" for name in range(8)], set()
    for seed in range(200):
        draw = random.Random(seed)
        writers = [{id: draw.choice("xxy") for id in draw.sample(ids, 3)} for _ in range(8)]
        seen.update(Race(draw).run(writers))
        assert "in part" not in seen, seed
    assert seen == {"stored", "Conflict", "TimeoutError"}


@pytest.mark.parametrize("claim", [b"", b"[]", b'{"claim": 2, "files": {}}', b'{"claim": 1}'])
def test_a_claim_of_no_known_version_is_an_error(claim):
    race = Race(None)
    race.step, race.claims["a/", 0] = lambda: None, claim
    with pytest.raises(chunkcast.Malformed):
        Claim(race, "a/", {})
