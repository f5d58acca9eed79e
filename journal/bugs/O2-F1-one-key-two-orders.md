# O2 = F1. An order that reused a key was reported as done, and was not carried out

## How it showed

A pipeline passed its id as `--key`, as the documents advised. Its second `ship`, of another service, printed the first one's success. Its `rollback` and `freeze`
exited with 0 and did nothing, so a bad build stayed live. `token create --role host` printed an admin's token that had been made with the same key.

## Cause

A receipt was found by author and key alone, and held nothing of the order.

## Fix

A receipt has a digest of its order, and a key that comes back with another is refused (exit code 4). The message says what the key was used for, and
whether that was carried out. The digest covers everything unless `orderDigest` exempts it, so a new kind of order is safe by default. Exempt are a reason, the bytes
that a `ship` or `publish` has built, the words of a failure, and what the leader chooses for a rotation of keys. A secret's id is now a keyed hash of the order and its value,
so another value is told from a repeat although the state can read neither.

The first version of this fix refused a true repeat of `rollback SERVICE` or `resume SERVICE` once the service had had another rollout, because the digest covered the rollout that had been
filled in. The scenario `mixed` of check/fleet found that. A rollout now counts only if the operator named it (the script `repeats`).

## Cost

- About 50 bytes for each of 10,000 receipts, in two new fields. Receipts that 0.1.0 wrote have no digest, and match any order until they are pushed out.
- A repeated `secret set` or `token create` is refused if the keys have been rotated since, because the controllers cannot then tell it from a new order. The refusal says that the first was carried out.
- A new field tells the controllers that `pause`, `resume`, `promote` or `abort` named a service. Those of 0.1.0 refuse it, so upgrade the command line last.

## Tests

`state.TestAKeyIsRefusedForADifferentOrder`, `state.TestAKeyIsRefusedForAnotherService`, `state.TestARepeatMayDifferInWhatItBuiltAndWhy`, `controller.TestASecretsKeyIsRefusedForAnotherValue`, and the scenario `reused-key` of check/fleet.

## Attacked

`apply --retry` with the key of a plain `apply` counted as a repeat, and lifted no bar. It is now refused (`state.TestAnApplyWithRetryIsNoRepeatOfOneWithout`). The other exemptions were read, and the reproduction passes.
Somebody else used one key for another service and another action, and repeated `abort` and `resume` after a newer rollout and a restart of every controller. Nothing broke.
