# CT10: a file whose `reads` and `readers` disagreed was applied in part

**Found by** a tester (a model).

**How it showed.** `plan` found nothing wrong. `apply` changed the earlier services of the file, and was then refused the reader.

**Cause.** Only the controllers checked `run.reads`, one service at a time.

**Fix.** That rule is now `fleet.CheckSourceOfRead`. `plan` and `apply` call it with the file's services and the fleet's others, before any order.

**Cost.** A file with `run.reads` costs one list of the services.

**Test.** `data.txtar`, and the script.
