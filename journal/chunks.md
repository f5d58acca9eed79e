# How a build is cut

A build is a folder of files. It is divided into *chunks*, and its *manifest* lists the files and each chunk's hash. A
*piece* is a chunk as it is encoded for the network.

**The name.** A build is the SHA-256 of its manifest, in a small binary form of our own. Protobuf was not used because
it has no canonical encoding; the parser encodes what it read again, and refuses any difference. Of a file's mode only
"executable" is kept, as in git. The rest is the builder's umask, and a bad build barred by its hash must not come back
under another name from another builder.

**The chunk size** is the least power of two that is 8 times the root of the build's size, from 16 KiB to 1 MiB. That
passes through the two points that the design asks for, 128 KiB at 200 MB and 1 MiB at 10 GB, and gives 64 KiB at 20 MB.
Smaller chunks spread sooner but make deltas larger ([deltas.md](deltas.md)). Two builds on either side of a step share no
chunk hash; a delta names bytes and not chunks, so it does not care.

**Trees.** One stream over all files would let a small file that grows shift every chunk of the big one after it. A
chunk for each file would make 100,000 chunks of 100,000 small files. So a file of a chunk or more is cut from its own
first byte, and smaller ones are packed whole.

**Links** are followed through the manifest as the kernel would follow them. Cleaning the path is not enough: with
`a -> .`, the link `b -> a/..` looks local and is not.

**Pieces.** A piece as long as its chunk is the chunk, and any other starts with a byte that names its encoding. So
plain pieces need no header and no copy, and no piece is longer than its chunk. A sample of 2 KiB decides whether to try
zstd at all. It misses random data that repeats inside one chunk.
