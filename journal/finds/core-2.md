# The core under load and faults, at a4cc6e51

## Leads
- In one discarded run an agent died without a word, 8 s into a freeze of its machine. Twenty more freezes did not repeat it.
- Under `ignore_silent`, a second rollout of the same build succeeds without the host that fell silent on it in the first (seen once). The manual promises only "that rollout's count", and E76 says more.
- Only read: `ListRollouts` says that a service does not exist before its `delete` is durable.
- Only read: a repeat of `leave`, or of `keys retire` after a later rotation, is refused although it ran.
- Only read: `Learn` in transport/identity/roots.go saves under the lock of CO8, so a hung disk and `keys rotate` should do the same. A revoked server should block `keys retire`.
