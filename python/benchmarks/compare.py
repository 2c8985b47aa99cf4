"""Times each workload through this package, the mount, and s3fs or rclone on MinIO, beside a get of its dataset.

Each run has a new process, with a new agent or mount, and its result must equal that on the local files.
``go run ./bench/read -python`` starts the servers and runs this program.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import s3fs
from datasets import write_datasets
from workloads import WORKLOADS, Options

MINIO_CREDENTIAL = "minioadmin"


def run_workload(name: str, root: object, options: Options = None, package: str | None = None) -> tuple[float, str]:
    command = [sys.executable, "-Wignore", Path(__file__).with_name("workloads.py"), name, str(root)]
    environment = os.environ | ({"PYTHONPATH": package} if package else {})
    seconds, digest = subprocess.check_output([*command, json.dumps(options)], env=environment, text=True).split()
    return float(seconds), digest


@contextmanager
def mount_directory(*command: Any) -> Iterator[str]:
    with (
        tempfile.TemporaryDirectory() as directory,
        subprocess.Popen([*command, directory], stderr=subprocess.DEVNULL) as mount,
    ):
        try:
            while f" {directory} " not in Path("/proc/self/mounts").read_text():  # a stat would fill its caches
                assert mount.poll() is None, f"{command} failed"
                time.sleep(0.05)
            yield directory
        finally:
            mount.terminate()


def write_reader_config(arguments: argparse.Namespace, directory: str) -> str:
    """Return a configuration for a site without depots. The new path of its credentials gives it a new agent."""
    config = json.loads(arguments.config.read_text())
    credentials = shutil.copy(arguments.config.parent / config["credentials_file"], directory)
    config.update(credentials_file=credentials, site="reader", source_address=arguments.reader_address)
    Path(directory, "config.json").write_text(json.dumps(config))
    return f"{directory}/config.json"


def measure_depotfs(arguments: argparse.Namespace, name: str, executable: str, package: str | None) -> dict[str, Any]:
    outcomes = {}
    with tempfile.TemporaryDirectory() as directory:
        config = write_reader_config(arguments, directory)
        if name != "yt":
            options = {"config": config, "executable": executable}
            outcomes["package"] = run_workload(name, "depotfs:///run", options, package)
        if name != "dask-write":
            with mount_directory(executable, "--config", config, "mount", "/run") as mount_point:
                outcomes["mount"] = run_workload(name, mount_point)
            started_at = time.perf_counter()
            get = [executable, "--config", config, "-q", "get", f"/run/{WORKLOADS[name][0]}", f"{directory}/copy"]
            subprocess.check_output(get)
            outcomes["get"] = time.perf_counter() - started_at, None
    return outcomes


def get_minio_options(arguments: argparse.Namespace) -> dict[str, str]:
    return {"key": MINIO_CREDENTIAL, "secret": MINIO_CREDENTIAL, "endpoint_url": f"http://{arguments.minio}"}


def measure_peer(arguments: argparse.Namespace, name: str) -> dict[str, Any]:
    if name != "yt":
        options = get_minio_options(arguments) | {"source_address": arguments.reader_address}
        return {"s3fs": run_workload(name, "s3://run", options)}
    keys = f"access_key_id={MINIO_CREDENTIAL},secret_access_key={MINIO_CREDENTIAL}"
    remote = f":s3,provider=Minio,{keys},endpoint='http://{arguments.minio}':run"
    with mount_directory("rclone", "mount", "--read-only", "--bind", arguments.reader_address, remote) as mount_point:
        return {"rclone": run_workload(name, mount_point)}


def save_datasets(arguments: argparse.Namespace) -> None:
    write_datasets(arguments.source)
    subprocess.check_output([arguments.executable, "--config", arguments.config, "-q", "put", arguments.source, "/run"])
    if arguments.minio:
        minio = s3fs.S3FileSystem(**get_minio_options(arguments), config_kwargs={"proxies": {}})
        minio.makedirs("run", exist_ok=True)
        minio.put(f"{arguments.source}/", "run", recursive=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=list(WORKLOADS))
    parser.add_argument("--baseline", nargs=2, metavar=("PROGRAM", "PACKAGE_DIRECTORY"))
    for name in ("source", "config"):
        parser.add_argument(f"--{name}", type=Path)
    for name in ("executable", "minio", "reader-address"):
        parser.add_argument(f"--{name}")
    arguments = parser.parse_args()
    save_datasets(arguments)
    for name in arguments.workloads:
        outcomes = {"local": run_workload(name, arguments.source)}
        outcomes |= measure_depotfs(arguments, name, arguments.executable, None)
        if arguments.baseline:
            baseline = measure_depotfs(arguments, name, *arguments.baseline)
            outcomes |= {f"baseline {interface}": outcome for interface, outcome in baseline.items()}
        if arguments.minio:
            outcomes |= measure_peer(arguments, name)
        assert {digest for _, digest in outcomes.values() if digest} == {outcomes["local"][1]}, outcomes
        print(f"{name}:", ", ".join(f"{label} {seconds:.2f}" for label, (seconds, _) in outcomes.items()), flush=True)


if __name__ == "__main__":
    main()
