# K30: The log's checksum left out ranks, finality and exclusions

**Found by** reading the journal.

**How it showed.** It never did. A replica that differed only there would have refused a batch, and still have been ready to lead.

**Cause.** The checksum covered the items alone.

**Fix.** A batch has a second checksum, of the rest. To change the first would have stopped every controller of 0.3.0. To stop a replica at any refusal would let one leader's bad batch stop them all.

**Cost.** Nine bytes in each entry.

**Test.** `TestATableThatDiffersOnlyInItsLimitsKnowsThatItDiffers`.
