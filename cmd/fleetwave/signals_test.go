package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// This file has the commands for scripts in which the app is judged by its traffic, or by a comparison.

// clients FILE PAUSE HOSTS [COUNT] sends the HTTP request in the file to the app on each host whose name matches the pattern, again
// and again until the script ends. With a count it waits instead until each has answered so many times.
func clients(ts *testscript.TestScript, _ bool, args []string) {
	request := strings.ReplaceAll(ts.ReadFile(args[0]), "\n", "\r\n")
	pause, err := time.ParseDuration(args[1])
	ts.Check(err)
	count, err := strconv.Atoi(append(args, "-1")[3])
	ts.Check(err)
	ctx, stop := context.WithTimeout(context.Background(), 3*patience)
	var running sync.WaitGroup
	ts.Defer(func() { stop(); running.Wait() })
	for _, host := range fleetOf(ts).Of(api.Role_ROLE_HOST) {
		if matches, _ := path.Match(args[2], host.Name); !matches {
			continue
		}
		address := appAddress(ts, host.Name)
		running.Go(func() {
			for answers := 0; answers != count && wait.Sleep(ctx, pause); {
				if send(ctx, address, request) == nil {
					answers++
				}
			}
		})
	}
	if count >= 0 {
		running.Wait()
		ts.Check(ctx.Err())
	}
}

func send(ctx context.Context, address, request string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	io.WriteString(conn, request)
	_, err = http.ReadResponse(bufio.NewReader(conn), nil)
	return err
}

// prometheus starts a real Prometheus, waits until it has scraped the app on every host, and sets $PROMETHEUS to its URL.
func startPrometheus(ts *testscript.TestScript, _ bool, _ []string) {
	hosts := fleetOf(ts).Of(api.Role_ROLE_HOST)
	config := "global: {scrape_interval: 200ms}\nscrape_configs:\n- job_name: app\n  static_configs:\n"
	for _, host := range hosts {
		config += fmt.Sprintf("  - {targets: [%q], labels: {host: %s}}\n", appAddress(ts, host.Name), host.Name)
	}
	ts.Check(os.WriteFile(inWork(ts, "prometheus.yml"), []byte(config), 0o644))
	address := strings.Replace(appAddress(ts, hosts[0].Name), appPort, "9090", 1)
	server := exec.Command("prometheus", "--web.listen-address", address)
	server.Args = append(server.Args, "--config.file", inWork(ts, "prometheus.yml"), "--storage.tsdb.path", inWork(ts, "samples"))
	ts.Check(server.Start())
	ts.Defer(func() { server.Process.Kill(); server.Wait() })
	ts.Setenv("PROMETHEUS", "http://"+address)
	scraped := await(func() bool {
		page, _ := fetchPage(address + "/api/v1/query?query=count(complaints)")
		return strings.Contains(page, fmt.Sprintf(`"%d"`, len(hosts)))
	})
	if !scraped {
		ts.Fatalf("Prometheus has not scraped every host")
	}
}
