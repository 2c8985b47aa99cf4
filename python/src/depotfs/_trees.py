"""The jobs with which the agent transfers whole trees; see ``internal/frontend/agent/transfers.go``."""

import hashlib
import posixpath
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from depotfs._arguments import Pair, to_path_list
from depotfs._client import encode_name, to_absolute_path


def encode_jobs(pairs: Iterable[Pair], merges_siblings: bool) -> list[dict[str, Any]]:
    """With ``merges_siblings``, the sources that go into one directory are one job, and so one upload."""
    sources_by_job = defaultdict(list)
    for index, pair in enumerate(pairs):
        destination = to_absolute_path(pair.destination)
        if pair.derived_name_count:
            destination = posixpath.join(posixpath.dirname(destination), "")
        job_index = None if merges_siblings and pair.derived_name_count else index
        sources_by_job[destination, pair.maxdepth, job_index].append(encode_name(to_absolute_path(pair.source)))
    return [
        {"sources": sources, "destination": encode_name(destination), "exclude": list_excludes(maxdepth)}
        for (destination, maxdepth, _), sources in sources_by_job.items()
    ]


def make_batch_identity(filesystem: Any, source: Any) -> str:
    """Identify a pattern or a list, so that its repetition finishes the tree, whatever matches by then."""
    paths = sorted(to_absolute_path(filesystem._strip_protocol(path)) for path in to_path_list(source))
    return hashlib.sha256(ascii(paths).encode()).hexdigest()


def list_excludes(maxdepth: int | None) -> list[str]:
    """Return the patterns that leave out the directories at level ``maxdepth``, with their contents."""
    return [] if maxdepth is None else ["./" + "*/" * maxdepth]
