package servicefile

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

const stackFile = `
- name: leaf
  run:
    command: ./leaf --index $DATA_INDEX
    listen: ":8080"
    reads:
      index: {by: shard}
      flags: {reload: SIGHUP, confirm: {http: /versions}}
- name: index
  for_each: {shard: [08..10, spare]}
  hosts: {tier: leaf}
  readers: leaf
  source: {repository: /repo, output: shards}
- name: flags
  readers: [leaf, frontend]
  source: {repository: /repo, output: config/flags}
`

func TestOneDeclarationMakesAServiceForEachValue(t *testing.T) {
	services, err := ParseAll("stack.yaml", []byte(stackFile))
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, s := range services {
		names = append(names, s.Name)
		if text, err := Write(s); err != nil || CheckReadsBack(text, s) != nil {
			t.Errorf("%s is not read back: %v, %v\n%s", s.Name, err, CheckReadsBack(text, s), text)
		}
	}
	if want := []string{"index-08", "index-09", "index-10", "index-spare", "flags", "leaf"}; !slices.Equal(names, want) {
		t.Fatalf("the services are %v, and not %v", names, want)
	}
	shard := services[1]
	if hosts := shard.Hosts.Labels; !slices.Equal(hosts["shard"].AnyOf, []string{"09"}) || !slices.Equal(hosts["tier"].AnyOf, []string{"leaf"}) {
		t.Errorf("its hosts are %v", hosts)
	}
	if src := shard.Source; src.Output != "shards/09" || !slices.Equal(src.Paths, []string{"shards/09"}) || src.BuildCommand == "" {
		t.Errorf("its source is %v", src)
	}
	if flags := services[5].Run.Reads["flags"]; flags.Service != "flags" || flags.Reload != api.Read_RELOAD_SIGNAL || flags.TimeoutMs != 60_000 {
		t.Errorf("the flags are read as %v", flags)
	}
}

func TestMistakesAboutDataAreRefused(t *testing.T) {
	const program = "name: leaf\nrun:\n  command: ./leaf\n  "
	for text, want := range map[string]string{
		"name: d\nreaders: a\nrun: {command: x}":                                               "has no program",
		"name: d\nrun: {command: x}\nreaders: a":                                               "has no program",
		"name: d\nreaders: d":                                                                  "not itself",
		"name: d\nreaders: []":                                                                 "empty list",
		"name: d\nfor_each: {shard: 1}\nrun: {command: x}":                                     "only for data services",
		"name: d\nreaders: a\nfor_each: {shard: 3..1}":                                         "backwards",
		"name: d\nreaders: a\nfor_each: {shard: 0..999999999}":                                 "2000 values at most",
		"name: d\nreaders: a\nfor_each: {shard: [1, 0..2]}":                                    "twice",
		"name: d\nreaders: a\nfor_each: {shard: 1, zone: 2}":                                   "several labels",
		"name: d\nreaders: a\nfor_each: {shard: a/b}":                                          "name",
		"name: d\nreaders: a\nfor_each: {shard: 1}\nhosts: {shard: 1}":                         "leave that label out",
		program + "reads: search-flags":                                                        "own name under service",
		program + "reads: {m: {reload: SIGHUP}}":                                               "confirm is missing",
		program + "reads: {m: {reload: SIGKILL, confirm: {command: x}}}":                       "reload must be",
		program + "reads: {m: {reload: /reload, confirm: {command: x}}}":                       "has no port",
		program + "reads: {m: {timeout: 1s}}":                                                  "is for a reload in place",
		program + "reads: m\n  env: {DATA_M: /srv}":                                            "sets itself",
		program + "stop_signal: SIGHUP\n  reads: {m: {reload: SIGHUP, confirm: {command: x}}}": "also run.stop_signal",
	} {
		if _, err := ParseAll("f.yaml", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, and not %q", text, err, want)
		}
	}
}
