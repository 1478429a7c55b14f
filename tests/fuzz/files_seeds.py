#!/usr/bin/python3
"""files_seeds.py DIRECTORY: writes DIRECTORY/files for files_fuzz, and DIRECTORY/decoders for files_decoders_fuzz."""
import gzip
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

import netCDF4
import numpy as np
import scipy.io
import scipy.sparse as sp
import segyio

ENDINGS = [".npy", ".npz", ".mtx", ".sgy", ".members", ".nc", ".csv", ".su", ".gz", ".sac"]
CHOICES = {".csv": [0, 1, 7, 8, 9, 10], ".sac": [0, 2, 3], ".sgy": [0, 2, 4, 6], ".su": [0, 2, 4], ".nc": [0, 5]}  # Places in kChoices.


def write_samples(folder):
    cube = np.arange(24).reshape(2, 3, 4)
    np.save(folder / "c.npy", cube.astype(">f4"))
    np.save(folder / "f.npy", np.asfortranarray(cube[:, :, :2].astype("i2")))
    np.save(folder / "records.npy", np.ones(3, [("a", "u1"), ("t", "S2"), ("b", [("c", "f2", (1,))])]))
    np.savez(folder / "dense.npz", x=cube[0])
    matrix = sp.coo_matrix(cube[0, :, :3] % 3)
    for format in ("csr", "csc", "coo"):
        sp.save_npz(folder / f"{format}.npz", matrix.asformat(format), compressed=False)
        with open(folder / f"{format}.members", "wb") as file:
            lines = matrix.tocsc() if format == "csc" else matrix.tocsr()
            for member in (format.encode(), matrix.shape, lines.data, lines.indices, lines.indptr, matrix.row, matrix.col):
                np.save(file, member)
    sp.save_npz(folder / "compressed.npz", matrix.tocsr())
    scipy.io.mmwrite(folder / "sparse.mtx", matrix * 1j)
    scipy.io.mmwrite(folder / "dense.mtx", (matrix - matrix.T).toarray())
    segyio.tools.from_array(str(folder / "cube.sgy"), cube.astype("f4"))
    (folder / "traces.su").write_bytes((folder / "cube.sgy").read_bytes()[3600:])
    (folder / "sparse.gz").write_bytes(gzip.compress((folder / "sparse.mtx").read_bytes()))
    (folder / "records.csv").write_text('Title\nname;a;B (s)\n"x;\ny";1;2,5\n# No row\nz;2;1D3\n')
    (folder / "plain.csv").write_text("# x y\n1 2\n3 4\n")
    for format in ("NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA"):
        with netCDF4.Dataset(folder / f"{format}.nc", "w", format=format) as file:
            file.createDimension("t", None)
            file.createDimension("n", 4)
            variable = file.createVariable("x", "i2", ["t", "n"], fill_value=-9)
            variable.setncatts(dict(scale_factor=0.5, valid_range=[0, 99]))
            variable[:] = cube[0]


def write_seismograms(folder):
    for order, name in ("<", "little"), (">", "big"):
        reals, integers = [0.01] + [-12345] * 4 + [0] + [-12345] * 64, [2020, 46, 0, 0, 0, 0, 6, -12345, -12345, 300] + [-12345] * 30
        integers[15] = integers[35] = 1  # A time series, evenly spaced.
        (folder / f"{name}.sac").write_bytes(struct.pack(f"{order}70f40i192s300f", *reals, *integers, b"BHZ     " * 24, *range(300)))
    for encoding in "3", "4", "10", "11":
        subprocess.run(["sac2mseed", "-r", "256", "-e", encoding, "-o", f"{encoding}.mseed", "little.sac"], cwd=folder, check=True, capture_output=True)
    records = (folder / "11.mseed").read_bytes()
    (folder / "two.mseed").write_bytes(records + records.replace(b"BHZ", b"BHN"))
    (folder / "volume.mseed").write_bytes(b"000001V 0100018 2.408".ljust(256) + records)


def write_matlab(folder):
    values = np.arange(12.0).reshape(3, 4) % 3
    for number, x in enumerate([values, values * 1j, values > 0, sp.csc_matrix(values), sp.csc_matrix(values * 1j), {"a": values}]):
        scipy.io.savemat(folder / f"{number}.mat", {"w": [1], "x": x})
        scipy.io.savemat(folder / f"{number}z.mat", {"x": x}, do_compression=True)
        if not isinstance(x, dict):
            scipy.io.savemat(folder / f"{number}v4.mat", {"w": [1], "x": x}, format="4")


def seeds_of(ending):
    """The corpus, and the first bytes."""
    if ending in ENDINGS:
        return [("files", [ENDINGS.index(ending), declaration, choice]) for declaration in range(20) for choice in CHOICES.get(ending, [0])]
    return [("decoders", [choice]) for choice in (range(2) if ending == ".mat" else range(2, 7))]


with tempfile.TemporaryDirectory() as folder:
    for write in write_samples, write_seismograms, write_matlab:
        write(Path(folder))
    for sample in Path(folder).iterdir():
        for corpus, choices in seeds_of(sample.suffix):
            Path(sys.argv[1], corpus).mkdir(parents=True, exist_ok=True)
            Path(sys.argv[1], corpus, f"{sample.name}-{bytes(choices).hex()}").write_bytes(bytes(choices) + sample.read_bytes())
