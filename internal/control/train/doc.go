// Package train answers the question: which commit is tried or shipped next? It starts rollouts and canary runs, and leaves their
// judgement to package rollout. A Train decides for one service:
//
//	train.go        when the next rollout starts, and when its build is prefetched; search.go chooses the commit
//	departure.go    which commit a train with canaries will take, and whether it should wait for a later one
//	stages.go       when a release passes a gate
//	secrets.go      when a new version of a secret goes out
//	canaries.go     the groups of canaries; canaryplan.go gives them their runs and probes, and trials.go their rounds
//
// Package judge decides which commits are held and reverted, and package buildqueue which builder builds what.
package train
