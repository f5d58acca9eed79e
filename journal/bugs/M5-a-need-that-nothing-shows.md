# M5. A commit ships without a held one that it needs

Found by a model that read the documents.

## Why there is no fix

In one history the later commit needs the held migration, and in the other it is unrelated. Git applies it, it builds and it passes in both. The first demands a wait, and the second that it ships within 30 minutes. Only its author can tell them apart, with `Depends-On` or `source.in_order`.

## Test

`knownbugs/run M5`.
