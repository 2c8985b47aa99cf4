"""Tells a finalizer whether an exception has dropped its file. Neither ``sys.exception`` nor the stack shows that."""

import atexit
import functools
import sys
from types import CodeType, FrameType
from typing import Any
from weakref import WeakSet

from depotfs._unwinding import is_failure, list_frames

# Python reserves the other IDs for debuggers, profilers and the like.
TOOL_IDS = (4, 3)

monitoring: Any = getattr(sys, "monitoring", None)  # new in Python 3.12
# A reference to a frame would keep its local variables, and so its files, after it has returned.
FrameKey = tuple[int, int]


class CallerMonitor:
    """Observes the functions that are running when it is created, until they end.

    ``has_failed`` is true once an exception has ended one of them, and while one drops the operands of a statement
    that has raised, such as the generator of a ``for`` loop. Without ``sys.monitoring`` it stays false.
    """

    def __init__(self) -> None:
        self.raising_frames: set[FrameKey] = set()  # one that has ended stays here
        if (tool_id := start_monitoring()) is not None:
            for frame in list_frames():
                monitoring.set_local_events(tool_id, frame.f_code, monitoring.events.PY_RETURN)
                _monitors.setdefault(get_frame_key(frame), WeakSet()).add(self)

    @property
    def has_failed(self) -> bool:
        return bool(self.raising_frames)


_monitors: dict[FrameKey, WeakSet[CallerMonitor]] = {}


def get_frame_key(frame: FrameType) -> FrameKey:
    return id(frame), id(frame.f_code)


def record_raise(_code: CodeType, _offset: int, error: BaseException) -> None:
    key = get_frame_key(sys._getframe(1))
    if key in _monitors and is_failure(error) and not isinstance(error, StopIteration | StopAsyncIteration):
        for monitor in _monitors[key]:
            monitor.raising_frames.add(key)


def record_handler(_code: CodeType, _offset: int, _error: BaseException) -> None:
    key = get_frame_key(sys._getframe(1))
    for monitor in _monitors.get(key, ()):
        monitor.raising_frames.discard(key)


def record_end(_code: CodeType, _offset: int, _result: object) -> None:
    _monitors.pop(get_frame_key(sys._getframe(1)), None)


@functools.cache
def start_monitoring() -> int | None:
    """Register the callbacks for the rest of the program, and return their tool ID if one is free."""
    for tool_id in TOOL_IDS if monitoring else ():
        try:
            monitoring.use_tool_id(tool_id, "depotfs")
        except ValueError:
            if monitoring.get_tool(tool_id) != "depotfs":  # otherwise a concurrent call has taken it
                continue
        events = monitoring.events
        callbacks = {
            events.RAISE: record_raise,
            events.RERAISE: record_raise,
            events.EXCEPTION_HANDLED: record_handler,
            events.PY_UNWIND: record_end,
            events.PY_RETURN: record_end,
        }
        for event, callback in callbacks.items():
            monitoring.register_callback(tool_id, event, callback)
            atexit.register(monitoring.register_callback, tool_id, event, None)  # the shutdown clears this module
        monitoring.set_events(tool_id, sum(callbacks) - events.PY_RETURN)
        return tool_id
    return None
