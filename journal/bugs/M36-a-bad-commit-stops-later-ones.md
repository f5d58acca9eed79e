# M36. By default, a bad commit stops later ones

Open. Found by a reader of the documents (a model).

Take the branch `bad, a`. In one history `a` stands by itself. In the other it needs `bad` in a way that neither git nor a health check sees, as when that has a migration. Builds and canaries give the same results in both.
Only the service's owners know which holds, and they say so with `hold: true`, which also needs their leave to push to the repository. As a default it would ship trees that nobody has merged, for files of 0.3.0 too.
So the train waits, and `status` asks for a fix.

## Test

`knownbugs/run M36`.
