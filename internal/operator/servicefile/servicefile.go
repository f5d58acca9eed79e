// Package servicefile reads the YAML file that describes a service. It reports every mistake at once, each with its
// line. docs/SERVICE-FILE.md is the reference.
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
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const maxFileBytes = 32 << 10

//go:embed template.yaml
var template string

// Template is a commented file to start from.
func Template(service string) string { return strings.ReplaceAll(template, "NAME", service) }

// Read parses the file at path. A repository given as ".", "./x" or "../x" is taken from the file's folder.
func Read(path string) (*api.Service, error) {
	f, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: check the path, or write a service file with `fleetwave init NAME`", err)
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	s, err := Parse(path, text)
	if first, _, _ := strings.Cut(s.GetSource().GetRepository(), "/"); first == "." || first == ".." {
		s.Source.Repository, err = filepath.Abs(filepath.Join(filepath.Dir(path), s.Source.Repository))
	}
	return s, err
}

// Parse returns a valid service with its defaults filled in. The filename appears only in errors.
func Parse(filename string, text []byte) (*api.Service, error) {
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s is larger than %d KiB: is it a service file?", filename, maxFileBytes>>10)
	}
	r := &reader{lines: map[string]int{}}
	s := &api.Service{Policy: fleet.DefaultPolicy()}
	if documents := r.parse(text); len(documents) == 1 {
		documents[0].fields(serviceFields(s))
	} else if len(r.problems) == 0 {
		r.problems = append(r.problems, problem{1, "the file must describe one service: `fleetwave init` writes one to start from"})
	}
	// Check the rules only if every value could be read: an unreadable one would be reported a second time, as missing.
	if len(r.problems) == 0 {
		fleet.FillDefaults(s)
		if s.Name == fleet.AgentService {
			r.problems = append(r.problems, problem{r.lineOfSubject("name "), "name " + s.Name + " is reserved for `fleetwave upgrade`: choose another"})
		} else if err := fleet.CheckService(s); err != nil {
			for message := range strings.SplitSeq(err.Error(), "\n") {
				r.problems = append(r.problems, problem{r.lineOfSubject(message), message})
			}
		}
	}
	if len(r.problems) == 0 {
		return s, nil
	}
	return nil, r.errorIn(filename)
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
