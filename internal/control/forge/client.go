// Package forge keeps GitHub, GitLab or Gitea up to date with a service: a status on each commit, and a pull request for each
// revert that is proposed.
//
// It sends no stream of events. What the forge should show is derived from what `fleetwave where` says (status.go), and a Reporter
// makes the forge match that, most important difference first, within a Budget of calls. So a state that has passed is never sent,
// an outage leaves no backlog but the commits themselves, and nothing that ships a commit ever waits for a forge.
package forge

import (
	"context"
	"fmt"
	"net/http"

	"github.com/fleetwave/fleetwave/api"
)

// A client is one project on one forge. An answer that is not a success comes back as a *callError.
type client interface {
	setStatus(ctx context.Context, commit string, s status) error
	// findPullRequest returns the pull request from a branch, even if it is closed or merged. It returns nil if there is none.
	findPullRequest(ctx context.Context, branch string) (*pullRequest, error)
	openPullRequest(ctx context.Context, branch, title, body string) (*pullRequest, error)
	editPullRequest(ctx context.Context, pr *pullRequest, body string, close bool) error
	// mergeWhenChecksPass may be repeated.
	mergeWhenChecksPass(ctx context.Context, pr *pullRequest) error
	// cancelMerge undoes that, if there is anything to undo.
	cancelMerge(ctx context.Context, pr *pullRequest) error
	branchHead(ctx context.Context, branch string) (string, error)
	deleteBranch(ctx context.Context, branch string) error
}

type pullRequest struct {
	number int64
	// nodeID is its id in GitHub's GraphQL API.
	nodeID string
	url    string
	// head is the commit that it would merge.
	head           string
	closed, merged bool
	// willMerge means that the forge can be relied on to merge it when its checks pass.
	willMerge bool
	// mergedAs is the commit that merging it put on the branch.
	mergedAs string
}

// newClient returns a client that makes its calls through web, which is to supply the token.
func newClient(src *api.Source, web *http.Client) (client, error) {
	switch src.Forge.Kind {
	case "github":
		return newGitHub(src, web)
	case "gitlab":
		return newGitLab(src, web)
	case "gitea":
		return newGitea(src, web)
	}
	return nil, fmt.Errorf("this controller does not know the forge %q", src.Forge.Kind)
}
