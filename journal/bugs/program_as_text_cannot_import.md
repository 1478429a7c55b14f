# A program given as text could not import relative files

**Showed.** `tessel.run('import "mine.tsl" ...')`, a `Job` or a notebook's cell said that the file cannot be read.

**Cause.** The text is saved in a temporary folder, and imports start from a program's folder.

**Fix.** The package puts the way to the working directory before each relative import. Saving the text in the working directory would need the right to write there.

**Cost.** A message that quotes an import's line shows the longer path.

**Test.** `tests/python/test_programs_as_text.py`.

**Found by** a search of 074b70fd.
