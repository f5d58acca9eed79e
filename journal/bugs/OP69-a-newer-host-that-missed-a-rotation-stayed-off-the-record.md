# OP69. A newer host that missed a rotation stayed off the record

**Found by** a tester (a model), in "operations-4".

**How it showed.** After a restore it followed rollouts uncounted. After `keys retire` it served a barred build, and nothing named it.

**Cause.** Its only proof is a certificate under the former keys, and their thief can make any. So it was refused, in silence.

**Fix.** It is put on record with its key revoked. It then counts, and is named wherever a silent host is, until it has enrolled again. A forged certificate gains no right, and can have no other node's key or serial revoked.
To trust the certificate would let a thief outlast the rotation. To refuse `keys retire` while such a host is connected would let the thief prevent it.

**Cost.** Such a host follows no goal until it has enrolled again, and may hold rollouts up meanwhile.

**Test.** `TestAForgottenHostThatMissedARotationCountsAndMustEnrolAgain`.
