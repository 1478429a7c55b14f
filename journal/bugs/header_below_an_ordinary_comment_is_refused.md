# A header below an ordinary comment was refused

**Showed.** `# t amp` below `# t0 = 12.5`, and `dist P S` below `Travel times in seconds`, were called legends. This was never released.

**Cause.** The new rule for legends took `t` and `t0` for one series, and S for a unit.

**Fix.** Both words must have digits, and the other line be no setting. One letter is a unit only beside a line of as many words that is no sentence.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "a setting like a name" and the next.

**Found by** a check of the fix.
