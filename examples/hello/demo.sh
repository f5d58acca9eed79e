#!/usr/bin/env bash
# Ships commits to a fleet, and then a bad one that Fleetwave ships around, and later reverts. `make demo` runs it under `fleetwave dev`.
set -euo pipefail

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
mkdir "$scratch/work"
cp "$(dirname "$0")"/{main.go,service.yaml} "$scratch/work"
cd "$scratch/work"
export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=Demo GIT_{AUTHOR,COMMITTER}_EMAIL=demo@example.com

step() { printf '\n=== %s\n' "$*"; }
run() { printf '\n$ %s\n' "$*"; "$@"; }
commit() { git add -A && git commit -qm "$1" && head=$(git rev-parse --short=12 HEAD); }

# ask prints what the program on a host answers.
ask() {
	local ip
	ip=$(fleetwave hosts show "$1" | sed -n 's/^Host .* at \(.*\):.*/\1/p')
	exec 3<>"/dev/tcp/$ip/8780"
	printf 'GET / HTTP/1.0\r\n\r\n' >&3
	tail -n 1 <&3
}

# expect fails unless every host answers with the greeting.
expect() {
	local host answer
	printf '\nAsking the program on every host:\n'
	for host in $(fleetwave hosts | awk 'NR > 1 && /^[^ ]/ { print $1 }'); do
		if [[ $host = us-east-1 || $host = eu-west-1 ]]; then # A rollout does not wait for the canaries.
			for _ in {1..300}; do [ "$(ask "$host" 2>/dev/null)" = "$1 from $host" ] && break || sleep 0.1; done
		fi
		answer=$(ask "$host")
		echo "  $answer"
		[ "$answer" = "$1 from $host" ]
	done
}

step "A repository with a small server, and a service that follows it. The first build is the slow one."
git init -q --bare -b main ../origin.git
git init -q -b main
git remote add origin ../origin.git
sed -i -e 's|repository: .*|repository: ../origin.git\n  on_culprit: revert\n  revert_after: 20s|' -e 's|main.go$|*.go|' service.yaml
echo '  canary: {hosts: {name: [us-east-1, eu-west-1]}, group_size: 2}' >>service.yaml
commit "Say hello"
git push -qu origin main
run fleetwave apply service.yaml
run fleetwave where "$head" --wait 10m
expect Hello

step "A commit. Nobody tells Fleetwave."
sed -i 's/greeting = "Hello"/greeting = "Good morning"/' main.go
commit "Say good morning"
git push -q
run fleetwave where "$head" --wait 5m
expect "Good morning"
run fleetwave status hello

step "A bad commit, which builds and then crashes, and a good one on top of it."
printf 'package main\n\nfunc init() { panic("the configuration is missing") }\n' >config.go
commit "Load the configuration"
bad=$head
sed -i 's/greeting = "Good morning"/greeting = "Good evening"/' main.go
commit "Say good evening"
git push -q
run fleetwave where "$head" --wait 5m
expect "Good evening"

step "Two canaries found the bad commit, so the good one shipped without it. Nobody mends it, and in the end it is reverted."
code=0
run fleetwave where "$bad" --wait 1m || code=$?
[ "$code" = 3 ]
for _ in $(seq 120); do
	git pull -q --ff-only
	[ -e config.go ] || break
	sleep 1
done
run git --no-pager log -1
[ ! -e config.go ]
run fleetwave commits hello
run fleetwave history hello

step "The bad commit reached only the canaries, and the commit after it shipped with nobody's help."
