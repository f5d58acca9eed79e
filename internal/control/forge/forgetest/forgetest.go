// Package forgetest has stand-ins for GitHub and GitLab. They answer the calls that Fleetwave makes, as those sites' documents
// say that they do.
package forgetest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The only project that a Forge has, and the only token that it accepts.
const (
	Project = "corvane/search"
	Token   = "a-token-for-the-forge"
)

// A Status is the latest that a commit has been given. Its State is in the forge's own words.
type Status struct{ State, Name, Description, Link string }

// A PullRequest is numbered by its place in the Forge's list, from 1.
type PullRequest struct {
	Branch, Base, Title, Body string
	Closed                    bool
	// MergedAs is set once it has been merged.
	MergedAs string
	// AutoMerge is how it is to be merged when its checks pass.
	AutoMerge string
	// Queued means that it is in GitHub's merge queue.
	Queued bool
}

// A Forge serves both sites' APIs. Hold its lock to use its fields.
type Forge struct {
	sync.Mutex
	Statuses     map[string]Status // by commit
	PullRequests []*PullRequest
	// Head returns the tip of a branch, or "" if there is no such branch.
	Head         func(branch string) string
	DeleteBranch func(branch string)
	// ChecksPassed makes GitHub refuse to wait for them.
	ChecksPassed bool
	// MergeQueue gives the branch on GitHub one, and NoAutoMerge leaves the repository's setting for that off.
	MergeQueue, NoAutoMerge bool

	mux *http.ServeMux
}

// New returns a forge with no statuses and no pull requests.
func New(head func(branch string) string, deleteBranch func(branch string)) *Forge {
	f := &Forge{Statuses: map[string]Status{}, Head: head, DeleteBranch: deleteBranch, mux: http.NewServeMux()}
	f.serveGitHub()
	f.serveGitLab()
	return f
}

func (f *Forge) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if given := r.Header.Get("Authorization"); given != "Bearer "+Token {
		w.WriteHeader(http.StatusUnauthorized)
		json.NewEncoder(w).Encode(message("Bad credentials: " + given))
		return
	}
	f.mux.ServeHTTP(w, r)
}

type object = map[string]any

func message(text string) object { return object{"message": text} }

// A call is a request with its JSON body, and the pull request that its path names.
type call struct {
	*http.Request
	body object
	pr   *PullRequest
}

func (c call) text(key string) string {
	text, _ := c.body[key].(string)
	return text
}

func (f *Forge) handle(pattern string, answer func(call) (code int, body any)) {
	f.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		c := call{Request: r}
		json.NewDecoder(r.Body).Decode(&c.body) // Some calls have no body.
		f.Lock()
		defer f.Unlock()
		if number, err := strconv.Atoi(r.PathValue("number")); err == nil {
			c.pr = f.PullRequests[number-1]
		}
		code, body := answer(c)
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(code)
		json.NewEncoder(w).Encode(body)
	})
}

func (f *Forge) number(pr *PullRequest) int { return slices.Index(f.PullRequests, pr) + 1 }

func (f *Forge) list(branch string, show func(*PullRequest) object) (int, any) {
	found := []object{}
	for _, pr := range slices.Backward(f.PullRequests) {
		if pr.Branch == branch {
			found = append(found, show(pr))
		}
	}
	return http.StatusOK, found
}

func (f *Forge) open(pr *PullRequest, show func(*PullRequest) object) (int, any) {
	if f.Head(pr.Branch) == "" || slices.ContainsFunc(f.PullRequests, func(old *PullRequest) bool { return old.Branch == pr.Branch && !old.Closed }) {
		return http.StatusUnprocessableEntity, message("Validation Failed")
	}
	f.PullRequests = append(f.PullRequests, pr)
	return http.StatusCreated, show(pr)
}

// showBranch answers in the form of both forges.
func (f *Forge) showBranch(c call) (int, any) {
	head := f.Head(c.PathValue("branch"))
	if head == "" {
		return http.StatusNotFound, message("Not Found")
	}
	return http.StatusOK, object{"object": object{"sha": head}, "commit": object{"id": head}}
}

func (f *Forge) deleteBranch(c call) (int, any) {
	f.DeleteBranch(c.PathValue("branch"))
	return http.StatusNoContent, nil
}

func (f *Forge) serveGitHub() {
	const repo = " /api/v3/repos/" + Project
	show := func(pr *PullRequest) object {
		shown := object{
			"number": f.number(pr), "node_id": fmt.Sprint(f.number(pr)), "state": "open", "head": object{"sha": f.Head(pr.Branch)},
			"html_url": fmt.Sprintf("https://forge.example/%s/pull/%d", Project, f.number(pr)), "merge_commit_sha": "a-trial-merge",
		}
		if pr.Closed {
			shown["state"] = "closed"
		}
		if pr.MergedAs != "" {
			shown["merged_at"], shown["merge_commit_sha"] = time.Unix(1, 0), pr.MergedAs
		}
		if pr.AutoMerge != "" {
			shown["auto_merge"] = object{"merge_method": pr.AutoMerge}
		}
		return shown
	}
	f.handle("POST"+repo+"/statuses/{commit}", func(c call) (int, any) {
		if !slices.Contains([]string{"error", "failure", "pending", "success"}, c.text("state")) || len([]rune(c.text("description"))) > 140 {
			return http.StatusUnprocessableEntity, message("Validation Failed")
		} else if strings.ContainsFunc(c.text("description"), func(r rune) bool { return r > 0xFFFF }) {
			return http.StatusUnprocessableEntity, message("description doesn't accept 4-byte Unicode")
		}
		f.Statuses[c.PathValue("commit")] = Status{c.text("state"), c.text("context"), c.text("description"), c.text("target_url")}
		return http.StatusCreated, c.body
	})
	f.handle("GET"+repo+"/pulls", func(c call) (int, any) {
		if c.URL.Query().Get("state") != "all" {
			return http.StatusNotImplemented, nil
		}
		return f.list(strings.TrimPrefix(c.URL.Query().Get("head"), "corvane:"), show)
	})
	f.handle("POST"+repo+"/pulls", func(c call) (int, any) {
		return f.open(&PullRequest{Branch: c.text("head"), Base: c.text("base"), Title: c.text("title"), Body: c.text("body")}, show)
	})
	f.handle("PATCH"+repo+"/pulls/{number}", func(c call) (int, any) {
		c.pr.Body, c.pr.Closed = c.text("body"), c.pr.Closed || c.text("state") == "closed"
		return http.StatusOK, show(c.pr)
	})
	f.handle("GET"+repo+"/pulls/{number}", func(c call) (int, any) {
		shown := show(c.pr)
		if shown["mergeable_state"] = "unstable"; f.ChecksPassed {
			shown["mergeable_state"] = "clean"
		}
		return http.StatusOK, shown
	})
	f.handle("PUT"+repo+"/pulls/{number}/merge", func(c call) (int, any) {
		if f.MergeQueue {
			return http.StatusMethodNotAllowed, message("Changes must be made through the merge queue")
		}
		// A check that is not required does not keep a pull request from being merged.
		if !f.NoAutoMerge && !f.ChecksPassed || c.text("sha") != f.Head(c.pr.Branch) {
			return http.StatusMethodNotAllowed, message("Pull Request is not mergeable")
		}
		c.pr.Closed, c.pr.MergedAs = true, c.text("sha")
		return http.StatusOK, object{"merged": true}
	})
	f.handle("POST /api/graphql", func(c call) (int, any) {
		data, refusal := f.answerGraphQL(c.text("query"), call{body: c.body["variables"].(object)})
		if refusal != "" {
			return http.StatusOK, object{"errors": []object{message(refusal)}}
		}
		return http.StatusOK, object{"data": data}
	})
	f.handle("GET"+repo+"/git/ref/heads/{branch...}", f.showBranch)
	f.handle("DELETE"+repo+"/git/refs/heads/{branch...}", f.deleteBranch)
}

func (f *Forge) answerGraphQL(query string, input call) (data object, refusal string) {
	if fields, isMutation := input.body["input"].(object); isMutation {
		input.body = fields
	}
	number, _ := strconv.Atoi(input.text("pullRequestId") + input.text("id"))
	switch pr := f.PullRequests[number-1]; {
	case strings.Contains(query, "isInMergeQueue"):
		return object{"node": object{"isInMergeQueue": pr.Queued}}, ""
	case strings.Contains(query, "disablePullRequestAutoMerge"):
		pr.AutoMerge = ""
	case strings.Contains(query, "dequeuePullRequest") && pr.Queued && input.text("id") != "":
		pr.Queued = false
	case strings.Contains(query, "dequeuePullRequest"):
		return nil, "Pull request is not in the queue"
	case pr.Queued:
		return nil, "Pull request is already in the queue"
	case input.text("expectedHeadOid") != f.Head(pr.Branch):
		return nil, "Head branch was modified"
	case strings.Contains(query, "enqueuePullRequest"):
		pr.Queued = true
	case f.NoAutoMerge:
		return nil, "Pull request Auto merge is not allowed for this repository"
	case !f.ChecksPassed:
		pr.AutoMerge = strings.ToLower(input.text("mergeMethod"))
	case f.MergeQueue:
		pr.Queued = true
	default:
		return nil, "Pull request Pull request is in clean status"
	}
	return object{}, ""
}

func (f *Forge) serveGitLab() {
	const project = " /api/v4/projects/corvane%2Fsearch"
	show := func(pr *PullRequest) object {
		shown := object{
			"iid": f.number(pr), "state": "opened", "sha": f.Head(pr.Branch), "merge_when_pipeline_succeeds": pr.AutoMerge != "",
			"web_url": fmt.Sprintf("https://forge.example/%s/-/merge_requests/%d", Project, f.number(pr)),
		}
		if pr.MergedAs != "" {
			shown["state"], shown["merge_commit_sha"] = "merged", pr.MergedAs
		} else if pr.Closed {
			shown["state"] = "closed"
		}
		return shown
	}
	f.handle("POST"+project+"/statuses/{commit}", func(c call) (int, any) {
		from, to := f.Statuses[c.PathValue("commit")].State, c.text("state")
		if !slices.Contains([]string{"pending", "running", "success", "failed", "canceled"}, to) {
			return http.StatusBadRequest, message("state does not have a valid value")
		} else if from == "running" && to == "running" || to == "pending" && (from == "pending" || from == "running") {
			return http.StatusBadRequest, message("Cannot transition status via :run from :" + from)
		}
		f.Statuses[c.PathValue("commit")] = Status{to, c.text("name"), c.text("description"), c.text("target_url")}
		return http.StatusCreated, object{"status": to}
	})
	f.handle("GET"+project+"/merge_requests", func(c call) (int, any) { return f.list(c.URL.Query().Get("source_branch"), show) })
	f.handle("POST"+project+"/merge_requests", func(c call) (int, any) {
		return f.open(&PullRequest{Branch: c.text("source_branch"), Base: c.text("target_branch"), Title: c.text("title"), Body: c.text("description")}, show)
	})
	f.handle("PUT"+project+"/merge_requests/{number}", func(c call) (int, any) {
		c.pr.Body, c.pr.Closed = c.text("description"), c.pr.Closed || c.text("state_event") == "close"
		return http.StatusOK, show(c.pr)
	})
	f.handle("PUT"+project+"/merge_requests/{number}/merge", func(c call) (int, any) {
		switch {
		case c.text("sha") != f.Head(c.pr.Branch):
			return http.StatusConflict, message("SHA does not match HEAD of source branch")
		case f.ChecksPassed || c.body["auto_merge"] != true:
			c.pr.Closed, c.pr.MergedAs = true, c.text("sha")
		case c.body["squash"] == true:
			c.pr.AutoMerge = "squash"
		default:
			c.pr.AutoMerge = "merge"
		}
		return http.StatusOK, show(c.pr)
	})
	f.handle("POST"+project+"/merge_requests/{number}/cancel_merge_when_pipeline_succeeds", func(c call) (int, any) {
		c.pr.AutoMerge = ""
		return http.StatusCreated, object{"status": "success"}
	})
	f.handle("GET"+project+"/repository/branches/{branch}", f.showBranch)
	f.handle("DELETE"+project+"/repository/branches/{branch}", f.deleteBranch)
}
