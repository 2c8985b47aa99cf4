"""Distinguishes the clean-up after a failure from other code.

pandas, ``fsspec.open`` and ``io.TextIOWrapper`` call a plain ``close`` whether or not their block has failed, so only
the state of the interpreter shows whether a file is complete.
"""

import dis
import sys
from types import FrameType

# Names of instructions.
AWAIT_OPERATIONS = {"GET_AWAITABLE", "LOAD_CONST", "SEND", "YIELD_VALUE", "RESUME", "JUMP_BACKWARD_NO_INTERRUPT"}
NO_FALLTHROUGH_PREFIXES = ("RERAISE", "RAISE_VARARGS", "RETURN_", "JUMP_FORWARD", "JUMP_BACKWARD")


def get_propagating_error() -> BaseException | None:
    """Return the exception that is leaving a ``with`` block, a ``finally`` clause or an ``except`` clause that raises.

    ``sys.exit(0)`` and the closing of a generator are not errors.
    """
    error = sys.exception()
    if error is None or isinstance(error, GeneratorExit) or (isinstance(error, SystemExit) and not error.code):
        return None
    return None if error.__traceback__ and can_resume(error.__traceback__.tb_frame) else error


def get_uncaught_error() -> BaseException | None:
    """Return the last exception that has ended the program, or a cell of a notebook."""
    return getattr(sys, "last_value", None)


def can_resume(frame: FrameType) -> bool:
    """Report whether ``frame``, which is handling an exception, is in a clause that can end without raising."""
    instructions = list(dis.get_instructions(frame.f_code))
    preceding = [instruction.opname for instruction in instructions if instruction.offset <= frame.f_lasti]
    if next((name for name in reversed(preceding) if name not in AWAIT_OPERATIONS), None) == "WITH_EXCEPT_START":
        return False
    indexes = {instruction.offset: index for index, instruction in enumerate(instructions)}
    pending, unvisited = [len(preceding) - 1], dict(enumerate(instructions))
    while pending:
        index = pending.pop()
        if (instruction := unvisited.pop(index, None)) is None:
            continue
        if instruction.opname == "POP_EXCEPT":
            return True
        if instruction.opcode in dis.hasjrel:
            pending.append(indexes[instruction.argval])
        if not instruction.opname.startswith(NO_FALLTHROUGH_PREFIXES):
            pending.append(index + 1)
    return False
