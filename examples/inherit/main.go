// Inherit is a web server that takes its socket from Fleetwave, as it would from systemd, so that nothing stands between
// it and its clients.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"sync"
	"syscall"
)

func main() {
	if os.Getenv("LISTEN_FDS") != "1" {
		log.Fatal("no socket was passed: the service file must say `front: inherit`")
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		log.Fatal(err)
	}
	stopping, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	context.AfterFunc(stopping, func() { listener.Close() })

	var open sync.WaitGroup
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if stopping.Err() != nil {
				w.Header().Set("Connection", "close")
			}
			fmt.Fprintf(w, "Build %.12s on %s\n", os.Getenv("FLEETWAVE_BUILD"), os.Getenv("FLEETWAVE_HOST"))
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				open.Add(1)
			case http.StateClosed:
				open.Done()
			}
		},
	}
	if err := sayReady(); err != nil {
		log.Fatal(err)
	}
	if err := server.Serve(listener); stopping.Err() == nil {
		log.Fatal(err)
	}
	// Server.Shutdown would close idle connections, and with them any request that is just arriving. Here each client
	// is told to leave in its next answer instead, and one that stays silent is cut off when run.drain is over.
	open.Wait()
}

func sayReady() error {
	conn, err := net.Dial("unixgram", os.Getenv("NOTIFY_SOCKET"))
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Write([]byte("READY=1"))
	return err
}
