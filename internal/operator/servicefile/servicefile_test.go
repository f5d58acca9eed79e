package servicefile

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const everyKey = `
name: search
source: {repository: "git@example.com:s.git", branch: trunk, build: make, output: out, verify: check, timeout: 1m, poll: 2s}
run:
  command: [./search, --threads, 08]
  env: {VERSION: 1.10, DEBUG: true, EMPTY: ""}
  listen: :8080
  front: tcp
  proxy_protocol: v2
  replace: stop-first
  user: nobody
  drain: 3s
  stop_signal: SIGQUIT
  health: {http: /ok, interval: 100ms, timeout: 4s, failures: 5, start_timeout: 6s}
hosts:
  tier: web
  region: [eu, us]
rollout:
  waves: [0.5, 10%, 100]
  bake: 7s
  deadline: 8m
  rollback_deadline: 9m
`

func TestEveryKeyReachesItsField(t *testing.T) {
	want := &api.Service{}
	err := prototext.Unmarshal([]byte(`name: "search"
		source {repository: "git@example.com:s.git" branch: "trunk" build_command: "make" output: "out" verify_command: "check" build_timeout_ms: 60000 poll_ms: 2000}
		run {command: ["./search", "--threads", "08"] listen: ":8080" front: FRONT_TCP user: "nobody" drain_ms: 3000 stop_signal: "SIGQUIT"
			proxy_protocol: 2 replace: REPLACE_STOP_FIRST
			env: [{key: "VERSION" value: "1.10"}, {key: "DEBUG" value: "true"}, {key: "EMPTY"}]
			health {http_path: "/ok" interval_ms: 100 timeout_ms: 4000 failures: 5 start_timeout_ms: 6000}}
		hosts {labels: [{key: "tier" value {any_of: "web"}}, {key: "region" value {any_of: ["eu", "us"]}}]}
		policy {waves_percent: [0.5, 10, 100] bake_ms: 7000 deadline_ms: 480000 rollback_deadline_ms: 540000}`), want)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Parse("f", []byte(everyKey)); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestMistakesAreNamedWithTheirLines(t *testing.T) {
	const good = "name: a\nrun:\n  command: ./a\n"
	for text, want := range map[string]string{
		"":                             "f:1: the file describes no service",
		good + "---\n" + good:          "f:5: the service a is also described on line 1",
		"\xff":                         "f:1: this line is not UTF-8",
		"just words":                   "f:1: the file must be a section",
		"name: a":                      "f:1: run.command is missing",
		"name: a/b\nrun: {command: x}": `f:1: name "a/b" must be`,
		good + "  lisen: :80":          "f:4: run.lisen is not a known key: did you mean listen?",
		good + "replicas: 3": "f:4: replicas is not a known key: the keys here are after, for_each, hosts, name, " +
			"notify, readers, rollout, run, source, stages, try",
		good + "name: b":                                "f:4: the key name is also on line 1",
		good + "\tenv: {}":                              "f:4: this is not YAML: indent with spaces",
		good + "  env: [a":                              "f:4: this is not YAML",
		good + "  drain: 30":                            `f:4: run.drain is "30", and must be a duration`,
		good + "  drain: 0s":                            "f:4: run.drain must be at least 1ms",
		good + "  drain:":                               "f:4: run.drain has no value",
		good + "  front: udp":                           `f:4: run.front is "udp", and must be one of http, tcp, kernel, inherit, none`,
		good + "rollout:\n  traffic: on":                `f:5: rollout.traffic is "on", and must be one of judge, observe`,
		good + "rollout:\n  traffic: judge\n  bake: 5s": "f:5: rollout.traffic needs the http front",
		good + "  listen: :80\n  front: http\nrollout: {traffic: {}, bake: 0}": "f:6: rollout.traffic needs a rollout.bake",
		good + "  proxy_protocol: v1":                                          "f:4: run.proxy_protocol works only with the tcp front",
		good + "  listen: 8080":                                                `f:4: run.listen "8080" must be an address`,
		good + "  limits:\n    memory: 512":                                    "f:5: run.limits.memory is \"512\", and must be a size",
		good + "  limits:\n    memory: 1MiB":                                   "f:5: run.limits.memory must be at least",
		good + "  limits:\n    cpu: half":                                      "f:5: run.limits.cpu is \"half\", and must be a number of cores",
		good + "  limits:\n    cpu: 0.001":                                     "f:5: run.limits.cpu must be between",
		good + "  limits:\n    processes: 2":                                   "f:5: run.limits.processes counts threads",
		good + "  runtime: docker":                                             "f:4: run.runtime is \"docker\", and must be one of",
		good + "  mounts: [/srv]":                                              "f:4: run.mounts is only for containers",
		good + "  runtime: container\n  mounts: [srv]":                         "f:5: run.mounts has \"srv\"",
		good + "  data: db\n  replace: stop-first":                             "f:2: run.drain is missing, and a program with data needs it",
		good + "  replace: stop-first":                                         "f:2: run.drain is missing, and stop-first makes the program's home data",
		good + "  drain: forever":                                              "f:4: run.drain may be forever only for a program with data",
		good + "  home: data\n  drain: forever":                                "f:2: run.replace is missing",
		good + "  home: scratch\n  runtime: container":                         "f:4: run.home is not for containers",
		good + "  home: /srv":                                                  "f:4: run.home is \"/srv\"",
		good + "  data: db\n  drain: 1s":                                       "f:2: run.replace is missing",
		good + "  data: ../db\n  replace: stop-first\n  drain: 1s":             `f:4: run.data is "../db"`,
		good + "  port: 9100":                                                  "f:4: run.port is fixed, so",
		good + "  replace: stop-first\n  port: 70000\n  drain: 1s":             "f:5: run.port must be between",
		good + "  replace: stop-first\n  listen: :80\n  port: 80\n  drain: 1s": "f:6: run.port has the port 80, which run.listen has too",
		good + "  ports:\n    Admin: {}":                                       `f:4: run.ports has the name "Admin"`,
		good + "  ports:\n    admin:\n      listen: :81":                       "f:6: run.ports.admin.listen needs run.listen",
		good + "  listen: :80\n  ports:\n    admin:\n      listen: 81":         `f:7: run.ports.admin.listen "81" must be an address`,
		good + "  ports:\n    admin:\n      front: udp":                        `f:6: run.ports.admin.front is "udp"`,
		good + "rollout:\n  max_unavailable: 0":                                `f:5: rollout.max_unavailable is "0"`,
		good + "rollout:\n  max_unavailable:\n    per_rack: 101%":              `f:6: rollout.max_unavailable.per_rack has "101%"`,
		good + "rollout:\n  ignore_silent:\n    max: 1\n    after: 1s":         "f:7: rollout.ignore_silent.after must be between",
		good + "rollout:\n  ignore_silent:\n    after: 1m\n    max: 60%":       "f:7: rollout.ignore_silent.max must be",
		good + "rollout:\n  ignore_silent:\n    after: 1m":                     "f:5: rollout.ignore_silent.max must be",
		good + "  user: [a]":                                                   "f:4: run.user must be a single value",
		good + "  env: {A=B: c}":                                               "f:4: run.env.A=B is not a name",
		good + "  health: {failures: -1}":                                      "f:4: run.health.failures is \"-1\"",
		good + "hosts: {tier: []}":                                             "f:4: hosts.tier is an empty list",
		good + "rollout:\n  waves:\n  - 1\n  - x":                              `f:7: rollout.waves has "x"`,
		good + "rollout:\n  waves: [50]":                                       "f:5: rollout.waves must end in 100",
		good + "rollout:\n  bake: 44m":                                         "f:5: the bakes take 44m0s",
		good + "source:\n  repository: r\n  build: make\n  output: ../x":       `f:7: source.output "../x" must be a path inside`,
		good + "source:\n  repository: r\n  output: x":                         "f:4: source.build is missing",
		strings.Repeat("#", maxFileBytes+1):                                    "f:1: the file is larger than",
	} {
		if _, err := Parse("f", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) ||
			strings.Contains(err.Error(), "\n") {
			t.Errorf("%.100q\ngave %v\nwant %s", text, err, want)
		}
	}
}

func TestAMistakeInAListEntryNamesThatEntrysLine(t *testing.T) {
	_, err := Parse("f", []byte(`name: a
run: {command: ./a}
rollout:
  compare:
    - name: first
      query: up
      max: 1
    - name: second
      prometheus: http://p
      query: up{build="$build"}
      max: 1
`))
	for _, want := range []string{"f:5: rollout.compare[0].prometheus of first", "f:6: rollout.compare[0].query of first"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAllMistakesAreReportedAtOnce(t *testing.T) {
	if _, err := Parse("f", []byte("nam: a\nrun: {drain: x, usr: y}")); err == nil || strings.Count(err.Error(), "f:") != 3 {
		t.Error(err)
	}
}

func TestOnlyCommandsThatNeedAShellGetOne(t *testing.T) {
	for line, want := range map[string][]string{
		"./a  --level=3 -x": {"./a", "--level=3", "-x"},
		"./a --port $PORT":  {"./a", "--port", "$PORT"},
		"./a $PORTAL":       {"/bin/sh", "-c", "./a $PORTAL"},
		"A=1 ./a":           {"/bin/sh", "-c", "A=1 ./a"},
		"exec ./a":          {"/bin/sh", "-c", "exec ./a"},
	} {
		if s, err := Parse("f", []byte("name: a\nrun:\n  command: "+line)); !slices.Equal(s.GetRun().GetCommand(), want) {
			t.Errorf("%s became %q: %v", line, s.GetRun().GetCommand(), err)
		}
	}
}

func TestTemplateIsValidWithAndWithoutItsExamples(t *testing.T) {
	text := Template("007")
	uncommented := regexp.MustCompile(`(?m)^( *)# ( *[a-z_]+:)`).ReplaceAllString(text, "$1$2")
	for _, text := range []string{text, uncommented} {
		if s, err := Parse("f", []byte(text)); s.GetName() != "007" || (s.Source != nil) != (text == uncommented) {
			t.Errorf("%v, %v", s, err)
		}
	}
}

func TestExamplesAreValid(t *testing.T) {
	paths, _ := filepath.Glob("../../../examples/*/service.yaml")
	for _, path := range paths {
		if _, err := ReadAll(path); err != nil {
			t.Error(err)
		}
	}
	want, _ := filepath.Abs("../../../examples/hello")
	if s, _ := ReadAll("../../../examples/hello/service.yaml"); s[0].GetSource().GetRepository() != want {
		t.Errorf("the repository . became %q", s[0].GetSource().GetRepository())
	}
}

func FuzzParse(f *testing.F) {
	f.Add(everyKey)
	f.Add(Template("a"))
	f.Add("name: &a !!str |\n  x\n? run\n: <<: *a\n")
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse("f", []byte(text)); err == nil {
			if _, err := proto.Marshal(s); err != nil || fleet.CheckService(s) != nil {
				t.Errorf("accepted %v", s)
			}
		}
	})
}

func TestAFileMeansTheSameHoweverAnEditorSavesIt(t *testing.T) {
	const file = "name: web\nrun:\n  command: \"exec ./server\n    --require-login\"\n  env:\n    TEXT: |\n      a\n      b\n"
	want, err := Parse("web.yaml", []byte(file))
	if err != nil {
		t.Fatal(err)
	}
	for _, saved := range []string{strings.ReplaceAll(file, "\n", "\r\n"), strings.ReplaceAll(file, "\n", "\r"), "\ufeff" + file} {
		if got, err := Parse("web.yaml", []byte(saved)); err != nil || !proto.Equal(got, want) {
			t.Errorf("%q gives %v, and the error %v", saved, got.GetRun(), err)
		}
	}
}

func TestATabInAValueIsKept(t *testing.T) {
	for value, want := range map[string]string{
		"-v\t-n": "-v\t-n", "-v \t-n": "-v \t-n", "-v\n      a\tb": "-v a\tb", "-v\t\t-n # x": "-v\t\t-n", "1\t2": "1\t2", "\"-v\t-n\"": "-v\t-n",
		"'-v\t-n'": "-v\t-n", `"-v\t-n"`: "-v\t-n", "|-\n      -v\t-n": "-v\t-n", ">-\n      -v\t-n": "-v\t-n",
		"-v\t# a\tcomment": "-v", "-v\t": "-v", "\t-v": "-v",
	} {
		s, err := Parse("web.yaml", []byte("name: web\nrun:\n  command: ./server\n  env:\n    FLAGS: "+value+"\n    OTHER: x\n"))
		if got := s.GetRun().GetEnv()["FLAGS"]; got != want {
			t.Errorf("%q gives %q, and the error %v", value, got, err)
		}
	}
}

func TestAValueOverSeveralLinesIsReadAsWrittenOrRefused(t *testing.T) {
	for written, want := range map[string]string{
		"./server\n      --port 1\n      --require-login":              "./server --port 1 --require-login",
		"./server\n      --colour=#fff":                                "./server --colour=#fff",
		"|-\n      ./server # a comment of the shell's":                "./server # a comment of the shell's",
		"./server\n      --port 1 # why\n      --require-login":        "",
		"./server\n      --port 1\n      # why\n      --require-login": "",
		"'./server ''a\n      '' --require-login'":                     "./server 'a ' --require-login",
	} {
		s, err := Parse("web.yaml", []byte("name: web\nrun:\n  command: sleep 1\n  env:\n    V: "+written+"\n"))
		if got := s.GetRun().GetEnv()["V"]; got != want {
			t.Errorf("%q was read as %q, with the error %v", written, got, err)
		}
	}
}

func TestAFileCanStateTheDefaultsThatPutDataAtRisk(t *testing.T) {
	s, err := Parse("f", []byte("name: db\nrun: {command: ./db, data: db, replace: start-first, drain: 30s}"))
	if err != nil || !s.StartFirstStated || !s.Run.DrainStated {
		t.Errorf("got {%v}, %v", s, err)
	}
}

func TestWavesAndABakeAreTheDefaults(t *testing.T) {
	template, err := Parse("f", []byte(Template("a")))
	if err != nil {
		t.Fatal(err)
	}
	waves, bake := template.Policy.WavesPercent, template.Policy.BakeMs
	for rollout, want := range map[string]*api.Policy{
		"":                         {WavesPercent: waves, BakeMs: bake},
		"rollout: {deadline: 5m}":  {WavesPercent: waves, BakeMs: bake},
		"rollout: {waves: [100]}":  {WavesPercent: []float64{100}, BakeMs: bake},
		"rollout: {deadline: 25s}": {WavesPercent: waves, BakeMs: 5000},
		"rollout: {bake: 20m}":     {WavesPercent: []float64{100}, BakeMs: 1_200_000},
		"rollout: {bake: 0s}":      {WavesPercent: waves},
	} {
		s, err := Parse("f", []byte("name: a\nrun: {command: ./a}\n"+rollout))
		if err != nil {
			t.Fatal(err)
		}
		fleet.FillDefaults(s) // The controllers do this again.
		if !slices.Equal(s.Policy.WavesPercent, want.WavesPercent) || s.Policy.BakeMs != want.BakeMs {
			t.Errorf("%q gave %v", rollout, s.Policy)
		}
	}
}

func TestListenIsAnAddressThatAHostCouldListenOn(t *testing.T) {
	for listen, want := range map[string]string{
		":80": "", "0.0.0.0:80": "", "[::]:80": "", "[fe80::1%eth0]:80": "", "localhost:65535": "", "web-1.example.com:80": "",
		"80:8080": "before the colon", "10.0.0.256:80": "before the colon", "*:80": "before the colon", "http://a:80": "such as",
		":99999": "from 1 to 65535", ":0": "from 1 to 65535", ":": "from 1 to 65535", ":80/tcp": "from 1 to 65535",
		":$PORT": "no variable", "“:8080”": "curly",
	} {
		for _, run := range []string{"listen: '" + listen + "'", "listen: ':1', ports: {admin: {listen: '" + listen + "'}}"} {
			_, err := Parse("f", []byte("name: a\nrun: {command: ./a, "+run+"}"))
			if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%s gave %v", run, err)
			}
		}
	}
}

func TestTheAPIHasTheDefaultsOfAFile(t *testing.T) {
	inFile, err := Parse("f", []byte("name: a\nrun: {command: ./a}"))
	throughAPI := &api.Service{}
	if fleet.FillDefaults(throughAPI); err != nil || !proto.Equal(throughAPI.Policy, inFile.Policy) {
		t.Errorf("got %v, %v", throughAPI.Policy, err)
	}
}
