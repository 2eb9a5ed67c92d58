"""Reads from the stack what a wrapper does not tell the file that it closes."""

from __future__ import annotations

import contextlib
import dis
import inspect
import sys
import traceback
from itertools import pairwise
from types import CodeType, FrameType


def is_leaving_a_block() -> bool:
    """Whether an exception has ended a `with` block, whose running `__exit__` must pass it on."""
    may_swallow = None
    for inner, outer in pairwise(_stack()):
        calls_exit = _is_failing_a_block(outer)
        # The innermost context manager decides, be it a generator or an entry of an `ExitStack`.
        if may_swallow is None:
            if inner.f_code.co_flags & inspect.CO_GENERATOR and outer.f_globals is vars(contextlib):
                may_swallow = _may_catch(inner.f_code)
            elif calls_exit or outer.f_code is contextlib.ExitStack.__exit__.__code__:
                may_swallow = _may_return_true(inner.f_code)
        if calls_exit:
            return not may_swallow
    return False


def failing_blocks() -> int:
    """How many `with` blocks are passing an exception to their `__exit__`."""
    return sum(map(_is_failing_a_block, _stack())) if sys.exc_info()[1] else 0


def _stack() -> list[FrameType]:
    return [frame for frame, _ in traceback.walk_stack(sys._getframe(2))]


def _is_failing_a_block(frame: FrameType) -> bool:
    return frame.f_code.co_code[frame.f_lasti] == dis.opmap["WITH_EXCEPT_START"]


def _may_catch(code: CodeType) -> bool:
    """Whether any of its handlers can end without raising."""
    steps = pairwise(dis.get_instructions(code))
    return any(one.opname == "POP_EXCEPT" and then.opname != "RERAISE" for one, then in steps)


def _may_return_true(code: CodeType) -> bool:
    for one, then in pairwise(dis.get_instructions(code)):
        if then.opname == "RETURN_CONST" and then.argval:
            return True
        gives_false = one.opname == "LOAD_CONST" and not one.argval and not then.is_jump_target
        if then.opname == "RETURN_VALUE" and not gives_false:
            return True
    return False
