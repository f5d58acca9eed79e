package publish

import (
	"context"
	"errors"
	"io"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// ForProcessor returns a Registry that says which processor alone can run each build, and for which one it is to be a bundle's variant.
// Either may be empty.
func ForProcessor(registry Registry, processor, variantFor string) Registry {
	return processorRegistry{registry, processor, variantFor}
}

type processorRegistry struct {
	Registry
	processor, variantFor string
}

func (r processorRegistry) RegisterBuild(ctx context.Context, req *api.RegisterBuildRequest) (*api.RegisterBuildResponse, error) {
	req.Processor, req.VariantFor = r.processor, r.variantFor
	return r.Registry.RegisterBuild(ctx, req)
}

// ReadLogs is ReadLog for a commit that may have been built for each of some processors. It copies those logs in turn, each under a heading.
func ReadLogs(ctx context.Context, id *identity.Identity, service, commit string, processors []string, follow bool, w io.Writer) error {
	found := false
	for _, processor := range processors {
		log := &headedWriter{Writer: w, heading: "fleetwave: the build for " + processor + "\n"}
		switch err := ReadLog(ctx, id, service, fleet.LogName(commit, processor), follow, log); {
		case err == nil:
			found = true
		case !errors.Is(err, ErrNoLog):
			return err
		}
	}
	if found {
		return nil
	}
	return ReadLog(ctx, id, service, commit, follow, w)
}

// A headedWriter writes its heading before the first text.
type headedWriter struct {
	io.Writer
	heading string
}

func (w *headedWriter) Write(text []byte) (int, error) {
	if heading := w.heading; heading != "" {
		w.heading = ""
		if _, err := io.WriteString(w.Writer, heading); err != nil {
			return 0, err
		}
	}
	return w.Writer.Write(text)
}
