"""Tells a finalizer whether an exception has dropped its file. Neither ``sys.exception`` nor the stack shows that."""

import atexit
import dis
import functools
import os
import sys
import threading
from types import CodeType, FrameType
from typing import Any
from weakref import WeakSet

from depotfs._unwinding import CODEC_PACKAGES, get_package_name, is_failure, list_frames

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
        self.opening_offsets: dict[FrameKey, int] = {}  # of the instruction that each function was running
        if start_monitoring() is not None:
            for frame in list_frames():
                update_local_events(frame.f_code)
                self.opening_offsets[get_frame_key(frame)] = frame.f_lasti
                _monitors.setdefault(get_frame_key(frame), WeakSet()).add(self)

    @property
    def has_failed(self) -> bool:
        return bool(self.raising_frames)

    def find_enclosing_call(self) -> FrameType | None:
        """Return the innermost frame of the program, if it runs a call whose arguments have created this object."""
        library_packages = ("depotfs", "fsspec", *CODEC_PACKAGES)
        frame = next((frame for frame in list_frames() if get_package_name(frame) not in library_packages), None)
        if frame is None or (key := get_frame_key(frame)) not in self.opening_offsets:
            return None
        if self not in _monitors.get(key, ()):  # another call has the address of that frame
            return None
        instructions = list(dis.get_instructions(frame.f_code))
        opening, running = (
            next(entry for entry in reversed(instructions) if entry.offset <= offset)
            for offset in (self.opening_offsets[key], frame.f_lasti)
        )
        return frame if running.opname.startswith("CALL") and encloses_instruction(running, opening) else None


_monitors: dict[FrameKey, WeakSet[CallerMonitor]] = {}
_retained_objects: dict[FrameKey, list[object]] = {}
_events_lock = threading.RLock()  # reentrant, because a finalizer can interrupt its holder


def encloses_instruction(outer: dis.Instruction, inner: dis.Instruction) -> bool:
    """Report whether the source text of ``inner`` is a proper part of that of ``outer``."""
    outer_span: Any = outer.positions
    inner_span: Any = inner.positions
    if outer_span == inner_span or None in (*outer_span, *inner_span):
        return False
    starts = [(span.lineno, span.col_offset) for span in (outer_span, inner_span)]
    ends = [(span.end_lineno, span.end_col_offset) for span in (outer_span, inner_span)]
    return starts[0] <= starts[1] and ends[1] <= ends[0]


def retain_until_next_instruction(frame: FrameType, value: object) -> None:
    """Keep a reference to ``value`` until ``frame`` continues, or until its exception has been recorded."""
    _retained_objects.setdefault(get_frame_key(frame), []).append(value)
    update_local_events(frame.f_code)


def release_retained_objects(frame: FrameType) -> None:
    if (values := _retained_objects.pop(get_frame_key(frame), None)) is not None:
        update_local_events(frame.f_code)
        values.clear()


def update_local_events(code: CodeType) -> None:
    with _events_lock:
        is_retaining = any(code_id == id(code) for _, code_id in _retained_objects.copy())
        events = monitoring.events.PY_RETURN | (monitoring.events.INSTRUCTION if is_retaining else 0)
        monitoring.set_local_events(start_monitoring(), code, events)


def reset_events_lock() -> None:
    global _events_lock
    _events_lock = threading.RLock()


os.register_at_fork(after_in_child=reset_events_lock)


def get_frame_key(frame: FrameType) -> FrameKey:
    return id(frame), id(frame.f_code)


def record_raise(_code: CodeType, _offset: int, error: BaseException) -> None:
    key = get_frame_key(sys._getframe(1))
    if key in _monitors and is_failure(error) and not isinstance(error, StopIteration | StopAsyncIteration):
        for monitor in _monitors[key]:
            monitor.raising_frames.add(key)
    release_retained_objects(sys._getframe(1))


def record_instruction(_code: CodeType, _offset: int) -> None:
    release_retained_objects(sys._getframe(1))


def record_handler(_code: CodeType, _offset: int, _error: BaseException) -> None:
    key = get_frame_key(sys._getframe(1))
    for monitor in _monitors.get(key, ()):
        monitor.raising_frames.discard(key)


def record_end(_code: CodeType, _offset: int, _result: object) -> None:
    release_retained_objects(sys._getframe(1))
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
            events.INSTRUCTION: record_instruction,
        }
        for event, callback in callbacks.items():
            monitoring.register_callback(tool_id, event, callback)
            atexit.register(monitoring.register_callback, tool_id, event, None)  # the shutdown clears this module
        monitoring.set_events(tool_id, sum(callbacks) - events.PY_RETURN - events.INSTRUCTION)
        return tool_id
    return None
