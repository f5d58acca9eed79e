# Deltas

A *delta* encodes a chunk of a new build as its difference from the *base*, an earlier build that the receiver already
holds. A *window* is a stretch of the base, and an *anchor* is a short sample of it by which similar stretches are
found.

A relink moves addresses all through a program, so two builds share almost no chunk: 9 of 898 after a one-line
change. The early experiments showed that subtracting a window of the old build beats the alternatives. This entry is
about making that work for each chunk alone. [The second encoder](#the-second-encoder) is the present one.

## What a relink costs now

    bin/fleetwave-lab delta --relink-mb 2000

For the lab's relinks, in CPU seconds for each GB of the build: one run, on a busy machine. Indexing the base takes 0.5 more, once.
Encoding includes reading the base, but not reading the new build.

| Commits between the base and the build | 1 | 7 | 15 | 25 | 40 |
|---|--:|--:|--:|--:|--:|
| Percent sent, at 2 GB | 0.95 | 6.5 | 13.4 | 21.4 | 32.2 |
| Encoding, at 2 GB | 1.4 | 2.3 | 2.3 | 3.0 | 4.0 |
| Decoding with the SHA-256, at 2 GB | 1.25 | 1.45 | 1.45 | 1.7 | 2.0 |
| Percent sent, at 200 MB | 1.03 | 6.6 | 13.5 | 21.5 | 32.4 |
| Encoding, at 200 MB | 1.7 | 3.4 | 3.3 | 3.8 | 5.5 |
| Decoding with the SHA-256, at 200 MB | 1.2 | 1.6 | 1.7 | 1.8 | 2.3 |

**Real programs send much less, and take up to six times as long to encode:** 2 to 3 s/GB at a distance of 1, 4 to 11 at 7, 5 to 15 at
15, and 10 to 15 at 40. The lab's bytes are random, so the encoder has no likenesses to weigh. A simulation that uses the table above
is therefore too kind to a builder of real programs, and too hard on the network.

## The first result

    scripts/real-pairs.sh DIR
    bin/fleetwave-lab delta DIR/go-old DIR/go-new

The command decodes every piece and compares it. The shares include the manifest. The speeds are for one core of a
shared machine, and decoding includes the SHA-256, which alone runs at about 1,300 MB/s. The first two shares are
of the first encoder's last version; the rest of the table is from just before the look-ups that are skipped (below).

| Pair | MB | Sent | zstd alone | Index / encode / decode, MB/s |
|---|--:|--:|--:|--:|
| Go program, one line changed | 118 | **0.76%** | 21.4% | 1,295 / 134 / 779 |
| libtorch_cpu.so 2.9.0 to 2.9.1 | 437 | **1.27%** | 26.2% | 1,446 / 114 / 707 |
| The Go program with compressed DWARF | 81 | 15.7%, and a warning | 33.4% | 1,899 / 123 / 810 |
| Random bytes relinked, 0.5% rewritten | 200 | 0.56% | 100% | 1,664 / 204 / 933 |
| Random bytes, unrelated | 200 | 100% | 100% | 1,298 / 3,838 / 1,299 |
| The Go program against libtorch, unrelated | 118 | 21.4% | 21.4% | 400 / 41 / 484 |

## How it works

1. An index of the base holds one anchor for each 512 bytes. A new chunk's anchors are looked up in it.
2. The hits choose windows of the base, up to twice the chunk's length and 64 KiB more.
3. One alignment of chunk and windows is followed until another is clearly better, as in bsdiff.
4. Copies, gaps, digits and literals are compressed apart.

A store does this when a chunk is first asked for, against the base that the requester names. Hosts never encode
deltas. They keep the pieces that they received in a file, and forward those.

## What was tried

Percent sent, without the manifest. These came from a throwaway harness that varied one constant at a time, so each
row stands beside the figure of the version that it was tried on. "Relink" is the random pair above.

| Trial | Go | libtorch | Relink | Encode MB/s |
|---|--:|--:|--:|--:|
| The version of these trials | 0.77 | 1.30 | 0.54 | 75-91 |
| The same windows as a zstd dictionary, default level | 5.18 | 4.87 | 1.40 | 31-35 |
| The same, level "better" | 5.02 | 4.63 | 1.39 | 20-22 |
| Differences byte by byte, with no carry | 1.23 | 1.71 | 0.77 | 78-86 |
| Chunks of 32 KiB | 1.25 | 1.97 | 0.68 | 70-92 |
| Chunks of 1 MiB | 0.59 | 0.93 | 0.49 | 71-76 |
| Chunks of 1 MiB and an anchor for each 2,560 bytes, as at 10 GB | 0.59 | 0.96 | 0.49 | 73-96 |
| Windows of 2 chunks, not 4 (kept) | 0.76 | 1.31 | 0.54 | 87-119 |
| Windows of 8 chunks | 0.77 | 1.30 | 0.54 | 74-99 |
| An anchor for each 256 bytes | 0.75 | 1.29 | 0.54 | index at half the speed |
| An anchor for each 2,048 bytes | 0.97 | 1.37 | 0.54 | index at twice the speed |
| Anchors of 24 bytes, not 48 (kept: they survive a denser relink) | 0.78 | 1.35 | 0.54 | 69-89 |
| Every position of the windows in the fine table, not every fourth | 0.76 | 1.26 | 0.54 | 37-57 |

**Carries** were the cheapest gain, a quarter to a third. Adding 64 to an address changes one byte or two, depending
on the address. Taken as a little-endian sum with signed digits, it is always the same one digit.

**The windows mattered more than the matcher.** The first version sent 1.29% and 2.67%, and no setting of the matcher
moved that much. Wider margins made it worse (2.59% for Go), which gave the cause away: programs repeat themselves,
most hits pointed at mere likenesses, and those used up the windows. Two rules fixed it. An anchor that the base has
twice is ignored, and a hit counts only if a neighbour agrees with it to the byte.

**Wrong guesses.** Letting neighbours agree within 256 bytes seemed kinder to insertions: 1.09% and 1.57%, against
0.86% and 1.35% for exact agreement. Spending the rest of the budget on lone hits seemed free: it ended slightly worse
(0.77% against 0.74%) and a quarter slower, and was removed.

**A chunk with no hit** is tried against the same place in the base, unless it looks random. That finds tables in which
every entry changed, and is worth a great deal: 1.26% against 2.45% for libtorch. The price is that an unrelated but
compressible build encodes at 41 MB/s a core, where zstd alone does 200. Random data pays only for a few look-ups.

**Skipping look-ups** for four stretches after two hits agree took a relink from 164 to 226 MB/s a core, and cost the
Go program 0.01%.

**Encoding only on request** was too lazy. A peer's requests are served one by one, so a store with three neighbours
encoded on three cores. Now the first useful delta starts a pass over the rest of the build.

## On a fleet

    bin/fleetwave-lab run scenarios/relink.yaml --out DIR --data /dev/shm/lab

144 hosts on one machine of 32 cores, shaped; the floor is 16 s. Four runs of each version, in turn, on a virtual
machine that ran nothing else but whose cores were not always its own. Medians, with the worst beside them.

| | Target | Verify by reading | Verify through a mapping |
|---|--:|--:|--:|
| seconds | 8.0 | 9.88 (18.53) | **7.84** (8.29) |
| host_copies | 0.05 | 0.015 (0.018) | **0.014** (0.015) |
| rollback_s | 4.8 | 3.00 (4.26) | **2.63** (3.20) |
| host_copies in the rollback | 0 | 0.000 | 0.000 |
| CPU s/GB | | 7.7 (17.8) | 6.2 (6.4) |

Two of the four runs miss the 8 s. The one that never waited for a core took 6.17 s. The limit is the one machine, not
the network: it must patch, hash and write 29 GB. The 18.53 s was the machine's first run, and a first run may be as
slow with either version. In profiles on a like machine, touching fresh memory was a quarter of all CPU in one run and
4% in another. Huge pages on the tmpfs did not help.

The next largest cost was a surprise: up to a quarter of all CPU went on one kernel lock. Reading a page of tmpfs that
was just written moves it to the active list, and 144 hosts verified their builds at the same moment. A mapping does
not do that. Real hosts share no such lock, so this gain is mostly the lab's.

## Whose fault is a delta that fails?

The piece carries no checksum of its windows. A host decodes from its base unchecked, and the chunk's hash covers both.
Only on a mismatch does it decode again, checking each chunk of the base as it reads. If one is damaged, that chunk is
dropped and the piece is asked for again without a base. If none is, the sender lied. A store always checks its base
as it encodes, since a delta made from damaged bytes would make every host blame it.

## The second encoder

Once every build was encoded against a base 9 to 40 commits old, the first encoder was too slow, and from 25 commits on it nearly
stopped working. The lab's relinks could have misled, so a corpus of real programs came first. `da5669a` has the first encoder with
this command:

    scripts/history-pairs.sh DIR && scripts/real-pairs.sh DIR
    bin/fleetwave-lab delta DIR/history-0-{1,7,15,40} DIR/history-0-0
    bin/fleetwave-lab delta DIR/uv-0.9.0 DIR/uv-0.9.1

Each cell gives the first encoder and then the second. Times are CPU s/GB, from one run of each on a busy machine, and vary by a fifth.

| Pair | Percent sent | Encoding | Decoding and SHA-256 |
|---|--:|--:|--:|
| Fleetwave, place 0, distance 1 | 0.60, **0.52** | 5.1, **2.7** | 1.3, **1.0** |
| Fleetwave, place 0, distance 7 | 1.64, **1.49** | 8.7, **3.9** | 1.7, **1.4** |
| Fleetwave, place 0, distance 15 | 2.68, **2.35** | 12.7, **5.5** | 1.9, **1.7** |
| Fleetwave, place 0, distance 40 | 5.28, **5.12** | 22.3, **9.9** | 2.4, **2.0** |
| Fleetwave, place 61, distance 1 | 0.75, **0.64** | 4.3, **2.4** | 1.1, **1.0** |
| Fleetwave, place 61, distance 7 | 5.71, **5.68** | 21.7, **11.3** | 2.4, **2.0** |
| Fleetwave, place 61, distance 15 | 8.37, **8.32** | 29.4, **14.7** | 2.5, **2.2** |
| Fleetwave, place 61, distance 40 | 8.94, **9.18** | 31.6, **14.9** | 2.7, **2.3** |
| Fleetwave, place 122, distance 1 | 0.63, **0.63** | 3.6, **2.2** | 1.2, **1.1** |
| Fleetwave, place 122, distance 7 | 5.65, **5.36** | 24.2, **11.4** | 2.5, **2.1** |
| Fleetwave, place 122, distance 15 | 6.33, **6.26** | 27.3, **11.8** | 2.6, **2.1** |
| Fleetwave, place 122, distance 40 | 7.18, **7.11** | 31.2, **13.0** | 2.7, **2.1** |
| duckdb 1.5.5 to 1.5.6 (C++) | 5.26, **5.16** | 20.4, **8.5** | 2.6, **2.0** |
| uv 0.9.0 to 0.9.1 (Rust) | 11.92, **12.40** | 37.3, **18.9** | 3.3, **3.1** |
| libtorch 2.9.0 to 2.9.1 (C++) | 1.27, **1.29** | 8.3, **3.5** | 1.6, **1.3** |
| The Go program, one line changed | 0.76, **0.80** | 6.9, **3.1** | 1.5, **1.4** |
| The same with compressed DWARF | 15.72, **15.82** | 7.4, **3.3** | 1.4, **1.2** |
| The lab's relink of 200 MB, distance 1 | 1.16, **1.03** | 3.0, **1.7** | 1.3, **1.2** |
| The lab's relink of 200 MB, distance 7 | 7.55, **6.61** | 10.3, **2.9** | 2.1, **1.4** |
| The lab's relink of 200 MB, distance 15 | 20.45, **13.54** | 17.5, **2.9** | 2.6, **1.5** |
| The lab's relink of 200 MB, distance 25 | 52.91, **21.52** | 16.1, **3.9** | 2.3, **1.9** |
| The lab's relink of 200 MB, distance 40 | 87.95, **32.42** | 7.6, **5.3** | 1.4, **2.2** |

No real delta grew by more than 5%. The lab's relinks gained more than real programs did, which take about half as long as before.

What changed, and what each change was worth:

- **One alignment is followed by samples.** After the first hit the base is read there, and 64 bytes in every KiB are compared. Anchors
  are looked up only where that fails. Unlike skipping blindly, this notices a reordering. Without it (and with all else) real programs
  took a fifth to two fifths longer.
- **The aligner steps 64 bytes at a time** while the score is good, and no longer passes over a whole copy again to find its ends. Letting a new
  copy reach back without limit sent 1 to 3% less, and took half as long again.
- **The bar falls while searches fail.** After 40 relinks the right alignment scores 50 of 64, below the fixed bar of 52, so every
  changed byte began a search: 20.7 s/GB against 6.2. It costs real programs up to 2% in size.
- **Anchors have 16 bytes, not 24.** One in 13 survives 40 relinks, where one in 45 did. The samples by which an unrelated build is
  recognised then still missed many related chunks, so they are not trusted while other chunks have hits.
- **A digit stands for a whole addend,** which each chunk chooses by a vote. A shift of more than 127 took two corrections, and now takes
  one. That sent 13.6% in place of 15.7% for the lab's relink at 15, and 9% less for Fleetwave's own history. An earlier trial of whole
  words had gained 1%, but on changes of one line.
- **A stream without repeats gets only a Huffman code.** zstd's fastest level for all streams was the alternative. It saved a fifth of
  the time on the lab's relinks, and made real deltas 3 to 6% larger.
- **Plain compression is tried on a sample** before a large delta is compared with it in full.

Tried, and not kept. These were settings of a throwaway harness, and have no commits.

| Trial | Result |
|---|---|
| Trusting any plausible score between two hits that agree | As quick as the falling bar, but real deltas were up to 17% larger. |
| A sparse table of grams at first, and a full one only in chunks with several copies | A tenth quicker, and up to 8% larger. Only random-looking chunks get the sparse one. |
| Searching only within 4 or 16 KiB of the expected place | Up to 13% and 6% larger. |
| Anchors of 16 bytes, with the old choice of windows | Tables matched by chance, and libtorch grew by 11%. The table's old place is now tried whenever hits explain little of a chunk. |

Whether a random-looking chunk is searched in full depends on the chunks before it, so two encodings of one build may differ.

## Limits

- Compressed debug sections defeat all of this. `Source.Warnings` says so, and names the linker flag.
- Random data with a changed word in every 16 bytes or fewer has no anchors left, and is sent whole.
- Not measured: the lab's relinks over 2 GB against an old base, real programs over 450 MB, or ones whose functions are reordered between builds.
