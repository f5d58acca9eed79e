# PR41, UW11: After a rollback of data, clients kept the bad page

**Found by** a tester (a model).

**How it showed.** A file server that reads a data service answered "not modified" to clients that had the barred page.

**Cause.** Only the files of a program's own build got new times.

**Fix.** Data gets them too, at a start and at a switch in place. The link to the last build lies in the data service's folder, so the agent's own renewals after a bar now cover data as well.

**Cost.** A walk of the data's files at each switch, for which a program waits 2 s at most.

**Test.** `TestAfterARollbackOfDataNoChangedFileIsOlderThanTheOneItReplaces`, and the scripts PR41 and UW11.
