package servicefile

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Each function below is the table of one section: it maps the section's keys to readers that fill in the message.
// The comment above a key, which may end in "Default: ...", is its entry in docs/REFERENCE.md. `make docs` copies it there.

func serviceFields(s *api.Service) fields {
	return fields{
		// Required. Up to 128 letters, digits and `. _ @ -`.
		"name": text(&s.Name),
		// Where builds come from. Leave it out if you only use `ship`.
		"source": section(&s.Source, sourceFields),
		// Up to 16 services of the same branch. A commit reaches no host of this one until it is live or ignored in those.
		"after": func(v value) { s.After = v.texts() },
		// How a host runs a build. A change here rolls out by itself.
		"run": section(&s.Run, func(r *api.Run) fields { return runFields(r, s) }),
		// Labels, each with a value or a list. A host must match all. `name`, `region` and `rack` count too. Default: all hosts. A service with secrets must state it, as `{}` for all.
		"hosts": func(v value) { s.Hosts = selector(v) },
		// The services whose programs may read this one's files. It makes this a [data service](DATA.md), which has no `run`.
		"readers": func(v value) { s.Run = &api.Run{Readers: v.texts()} },
		// One label with its values, as in `{shard: 0..11}` or `{language: [en, de]}`. It declares a data service `NAME-VALUE` for each, on the hosts with that value.
		"for_each": func(v value) { v.family = readFamily(v) },
		// Up to 8 URLs that get signed webhooks.
		"notify": func(v value) { s.Notify = v.texts() },
		// How a new release reaches the hosts.
		"rollout": func(v value) { v.fields(rolloutFields(s.Policy)) },
		// From 2 to 16 parts of the fleet, which get each release in turn.
		"stages": sections(&s.Stages, stageFields),
		// Who may run unmerged code with `fleetwave try`, and with what.
		"try": section(&s.Try, tryFields),
	}
}

func tryFields(t *api.TryPolicy) fields {
	return fields{
		// The operators who may, by the names that the audit record gives them. The role `view` is enough for those. Default: only admins.
		"by": func(v value) { t.By = v.texts() },
		// Lets unmerged code run although the service has secrets, or runs as root. Default: `false`.
		"secrets": func(v value) { t.Secrets = v.oneOf("true", "false") == "true" },
	}
}

func sourceFields(s *api.Source) fields {
	return fields{
		// Anything that git on the builders can fetch. A path that begins with `./` or `../` starts at the file's folder.
		"repository": text(&s.Repository),
		// Every commit on its first-parent line ships. Default: `main`.
		"branch": text(&s.Branch),
		// Run by `bash -e -o pipefail` in a new checkout. Leave it out, with `output`, if your own CI builds.
		"build": textOrNone(&s.BuildCommand),
		// The file or folder that the build leaves, less any `.git`. A symlink or the whole checkout is uploaded without deltas. A data service needs no `build` for a folder of the repository.
		"output": textOrNone(&s.Output),
		// Run once the output is hashed, such as `sha256sum -c out.sums`. After a failure the commit is built once more.
		"verify": text(&s.VerifyCommand),
		// What an image that the build leaves must be for, such as `linux/arm64`. Default: the builder's own.
		"platform": text(&s.Platform),
		// Whether a checkout has the repository's tags, as of the builder's last fetch. Default: `true`.
		"tags": func(v value) { s.WithoutTags = v.oneOf("true", "false") == "false" },
		// Whether each build gets an ordinary folder, which a daemon such as Docker's can see. That costs a whole checkout. Default: `false`.
		"plain_checkout": func(v value) { s.PlainCheckout = v.oneOf("true", "false") == "true" },
		// `fetch` or `omit`. A commit that has a submodule is built only once this is stated.
		"submodules": external(&s.Submodules),
		// `fetch` or `omit` the files of Git LFS. A commit that has one is built only once this is stated. Builders need git-lfs to fetch.
		"lfs": external(&s.Lfs),
		// A longer build has failed. Default: `20m`.
		"timeout": positiveMillis(&s.BuildTimeoutMs),
		// How often builders look for commits. Default: `1s`.
		"poll": positiveMillis(&s.PollMs),
		// Everything that the build reads, with `*`, `**`, `{a,b}`, and `!` to exclude. The last match decides. Other commits are `ignored`, and nothing else is reverted. Default: all.
		"paths": func(v value) { s.Paths = v.texts() },
		// For a bad commit: `wait` for a person, `revert` it, or `propose` the revert in a pull request. Default: `wait`.
		"on_culprit": func(v value) {
			name := v.oneOf("wait", "revert", "propose")
			s.OnCulprit = api.Source_OnCulprit(api.Source_OnCulprit_value["ON_CULPRIT_"+strings.ToUpper(name)])
		},
		// Lets commits ship around one that keeps failing. `on_culprit: revert` always does. Default: `false`.
		"hold": func(v value) { s.Hold = v.oneOf("true", "false") == "true" },
		// How long a culprit must have been failing before it is reverted. Default: `10m`, or `0s` if later commits wait for it.
		"revert_after": func(v value) { s.RevertAfterMs = new(v.millis(0)) },
		// Paths, written as for `paths`, whose commits are never left out or reverted, such as migrations. Later commits wait for those.
		"in_order": func(v value) { s.InOrder = v.texts() },
		// Further culprits wait for a person. Default: `30`.
		"max_reverts_per_hour": func(v value) { s.MaxRevertsPerHour = v.count() },
		// The absolute path, on the builders, of a file with `USER:TOKEN`, a token or an SSH key. Default: as for fetching.
		"push_credential": text(&s.PushCredential),
		// Gives each commit a status in GitHub, GitLab or Gitea.
		"forge": section(&s.Forge, forgeFields),
	}
}

func external(into *api.Source_External) func(value) {
	return func(v value) {
		*into = map[string]api.Source_External{"fetch": api.Source_EXTERNAL_FETCH, "omit": api.Source_EXTERNAL_OMIT}[v.oneOf("fetch", "omit")]
	}
}

func forgeFields(f *api.Forge) fields {
	return fields{
		// `github`, `gitlab` or `gitea`. Default: from the site's name.
		"kind": func(v value) { f.Kind = v.oneOf("github", "gitlab", "gitea") },
		// The site, over HTTPS. Every controller must reach it. Default: from `repository`.
		"url": text(&f.Url),
		// Such as `corvane/search`. Default: from `repository`.
		"project": text(&f.Project),
		// `{secret: NAME}`. Only the leader uses it.
		"token": secretName(&f.TokenSecret),
		// The shared dashboard, to which statuses link.
		"dashboard": text(&f.Dashboard),
		// `merge`, `squash` or `rebase` a proposed revert once its checks pass. Default: a person merges.
		"auto_merge": func(v value) { f.AutoMerge = v.oneOf("merge", "squash", "rebase") },
		// Shared by services with the same token, of which the lowest counts. Default: `3000`, or `480` on GitHub's own sites.
		"calls_per_hour": func(v value) { f.CallsPerHour = v.count() },
	}
}

func runFields(r *api.Run, s *api.Service) fields {
	return fields{
		// Required, except in a container. A list of arguments, or a line. A line that needs a shell should begin with `exec`.
		"command": command(&r.Command),
		// For a program that is to exit, such as a migration. Each commit runs in its turn, at most once, on one host. Default: `false`.
		"once": func(v value) { r.Once = v.oneOf("true", "false") == "true" },
		// Variables: a value, which is not kept secret, `{secret: NAME}` or `{secret_file: NAME}`. In a value, `${PORT}`, `${PORT_NAME}` and `${DATA}` are replaced.
		"env": func(v value) { r.Env, r.Secrets = environment(v) },
		// A list of variables that differ on some hosts. The last match wins.
		"overrides": sections(&r.Overrides, overrideFields),
		// Where clients connect, as `":8080"`. It stays open through every switch.
		"listen": text(&r.Listen),
		// `http`, `tcp`, `kernel`, `inherit` or `none`. Default: `http` with a `health.http`, `tcp` with only a `listen`.
		"front": func(v value) {
			name := v.oneOf("http", "tcp", "kernel", "inherit", "none")
			r.Front = api.Run_Front(api.Run_Front_value["FRONT_"+strings.ToUpper(name)])
		},
		// `v1` or `v2`. The `tcp` front then sends each client's address in a PROXY header.
		"proxy_protocol": func(v value) { r.ProxyProtocol = map[string]uint32{"v1": 1, "v2": 2}[v.oneOf("v1", "v2")] },
		// `stop-first` for a program that must not run twice. A program with data must state it. Default: `start-first`.
		"replace": func(v value) {
			if v.oneOf("start-first", "stop-first") == "stop-first" {
				r.Replace = api.Run_REPLACE_STOP_FIRST
			} else {
				s.StartFirstStated = true
			}
		},
		// The user to run as, under a root agent. Default: one of its own.
		"user": text(&r.User),
		// How long a program has to finish before it is killed. One with data must state it, and may say `forever`. Default: `30s`.
		"drain": func(v value) {
			if s.DrainsForever = v.text() == "forever"; !s.DrainsForever {
				r.DrainMs, r.DrainStated = v.millis(1), true
			}
		},
		// `read-only`, but for its `.cache`; `scratch`, which is new at each start; or `data`, which outlives builds. Default: `data` with `stop-first`, otherwise `read-only`.
		"home": func(v value) {
			r.Home = map[string]api.Run_Home{
				"read-only": api.Run_HOME_READ_ONLY, "scratch": api.Run_HOME_SCRATCH, "data": api.Run_HOME_DATA,
			}[v.oneOf("read-only", "scratch", "data")]
		},
		// Or `SIGINT`, `SIGQUIT`, `SIGHUP`, `SIGUSR1`, `SIGUSR2`, `SIGWINCH`, `SIGKILL`. Default: `SIGTERM`.
		"stop_signal": func(v value) { r.StopSignal, r.StopSignalStated = v.oneOf(fleet.StopSignals...), true },
		// With `main`, only the command's own process gets the stop signal, and the others get it once that has exited. Default: `all`.
		"stop_signal_to": func(v value) { r.SignalMainFirst = v.oneOf("all", "main") == "main" },
		// How many old programs may be draining on a host. Beyond that, the oldest has its drain cut short. Default: 3.
		"max_draining": func(v value) { r.MaxDraining = v.count() },
		// When the program is ready and healthy. Default: while it lives and accepts connections.
		"health": section(&r.Health, healthFields),
		// With `container`, each build is an image. Default: `process`.
		"runtime": func(v value) {
			if v.oneOf("process", "container") == "container" {
				r.Runtime = api.Run_RUNTIME_CONTAINER
			}
		},
		// Paths of the host that a container sees, read-only unless `:rw` follows.
		"mounts": func(v value) { r.Mounts = v.texts() },
		// For each program, with all its processes. They need a root agent and cgroups.
		"limits": section(&r.Limits, limitFields),
		// A name or an absolute path for a folder that outlives builds, given in `$DATA`. It cannot be changed once hosts have used it.
		"data": text(&r.Data),
		// The [data](DATA.md) that the program reads, by name. It finds each in `$DATA_NAME`, and is not started without it.
		"reads": func(v value) { r.Reads = reads(v) },
		// Fixes `$PORT`, and needs `stop-first`. Default: a free one.
		"port": func(v value) { r.Port = v.count() },
		// Further TCP ports by name, each given in `$PORT_NAME`. All move in one switch.
		"ports": func(v value) {
			r.Ports = map[string]*api.Port{}
			for name, entry := range v.entries() {
				r.Ports[name] = &api.Port{}
				if !entry.isNull() { // The name alone asks for a free port.
					entry.fields(portFields(r.Ports[name]))
				}
			}
		},
		// Has the front answer a readiness path for load balancers, and fail it before every planned stop. It needs an `http` front.
		"advertise": section(&r.Advertise, advertiseFields),
	}
}

func readFields(r *api.Read) fields {
	return fields{
		// The data service. Default: the entry's own name.
		"service": text(&r.Service),
		// The label of the data service's `for_each`. Each host reads the service for its own value.
		"by": text(&r.By),
		// How the program gets new data: `restart`; or in place, by `SIGHUP`, `SIGUSR1`, `SIGUSR2`, `SIGWINCH`, a path to POST to, or `watch` if it notices by itself. Default: `restart`.
		"reload": reload(r),
		// How the program says which version it has loaded. A reload in place needs it.
		"confirm": func(v value) { v.fields(confirmFields(r)) },
		// How long a reload in place may take. Default: `health.start_timeout`.
		"timeout": positiveMillis(&r.TimeoutMs),
	}
}

func confirmFields(r *api.Read) fields {
	return fields{
		// A path to GET. The answer must contain the target of the link `$DATA_NAME`, as it was when the program loaded it.
		"http": text(&r.ConfirmPath),
		// A command that prints the same.
		"command": command(&r.ConfirmCommand),
	}
}

func portFields(p *api.Port) fields {
	return fields{
		// Where clients connect. It needs `run.listen`.
		"listen": text(&p.Listen),
		// Fixes the port, and needs `stop-first`. Default: a free one.
		"port": func(v value) { p.Port = v.count() },
		// `tcp` or `http`. Default: `tcp`.
		"front": func(v value) { p.Http = v.oneOf("tcp", "http") == "http" },
	}
}

func limitFields(r *api.Resources) fields {
	return fields{
		// Such as `2GB`; at least `32MiB`. There is no swap.
		"memory": func(v value) { r.MemoryBytes = v.bytes() },
		// In cores; at least `0.05`.
		"cpu": func(v value) { r.CpuMillis = v.millicores() },
		// Processes and threads; at least `32`.
		"processes": func(v value) { r.Processes = v.count() },
	}
}

func overrideFields(o *api.Override) fields {
	return fields{
		// Labels, as in `hosts`.
		"hosts": func(v value) { o.Hosts = selector(v) },
		// Variables that replace those of `run.env`.
		"env": func(v value) { o.Env, o.Secrets = environment(v) },
	}
}

func healthFields(h *api.Health) fields {
	return fields{
		// A path to GET, which must lead to a 2xx.
		"http": text(&h.HttpPath),
		// A command that must exit with 0.
		"command": command(&h.Command),
		// The time between checks. Default: `500ms`.
		"interval": positiveMillis(&h.IntervalMs),
		// How long one check may take. Default: `2s`.
		"timeout": positiveMillis(&h.TimeoutMs),
		// This many in a row make a ready program unhealthy. Default: `3`.
		"failures": func(v value) { h.Failures = v.count() },
		// How long a new program has to pass its first check. Default: `60s`.
		"start_timeout": positiveMillis(&h.StartTimeoutMs),
		// Headers to send with `http`, as in `{Host: shop.example.com}`.
		"headers": func(v value) {
			h.Headers = map[string]string{}
			for name, entry := range v.entries() {
				h.Headers[name] = entry.text()
			}
		},
	}
}

func rolloutFields(p *api.Policy) fields {
	return fields{
		// Up to 20 cumulative percentages of the hosts, rising to 100. Default: `[10, 100]`.
		"waves": func(v value) {
			for _, item := range v.items() {
				p.WavesPercent = append(p.WavesPercent, item.percent())
			}
		},
		// How long each wave, the last included, must stay healthy. Default: `10s`.
		"bake": func(v value) { p.BakeMs = v.millis(0) },
		// The rollout has ended by then. From 10 s to 45 minutes. Default: `45m`.
		"deadline": positiveMillis(&p.DeadlineMs),
		// When every reachable host must be back. 10 minutes at most. Default: `10m`.
		"rollback_deadline": positiveMillis(&p.RollbackDeadlineMs),
		// Whether hosts stop a program that was rolled back before they start the previous one. `true` is at once, as with `rollback --stop-first`, and `false` is never. Default: at half of `rollback_deadline`, if that helps.
		"stop_first_on_rollback": func(v value) {
			p.StopFirstOnRollback = v.oneOf("true", "false") == "true"
			p.NeverStopFirst = !p.StopFirstOnRollback
		},
		// Judges a build by its requests: a mode, or a section. It needs the `http` front.
		"traffic": func(v value) { p.Traffic = trafficPolicy(v) },
		// A list of comparisons of the new hosts with the old.
		"compare": sections(&p.Comparisons, comparisonFields),
		// Hosts outside the count that try each commit first.
		"canary": section(&p.Canary, canaryFields),
		// The least time between rollouts of commits. `ship` ignores it. Default: `0s`.
		"every": func(v value) { p.EveryMs = v.millis(0) },
		// Takes hosts that have long been silent out of the count.
		"ignore_silent": section(&p.IgnoreSilent, ignoreSilentFields),
		// Takes hosts that are far behind the others out of the count.
		"ignore_slow": section(&p.IgnoreSlow, ignoreSlowFields),
		// The most hosts that switch at once: a number, a share such as `10%`, or a section.
		"max_unavailable": func(v value) {
			if v.isSection() {
				v.fields(maxUnavailableFields(p))
			} else {
				p.MaxUnavailable = v.amount()
			}
		},
		// How many hosts stay healthy, whatever took the others down: a number for the whole service, or one for each value of a label, as
		// in `{shard: 2}`. It may be 0. Default: 1 for each label of `max_unavailable.per`.
		"min_healthy": func(v value) { p.MinHealthy = v.minHealthy() },
	}
}

func maxUnavailableFields(p *api.Policy) fields {
	return fields{
		// A number or a share of the service's hosts.
		"total": func(v value) { p.MaxUnavailable = v.amount() },
		// The same for each rack.
		"per_rack": func(v value) { p.MaxUnavailablePerRack = v.amount() },
		// The same for each value of a label, as in `{shard: 1}`. Hosts that are down for other reasons count against `min_healthy` instead.
		"per": func(v value) { p.MaxUnavailablePer = v.amountsByLabel() },
	}
}

func advertiseFields(a *api.Advertise) fields {
	return fields{
		// It gives 200 or 503, and never reaches the program. Default: `/ready`.
		"path": text(&a.Path),
		// How long it fails while the program still serves. A quarter of `rollback_deadline` at most. Default: `10s`.
		"lead": positiveMillis(&a.LeadMs),
	}
}

func ignoreSilentFields(rule *api.IgnoreSilent) fields {
	return fields{
		// How long a host must have been silent; at least 10 s.
		"after": positiveMillis(&rule.AfterMs),
		// A number or a share, and never more than half.
		"max": func(v value) { rule.Max = v.amount() },
	}
}

func ignoreSlowFields(rule *api.IgnoreSlow) fields {
	return fields{
		// How long ago half of the hosts must have fetched the build, or started it; at least 10 s.
		"after": positiveMillis(&rule.AfterMs),
		// A number or a share. With the silent hosts, it is never more than half.
		"max": func(v value) { rule.Max = v.amount() },
	}
}

func canaryFields(c *api.Canaries) fields {
	return fields{
		// A share such as `10%`, or a number. Fleetwave chooses that many of the hosts, in whole groups. It does nothing without a `source`.
		"share": func(v value) { c.Share = v.amount() },
		// Labels that choose among the service's hosts. Beside `share`, they narrow its choice.
		"hosts": func(v value) { c.Hosts = selector(v) },
		// How many run one build together. Default: `2`.
		"group_size": func(v value) { c.GroupSize = v.count() },
	}
}

// trafficPolicy reads a mode, or a section that has one.
func trafficPolicy(v value) *api.TrafficPolicy {
	p := &api.TrafficPolicy{}
	mode := func(v value) { p.ObserveOnly = v.oneOf("judge", "observe") == "observe" }
	if v.isSection() {
		v.fields(fields{
			// With `observe`, verdicts are only shown. Default: `judge`.
			"mode": mode,
			// How long after a switch requests are left out. Default: a fifth of `bake`, from 1 to 60 s.
			"warm_up": positiveMillis(&p.WarmUpMs),
		})
	} else {
		mode(v)
	}
	return p
}

func comparisonFields(c *api.Comparison) fields {
	return fields{
		// Its name in the rollout's record.
		"name": text(&c.Name),
		// The server to query.
		"prometheus": text(&c.Prometheus),
		// `{secret: NAME}`, to send as a bearer token. The server must then have HTTPS.
		"token": secretName(&c.TokenSecret),
		// Further headers, each a value or `{secret: NAME}`, as in `{X-Scope-OrgID: shop}`.
		"headers": func(v value) {
			c.Headers, c.HeaderSecrets = map[string]string{}, map[string]string{}
			for name, entry := range v.entries() {
				if entry.isSection() {
					var secret string
					secretName(&secret)(entry)
					c.HeaderSecrets[name] = secret
				} else {
					c.Headers[name] = entry.text()
				}
			}
		},
		// Gives one number, of which lower is better. `$build`, `$hosts` (a pattern for up to 200 names) and `$window` are filled in, also as `${build}`.
		"query": text(&c.Query),
		// The new value is bad above this.
		"max": func(v value) { c.Max = new(v.number()) },
		// The new value is bad above this times the old, plus `tolerance`. The query must then use `$hosts`.
		"max_ratio": func(v value) { c.MaxRatio = new(v.number()) },
		// See `max_ratio`.
		"tolerance": func(v value) { c.Tolerance = v.number() },
		// Instead of a query. It reads both builds and their hosts as JSON, and has 30 s to exit with 0 (good), 1 (bad) or 75 (no data).
		"command": command(&c.Command),
		// The time between comparisons. Default: a quarter of the bake, from 1 to 30 s.
		"interval": positiveMillis(&c.IntervalMs),
		// With `pass`, a wave moves on without data, unless the last was bad. Default: `wait`.
		"if_missing": func(v value) { c.PassIfMissing = v.oneOf("wait", "pass") == "pass" },
		// How far it sees into the past, besides `$window`. Each wave waits that out. Default: read from the query.
		// A command must state it, and so must a query of a recording rule.
		"looks_back": func(v value) { c.LooksBackMs = new(v.millis(0)) },
		// With `true`, no wave waits for `looks_back`, which only pauses rollouts after a bad build. The upgrade from 0.4.0 sets it. Default: `false`.
		"only_pauses": func(v value) { c.OnlyPauses = v.oneOf("true", "false") == "true" },
	}
}

// secretName reads {secret: NAME}.
func secretName(into *string) func(value) {
	return func(v value) {
		if v.isSection() {
			v.fields(fields{"secret": text(into)})
		}
		if *into == "" {
			v.complain("must be {secret: NAME}, and not the token itself")
		}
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

// text refuses "", which the API would take for "use the default". A template leaves that when its variable is not set.
func text(into *string) func(value) {
	return func(v value) {
		if *into = v.text(); strings.TrimSpace(*into) == "" {
			v.complain("is empty: give it a value, or leave it out")
		}
	}
}

// textOrNone is for a key that has no default, and whose absence another key must agree with.
func textOrNone(into *string) func(value) { return func(v value) { *into = v.text() } }

// positiveMillis refuses zero, which the API would take for "use the default".
func positiveMillis(into *int64) func(value) { return func(v value) { *into = v.millis(1) } }

// plainWords matches a command line that needs no shell. It may contain $PORT, which the supervisor replaces.
var plainWords = regexp.MustCompile(`^[\w./:@%+,-]+( +([\w./:@%+,=-]|\$PORT\b)+)*$`)

// command reads a list of arguments, or a line for the shell. A line that needs no shell is split at its spaces.
func command(into *[]string) func(value) {
	return func(v value) {
		if v.isList() {
			*into = v.texts()
		} else if line := strings.TrimSpace(v.text()); line == "" {
			v.complain("is empty: give it a value, or leave it out")
		} else if plainWords.MatchString(line) && !strings.HasPrefix(line, "exec ") {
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
