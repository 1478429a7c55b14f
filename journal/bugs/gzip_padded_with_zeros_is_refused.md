# A gzip file that is padded with zeros is refused

**Found by.** A check of a fix.

**Showed.** A whole file that was padded to a block, which `gzip -t` and 0.2.0 accept, is called damaged.

**Kept on purpose.** A last member that a crash has zeroed looks the same, and [losing its rows](gzip_table_loses_the_rows_after_its_first_member.md) is worse. The changelog gives the step: unpack it with `gunzip`.
