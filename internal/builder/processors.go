package builder

import (
	"cmp"
	"path/filepath"
	"runtime"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/processor"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// With source.processors, a job builds for one processor. Otherwise its processor is "".

// earlierBuilds is what a workspace keeps of the builds for one processor, for the sake of the next.
type earlierBuilds struct {
	bases     publish.Bases
	snapshots snapshots
}

func (w *workspace) earlierFor(processor string) *earlierBuilds {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.earlier[processor] == nil {
		w.earlier[processor] = &earlierBuilds{bases: publish.Bases{Dir: filepath.Join(w.dir, "bases"+fleet.Suffix("-", processor))}}
	}
	return w.earlier[processor]
}

// closeSnapshots may be called only when no job has the workspace.
func (w *workspace) closeSnapshots() {
	for _, earlier := range w.earlier {
		earlier.snapshots.close()
	}
}

func (a attempt) snapshots() *snapshots { return &a.space.earlierFor(a.processor).snapshots }

// platformOf returns what a job's image must be for.
func platformOf(service *api.Service, processor string) string {
	return cmp.Or(service.Source.Platform, "linux/"+cmp.Or(processor, runtime.GOARCH))
}

// processorOf returns the only processor that can run a job's output, or "".
func processorOf(job *api.ClaimCommitResponse, output *artifact.Source) string {
	if buildsImages(job.Service) {
		return processor.OfPlatform(platformOf(job.Service, job.Processor))
	}
	return processor.Of(output, job.Service.Run.GetCommand())
}

func (a attempt) checkProcessor(output *artifact.Source) error {
	if a.processor == "" || buildsImages(a.service) {
		return nil
	}
	if err := processor.Check(output, a.service.Run.GetCommand(), a.processor); err != nil {
		return badCommit("the output is refused, since %v: source.build must build for $FLEETWAVE_PROCESSOR", err)
	}
	return nil
}
