export CGO_ENABLED ?= 0

.PHONY: build deb demo test race planted lint generate clean

build:
	go build -trimpath -o bin/ ./cmd/...

deb:
	deploy/debian/build out

demo: build
	bin/fleetwave dev -- examples/hello/demo.sh

test:
	go test -timeout 30m $(TESTFLAGS) ./...

# The tests of cmd/fleetwave-lab only drive programs that are built apart, which the detector cannot see into. Those of
# rollout and explore play thousands of runs in virtual time, each on a single goroutine, so it would only slow them down.
race:
	CGO_ENABLED=1 go test -race -timeout 30m $(TESTFLAGS) $$(go list ./... | grep -vE '/cmd/fleetwave-lab|/control/rollout|/lab/explore')

# Needs root. Each planted bug is built apart from bin/, and must be caught.
planted: build
	bin/fleetwave-lab planted $(PLANTED)

lint:
	@test -z "$$(gofmt -l .)" || { echo "run gofmt -w on:"; gofmt -l .; exit 1; }
	go vet ./...
	go tool staticcheck ./...

# Needs protoc. Its output is committed, so building does not.
generate:
	protoc -I api \
		--plugin=protoc-gen-go="$$(go tool -n protoc-gen-go)" --go_out=api --go_opt=paths=source_relative \
		--plugin=protoc-gen-connect-go="$$(go tool -n protoc-gen-connect-go)" --connect-go_out=api \
		--connect-go_opt=paths=source_relative,simple \
		api/*.proto

clean:
	rm -rf bin out
