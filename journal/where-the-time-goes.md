# Where the time goes

## The question, written before any machine was borrowed

Before anything is made faster: on thousands of real hosts, which phases take the time from merge to healthy, how long is the tail,
and are the machines busy or waiting? One computer cannot say. Its hosts share their cores and their disk, and it holds under 1,000 of them.
`scenarios/machines-phases.yaml` asks it of 4,032 hosts on 252 machines. It was rehearsed on one computer with 12 hosts and 4 MB.
