# HO88. A stray file in its home kept a hung program from being replaced

**Found by** a tester (a model) that read the fixes for hosts.

**How it showed.** A program without data hung, and its host waited for it without end.

**Cause.** The fix of HO73 took any file with contents for a reason to wait.

**Fix.** For a program that has failed its checks, only files that were written since it got ready count.

**Cost.** A store that fails its checks, and then writes nothing for a whole drain of its only save, is killed as in 0.3.0. A hung program that keeps a log in its home is still waited for until its file states `drain`.

**Test.** `TestAProgramIsWaitedForOnlyIfItsHomeHasFiles` in internal/host/supervisor.

**Later** both costs were narrowed by [another rule](HO89-an-unhealthy-store-was-killed.md), and a log that has fallen silent no longer counts. What is left has no fix. In one history a program that keeps a report in its home hangs. In the other that file is a store's dump, and the store is waiting for a peer before it saves. Both fail their checks, and then do nothing. The host waits, and says so.
