package fleet

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A host's labels choose some of a program's data and variables. A host is "moved" from when such a label changes until its program
// has what the new value gives. Meanwhile it is neither counted nor listed under that label.

// DependsOnLabels reports whether hosts' labels may choose any of a program's data or variables.
func DependsOnLabels(run *api.Run) bool {
	for _, read := range run.GetReads() {
		if read.By != "" {
			return true
		}
	}
	return len(run.GetOverrides()) > 0
}

// LabelsThatMove returns the labels whose change gives a host's program other data or other variables.
func LabelsThatMove(run *api.Run, before, after *api.Node) (labels []string) {
	for _, read := range run.GetReads() {
		labels = append(labels, read.By)
	}
	if VariablesDigest(run, before) != VariablesDigest(run, after) {
		for _, override := range run.GetOverrides() {
			labels = slices.AppendSeq(labels, maps.Keys(override.Hosts.GetLabels()))
		}
	}
	labels = slices.DeleteFunc(labels, func(label string) bool { return Label(before, label) == Label(after, label) })
	return slices.Compact(slices.Sorted(slices.Values(labels)))
}

// VariablesDigest stands for the variables that the settings give a program on one host.
func VariablesDigest(run *api.Run, host *api.Node) string {
	plain, secret := Variables(run, host)
	secretNames := map[string]string{}
	for variable, ref := range secret {
		secretNames[variable] = ref.Name
	}
	return shortDigest(plain, secretNames)
}

// LabelsDigest stands for a host's labels.
func LabelsDigest(host *api.Node) string { return shortDigest(host.GetLabels()) }

func shortDigest(all ...map[string]string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", all)) // Maps are printed in order of key.
	return fmt.Sprintf("%x", sum[:8])
}

// Lists reports whether an encoded set of hosts has one. A malformed set has none.
func Lists(encoded []byte, host *api.Node) bool {
	hosts, err := DecodeHosts(encoded)
	return err == nil && hosts.Contains(host.GetNumber())
}
