package fleet

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// Going back to an earlier release must not change where a program's data is, whose it is, or where clients reach it.

// MovedData returns the key by which two run sections give a program different files to write to, or is empty.
func MovedData(from, to *api.Run) string {
	switch {
	case from.GetData() != to.GetData():
		return "run.data"
	case !slices.Equal(writableMounts(from), writableMounts(to)):
		return "run.mounts"
	}
	return ""
}

// DroppedFolder returns the key by which one run section lacks a folder that another writes to, or is empty.
func DroppedFolder(from, to *api.Run) string {
	kept := writableMounts(to)
	switch {
	case from.GetData() != "" && from.Data != to.GetData():
		return "run.data"
	case slices.ContainsFunc(writableMounts(from), func(path string) bool { return !slices.Contains(kept, path) }):
		return "run.mounts"
	}
	return ""
}

// Folders returns a run section with only the run.data and the writable mounts of another, or nil if that has none.
func Folders(run *api.Run) *api.Run {
	if !hasFolders(run) {
		return nil
	}
	folders := &api.Run{Data: run.Data}
	for _, path := range writableMounts(run) {
		folders.Mounts = append(folders.Mounts, path+":rw")
	}
	return folders
}

// Moved returns a key by which two run sections differ in their data, their user or their ports, or is empty.
func Moved(from, to *api.Run) string {
	switch data := MovedData(from, to); {
	case data != "":
		return data
	case from.GetUser() != to.GetUser():
		return "run.user"
	case from.GetListen() != to.GetListen():
		return "run.listen"
	case from.GetPort() != to.GetPort():
		return "run.port"
	case !maps.Equal(reachablePorts(from), reachablePorts(to)):
		return "run.ports"
	}
	return ""
}

func writableMounts(run *api.Run) (paths []string) {
	for _, mount := range run.GetMounts() {
		if path, writable := ParseMount(mount); writable {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

type portAddress struct {
	listen string
	fixed  uint32
}

func reachablePorts(run *api.Run) map[portAddress]bool {
	ports := map[portAddress]bool{}
	for _, port := range run.GetPorts() {
		ports[portAddress{port.GetListen(), port.GetPort()}] = true
	}
	delete(ports, portAddress{})
	return ports
}

// HasOlderSecret reports whether one run section has an earlier version of some secret than another.
func HasOlderSecret(run, than *api.Run) bool {
	newer := SecretRefs(than)
	return slices.ContainsFunc(SecretRefs(run), func(ref *api.SecretRef) bool {
		return slices.ContainsFunc(newer, func(other *api.SecretRef) bool { return other.Name == ref.Name && other.Version > ref.Version })
	})
}
