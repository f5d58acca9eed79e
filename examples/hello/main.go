// Hello is an ordinary web server that knows nothing of Fleetwave: it listens on $PORT, and finishes its requests when
// it is told to stop.
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"syscall"
)

const greeting = "Hello"

func main() {
	http.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "%s from %s\n", greeting, os.Getenv("FLEETWAVE_HOST"))
	})
	http.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})

	stopping, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	server := &http.Server{Addr: "127.0.0.1:" + os.Getenv("PORT")}
	go func() {
		log.Printf("listening on %s", server.Addr)
		if err := server.ListenAndServe(); err != http.ErrServerClosed {
			log.Fatal(err)
		}
	}()
	<-stopping.Done()
	server.Shutdown(context.Background())
}
