package builder

import (
	"context"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxLinks ends a loop of links, where Linux does.
const maxLinks = 40

// sourceAt returns a service's source with the paths that are its own in a commit. A folder that ships as it is may be reached through
// links. Those, and the folder to which they lead, then belong to the service as well as the name in source.output does.
func (m *mirror) sourceAt(ctx context.Context, src *api.Source, commit string) (*api.Source, error) {
	if src.BuildCommand != fleet.NothingToBuild || !slices.ContainsFunc(src.Paths, func(p string) bool { return !strings.HasPrefix(p, "!") }) {
		return src, nil
	}
	links, target, err := m.followLinks(ctx, commit, src.Output)
	if err != nil || len(links) == 0 {
		return src, err
	}
	wider := proto.CloneOf(src)
	wider.Paths = slices.Concat(links, []string{target}, src.Paths) // The last entry decides, so exclusions still hold.
	return wider, nil
}

// followLinks returns the links on the way to a path of a commit, and where it leads. A way that leaves the repository ends at its last link.
func (m *mirror) followLinks(ctx context.Context, commit, name string) (links []string, target string, err error) {
	target = "."
	for rest := strings.Split(path.Clean(name), "/"); len(rest) > 0; {
		next := path.Join(target, rest[0])
		if len(links) > 0 && (!filepath.IsLocal(next) || len(links) > maxLinks) {
			return links, links[len(links)-1], nil
		}
		leadsTo, err := m.readLink(ctx, commit, next)
		switch rest = rest[1:]; {
		case err != nil:
			return nil, "", err
		case leadsTo == "":
			target = next
		case path.IsAbs(leadsTo):
			return append(links, next), next, nil
		default:
			links, rest = append(links, next), append(strings.Split(leadsTo, "/"), rest...)
		}
	}
	return links, target, nil
}

// readLink returns the text of a link in a commit, or "" if the path is no link.
func (m *mirror) readLink(ctx context.Context, commit, name string) (string, error) {
	// The services of one repository mostly lie side by side, so they share this question.
	beside, err := m.gitOnce(ctx, "--literal-pathspecs", "ls-tree", "-z", commit, "--", path.Dir(name)+"/")
	for entry := range strings.SplitSeq(beside, "\x00") {
		head, file, _ := strings.Cut(entry, "\t")
		if object, isLink := strings.CutPrefix(head, symlinkMode+" blob "); isLink && file == name {
			return m.gitOnce(ctx, "cat-file", "blob", object)
		}
	}
	return "", err
}
