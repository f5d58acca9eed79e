// Search-stack takes a small search engine through a day of changes, on a fleet of its own and under load. `make search-stack` runs it.
//
// HAProxy stands before a frontend, a backend, and three shards of three replicas, whose schema a migration makes and whose index ships apart.
// See repository/services.yaml and haproxy.cfg. This file has the story, stack.go the scenery, and checks.go what must hold throughout.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"
)

// What the frontend answers. The new backend ranks by year, and the new frontend shows that. Any service that ran ahead would fail its requests.
const (
	firstPage = `"dracula, emma, ulysses"`
	reindexed = `"dracula (annotated), emma, ulysses"`
	reranked  = `"emma, dracula, ulysses"`
	withYears = `"emma (1815), dracula (1897), ulysses (1922)"`
	hotfixed  = `"Emma (1815), Dracula (1897), Ulysses (1922)"`
)

// makeIndex returns a command that stands in for an indexer. It leaves a folder for each shard.
func makeIndex(titles string) string {
	return "for shard in 1 2 3; do mkdir -p ../index/$shard && echo $shard > ../index/$shard/shard && echo '" + titles + "' > ../index/$shard/titles.json; done"
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: search-stack PATH-OF-FLEETWAVE")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	defer stop()
	if err := play(ctx, os.Args[1], os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func play(ctx context.Context, fleetwave string, out io.Writer) (err error) {
	s, err := newStack(ctx, fleetwave, out)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.close()) }()

	s.step("Nine hosts in three shards, four services that follow one repository, and an index for each shard.")
	for shard := 1; shard <= 3; shard++ {
		for _, region := range []string{"us-east", "eu-west", "ap-south"} {
			s.run(fmt.Sprintf("fleetwave hosts label %s-%d --set shard=%[2]d", region, shard))
		}
	}
	s.run("git init -q -b main && git add . && git commit -qm 'Search for books'")
	s.run("fleetwave apply services.yaml")
	s.run(makeIndex(`{}`) + " && fleetwave ship index ../index --each")
	s.run("fleetwave where $(git rev-parse main) --wait 5m")
	s.startBalancer()
	s.awaitPage(firstPage)
	stopLoad := s.startLoad(firstPage, reindexed, reranked, withYears, hotfixed)

	s.step("The shards load a new index without a restart, and it is rolled back. A damaged one gets no further than the first wave.")
	s.run(makeIndex(`{"dracula": "dracula (annotated)"}`) + " && fleetwave ship index ../index --each")
	s.awaitPage(reindexed)
	s.run("fleetwave rollback index --each -m 'the titles were better before'")
	s.awaitPage(firstPage)
	s.run("echo damaged > ../index/2/titles.json && { fleetwave ship index-2 ../index/2; test $? = 3; }")

	s.step("Two commits arrive together: one has a migration, and the next changes all four. The leader dies while the first migration runs.")
	s.run("git checkout -qb years && git apply ../column.patch && git commit -qam 'Add a column for the year'")
	s.run("git apply ../years.patch && git commit -qam 'Show the year of each book' && git checkout -q main && git merge -q years")
	s.await("the migration to start", func() bool { return len(s.lines("migrations.log")) > 1 })
	s.killLeader()
	s.run("fleetwave where $(git rev-parse main) --wait 5m")
	s.awaitPage(withYears)

	s.step("A host with a frontend, a backend and a replica is drained for repairs, and comes back.")
	s.run("fleetwave hosts drain eu-west-1 -m 'a new kernel' --wait")
	s.awaitReplicas(2*replicas, replicas+1)
	s.awaitPage(withYears)
	s.run("fleetwave hosts undrain eu-west-1")
	s.awaitReplicas(2*replicas+1, replicas+1)

	s.step("A hotfix ships from its branch, and is merged afterwards.")
	s.run("git checkout -qb hotfix && git apply ../hotfix.patch && git commit -qam 'Capitalise the titles'")
	s.run("fleetwave hotfix frontend hotfix -m 'the titles look wrong'")
	s.awaitPage(hotfixed)
	s.run("git checkout -q main && git merge -q hotfix")
	s.run("fleetwave where $(git rev-parse main) --wait 5m")

	s.step("The shards are rolled back. That first takes back all that the frontend and the backend have built on them.")
	s.run("fleetwave rollback leaf --dry-run")
	s.run("fleetwave rollback leaf -m 'the years are wrong'")
	s.awaitReplicas(3*replicas+1, 2*replicas+1)
	s.awaitPage(firstPage)
	s.run("fleetwave status")

	s.step("What the clients, the replicas and the migration saw.")
	stopLoad()
	s.checkReplicas()
	s.checkMigrations()
	return context.Cause(s.ctx)
}
