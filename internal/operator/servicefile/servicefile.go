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
	"github.com/fleetwave/fleetwave/internal/support/realpath"
)

//go:embed template.yaml
var template string

// Template is a commented file to start from.
func Template(service string) string { return strings.ReplaceAll(template, "NAME", service) }

// ReadAll parses the file at path. A repository given as ".", "./x" or "../x" is taken from the file's folder.
func ReadAll(path string) ([]*api.Service, error) {
	text, err := load(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: check the path, or write a service file with `fleetwave init NAME`", err)
	} else if err != nil {
		return nil, err
	}
	services, err := ParseAll(path, text)
	for _, s := range services {
		if first, _, _ := strings.Cut(s.GetSource().GetRepository(), "/"); first == "." || first == ".." {
			folder, _ := filepath.Split(path)
			if s.Source.Repository, err = realpath.Abs(folder + s.Source.Repository); err != nil {
				return nil, err
			}
		} else if first != "" && first[0] != '~' && !strings.Contains(first, ":") {
			return nil, fmt.Errorf("%s: source.repository of %s is neither a URL nor a full path: for one in this file's folder, begin it with ./", path, s.Name)
		}
	}
	if err != nil {
		return nil, err
	} else if services, err = fleet.EarliestFirst(services); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return services, err
}

// ParseAll returns a file's services, valid and with their defaults filled in. There is at least one. Each is a YAML document, or
// an item of a document that is a list. The filename appears only in errors.
func ParseAll(filename string, text []byte) (services []*api.Service, err error) {
	file := &reader{}
	lineOf := map[string]int{}
	for _, document := range file.documents(text) {
		for _, item := range document.items() {
			item.reader = &reader{lines: map[string]int{"": item.line}}
			for _, s := range readServices(item) {
				if first, repeated := lineOf[s.Name]; repeated && s.Name != "" {
					item.note(item.lines["name"], "the service %s is also described on line %d: keep one", s.Name, first)
				}
				services, lineOf[s.Name] = append(services, s), item.lines["name"]
			}
			for _, p := range item.problems {
				file.note(p.line, "%s", p.message)
			}
		}
	}
	if len(services) == 0 && len(file.problems) == 0 {
		file.note(1, "the file describes no service: `fleetwave init` writes one to start from")
	}
	if err := file.errorIn(filename); err != nil {
		return nil, err
	}
	dataFirst(services)
	return services, nil
}

// readServices reads one declaration, which with for_each stands for several services.
func readServices(v value) []*api.Service {
	s := &api.Service{Policy: &api.Policy{}}
	// Check the rules only if every value could be read: an unreadable one would be reported a second time, as missing.
	if v.fields(serviceFields(s)); len(v.problems) > 0 {
		return []*api.Service{s}
	}
	services := members(v, s)
	for _, s := range services {
		if len(v.problems) == 0 {
			finishService(v, s)
		}
	}
	return services
}

// finishService fills in a service's defaults, and checks it.
func finishService(v value, s *api.Service) {
	unstated := fleet.CheckHostsStated(s)
	if !s.Run.GetOnce() {
		fleet.FillWaves(s.Policy, v.lines["rollout.bake"] > 0)
	}
	fleet.FillDefaults(s)
	if v.lines["name"] == 0 {
		v.note(v.line, "name is missing: give the service one")
	} else if s.Name == fleet.AgentService {
		v.note(v.lines["name"], "name %s is reserved for `fleetwave upgrade`: choose another", s.Name)
	} else if err := errors.Join(fleet.CheckService(s), fleet.CheckInput(s), unstated); err != nil {
		for message := range strings.SplitSeq(err.Error(), "\n") {
			v.note(v.lineOfSubject(message), "%s", message)
		}
	}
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
var keyOfField = map[protoreflect.Name]string{"policy": "rollout", "start_first_stated": "run", "family": "for_each"}
