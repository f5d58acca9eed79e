#!/usr/bin/env bash
# Takes three commits to a fleet: the first, a good one and a bad one. `make demo` runs it under `fleetwave dev`.
set -euo pipefail

repository=$(mktemp -d)
trap 'rm -rf "$repository"' EXIT
cp "$(dirname "$0")"/{main.go,service.yaml} "$repository"
cd "$repository"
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
	for host in $(fleetwave hosts | awk 'NR > 1 { print $1 }'); do
		answer=$(ask "$host")
		echo "  $answer"
		[ "$answer" = "$1 from $host" ]
	done
}

step "A repository with a small server, and a service that follows it. The first build is the slow one."
git init -q -b main
commit "Say hello"
run fleetwave apply service.yaml
run fleetwave where "$head" --wait 10m
expect Hello

step "A commit. Nobody tells Fleetwave."
sed -i 's/greeting = "Hello"/greeting = "Good morning"/' main.go
commit "Say good morning"
run fleetwave where "$head" --wait 5m
expect "Good morning"
run fleetwave status hello

step "A bad commit: it builds, and then crashes."
sed -i 's/greeting = "Good morning"/greeting = "Goodbye"/' main.go
echo 'func init() { panic("the configuration is missing") }' >>main.go
commit "Load the configuration"
code=0
run fleetwave where "$head" --wait 5m || code=$?
[ "$code" = 3 ]
expect "Good morning"
run fleetwave history hello

step "The good commit reached every host, and the bad one was rolled back."
