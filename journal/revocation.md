# A recovery key, and sessions that are renewed

Two people kept rights that had been taken away. A revoked admin could order a restore on a controller whose old folder still listed them ([K33](bugs/K33-a-forgotten-admin-ordered-a-restore.md)). Somebody who was removed at the identity provider kept their roles for up to ten hours (M32).

## The recovery key

No rule on that controller can tell a revoked admin from a good one, since its folder is the same in both histories. So a restore now needs something that admins do not hold. `fleet create` makes an Ed25519 key, and every member list has its public half, from version 0 on. The command signs the caller's own public key with it.

- **Checking the key in the backup** was dropped. The caller brings the backup, so it proves nothing.
- **No way around a lost key** would have turned a lost file into a lost fleet. A controller's folder has the fleet's own key, and could forge a member list anyway, so it is accepted in its place.
- **Folders from before the key** ask for none, which keeps older fleets and their backups restorable. `keys` says so until `keys recovery` has been run.
- The command also looks where `fleet create` left the key, beside the admin's folder. So trying things out needs no flag.

`overrule` needs no such key. It uses the logs of the controllers that answer, and those know of revocations.

## Renewing sessions

| Option | Why not, or why |
|---|---|
| Sessions of five minutes, and the command uses the refresh token. | A stolen folder would then outlast `--sign-out` and `session`, since a refreshed ID token looks like a new sign-in. Every upload and stream would be cut every five minutes. |
| The leader keeps the refresh tokens. | Each sign-in and each rotated token would be an entry in the log. |
| The holder keeps the refresh token, encrypted with the fleet's keys, and the leader spends it. | Chosen. The leader keeps nothing, and still enforces the session's end and sign-outs. |

The certificate lasts for the whole session, and has a second date after which no call may begin. Open streams go on, and a request whose body is held back is cut off. That date is counted from when the ID token was issued, with a minute for the provider's clock. Otherwise a removed person could sign in again with the token that they already had.

Providers may accept a refresh token only once, so commands that share a folder renew under its lock. If the answer to a renewal is lost, such a provider ends the session, and the person signs in again.
The dashboard lends one person's reading key to all who have the same rights. A first draft would have renewed that key with wider rights, and shown the others too much. It is now renewed only while the rights are the same.

**Cost.** While the provider or the leader is down, sessions stop within five minutes. Key files are not affected. A CI job has no refresh token, and keeps its session of an hour.

**Tested** against npm's oidc-provider and a mock, and no commercial provider.
