// Package servicefile reads the YAML file that describes a service. It reports every mistake at once, each with its
// line. docs/SERVICE-FILE.md is the reference.
package servicefile

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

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

// Parse returns a valid service with its defaults filled in. The file's name is for the errors.
func Parse(filename string, text []byte) (*api.Service, error) {
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s is larger than %d KiB: is it a service file?", filename, maxFileBytes>>10)
	}
	r := &reader{lines: map[string]int{}}
	s := &api.Service{}
	if root, ok := r.parse(text); ok {
		root.fields(serviceFields(s))
	}
	// A value that could not be read would only be reported again, as missing.
	if len(r.problems) == 0 {
		fleet.FillDefaults(s)
		if err := fleet.CheckService(s); err != nil {
			for message := range strings.SplitSeq(err.Error(), "\n") {
				r.problems = append(r.problems, problem{r.lineOfSubject(message), message})
			}
		}
	}
	if len(r.problems) == 0 {
		return s, nil
	}
	slices.SortStableFunc(r.problems, func(a, b problem) int { return cmp.Compare(a.line, b.line) })
	var errs []error
	for _, p := range r.problems {
		errs = append(errs, fmt.Errorf("%s:%d: %s", filename, p.line, p.message))
	}
	return nil, errors.Join(errs...)
}

func serviceFields(s *api.Service) fields {
	return fields{
		"name":    text(&s.Name),
		"source":  func(v value) { s.Source = &api.Source{}; v.fields(sourceFields(s.Source)) },
		"run":     func(v value) { s.Run = &api.Run{}; v.fields(runFields(s.Run)) },
		"hosts":   func(v value) { s.Hosts = selector(v) },
		"notify":  func(v value) { s.Notify = v.texts() },
		"rollout": func(v value) { s.Policy = &api.Policy{}; v.fields(rolloutFields(s.Policy)) },
	}
}

func sourceFields(s *api.Source) fields {
	return fields{
		"repository": text(&s.Repository),
		"branch":     text(&s.Branch),
		"build":      text(&s.BuildCommand),
		"output":     text(&s.Output),
		"verify":     text(&s.VerifyCommand),
		"timeout":    positiveMillis(&s.BuildTimeoutMs),
		"poll":       positiveMillis(&s.PollMs),
	}
}

func runFields(r *api.Run) fields {
	return fields{
		"command": command(&r.Command),
		"env":     func(v value) { r.Env = environment(v) },
		"listen":  text(&r.Listen),
		"front": func(v value) {
			name := v.oneOf("http", "tcp", "inherit", "none")
			r.Front = api.Run_Front(api.Run_Front_value["FRONT_"+strings.ToUpper(name)])
		},
		"proxy_protocol": func(v value) { r.ProxyProtocol = map[string]uint32{"v1": 1, "v2": 2}[v.oneOf("v1", "v2")] },
		"replace": func(v value) {
			if v.oneOf("start-first", "stop-first") == "stop-first" {
				r.Replace = api.Run_REPLACE_STOP_FIRST
			}
		},
		"user":  text(&r.User),
		"drain": positiveMillis(&r.DrainMs),
		"stop_signal": func(v value) {
			r.StopSignal = v.oneOf("SIGTERM", "SIGINT", "SIGQUIT", "SIGHUP", "SIGUSR1", "SIGUSR2", "SIGWINCH", "SIGKILL")
		},
		"health": func(v value) { r.Health = &api.Health{}; v.fields(healthFields(r.Health)) },
	}
}

func healthFields(h *api.Health) fields {
	return fields{
		"http":          text(&h.HttpPath),
		"command":       command(&h.Command),
		"interval":      positiveMillis(&h.IntervalMs),
		"timeout":       positiveMillis(&h.TimeoutMs),
		"failures":      func(v value) { h.Failures = v.count() },
		"start_timeout": positiveMillis(&h.StartTimeoutMs),
	}
}

func rolloutFields(p *api.Policy) fields {
	return fields{
		"waves": func(v value) {
			for _, item := range v.items() {
				p.WavesPercent = append(p.WavesPercent, item.percent())
			}
		},
		"bake":              func(v value) { p.BakeMs = v.millis(0) },
		"deadline":          positiveMillis(&p.DeadlineMs),
		"rollback_deadline": positiveMillis(&p.RollbackDeadlineMs),
		"compare": func(v value) {
			for _, item := range v.items() {
				c := &api.Comparison{}
				item.fields(comparisonFields(c))
				p.Comparisons = append(p.Comparisons, c)
			}
		},
	}
}

func comparisonFields(c *api.Comparison) fields {
	return fields{
		"name":       text(&c.Name),
		"prometheus": text(&c.Prometheus),
		"query":      text(&c.Query),
		"max":        func(v value) { c.Max = new(v.number()) },
		"max_ratio":  func(v value) { c.MaxRatio = new(v.number()) },
		"tolerance":  func(v value) { c.Tolerance = v.number() },
		"command":    command(&c.Command),
		"interval":   positiveMillis(&c.IntervalMs),
		"if_missing": func(v value) { c.PassIfMissing = v.oneOf("wait", "pass") == "pass" },
	}
}

func text(into *string) func(value) { return func(v value) { *into = v.text() } }

// positiveMillis refuses zero, which the API would take for "use the default".
func positiveMillis(into *int64) func(value) { return func(v value) { *into = v.millis(1) } }

// plainWords may hold $PORT, which the supervisor fills in.
var plainWords = regexp.MustCompile(`^[\w./:@%+,-]+( +([\w./:@%+,=-]|\$PORT\b)+)*$`)

// command reads a list of arguments, or a line for the shell. A line that needs no shell gets none.
func command(into *[]string) func(value) {
	return func(v value) {
		if v.isList() {
			*into = v.texts()
		} else if line := strings.TrimSpace(v.text()); line == "" || plainWords.MatchString(line) &&
			!strings.HasPrefix(line, "exec ") {
			*into = strings.Fields(line)
		} else {
			*into = []string{"/bin/sh", "-c", line}
		}
	}
}

func environment(v value) map[string]string {
	env := map[string]string{}
	for name, entry := range v.entries() {
		if name == "" || strings.ContainsAny(name, "=\x00") {
			entry.complain("is not a name that a variable can have")
		}
		env[name] = entry.text()
	}
	return env
}

func selector(v value) *api.Selector {
	s := &api.Selector{Labels: map[string]*api.Values{}}
	for label, entry := range v.entries() {
		s.Labels[label] = &api.Values{AnyOf: entry.texts()}
	}
	return s
}
