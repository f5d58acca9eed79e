# TK13: code could not be rolled back while a secret was rolling out (also U7)

**Found by** a tester (a model).

**How it showed.** One dead host kept a secret's last wave open. `rollback` was refused, and the `abort` that it advised sent every host to the old password.

**Cause.** A rollback had to end the running rollout, and could not keep its secret.

**Fix.** The rollback ends that rollout, and the release that hosts return to gets its versions. If the first of several waves has yet to be healthy with them, they go out again in waves instead: a wrong value would otherwise keep every host from starting the earlier code.

To start a new rollout in the same command, with the same waves open, would have needed no such case. But a rollback takes effect even when it cannot be made durable, and a new rollout must not.

**Cost.** The secret skips the rest of its waves in that stage, and its rollout is listed as rolled back although hosts keep the value. In the untried case the first wave's hosts have the old value for a few seconds.

**Test.** `state.TestARollbackOfCodeGoesAheadWhileASecretRollsOut`
