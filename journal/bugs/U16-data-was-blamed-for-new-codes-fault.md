# U16. Data was blamed for the fault of new code

**Found by** a model that read the limits in the manual. `explore` then showed it.

**How it showed.** A new build crashed on a new index, on which the stable build works. The index was barred, and stayed so when the code was rolled back.

**Cause.** A host that had seen the code work on the earlier data took the new data for the only suspect left.

**Fix.** Data is never blamed beside code that is on trial. It stands aside until that rollout has ended, and is then tried beside whichever code is stable.

| Option | Why not, or why |
|---|---|
| End the data's rollout as undecided | Code is nearly always rolling out in a busy service, so bad data would seldom be barred. |
| Bar the data, and lift the bar if the code is rolled back | By then the data's commit may have been held or reverted. |
| **Have the data wait** | Chosen. It is what hosts already did when new code refused to load new data. |

**Cost.** Bad data that meets only hosts with new code gets its verdict after that code's rollout. Those hosts serve the earlier data meanwhile.

**Test.** `TestDataIsNotBarredForTheFaultOfCodeThatIsRolledBack` and `TestDataIsBarredOnceTheCodeOnWhichItFailsHasSucceeded` in internal/lab/explore.

## Data that nobody has tried

Data that ships before any program reads it succeeds untried, and the first build that read it was barred if it was bad. To refuse such shipments would stop every data service that follows a branch until its reader exists.
So the stable release now counts as no control for a build that is the first to read some data, and its failure is undecided. `TestCodeIsNotBarredForDataThatNoProgramHasTried` shows that. A trial on canaries does not know this rule yet.

Data that takes its hosts down is not barred either. That is now so [for any build](../undecided.md) without a control.
