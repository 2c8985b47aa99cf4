"""The keys and the root of a mapper are no patterns."""

import pickle

import pytest

from depotfs import DepotFileSystem


@pytest.mark.parametrize(("root", "key"), [("store1", "dat?"), ("store1", "*"), ("store[1]", "data")])
def test_absent_key_selects_no_other_key(run_url: str, root: str, key: str) -> None:
    filesystem = DepotFileSystem()
    filesystem.pipe_file(f"{run_url}/store1/data", b"other")
    mapper = pickle.loads(pickle.dumps(filesystem.get_mapper(f"{run_url}/{root}")))
    assert (mapper.get(key), mapper.pop(key, None), mapper.getitems([key], on_error="omit")) == (None, None, {})
    mapper[key] = b"own"
    assert (mapper[key], mapper.getitems([key]), mapper.pop(key)) == (b"own", {key: b"own"}, b"own")
    assert list(filesystem.cat(f"{run_url}/store?/*").values()) == [b"other"]
