# A file of the user's that a colleague can write was believed

**Showed.** Under umask 002 a colleague can fill one of the user's files, and move or link it into a folder that becomes a job's directory or its
archive. `OwnFolder` read it.

**Cause.** Only the owner of a file was tested, not its mode.

**Fix.** `OwnFolder` refuses a file that others can write, unless nobody else can enter its folder.

**Cost.** After `chmod -R 775` a job cannot be resumed until that is undone, as was already so for its keys. A first version judged each file as it was
opened, which ended a running job's command after such a `chmod`; so a folder is judged once, when it is opened.

**Test.** `Folders.AFileOfOursThatOthersCanWriteIsRefused` in `tests/unit/base/own_folder_test.cpp`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
