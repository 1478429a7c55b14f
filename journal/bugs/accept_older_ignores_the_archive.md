# `--accept-older` ignored what the run had archived

**Showed.** A paused job went on from 0 although the archive had a recent checkpoint.

**Cause.** The archive was listed once, when the job was submitted.

**Fix.** The client lists it off its loop at the start, at a pause and when consent is given, and hands the list over in `Attach`. Consent
is withheld until that fresh list is there. The coordinator adds what it archives itself.

**Cost.** If the archive cannot be listed, consent waits and says so; naming another `--archive` gives the archive up too.

**Test.** `tests/faults/test_archive.py::test_consent_takes_what_this_very_run_has_archived`.

**Found by** the independent review of 7604032.
