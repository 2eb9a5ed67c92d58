"""Holds the uses of series, ranges, groups, limited keys and archives against their promises.

Only `is-answered` depends on what a client had in reach. The other rules admit no excuse but those
that they name.
"""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable

from facility_record import Use, content
from judge import GRACE_S, size
from record import FOREVER, TRANSIENT, Record, fingerprint

Rule = tuple[str, str]
READS = "get", "range", "back"
ANSWERS = TRANSIENT | {"ok", "Denied"}
REFUSALS = {"Conflict", "Sealed", "OverQuota"}
STAGES = "open", "sealed", "archived", "evicted"
REVOCATION_S = 5
FRAME_S = 2
AS_FOR_ANY_READER = {
    *("documented-answer", "minority-decides-nothing", "is-answered", "never-denied"),
    *("only-offered-bytes", "same-bytes", "range-is-a-slice", "listing-is-true"),
}


def within(run: str, outer: str) -> bool:
    return not outer or f"{run}/".startswith(f"{outer}/")


def first_start(uses: Iterable[Use]) -> float:
    return min((it.start for it in uses), default=FOREVER)


def first_success(uses: Iterable[Use]) -> float:
    return min((it.end for it in uses if it.answer == "ok"), default=FOREVER)


class Item:
    """A chunk, or one module of a frame. If it was committed, that was in `absent`..`known`."""

    def __init__(self, uses: list[Use]) -> None:
        self.offers = [it for it in uses if it.op == "offer"]
        self.calls = [it for it in uses if it.op != "offer"]
        proofs = [it for it in self.calls if it.answer in ("ok", "Conflict")]
        self.proof = min(proofs, key=lambda it: it.end, default=None)
        self.known = self.proof.end if self.proof else FOREVER
        self.born = first_start(self.offers)
        self.absent = max([self.born, *(it.start for it in uses if it.answer == "NotFound")])
        whole = (it for it in proofs if it.answer == "ok" and it.content and it.op != "range")
        self.winner = min(whole, key=lambda it: it.end, default=None)
        self.size = size(self.winner.content) if self.winner else 0


class FacilityJudge:
    """`held` has the subject of each case that held, from which `facility_spoil` makes its lies."""

    def __init__(self, record: Record, uses: list[Use]) -> None:
        self.record = record
        self.tried: Counter[Rule] = Counter()
        self.held: dict[Rule, list[Use]] = defaultdict(list)
        self.broken: dict[Rule, list[list[str]]] = defaultdict(list)
        self.by_op: dict[str, list[Use]] = defaultdict(list)
        self.runs: dict[str, dict[str, Item]] = defaultdict(dict)
        self.series = {
            it["run"]: it["series"] for it in record.clients.values() if it.get("series")
        }
        recoveries = ((it["begin"], it["end"]) for it in record.events if it["kind"] == "recover")
        self.recovery = min(recoveries, default=(FOREVER, FOREVER))

        by_item = defaultdict(list)
        for use in uses:
            self.by_op[use.op].append(use)
            if use.op in ("offer", "put", "follow", "deal", *READS):
                by_item[use.run, use.item].append(use)
        for (run, name), its_uses in by_item.items():
            item = self.runs[run][name] = Item(its_uses)
            self.contents(item)
            self.refusals(run, item)
        for run in self.series:
            self.surveys(run)
        for run, group in {(it.run, self.group(it)) for it in self.by_op["worked"]}:
            self.deals(run, group)
        self.keys()
        self.quotas()
        self.withholdings()
        self.listings()
        self.archives()
        self.chains()
        self.revoked_servers()
        self.doubts()
        self.mounts()

    def rule(self, promise: str, name: str, holds: object, subject: Use, *more: object) -> None:
        if self.is_mounted(subject) and name in AS_FOR_ANY_READER:
            promise = "D135" if subject.run in self.series else "D134"
        self.tried[promise, name] += 1
        if holds:
            self.held[promise, name].append(subject)
        else:
            self.broken[promise, name].append([self.show(it) for it in (subject, *more)])

    def show(self, it: object) -> str:
        if not isinstance(it, Use):
            return str(it)[:300]
        span = f"{it.start - self.record.began:.3f}..{it.end - self.record.began:.3f}"
        detail = "" if it.detail is None else str(it.detail)[:200]
        return f"{span} {it.client} {it.op} {it.run}/{it.item} -> {it.answer} {it.content} {detail}"

    def orders(self, run: str, *ops: str) -> list[Use]:
        """What the operator did to a run, or to one around it."""
        return [it for op in ops for it in self.by_op[op] if within(run, it.run)]

    def answers(self, op: str, run: str = "") -> list[Use]:
        return [it for it in self.by_op[op] if it.answer == "ok" and within(it.run, run)]

    def group(self, use: Use) -> str:
        return self.record.clients[use.client]["group"]

    def is_mounted(self, use: Use) -> bool:
        return bool(self.record.clients.get(use.client, {}).get("mount"))

    def promise_for(self, run: str) -> str:
        """The promise that gives the items of a run one content for ever."""
        if run in self.series:
            return "D31"
        if self.orders(run, "archive", "tier"):
            return "D37"
        return "D30" if self.orders(run, "quota") else "D36" if self.orders(run, "seal") else "B4"

    def contents(self, item: Item) -> None:
        if not item.calls:
            return
        promise, winner = self.promise_for(item.calls[0].run), item.winner
        for use in item.calls:
            offered = {it.content: it.detail for it in item.offers if it.start < use.end}
            fair = ANSWERS | (REFUSALS if use.op == "put" else {"NotFound"})
            self.rule(promise, "documented-answer", use.answer in fair, use)
            if use.op in ("put", *READS):
                self.service(promise, use)
            if use.op in READS and item.known < use.start:
                self.rule(promise, "never-denied", use.answer != "NotFound", use, item.proof)
            if use.answer == "Conflict":
                lost = set(offered) - {use.content} and not (
                    winner and winner.content == use.content
                )
                self.rule(promise, "conflict-has-a-winner", lost, use, winner)
            elif use.answer == "ok" and use.op == "range":
                offset, length = use.detail
                wholes = [
                    content(use.run, use.item, variant, size(it))
                    for it, variant in offered.items()
                    if not winner or it == winner.content
                ]
                slices = [fingerprint(it[offset : offset + length]) for it in wholes]
                self.rule("D33", "range-is-a-slice", use.content in slices, use, winner)
            elif use.answer == "ok" and winner and use.content:
                self.rule(promise, "only-offered-bytes", use.content in offered, use)
                if use is not winner:
                    self.rule(promise, "same-bytes", use.content == winner.content, use, winner)
        if item.proof:
            backs = [it for it in item.calls if it.op == "back"]
            found = any(it.answer == "ok" for it in backs)
            self.rule(promise, "is-read-back", found, *backs, item.proof)

    def service(self, promise: str, use: Use) -> None:
        record = self.record
        if record.view(use.client, use.start, use.end).minority:
            wrong = "ok" if use.op == "put" else "NotFound"
            self.rule(promise, "minority-decides-nothing", use.answer != wrong, use)
            if use.op == "put":
                fair = use.answer in REFUSALS | {"NoMajority", "Denied"} or self.has_lapsed(use)
                self.rule(promise, "minority-says-so", fair, use)
        view = record.view(use.client, use.start - GRACE_S, use.end)
        damages = self.orders(use.run, "damage")
        if any(it.start < use.end and use.start < it.end for it in damages):
            if use.op in READS and self.runs[use.run][use.item].known < use.start:
                self.rule("D38", "damage-is-unavailable", use.answer in ANSWERS, use)
        elif view.majority and len(view.troubled) <= 2:
            busy = (use.op, use.answer) == ("put", "Busy")
            excused = busy and record.short_of_cores(use.start, use.end)
            excused = excused or (use.answer == "Busy" and view.strained) or self.has_lapsed(use)
            # Inside an HDF5 file's shape, a frame that was never written gives EIO.
            is_in_shape = self.is_mounted(use) and use.run in self.series
            if not is_in_shape or self.runs[use.run][use.item].known < use.start:
                self.rule(promise, "is-answered", use.answer not in TRANSIENT or excused, use)

    def has_lapsed(self, use: Use) -> bool:
        """A write in flight when its key lapses may be stored, so it ends as `unavailable`."""
        if (use.op, use.answer) != ("put", "Unavailable"):
            return False
        key = self.record.clients[use.client]["key"]
        ends = [it for it in self.orders("", "revoke", "expire") if key and it.detail == key]
        return first_start(ends) < use.end and use.start < first_success(ends) + REVOCATION_S

    def may_be_adopted(self, item: Item) -> bool:
        """Promise 20 allows `recover` to adopt the copy of a refused write."""
        begin, end = self.recovery
        return item.born < end and begin <= item.known

    def refusals(self, run: str, item: Item) -> None:
        seals = self.orders(run, "seal", "archive", "tier")
        puts = [it for it in item.calls if it.op == "put"]
        absent = not item.proof or self.may_be_adopted(item)
        for put in puts:
            if item.born > first_success(seals):
                self.rule("D36", "sealed-takes-nothing", absent, put, item.proof)
            if put.answer == "Sealed":
                self.rule("D36", "sealed-only-if-asked", first_start(seals) < put.end, put)
                self.rule("D36", "refused-is-absent", absent, put, item.proof)
            if item.known < put.start and self.orders(run, "quota"):
                self.rule("D30", "retry-needs-no-room", put.answer != "OverQuota", put, item.proof)
        if puts and sum(it.answer == "OverQuota" for it in puts) == len(item.offers):
            self.rule("D30", "refused-is-absent", absent, puts[-1], item.proof)

    def frames(self, run: str) -> dict[int, tuple[float, float]]:
        """For each frame, when it last lacked a module for certain, and when it surely had all."""
        items, never = self.runs[run], Item([])
        modules, spans = range(self.series[run].get("modules", 1)), {}
        for number in {int(name.partition(".")[0]) for name in items}:
            parts = [items.get(f"{number}.{module}", never) for module in modules]
            spans[number] = max(it.absent for it in parts), max(it.known for it in parts)
        return spans

    def whole(self, run: str) -> set[tuple[str, str]]:
        """All that a follower of a run is owed. That is no part of a frame that lacks another."""
        if run in self.series:
            numbers = [n for n, (_, known) in self.frames(run).items() if known < FOREVER]
            modules = range(self.series[run].get("modules", 1))
            return {(run, f"{number}.{module}") for number in numbers for module in modules}
        inner = [name for name in self.runs if within(name, run)]
        return {(name, id) for name in inner for id, it in self.runs[name].items() if it.proof}

    def surveys(self, run: str) -> None:
        frames, never, ends = self.frames(run), (FOREVER, FOREVER), self.orders(run, "end")

        def newest(time: float) -> int:
            return max((n for n, (_, known) in frames.items() if known < time), default=-1)

        for use in self.answers("missing", run):
            gaps = {number for gap in use.detail for number in range(*gap)}
            there = [n for n in gaps if frames.get(n, never)[1] < use.start]
            self.rule("D32", "gaps-are-true", not there, use, there)
            count = max([newest(use.start), *gaps]) + 1
            count = ends[0].detail if first_success(ends) < use.start else count
            hidden = [
                n for n in range(count) if n not in gaps and frames.get(n, never)[0] > use.end
            ]
            self.rule("D32", "no-gap-is-hidden", not hidden, use, hidden)
        for use in self.answers("newest", run):
            number, least = -1 if use.detail is None else use.detail, newest(use.start)
            exists = number < 0 or frames.get(number, never)[0] < use.end
            self.rule("D32", "newest-is-true", exists and number >= least, use, least)
        for use in self.answers("ended", run):
            fair = [it.detail for it in ends if it.start < use.end]
            fair += [None] * (use.start < first_success(ends))
            self.rule("D32", "end-is-true", use.detail in fair, use)
        for use in (it for it in self.by_op["followed"] if it.run == run):
            given = Counter(
                (it.run, it.item) for it in self.by_op["follow"] if it.client == use.client
            )
            owed = Counter(self.whole(run))
            self.rule(
                "D32", "follower-gets-all", use.answer == "ok" and given >= owed, use, owed - given
            )
            self.rule("D32", "follower-gets-whole-frames-once", given <= owed, use, given - owed)

    def first_failure(self, worker: str) -> float:
        spec = self.record.clients[worker]
        upsets = [it for it in self.by_op["upset"] if it.item == worker]
        stalls = [it for it in self.by_op["stall"] if it.client == worker]
        upsets += [it for it in stalls if it.end - it.start > spec["patience"] / 2]
        cuts = [it["begin"] for it in self.record.events if spec["host"] in it["targets"]]
        return min([first_start(upsets), *cuts])

    def flushed(self, acks: list[Use]) -> dict[tuple[str, str], Use]:
        """The first flush that vouched for each item. A `Conflict` voids the acks before it."""
        waiting, flushed = defaultdict(list), dict[tuple[str, str], Use]()
        for use in sorted(acks + self.by_op["flush"], key=lambda it: it.end):
            if use.op == "ack":
                waiting[use.client].append((use.run, use.item))
            elif use.answer not in TRANSIENT:
                for place in waiting.pop(use.client, []) * (use.answer == "ok"):
                    flushed.setdefault(place, use)
        return flushed

    def deals(self, run: str, group: str) -> None:
        def own(op: str) -> list[Use]:
            return [it for it in self.by_op[op] if within(it.run, run) and self.group(it) == group]

        acks, owed, by_place = own("ack"), self.whole(run), defaultdict(list)
        flushed = self.flushed(acks)
        failed = {name: self.first_failure(name) for name in {it.client for it in own("deal")}}
        joined: dict[str, float] = {}
        for deal in own("deal"):
            by_place[deal.run, deal.item].append(deal)
            joined[deal.client] = min(deal.start, joined.get(deal.client, FOREVER))
        for place, deals in by_place.items():
            absent = self.runs[place[0]][place[1]].absent
            real = place in owed and all(absent < it.end for it in deals)
            self.rule("D34", "deals-whole-frames", real, *deals)
            sound = [it for it in deals if failed[it.client] == FOREVER]
            self.rule("D34", "once-unless-a-worker-fails", len(sound) <= 1, *deals)
            self.rule("D35", "repeat-is-marked", sum(not it.detail for it in deals) <= 1, *deals)
            needless = [it for it in deals if it.detail and it.end < min(failed.values())]
            self.rule("D35", "mark-has-a-cause", not needless, *deals)
            if flush := flushed.get(place):
                # A worker that was taken for dead may wake, and go through what it had then.
                late = [it for it in deals if it.start > flush.end]
                fair = all(max(failed[it.client], joined[it.client]) < flush.end for it in late)
                again = any(it.client == flush.client for it in late)
                self.rule("D35", "flushed-is-done", fair and not again, *deals, flush)
        for use in own("worked"):
            undone = owed - {(it.run, it.item) for it in acks if it.start < use.end}
            self.rule("D34", "all-is-acknowledged", not undone, use, len(undone), undone)
            closed = first_start(self.orders(run, "seal", "end")) < use.end
            self.rule("D34", "work-ends-with-the-run", use.answer == "ok" and closed, use)

    def keys(self) -> None:
        for use in self.by_op["stray"]:
            self.rule("D28", "stray-is-denied", use.answer in TRANSIENT | {"Denied"}, use)
        for use in (it for op in ("put", "list", *READS) for it in self.by_op[op]):
            if key := self.record.clients[use.client]["key"]:
                ends = [it for it in self.orders("", "revoke", "expire") if it.detail == key]
                if use.start > first_success(ends) + REVOCATION_S:
                    promise = "D29" if ends[0].op == "revoke" else "D40"
                    self.rule(promise, "key-is-dead", use.answer in TRANSIENT | {"Denied"}, use)
                elif use.end < first_start(ends):
                    self.rule("D28", "key-keeps-its-rights", use.answer != "Denied", use)

    def bound(self, rule: str, quota: Use, items: list[Item], until: float) -> None:
        old = sum(it.size for it in items if it.known < quota.end)
        new = sum(it.size for it in items if quota.end < it.born and it.known < until)
        fits = not new or old + new <= quota.detail
        self.rule("D30", rule, fits, quota, f"{old} bytes, and then {new}")

    def quotas(self) -> None:
        refused = [it for it in self.by_op["put"] if it.answer == "OverQuota"]
        explained = set()
        for quota in self.by_op["quota"]:
            later = [it for it in self.by_op["quota"] if it.run == quota.run and it.end > quota.end]
            items = [self.runs[run][name] for run, name in self.whole(quota.run)]
            if quota.answer == "ok":
                until = first_start(later)
                self.bound("quota-holds", quota, items, min(until, self.recovery[0]))
                if until > self.recovery[0]:
                    self.bound("quota-holds-through-recover", quota, items, until)
                    decided = [it for it in items if not self.may_be_adopted(it)]
                    self.bound("quota-outlasts-recover", quota, decided, until)
            items.sort(key=lambda it: it.born)
            births, until = [it.born for it in items], first_success(later)
            most = [0, *itertools.accumulate(it.size for it in items)]
            for n, put in enumerate(refused):
                used = most[bisect.bisect(births, put.end)] + size(put.content)
                if quota.start < put.end and put.start < until and used > quota.detail:
                    explained.add(n)
        for n, put in enumerate(refused):
            self.rule("D30", "over-quota-has-a-cause", n in explained, put)

    def withholdings(self) -> None:
        quotas = {it.run for it in self.answers("quota")}
        for use in self.by_op["withheld"]:
            item = self.runs[use.run].get(use.item, Item([]))
            plain = [it for it in self.record.calls if it.id == f"{use.run}/{use.item}"]
            puts = [it for it in item.calls + plain if it.op == "put" and it.start < use.end]
            has_rivals = len({it.content for it in puts}) > 1
            if use.item.startswith("series.pack."):
                has_rivals = len(self.offers_for_pack(use)) > 1
            has_cause = has_rivals or any(within(use.run, it) for it in quotas)
            fair = use.end < item.known and has_cause
            self.rule("D18", "withholds-only-unseen-with-cause", fair, use, item.proof)

    def offers_for_pack(self, use: Use) -> list[Use]:
        """No client sees a pack, but one that is withheld has only unseen frames of its block."""
        first, module = map(int, use.item.split(".")[2:4])
        series = {"hosts": 1, "turn_frames": 1, "block_frames": 1024, **self.series[use.run]}
        hosts, turn = series["hosts"], series["turn_frames"]
        host, start = first // turn % hosts, first // turn // hosts * turn + first % turn
        positions = range(start, start + series["block_frames"])
        numbers = ((it // turn * hosts + host) * turn + it % turn for it in positions)
        items = (self.runs[use.run].get(f"{it}.{module}") for it in numbers)
        unseen = (it for it in items if it and use.end < it.known)
        return [offer for it in unseen for offer in it.offers if offer.start < use.end]

    def listings(self) -> None:
        for use in self.answers("list"):
            items, never, listed = self.runs[use.run], Item([]), set(use.detail)
            wrong = {name for name, it in items.items() if it.known < use.start} - listed
            wrong |= {name for name in listed if items.get(name, never).absent > use.end}
            self.rule(self.promise_for(use.run), "listing-is-true", not wrong, use, wrong)
            if first_success(self.orders(use.run, "seal", "archive")) < use.start:
                added = {name for name, it in items.items() if it.known < self.recovery[0]} - listed
                self.rule("D36", "sealed-run-is-fixed", not added, use, added)

    def archives(self) -> None:
        reached = {"seal": "sealed", "archive": "archived", "evict": "evicted"}
        stages = defaultdict(list)
        for use in (it for op in ("stage", *reached) for it in self.answers(op)):
            stages[use.run].append((use, STAGES.index(reached.get(use.op, use.detail))))
        for seen in stages.values():
            for use, stage in seen:
                if use.op == "stage":
                    ahead = [it for it, other in seen if other > stage and it.end < use.start]
                    self.rule("D36", "stage-never-goes-back", not ahead, use, *ahead[:1])
        for use in self.by_op["evict"] + self.answers("stage"):
            asked = first_start(self.orders(use.run, "evict", "tier"))
            if any(it.start < asked < use.end < it.end for it in self.orders(use.run, "damage")):
                freed = use.answer == "ok" and (use.op == "evict" or use.detail == "evicted")
                self.rule("D38", "damage-frees-nothing", not freed, use)
        for use in self.by_op["unpack"]:
            stored = {id: it.winner.content for id, it in self.runs[use.run].items() if it.winner}
            wrong = stored.items() ^ use.detail.items()
            self.rule("D37", "archive-is-the-run", use.answer == "ok" and not wrong, use, wrong)

    def during(self, span: Use, op: str) -> list[Use]:
        """The calls in a span's run that overlap it."""
        calls = (it for it in self.by_op[op] if within(it.run, span.run))
        return [it for it in calls if it.start < span.end and span.start < it.end]

    def chains(self) -> None:
        for span in self.by_op["sent"]:
            written = sum(size(it.content) for it in self.during(span, "put"))
            is_once = 0 < span.detail <= 1.1 * written
            self.rule("D130", "each-byte-once", is_once, span, f"{written} bytes were written")
        for span in self.by_op["unnoticed"]:
            # A writer's run may have been sealed beneath it.
            for put in (it for it in self.during(span, "put") if it.answer != "Sealed"):
                in_time = put.answer == "ok" and put.end - put.start < FRAME_S
                self.rule(span.detail, "costs-no-frame", in_time, put)

    def revoked_servers(self) -> None:
        for span in self.by_op["revoked"]:
            puts = (it for it in self.record.calls if it.op == "put" and it.note == "new")
            later = [it for it in puts if span.start + 0.25 < it.start and it.end < span.end]
            named = [self.record.show(it) for it in later if span.detail in it.holders]
            goes_on = any(it.answer == "ok" for it in later)
            self.rule("D133", "revoked-holds-nothing-new", goes_on and not named, span, *named[:1])

    def doubts(self) -> None:
        """The spans last from the loss of the log for as long as three servers are missing."""
        for span in self.by_op["log-is-lost"]:
            for use in (it for op in ("put", *READS) for it in self.during(span, op)):
                if span.start < use.start and use.end < span.end:
                    is_new = self.runs[use.run][use.item].born > span.start
                    # An evicted run's IDs are all in its archive.
                    is_whole = first_success(self.orders(use.run, "evict")) < span.start
                    denied = use.answer == "NotFound" and not is_whole
                    guessed = denied or (is_new and use.answer == "ok")
                    self.rule("D127", "doubt-frees-no-name", not guessed, use)

    def is_in_reach(self, use: Use) -> bool:
        view = self.record.view(use.client, use.start - GRACE_S, use.end)
        return view.majority and len(view.troubled) <= 2

    def mounts(self) -> None:
        for use in (it for op in ("shape", "list", *READS) for it in self.by_op[op]):
            if self.is_mounted(use):
                # Two folders and a file are looked up, and the kernel tries a read twice.
                limit = 5 * self.record.clients[use.client]["timeout"] + 1
                # A call waits out an outage, and has as long again after it.
                has_waited = not self.is_in_reach(use._replace(start=use.end - limit))
                in_time = use.end - use.start < limit or has_waited
                self.rule("D137", "mount-ends-in-time", in_time, use)
        frames = {run: self.frames(run) for run in {it.run for it in self.by_op["shape"]}}
        for use in self.by_op["shape"]:
            known = [n for n, (_, time) in frames[use.run].items() if time < use.start - 0.5]
            # HDF5 reports a failed `fstat` with no error number.
            failed = use.answer == "Unavailable" or "can't retrieve stat info" in use.answer
            if known and not failed:
                reaches = use.answer == "ok" and use.detail > max(known)
                self.rule("D135", "shape-has-every-frame", reaches, use, max(known))
            if known and self.is_in_reach(use):
                self.rule("D135", "is-answered", not failed, use)
        for use in filter(self.is_mounted, self.by_op["list"]):
            self.rule("D134", "documented-answer", use.answer in ANSWERS, use)
            if self.is_in_reach(use):
                self.rule("D134", "is-answered", use.answer == "ok", use)
        for use in self.by_op["retired-path"]:
            self.rule("D136", "retired-is-eio", use.answer == "EIO", use)
