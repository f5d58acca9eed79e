package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// abortTimeout bounds the attempt to abort a rollout after a failed or interrupted upload.
const abortTimeout = 15 * time.Second

func (a *app) shipCommand() *cobra.Command {
	var (
		request api.StartRolloutRequest
		detach  bool
		program programFlags
	)
	c := a.order("ship [[PROCESSOR=]PATH]...", "Roll out a program built elsewhere, and follow it to its end",
		func(ctx context.Context, key string, args []string) error {
			if chosen := min(len(args), 1) + min(len(program.image), 1) + min(len(request.Build), 1) + min(len(request.Commit), 1); chosen != 1 {
				return usageError("give one of PATH, --image, --build and --commit")
			}
			request.Key = key
			return a.ship(ctx, &request, args, &program, detach)
		})
	a.serviceFlag(c, &request.Service, "the `service` to roll out")
	program.addTo(c)
	reasonFlag(c, &request.Reason)
	c.Flags().StringVar(&request.Build, "build", "", "instead of PATH, a `build` that the stores have")
	c.Flags().StringVar(&request.Commit, "commit", "", "instead of PATH, a built `commit` to send ahead of the queue")
	c.Flags().BoolVar(&request.IfIdle, "if-idle", false, "refuse, rather than overtake a rollout that is running")
	c.Flags().BoolVar(&request.DespiteFreeze, "despite-freeze", false, "go ahead although the service is frozen")
	c.Flags().BoolVarP(&detach, "detach", "d", false, "return once the stores have the build, without waiting for the rollout to end")
	return required(c, "service")
}

// ship starts a rollout and follows it. Unless the request names a build or a commit, it uploads the program meanwhile.
func (a *app) ship(ctx context.Context, request *api.StartRolloutRequest, args []string, program *programFlags, detach bool) error {
	view := a.newProgress()
	defer view.close()

	var (
		rollout *api.Rollout
		sending *shipment
		err     error
	)
	if request.Build == "" && request.Commit == "" {
		defer program.cleanUp()
		if sending, err = a.readShipment(ctx, request.Service, args, program, false); err != nil {
			return err
		}
		if request.Build, err = a.registerAsOne(ctx, sending, program, view); err != nil {
			return err
		}
	}

	// Hosts can fetch a build while it is being uploaded, so the upload and the rollout start together.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	uploaded := make(chan error, 1)
	if sending == nil {
		uploaded <- nil
	} else {
		go func() { uploaded <- uploadForRollout(ctx, sending, view) }()
	}
	if rollout, err = a.client.StartRollout(ctx, request); err != nil {
		return orderError(err, request.Key)
	}
	view.begin(rollout)
	if rollout.Release.GetCommit() == "" && followsABranch(a.fetchService(ctx, rollout.Service)) {
		view.line("This build is no commit's. While it is live, commits wait for `fleetwave thaw %s --replace-hotfix`.", rollout.Service)
	}
	// The saved member list may be out of date, so refresh it before warning.
	if a.missingServers() != "" && a.client.RefreshMemberList(ctx) == nil && a.missingServers() != "" {
		view.line("Warning: %s.", a.missingServers())
	}
	return a.follow(ctx, rollout, uploaded, detach, view)
}

func followsABranch(s *api.GetServiceResponse) bool {
	return s.GetService().GetSource() != nil && s.Head != ""
}

// missingServers says which servers must still be enrolled before any rollout can succeed, or is empty.
func (a *app) missingServers() string {
	stores := a.id.Servers(api.Role_ROLE_STORE)
	switch {
	case !slices.ContainsFunc(stores, func(n *api.Node) bool { return n.Region != stores[0].Region }):
		return "a build needs stores in two regions to become ready: start `fleetwave store` in another region"
	case len(a.id.Servers(api.Role_ROLE_RELAY)) == 0:
		return "the fleet has no relay, so no host will learn of this rollout: start `fleetwave relay`"
	}
	return ""
}

// registerAsOne registers a shipment's programs, and returns the build that stands for them all.
func (a *app) registerAsOne(ctx context.Context, s *shipment, f *programFlags, view *progress) (build string, _ error) {
	if err := a.register(ctx, a.client, s, f, view); err != nil {
		return "", err
	}
	if len(s.variants()) == 0 {
		return s.publications[0].Build, nil
	}
	bundle := fleet.NewBundle(s.variants())
	if _, err := a.client.RegisterBuild(ctx, &api.RegisterBuildRequest{Service: s.name, Build: bundle.Id, Variants: bundle.Variants}); err != nil {
		return "", refusedError(err)
	}
	view.line("Build %s consists of %s.", short(bundle.Id), describeVariants(bundle.Variants))
	return bundle.Id, nil
}

func uploadForRollout(ctx context.Context, s *shipment, view *progress) error {
	if err := s.upload(ctx, view); err != nil {
		return err
	}
	// One store has it now, so the rollout can do without this process, and a failure from here on does not end it.
	if err := s.awaitReady(ctx); err != nil && ctx.Err() == nil {
		view.line("The build is not known to be in two regions yet: %s", client.Message(err))
	}
	return nil
}

func cut(path string) (*artifact.Source, error) {
	source, err := artifact.CutFinished(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: PATH is the file or folder that your build left", err)
	}
	return source, err
}

// abandon aborts a rollout whose build will not arrive, which would otherwise hold the service until its deadline.
func (a *app) abandon(ctx context.Context, rollout *api.Rollout, cause error, view *progress) error {
	reason := "the upload failed: " + client.Message(cause)
	if ctx.Err() != nil {
		reason = "the upload was interrupted"
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	_, abortErr := a.client.Steer(ctx,
		&api.SteerRequest{Rollout: rollout.Id, Action: api.SteerRequest_ACTION_ABORT, Reason: reason})
	// The abort fails if the rollout has just ended. In both cases the ending is what the operator needs.
	ended, err := a.awaitEnding(ctx, rollout.Id, view)
	if err != nil {
		return &exitError{ExitUnknown, errors.Join(
			fmt.Errorf("%s, and rollout %s is not known to have ended: see `fleetwave watch %[2]s`",
				reason, rollout.Id), abortErr)}
	}
	return a.printEnding(ctx, ended, view)
}
