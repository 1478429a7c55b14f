# A control group with colons in its path was ignored

**Found by.** A lead from a search of 074b70fd.

**Showed.** Read in the code, and not run: in a container whose group is named as `pod.slice:runtime:7`, the limit on memory would be missed.

**Cause.** The path was taken from the line's last colon, and not from its second.

**Fix.** It is taken from the second.

**Cost.** None.

**Test.** `ControlGroup.MayHaveColonsInItsPath` checks the parsing alone, which was no function before. So it was not seen to fail.
