# U22. A squash that repeats a held edit ships without it

Open. Found by a model that read the documents.

## How it showed

A held commit raises a limit. A pull request raises it too, adds a feature that needs it, and is squashed. The feature ships with the old limit.

## Why the branch cannot show it

The proposed fix was to check by content that a commit's change is in the tree. Take two pull requests that add the same feature. One also raises the limit, and the other does not.
Squashed onto the held commit, both give the same tree, parent and message, and so the same commit. The first must wait, and the second must ship within 30 minutes. No rule that reads the branch can be right for both.

The pull request's own commits do differ. A forge may keep them under a ref such as `refs/pull/12/head`, and a squash often names its number. To fetch and compare those would narrow the bug, and has not been built.

A change that is undone by hand ([CN182](CN182-a-revert-by-a-forges-button.md)) has not been tried again.

## Test

`knownbugs/run U22`.
