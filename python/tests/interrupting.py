"""Ctrl-C at a chosen step of a call."""

import sys
from contextlib import contextmanager
from types import SimpleNamespace


@contextmanager
def ctrl_c_at(step: int, modules=("chunkcast.",)):
    """Raises and catches it where a handler could run within the package. Says if it `came`."""
    ctrl_c = SimpleNamespace(came=False, steps=0)

    def interrupt(frame, event, argument):
        is_ours = frame.f_globals.get("__name__", "").startswith(modules)
        # Python ignores an exception in `__del__`, and in all that it calls.
        caller = frame
        while caller and caller.f_code.co_name != "__del__":
            caller = caller.f_back
        if is_ours and not caller and event in ("call", "c_return"):
            ctrl_c.steps += 1
            if ctrl_c.steps == step:
                ctrl_c.came = True
                raise KeyboardInterrupt

    try:
        sys.setprofile(interrupt)
        yield ctrl_c
    except KeyboardInterrupt:
        if not ctrl_c.came:
            raise
    finally:
        sys.setprofile(None)
