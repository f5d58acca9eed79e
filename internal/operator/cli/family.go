package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// A family is the data services that one for_each has declared. With --each, a command gives every member an order of its own.

// maxMembersAtOnce bounds the members whose files are being uploaded, or whose orders are under way.
const maxMembersAtOnce = 16

func eachFlag(c *cobra.Command, each *bool, what string) {
	c.Flags().BoolVar(each, "each", false, "for a name that was declared with for_each: "+what)
}

type familyMember = api.GetFamilyResponse_Member

// family returns all the members of a family, in the order of their values.
func (a *app) family(ctx context.Context, name string) ([]*familyMember, error) {
	family, err := a.client.GetFamily(ctx, &api.GetFamilyRequest{Name: name})
	return family.GetMembers(), err
}

// forMembers does something for each member, and prints what that says once it has ended. The exit code is the one that needs most attention.
func (a *app) forMembers(members []*familyMember, atOnce int, do func(own *app, i int) error) error {
	var (
		printing sync.Mutex
		group    errgroup.Group
	)
	codes := map[int]int{}
	group.SetLimit(atOnce)
	for i, member := range members {
		group.Go(func() error {
			var said bytes.Buffer
			own := *a
			own.stdout, own.stderr = &lockedWriter{to: &said}, a.stderr
			err := do(&own, i)
			exit, chosen := errors.AsType[*exitError](err)
			if !chosen {
				exit = &exitError{ExitFailed, err}
			}
			printing.Lock()
			defer printing.Unlock()
			for line := range strings.Lines(said.String()) {
				if !a.json {
					line = member.Service + ": " + line
				}
				fmt.Fprint(a.stdout, line)
			}
			if err == nil {
				exit.code = ExitSucceeded
			} else if exit.err != nil {
				fmt.Fprintf(a.stderr, "%s: %s\n", member.Service, printable(client.Message(exit.err)))
			}
			codes[exit.code]++
			return nil
		})
	}
	_ = group.Wait()
	for _, code := range []int{ExitUnknown, ExitRefused, ExitFailed, ExitRolledBack} {
		if codes[code] > 0 {
			what := map[int]string{ExitUnknown: "the outcome is unknown", ExitRefused: "the order was refused", ExitFailed: "the command failed", ExitRolledBack: "the rollout was rolled back"}
			return &exitError{code, fmt.Errorf("%s for %d of %s", what[code], codes[code], count(len(members), "service"))}
		}
	}
	return nil
}

type lockedWriter struct {
	mu sync.Mutex
	to *bytes.Buffer
}

func (w *lockedWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.to.Write(p)
}

// shipEach ships to every member what a folder has under its value. It reads all of that before its first order.
func (a *app) shipEach(ctx context.Context, request *api.StartRolloutRequest, args []string, program *programFlags, detach bool) error {
	if len(args) == 0 {
		return usageError("--each needs PATH: a folder with an entry for each value of the label")
	}
	members, err := a.family(ctx, request.Service)
	if err == nil {
		err = checkOneEntryEach(args[0], members)
	}
	if err != nil {
		return refusedError(err)
	}
	request.Service = members[0].Service
	if err := a.noteBeginning(ctx, request, nil); err != nil {
		return err
	}
	sources := make([]*artifact.Source, len(members))
	if err := a.forMembers(members, maxMembersAtOnce, func(_ *app, i int) (err error) {
		sources[i], err = cut(filepath.Join(args[0], members[i].Family.Value))
		return err
	}); err != nil {
		a.notef("Nothing has been shipped.")
		return err
	}
	request.Shipment = shipmentOf(request.Key, sources)
	rollouts := make([]*api.Rollout, len(members))
	err = a.forMembers(members, maxMembersAtOnce, func(own *app, i int) (err error) {
		request, flags, value := proto.CloneOf(request), *program, members[i].Family.Value
		request.Service, request.Key = members[i].Service, partKey(request.Key, "/"+members[i].Service)
		if flags.source = sources[i]; flags.base != "" {
			flags.base = filepath.Join(flags.base, value)
		}
		own.started = func(r *api.Rollout) (follow bool) { rollouts[i] = r; return detach }
		return own.ship(ctx, request, []string{filepath.Join(args[0], value)}, &flags, detach)
	})
	if detach {
		return err
	}
	return cmp.Or(err, a.awaitEach(ctx, members, rollouts))
}

// shipmentOf returns the shipment of an order. A repeat with the same key has the same id, and one with the same files the same contents.
func shipmentOf(key string, sources []*artifact.Source) *api.Shipment {
	id, contents := sha256.Sum256([]byte(key)), sha256.New()
	for _, source := range sources {
		fmt.Fprintln(contents, source.Manifest.ID())
	}
	return &api.Shipment{Id: hex.EncodeToString(id[:8]), Contents: hex.EncodeToString(contents.Sum(nil)[:8])}
}

// checkOneEntryEach refuses a folder from which some member would get nothing, or that has something for no member.
func checkOneEntryEach(dir string, members []*familyMember) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return explainMissing(err)
	}
	names := map[string]bool{}
	for _, entry := range entries {
		names[entry.Name()] = !strings.HasPrefix(entry.Name(), ".")
	}
	for _, member := range members {
		if f := member.Family; !names[f.Value] {
			return fmt.Errorf("%s has nothing called %s, for %s %[2]s: to ship only some, name each, as in --service %[4]s", dir, f.Value, f.Label, members[0].Service)
		}
		delete(names, member.Family.Value)
	}
	for _, entry := range entries {
		if names[entry.Name()] {
			return fmt.Errorf("%s has %s, which is no value of %s in the for_each of %s", dir, entry.Name(), members[0].Family.Label, members[0].Family.Name)
		}
	}
	return nil
}

// awaitEach prints how each member's rollout ends. Those that are nil are left out.
func (a *app) awaitEach(ctx context.Context, members []*familyMember, rollouts []*api.Rollout) error {
	const mostAwaited = 100
	return a.forMembers(members, mostAwaited, func(own *app, i int) (err error) {
		r, view := rollouts[i], own.newProgress()
		if r == nil {
			return nil
		}
		if r.Ending == nil {
			if r, err = own.awaitEnding(ctx, r.Id, view); err != nil {
				return &exitError{ExitUnknown, fmt.Errorf("%s, but rollout %s goes on", client.Message(err), rollouts[i].Id)}
			}
		}
		return own.printEnding(r, view)
	})
}

// newestRollouts returns the members of a family, and the newest rollout of each or nil.
func (a *app) newestRollouts(ctx context.Context, name string) ([]*familyMember, []*api.Rollout, error) {
	members, err := a.family(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	rollouts := make([]*api.Rollout, len(members))
	var group errgroup.Group
	group.SetLimit(maxMembersAtOnce)
	for i, member := range members {
		group.Go(func() error {
			list, err := a.client.ListRollouts(ctx, &api.ListRolloutsRequest{Service: member.Service, Limit: 1})
			if len(list.GetRollouts()) > 0 {
				rollouts[i], err = a.client.GetRollout(ctx, &api.GetRolloutRequest{Rollout: list.Rollouts[0].Id})
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	} else if !slices.ContainsFunc(rollouts, func(r *api.Rollout) bool { return r != nil }) {
		return nil, nil, fmt.Errorf("%s has had no rollout yet: start one with `fleetwave ship PATH --service %[1]s --each`", name)
	}
	return members, rollouts, nil
}

func (a *app) watchEach(ctx context.Context, name string) error {
	members, rollouts, err := a.newestRollouts(ctx, name)
	if err != nil {
		return err
	}
	return a.awaitEach(ctx, members, rollouts)
}

// rollBackEach undoes the last thing that was shipped to a family, in the members that have it. The others keep what they have, so a repeat
// goes no further back.
func (a *app) rollBackEach(ctx context.Context, request *api.RollbackRequest) error {
	if request.To+request.Secret+request.Stage != "" {
		return usageError("--each cannot be used with --to, --secret or --stage: name one service, as in %s-VALUE", request.Service)
	}
	family, err := a.client.GetFamily(ctx, &api.GetFamilyRequest{Name: request.Service, ForRollback: true, Rollout: request.Rollout})
	if err != nil {
		return refusedError(err)
	}
	members, isNamed := family.Members, request.Rollout != ""
	request.Rollout = family.Rollout
	a.repeatCommand = wholeCommand(a.running, request)
	if a.keyGiven && !a.running.Flags().Changed("rollout") {
		return refusedError(fmt.Errorf("with --key an order must name its target, so that a repeat cannot hit a newer one. "+
			"To undo what was shipped last, run:\n  %s --key %s", a.repeatCommand, shellWord(a.key)))
	}
	for _, member := range members {
		if isNamed || member.RolloutToUndo == "" {
			continue
		}
		// The lookup refuses an order that may be a late repeat of a rollback, and would hit the fix.
		if _, err := a.client.FindTarget(ctx, fleet.AskForTarget(&api.RollbackRequest{Service: member.Service})); err != nil {
			a.notef("Nothing has been rolled back. To undo the last shipment in all of them on purpose, run:\n  %s", a.repeatCommand)
			return refusedError(err)
		}
	}
	a.notef("The target is what was shipped together with rollout %s.", family.Rollout)
	return a.forMembers(members, maxMembersAtOnce, func(own *app, i int) error {
		if why := members[i].LeftAloneBecause; why != "" {
			return own.showf(map[string]string{"service": members[i].Service, "left_alone": why}, "Left alone: %s.", why)
		}
		order := proto.CloneOf(request)
		order.Key, order.Service, order.Rollout = partKey(request.Key, "/"+members[i].Service), members[i].Service, members[i].RolloutToUndo
		r, err := own.client.Rollback(ctx, order)
		if err != nil {
			return orderError(err, request.Key)
		}
		return own.show(r, func() { own.printUndone(r, own.fetchOutcome(ctx, r.Service)) })
	})
}

// addData adds to a service's status whom it is data for, or which data it reads.
func addData(t *table, s *api.ServiceStatus) {
	if len(s.Readers) > 0 {
		t.add("Data for", strings.Join(s.Readers, ", "))
	}
	title := "Reads"
	for _, read := range s.Reads {
		t.add(title, read)
		title = ""
	}
}

// programOf returns the service whose log shows what has become of another: itself or, for a data service, its first reader.
func (a *app) programOf(ctx context.Context, service string) string {
	readers := a.fetchService(ctx, service).GetService().GetRun().GetReaders()
	if len(readers) == 0 {
		return service
	}
	a.notef("%s is data for %s. This is the output of %s.", service, strings.Join(readers, ", "), readers[0])
	return readers[0]
}
