# An archive that was copied to each machine passed for shared

**Showed.** A job was resumed on machines that each had a copy of its archive on their own disks. Each wrote its tiles of the next stop to its own copy, so no copy was whole, and the stop did not say to keep the machines.

**Cause.** A node [takes the job's folder for proof](archive_on_local_disks_is_called_complete.md) that it shares the archive.

**Fix.** At a stop the submitter looks for the saved iteration in its own view of the archive, and says to keep the machines if that is not whole.

**Cost.** One more listing at a stop, of 5 s at most. With no keeper attached nobody looks, and the next command pauses until those machines are back.

**Test.** `tests/faults/test_archive.py::test_also_if_one_has_a_copy_of_the_archives_folder`.

**Found by** a second tester of the operator's tools.
