# An extern library's HDF5 zeroed a read

**Showed.** If an `extern` library held a dataset open, `read` of it gave zeros, or blamed the file.

**Cause.** The sandbox was a fork, with the library's list of open files but without their descriptors.

**Fix.** The sandbox is this program started afresh (`sandbox.h`, `hdf5_server.cpp`), and the worker never loads HDF5 for itself.

**Cost.** Each opening of an HDF5 file takes about 15 ms more of the processor.

**Test.** `tests/files/test_hdf5_links.py`: `test_an_extern_library_may_hold_the_same_dataset_open`.

**Found by** the independent review of 7604032.
