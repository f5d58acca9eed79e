# CL15: a viewer of a data service read what another team's program had printed

**Found by** a tester (a model).

**How it showed.** `history`, `show` and `events` of the data quoted the reader's last line, to a key that was refused the reader's logs.

**Cause.** The host copied the reader's failure into the data's.

**Fix.** The host leaves the quotations out of that copy, so webhooks lack them too. The reader's own events keep them.

**Cost.** Whoever ships bad data needs a second command to see the reader's last line. The body with which a reader refuses a reload is no longer shown. An agent of version 0.5.0 still quotes.

**Test.** `data.txtar`, and the script.
