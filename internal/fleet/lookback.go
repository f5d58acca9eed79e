package fleet

import (
	"regexp"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fleetwave/fleetwave/api"
)

// AssumedLookBack is how far a comparison is taken to look back if it does not show that. It is also the most that is read from a
// query: a longer pause between rollouts would make commits miss their 30 minutes, so the service file must ask for it.
const AssumedLookBack = 15 * time.Minute

// queryRange matches the duration in a query's rate(x[10m]) or f(x)[10m:30s].
var queryRange = regexp.MustCompile(`\[\s*(\d\w*)`)

// rangeInName matches the duration with which a recording rule's name usually ends, as in errors_rate30m.
var rangeInName = regexp.MustCompile(`(?:[a-z]{3}|[_:])(\d+[mhdw])\b`)

// recordingRule matches a name such as job:errors:rate5m, once the query's strings and ranges are gone.
var recordingRule, stringsAndRanges = regexp.MustCompile(`\w:\w`), regexp.MustCompile(`"(\\.|[^"\\])*"|'(\\.|[^'\\])*'|\[[^\]]*\]`)

// SelectsByBuild reports whether a comparison tells builds apart by their labels, and not by the hosts that run them now.
func SelectsByBuild(c *api.Comparison) bool { return hasVariable(c.Query, "build") }

// SelectsByHosts reports whether a comparison's query names the hosts that it is about.
func SelectsByHosts(c *api.Comparison) bool { return hasVariable(c.Query, "hosts") }

// LooksBack returns how far into the past a comparison sees, besides $window. A command does not show that, and nor does a series that
// a recording rule may have made.
func LooksBack(c *api.Comparison) time.Duration {
	if c.LooksBackMs != nil {
		return Millis(*c.LooksBackMs)
	}
	hasRange := hasVariable(c.Query, "window") || queryRange.MatchString(c.Query)
	hidden := !hasRange || recordingRule.MatchString(stringsAndRanges.ReplaceAllString(c.Query, ""))
	if hidden && !SelectsByBuild(c) {
		return AssumedLookBack
	}
	return min(longestRange(c.Query), AssumedLookBack)
}

// UnstatedLookBack returns a query's range if LooksBack does not allow for it, although earlier builds show in it. Otherwise it is zero.
func UnstatedLookBack(c *api.Comparison) time.Duration {
	if longest := longestRange(c.Query); c.LooksBackMs == nil && !SelectsByBuild(c) && longest > AssumedLookBack {
		return longest
	}
	return 0
}

func longestRange(query string) (longest time.Duration) {
	inNames := rangeInName.FindAllStringSubmatch(stringsAndRanges.ReplaceAllString(query, ""), -1)
	for _, match := range append(queryRange.FindAllStringSubmatch(query, -1), inNames...) {
		if d, err := model.ParseDuration(match[1]); err == nil {
			longest = max(longest, time.Duration(d))
		}
	}
	return longest
}
