# FL11. Another test closed a browser's connection

**Found by** CI.

**How it showed.** `TestAStrangerCannotKeepPeopleFromSigningInToTheDashboard` failed once under the race detector: "after 7627 sign-ins that nobody finished, the next is refused". It did not print the error, so the cause below is inferred.

**Cause.** The test was wrong. Its browser used Go's default transport, whose idle connections every `httptest.Server.Close` in the process closes. The answer to a HEAD has no body, so its connection counts as idle just before the answer is handed over.
A test that ends at that moment makes the request fail with "transport connection broken: http: CloseIdleConnections called".

**Evidence.** Four dashboards ran on two cores for 90 s, with the race detector, while servers were closed 40 times a second. The three browsers with the default transport had 30 such errors in 224,000 requests. One with its own had none in 80,000.
There was no other error, and no refusal by the dashboard. A provider or a leader that fails to answer would cause one, rightly.

**Fix.** The browser has its own transport, and the test prints why a request failed. It still needs all 20,000 to succeed.

**Cost.** None.
