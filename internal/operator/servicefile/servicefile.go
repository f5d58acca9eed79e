// Package servicefile reads the YAML file that describes one service or several. It reports every mistake at once, each with its
// line. docs/REFERENCE.md is the reference.
//
// To add a key, add its field to api.Service, and one line to the table of its section in keys.go. A default belongs in
// fleet.FillDefaults and a rule in fleet.CheckService, because the controllers apply both to services that arrive through
// the API. A rule's message gets the right line number if it names the key by its full path, such as run.health.http.
package servicefile

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

//go:embed template.yaml
var template string

// Template is a commented file to start from.
func Template(service string) string { return strings.ReplaceAll(template, "NAME", service) }

// ReadAll parses the file at path. A repository given as a relative path is taken from the file's folder.
func ReadAll(path string) ([]*api.Service, error) {
	text, err := load(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: check the path, or write a service file with `fleetwave init NAME`", err)
	} else if err != nil {
		return nil, err
	}
	services, err := ParseAll(path, text)
	for _, s := range services {
		fleet.RewriteRepositories(s.GetSource(), func(address string) string {
			located, problem := locateRepository(filepath.Dir(path), address)
			if problem != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", path, problem))
			}
			return located
		})
	}
	if err != nil {
		return nil, err
	}
	return services, nil
}

// locateRepository makes a relative path absolute, since no builder could find it otherwise. It leaves any other repository as it is.
func locateRepository(folder, repository string) (string, error) {
	first, _, _ := strings.Cut(repository, "/")
	isRemote := strings.Contains(first, ":") // That is git's own rule.
	if isRemote || first == "" || strings.HasPrefix(first, "~") {
		return repository, nil
	}
	path, err := filepath.Abs(filepath.Join(folder, repository))
	if err != nil || first == "." || first == ".." {
		return path, err
	}
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("the repository %q is no URL, and there is no folder %s: write https://HOST/PATH, USER@HOST:PATH or a folder's path", repository, path)
	}
	return path, nil
}

// ParseAll returns a file's services, valid and with their defaults filled in. There is at least one. Each is a YAML document, or
// an item of a document that is a list. The filename appears only in errors.
func ParseAll(filename string, text []byte) (services []*api.Service, err error) {
	file := &reader{}
	lineOf := map[string]int{}
	for _, document := range file.documents(text) {
		for _, item := range document.items() {
			item.reader = &reader{lines: map[string]int{"": item.line}}
			s := readService(item)
			if first, repeated := lineOf[s.Name]; repeated && s.Name != "" {
				item.note(item.lines["name"], "the service %s is also described on line %d: keep one", s.Name, first)
			}
			for _, p := range item.problems {
				file.note(p.line, "%s", p.message)
			}
			services, lineOf[s.Name] = append(services, s), item.lines["name"]
		}
	}
	if len(services) == 0 && len(file.problems) == 0 {
		file.note(1, "the file describes no service: `fleetwave init` writes one to start from")
	}
	if err := file.errorIn(filename); err != nil {
		return nil, err
	}
	return earliestFirst(services), nil
}

// earliestFirst moves each service ahead of those that come after it, so that they can be applied in that order.
func earliestFirst(services []*api.Service) (ordered []*api.Service) {
	var names []string
	named := map[string]*api.Service{}
	for _, s := range services {
		names, named[s.Name] = append(names, s.Name), s
	}
	for _, name := range fleet.Reachable(names, func(name string) []string { return named[name].GetAfter() }) {
		if named[name] != nil {
			ordered = append(ordered, named[name])
		}
	}
	return ordered
}

func readService(v value) *api.Service {
	s := &api.Service{Policy: &api.Policy{}}
	// Check the rules only if every value could be read: an unreadable one would be reported a second time, as missing.
	if v.fields(serviceFields(s)); len(v.problems) > 0 {
		return s
	}
	if !s.Run.GetOnce() {
		fleet.FillWaves(s.Policy, v.lines["rollout.bake"] > 0)
	}
	fleet.FillDefaults(s)
	if v.lines["name"] == 0 {
		v.note(v.line, "name is missing: give the service one")
	} else if s.Name == fleet.AgentService {
		v.note(v.lines["name"], "name %s is reserved for `fleetwave upgrade`: choose another", s.Name)
	} else if err := fleet.CheckService(s); err != nil {
		for message := range strings.SplitSeq(err.Error(), "\n") {
			v.note(v.lineOfSubject(message), "%s", message)
		}
	}
	return s
}

// ChangedSections returns the top-level keys of the service file under which two services differ.
func ChangedSections(a, b *api.Service) (keys []string) {
	x, y := a.ProtoReflect(), b.ProtoReflect()
	fields := x.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		key := cmp.Or(keyOfField[field.Name()], string(field.Name()))
		differs := x.Has(field) != y.Has(field) || !x.Get(field).Equal(y.Get(field))
		if differs && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// keyOfField lists the fields of api.Service whose key in the file has a different name.
var keyOfField = map[protoreflect.Name]string{"policy": "rollout", "start_first_stated": "run"}
