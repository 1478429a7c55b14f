# Another user's link among the folders of a path was followed

**Showed.** With his `results -> /home/alice/papers` in `/tmp` or a project's folder, `--output results` replaced her files. With `survey -> /home/alice`, `--input survey` put her private values into an output that he could read.
In a group's folder he could also put a link in the place of a hidden draft, and have any file of hers overwritten.

**Cause.** Only the last step of a path was tested, and by its name, so that it could change before it was used.

**Fix.** `way_to` in `base/own_folder.h` follows every path one step at a time, and notes other users' links. `files/audience.h` allows one if it gains its maker nothing: he could read that input or replace that output
himself, or it leads to a folder in which he can rename things. The file is then opened, made and renamed through the folder's descriptor. The kernel's `protected_symlinks` was not enough as a model: it
covers only sticky folders, and so neither a project's folder nor his own.

**Cost.** A system call for each step of a path. A well-meant link is refused if it belongs to an account without rights where it leads; the message gives the path to use instead.

**Test.** `tests/files/test_other_users.py`, the tests of links.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
