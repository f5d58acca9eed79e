# K53: `repository: origin.git` failed only on the builder

**Found by** a model that followed the manual.

**How it showed.** `plan` and `apply` took the file.

**Cause.** Only a path with `./` was made absolute.

**Fix.** The file is refused, with that advice. To take it from the file's folder would misread `git.example/team/web`.

**Cost.** None.

**Test.** `servicefile.TestARepositoryThatNoBuilderCouldFindIsRefused`
