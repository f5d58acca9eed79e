# Secrets, settings, restores and upgrades, at a4cc6e51

## Leads

- With a copy of a controller's folder from before `keys retire`, `restore` exits 0, and no relay or store is ever heard. The manual says to copy it again, but no message names the cause.
- With agents of 0.2.0 and relays that have restarted, `keep` finds no goal, though all nodes are up. SE15 should then need no node to be away.
- A comparison's plain `headers` are in a backup in the clear.
- `audit` says "took a backup" when the file could not be written.
- `secret set --hold` says "will roll out by itself" if another change is due.
- Before `keep`, `apply` says that hosts "will stop the service at once", counting by the backup's file.
- `overrule` probably sets off SE40 and SE43 too.
