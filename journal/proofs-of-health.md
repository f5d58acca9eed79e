# A success rests on proofs that relays cannot forge

Before a rollout succeeds, the leader asks every host to prove its health in a way that no relay can forge. That
exchange is the *attestation*.

**Problem.** Relays sum the hosts' reports into bitmaps, and a stolen relay can set any bit. P11 says that it must not be
able to forge a success, and P6 that health is fresh and lasts through the last bake.

**Options.**

1. Hosts sign their reports. Ed25519 takes about 50 microseconds to verify, so 120,000 take 6 s of a core, and a relay could
   still replay a healthy report after the host had crashed.
2. The leader sends a numbered pulse, and hosts put a MAC over the latest in each report. That is fresh, and costs a
   message to every host every second, for ever.
3. When the bitmaps say that the last bake is over, the leader sends one challenge. A host answers with a MAC over the
   nonce, the release and the length of the bake, if it has been healthy that long. Chosen.

It costs one round trip to the hosts for each rollout. A host's MAC key derives from the fleet's secret, its number and
its public key, so the controllers store nothing for it and a new key ends the old one's proofs.

The challenge also establishes "through the last bake" without the leader tracking each host: one that restarted in the bake
declines, and the leader asks again until enough have baked (`TestAHostThatRestartsInTheLastBakeBakesAgain`).

**A host in two relays' summaries.** After a host changes relay, the old one repeats its last report for up to 6 s. Tracking
which relay is newer needs state that a new leader lacks. Instead a host is healthy only if every relay that claims it
says so. A stale relay can then delay a wave by those seconds, but cannot hide a failure.

**Silence.** A host that goes silent after it switched might have been killed by the build, or by anything else. If that
ended rollouts, every dead relay would bar a good build. So silence blocks: the wave does not move on, and takes other
hosts in place of the silent ones only while they are few. It becomes a verdict only when most of the hosts that started
the build have been silent for a minute while those that did not are still heard.
