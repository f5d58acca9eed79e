package fleet

import "testing"

func TestAQueryMustNameTheBuildOrItsHosts(t *testing.T) {
	for query, want := range map[string]bool{`a{b="$build"}`: true, `a{b="${build}"}`: true, `a{h=~"${hosts}"}`: true, `a[$window]`: false} {
		if tellsBuildsApart(query) != want {
			t.Errorf("%s is accepted: %t", query, !want)
		}
	}
}
