"""Writes an HDF5 file and a FITS file of 128 MiB each, or reads a slice of one."""

import sys

import h5py
import numpy
from astropy.io import fits

SHAPE = (256, 256, 256)


def compute_plane(index):
    plane_size = SHAPE[1] * SHAPE[2]
    return numpy.arange(index * plane_size, (index + 1) * plane_size, dtype="f8").reshape(SHAPE[1:])


def write_files(directory):
    cube = numpy.stack([compute_plane(index) for index in range(SHAPE[0])])
    with h5py.File(f"{directory}/cube.h5", "w") as file:
        file.create_dataset("density", data=cube, chunks=(4, 64, 64))
    fits.writeto(f"{directory}/cube.fits", cube, fits.Header({"OBJECT": "SN 1987A"}))


def read_hdf5(directory):
    with h5py.File(f"{directory}/cube.h5", "r") as file:
        assert (file["density"][100] == compute_plane(100)).all()


def read_fits(directory):
    with fits.open(f"{directory}/cube.fits", memmap=True) as file:
        assert file[0].header["OBJECT"] == "SN 1987A"
        assert (file[0].data[200] == compute_plane(200)).all()


if __name__ == "__main__":
    globals()[sys.argv[1]](sys.argv[2])
