# Setting a secret to the value that it has

## The problem

Every `secret set` made a version, and so restarted every host. Nothing could copy secrets from an outside store on a timer.

## The options

| Option | Why not |
|---|---|
| Keep a hash of the value in the state | A backup would let a weak password be guessed, and a keyed hash breaks when the keys are rotated. |
| Have the script remember what it last set | It is wrong once anybody else sets the secret, or the controllers are restored. |
| A flag `--if-changed` | The default would stay wrong. |
| **The leader decrypts the newest version, and compares** | Chosen. The command names that version, and changes nothing only if it is still the newest. |

It is still an order, with a receipt. Otherwise a late repeat could undo a newer value.

A value that was rolled back used to be retried by setting it again. With a timer that would undo each `rollback --secret` within minutes, and roll a bad value out for ever. So a retry takes `--again`.

The recipe does not pipe the store's answer into `secret set`, since a store that broke off would then set half a value. Its test has a stand-in for the store that does just that. No real Vault was tried.
