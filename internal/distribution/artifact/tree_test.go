package artifact

import (
	"fmt"
	"path"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// chainedLinks is a valid manifest in which many links lead into one chain, each step of which is long.
func chainedLinks(heads int) []byte {
	var files []File
	for i := range maxLinkHops - 1 {
		target := fmt.Sprintf("chain%02d/", i+1) + strings.Repeat("x/", 1000)
		files = append(files, File{Path: fmt.Sprintf("chain%02d", i), Kind: Symlink, Target: target})
	}
	for i := range heads {
		files = append(files, File{Path: fmt.Sprintf("head%06d", i), Kind: Symlink, Target: "chain00"})
	}
	return appendHeader(nil, files, MinChunkBytes)
}

// The test measures allocation instead of time, because that does not depend on how busy the machine is.
func TestChainedLinksCostNoMoreThanTheirLength(t *testing.T) {
	manifest := chainedLinks(1)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := ParseManifest(manifest)
	runtime.ReadMemStats(&after)
	check(t, err)
	if used := after.TotalAlloc - before.TotalAlloc; used > 100*uint64(len(manifest)) {
		t.Errorf("checking %d bytes allocated %d", len(manifest), used)
	}
}

func BenchmarkChainedLinks(b *testing.B) {
	for _, heads := range []int{1, 1000, MaxFiles - maxLinkHops} {
		manifest := chainedLinks(heads)
		b.Run(fmt.Sprint(len(manifest), " bytes"), func(b *testing.B) {
			for b.Loop() {
				if _, err := ParseManifest(manifest); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// followSlowly is the plain way to follow a link. It returns false if the link leaves the build, or loops.
func followSlowly(files []File, at, target string, hops *int) (string, bool) {
	if *hops++; *hops > maxLinkHops {
		return "", false
	}
	for name := range strings.SplitSeq(target, "/") {
		next, ok := path.Join(at, name), name != ".." || at != "."
		if i := slices.IndexFunc(files, func(f File) bool { return f.Path == next && f.Kind == Symlink }); i >= 0 {
			next, ok = followSlowly(files, at, files[i].Target, hops)
		}
		if at = next; !ok {
			return "", false
		}
	}
	return at, true
}

func TestTheLinkCheckerAgreesWithANaiveResolver(t *testing.T) {
	name := rapid.SampledFrom([]string{"d", "e", "f", "k", "l", "missing", ".", "..", ".."})
	rapid.Check(t, func(t *rapid.T) {
		files := []File{{Path: "d", Kind: Folder}, {Path: "d/e", Kind: Folder}, {Path: "d/f"}}
		for _, link := range []string{"d/e/k", "d/l", "k", "l"} {
			if names := rapid.SliceOfN(name, 0, 6).Draw(t, link); len(names) > 0 {
				files = append(files, File{Path: link, Kind: Symlink, Target: strings.Join(names, "/")})
			}
		}
		slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
		refused := slices.ContainsFunc(files[1:], func(f File) bool {
			_, ok := followSlowly(files, path.Dir(f.Path), f.Target, new(int))
			return f.Kind == Symlink && !ok
		})
		if err := checkTree(files); (err != nil) != refused {
			t.Fatalf("%v gave %v", files, err)
		}
	})
}
