# Hosts: data, stopping, containers, labels, and keeping services apart

## Leads
These were only read.
- The "lasting" home is inside `--data`, so emptying that deletes it. The manual does not say so.
- For up to six minutes after an upgrade, a supervisor of 0.2.0 carries out the new agent's orders. It would kill a program with data after 30 s, though no drain is stated.
- After `--data` is emptied under an agent, the secrets in its memory are not written again, and its own port is not in the new table.
- An agent with a new `--data` waits ten minutes for the former programs, and then starts new ones beside them (agent/agent.go:99).
