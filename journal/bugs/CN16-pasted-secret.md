# CN16: a secret that was pasted at the prompt was cut

**Found by** a tester (a model), in "connectors".

**How it showed.** Programs got the first of three lines, or 4,095 of 6,000 bytes.

**Cause.** The prompt read one line, in the mode in which a terminal limits lines.

**Fix.** It reads in raw mode, and refuses if more text follows the line. Reading until Ctrl-D would need no timer, but would hang for whoever ends with Enter.

**Cost.** The prompt waits for a second after Enter. A paste that stalls for longer, just at the end of its first line, is still cut.

**Test.** `TestAPastedSecretIsTakenWholeOrRefused`

## The forms that remained

The prompt asks the terminal to mark pastes, and waits for the closing mark however long that takes. On a terminal without marks, a stalled paste sends the same as a typed line. Test: `TestAMarkedPasteThatStallsIsNotCut`.
