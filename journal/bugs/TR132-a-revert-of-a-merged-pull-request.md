# TR132. The button's revert of a pull request with a merge commit did not stop a gate

**Found by** a tester (a model), in "train-fixes-3". It is another form of [CN182](CN182-a-revert-by-a-forges-button.md).

**How it showed.** The bad release passed its gate after its revert had shipped.

**Cause.** That revert has only the request's title, and the first merge has it in its body. Only subjects were compared.

**Fix.** The first line of the body of a request's merge is compared too.

**Cost.** None.

**Test.** The case "a merge's title" of `TestARevertByAForgesButtonCountsIfItLeavesNothing`, and the script.
