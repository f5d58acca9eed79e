package builder

import (
	"os/exec"
	"strings"
	"testing"
)

func TestACommandEndsAtItsFirstFailingLine(t *testing.T) {
	const fails = "fails"
	for script, want := range map[string]string{
		"false":                                          fails,
		"false; true":                                    fails,
		"false && true":                                  fails,
		"true && false && true":                          fails,
		"! true":                                         fails,
		"test -e /nowhere":                               fails,
		"false | cat":                                    fails,
		"true | false | cat":                             fails,
		"false | true | cat":                             fails,
		"true && false | cat && true":                    fails,
		"{ false; true; } 2>&1 | cat":                    fails,
		"(false && true; true) | cat":                    fails,
		"for c in false true; do $c; done | cat":         fails,
		"exit 3 | cat":                                   fails,
		"while :; do echo y; done | head -1":             "y end",
		"(false | cat)":                                  fails,
		"{ false && true; } >/dev/null":                  fails,
		"for c in false true; do $c && true; done":       fails,
		"if false; then :; else false && true; fi":       fails,
		"case a in a) false && true;; esac":              fails,
		"x=$(false)":                                     fails,
		"false <<E && true\ntext\nE":                     fails,
		"[ -e / ] && false | cat":                        fails,
		"[ -e / ] && false && true":                      fails,
		"[ -e / ] && [ -d / ] && true && false && true":  fails,
		"[ -e / ] && [ -e /nowhere ] && false && true":   "end",
		"[ -e / ] && cd / && echo $PWD && echo b":        "/ b end",
		"false || true":                                  "end",
		"false && true || echo other":                    "other end",
		"false | cat || true":                            "end",
		"[ -e /nowhere ] && echo there":                  "end",
		"test -e /nowhere && true && true":               "end",
		"if false | true; then echo then; fi":            "then end",
		"while false && true; do :; done":                "end",
		"yes | head -1":                                  "y end",
		"set +e; false; false && true; false | cat":      "end",
		"cd / && x=1\necho $PWD $x":                      "/ 1 end",
		"false && true &\nwait":                          "end",
		"echo 'a | b && c' | cat # d && e":               "a | b && c end",
		"true &&\n  echo a \\\n b |\n  cat\necho c":      "a b c end",
		"cat <<E | tr a b\na $((1+1))\nE\necho c && :":   "b 2 c end",
		"true && cat <<'E'\n$a && b\nE\necho `echo c`":   "$a && b c end",
		"cat <<-A && cat <<B\n\ta\n\tA\nb\nB":            "a b end",
		"f() { false && true; echo in; }\nf | cat":       "in end",
		"echo a 2>&1 | while read x; do echo $x$x; done": "aa end",
	} {
		for _, shell := range []string{"sh", "bash"} {
			if _, err := exec.LookPath(shell); err != nil {
				continue
			}
			args := shellArgs(script + "\necho end")
			out, err := exec.Command(shell, args[1:]...).Output()
			got := strings.Join(strings.Fields(string(out)), " ")
			if err != nil && got == "" {
				got = fails
			}
			if got != want || (err != nil) != (want == fails) {
				t.Errorf("in %s, %q gave %q (%v), want %q. It ran as:\n%s", shell, script, got, err, want, args[3])
			}
		}
	}
}

func TestAFailingLineFailsABuildOrItsVerification(t *testing.T) {
	w := newWorld(t)
	b, commit := w.builder(Config{}), w.commit("any")
	for _, command := range []string{"sh -c 'exit 3'\necho built > out", "echo built > out; false | cat"} {
		w.service.Source.BuildCommand = command
		if got := w.outcome(b, commit); !strings.HasPrefix(got, "blamed: the build command failed") {
			t.Errorf("%q gave %q", command, got)
		}
	}
	w.service.Source.BuildCommand, w.service.Source.VerifyCommand = "echo built > out", "test ! -s out\ntrue"
	if got := w.outcome(b, commit); !strings.HasPrefix(got, "let go: source.verify refused") {
		t.Errorf("the verification gave %q", got)
	}
}
