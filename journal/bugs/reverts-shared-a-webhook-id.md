# Two services could give a revert the same `webhook-id`

**Found by** a tester (a model), by reading.

**How it showed.** It was not shown on real processes. A receiver that drops repeats would lose one of the two.

**Cause.** The id had the commit and the millisecond of the decision, and services can share a repository.

**Fix.** It begins with the service.

**Cost.** None.

**Test.** `state.TestTheIDOfARevertsWebhookNamesItsService`
