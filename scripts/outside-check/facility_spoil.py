"""Falsifies a record for each rule of `facility_judge` that it puts to the test.

A lie takes the cases in which its rule held, and all the uses. It returns the false uses.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from facility_judge import FacilityJudge
from facility_record import Use, read_uses
from record import Record

Lie = Callable[[list[Use], list[Use]], list[Use]]


def changed(fits: Callable[[Use], object] = lambda use: True, **fields: Any) -> Lie:
    """The last case that fits has other fields."""

    def lie(cases: list[Use], uses: list[Use]) -> list[Use]:
        case = next(filter(fits, reversed(cases)))
        return [it._replace(**fields) if it is case else it for it in uses]

    return lie


def added(fits: Callable[[Use], object] = lambda use: True, **fields: Any) -> Lie:
    """The last case that fits comes again, with other fields."""
    return lambda cases, uses: [*uses, next(filter(fits, reversed(cases)))._replace(**fields)]


def stored_anyway(cases: list[Use], uses: list[Use]) -> list[Use]:
    return [*uses, min(cases, key=lambda it: it.end)._replace(op="get", answer="ok")]


def lost(cases: list[Use], uses: list[Use]) -> list[Use]:
    acknowledged = {(it.run, it.item) for it in uses if (it.op, it.answer) == ("put", "ok")}
    return changed(lambda it: (it.run, it.item) in acknowledged, answer="Busy")(cases, uses)


def without_one(op: str) -> Lie:
    """One item of the case's run has no use of this kind."""

    def lie(cases: list[Use], uses: list[Use]) -> list[Use]:
        one = next(it for it in uses if it.op == op and it.run.startswith(cases[0].run))
        return [it for it in uses if it[:3] != one[:3]]

    return lie


def followed_twice(cases: list[Use], uses: list[Use]) -> list[Use]:
    return [*uses, next(it for it in uses if it.op == "follow")]


def smaller_quota(cases: list[Use], uses: list[Use]) -> list[Use]:
    return changed(detail=1000)(cases[:1], uses)


def decided(cases: list[Use], uses: list[Use]) -> list[Use]:
    puts = [it for it in cases if it.op == "put"]
    return changed(answer="ok" if puts else "NotFound")(puts or cases, uses)


def sent_more(cases: list[Use], uses: list[Use]) -> list[Use]:
    return changed(detail=cases[-1].detail * 1.5)(cases, uses)


def another_is_revoked(cases: list[Use], uses: list[Use]) -> list[Use]:
    return [*uses, *(cases[0]._replace(detail=f"server:{n}") for n in range(3))]


def is_steady(use: Use) -> bool:
    return "steady" in use.client


LIES: dict[str, Lie] = {
    "documented-answer": changed(answer="handed back wrongly"),
    "minority-decides-nothing": decided,
    "minority-says-so": changed(answer="Busy"),
    "is-answered": changed(answer="Unavailable"),
    "never-denied": changed(answer="NotFound"),
    "conflict-has-a-winner": added(op="get", answer="ok", start=0, end=0),
    "only-offered-bytes": changed(content="other:1"),
    "same-bytes": changed(content="other:1"),
    "is-read-back": lost,
    "range-is-a-slice": changed(lambda it: it.content.endswith(":4096"), detail=(3, 4096)),
    "gaps-are-true": changed(detail=[(0, 100_000)]),
    "no-gap-is-hidden": changed(lambda it: it.detail, detail=[]),
    "newest-is-true": changed(detail=None),
    "end-is-true": changed(lambda it: it.detail, detail=None),
    "follower-gets-all": without_one("follow"),
    "follower-gets-whole-frames-once": followed_twice,
    "deals-whole-frames": added(item="99999999.0"),
    "once-unless-a-worker-fails": added(is_steady, detail=True),
    "repeat-is-marked": added(lambda it: not it.detail),
    "mark-has-a-cause": changed(is_steady, detail=True),
    "flushed-is-done": added(is_steady, detail=True, start=1e12, end=1e12),
    "all-is-acknowledged": without_one("ack"),
    "work-ends-with-the-run": changed(end=0),
    "stray-is-denied": changed(answer="NotFound"),
    "key-is-dead": changed(lambda it: it.op == "get", answer="NotFound"),
    "key-keeps-its-rights": changed(answer="Denied"),
    "quota-holds": smaller_quota,
    "quota-holds-through-recover": smaller_quota,
    "quota-outlasts-recover": smaller_quota,
    "over-quota-has-a-cause": changed(start=0, end=0),
    "withholds-only-unseen-with-cause": changed(end=float("inf")),
    "retry-needs-no-room": changed(answer="OverQuota"),
    "refused-is-absent": stored_anyway,
    "sealed-takes-nothing": stored_anyway,
    "sealed-only-if-asked": changed(start=0, end=0),
    "listing-is-true": changed(detail=["never-written"]),
    "sealed-run-is-fixed": changed(detail=[]),
    "stage-never-goes-back": added(lambda it: it.detail != "evicted", detail="evicted", end=0),
    "damage-is-unavailable": changed(answer="NotFound"),
    "damage-frees-nothing": changed(answer="ok", detail="evicted"),
    "archive-is-the-run": changed(detail={}),
    "each-byte-once": sent_more,
    "costs-no-frame": changed(answer="Busy"),
    "revoked-holds-nothing-new": another_is_revoked,
    "doubt-frees-no-name": changed(lambda it: it.run == "scan", answer="NotFound"),
    "mount-ends-in-time": changed(start=0),
    "shape-has-every-frame": changed(detail=1),
    "retired-is-eio": changed(answer="ENOENT"),
}


def spoil_uses(folder: Path) -> int:
    record, uses = Record(folder), read_uses(folder)
    verdict, missed = FacilityJudge(record, uses), 0
    for rule, cases in sorted(verdict.held.items()):
        spoilt = FacilityJudge(record, LIES[rule[1]](cases, uses))
        caught = len(spoilt.broken[rule]) > len(verdict.broken[rule])
        missed += not caught
        print("caught    " if caught else "NOT CAUGHT", *rule, flush=True)
    print(f"{len(verdict.held) - missed} of {len(verdict.held)} lies were caught")
    return int(missed > 0)
