package servicefile

import (
	"strings"
	"testing"
)

func TestWhatWouldBeDroppedOrMisreadIsRefused(t *testing.T) {
	const run, stages = "run: {command: a}\n", "stages:\n- {name: a, hosts: {region: a}}\n- name: b\n"
	env := func(variables string) string { return `run: {command: a, listen: ":80", env: {` + variables + "}}" }
	for text, want := range map[string]string{
		run + stages + "  window:":                                         "f:6: stages[1].window has nothing under it",
		run + stages + "  window: {}":                                      "f:6: stages[1].window would always be open",
		run + stages + "  window: {zone: America/New York}":                "f:6: stages[1].window.zone",
		"run: {command: a, health: }":                                      "run.health has nothing under it",
		"run: {command: a, env: }":                                         "run.env has nothing under it",
		run + "rollout:":                                                   "rollout has nothing under it",
		run + "hosts:\n  region: us-east, eu-west":                         "f:3: hosts cannot match",
		run + "hosts: {name: web-*}":                                       "hosts cannot match",
		run + "source:\n  repository: r\n  in_order: db, sql":              "f:5: source.in_order",
		"run:\n  command: a\n  env:\n    A: &copy; Corvane":                "f:5: &copy",
		"run:\n  command: a\n  env:\n    A: &a b\n    B: *a":               "",
		"run: &unused {command: a}":                                        "",
		run + "source: {repository: 'http://u:12/34@host/r'}":              "where its password ends",
		run + "source: {repository: 'http://u:12%2F34@host:80/r'}":         "",
		run + `source: {repository: r, branch: ""}`:                        "source.branch is empty",
		`run: {command: a, user: ""}`:                                      "run.user is empty",
		`run: {command: a, health: {command: " "}}`:                        "run.health.command is empty",
		run + "notify: http://a/x, http://b/y":                             "not one URL",
		env(`EMPTY: ""`):                                                   "",
		run + `hosts: {tier: ""}`:                                          "hosts cannot match",
		env("PORT: 3000"):                                                  "Fleetwave sets itself",
		env("PORT: {secret: port}"):                                        "Fleetwave sets itself",
		env("FLEETWAVE_REGION: europe"):                                    "Fleetwave sets itself",
		env(`SALT: "x7$PORT!k"`):                                           "would be replaced",
		env(`A: "127.0.0.1:$PORT", B: "x${PORT}y", C: "x$DATA!", DATA: d`): "",
		"run: {command: a, env: {PORT: 3000}}":                             "",
	} {
		_, err := ParseAll("f", []byte("name: web\n"+text))
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gets %v, want %q", text, err, want)
		}
	}
}
