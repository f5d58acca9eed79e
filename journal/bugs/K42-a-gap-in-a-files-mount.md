# K42. A container saw what lay under a mounted file

**Found by** a model that read the journal.

**How it showed.** In a test, a reader found the file empty 8,719 times while the host replaced it 100 times.

**Cause.** Nothing can be mounted over a deleted file, so the old mount was removed first.

**Fix.** The new file is mounted beneath the old one, which is then removed. That needs Linux 6.5. The line for a program's user in `/etc/passwd` still has a gap: the kernel itself removes that mount when the host replaces the file. Only a whole `/etc` of the program's own would avoid that, and has not been tried.

**Cost.** None.

**Test.** `TestAContainerNeverSeesWhatLiesUnderAFileThatIsMountedAgain` in internal/host/supervisor/contain.
