# A job forgot its files when their directory moved behind a link

**Showed** The resumed job read its starting file in place of its own, and dropped its earlier datasets; status 0.

**Cause** A checkpoint knew files by their resolved paths, and let a missing version pass.

**Fix** It holds paths as the program spelt them, and each start resolves them anew. A version is known by its name beside the file and by its hash,
and one that is needed and missing is a refusal.

**Cost** The checkpoint's format. At each start rank 0 hashes the versions that the job may read.

**Test** `tests/files/test_deliveries.py`, `test_a_resumed_job_finds_its_files_behind_a_link_to_their_moved_directory`.

**Found by** the independent review of 7604032.
