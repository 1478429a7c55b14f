# A receipt vouched for an output whose folder had been replaced

**Showed.** The submitter died, and a folder inside the output directory came back empty, as when its disk is not mounted, or from a backup. The job ended with 0 without that output.
So it did if the output directory itself was replaced just after the next command had begun.

**Cause.** [A receipt](moved_output_is_taken_for_lost.md) spoke for every folder below it that had none, and a keeper read the receipts only when it started.

**Fix.** Only the nearest directory that still exists is asked, and its receipt is read when the job ends.

**Cost.** A file that the user moves out of a folder whose name the program computes, leaving the folder, [is reported](output_moved_from_a_computed_folder.md) after the submitter has died. Moving the whole folder is not.

**Test.** `test_a_receipt_does_not_vouch_for_a_folder_that_was_replaced` in `tests/files/test_deliveries.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
