# Reads the events of `go test -json`. Prints each package's result, the first errors and the last lines of each test whose result is in $bad, and the counts.
def key: "\(.Package) \(.Test)";
def lines: map(.Output // empty | rtrimstr("\n") | select(test("^(PASS|=== |[?] |\\s*$)") | not));

(map(select(.Test and (.Action | IN($bad[]))) | {key: key, value: true}) | from_entries) as $shown
| (map(select(.Test == null)) | lines[]),
  (map(select($shown[key])) | group_by(key)[] | "---- \(.[0] | key)", (lines | (.[:-40] | map(select(test("FAIL: |DATA RACE|_test\\.go:\\d+: "))) | .[:10][]), .[-40:][])),
  ([.[] | select(.Test) | .Action] as $all | def n(a): $all | map(select(. == a)) | length;
    "\($name): \(n("pass")) passed, \(n("fail")) failed, \(n("skip")) skipped")
