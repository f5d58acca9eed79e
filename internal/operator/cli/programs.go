package cli

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/processor"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// This file finds the programs that `ship`, `publish` and `plan` are given, and hands them to the stores.

// programFlags say where `ship` and `publish` find a program, and an earlier one to send it as a delta against.
type programFlags struct {
	image, baseCache string
	platforms, bases []string
	scratch          string // a temporary folder for unpacked images, or empty
}

func (f *programFlags) addTo(c *cobra.Command) {
	c.Flags().StringVar(&f.image, "image", "", "instead of PATH, a container `image`: a name in a registry, an OCI layout or a docker save file")
	c.Flags().StringSliceVar(&f.platforms, "platform", nil, "the `platforms` to take from an image, such as linux/amd64,linux/arm64 (default: those of the hosts)")
	c.Flags().StringArrayVar(&f.bases, "base", nil, "the `[PROCESSOR=]PATH` of a program that was shipped earlier; only the differences from it are uploaded")
	c.Flags().StringVar(&f.baseCache, "fetch-base", "",
		"download the build that hosts run into this `folder`, or update it there, and upload only the differences from it")
}

func (f *programFlags) cleanUp() { _ = os.RemoveAll(f.scratch) }

// A program is the files of one build.
type program struct {
	path string
	// variantFor is the processor whose hosts are to get it, or is empty for all. needs is the only one that can run it, if that is known.
	variantFor, needs string
	source            *artifact.Source
}

// parseProgram reads PATH or PROCESSOR=PATH. A file that exists is never taken for the second.
func parseProgram(arg string) (*program, error) {
	name, path, named := strings.Cut(arg, "=")
	if _, err := os.Lstat(arg); !named || err == nil || strings.Contains(name, "/") {
		return &program{path: arg}, nil
	}
	if err := fleet.CheckProcessor(name); err != nil {
		return nil, usageError("%s is no file, and %w", arg, err)
	}
	return &program{path: path, variantFor: name}, nil
}

// parsePrograms reads either one program, or one for each of several processors.
func parsePrograms(args []string) (programs []*program, _ error) {
	for _, arg := range args {
		p, err := parseProgram(arg)
		switch {
		case err != nil:
			return nil, err
		case len(args) > 1 && p.variantFor == "":
			return nil, usageError("did not expect %q: give one PATH, or one for each processor, as in amd64=PATH arm64=PATH", args[max(1, len(programs))])
		case programFor(programs, p.variantFor) != nil:
			return nil, usageError("there are two programs for %s", p.variantFor)
		}
		programs = append(programs, p)
	}
	return programs, nil
}

// programFor returns the program that a processor's hosts get, or nil.
func programFor(programs []*program, name string) *program {
	if i := slices.IndexFunc(programs, func(p *program) bool { return p.variantFor == name || p.variantFor == "" }); i >= 0 {
		return programs[i]
	}
	return nil
}

func cutPrograms(programs []*program) (err error) {
	for _, p := range programs {
		if p.source, err = cut(p.path); err != nil {
			return err
		}
	}
	return nil
}

// checkPrograms finds out which processor each program needs, and refuses one that is meant for another.
func checkPrograms(programs []*program, run *api.Run) error {
	for _, p := range programs {
		if p.needs = processor.Of(p.source, run.GetCommand()); p.variantFor == "" {
			continue
		}
		if err := processor.Check(p.source, run.GetCommand(), p.variantFor); err != nil {
			return fmt.Errorf("%s is refused, since %w", p.path, err)
		}
	}
	return nil
}

// knownProcessors returns those of a service's hosts, in order.
func knownProcessors(hostsByProcessor map[string]uint32) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(hostsByProcessor)), func(name string) bool { return name == "" })
}

// unpack turns an image into a program for each platform. Without --platform, those are the platforms of some processors.
func (f *programFlags) unpack(ctx context.Context, image string, processors []string) (programs []*program, err error) {
	platforms := f.platforms
	if len(processors) == 0 {
		processors = []string{runtime.GOARCH}
	}
	for _, name := range processors {
		if len(f.platforms) == 0 {
			platforms = append(platforms, "linux/"+name)
		}
	}
	if f.scratch == "" {
		if f.scratch, err = os.MkdirTemp("", "fleetwave-image"); err != nil {
			return nil, err
		}
	}
	for _, platform := range platforms {
		p := &program{needs: processor.OfPlatform(platform)}
		if _, rest, _ := strings.Cut(platform, "/"); len(platforms) > 1 {
			p.variantFor, _, _ = strings.Cut(rest, "/")
			if fleet.CheckProcessor(p.variantFor) != nil || programFor(programs, p.variantFor) != nil {
				return nil, usageError("--platform must have one platform for each processor, as in linux/amd64,linux/arm64")
			}
		}
		if p.path, err = unpackImage(ctx, image, platform, f.scratch); err != nil {
			return nil, err
		}
		programs = append(programs, p)
	}
	return programs, nil
}

// A shipment is the programs of one order: a single build, or the variants of a bundle.
type shipment struct {
	name            string // of the service
	service         *api.GetServiceResponse
	programs, bases []*program
	publications    []*publish.Publication // one for each program, once they are registered
}

// readShipment hashes the programs that args or the flags name. With forCommit, an image must have the service's source.processors.
func (a *app) readShipment(ctx context.Context, service string, args []string, f *programFlags, forCommit bool) (_ *shipment, err error) {
	s := &shipment{name: service}
	var asking errgroup.Group // Finding the leader takes several round trips, so it goes on during the hashing.
	asking.Go(func() (err error) {
		s.service, err = a.client.GetService(ctx, &api.GetServiceRequest{Service: service})
		if registeringWillExplain := f.image == "" && connect.CodeOf(err) == connect.CodeNotFound; err == nil || registeringWillExplain {
			return nil
		}
		return refusedError(err)
	})
	if f.image != "" {
		if err := asking.Wait(); err != nil {
			return nil, err
		}
		return s, s.readImages(ctx, f, forCommit)
	}
	if s.programs, err = parsePrograms(args); err != nil {
		return nil, err
	}
	if s.bases, err = parsePrograms(f.givenBases()); err != nil {
		return nil, err
	}
	if err := cutPrograms(s.programs); err != nil {
		return nil, err
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return s, checkPrograms(s.programs, s.service.GetService().GetRun())
}

// givenBases leaves out an empty --base, which a script gives when it has none.
func (f *programFlags) givenBases() []string {
	return slices.DeleteFunc(slices.Clone(f.bases), func(base string) bool { return base == "" })
}

func (s *shipment) readImages(ctx context.Context, f *programFlags, forCommit bool) (err error) {
	spec, processors, bases := s.service.Service, knownProcessors(s.service.HostsByProcessor), f.givenBases()
	switch {
	case spec.Run.GetRuntime() != api.Run_RUNTIME_CONTAINER:
		return fmt.Errorf("service %s does not run images: set run.runtime to container in its file, and apply that", spec.Name)
	case len(bases) > 1:
		return usageError("with --image, --base is one earlier image")
	case forCommit && len(spec.Source.GetProcessors()) > 0:
		processors = spec.Source.Processors
	}
	if s.programs, err = f.unpack(ctx, f.image, processors); err == nil && len(bases) > 0 {
		s.bases, err = f.unpack(ctx, bases[0], processors)
	}
	if err != nil {
		return err
	}
	return cutPrograms(s.programs)
}

// register makes a shipment's programs known to the fleet.
func (a *app) register(ctx context.Context, registry publish.Registry, s *shipment, f *programFlags, view *progress) error {
	for _, p := range s.programs {
		for _, warning := range append(p.source.Warnings(), doubtsAbout(p, s.service.GetHostsByProcessor())...) {
			view.line("Warning: %s.", warning)
		}
		bases, given := a.fetchBase(ctx, s.service, p.variantFor, f.baseCache), programFor(s.bases, p.variantFor)
		if given != nil {
			base, err := artifact.Cut(given.path)
			if err != nil {
				return err
			}
			bases = append(bases, base)
		}
		publication, err := publish.Register(ctx, publish.ForProcessor(registry, p.needs, p.variantFor), a.id, s.name, p.source, bases...)
		if err != nil {
			// Even if the build was registered, no rollout has been requested.
			return refusedError(err)
		}
		if given != nil && !publication.SendsDeltas() {
			view.line("Warning: the stores do not have the program at %s, so the upload cannot be a delta against it.", given.path)
		}
		s.publications = append(s.publications, publication)
	}
	return nil
}

// doubtsAbout warns of a build for all hosts whose command is a script, if none of its compiled programs is for some of those hosts.
func doubtsAbout(p *program, hostsByProcessor map[string]uint32) (warnings []string) {
	if p.needs != "" || p.variantFor != "" {
		return nil
	}
	found := processor.OfExecutables(p.source)
	for _, name := range knownProcessors(hostsByProcessor) {
		if len(found) > 0 && !slices.Contains(found, name) {
			warnings = append(warnings, fmt.Sprintf("the programs in %s are for %s, and the service has %s",
				p.path, strings.Join(found, " and "), count(int(hostsByProcessor[name]), name+" host")))
		}
	}
	return warnings
}

// variants returns none for a single build that is for all hosts.
func (s *shipment) variants() (variants []*api.Variant) {
	for _, p := range s.programs {
		if p.variantFor != "" {
			variants = append(variants, &api.Variant{Processor: p.variantFor, Build: p.source.Manifest.ID()})
		}
	}
	return variants
}

// upload returns once some store has each program.
func (s *shipment) upload(ctx context.Context, view *progress) error {
	var total int64
	for _, p := range s.programs {
		total += p.source.Manifest.Size()
	}
	var sum publish.Progress
	for _, publication := range s.publications {
		earlier := sum
		err := publication.Upload(ctx, func(p publish.Progress) {
			sum = publish.Progress{Store: p.Store, Done: earlier.Done + p.Done, Total: total, Sent: earlier.Sent + p.Sent}
			view.uploading(sum)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitReady returns once stores of two regions have each program.
func (s *shipment) awaitReady(ctx context.Context) error {
	waiting, ctx := errgroup.WithContext(ctx)
	for _, publication := range s.publications {
		waiting.Go(func() error { return publication.AwaitReady(ctx) })
	}
	return waiting.Wait()
}

// fetchBase returns the service's base after fetching it into a folder, if one is given. Without a base the upload is only larger.
func (a *app) fetchBase(ctx context.Context, service *api.GetServiceResponse, variantFor, folder string) []*artifact.Source {
	base := fleet.BuildFor(service.GetBundles(), optional(service.GetBases()), variantFor)
	if folder == "" || base == "" {
		return nil
	}
	bases := &publish.Bases{Dir: filepath.Join(folder, service.Service.Name, variantFor)}
	err := a.client.RefreshMemberList(ctx)
	if err == nil {
		err = bases.Fetch(ctx, a.client, a.id, base)
	}
	if err != nil && ctx.Err() == nil {
		fmt.Fprintf(a.stderr, "Warning: going on without a base: %s.\n", client.Message(err))
	}
	return bases.Held()
}
