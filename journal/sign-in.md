# Signing in, and roles for named services

**The problem.** Whoever could deploy one service could deploy all, and credentials were key files that last a year. A
company with fifty teams needs neither.

**Where the roles live.** Relays answer status, hosts serve program logs and stores serve build logs, all without asking the
controllers. Each must know what a caller may see.

| Option | For | Against |
|---|---|---|
| Send the ID token with every call | No certificates for people | Every host must reach the provider, and one that is down stops everything |
| Groups in the certificate, grants in the member list | A change takes effect at once | 120,000 hosts save a new list whenever a team changes, and every host learns who may do what |
| **Roles in a short-lived certificate** | Nodes need nothing new, and the provider is needed only to sign in | A role lasts as long as the session |

The last is chosen. Its weakness is closed by one counter in the member list: raising it ends every session, and the state
machine raises it whenever a new access file may take a role away. That is blunt, but a sign-in costs a click, and a list of
ended sessions would grow without bound.

**One rule in place of a check in each call.** At first only logs and orders were to be limited. But a rollout's ending quotes
the program's last line, a commit holds the end of its build's output, and a service file holds its variables, so nearly every
answer leaks something. Package `rights` therefore goes by shape: a message is about the service that its field `service`
names. Calls that are added later are covered without anybody remembering to. Orders are checked in the one place through
which all pass, by the service of the command, which also covers those that name only a rollout.

**Admins cannot be limited.** We meant to have an owner role that could apply one service's file. But that file chooses the
hosts and the user, so an owner could run as root beside another team's secrets.

**Sign-ins are not in the replicated log.** Five thousand CI jobs a day would push the orders out of an audit record of 10,000.

**Two holes found while writing it.** An admin who is not on record may renew before the first key rotation, and is put on
record by ordering one. Both exceptions exist for the first admin, and both would have turned a session into a key for a year.
Sessions are now excluded from them, and `TestSessionsEndAndOutliveTheProvider` tries the first.

**Tested** against npm's oidc-provider 8, through the command line: by browser, by device code and with a job's token. No
hosted provider and no real CI system has been tried.
