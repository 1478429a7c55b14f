# Gzip table loses the rows after its first member

**Showed.** A gzip file whose second member began with a damaged byte gave only the first member's rows.

**Cause.** zlib's `gzread` ignores whatever follows a member, unless that is another header.

**Fix.** `inflate` is called member by member to the file's end.

**Cost.** Zeros after the last member are refused too, although gunzip accepts them: a crash during an append looks the same as a tape's padding.

**Test.** `test_every_member_of_a_gzip_file_counts` in `tests/files/test_table_lines.py`.

**Found by** a search of 074b70fd.
