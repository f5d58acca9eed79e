package builder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/sandbox"
	"github.com/fleetwave/fleetwave/internal/support/tail"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	extendEvery = 400 * time.Millisecond
	// publishTimeout is a rollout's whole deadline: by then another builder may as well try.
	publishTimeout = fleet.MaxDeadline

	// After a failure of its own a job rests, for longer each time, so that a sound builder gets the commit.
	minRest = 3 * time.Second
	maxRest = 30 * time.Second
	// idleGap spaces out claims that come back empty at once.
	idleGap = 200 * time.Millisecond

	// A build that fails with less than this free on its disk is not held against the commit.
	minFreeBytes = 16 << 20
)

var errClaimLost = errors.New("the claim has passed to another builder, or the commit is no longer needed")

// A commitError is a failure that may be the commit's. It is reported, and the commit is blamed if a second attempt fails
// too. Every other error is this builder's own, and only lets the claim lapse.
type commitError struct{ error }

func badCommit(format string, args ...any) error { return commitError{fmt.Errorf(format, args...)} }

// work is one job: it builds one commit after another.
func (b *builder) work(ctx context.Context) {
	trouble := complaint{log: b.log, what: "asking for a commit to build"}
	for pause, rest := time.Duration(0), minRest; wait.Sleep(ctx, pause); {
		b.claiming.Lock()
		claim, err := call(ctx, b.controllers.ClaimCommit, &api.ClaimCommitRequest{Unreadable: b.unreadable()})
		b.claiming.Unlock()
		if trouble.note(ctx, err); claim.GetCommit() == nil {
			pause = idleGap
			continue
		}
		log := b.log.With("service", claim.Service.GetName(), "commit", fleet.Short(claim.Commit.Id))
		log.Info("building")
		b.figures.running.Add(1)
		result, err := b.fulfil(ctx, claim)
		b.figures.running.Add(-1)
		switch {
		case err == nil:
			if result.Failure == "" {
				b.figures.built.Add(1)
			} else {
				b.figures.failed.Add(1)
			}
			log.Info("finished",
				"build", fleet.Short(result.Build), "failure", result.Failure, "took", fleet.Millis(result.TookMs))
			pause, rest = 0, minRest
		case errors.Is(err, errClaimLost) || ctx.Err() != nil:
			log.Info("stopped building", "reason", err)
			pause = 0
		default:
			b.figures.abandoned.Add(1)
			log.Error("cannot build here; leaving the commit to another builder", "err", err, "resting", rest)
			pause, rest = rest, min(2*rest, maxRest)
		}
	}
}

// fulfil sees one claim through, and returns what it told the controllers.
func (b *builder) fulfil(ctx context.Context, job *api.ClaimCommitResponse) (*api.FinishCommitRequest, error) {
	service, commit := job.Service, job.Commit.Id
	var background sync.WaitGroup
	defer background.Wait()
	claim := &api.ExtendClaimRequest{Service: service.Name, Commit: commit}
	building, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	background.Go(func() {
		for wait.Sleep(building, extendEvery) {
			if b.hasLost(building, claim) {
				stop(errClaimLost)
			}
		}
	})

	log := b.stores.openLog(service.Name, commit)
	began := time.Now()
	build, err := b.build(building, job, log)
	if building.Err() != nil && err != nil {
		err = context.Cause(building)
	}
	if err != nil {
		headline, _, _ := strings.Cut(err.Error(), "\n")
		fmt.Fprintf(log, "\nfleetwave: %s\n", headline)
	}
	background.Go(func() { log.Close() }) // which may wait for a store, and the train should not

	result := &api.FinishCommitRequest{
		Service: service.Name, Commit: commit, Build: build, TookMs: time.Since(began).Milliseconds(),
		Attempt: job.Commit.Rebuilds + 1,
	}
	if _, blamed := errors.AsType[commitError](err); blamed {
		// A builder that was frozen wakes to a timeout that is not the commit's fault.
		if b.hasLost(ctx, claim) {
			return nil, errClaimLost
		}
		result.Failure = strings.ToValidUTF8(err.Error(), "")
	} else if err != nil {
		return nil, err
	}
	_, err = call(ctx, b.controllers.FinishCommit, result)
	return result, err
}

// hasLost extends a claim. With no answer the build goes on: the next leader will want it as much as the last.
func (b *builder) hasLost(ctx context.Context, claim *api.ExtendClaimRequest) bool {
	answer, _ := call(ctx, b.controllers.ExtendClaim, claim)
	return answer.GetLost()
}

// build takes a commit from the repository to a store, and returns the name of the result.
func (b *builder) build(ctx context.Context, job *api.ClaimCommitResponse, log io.Writer) (string, error) {
	service, commit := job.Service, job.Commit.Id
	space, release := b.workspace(service.Name)
	defer release()
	account, err := b.account(space)
	if err != nil {
		return "", err
	}
	tree, free := space.take(account)
	if job.CleanCheckout {
		tree.markSuspect()
	}
	output, err := makeOutput(ctx, space, tree, service, commit, log)
	if err != nil {
		free()
		return "", err
	}

	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	awaitReady, err := b.stores.publish(ctx, service.Name, commit, output)
	if err != nil {
		free()
		return "", err
	}
	// Until a second region has the build, this checkout is its only spare copy. The job does not wait for that, and
	// only the latest is kept, so a store that stays down neither stops builds nor fills the disk.
	space.hold(func(ctx context.Context) {
		defer free()
		if err := awaitReady(ctx); err != nil && ctx.Err() == nil {
			b.log.Warn("a build did not reach two regions", "build", fleet.Short(output.Manifest.ID()), "err", err)
		}
	})
	return output.Manifest.ID(), nil
}

// makeOutput checks a commit out, builds it, and cuts the result.
func makeOutput(
	ctx context.Context, space *workspace, tree checkout, service *api.Service, commit string, log io.Writer,
) (*artifact.Source, error) {
	src := service.GetSource()
	if err := space.mirror.obtain(ctx, src, commit); err != nil {
		return nil, err
	}
	if err := tree.prepare(ctx, commit, src.Output); ctx.Err() == nil {
		if space.mirror.judge(err); err != nil {
			return nil, err
		}
	}
	if err := runCommand(ctx, space, tree, service, commit, log); err != nil {
		return nil, err
	}
	output, err := tree.cut(src.Output)
	if err != nil {
		return nil, err
	}
	if err := verifyOutput(ctx, space, tree, service, commit, log); err != nil {
		return nil, err
	}
	for _, warning := range output.Warnings() {
		fmt.Fprintln(log, "fleetwave: warning:", warning)
	}
	return output, nil
}

// runCommand runs the service's build command, and decides whose fault it is if that fails.
func runCommand(ctx context.Context, space *workspace, tree checkout, service *api.Service, commit string, log io.Writer) error {
	timeout := fleet.Millis(service.Source.BuildTimeoutMs)
	limited, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	said := tail.Buffer{MaxBytes: tailBytes}
	err := tree.shell(limited, service.Name, commit, service.Source.BuildCommand, io.MultiWriter(&said, log))

	exit, exited := errors.AsType[*sandbox.ExitError](err)
	switch {
	case err == nil:
		tree.markSound()
		return nil
	case ctx.Err() != nil || !exited:
		return err
	case diskFull(tree.dir, said.String()):
		return fmt.Errorf("the build command failed with this builder's disk full: make room in %s", space.dir)
	case limited.Err() != nil:
		return badCommit("the build command was still running after %v: fix it, or raise source.timeout\n%s", timeout, &said)
	case !killed(exit):
		tree.markSound()
	case !space.again(mishap{commit, "killed"}):
		return fmt.Errorf("the build command was killed (%w): is this builder out of memory?", exit)
	}
	return badCommit("the build command failed: %v\n%s", exit, &said)
}

// verifyOutput lets the build vouch for what was hashed. From the hash on, damage is noticed by whoever reads a chunk;
// before it, only the build knows what it wrote. A first failure is put down to this builder's disk.
func verifyOutput(ctx context.Context, space *workspace, tree checkout, service *api.Service, commit string, log io.Writer) error {
	if service.Source.VerifyCommand == "" {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, fleet.Millis(service.Source.BuildTimeoutMs))
	defer cancel()
	said := tail.Buffer{MaxBytes: tailBytes}
	err := tree.shell(limited, service.Name, commit, service.Source.VerifyCommand, io.MultiWriter(&said, log))
	if err == nil {
		return nil
	}
	tree.markSuspect()
	if _, exited := errors.AsType[*sandbox.ExitError](err); ctx.Err() != nil || !exited {
		return err
	}
	if diskFull(tree.dir, said.String()) || !space.again(mishap{commit, "refused"}) {
		return fmt.Errorf("source.verify refused the output (%w): is the disk under %s full, or failing?\n%s", err, space.dir, &said)
	}
	return badCommit("source.verify refused the output, also of a second build: %v\n%s", err, &said)
}

// killed reports whether a command, or the last one that it ran, was ended from outside.
func killed(exit *sandbox.ExitError) bool {
	status := exit.WaitStatus
	signal := syscall.Signal(status.ExitStatus() - 128) // as a shell reports it
	if status.Signaled() {
		signal = status.Signal()
	}
	return signal == syscall.SIGKILL || signal == syscall.SIGTERM || signal == syscall.SIGINT || signal == syscall.SIGHUP
}

// diskFull also goes by what a command said, since one that fails may clear up after itself.
func diskFull(dir, said string) bool {
	var disk syscall.Statfs_t
	return strings.Contains(strings.ToLower(said), syscall.ENOSPC.Error()) ||
		syscall.Statfs(dir, &disk) == nil && disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < minFreeBytes
}
