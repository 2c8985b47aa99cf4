"""Writes the files that workloads.py reads, with random values."""

import itertools
from pathlib import Path

import h5py
import numpy
import xarray
import zarr

SHAPE = (128, 512, 512)  # 128 MiB of float32
generator = numpy.random.default_rng()


def draw_values(*shape: int) -> numpy.ndarray:
    return generator.random(shape, dtype=numpy.float32)


def write_datasets(root: Path) -> None:
    with h5py.File(root / "checkpoint.h5", "w") as checkpoint:
        checkpoint["density"] = draw_values(*SHAPE)
    with h5py.File(root / "groups.h5", "w") as groups:
        for index in range(300):
            group = groups.create_group(f"grid{index:04}")
            group.attrs["time"], group["density"] = generator.random(), draw_values(32, 32, 32)
    cube = xarray.Dataset({"density": (("z", "y", "x"), draw_values(*SHAPE))})
    cube.to_zarr(root / "cube.zarr", encoding={"density": {"chunks": (64, 64, 64)}})
    zarr.create_array(root / "small.zarr", data=draw_values(64, 256, 256), chunks=(16, 16, 16))
    series = xarray.Dataset({name: (("time", "y", "x"), draw_values(120, 180, 360)) for name in ("u", "v", "w")})
    encoding = {name: {"chunksizes": (1, 90, 180), "zlib": True, "complevel": 1} for name in series}
    series.to_netcdf(root / "series.nc", engine="h5netcdf", encoding=encoding)
    write_plotfile(root / "plt00010")


def write_plotfile(root: Path, grids_per_axis: int = 4, grid_size: int = 32, rank_count: int = 16) -> None:
    """Write an AMReX plotfile of one level, whose grids are dealt to one file for each rank."""

    def format_box(corner: tuple[int, ...], size: int) -> str:
        low, high = (",".join(str(index * size + shift) for index in corner) for shift in (0, size - 1))
        return f"(({low}) ({high}) (0,0,0))"

    def write_lines(path: Path, *lines: object) -> None:
        path.write_text("".join(f"{line}\n" for line in lines))

    fields, corners = ["xmom", "ymom", "density", "Temp"], list(itertools.product(range(grids_per_axis), repeat=3))
    (root / "Level_0").mkdir(parents=True)
    locations = []
    for index, corner in enumerate(corners):
        name = f"Cell_D_{index % rank_count:05}"
        with (root / "Level_0" / name).open("ab") as cells:
            locations.append(f"FabOnDisk: {name} {cells.tell()}")
            number_format = "((8, (64 11 52 0 1 12 0 1023)),(8, (8 7 6 5 4 3 2 1)))"
            cells.write(f"FAB {number_format}{format_box(corner, grid_size)} {len(fields)}\n".encode())
            cells.write(generator.random(len(fields) * grid_size**3).tobytes())
    boxes, count = [format_box(corner, grid_size) for corner in corners], len(corners)
    write_lines(root / "Level_0/Cell_H", 1, 0, len(fields), 0, f"({count} 0", *boxes, ")", count, *locations)
    domain = [3, 0.0, 0, "0 0 0", "1 1 1", "", format_box((0, 0, 0), grids_per_axis * grid_size), 0]
    mesh = [" ".join([str(1 / grids_per_axis / grid_size)] * 3), 0, 0, f"0 {count} 0.0", 0]
    edges = [f"{index / grids_per_axis} {(index + 1) / grids_per_axis}" for corner in corners for index in corner]
    write_lines(root / "Header", "HyperCLaw-V1.1", len(fields), *fields, *domain, *mesh, *edges, "Level_0/Cell")
