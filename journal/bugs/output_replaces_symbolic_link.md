# An output replaced a symbolic link

**Showed.** The link became a file, and what it had led to kept the old values.

**Cause.** The rename was over the path itself.

**Fix.** `files::target_of` follows the user's own links. The hidden file, the original, versions and pieces all lie beside that target.

**Cost.** Newly refused: an output whose name is another user's link.

**Test.** `tests/files/test_replacing.py`: `test_an_output_goes_through_the_users_links`, `test_another_users_link_is_not_followed`.

**Found by** the independent review of 7604032.
