# GE12: a held secret that has failed by itself still goes out with the next build

**Found by** reading the fixes (a model), and reproduced in the state machine.

**How it shows.** A secret is set with `--hold`. Hosts get healthy with it, and then its build fails. It gets one try on the stable build, and fails there too. The next build carries it, and is barred if the secret is bad.

**Why there is no fix.** These two histories give the controllers the same orders and reports:

1. The secret is for a new database, which only the new code can use. That is why it was held. The first build had a fault of its own, and the next mends that. Without the secret it fails, and is barred. That was OR80.
2. The secret is wrong, in a way that shows only after a while. With it, the next build fails, and is barred.

Only the next build can tell them apart. The operator has said that the secret is for the next build, so that is followed, and `status` shows it as waiting.
Trying each failed build once more without the secret would tell, but would send a build that a verdict has rejected to hosts again.

What this page leaves open went when [secrets got rollouts of their own](../secrets-have-rollouts-of-their-own.md).
