# Containers, users and limits

Fleetwave ran only plain processes, as the agent's user and without limits. A manifest could not hold a root file system: it
refused absolute symlinks, and had no owners, full modes, hard links or extended attributes. A virtualenv failed for the first of
these reasons, and because its scripts name the builder's path.

All figures are from a shared machine of 32 cores, with a load average of 80 to 170.

## Where an image's attributes live

The plan was to add the attributes to the manifest's entries, and to have the cache apply them to its files. That was not built,
because of what it would have needed:

- Set-uid files on every host's disk, kept from other users by one folder's mode, and stores, which are not root, keeping a
  different tree from hosts.
- Owners on disk. They depend on the service's user ids, so two services could not share a file, and linking an unchanged file
  from the previous build would fail whenever only its time had changed.
- A second format of manifest, in which every rebuilt file's time changes.

Instead the attributes are a file of the build, `image.json`, which the manifest hashes like any other. It gets verification and
deltas for nothing. The cache holds only plain files. A host builds the attributes into an overlayfs layer in memory, whose files
are hollow and take their contents from the build. The manifest itself gained only absolute symlinks. The price is that a plain
folder still cannot carry owners or modes, and that the layer must be made before a build's first start.

Layers are applied to a tree in memory, with the contents in numbered files. umoci was the candidate library, but it applies them to
a real folder, which needs root to keep owners. With no symlink on the disk, a hostile layer has nothing to write through.

## What moves

| Change | The changed layer, compressed | Each host received | Uploaded |
|---|---|---|---|
| A few bytes inserted in a file of 21 MB, in a middle layer (`TestContainers`) | 21.0 MB | 13.5 kB | 6.5 kB, with `--base` |
| One line in one of 51,700 entries, in a middle layer of an image of 613 MB | 251 MB | 6.1 kB | 463 kB, without `--base` |

Before manifests were sent as deltas, hosts received 54 kB and 3.3 MB. The manifest was nearly all of that.

## The permit

A program must start within its permit, and a kernel timer enforces that up to the `exec`. Executing runc would end the timer long
before the program starts, and `runc create` followed by `runc start` leaves a gap in which the host can be frozen. So the ordinary
launcher runs inside the container, from an open file of Fleetwave's binary. Linux shields a namespace's first process from the
timer's signal, so a small init comes before it. That also spares programs the duties of process 1.

Making the attribute layer for 50,000 files took 1.06 s on one thread with whole paths, and takes 0.40 s on eight with open files
(`BenchmarkAttributeLayer`). A permit lasts 2 s. With the image of 613 MB the first permit ran out on 6 of 6 starts before that
change, and on 2 of 6 after it. The supervisor keeps the layer, so the second attempt succeeded each time, and the failure is never put
down to the build. Making the layer while the build is staged would remove the cost, and has not been done.

Trying again helped only because the layer was kept. On a very slow host one start failed eleven times, since each attempt began anew.
A longer permit would have slowed every rollback. So a launcher that is prepared and finds its permit used up now says so, and the agent
gets it another. Only arming the timer and `exec` must fit into a permit. On the same host a program without checks had been called ready
four times while it was still a launcher. Readiness now waits for the `exec`.

## Users

"The image's own user" and "never root unless the file asks" conflict for the many images that run as root. A user namespace
satisfies both. Each service has 65,536 ids, chosen by a hash of its name, and a plain program runs as the first of them.

A user without rights cannot reach a build under a closed folder, such as a home folder, and Python opens its scripts by absolute
path. Opening those folders to everyone was not acceptable, so the program's mount namespace covers them instead.

## Limits

runc would make cgroups of its own, which a killed supervisor would leave behind. It is told that it is rootless and is shown a
read-only `/sys`, so containers stay in the supervisor's cgroups, and one mechanism limits both kinds of program.

In cgroup v2 a cgroup with processes cannot pass controllers on. Moving the agent into a leaf of its unit would keep systemd before
version 254 from starting it again while programs run, so limited programs get a cgroup at the top of the tree. That path is
untested: the test machine has its controllers in cgroup v1.
