export CGO_ENABLED ?= 0
# With one set of flags for the package, the tests and the programs that tests build, everything is compiled only once.
export GOFLAGS := $(shell go env GOFLAGS) -trimpath

.PHONY: build deb release freeze freeze-api freeze-data breaking demo search-stack test test-slow premerge test-gitea test-all race check known-bugs planted days faults lint generate docs clean

# Without git's history there is no fleetwave-migrate, which only an upgrade from 0.2.0 or before needs.
build:
	go build -o bin/ ./cmd/...
	migrate/build bin || test $$? = 3

deb:
	deploy/debian/build out

release:
	rm -rf out/release
	deploy/release out/release

# These record what later versions must stay compatible with, under the version in CHANGELOG.md.
freeze: freeze-api freeze-data

BUF = go run github.com/bufbuild/buf/cmd/buf@v1.76.0
freeze-api:
	version=$$(deploy/release) && $(BUF) build api --exclude-source-info -o api/released/$$version.binpb

# The fleet's clock is put back by ten years. So its certificates have always expired, and the test cannot come to fail for that.
freeze-data: build
	mkdir -p out && echo -87600h >out/clock
	version=$$(deploy/release) && FLEETWAVE_CLOCK_OFFSET_FILE=$(CURDIR)/out/clock \
		go test -count=1 ./cmd/fleetwave -run TestTheDataOfEveryRelease -freeze $$version -freeze-from $(CURDIR)/bin
	go test -count=1 ./cmd/fleetwave -run TestTheDataOfEveryRelease

# Refuses a change to api/*.proto that would break any release.
breaking:
	for release in api/released/*.binpb; do $(BUF) breaking api --against $$release || exit; done

demo: build
	bin/fleetwave dev -- examples/hello/demo.sh

# Needs haproxy and python3.
search-stack: build
	go run ./examples/search-stack bin/fleetwave

# Most tests spend their time waiting for a fleet, so the number that run at once does not depend on the number of cores.
# Vetting is left to lint.
AT_ONCE = -p 8 -parallel 16
TEST = go test -timeout 30m -vet=off $(AT_ONCE) $(TESTFLAGS)

# These are left to `make test-all`, and so is any test that calls devtest.Long.
LONG_PACKAGES = /model|/lab/(explore|load|outage|verdicts)
LONG_TESTS = TestTheNewestSoundCommitShipsWhateverThePattern|TestWhateverCIPublishesTheNewestSoundBuildShips|TestNothingGrowsWithoutBound|TestTheHistoryOfAllServicesStaysWithinItsBudget
# These are left to `make test-slow`. Nearly each of their tests starts or simulates a whole fleet.
SLOW_PACKAGES = /deploy|/examples|/cmd/fleetwave-lab|/lab/(breakin|sim|sim/swarmsim)

# Needs no root. A fleet has about 200 threads, so few run at once.
# Many tests build the programs, and would otherwise all compile them at once.
test: AT_ONCE = -p 4 -parallel 5
test: build
	$(TEST) -short -skip '$(LONG_TESTS)' $$(go list ./... | grep -vE '($(LONG_PACKAGES)|$(SLOW_PACKAGES))$$')

# The other tests that need no root.
test-slow: AT_ONCE = -p 2 -parallel 5
test-slow: build
	$(TEST) -short $$(go list ./... | grep -E '($(SLOW_PACKAGES))$$')

# For use before each merge. No result is reused, since Go's cache does not know of the programs that tests build.
premerge: lint
	$(MAKE) test TESTFLAGS=-count=1
	bin/fleetwave-lab explore --seeds 16

# Adds the long tests: most scripts, the runs of the lab, and the package under a real systemd. Many of them need root.
PACKAGES ?= ./...
test-all: build
	$(TEST) $(PACKAGES)

# The tests of cmd/fleetwave-lab only drive programs that are built apart, which the detector cannot see into. Those of
# state, reports, rollout and explore play thousands of runs in virtual time, each on a single goroutine, so it would only slow them down.
race:
	CGO_ENABLED=1 $(TEST) -race $$(go list $(PACKAGES) | grep -vE '/cmd/fleetwave-lab|/search-stack|/control/(state|reports|rollout)|/lab/explore')

# Tests against a real Gitea. The first run builds one from its Go module, which takes some minutes.
GITEA_VERSION = v1.27.3
GITEA ?= $(CURDIR)/bin/gitea-$(GITEA_VERSION)
test-gitea: $(GITEA)/gitea
	GITEA=$(GITEA) go test -tags gitea -count=1 -timeout 30m -run Gitea $(TESTFLAGS) ./cmd/fleetwave

# `go install` refuses a module that has replace directives, so it is built in a copy. Gitea also reads its templates there.
$(GITEA)/gitea:
	rm -rf $(GITEA) && mkdir -p $(dir $(GITEA))
	cd / && go mod download code.gitea.io/gitea@$(GITEA_VERSION)
	cp -r "$$(go env GOMODCACHE)/code.gitea.io/gitea@$(GITEA_VERSION)" $(GITEA)
	chmod -R u+w $(GITEA)
	cd $(GITEA) && go build -buildvcs=false -o gitea .

# Needs root. Runs both checks from outside, the second even if the first fails.
# PREVIOUS is the previous version's binary, for the scenarios that upgrade from it.
SEED ?= 1
CHECK = bin/fleetwave --seed $(SEED) $(if $(PREVIOUS),--previous $(PREVIOUS))
check: build
	test/check/fleet/run.py $(CHECK); fleet=$$?; test/check/trains/run.py $(CHECK) && exit $$fleet

# Needs root. Runs the reproductions of the open bugs, which are expected to fail.
known-bugs:
	test/knownbugs/run

# Simulates the days by which the time from merge to healthy is judged, and prints a table. Use seeds that nothing was tuned to.
SEEDS ?= 1,2,3
DAYS ?= scenarios/days/*.yaml $(addprefix scenarios/,slow-builds.yaml bad-day.yaml corvane-day.yaml corvane-bad-day.yaml)
days: build
	bin/fleetwave-lab table $(DAYS) --seeds $(SEEDS) --out out/days

# Needs root. Each planted bug is built apart from bin/, and must be caught.
planted: build
	bin/fleetwave-lab planted $(PLANTED)

# Needs root. Plays every fault scenario and then every planted bug, even if a scenario fails.
faults: build
	test/scripts/faults.sh $(SCENARIOS); scenarios=$$?; $(MAKE) planted && exit $$scenarios

lint:
	@test -z "$$(gofmt -l .)" || { echo "run gofmt -w on:"; gofmt -l .; exit 1; }
	go vet -tags gitea ./...
	go tool staticcheck ./...
	.ci/lint-python

# Needs protoc. Its output is committed, so building does not.
generate:
	protoc -I api \
		--plugin=protoc-gen-go="$$(go tool -n protoc-gen-go)" --go_out=api --go_opt=paths=source_relative \
		--plugin=protoc-gen-connect-go="$$(go tool -n protoc-gen-connect-go)" --connect-go_out=api \
		--connect-go_opt=paths=source_relative,simple \
		api/*.proto

# Generates docs/REFERENCE.md from the keys' comments, the commands and the metrics, and the README's known issues from test/knownbugs.
docs:
	go test -count=1 ./internal -run 'TestTheReferenceIsCurrent|TestTheListOfKnownIssuesIsCurrent' -rewrite

clean:
	rm -rf bin out
