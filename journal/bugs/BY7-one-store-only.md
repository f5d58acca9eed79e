# BY7: a build was offered to one store only

**Found by** a tester (a model), in "bytes".

**How it showed.** With the link between two stores cut, a commit never became ready, though its builder reached both.

**Cause.** Each new offer went to the store that had the build.

**Fix.** After 30 s and twice the time of the upload, the publisher offers it to each region in turn. It goes on asking whether the build is ready meanwhile.

**Cost.** If stores copy very slowly, some chunks cross between regions twice.

**Test.** `TestABuildThatIsNotCopiedIsOfferedToAnotherRegion`
