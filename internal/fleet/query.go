package fleet

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fleetwave/fleetwave/api"
)

// A Query is what Prometheus's own parser shows about a comparison.
type Query struct {
	// LooksBack is how far into the past it sees, besides $window and the ranges that ShortenRanges can shorten.
	LooksBack time.Duration
	// Pause is how long rollouts pause after a bad build for its sake, if that is not for LooksBack.
	Pause time.Duration
	// Unreadable says why it may see further than that. It is empty if it cannot, or if the file states looks_back.
	Unreadable string
	// UsesWindow means that it has $window, and Shortens that it has a range that can be shortened.
	UsesWindow, Shortens bool
	// ByHosts means that it selects the hosts that it is about. OnlyByBuild means that all of its series are labelled with the build.
	ByHosts, OnlyByBuild bool
	// Series are all whose samples must be from after a switch. One without a variable may be joined to one that has it.
	Series []Series
	// HostLabels are the labels by which it selects hosts.
	HostLabels []HostLabel

	// misusesHosts means that a label is compared with $hosts as if that were one name.
	misusesHosts bool
}

// A Series is one selector of a query.
type Series struct {
	// Selector has the query's variables in it.
	Selector string
	// InWindow means that all samples of $window are read, and Range is a fixed range that can be shortened. With neither, the
	// latest sample is read, however old that is.
	InWindow bool
	Range    time.Duration
	// NeedsTwoSamples is true under a function such as rate.
	NeedsTwoSamples bool
	// TargetLabels are those that tell apart the targets from which its series come.
	TargetLabels []string
}

// A HostLabel is a label that a query matches against $hosts.
type HostLabel struct {
	// Matcher is the comparison as it is written, and Selectors are those that have it. Both have the query's variables in them.
	Name, Matcher string
	Selectors     []string
	pattern       string
}

// Names returns a function that reports whether a value of the label stands for a host.
func (l HostLabel) Names(host, build string) func(value string) bool {
	pattern := strings.NewReplacer(hostsMark, regexp.QuoteMeta(host), buildMark, build).Replace(l.pattern)
	matcher, err := labels.NewMatcher(labels.MatchRegexp, l.Name, pattern)
	return func(value string) bool { return err == nil && matcher.Matches(value) }
}

// These stand for the variables while a query is parsed.
const (
	buildMark, hostsMark = "fleetwave0build0", "fleetwave0hosts0"
	windowMark           = 987654321 * time.Millisecond
)

var (
	promQL = parser.NewParser(parser.Options{EnableExperimentalFunctions: true})
	unmark = strings.NewReplacer(buildMark, "${build}", hostsMark, "${hosts}")
	// computedName matches a name with a colon, which Prometheus reserves for recording rules, or one with a duration, as in errors_rate30m.
	computedName = regexp.MustCompile(`:|(?:[a-z]{3}|_)\d+[smhdw](?:_|$)`)
)

// keepsItsScale has the functions whose result has the same unit over any range. A sum, a count or an increase over a shorter one is smaller.
var keepsItsScale = []string{
	"rate", "irate", "deriv", "idelta", "avg_over_time", "min_over_time", "max_over_time", "quantile_over_time", "last_over_time",
	"stddev_over_time", "stdvar_over_time", "mad_over_time",
}

// ShortenRanges returns a query, whose variables have been filled in, with no range longer than the given one where that keeps its meaning.
func ShortenRanges(text string, to time.Duration) string {
	expr, err := promQL.ParseExpr(text)
	if err != nil {
		return text
	}
	changed := false
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			if s := readSpan(selector, path); s.canBeShortened() && s.ofSelector > to {
				path[len(path)-1].(*parser.MatrixSelector).Range, changed = to, true
			}
		}
		return nil
	})
	if !changed {
		return text
	}
	return expr.String()
}

// ReadQuery also takes a command, which shows nothing, and a query in another dialect.
func ReadQuery(c *api.Comparison) Query {
	q := Query{Unreadable: "it is a command", UsesWindow: true}
	if len(c.Command) == 0 {
		q = parseQuery(c.Query, c.LooksBackMs == nil)
	}
	if c.OnlyPauses {
		q.Pause, q.Unreadable = Millis(c.GetLooksBackMs()), ""
	} else if c.LooksBackMs != nil {
		q.LooksBack, q.Unreadable = max(q.LooksBack, Millis(*c.LooksBackMs)), ""
	}
	return q
}

// parseQuery counts offsets only on request. One may fetch a yardstick, such as last week's figure, and then only the file can tell.
func parseQuery(text string, countOffsets bool) Query {
	q := Query{UsesWindow: hasVariable(text, "window")}
	expr, err := promQL.ParseExpr(FillInQuery(text, map[string]string{
		"build": buildMark, "hosts": hostsMark, "window": model.Duration(windowMark).String(),
	}))
	if err != nil {
		_, problem, _ := strings.Cut(err.Error(), "parse error: ")
		q.Unreadable = fmt.Sprintf("it is not PromQL (%s)", unmark.Replace(cmp.Or(problem, err.Error())))
		q.ByHosts = hasVariable(text, "hosts")
		return q
	}
	q.OnlyByBuild = true
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			q.addSelector(selector, readSpan(selector, path), countOffsets)
		}
		return nil
	})
	return q
}

// A span is the time over which one selector is read.
type span struct {
	ranges, offsets time.Duration // ranges leaves out $window
	unreadable      string
	// ofSelector is the selector's own range, or zero, and function is the innermost one around it.
	ofSelector time.Duration
	function   string
	inSubquery bool
}

func readSpan(selector *parser.VectorSelector, path []parser.Node) (s span) {
	s.shift(selector.OriginalOffset, selector.OriginalOffsetExpr, selector.Timestamp)
	for _, node := range path {
		switch node := node.(type) {
		case *parser.Call:
			s.function = node.Func.Name
		case *parser.MatrixSelector:
			s.ofSelector = node.Range
			s.widen(node.Range, node.RangeExpr)
		case *parser.SubqueryExpr:
			s.inSubquery = true
			s.widen(node.Range, node.RangeExpr)
			s.shift(node.OriginalOffset, node.OriginalOffsetExpr, node.Timestamp)
		}
	}
	if s.inSubquery && s.ofSelector == 0 {
		s.unreadable = cmp.Or(s.unreadable, "its subquery begins with a sample that may be a whole scrape interval old")
	}
	return s
}

func (s span) canBeShortened() bool {
	return s.ofSelector > 0 && s.ofSelector != windowMark && !s.inSubquery && s.offsets == 0 && s.unreadable == "" && slices.Contains(keepsItsScale, s.function)
}

func (s *span) widen(by time.Duration, computed *parser.DurationExpr) {
	if computed != nil {
		s.unreadable = "it computes a range"
	} else if by != windowMark {
		s.ranges += by
	}
}

func (s *span) shift(by time.Duration, computed *parser.DurationExpr, at *int64) {
	if computed != nil || at != nil || by == windowMark {
		s.unreadable = "it asks about another time"
	} else {
		s.offsets += by
	}
}

func (q *Query) addSelector(selector *parser.VectorSelector, s span, countOffsets bool) {
	byHosts, byBuild, shortened := false, false, time.Duration(0)
	if s.canBeShortened() {
		q.Shortens, shortened, s.ranges = true, s.ofSelector, 0
	}
	plain := unmark.Replace((&parser.VectorSelector{Name: selector.Name, LabelMatchers: selector.LabelMatchers}).String())
	targetLabels := []string{"job", "instance"}
	for _, m := range selector.LabelMatchers {
		if strings.Contains(m.Value, hostsMark) && m.Type == labels.MatchRegexp && model.LegacyValidation.IsValidLabelName(m.Name) {
			q.addHostLabel(m, plain)
			targetLabels = append(targetLabels, m.Name)
		}
		if m.Name == model.MetricNameLabel && computedName.MatchString(m.Value) {
			s.unreadable = m.Value + " may come from a recording rule"
		}
		if strings.Contains(m.Value, hostsMark) {
			byHosts = byHosts || m.Type == labels.MatchRegexp
			q.misusesHosts = q.misusesHosts || m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual
		}
		byBuild = byBuild || strings.Contains(m.Value, buildMark) && (m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp)
	}
	if q.LooksBack = max(q.LooksBack, s.ranges); countOffsets {
		q.LooksBack = max(q.LooksBack, s.ranges+s.offsets)
	}
	q.Unreadable = cmp.Or(q.Unreadable, s.unreadable)
	q.ByHosts, q.OnlyByBuild = q.ByHosts || byHosts, q.OnlyByBuild && byBuild

	// Any other fixed range is simply waited out.
	inWindow := s.ofSelector == windowMark
	if s.offsets == 0 && selector.Timestamp == nil && (inWindow || shortened > 0 || s.ofSelector == 0) {
		q.Series = append(q.Series, Series{
			Selector: plain, InWindow: inWindow, Range: shortened, TargetLabels: targetLabels,
			NeedsTwoSamples: s.ofSelector > 0 && !strings.HasSuffix(s.function, "_over_time"),
		})
	}
}

func (q *Query) addHostLabel(m *labels.Matcher, selector string) {
	matcher := unmark.Replace(m.String())
	i := slices.IndexFunc(q.HostLabels, func(l HostLabel) bool { return l.Matcher == matcher })
	if i < 0 {
		i, q.HostLabels = len(q.HostLabels), append(q.HostLabels, HostLabel{Name: m.Name, Matcher: matcher, pattern: m.Value})
	}
	q.HostLabels[i].Selectors = append(q.HostLabels[i].Selectors, selector)
}

// MostLookBack is the longest look-back for which a policy's deadline has room. Each wave waits it out, and after a rollback so does the
// start. A retry may get a second wave, and a quarter of the time is left for the hosts to fetch and to switch.
func MostLookBack(p *api.Policy) time.Duration {
	waves := time.Duration(max(len(p.GetWavesPercent()), 2))
	spare := TimeAllowed(p) - time.Duration(len(p.GetWavesPercent()))*Millis(p.GetBakeMs())
	return max(0, spare*3/4/(waves+1)).Truncate(time.Second)
}

// checkEvidence refuses a comparison that could let a wave pass on other hosts' figures, or on those from before its own switched.
// Entry is how messages name the comparison.
func checkEvidence(entry string, c *api.Comparison, policy *api.Policy) error {
	switch q, most := ReadQuery(c), MostLookBack(policy); {
	case c.Query == "" && len(c.Command) == 0: // CheckService says so.
	case q.misusesHosts:
		return fmt.Errorf(`%s.query of %s takes $hosts for one name, but it is a pattern: write host=~"$hosts"`, entry, c.Name)
	case c.MaxRatio != nil && !q.ByHosts:
		return fmt.Errorf(`%s.query of %s has a max_ratio, so it must select its hosts, as in host=~"$hosts": `+
			"$build cannot tell new settings from old ones", entry, c.Name)
	case q.Unreadable != "":
		return fmt.Errorf("%s.looks_back is missing from %s, and cannot be read, since %s: "+
			"say how far it sees into the past besides the bake so far, as in 0s or 5m", entry, c.Name, q.Unreadable)
	case q.LooksBack > most:
		return fmt.Errorf("%s looks back for %v, which each wave must wait out, and rollout.deadline has room for %v: "+
			"use $window or rate, a shorter range or fewer waves", entry, q.LooksBack, most)
	}
	return nil
}
