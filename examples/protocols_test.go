package examples

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// A call is one exchange on a client's standing connection. It returns the build that answered.
type call func(context.Context) (build string, err error)

func TestNoCallOfAnyProtocolFailsThroughARolloutAndARollback(t *testing.T) {
	t.Parallel()
	fleet := devtest.Start(t)
	host := fleet.Of(api.Role_ROLE_HOST)[0]
	ip, _, _ := net.SplitHostPort(host.Address)

	for _, e := range []struct {
		name, port string
		connect    func(t *testing.T, address string) call
		// With kernel, the example is moved to that front and to the port.
		kernel bool
	}{
		{name: "grpc", port: "8791", connect: grpcClient},
		{name: "h2c", port: "8792", connect: h2cClient},
		{name: "websocket", port: "8793", connect: websocketClient},
		{name: "grpc", port: "8794", connect: grpcClient, kernel: true},
		{name: "websocket", port: "8795", connect: websocketClient, kernel: true},
	} {
		service, file := e.name, e.name+"/service.yaml"
		if e.kernel {
			service += "-kernel"
			file = behindKernelFront(t, file, service, e.port, "10s")
		}
		t.Run(service, func(t *testing.T) {
			t.Parallel()
			if e.kernel && os.Geteuid() != 0 {
				t.Skip("the kernel front needs root")
			}
			build := t.TempDir()
			devtest.Run(t, "go", "build", "-o", build, "./"+e.name)
			fleet.Do(t, "apply", file)
			fleet.Do(t, "ship", build, "--service", service)

			clients := startCalling(t, func() call { return e.connect(t, net.JoinHostPort(ip, e.port)) })
			defer clients.stop()
			first := clients.awaitOtherThan(t, "")
			if err := os.WriteFile(filepath.Join(build, "version"), []byte("2"), 0o644); err != nil {
				t.Fatal(err)
			}
			fleet.Do(t, "ship", build, "--service", service)
			second := clients.awaitOtherThan(t, first)
			fleet.Do(t, "rollback", service)
			if third := clients.awaitOtherThan(t, second); third != first {
				t.Errorf("after the rollback %s answers, and not %s", third, first)
			}
			var log []byte
			supervisortest.Eventually(t, "two programs have stopped", func() bool {
				log, _ = os.ReadFile(filepath.Join(fleet.Dir, "data", host.Name, "services", service, "program.log"))
				return bytes.Count(log, []byte(" stopped\n")) == 2
			})
			if bytes.Contains(log, []byte("cannot steer")) {
				t.Errorf("the kernel did not steer:\n%s", log)
			}
		})
	}
}

// behindKernelFront returns a changed copy of a service file.
func behindKernelFront(t *testing.T, file, name, port, drain string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	text = regexp.MustCompile(`(?m)^(name|  front|  listen|  drain):.*\n`).ReplaceAll(text, nil)
	settings := fmt.Sprintf("name: %s\nrun:\n  front: kernel\n  listen: ':%s'\n  drain: %s\n", name, port, drain)
	changed := filepath.Join(t.TempDir(), "service.yaml")
	if err := os.WriteFile(changed, bytes.Replace(text, []byte("run:\n"), []byte(settings), 1), 0o644); err != nil {
		t.Fatal(err)
	}
	return changed
}

// callers are clients that call without a pause, and fail the test if a call fails.
type callers struct {
	lastBuild [2]atomic.Value
	stop      func()
}

func startCalling(t *testing.T, connect func() call) *callers {
	var running sync.WaitGroup
	var stopped atomic.Bool
	var calls atomic.Int64
	c := &callers{stop: func() {
		stopped.Store(true)
		running.Wait()
		t.Logf("%d calls", calls.Load())
	}}
	for i := range c.lastBuild {
		call := connect()
		running.Go(func() {
			for !stopped.Load() {
				ctx, cancel := context.WithTimeout(t.Context(), supervisortest.Patience)
				build, err := call(ctx)
				cancel()
				if err != nil {
					t.Errorf("a call failed: %v", err)
					return
				}
				calls.Add(1)
				c.lastBuild[i].Store(build)
			}
		})
	}
	return c
}

// awaitOtherThan returns the build that answers all clients, once that is not the given one.
func (c *callers) awaitOtherThan(t *testing.T, old string) (build string) {
	supervisortest.Eventually(t, "another build answers", func() bool {
		build, _ = c.lastBuild[0].Load().(string)
		return build != "" && build != old && c.lastBuild[1].Load() == build
	})
	return build
}

// grpcClient makes a call that succeeds, one that the server refuses, and one with a stream in each direction.
func grpcClient(t *testing.T, address string) call {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	health := grpc_health_v1.NewHealthClient(conn)
	return func(ctx context.Context) (string, error) {
		var header metadata.MD
		if _, err := health.Check(ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.Header(&header)); err != nil {
			return "", err
		}
		if _, err := health.Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: "none"}); status.Code(err) != codes.NotFound {
			return "", fmt.Errorf("a check of an unknown service gave %v", err)
		}
		return strings.Join(header["build"], ""), converse(ctx, reflection.NewServerReflectionClient(conn))
	}
}

func converse(ctx context.Context, client reflection.ServerReflectionClient) error {
	stream, err := client.ServerReflectionInfo(ctx)
	if err != nil {
		return err
	}
	list := &reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}
	for range 2 {
		if err := stream.Send(list); err != nil {
			return err
		}
		if _, err := stream.Recv(); err != nil {
			return err
		}
	}
	// An empty request makes the server end the stream, while the client's side of it is still open.
	if err := stream.Send(&reflection.ServerReflectionRequest{}); err != nil {
		return err
	}
	if _, err := stream.Recv(); status.Code(err) != codes.InvalidArgument {
		return fmt.Errorf("the stream ended with %v", err)
	}
	return nil
}

func h2cClient(t *testing.T, address string) call {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return func(ctx context.Context) (string, error) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address, strings.NewReader("!"))
		response, err := transport.RoundTrip(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		build, ok := strings.CutPrefix(string(body), "HTTP/2.0 ")
		if !ok {
			return "", fmt.Errorf("got %s %q", response.Status, body)
		}
		return build, err
	}
}

// websocketClient expects an echo of each message, and connects again only when it is asked to.
func websocketClient(t *testing.T, address string) call {
	var conn *websocket.Conn
	return func(ctx context.Context) (build string, err error) {
		if conn == nil {
			if conn, _, err = websocket.Dial(ctx, "ws://"+address, nil); err != nil {
				return "", err
			}
			opened := conn
			t.Cleanup(func() { opened.CloseNow() })
		}
		if err := conn.Write(ctx, websocket.MessageText, []byte("hello")); err != nil {
			return "", err
		}
		_, answer, err := conn.Read(ctx)
		if string(answer) == "reconnect" {
			_, answer, err = conn.Read(ctx)
			conn.CloseNow()
			conn = nil
		}
		build, ok := strings.CutSuffix(string(answer), " hello")
		if !ok {
			return "", errors.Join(err, fmt.Errorf("got %q", answer))
		}
		return build, nil
	}
}
