package load

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	builders, jobsPerBuilder = 24, 4
	// These are the gaps between a real builder's calls.
	listEvery, extendEvery = time.Second, time.Second
)

// A fakeBuilder makes a builder's calls to the controllers and the stores. It has no repository, and its builds take no time.
type fakeBuilder struct {
	*client.Client
	id  *identity.Identity
	dir string
	// branches is what it says of the services' branches, all of which it has just read.
	branches atomic.Pointer[api.ClaimCommitRequest]
	reports  client.Branches
	claiming sync.Mutex
}

func (t *loadTest) startBuilders(ctx context.Context) error {
	t.builders = make([]*fakeBuilder, min(builders, t.Services))
	return inParallel(len(t.builders), builders, func(i int) error {
		node := &api.Node{Name: fmt.Sprint("builder", i), Role: api.Role_ROLE_BUILDER, Region: regionName(i % stores)}
		token, err := t.token(ctx, node.Role, node.Name)
		if err != nil {
			return err
		}
		id, err := client.Enrol(ctx, "", token, node)
		if err != nil {
			return err
		}
		b := &fakeBuilder{Client: client.New(id), id: id, dir: filepath.Join(t.Dir, "data", node.Name)}
		b.Patience, t.builders[i] = patience, b
		b.branches.Store(&api.ClaimCommitRequest{})
		go b.keepListing(ctx)
		go b.keepAskingForReverts(ctx)
		for job := range jobsPerBuilder {
			go b.keepBuilding(ctx, filepath.Join(b.dir, fmt.Sprint(job), "server"))
		}
		return nil
	})
}

func (b *fakeBuilder) keepListing(ctx context.Context) {
	var services client.ServiceList
	for wait.Sleep(ctx, listEvery) {
		if list, err := b.ListServices(ctx, services.Request()); err == nil {
			services.Take(list)
		}
		if len(services.ByName) == len(b.branches.Load().ReadMsAgo) {
			continue
		}
		read := map[string]int64{}
		for name := range services.ByName {
			read[name] = 1
		}
		b.branches.Store(&api.ClaimCommitRequest{ReadMsAgo: read})
	}
}

func (b *fakeBuilder) keepAskingForReverts(ctx context.Context) {
	for wait.Sleep(ctx, listEvery) {
		job, _ := b.ClaimRevert(ctx, &api.ClaimRevertRequest{Branches: b.reports.Shorten(b.branches.Load())}) // No commit is bad.
		b.reports.Answered(job.GetReadList())
	}
}

func (b *fakeBuilder) keepBuilding(ctx context.Context, output string) {
	for ctx.Err() == nil {
		b.claiming.Lock()
		job, err := b.ClaimCommit(ctx, b.reports.Shorten(b.branches.Load()))
		b.reports.Answered(job.GetReadList())
		b.claiming.Unlock()
		if err == nil && job.Service != nil {
			err = b.build(ctx, job, output)
		}
		if err != nil { // The claim runs out, and the commit is built again.
			wait.Sleep(ctx, extendEvery)
		}
	}
}

func (b *fakeBuilder) build(ctx context.Context, job *api.ClaimCommitResponse, output string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	service, commit := job.Service.Name, job.Commit.Id
	go func() {
		for wait.Sleep(ctx, extendEvery) {
			_, _ = b.ExtendClaim(ctx, &api.ExtendClaimRequest{Service: service, Commit: commit, Job: job.Job})
		}
	}()
	build, err := upload(ctx, publish.ForCommit(b.Client, commit, job.Commit.Rebuilds+1), b.id, service, output, service+commit)
	if err != nil {
		return err
	}
	_, err = b.FinishCommit(ctx, &api.FinishCommitRequest{Service: service, Commit: commit, Job: job.Job, Attempt: job.Commit.Rebuilds + 1, Build: build})
	return err
}

// upload makes a build of one file with this text, and returns its id once a store has it.
func upload(ctx context.Context, registry publish.Registry, id *identity.Identity, service, path, text string) (string, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	if err := os.WriteFile(path, []byte(text), 0o755); err != nil {
		return "", err
	}
	source, err := artifact.Cut(path)
	if err != nil {
		return "", err
	}
	build, err := publish.Register(ctx, registry, id, service, source)
	if err != nil {
		return "", err
	}
	return build.Build, build.Upload(ctx, nil)
}
