"""A mapper whose keys are never patterns. fsspec's own reads through ``cat``, which expands an absent name."""

from fsspec.mapping import FSMap


class LiteralPath(str):
    """A path whose ``*``, ``?`` and ``[`` stand for themselves."""


class LiteralMapper(FSMap):
    def _key_to_str(self, key: str) -> LiteralPath:
        return LiteralPath(super()._key_to_str(key))

    def __reduce__(self) -> tuple[object, ...]:
        return LiteralMapper, *super().__reduce__()[1:]
