# U3: A program that saves only as it stops met a read-only home

**Found by** a model that read the documents and the journal.

**How it showed.** A service from 0.4.0 had saved nothing by the time of its first rollout. From then on its home was read-only, and each save at a stop failed.

**Cause.** Only releases from before the upgrade kept the former home.

**Fix.** Later releases inherit it, and may write there once their predecessor has ended without leaving files. See [homes-from-0.4.0](../homes-from-0.4.0.md).

**Cost.** Hosts look into such a home every 5 s, until the file states `home`. A log that is written there makes it data.

**Test.** `TestAnInheritedHomeKeepsWhatIsSavedAtAStopAndNoSuccessorReplacesThat` and `TestLaterReleasesInheritAFormerHomeUntilAFileStatesAnother`.

**Still open** where programs have no view of their own, since nothing else can keep a successor from writing.
