# Seeing machines that were copied from an enrolled host

## The problem

Six machines started from a copy of one host. Nine served, `hosts` listed three and `doctor` found nothing. The copies lost their relay about
1,300 times in 50 s, and their crashes were put down to the original.

## The options

| | |
|---|---|
| Refuse to start where the machine's name or id differs from that at enrolment | Images often share `/etc/machine-id`, and a container with a volume has a new name at each start. It would stop sound hosts on a guess. |
| Count connections that replace each other | A bad link does that too. |
| The leader sees a host at two relays for long | It misses copies that fight over one relay, so it would be a second mechanism. |
| **Each agent draws a number for its run, and the relay sees an earlier run come back** | Chosen. A restart never comes back as its former self, so this is no guess. |

One relay is enough, because copies share a name and so a preferred relay. One that is displaced returns there within nine minutes at most, which
is why a finding lasts ten. A dead agent's last connection may still be on its way, so a return counts only 10 s after the later run began.

The copies are named and not refused. Nobody can tell which is the original, and a refused copy would go on serving while no rollback reached it.

With six copies, `doctor` failed within 15 s, and named them. Agents of 0.2.0 send no number, and stay unseen.
