# Features and older nodes

## The problem

New features waited for the controllers' version alone. An agent of 0.4.0 ignored `run.reads`, started the program without its data, and proved it healthy (OT6). Only `restart` looked at the agents.

## The options

| Option | Why, or why not |
|---|---|
| Allow no feature before `upgrade --finish` | Not built. No fleet that 0.5.0 founded has finished anything, so each would have needed a new step to keep what it has. |
| Have relays strike all health of an old agent | Not built. After `rollback fleetwave-agent` it would empty the balancers of every service with `run.advertise`. |
| Go by the versions that nodes state | Chosen. |

## The rule

`fleet/features.go` lists the features, each with the first series that knows it. `leader/features.go` refuses a file, a drain or a restart that brings one to an older agent, or while an older relay is connected.
A file that only keeps a feature for the same hosts is not refused, since that would block other changes and protect nobody.

A silent host states no version, and an old agent can enrol later. So relays also pass on no proof from an agent for a release with a feature that it lacks, and give it no permit for one that needs data.

## What is left

Builders are not covered: a hotfix or a tryout still waits for a builder that knows it. An agent that gets no permit may still start a build that it knows to be good.
