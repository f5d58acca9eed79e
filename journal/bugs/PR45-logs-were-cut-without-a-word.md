# PR45, UW3, UW13: Logs were cut without a word

**Found by** a tester (a model).

**How it showed.** A search cut lines at 16 KiB (PR45), and left a hole where one host had over 2 MiB of matches (UW3). `--follow` skipped all but the last MiB of a burst (UW13).

**Cause.** Three limits on the size of an answer, none of which the command mentioned.

**Fix.** They are gone. A host keeps about 8 MiB of a service's output, so that bounds every answer already. A follower whose place has been rotated away gets a note in the text.

**Cost.** A search with a large `--lines` may hold 8 MiB for each of 128 hosts at once, in place of 2 MiB. Agents of 0.5.0 still cut their answers.

**Test.** `TestASearchGivesEveryLineThatMatchesWhole`, `TestAFollowerIsToldOfLinesThatHaveBeenRotatedAway`, and the three scripts.
