package script

import (
	"os/exec"
	"strings"
	"testing"
)

const fails = "fails"

// run returns the words that a script prints, followed by "fails" if it does.
func run(t *testing.T, text string, purpose Purpose) string {
	args, err := Args(text, purpose)
	if err != nil {
		return err.Error()
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = append(cmd.Environ(), "TMPDIR="+t.TempDir())
	out, err := cmd.Output()
	words := strings.Fields(string(out))
	if err != nil {
		words = append(words, fails)
	}
	return strings.Join(words, " ")
}

func TestACommandEndsAtItsFirstFailingLine(t *testing.T) {
	for text, want := range map[string]string{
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
		"if false | true; then echo then; fi":            fails,
		"while false && true; do :; done":                "end",
		"yes | head -1":                                  "y end",
		"set +e; false; false && true; false | cat":      "end",
		"cd / && x=1\necho $PWD $x":                      "/ 1 end",
		"false && true &\nwait":                          fails,
		"echo 'a | b && c' | cat # d && e":               "a | b && c end",
		"true &&\n  echo a \\\n b |\n  cat\necho c":      "a b c end",
		"cat <<E | tr a b\na $((1+1))\nE\necho c && :":   "b 2 c end",
		"true && cat <<'E'\n$a && b\nE\necho `echo c`":   "$a && b c end",
		"cat <<-A && cat <<B\n\ta\n\tA\nb\nB":            "a b end",
		"f() { false && true; echo in; }\nf | cat":       fails,
		"echo a 2>&1 | while read x; do echo $x$x; done": "aa end",
		"false | cat || exit 1":                          fails,
		"if ! false | cat; then exit 1; fi":              fails,
		"(cd . && false 2>&1 | cat) || exit 1":           fails,
		"{ trap : EXIT; false; } | cat":                  fails,
		"{ cd .; exec false; } | cat":                    fails,
		"sh -c 'kill -s PIPE $$' | cat":                  fails,
		"[ -n \"\" ] || false && true":                   fails,
		"[ -e / ] && false && [ -e / ]":                  fails,
		"[ -e /nowhere ] && [ -e / ]":                    fails,
		"f() { false | cat; }; f":                        fails,
		"f() { false; true; }; f || exit 1":              fails,
		"f() { false; true; }; f && true":                fails,
		"f() { for c in false true; do $c; done; }; if ! f; then exit 1; fi": fails,
		"(false; true) || exit 1":          fails,
		"{ false; true; } && true":         fails,
		"{ false; true; } | cat || exit 1": fails,
		": \"$(false)\"":                   fails,
		": `false`":                        fails,
		"export x=$(false)":                fails,
		"x=$(false)$(true)":                fails,
		"x=$(false; true)":                 fails,
		"x=$(false | cat)":                 fails,
		": $(: $(false))":                  fails,
		": $(false) || exit 1":             fails,
		": $(false) | cat":                 fails,
		"f() { local x=$(false); }; f":     fails,
		"for x in $(false); do :; done":    fails,
		"cat <(false)":                     fails,
		"cat <<E\n$(false)\nE":             fails,
		"time false | cat":                 fails,
		"false & true & wait":              fails,
		"false & a=$!; true & wait $a $!":  fails,
		"(false & wait)":                   fails,
		"false &>/dev/null && true":        fails,
		"false & while [ -e /proc/$! ]; do sleep 0.01; done; true & wait $!": "end fails",
		"sleep 60 & kill -9 $!; wait":                                        "end",
		"sleep 60 & kill -9 %1; wait":                                        "end",
		"false & wait $! || true; wait":                                      "end",
		"true & (wait); wait":                                                "end",
		"yes | cat | head -1":                                                "y end",
		"echo $(yes | head -1) `yes | head -1`":                              "y y end",
		"if yes | grep -q y; then echo found; fi":                            "found end",
		"! echo a | grep -q b":                                               "end",
		"! yes | grep -q y":                                                  fails,
		"head -1 <(yes)":                                                     "y end",
		"f() { yes; }; f 2>&1 | head -1":                                     "y end",
		"echo $(false || true) $([ -e /nowhere ] && echo there)":             "end",
		": $(false) || true":                                                 "end",
		"if [ -z \"$(false)\" ]; then echo empty; fi":                        fails,
		"f() { [ -e /nowhere ] && true; }; f || echo no":                     "no end",
		"f() { for c in false true; do $c && return; done; return 1; }; f":   "end",
		"{ false; echo in; } || true":                                        "in end",
		"set +e; f() { (exit 3); echo $? $(echo $?) | cat; }; f":             "3 3 end",
		"set -u; echo $# $(echo a # b\n) | cat; wait":                        "0 a end",
		"echo \"$(cat <<E\na\nE\n)\"":                                        "a end",
		"echo \"`echo \\\"a\\\" | cat`\"":                                    "a end",
		"echo é\\\n | cat \\\n && echo b\\\n\n":                              "é b end",
		"[ -e / ] && # why\n echo a":                                         "a end",
		">/dev/null echo $(echo a) | cat":                                    "end",
		"case a in a) true & ;; esac; wait":                                  "end",
		"echo $( (echo a) | cat) $(( $(echo 1) + 1 ))":                       "a 2 end",
		"if true; then { echo a; } | cat; fi":                                "a end",
		"f() { (echo a) }; f; for x in b; do (echo $x) && (echo c) done":     "a b c end",
	} {
		if got := run(t, text+"\necho end", Build); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestAShortIfEndsABuildWellButNotAVerification(t *testing.T) {
	const line = "[ -e /nowhere ] && true"
	if run(t, "true\n"+line, Build) != "" || run(t, line, Build) != fails || run(t, "true\n"+line, Verify) != fails {
		t.Error("only the last of a build's several lines is an if")
	}
}

func TestAScriptThatCouldHideAFailureIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"true\n./tests &":                       `"./tests", on its line 2: it runs in the background`,
		"{ ./tests; cp a b; } || exit 1":        `"./tests", on its line 1: bash goes on`,
		"echo `echo \\`date\\``":                "inner backquotes",
		"ls | while read t; do $t & done; wait": "`wait` inside it",
		"f() { ./tests & }; f | cat; wait":      "`wait` inside it",
		"(./tests &); wait":                     "`wait` inside it",
		"true\nif true; then":                   "is not a bash script: line 2",
	} {
		if _, err := Args(text, Build); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func TestARetryLoopFailsOnlyIfItsLastTryDoes(t *testing.T) {
	for text, want := range map[string]string{
		"for c in false true false; do $c | cat && break; echo $?; done":                  "1 end",
		"for c in false false; do $c && break; echo again; done":                          "again again fails",
		"f() { for c in $(echo false); do $c && break; true; done; true; }; f || echo no": "no end",
		"c=false; while :; do $c && break; c=true; done >/dev/null":                       "end",
	} {
		if got := run(t, text+"\necho end", Build); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestAFailureDoesNotPassForAnAnswer(t *testing.T) {
	for text, want := range map[string]string{
		"if bad | grep FAILED >/dev/null; then exit 1; fi":                                  fails,
		"! bad | grep FAILED >/dev/null":                                                    fails,
		"! bad | grep FAILED >/dev/null || exit 1":                                          fails,
		"f() { bad | grep FAILED >/dev/null; }; g() { f; }; if g; then exit 1; fi":          fails,
		"f() { false; true; }; if f; then exit 1; fi":                                       fails,
		"if (false; true); then exit 1; fi":                                                 fails,
		`test -z "$(false)" || exit 1`:                                                      fails,
		"false & kill -0 $! || true; wait":                                                  fails,
		"if ! false | cat; then echo other; fi":                                             "other end",
		"if false | grep -q x; then exit 1; fi":                                             fails,
		"if false | grep -q x; then echo yes; fi":                                           "end",
		"f() { false || return; true; }; if f; then exit 1; fi":                             "end",
		"c=false; f() { $c; true; }; while ! f; do c=true; done":                            "end",
		"sleep 60 & echo $! | (read -r job; kill -9 $job); wait":                            "end",
		`f() { test -z "$(false)"; }; f`:                                                    fails,
		"f() { for c in 1 2; do false && return; true; done; }; f":                          fails,
		"f() { for c in 1 2; do false && return; done; echo other; }; f":                    "other end",
		`f() { true $(echo a); echo "$_"; }; f`:                                             "a end",
		"sh -c 'kill -9 $$' & wait $!":                                                      fails,
		`[ -z "$(false)" ] || echo skipped`:                                                 "end",
		"bad | grep FAILED >/dev/null && exit 1 || true":                                    fails,
		"f() { false; return $?; }; g() { false; [ $? = 0 ]; }; if f || g; then exit 1; fi": "end",
		"bad | grep -q FAILED || passed=yes":                                                fails,
		"while bad | grep -q FAILED; do exit 1; done":                                       fails,
		`trap 'kill $server || true' EXIT; sh -c 'kill -9 $$' & wait`:                       fails,
		"f() { false; status=$?; return $status; }; if f; then exit 1; fi":                  "end",
		"n=$(bad | grep -c FAILED) || true; echo $n":                                        "1 end",
		"alias say=echo\nsay a":                                                             "a end",
	} {
		if got := run(t, "bad() { echo FAILED; false; }\n"+text+"\necho end", Build); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestASearchMayFindNothingButAFailureIsNoAnswer(t *testing.T) {
	for text, want := range map[string]string{
		"bad | grep FAILED >/dev/null || passed=yes":                 fails,
		"bad | awk '/FAILED/ {n++} END {exit !n}' || passed=yes":     fails,
		"bad | grep -v noise || echo again":                          "FAILED again end",
		"false | sh || echo other":                                   "other end",
		`test -z "$(grep TODO /dev/null)" || exit 1`:                 "end",
		`test -z "$(echo a | grep b)"`:                               "end",
		`[ "$(grep a $(echo /dev/null) | grep -v b | wc -l)" = 0 ]`:  "end",
		`test -z "$(grep TODO /nowhere)" || exit 1`:                  fails,
		`test -z "$(false | grep FAILED)" || exit 1`:                 fails,
		`if [ -n "$(false)" ]; then exit 1; fi`:                      fails,
		`if [ -n "$(false | grep FAILED)" ]; then exit 1; fi`:        fails,
		`[ -n "$(false)" ] && exit 1`:                                fails,
		`if [ -n "$(false; cat /nowhere)" ]; then exit 1; fi`:        fails,
		`[ -n "$(true)" ] && exit 1`:                                 "end",
		`if [ -n "$(echo a)" ]; then echo yes; fi`:                   "yes end",
		`if [ -n "$(false || true)" ]; then exit 1; fi`:              "end",
		`if [ -n "$(echo a | grep b)" ]; then exit 1; fi`:            "end",
		`if [ -x "$(command -v no-such)" ]; then exit 1; fi`:         "end",
		`if [ "$(ls /nowhere | wc -l)" != 0 ]; then exit 1; fi`:      "end",
		`if [ "$(no-such -V 2>/dev/null)" != 1 ]; then echo get; fi`: "get end",
		`c=false; until [ -n "$($c a)" ]; do c=echo; done`:           "end",
	} {
		if got := run(t, "bad() { echo FAILED; false; }\n"+text+"\necho end", Build); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestKillingOneJobExcusesNoOther(t *testing.T) {
	for text, want := range map[string]string{
		"sh -c 'kill -9 $$' & kill $server; wait":         fails,
		"sh -c 'kill -9 $$' & kill -s KILL $server; wait": fails,
		"{ sleep 0.2; false; } & kill $server":            "end fails",
		"sleep 5 | sleep 5 >&- & kill %1 %2; wait":        "end",
		"trap 'kill $server' EXIT":                        "end",
	} {
		if got := run(t, "sleep 5 >&- & server=$!\n"+text+"\necho end", Build); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestTheChecksNeitherHideAFailureNorMakeOne(t *testing.T) {
	for text, want := range map[string]string{
		`if grep -q FAILED <<<"$(bad)"; then exit 1; fi`:                                    fails,
		`grep FAILED <(bad) >/dev/null || passed=yes`:                                       fails,
		`if grep -q FAILED <<<"$(echo fine)"; then exit 1; fi`:                              "end",
		`grep -q a <(echo a; sleep 0.3; false) || passed=yes`:                               fails,
		`grep -q a <(echo a; sleep 0.3; false)`:                                             fails,
		`grep -q a <(echo a; sleep 0.3)`:                                                    "end",
		`if ! out=$(bad); then echo $out; fi`:                                               "FAILED end",
		"if bad | grep FAILED | head -1 >/dev/null; then exit 1; fi":                        fails,
		"if echo fine | grep FAILED | head -1; then exit 1; fi":                             "end",
		"f() { false; true; }; f && exit 1 || echo clean":                                   fails,
		"{ sleep 0.1; echo a; } & for j in $(jobs -p); do wait $j; done":                    "a end",
		"sleep 60 & kill $(jobs -p)":                                                        "end",
		"sleep 60 & jobs -p | xargs kill":                                                   "end",
		"sleep 60 & kill $!; (false &); wait":                                               "end fails",
		"(true & false & sleep 0.1; wait -n)":                                               fails,
		"f() { true & wait; }; f | cat":                                                     "end",
		"server=$(sleep 60 >&- & echo $!); kill $server":                                    "end",
		`set +e +o pipefail; f() { false | cat; [ "${PIPESTATUS[0]}" = 0 ] || exit 1; }; f`: fails,
		`IFS=$'\n\t'; false & kill -0 $! || true; wait`:                                     fails,
		`exec true "$(false)"`:                                                              fails,
		`f() { case $(false) in *) return 0;; esac; }; f`:                                   "end fails",
		`set +e; exec true "$(false)"`:                                                      "",
		`f() { echo "$(echo $1)" | cat; true; }; export -f f; bash -c 'f a'`:                "a end",
		`f() { false; case $? in 1) return 1;; esac; }; export -f f; bash -c f`:             fails,
		`echo "$(printf 'a\134nb')"`:                                                        `a\nb end`,
		"set -E; trap 'exit 1' ERR; yes | head -1":                                          "y end",
		"set -E; trap 'echo trapped' ERR; false | cat":                                      "trapped fails",
		"tee >(false) </dev/null; wait $! || true":                                          fails,
		"exec > >(cat)": "end",
	} {
		// A process substitution may fail before its command ends, or after.
		if got := run(t, "bad() { echo FAILED; false; }\n"+text+"\necho end", Build); got != want && !(want == fails && got == "end fails") {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
	if got := run(t, "tee >(cat) </dev/null", Build); !strings.Contains(got, "wait $!") {
		t.Errorf("a writer that nothing waits for gave %q", got)
	}
}

func TestSoundScriptsDoWhatTheyDid(t *testing.T) {
	bySh, _ := exec.Command("sh", "-c", `echo "a\tb"`).Output()
	echoed := strings.Join(strings.Fields(string(bySh)), " ") + " end"
	for text, want := range map[string]string{
		`printf '%s\n' "$(echo "a\tb")"`:                                                              echoed,
		"if ! echo x | grep x | cmp -s - /dev/null; then echo differs; fi":                            "differs end",
		"(sleep 0.1 & wait -n || true)":                                                               "end",
		"read v < <(echo 1; sleep 0.1; false) || true; wait":                                          "end",
		`if [ -n "$(cd / && grep TODO dev/null)" ]; then exit 1; fi`:                                  "end",
		`if [ -n "$(cd / && ls no-such)" ]; then exit 1; fi`:                                          "end",
		`if [ -n "$(false && grep TODO /dev/null)" ]; then exit 1; fi`:                                fails,
		`if [ $(expr 4 % 2) = 0 ]; then echo even; fi`:                                                "even end",
		"fleetwave_patience=0; sleep 60 & x=$!; tail -f /dev/null --pid $$ >/dev/null 2>&1 & kill $x": "end fails",
	} {
		if got := run(t, text+"\necho end", Build); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestASubstitutionThatOutlivesTheScriptIsNotTakenForASuccess(t *testing.T) {
	const slow = "echo a; while [ -e /proc/$PPID ]; do sleep 0.1; done; false"
	for text, want := range map[string]string{
		"grep -q a <(" + slow + ")":                 "end fails",
		"grep -q a <({ " + slow + "; } || true)":    "end",
		"read -r line < <(" + slow + ") || true":    "end",
		"grep -q a <(sh -c 'echo a; kill $$' || :)": "end",
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			if got := run(t, text+"\necho end", Build); got != want {
				t.Errorf("%q gave %q, want %q", text, got, want)
			}
		})
	}
}

func TestATrapExcusesOnlyTheJobsThatItKills(t *testing.T) {
	for trap, want := range map[string]string{
		`'kill $server'`:          "end fails",
		`"kill $server"`:          "end fails",
		`'kill $server $tests'`:   "end",
		`'kill $server; kill $!'`: "end",
		`'kill $(jobs -p)'`:       "end",
		`'kill %1 %2'`:            "end",
		`'jobs -p | xargs kill'`:  "end",
		`"jobs -p | xargs kill"`:  "end",
		`stop`:                    "end",
	} {
		text := "fleetwave_patience=0; stop() { kill $server $tests; }; sleep 5 >&- & server=$!; trap " + trap + " EXIT\n" +
			"{ while [ -e /proc/$PPID ]; do sleep 0.1; done; false; } & tests=$!\necho end"
		if got := run(t, text, Build); got != want {
			t.Errorf("with the trap %s it gave %q, want %q", trap, got, want)
		}
	}
}

func TestAFailureDoesNotChooseTheBranchThatPassesACheck(t *testing.T) {
	for text, want := range map[string]string{
		"if crash | grep FAILED; then exit 1; fi":                          fails,
		"if crash | grep FAILED; then echo no; die; fi":                    fails,
		"if ! crash | grep FAILED; then :; else exit 1; fi":                fails,
		"! crash | grep -q FAILED":                                         fails,
		"! crash | grep -q FAILED || die":                                  fails,
		"crash | grep -q FAILED && die || true":                            fails,
		"if echo a | grep b | grep c; then exit 1; fi":                     "end",
		"if ls /nowhere | grep x; then exit 1; fi":                         "end",
		"if ! crash | grep -q 1.2; then echo install; fi":                  "install end",
		"for i in 1; do if crash | grep -q up; then break; fi; done":       "end",
		`[ -z "$(crash)" ] || die why`:                                     fails,
		`[ -n "$(crash)" ] && die why`:                                     fails,
		`[ -z "$(crash)" ] || bad=1`:                                       fails,
		`[ -n "$(crash)" ] || echo install`:                                "install end",
		`[ -z "$(command -v no-such)" ] || echo has`:                       "end",
		`for i in 1; do [ -z "$(crash)" ] || break; done`:                  "end",
		`if [ -n "$(ls / | xargs false)" ]; then exit 1; fi`:               fails,
		`if [ -n "$(find / -maxdepth 0 -exec false {} +)" ]; then die; fi`: fails,
		"false & true & wait $!; exit 0":                                   fails,
		"false & true & wait $!; exec true":                                fails,
		"true & true & wait $!; exit 0":                                    "",
		"false & true & wait $!; exit $?":                                  fails,
		"true & true & wait; exit 0":                                       "",
		"sleep 9 >&- & trap 'kill $!' EXIT; exit 0":                        "",
		"for c in false true; do $c && { echo got; break; }; done":         "got end",
		"for c in false false; do $c && { echo got; break; }; done":        fails,
		"for c in false true; do $c && continue; echo $c; done":            "false end",
	} {
		if got := run(t, "crash() { return 139; }; die() { exit 1; }\n"+text+"\necho end", Build); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestStricterChecksSpareSoundScripts(t *testing.T) {
	for text, want := range map[string]string{
		"f() { if false | grep -q ok; then return; fi; echo no; }; f":                                    "no end",
		`if [ -n "$(ls /dev/null | xargs grep -l a)" ]; then exit 1; fi`:                                 "end",
		`if [ -n "$(find /dev/null -exec grep -l a {} +)" ]; then exit 1; fi`:                            "end",
		`die() { exit 1; }; [ -z "$(ls /nowhere)" ] || die`:                                              "end",
		`if [ "$(ls /nowhere | wc -l | xargs)" != 0 ]; then exit 1; fi`:                                  "end",
		`if [ -z "$(cat /nowhere | sha256sum)" ]; then exit 1; fi`:                                       "end",
		`sleep 60 >&- & db=$!; trap 'sh -c "kill $db"; while [ -e /proc/$db ]; do sleep 0.1; done' EXIT`: "end",
		"f() { false | grep -q ok && return || echo no; }; f":                                            "no end",
		"! false | grep -q x || v=1":                                                                     "end",
		`if [ -n "$(ls /nowhere | xargs -r basename)" ]; then exit 1; fi`:                                "end",
		"for i in 1; do true && { false && true; break; }; done":                                         fails,
	} {
		if got := run(t, text+"\necho end", Build); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestACommandThatSavesItsOutputForACheckMustNotFail(t *testing.T) {
	for text, want := range map[string]string{
		"if crash >log && grep FAILED log; then exit 1; fi":                       fails,
		`if true && crash >"$log" 2>&1 && grep FAILED <${log}; then die; fi`:      fails,
		"if crash | tee log && grep FAILED log; then die; fi":                     fails,
		"if crash >log && true && [ -s log ]; then die; fi":                       fails,
		`if out=$(crash) && echo "$out" | grep FAILED; then die; fi`:              fails,
		"crash >log && grep FAILED log && die || true":                            fails,
		"if echo FAILED >log && grep -q FAILED log; then die; fi":                 fails,
		"if echo fine >log && grep FAILED log; then die; fi":                      "end",
		"if crash && grep TODO log; then die; fi":                                 "end",
		"if crash >/dev/null && grep TODO /dev/null; then die; fi":                "end",
		"if crash >>log && false >>log; then die; fi":                             "end",
		"if crash >log && grep up log; then echo up; fi":                          "end",
		"if grep TODO /dev/null >log && grep -v ok log; then die; fi":             "end",
		`if tool=$(command -v no-such) && "$tool" -V | grep old; then die; fi`:    "end",
		`if v=$(crash 2>/dev/null) && [ "$v" = old ]; then die; fi`:               "end",
		`if hits=$(echo a | grep b) && [ -n "$hits" ]; then die; fi`:              "end",
		`lsof() { return 1; }; if v=$(lsof -ti :80) && [ -n "$v" ]; then die; fi`: "end",
		`lsof() { echo 1; }; if v=$(lsof -ti :80) && [ -n "$v" ]; then die; fi`:   fails,
		`fuser() { return 1; }; v=$(fuser 80/tcp) && [ -n "$v" ] && die || true`:  "end",
		`v=$(crash || true) && [ -n "$v" ] && die || true`:                        "end",
		"set +e; if crash >log && grep FAILED log; then die; fi":                  "end",
		"for i in 1; do crash >log && grep -q up log && break || true; done":      "end",
	} {
		if got := run(t, "cd $TMPDIR; log=log; crash() { return 139; }; die() { exit 1; }\n"+text+"\necho end", Build); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestAFunctionThatOnlySearchesMayFindNothing(t *testing.T) {
	for body, want := range map[string]string{
		"grep TODO /dev/null":              "end",
		"grep TODO /dev/null | grep -v ok": "end",
		"ls / | sh -c false":               fails,
		"false 2>/dev/null":                fails,
		"grep TODO /nowhere":               fails,
		"false | grep TODO":                fails,
		"false; grep TODO /dev/null":       fails,
		`grep TODO /dev/null $(false)`:     fails,
	} {
		if got := run(t, "todos() { "+body+`; }; if [ -n "$(todos)" ]; then exit 1; fi; echo end`, Build); got != want {
			t.Errorf("%q gave %q, want %q", body, got, want)
		}
	}
}

func TestAJobThatOutlivesATrapIsJudgedByItsStatus(t *testing.T) {
	for text, want := range map[string]string{
		"job 0 & trap 'touch stop || kill $!' EXIT":            "end",
		"job 0 & trap 'echo $?; touch stop || kill $!' 0 INT":  "end 0",
		"job 0 & trap 'touch stop || kill $!' EXIT; exit 0":    "",
		"job 1 & trap 'touch stop || kill $!' EXIT":            "end fails",
		"job 0 & trap 'touch stop || kill $!' EXIT; false":     fails,
		"job 0 & trap 'touch stop || kill $!; false; :' EXIT":  "end fails",
		"job 0 & trap 'touch stop || kill $! # in order' EXIT": "end",
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			const job = `cd $TMPDIR; job() { until [ -e stop ] || [ ! -e /proc/$$ ]; do sleep 0.05; done; sleep 3; exit $1; }; `
			if got := run(t, job+text+"\necho end", Build); got != want {
				t.Errorf("%q gave %q, want %q", text, got, want)
			}
		})
	}
}

func TestAnEscapeInOneEchoChangesNoOthersData(t *testing.T) {
	bySh, _ := exec.Command("sh", "-c", `echo "a\tb"`).Output()
	echoed := strings.Join(strings.Fields(string(bySh)), " ")
	for _, line := range []string{`echo "a\tb"`, `set -x; echo "a\tb" 2>&1`, `>&1 x=1 echo 'a\tb' | cat`, `f() { echo "a\tb$(true)"; }; f`, `echo $(echo "a\tb")`} {
		if got, want := run(t, line+`; echo "$(printf 'a\134nb')"`, Build), echoed+` a\nb`; got != want {
			t.Errorf("%q gave %q, want %q", line, got, want)
		}
	}
}

func TestToSleepDoesNotDealWithTheFailureOfALastTry(t *testing.T) {
	for text, want := range map[string]string{
		"for c in false false; do $c && break || sleep 0; done":                                       fails,
		"for c in false false; do $c && break || { echo $?; sleep 0; }; done":                         "1 1 fails",
		"for c in false; do $c && break || (echo again && sleep 0); done":                             "again fails",
		"f() { for c in false; do $c && return 0 || sleep 0; done; }; f":                              fails,
		"for c in false true; do $c && break || false && break || sleep 0; done":                      "end",
		"for c in 1; do false && break || sleep 0; if true; then break; fi; done":                     "end",
		"for c in false; do if false; then continue; fi; $c && break || sleep 0; done":                fails,
		"for c in false true; do $c || continue; $c && break || sleep 0; done":                        "end",
		"f() { for c in false; do true || return 1; $c && break || sleep 0; done; }; f":               fails,
		"f() { for c in false; do $c && break || sleep 0; true && return; done; }; f":                 "end",
		"f() { for c in false true; do $c && return || $c && break || sleep 0; done; }; f":            "end",
		"f() { for c in false; do $c && return || sleep 0; if true; then break; fi; done; }; f":       "end",
		"for a in 1; do for c in false true; do $c && continue 2; $c && break || sleep 0; done; done": "end",
		"for c in false; do while :; do break; done; $c && break || sleep 0; done":                    fails,
		"for c in false; do $c && break || sleep 0; for j in 1; do break 2; done; done":               "end",
		"for c in false true false; do $c && break || sleep 0; done":                                  "end",
		"for c in false true; do $c | cat && { echo got; break; } || sleep $(echo 0); done":           "got end",
		"for c in false true; do $c $(echo a) && break || sleep 0; done":                              "end",
		"(for c in false; do $c && break || sleep 0; done) || echo without":                           "without end",
		"f() { for c in false; do $c && return || sleep 0; done; echo other; }; f":                    "other end",
		"for c in false; do $c && break || true; sleep 0; done":                                       "end",
		"for c in 1; do [ -e /nowhere ] && break || sleep 0; done":                                    "end",
		`if [ -n "$(ls / | sh /nowhere)" ]; then exit 1; fi`:                                          fails,
		`if [ -n "$(ls /nowhere | sh -c cat)" ]; then exit 1; fi`:                                     "end",
	} {
		if got := run(t, text+"\necho end", Build); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestAJobThatEndsWhileAnotherIsAwaitedIsJudgedToo(t *testing.T) {
	for status, want := range map[string]string{"0": "end", "1": "end fails"} {
		t.Run(status, func(t *testing.T) {
			t.Parallel()
			// The second job ends once the script is waiting for the first, and the first once the second has gone.
			text := `cd $TMPDIR; await() { until [ -s $1 ] || [ ! -e /proc/$$ ]; do sleep 0.05; done; }; trap 'kill $server' EXIT; sleep 60 >&- & server=$!
{ await second; while [ -e /proc/$(<second) ]; do sleep 0.05; done; } &
{ await awaited; echo $BASHPID >second; exit ` + status + `; } &
eval "own_$(declare -f fleetwave_ends_soon)"; fleetwave_ends_soon() { echo yes >awaited; own_fleetwave_ends_soon "$@"; }
echo end`
			if got := run(t, text, Build); got != want {
				t.Errorf("it gave %q, want %q", got, want)
			}
		})
	}
}
