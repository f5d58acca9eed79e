package fleet

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestOnlyFetchingExternalFilesChangesTheDigestOfTheCommands(t *testing.T) {
	digest := func(submodules, lfs api.Source_External) string {
		return CommandsDigest(&api.Source{BuildCommand: "make", Output: "out", Submodules: submodules, Lfs: lfs})
	}
	const fetch, omit = api.Source_EXTERNAL_FETCH, api.Source_EXTERNAL_OMIT
	former := digestOfTexts([]string{"make", "", "out"})
	if digest(0, 0) != former || digest(omit, omit) != former {
		t.Error("builds of a service that fetches nothing would be made again")
	}
	if all := map[string]bool{former: true, digest(fetch, 0): true, digest(0, fetch): true, digest(fetch, fetch): true}; len(all) != 4 {
		t.Error("a build without its external files would count")
	}
}

func TestOnlyBuildersFetchExternalFiles(t *testing.T) {
	for _, src := range []*api.Source{{Lfs: api.Source_EXTERNAL_FETCH}, {Submodules: api.Source_EXTERNAL_FETCH}, {BuildCommand: "make", Lfs: 7}} {
		if checkExternal(src) == nil {
			t.Errorf("%v is accepted", src)
		}
	}
}
