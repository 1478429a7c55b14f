# A file of the user's that a colleague can write was believed

**Showed.** Under umask 002 a colleague can fill one of the user's files, and move or link it into a folder that becomes a job's directory or its
archive. `OwnFolder` read it.

**Cause.** Only the owner of a file was tested, not its mode.

**Fix.** `OwnFolder` refuses a file that others can write, unless nobody else can enter its folder.

**Cost.** After `chmod -R g+w` a job's files are refused until that is undone, as its keys already were.

**Test.** `Folders.AFileOfOursThatOthersCanWriteIsRefused` in `tests/unit/base/own_folder_test.cpp`.
