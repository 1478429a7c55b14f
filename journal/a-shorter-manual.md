# A shorter manual

**Problem.** At 0.3.0 the manual, with the README and the changelog, had 52,700 words, and much of it was tables of cases. The aim was 42,000 with the new features, and with no fact lost.

| Step | Words afterwards |
|---|--:|
| Rules replaced guesses, so their cases went. Byte layouts and the rarer cases of files moved beside the source. Derivatives, kept states and catalogues were added | 45,600 |
| The error codes, and the rarer cases of the language, of fast paths and of failures, moved to three more `CASES.md` | About 41,900 |

**The second step moved words, and cut hardly any.** The three pages have 4,400, so all the documents together grew a little. What a newcomer reads is shorter: each moved passage left its rule and a link behind, and the pages are installed with the manual.

We read every page for repeats and for facts that no longer hold, and found a few dozen words. The rest is dense. Cutting the tested examples would have reached the number too, but they are how the reference teaches.
The table of error codes was the hardest choice, since it is for users. But each message already gives its place, its cause and usually its cure, and one looks a code up rather than reading the table.
