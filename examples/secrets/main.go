// Secrets is a web server that signs the path of each request, for clients that show one of its API keys. It reads one
// secret from a variable and one from a file, as ordinary programs do.
package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"
)

const minKeyBytes = 16

func main() {
	signingKey := os.Getenv("SIGNING_KEY")
	if len(signingKey) < minKeyBytes {
		// Programs do make this mistake. Fleetwave writes "[secret]" in place of the value.
		log.Fatalf("the signing key %q is too short", signingKey)
	}
	file, err := os.ReadFile(os.Getenv("API_KEYS_FILE"))
	if err != nil {
		log.Fatal(err)
	}
	apiKeys := strings.Fields(string(file))

	http.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		isGiven := func(key string) bool { return hmac.Equal([]byte(key), []byte(r.Header.Get("X-Api-Key"))) }
		if !slices.ContainsFunc(apiKeys, isGiven) {
			http.Error(w, "unknown key", http.StatusForbidden)
			return
		}
		signature := hmac.New(sha256.New, []byte(signingKey))
		signature.Write([]byte(r.URL.Path))
		fmt.Fprintf(w, "%x", signature.Sum(nil))
	})
	log.Fatal(http.ListenAndServe("127.0.0.1:"+os.Getenv("PORT"), nil))
}
