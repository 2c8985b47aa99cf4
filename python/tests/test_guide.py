"""Runs the commands of docs/guide.md as they are written, with a stand-in for the simulation."""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

import pandas

GUIDE = Path(__file__).parents[2] / "docs" / "guide.md"
TIMEOUT_SECONDS = 180

SIMULATION = f"""#!{sys.executable}
import os, sys, time
import h5py, numpy

with open(sys.argv[1] + "/run.log", "w", buffering=1) as log:
    for step in range(3):
        with h5py.File(f"{{sys.argv[1]}}/plt_{{step:04}}.h5", "w") as plot:
            plot["density"] = numpy.full((32, 32, 32), step)
        print("step", step, file=log)
        while not os.path.exists("run-42"):  # the follower creates it
            time.sleep(0.1)
"""


def write_program(path: Path, text: str) -> None:
    path.write_text(text)
    path.chmod(0o755)


def test_guide_delivers_a_run_to_a_notebook(tmp_path: Path) -> None:
    batch_script, follow_command, notebook = re.findall(r"```\w+\n(.*?)```", GUIDE.read_text(), re.DOTALL)[:3]
    write_program(tmp_path / "simulation", SIMULATION)
    write_program(tmp_path / "srun", '#!/bin/sh\nexec "$@"\n')
    environment = os.environ | {"SCRATCH": str(tmp_path / "scratch"), "PATH": f"{tmp_path}:{os.environ['PATH']}"}

    with subprocess.Popen(["bash", "-c", batch_script], cwd=tmp_path, env=environment) as job:
        try:
            while job.poll() is None and subprocess.run(["depotfs", "stat", "/runs/42"], check=False).returncode != 0:
                time.sleep(0.1)
            subprocess.run(["bash", "-c", follow_command], cwd=tmp_path, check=True, timeout=TIMEOUT_SECONDS)
            delivered = sorted(os.listdir(tmp_path / "run-42"))
        finally:
            (tmp_path / "run-42").mkdir(exist_ok=True)  # lets the simulation end after a failure too
    assert job.returncode == 0
    assert delivered == ["plt_0000.h5", "plt_0001.h5", "plt_0002.h5"]
    assert os.listdir(tmp_path / "scratch" / "run-42") == []
    assert subprocess.check_output(["depotfs", "cat", "/runs/42/run.log"]) == b"step 0\nstep 1\nstep 2\n"

    subprocess.run([sys.executable, "-c", notebook], check=True)
    assert list(pandas.read_csv("depotfs:///analysis/42/mean.csv")["mean"]) == [2.0] * 32
