# A cache that builders share

## The problem

With a commit every 5.8 s and builds of 30 s, a builder's last build is many commits old. Over 300 commits of two C and C++ projects, a cache that is eight commits old left 56 to 64% of the objects
to compile again, against 1% for one that is one commit old. So more builders made each build slower.

This was first built in 0a591e6a, which was set aside. "Figures" is of that tree, and "Measured again" of this one.

## Options

| Option | Verdict |
|---|---|
| Only recipes: each service puts a server's address and login in its build command | Every service needs an account on the server, and the login is in a file that viewers read. Nothing could turn the cache off for a round. ccache has no TLS, and Go has no client. |
| A cache inside the stores | It is a server to write and to run, with eviction, on the disks that uploads wait for. |
| **A gateway in each builder, before any server that takes PUT** | Chosen. One login, which no build sees. The builder sets the variables of Go, ccache and sccache, so a service changes nothing. |

The gateway signs each entry with its service and its name. The first plan left that to the server's login. But a server that was set up without one would then let any commit write another service's
objects, and nothing would show it. The signature also makes a torn or damaged file a miss. The password was at first also the key, which let the server itself forge entries. The key is now a second line of the login's file, and changing it empties the cache. The builders' local copies are named after it too, or a wrong entry would outlive that.

Each job gets a secret address, which ends with it. At first a service kept one for good, but a build that prints its variables would then have shown it to every viewer.

A server that fails, or is silent for 3 s, is left alone for 15 s. That pause is for each service, since a build can make its own requests fail.

## A revert needs a round without it

A commit can still write a wrong entry for its own service, and a compiler's cache can have a wrong key. A sound commit may then fail on every builder, which looks like proof.
So every round after a commit's first does without the cache, and a revert needs two losses in a row. ccache and the helper for Go keep what they fetch, so with the cache they get a local
folder of their own. Otherwise the round would find the same entry there.

Leaving the cache out only after a loss was considered. A commit with a wrong entry would lose and pass in turn, and never be freed.

## The warmest builder

The rule was "whoever built the newest commit". A retry of an old commit, or a probe on an old base, is nearer to other builds. It is now the least distance on the branch, where a probe lies at its base.
Waiting for a busy warm builder was not tried. The gain of this rule alone was not measured.

## Figures

These are the builder's seconds in `builds.py --scale 0.25 --commits 8 --common-every 4`, with nginx. Builders take turns on one core, and one commit in four changes a common header.
Each is one run on an overloaded machine. The run without a shared cache met the worst load: its changes of the header took 35 and 113 s, against 17 to 33 s in the others.

| | Median | Mean | A new builder's first build |
|---|--:|--:|--:|
| C, one warm builder | 2.78 | 6.87 | |
| C, four with a shared cache | 2.87 | 9.71 | 3 to 4 |
| C, four with a cache each | 37.0 | 43.6 | 15 to 26 |
| Go, one warm builder | 2.65 | 2.72 | |
| Go, four with a shared cache | 2.25 | 3.14 | 3 |

The target was 1.5 times one warm builder. The means give 1.41 and 1.15. **Misses seem to cost more with the cache:** the header took 29 and 33 s with it, and 17 and 23 s on the one builder.
How much of that is load, the gateway, or ccache hashing the compiler was not separated. sccache and Bazel were only shown to store entries and to build rightly, on tiny projects.

## Paths

With `-g`, ccache's key has the working folder, and sccache's always has. So the benchmark mounts each builder's folder at one path, and the manual asks for the same `--data`.

## A cache by contents gave a wrong build

The benchmark gained the case of a new header that hides another, and ccache shipped the old object, with or without a shared cache. Its direct mode records the headers that a file has used, and not
where it has looked in vain. Its manual says so. Ours advised ccache.

| Option | Verdict |
|---|---|
| A warning in the manual | The default must be right. |
| `CCACHE_NODIRECT` | It is exact, but every file of every build is preprocessed. That was not timed, and would be much of a warm build of C++. |
| The files' names in `CCACHE_NAMESPACE` or `CCACHE_EXTRAFILES` | Each added file would have everything compiled again. |
| Only the names of headers | Any file can be included. |
| **The files' names in a variable that only the direct mode hashes** | Chosen. An edit stays a direct hit. After an added or a deleted file, ccache preprocesses once, and still compiles nothing. |

The variable is `OBJCPLUS_INCLUDE_PATH`, with a folder that does not exist. Only names under `source.paths` count, or in a monorepo nearly every commit would add one.
A test shows all three outcomes with ccache 4.7. A header that the build itself generates can still hide another unseen.

## Measured again

These are the builder's mean seconds in `test/bench/builds.py --scale 0.5 --commits 8 --common-every 4`, with nginx. Each fleet had four cores of an otherwise idle machine, and its files in memory.
The versions ran in turn, three times each. "Before" is 54ea5daf.

| | Before | After | Four over one, after |
|---|--:|--:|--:|
| C, one warm builder | 3.32, 3.13, 3.31 | 3.20, 2.95, 3.33 | |
| C, four builders | 6.42, 6.04, 6.31 | 4.04, 3.74, 3.87 | 1.26, 1.27, 1.16 |
| Go, one warm builder | 1.00, 0.96, 1.02 | 0.98, 0.89, 0.94 | |
| Go, four builders | 1.91, 1.71, 1.77 | 1.18, 1.06, 1.09 | 1.20, 1.19, 1.16 |

By medians, four builders took 3.2 to 3.5 times one in C, and now take 1.1 to 1.3. In Go they took 2.6 to 3.0 times, and now take 1.3 to 1.4. The gap before was less than the 6 that had been expected,
perhaps because these builds are short. The cache was on loopback, which is its best case.
