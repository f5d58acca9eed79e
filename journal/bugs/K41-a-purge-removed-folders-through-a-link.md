# K41. A purge removed an empty folder or a link elsewhere

**Found by** a model that read the journal.

**How it showed.** A process of a store's user made one of its folders a link during the purge. Root then removed an empty folder behind it, and a link named like a claim.

**Cause.** Files were deleted from inside their folders, but folders by their paths. And the agent's claims were looked for in every role's folder.

**Fix.** A folder is removed from inside its parent, once that has been reached without a link. Only the agent's folder, which is root's, is searched for claims.

**Cost.** One more process for each folder.

**Test.** `TestAPurgeRemovesNoFolderAndNoClaimThroughALink` in deploy.
