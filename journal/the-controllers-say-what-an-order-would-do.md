# The controllers say what an order would do

**The problem.** The dashboard worded a rollback and an abort from its own reading of the history. It had not been taught hotfixes, pins, tryouts,
secrets or single runs, and its counts came from an old rollout (DB30 to DB34). The command's dry run had other gaps.

**The rule.** The controllers carry the order out on a copy of the state, and compare the copy with the original. `fleet.DescribePreview` words the
difference, once. `rollback --dry-run` prints those lines, and the page shows them. `PreviewSteer` does the same for an abort.

| Option | Why not |
|---|---|
| Teach the page each feature | That is how it went wrong. Each new rule would need a copy in JavaScript. |
| Send only fields, and word them in each client | Two wordings drift apart. The fields are sent too, for scripts. |
| Disable the button until the preview has come | A rollback would wait for a question, just when the controllers are slow. The dialog says that it is asking, or that it got no answer, and the order can be given. |

The hosts that go back are read from the recalls that the order makes, less the drained ones, so the count has no rule of its own.
A preview that is refused disables the order, and shows the refusal with its advice.

**Wrong guesses.** The first test had a hotfix, a pin and a tryout go in one rollback. A tryout is refused while a hotfix is live, so that cannot happen.
The first preview looked for a change in a tryout's state, and the browser test showed none: that state changes only once the ending has been confirmed.

**What is left.** The page still chooses by itself which rollout its button names, and words the orders that undo nothing, such as a pause or a freeze.
