package fleet

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// ProcessorLabel is the label by which a selector names a host's processor.
const ProcessorLabel = "processor"

// processors has Go's name for each processor on which it runs Linux.
var processors = []string{
	"386", "amd64", "arm", "arm64", "loong64", "mips", "mips64", "mips64le", "mipsle", "ppc64", "ppc64le", "riscv64", "s390x",
}

// CheckProcessor accepts Go's name for a processor.
func CheckProcessor(name string) error {
	if !slices.Contains(processors, name) {
		return fmt.Errorf("%.40q is not a processor: use Go's name for it, such as amd64 for x86_64, or arm64 for aarch64", name)
	}
	return nil
}

func checkProcessors(src *api.Source) error {
	for i, name := range src.Processors {
		if err := CheckProcessor(name); err != nil {
			return fmt.Errorf("source.processors: %w", err)
		} else if slices.Contains(src.Processors[:i], name) {
			return fmt.Errorf("source.processors has %s twice", name)
		}
	}
	switch {
	case src.Platform != "" && len(src.Processors) > 0:
		return errors.New("source.platform has no use beside source.processors: leave it out")
	case src.CrossCompile && (len(src.Processors) == 0 || src.BuildCommand == ""):
		return errors.New("source.cross_compile needs source.processors and source.build")
	}
	return nil
}

// SameLabels reports whether two records of one node agree in all that can change of what selectors see.
func SameLabels(a, b *api.Node) bool {
	return maps.Equal(a.Labels, b.Labels) && a.Processor == b.Processor
}

// PartOfJob names the part of a builder's job that is for one processor. With no processor that is the job itself.
func PartOfJob(job, processor string) string { return job + Suffix("#", processor) }

// LogName is what stands for a commit in the calls for the log of its build for one processor, which may be empty.
func LogName(commit, processor string) string { return commit + Suffix("-", processor) }

// SplitJob is the inverse of PartOfJob.
func SplitJob(part string) (job, processor string) {
	job, processor, _ = strings.Cut(part, "#")
	return job, processor
}
