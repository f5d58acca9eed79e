# OR17. `history` offered releases that `rollback` refused

Found by a tester (a model), in "orders".

## How it showed

One had lost its secret to `secret delete`. Another differed from the stable one only by a secret (OR33).

## Cause

The deletion looked only at the good releases, and not at the aged ones. The offer listed every success that is kept.

## Fix

The offer leaves out the stable code, and releases with other data, users or ports. A secret of an offered release cannot be deleted.

## Cost

A secret may have to stay for two days after its last use. It can be overwritten meanwhile.

## Tests

`state.TestARollbackCanGoToEveryReleaseThatIsOffered`.
