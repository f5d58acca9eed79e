# CT4: A slow query passed a wave on a sample from before the switch

**Found by** a tester (a model).

**How it showed.** With a query that took three seconds, a build whose error ratio was 1 succeeded.

**Cause.** The figure was read first, and the age of the samples afterwards. A scrape in between made the old figure look fresh.

**Fix.** The ages are asked first. Samples only get newer.

**Cost.** A bad finding also costs the queries for the ages.

**Test.** `TestAScrapeBetweenTwoQuestionsDoesNotFreshenAnOldFigure`, and the script.
