package servicefile

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Each function below is the table of one section: it maps the section's keys to readers that fill in the message.

func serviceFields(s *api.Service) fields {
	return fields{
		"name":    text(&s.Name),
		"source":  section(&s.Source, sourceFields),
		"run":     section(&s.Run, func(r *api.Run) fields { return runFields(r, &s.StartFirstStated) }),
		"hosts":   func(v value) { s.Hosts = selector(v) },
		"notify":  func(v value) { s.Notify = v.texts() },
		"rollout": func(v value) { v.fields(rolloutFields(s.Policy)) },
		"stages":  sections(&s.Stages, stageFields),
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
		"paths":      func(v value) { s.Paths = v.texts() },
		"on_culprit": func(v value) {
			name := v.oneOf("wait", "revert", "propose")
			s.OnCulprit = api.Source_OnCulprit(api.Source_OnCulprit_value["ON_CULPRIT_"+strings.ToUpper(name)])
		},
		"max_reverts_per_hour": func(v value) { s.MaxRevertsPerHour = v.count() },
		"push_credential":      text(&s.PushCredential),
		"forge":                section(&s.Forge, forgeFields),
	}
}

func forgeFields(f *api.Forge) fields {
	return fields{
		"kind":    func(v value) { f.Kind = v.oneOf("github", "gitlab", "gitea") },
		"url":     text(&f.Url),
		"project": text(&f.Project),
		"token": func(v value) {
			if v.isSection() {
				v.fields(fields{"secret": text(&f.TokenSecret)})
			} else {
				v.complain("must be {secret: NAME}, and not the token itself")
			}
		},
		"dashboard":      text(&f.Dashboard),
		"auto_merge":     func(v value) { f.AutoMerge = v.oneOf("merge", "squash", "rebase") },
		"calls_per_hour": func(v value) { f.CallsPerHour = v.count() },
	}
}

func runFields(r *api.Run, startFirstStated *bool) fields {
	return fields{
		"command":   command(&r.Command),
		"env":       func(v value) { r.Env, r.Secrets = environment(v) },
		"overrides": sections(&r.Overrides, overrideFields),
		"listen":    text(&r.Listen),
		"front": func(v value) {
			name := v.oneOf("http", "tcp", "kernel", "inherit", "none")
			r.Front = api.Run_Front(api.Run_Front_value["FRONT_"+strings.ToUpper(name)])
		},
		"proxy_protocol": func(v value) { r.ProxyProtocol = map[string]uint32{"v1": 1, "v2": 2}[v.oneOf("v1", "v2")] },
		"replace": func(v value) {
			if v.oneOf("start-first", "stop-first") == "stop-first" {
				r.Replace = api.Run_REPLACE_STOP_FIRST
			} else {
				*startFirstStated = true
			}
		},
		"user":  text(&r.User),
		"drain": func(v value) { r.DrainMs, r.DrainStated = v.millis(1), true },
		"stop_signal": func(v value) {
			r.StopSignal = v.oneOf("SIGTERM", "SIGINT", "SIGQUIT", "SIGHUP", "SIGUSR1", "SIGUSR2", "SIGWINCH", "SIGKILL")
		},
		"health": section(&r.Health, healthFields),
		"runtime": func(v value) {
			if v.oneOf("process", "container") == "container" {
				r.Runtime = api.Run_RUNTIME_CONTAINER
			}
		},
		"mounts": func(v value) { r.Mounts = v.texts() },
		"limits": section(&r.Limits, limitFields),
		"data":   text(&r.Data),
		"port":   func(v value) { r.Port = v.count() },
		"ports": func(v value) {
			r.Ports = map[string]*api.Port{}
			for name, entry := range v.entries() {
				r.Ports[name] = &api.Port{}
				entry.fields(portFields(r.Ports[name]))
			}
		},
	}
}

func portFields(p *api.Port) fields {
	return fields{
		"listen": text(&p.Listen),
		"port":   func(v value) { p.Port = v.count() },
		"front":  func(v value) { p.Http = v.oneOf("tcp", "http") == "http" },
	}
}

func limitFields(r *api.Resources) fields {
	return fields{
		"memory":    func(v value) { r.MemoryBytes = v.bytes() },
		"cpu":       func(v value) { r.CpuMillis = v.millicores() },
		"processes": func(v value) { r.Processes = v.count() },
	}
}

func overrideFields(o *api.Override) fields {
	return fields{
		"hosts": func(v value) { o.Hosts = selector(v) },
		"env":   func(v value) { o.Env, o.Secrets = environment(v) },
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
		"traffic":           func(v value) { p.Traffic = trafficPolicy(v) },
		"compare":           sections(&p.Comparisons, comparisonFields),
		"canary":            section(&p.Canary, canaryFields),
		"every":             func(v value) { p.EveryMs = v.millis(0) },
		"ignore_silent":     section(&p.IgnoreSilent, ignoreSilentFields),
		"max_unavailable": func(v value) {
			if v.isSection() {
				v.fields(maxUnavailableFields(p))
			} else {
				p.MaxUnavailable = v.amount()
			}
		},
	}
}

func maxUnavailableFields(p *api.Policy) fields {
	return fields{
		"total":    func(v value) { p.MaxUnavailable = v.amount() },
		"per_rack": func(v value) { p.MaxUnavailablePerRack = v.amount() },
	}
}

func ignoreSilentFields(rule *api.IgnoreSilent) fields {
	return fields{
		"after": positiveMillis(&rule.AfterMs),
		"max":   func(v value) { rule.Max = v.amount() },
	}
}

func canaryFields(c *api.Canaries) fields {
	return fields{
		"hosts":      func(v value) { c.Hosts = selector(v) },
		"group_size": func(v value) { c.GroupSize = v.count() },
	}
}

// trafficPolicy reads a mode, or a section that has one.
func trafficPolicy(v value) *api.TrafficPolicy {
	p := &api.TrafficPolicy{}
	mode := func(v value) { p.ObserveOnly = v.oneOf("judge", "observe") == "observe" }
	if v.isSection() {
		v.fields(fields{"mode": mode, "warm_up": positiveMillis(&p.WarmUpMs)})
	} else {
		mode(v)
	}
	return p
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

// section reads a nested section into a new message.
func section[T any](into **T, table func(*T) fields) func(value) {
	return func(v value) {
		*into = new(T)
		v.fields(table(*into))
	}
}

// sections reads a list of sections.
func sections[T any](into *[]*T, table func(*T) fields) func(value) {
	return func(v value) {
		for i, item := range v.items() {
			item.path += fmt.Sprintf("[%d]", i)
			v.lines[item.path] = item.line
			message := new(T)
			item.fields(table(message))
			*into = append(*into, message)
		}
	}
}

func text(into *string) func(value) { return func(v value) { *into = v.text() } }

// positiveMillis refuses zero, which the API would take for "use the default".
func positiveMillis(into *int64) func(value) { return func(v value) { *into = v.millis(1) } }

// plainWords matches a command line that needs no shell. It may contain $PORT, which the supervisor replaces.
var plainWords = regexp.MustCompile(`^[\w./:@%+,-]+( +([\w./:@%+,=-]|\$PORT\b)+)*$`)

// command reads a list of arguments, or a line for the shell. A line that needs no shell is split at its spaces.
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

// environment reads variables. Each is either a value, or a section that names a secret.
func environment(v value) (env map[string]string, secrets map[string]*api.SecretRef) {
	env, secrets = map[string]string{}, map[string]*api.SecretRef{}
	for name, entry := range v.entries() {
		if name == "" || strings.ContainsAny(name, "=\x00") {
			entry.complain("is not a name that an environment variable can have")
		}
		if entry.isSection() {
			secrets[name] = secretRef(entry)
		} else {
			env[name] = entry.text()
		}
	}
	return env, secrets
}

func secretRef(v value) *api.SecretRef {
	var asValue, asFile string
	v.fields(fields{"secret": text(&asValue), "secret_file": text(&asFile)})
	name := asValue + asFile
	if (asValue == "") == (asFile == "") {
		v.complain("must be a value, {secret: NAME} or {secret_file: NAME}")
	} else if err := fleet.CheckName("the secret's name", name); err != nil {
		v.complain("names no secret: %v", err)
	}
	return &api.SecretRef{Name: name, AsFile: asFile != ""}
}

// selector reads labels. A selector with none matches every host, so it must be written {}, and cannot be left by deleting a line.
func selector(v value) *api.Selector {
	if v.isEmpty() && !v.isSection() {
		v.complain("has nothing under it: name a label, or write {} for every host")
	}
	s := &api.Selector{Labels: map[string]*api.Values{}}
	for label, entry := range v.entries() {
		s.Labels[label] = &api.Values{AnyOf: entry.texts()}
	}
	return s
}
