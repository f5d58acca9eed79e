# Fewer passes over the bytes

A relink of 4 GB moved 1% of its bytes and took as long as a fresh build. A one-line change to a program of 43,000 files took
longer than its first ship. This entry follows a build from its builder to a host's disk. The present figures are in
[The measurements](measurements-at-0.2.0.md#everyday-builds). Those here are single runs on a busy machine, unless they say otherwise.

## A builder sends a delta

A delta needs the base at the sender. Three ways to have one:

1. **Checksums from the store, as in rsync.** A relink changes a word in every few hundred bytes, so no block matches.
2. **A cache on the builder,** like a host's. That copies every build once more.
3. **Moving the output out of the checkout.** The next build deleted it anyway, so a rename keeps it for nothing.

We do the third, and keep two outputs, since the newest may not be ready when the next needs a base. The builder does not check
its base. If that has changed, the store cannot decode the delta, and asks for the chunk whole. The base is recorded with the
build, so the second store asks for the same deltas, and the first forwards them without encoding. Stores keep each builder's
latest build for this.

A delta grows with the number of commits between the build and its base. For the lab's relink of 20 MB:

| Commits apart | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Share sent | 0.012 | 0.024 | 0.035 | 0.046 | 0.056 | 0.067 | 0.078 |
| With whole words as corrections (not kept) | 0.011 | 0.022 | 0.032 | 0.043 | 0.052 | 0.062 | 0.071 |

Nearly half of that is new bytes, and the rest is about 1.4 bytes for each changed word. With commits dealt to any of eight warm
builders, `bad-day` sent 0.070. A commit now goes to the idle builder with the most recent checkout. That cannot do better than
about five commits there, because a build takes as long as three or four commits take to arrive. Giving commits to a builder that
is still busy would lower the figure in the lab, where builds sleep, and would slow real ones down. Counting a builder as idle
during its upload changed nothing in the simulator. Corrections of whole words, through a table of recent differences, gained 1%
or less on real Go programs, so the format stayed.

## Many files

An unchanged file is hard-linked from the base. A manifest has hashes of chunks and not of files, so a file counts as unchanged
if its chunks have the same hashes and it lies at the same place in them. The few files that share a chunk with a changed one are
written again. The base's chunks are read before they are linked. So a file that is damaged, or that a running program has
written to, is not carried into the next build, and a store counts nothing that it has not read.

A link changes a file's change time, by which a host tells that a large staged build is untouched. Staging the next build would
have made it read 10 GB again for the sake of a shared script. Ignoring change times on linked files would have widened what P2
assumes. Instead the files whose times have moved are read again, if they are small.

From 256 changed paths on, one `syncfs` replaces a sync of each. It also waits for other programs' writes, so small builds do not
use it, and neither do file systems such as FUSE, on which it promises less.

## One large file

- **Writers spun.** Linux lets one write into a file at a time, and the others spin on the inode's lock. Eight threads wrote 1 GB
  to tmpfs in 0.6 s for 3.6 to 4.1 s of CPU, and behind a mutex of our own in the same time for 0.6 s. Writing through a mapping
  needs no such lock, but took 1.0 to 1.25 s for each GB and 2.1 s of CPU, where `pwrite` took 0.58 s of each.
- **The index** of each new build was a pass of its own in every store. It was then made from the chunks as they arrived. Now only
  bases have one ([chains.md](chains.md)).
- **The encoder** built its table of 8-byte strings for a fifth of the chunks only because a change fell in the last 64 bytes,
  where no score can be good enough. Without that it encodes about 400 MB/s a core, from 200. Skipping further ahead, the longer two
  builds have agreed, was faster still, but a reordered program then sent four times as much.
- **Verification** maps 8 MB at a time. Eight processes of four threads read 1 GB each in 0.23 s with `pread`, in 0.15 s through
  mappings of 1 MB, and in 0.09 s through mappings of 32 MB.

**A wrong guess.** After the first three of these, `fast-relink` on a quiet machine took 8.0 s, against 7.7 before. The profile
of a busy machine had put the spinning first, but on a quiet one the shipper's one connection seems to set the pace. It now has four.

**A trap in measuring.** On a virtual machine, memory that has never been used costs 4.4 s for each GB written, against 0.58. So
the first large run on a fresh machine takes three times as long as the others. Fill and empty `/dev/shm` first.

## The critical path of a relink

With four connections, `fast-relink` took 6.0 s on a quiet machine. The logs showed the hosts finishing within 0.3 s of the first
store, and a blocking profile showed ten of that store's twelve writers waiting for the file's mutex, although the file was being
written for less than half the time. The rest seemed to go on waking the next holder. Three alternate runs of each, in seconds from the start:

| | Registered | The first store has it | The second has it | The end | CPU s/GB |
|---|--:|--:|--:|--:|--:|
| Before | 0.57-0.72 | 5.06-5.17 | 5.28-5.35 | 5.96-6.03 | 5.18-5.29 |
| With the changes below | 0.48-0.57 | 4.38-4.64 | 4.87-5.28 | 5.75-6.05 | 5.22-5.45 |

- One goroutine does all the writes that are waiting for a file, and each connection of an upload has eight chunks in work.
- The index asks for huge pages, and loads several slots at once.
- The publisher connected to one controller while it hashed, and then registered with another. A client now keeps its first choice.

**The end did not move.** The first store finishes 0.7 s sooner, and the others then wait for processors: the run takes 130 s of CPU
on 32 cores. We kept the changes because on separate machines the first store should set the pace. That has not been measured.

**Not kept:** patching from a mapping of the base, in place of reading it. It took 2.40 to 2.42 s of CPU for 1.1 GB, against 2.32 to 2.42.

The target of 4 s/GB needs less work, not more overlap. In a profile of 1 GB, of 29 s in all, SHA-256 took 6.8 s, writes to fresh
pages 4.8, the store's encoding 4.3, TLS and sockets 1.9, and verification 1.4. Most of the rest was reading the base and patching.

## With the second encoder

The [faster encoder](deltas.md#the-second-encoder) alone left `fast-relink` at 0.95 times the floor and 5.2 s/GB. That scenario's base is one
commit old, and encoding was a twentieth of its CPU. These runs were on virtual machines with 32 AMD cores, whose speed varied by a tenth
from one machine to the next. A profile found more to remove:

| What was done | CPU seconds before, of 124 | After |
|---|--:|--:|
| A store read and checked three whole chunks of the base for each delta. A chunk now has a checksum for each 64 KiB. | 4.4, and their CRCs | 2.9 |
| Without AVX-512, the Castagnoli CRC takes 0.05 s/GB and the IEEE one 0.11. With it, the IEEE one is quicker. Each process now chooses. | 11.0 | 7.7 |
| Applying corrections mispredicted the length of each gap. | 3.6 | 1.8 |
| A store put the first eighth of a whole upload in a link, and then wrote it again. It now gives up after 64 whole chunks. | | |
| A store that assembles a link checks each chunk by its checksum, and does not hash it a second time. | | |

Together they gave 0.84 times the floor and 4.6 s/GB, in three runs on one machine, and 0.89 and 5.0 on another.

**Mappings were tried twice more, and not kept.** Three alternate runs of each; medians.

| | x floor, without and with | CPU s/GB | |
|---|--:|--:|---|
| Reading bases and builds through a mapping that is shared for 16 MB (`d9e0501`) | 0.84, 0.86 | 4.62, 4.54 | The copying moved out of the kernel, and cost nearly as much. Agents took 10 MB more. |
| Hashing through mappings of 8 MB, with no copy (`17fa2a7`) | 0.90, 0.93 | 4.99, 4.82 | Hashing took 0.2 s longer, with most of its 32 threads idle. |

**What is left.** Of 109 s of CPU, SHA-256 takes 24, writing fresh pages 18, reading the base 14, CRCs 11, the upload's TLS 7, the
scheduler 6, and encoding and patching 4 each. P2 and P7 need each of the eight copies hashed, and each host reads its files once more
before it starts them. Of the 5.4 s, hashing takes 0.3 and registering 0.4. The first store then takes 3.4 s to receive and write the
whole build, since the lab's shipper has no base. The last host has it 0.7 s later, all six verify at once in 0.4 s, and the ending takes 0.2.
While the build moves, about 23 of the 32 cores are busy, and the hosts speed up as soon as the upload ends. So the limit seems to be the
one machine's processors and memory, which separate machines would not share.
