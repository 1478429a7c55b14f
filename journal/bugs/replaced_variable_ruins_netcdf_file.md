# A replaced variable ruined a NetCDF file

**Showed.** After a coordinate variable was written with another type or storage, reading other variables crashed the NetCDF library.

**Cause.** The dataset was deleted and made anew, without its attributes, and references to it dangled.

**Fix.** The new dataset gets the old one's attributes, and every object reference in the file is moved to it (`hdf5_placing.cpp`). A
variable along an unlimited dimension stays chunked and able to grow: the workers fill a second hidden file, and the library copies that in.

**Cost.** Such a variable passes through one process. Replacing a dataset looks through all the file's attributes. Newly refused: a shape
that contradicts the dataset's dimensions, a dataset of which the file refers to a region, and records or complex numbers in a NetCDF
variable that has dimensions.

**Test.** `tests/files/test_netcdf.py`: `test_writing_a_variable_changes_only_its_values`; `tests/files/test_hdf5.py`:
`test_a_replaced_dataset_keeps_its_attributes_and_what_refers_to_it`.

**Found by** the independent review of 7604032.
