#!/usr/bin/python3
"""Writes a starting corpus for files_fuzz into the directory that is its argument."""
import gzip
import sys
import tempfile
from pathlib import Path

import netCDF4
import numpy as np
import scipy.io
import scipy.sparse as sp
import segyio

ENDINGS = [".npy", ".npz", ".mtx", ".sgy", ".members", ".nc", ".csv", ".su", ".gz"]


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


corpus = Path(sys.argv[1])
corpus.mkdir(exist_ok=True)
with tempfile.TemporaryDirectory() as folder:
    write_samples(Path(folder))
    for sample in Path(folder).iterdir():
        for declaration in range(20):
            choices = bytes([ENDINGS.index(sample.suffix), declaration])
            (corpus / f"{sample.name}-{declaration}").write_bytes(choices + sample.read_bytes())
