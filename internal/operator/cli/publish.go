package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// branchLag is how far the repository that builders read may be behind the one that CI has read.
const branchLag = 3 * time.Second

func (a *app) publishCommand() *cobra.Command {
	var (
		request api.PublishRequest
		program programFlags
		follow  bool
		timeout time.Duration
	)
	c := a.order("publish [PATH]", "Hand over the build that CI has made of a commit",
		func(ctx context.Context, key string, args []string) error {
			if len(args)+min(len(program.image), 1)+min(len(request.Failure), 1) != 1 {
				return usageError("give one of PATH, --image and --failed")
			}
			request.Key = key
			began := time.Now()
			limited, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if err := a.publishCommit(limited, &request, args, &program); err != nil {
				return err
			}
			where := &api.GetCommitRequest{Service: request.Service, Commit: request.Commit}
			if follow {
				return afterOrder(a.awaitCommit(ctx, where, timeout-time.Since(began)), "the commit is published, but cannot be followed")
			}
			found, err := a.client.GetCommit(ctx, where)
			if err != nil { // The order has been carried out all the same.
				a.notef("Published, but cannot say where the commit is now: %s", client.Message(err))
				found = &api.GetCommitResponse{Service: request.Service, Commit: &api.Commit{Id: request.Commit}}
				return a.show(found, func() {})
			}
			return a.show(found, func() { a.printCommit(found) })
		})
	a.serviceFlag(c, &request.Service, "the `service` whose source has the commit")
	c.Flags().StringVar(&request.Commit, "commit", "", "the `commit` that was built")
	program.addTo(c)
	c.Flags().StringVar(&request.Failure, "failed", "", "instead of PATH, the `reason` why the commit did not build")
	c.Flags().BoolVar(&follow, "wait", false, "follow the commit until it is live (exit code 0) or has failed (3)")
	c.Flags().DurationVar(&timeout, "timeout", time.Hour, "give up after this long (exit code 5, or 4 if nothing was published)")
	return required(required(c, "service"), "commit")
}

// publishCommit returns once the build is ready, or the failure is on record.
func (a *app) publishCommit(ctx context.Context, request *api.PublishRequest, args []string, program *programFlags) error {
	view := a.newProgress()
	defer view.close()
	if found, err := a.awaitSeen(ctx, request, view); err != nil {
		return err
	} else if found.GetStage() == "ignored" {
		switch earlier, err := a.unbuiltBefore(ctx, request.Service, found.Commit.Seq); {
		case err != nil:
			return refusedError(err)
		case earlier == nil, len(earlier.FailedOn) > 0 && request.Failure != "":
			return nil
		case len(earlier.FailedOn) > 0: // This job may have skipped the tests that failed, or they may have failed by accident.
			return refusedError(fmt.Errorf("commit %s changes nothing under source.paths, so its build has the code of %s, which has failed. "+
				"If that commit is sound, publish this build with --commit %[2]s", short(request.Commit), short(earlier.Id)))
		}
	}
	var publication *publish.Publication
	if request.Failure == "" {
		defer program.cleanUp()
		var err error
		registry := publish.ForCommit(a.client, request.Commit, 0)
		if publication, err = a.register(ctx, registry, request.Service, args, program, view); err != nil {
			return err
		}
		if err := publication.Upload(ctx, view.uploading); err != nil {
			return refusedError(err)
		}
		request.Build = publication.Build
	}
	if _, err := a.client.Publish(ctx, request); err != nil {
		return orderError(err, request.Key)
	}
	if publication != nil {
		if err := publication.AwaitReady(ctx); err != nil {
			return &exitError{ExitUnknown, err}
		}
	}
	return nil
}

// unbuiltBefore returns the last commit that counts before an ignored one if that is waiting for a build, and otherwise nil. CI may build
// only the tip of each push, and that build must then carry it.
func (a *app) unbuiltBefore(ctx context.Context, service string, seq uint64) (*api.Commit, error) {
	const page = 100
	for ; seq > 0; seq -= min(seq, page) {
		listed, err := a.client.ListCommits(ctx, &api.ListCommitsRequest{Service: service, AfterSeq: seq - min(seq, page), Limit: page})
		if err != nil {
			return nil, err
		} else if len(listed.Commits) == 0 || listed.Commits[0].Seq > seq {
			break
		}
		for _, c := range slices.Backward(listed.Commits) {
			switch {
			case c.Seq > seq || c.Ignored || c.Dropped:
			case c.ShippedIn == "" && c.Build == "":
				return c, nil
			default:
				return nil, nil
			}
		}
	}
	return nil, nil
}

// awaitSeen returns where a commit is once the fleet knows of it, since CI may be quicker than the builders. It gives up when
// a builder has read the branch afresh without finding the commit.
func (a *app) awaitSeen(ctx context.Context, request *api.PublishRequest, view *progress) (*api.GetCommitResponse, error) {
	for began, said := time.Now(), false; ; {
		waited := time.Since(began)
		service, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: request.Service})
		var found *api.GetCommitResponse
		if err == nil && service.Service.Source != nil {
			found, err = a.client.GetCommit(ctx, &api.GetCommitRequest{Service: request.Service, Commit: request.Commit})
		}
		unknown := service != nil && connect.CodeOf(err) == connect.CodeNotFound
		switch {
		case err == nil:
			return found, nil
		case unknown && service.BranchReadMsAgo != nil && fleet.Millis(*service.BranchReadMsAgo)+branchLag < waited:
			return nil, refusedError(fmt.Errorf("commit %s is not on the branch %s, or is older than the service: publish only what has been merged",
				short(request.Commit), service.Service.Source.Branch))
		case !unknown && connect.CodeOf(err) != connect.CodeUnavailable && ctx.Err() == nil:
			return nil, refusedError(err)
		case !said && waited > 2*branchLag:
			said = true
			view.line("Waiting for a builder to read the branch. `fleetwave status %s` says if none can.", request.Service)
		}
		if !wait.Sleep(ctx, commitPoll) {
			return nil, refusedError(fmt.Errorf("stopped waiting for a builder to see commit %s, and published nothing", short(request.Commit)))
		}
	}
}
