// Command websocket echoes each message, after the name of its build.
//
// No switch can move an open WebSocket to another program. So when this one is told to stop, it asks its clients to
// connect again, and goes on answering each until it has left. No message is lost that way.
package main

import (
	"context"
	"log"
	"net/http"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"github.com/coder/websocket"
)

func main() {
	stopping, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	var clients sync.WaitGroup
	http.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		clients.Add(1)
		defer clients.Done()
		if conn, err := websocket.Accept(w, r, nil); err == nil {
			echo(stopping, conn)
		}
	})
	go func() { log.Fatal(http.ListenAndServe("127.0.0.1:"+os.Getenv("PORT"), nil)) }()
	<-stopping.Done()
	clients.Wait()
}

func echo(stopping context.Context, conn *websocket.Conn) {
	ctx := context.Background()
	defer conn.CloseNow()
	defer context.AfterFunc(stopping, func() { _ = conn.Write(ctx, websocket.MessageText, []byte("reconnect")) })()
	for {
		kind, message, err := conn.Read(ctx)
		if err != nil || conn.Write(ctx, kind, append([]byte(os.Getenv("FLEETWAVE_BUILD")+" "), message...)) != nil {
			return
		}
	}
}
