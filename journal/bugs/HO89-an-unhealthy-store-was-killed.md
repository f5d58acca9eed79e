# HO89. A store that failed its checks was killed while it saved to its home

**Found by** a model that read the fix of HO88, and then shown on real processes.

**How it showed.** The store had saved to its home before. It failed its checks, took 35 s to save, and was killed after 30. A confirmed write was lost.

**Cause.** For such a program only files written since it got ready counted. A store that saves at its stop has none. Also, a look into the home that took over 2 s, or failed, counted as finding nothing, and a slow disk is just what makes a save long.

**Fix.** The question is now what the home holds, and not what this program wrote. Every file counts, but for two kinds that programs without data leave too:

- A hidden file that has only ever changed while some program was starting. No client's write can be in it. One file beside the home has the time up to which that is so. It moves on at the end of a start only if nothing counted before that start, so a dump stays a dump although each start rewrites it. Without that file everything counts.
- A file that is named like a log, unless it has changed since the checks failed ([HO88](HO88-a-stray-file-kept-a-hung-program-alive.md)).

Before a kill the supervisor waits for the disk without limit, and an unreadable home counts as in use.

Rejected: watching the program's use of CPU and disk, since one that waits for a peer uses neither. Freezing it beside its successor, since that would serve without its writes. Counting every file, since a log would then keep every hung web program alive.

**Cost.** A hung program is waited for if its home has any other file, or a tool's file that is older than this version. A store that has nothing but logs, fails its checks and then writes nothing for a whole drain is killed, as in 0.3.0.

**Test.** `TestAProgramThatFailsItsChecksIsKilledOnlyIfItsHomeShowsNoStore` in internal/host/supervisor. The wait for a slow disk has none.
