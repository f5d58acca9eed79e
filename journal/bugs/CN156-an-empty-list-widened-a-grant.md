# CN156. An empty list in JSON widened a grant

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `"services": []` let a team deploy every service.

**Cause.** Protobuf takes an empty list for none, and only files were checked.

**Fix.** The codec refuses a grant's empty lists.

**Cost.** A client that sends back what `--json` printed must drop those.

**Test.** `TestAnEmptyValueWidensNeitherAGrantNorAService`.
