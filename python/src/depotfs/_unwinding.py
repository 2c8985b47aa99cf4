"""Distinguishes the clean-up after a failure from other code.

pandas, ``fsspec.open`` and ``io.TextIOWrapper`` call a plain ``close`` whether or not their block has failed, so only
the state of the interpreter shows whether a file is complete.
"""

import dis
import inspect
import sys
import traceback
from types import FrameType

EXIT_METHOD_NAMES = ("__exit__", "__aexit__")
# Names of instructions.
NO_FALLTHROUGH_PREFIXES = ("RERAISE", "RAISE_VARARGS", "JUMP_FORWARD", "JUMP_BACKWARD")
RELEASING_PREFIXES = ("DELETE_", "POP_", "RETURN_", "STORE_")
# The context managers of these packages never suppress an exception.
NON_SUPPRESSING_PACKAGES = ("depotfs", "fsspec", "pandas")
# The finalizer of an io.TextIOWrapper, which has no frame, flushes through the files of these packages.
CODEC_PACKAGES = ("bz2", "codecs", "compression", "gzip", "lzma")
# These packages run tasks, and catch the exceptions that end them.
WORKER_PACKAGES = ("concurrent", "multiprocessing", "threading")


def get_propagating_error() -> BaseException | None:
    """Return the exception that leaves a ``with`` block, a ``finally`` clause or an ``except`` clause that raises."""
    if (error := find_library_exit_error()) is not None:
        return error
    error = sys.exception()
    if error is None or not is_failure(error):
        return None
    if (exit_frame := find_exit_frame(error)) is not None:
        return error if any(argument is error for argument in list_arguments(exit_frame)) else None
    return None if error.__traceback__ and can_resume(error.__traceback__.tb_frame) else error


def find_library_exit_error() -> BaseException | None:
    """Return the failure that a file's ``__exit__`` has received. An ``ExitStack`` may pass a newer one."""
    frame = next((frame for frame in list_frames() if frame.f_code.co_name in EXIT_METHOD_NAMES), None)
    if frame is None or get_package_name(frame) not in NON_SUPPRESSING_PACKAGES:
        return None
    errors = [argument for argument in list_arguments(frame) if isinstance(argument, BaseException)]
    return next(filter(is_failure, errors), None)


def is_failure(error: BaseException) -> bool:
    """``sys.exit(0)`` and the closing of a generator are not failures."""
    return not isinstance(error, GeneratorExit) and not (isinstance(error, SystemExit) and not error.code)


def is_implicit_cleanup() -> bool:
    """Report whether the caller runs in a finalizer, or in a generator that is being closed."""
    is_finalizer = any(frame.f_code.co_name == "__del__" for frame in list_frames())
    return is_finalizer or isinstance(sys.exception(), GeneratorExit) or is_builtin_finalizer()


def is_builtin_finalizer() -> bool:
    """Such a finalizer has no frame. It runs in the instruction that drops the last reference, which calls nothing."""
    if (frame := find_calling_frame()) is None:
        return False
    preceding = [entry.opname for entry in dis.get_instructions(frame.f_code) if entry.offset <= frame.f_lasti]
    return preceding[-1].startswith(RELEASING_PREFIXES)


def is_explicit_write() -> bool:
    """Report whether the program has called this write, and not a wrapper that is being closed or finalized."""
    frame = find_calling_frame()
    if is_implicit_cleanup() or (frame is not None and get_package_name(frame) in CODEC_PACKAGES):
        return False
    return all(frame.f_code.co_name != "close" for frame in list_frames())


def find_calling_frame() -> FrameType | None:
    return next((frame for frame in list_frames() if get_package_name(frame) != "depotfs"), None)


def can_be_suppressed(error: BaseException) -> bool:
    """Report whether the caller runs in an ``__exit__`` method that may yet suppress ``error``."""
    frame = find_exit_frame(error)
    return frame is not None and get_package_name(frame) not in NON_SUPPRESSING_PACKAGES


def is_library_exit(error: BaseException) -> bool:
    """Report whether the caller runs in the ``__exit__`` method of a file, and not in a program's own clean-up."""
    if find_exit_frame(error) is not None:
        return not can_be_suppressed(error)
    return error.__traceback__ is not None and is_calling_exit(error.__traceback__.tb_frame)


def is_calling_exit(frame: FrameType) -> bool:
    """A built-in ``__exit__``, as of ``gzip.GzipFile``, has no frame, so only its caller's instruction shows it."""
    return frame.f_code.co_code[frame.f_lasti] == dis.opmap["WITH_EXCEPT_START"]


def get_package_name(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def find_exit_frame(error: BaseException) -> FrameType | None:
    """Return the innermost running ``__exit__`` method that was called since ``error`` was last caught."""
    frame, handler_frame = inspect.currentframe(), error.__traceback__ and error.__traceback__.tb_frame
    while frame is not None and frame.f_code.co_name not in EXIT_METHOD_NAMES:
        frame = None if frame is handler_frame else frame.f_back
    return frame


def list_arguments(frame: FrameType) -> list[object]:
    names, variadic_name, _, variables = inspect.getargvalues(frame)
    return [*map(variables.get, names), *variables.get(variadic_name or "", ())]


def get_uncaught_error() -> BaseException | None:
    """Return the last exception that has ended the program, or a cell of a notebook."""
    return getattr(sys, "last_value", None)


def can_resume(frame: FrameType) -> bool:
    """Report whether ``frame``, which has caught an exception, has left that clause or can do so without raising."""
    if is_calling_exit(frame):
        return False
    instructions = list(dis.get_instructions(frame.f_code))
    preceding = [instruction.opname for instruction in instructions if instruction.offset <= frame.f_lasti]
    indexes = {instruction.offset: index for index, instruction in enumerate(instructions)}
    pending, unvisited = [len(preceding) - 1], dict(enumerate(instructions))
    while pending:
        index = pending.pop()
        if (instruction := unvisited.pop(index, None)) is None:
            continue
        if instruction.opname.startswith(("POP_EXCEPT", "RETURN_")):
            return True
        if instruction.opcode in dis.hasjrel:
            pending.append(indexes[instruction.argval])
        if not instruction.opname.startswith(NO_FALLTHROUGH_PREFIXES):
            pending.append(index + 1)
    return False


class CallingTask:
    """The thread, worker's task or main program that creates this object.

    A task that returns releases its local variables first. After an exception, its traceback keeps them for longer.
    """

    def __init__(self) -> None:
        frames = [frame for frame in list_frames() if get_package_name(frame) in WORKER_PACKAGES]
        self._call_offsets = {frame: frame.f_lasti for frame in frames}

    def has_ended(self) -> bool:
        """Report whether a worker's task is over, or the caller runs between ``sys.exit`` and Python's shutdown."""
        if self._call_offsets:
            return any(frame.f_lasti != offset for frame, offset in self._call_offsets.items())
        return not sys.is_finalizing() and {*map(get_package_name, list_frames())} <= {"depotfs", "fsspec"}


def list_frames() -> list[FrameType]:
    return [frame for frame, _ in traceback.walk_stack(inspect.currentframe())]
