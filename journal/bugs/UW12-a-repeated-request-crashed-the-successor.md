# UW12: The front repeated a fatal request, and a sound build was barred

**Found by** a tester (a model) who used the product as a newcomer.

**How it showed.** One query crashed every build. Sent once to each of two hosts during a bake, it crashed each program and its successor, and those second failures made a verdict.

**Cause.** The `http` front sends an unanswered GET to the next program, and nothing told that crash from one of the build's own.

**Fix.** A program that exits while it has yet to answer such a request has failed through its host. Hosts excuse that twice for each release, so a build that crashes on every request is still found. Not to repeat the request was rejected: every innocent request that was under way at a crash would then fail.

**Cost.** A build that crashes under load may need two more crashes on a host before it is given up.

**Test.** `TestOnlyACrashOnARequestThatTheFrontHasRepeatedIsNotTheBuilds`, and the script.
