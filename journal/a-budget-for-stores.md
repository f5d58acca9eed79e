# A budget for stores

## The problem

A stress test rolled a service back, which froze it, and went on merging. Stores keep the builds of 200 waiting commits, and had room for about 22.
All of them filled together. Another service stopped shipping, and after the thaw the fix could never be stored (ST2).

## Options

| Option | Why not, or why |
|---|---|
| Keep fewer waiting builds, always | Any number is too many for some disk, and a search for a culprit would rebuild more. |
| A store deletes by itself | The controllers would call a build ready that it has not, and it would fetch the build again. |
| A share of the disk, such as a quarter, stays free | A store on a shared disk would be short for good, whatever its builds take. |
| Each store reports bytes, and the leader plans | Builds are kept as deltas and share files, so nobody knows what deleting one frees. |
| **A store says when it lacks room for ten of its largest build, and services then forget what they can do without** | It needs no setting, and nothing new in the stored state. |

Builds that builders can make again go first. A commit whose build is needed later is built again, as one beyond the 200 always was.
Uploaded builds go only when stores have been short for a minute, refuse builds, and leave fewer than two regions working. Each is then in the audit record.

Forgetting alone would be too slow. A store deletes a build 30 s after it was last listed, and the test's commits bring 110 MB to a disk of 90 MB in that time.
So while room is short, builders take spare commits seldom, and a frozen service builds only its newest, every 15 s at most. It must build that, since it may be the fix.

The first version skipped all spare work. `explore`, built so that every store always says it is short, then found a held commit that never returned, since the later rounds of a trial count as spare.
A shortage can last for good, so rounds never wait, and other spare work is only slowed down.

## Result

The stress test's script no longer shows the fault, in one run on real processes. The last resort has been tried only in virtual time.
Good releases are never given up, so a disk that is too small for those still stops shipping, and `status` names it.
