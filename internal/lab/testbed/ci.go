package testbed

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// This file stands in for a team's own CI. Each of the builders' machines runs one job at a time. Faults on a builder do not
// end its jobs, but those on its network reach them.

// publishAttempts is how often a job runs `fleetwave publish` before it gives up.
const publishAttempts = 5

// startCI lets jobs run. It is called once the fleet knows the service.
func (s *Service) startCI() {
	for _, n := range s.bed.Nodes(scenario.Builder) {
		s.idleRunners <- n
	}
}

// queueJob has a commit built and published, if the service has a CI. The caller holds the lock for merging.
func (s *Service) queueJob(commit string) {
	if s.CI == nil {
		return
	}
	b := s.bed
	late := time.Duration(b.Scenario.Rand("ci", s.Name, len(s.branch.Commits)).Float64() * float64(s.CI.Jitter.Duration()))
	b.workers.Go(func() {
		if !wait.Sleep(b.life, late) {
			return
		}
		select {
		case runner := <-s.idleRunners:
			if err := s.runJob(runner, commit); err != nil && b.life.Err() == nil {
				b.Log.Warn("a job of the CI has failed", "commit", commit, "error", err)
			}
			s.idleRunners <- runner
		case <-b.life.Done():
		}
	})
}

func (s *Service) runJob(runner *Node, commit string) error {
	b := s.bed
	checkout := b.Scratch(runner.Name, "ci-"+s.Name)
	defer os.RemoveAll(checkout)
	files, err := s.archive(commit)
	if err != nil {
		return err
	}
	if err := os.CopyFS(checkout, files); err != nil {
		return err
	}
	publish := []string{"publish", "--identity", b.Admin.Dir(), "--service", s.Name, "--commit", commit}
	build := exec.CommandContext(b.life, "sh", "-c", s.buildCommand()+" && "+s.verifyCommand())
	build.Dir = checkout
	output, err := build.CombinedOutput()
	switch _, failed := errors.AsType[*exec.ExitError](err); {
	case failed:
		publish = append(publish, "--failed", strings.TrimSpace(string(output)+" "+err.Error()))
	case err != nil:
		return err
	case s.CI.FetchBase:
		publish = append(publish, checkout+"/out", "--fetch-base", b.Scratch(runner.Name, "ci-bases"))
	default:
		publish = append(publish, checkout+"/out")
	}
	for range publishAttempts {
		if _, _, err = b.command(b.life, runner.Endpoint, publish); err == nil || !wait.Sleep(b.life, time.Second) {
			break
		}
	}
	return err
}
