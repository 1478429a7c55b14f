# A copy of each delivered output stayed on a machine, readable by all

**Showed** Outputs, and the fetched HDF5 file with its other datasets, lay on rank 0's machine with mode 644 for good.

**Cause** A file was published under its real name there, and then sent.

**Fix** It is made in a hidden folder of mode 700 (`files::PrivateFolder`), sent and removed. Originals and versions are kept only by the submitter. A
killed worker's folder is removed by the next writer there, or by its node at the end.

**Cost** Machines that share a directory with each other but not with the submitter fetch a file again for each reading back, and no longer find the
outputs there afterwards.

**Test** `tests/files/test_deliveries.py`, `test_no_copy_of_an_output_is_left_on_a_machine_or_is_ever_open_to_others` and
`test_machines_that_share_a_directory_without_the_submitter_read_their_files_back`.

**Found by** the independent review of 7604032.
