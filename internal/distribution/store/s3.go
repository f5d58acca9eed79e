package store

import (
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"

	"github.com/fleetwave/fleetwave/internal/support/backoff"
)

// While S3 scales up, it answers a share of all requests with 503. A build takes thousands of requests and waits for the unluckiest,
// so each is tried more often than the SDK would try it, and sooner. See journal/outside-systems.md.
const (
	maxS3Attempts                = 16
	firstS3Pause, longestS3Pause = 100 * time.Millisecond, 2 * time.Second
)

// tuneS3 fits the client of a new bucket to a store's use, if that is on S3. A bucket's URL has no words for these settings.
func tuneS3(bucket *blob.Bucket) {
	var client *s3.Client
	if !bucket.As(&client) {
		return
	}
	*client = *s3.New(client.Options(), func(o *s3.Options) {
		if web, ok := o.HTTPClient.(*awshttp.BuildableClient); ok {
			o.HTTPClient = web.WithTransportOptions(func(t *http.Transport) { t.MaxIdleConnsPerHost = maxRequests })
		}
		o.Retryer = promptRetryer{retry.AddWithMaxAttempts(o.Retryer, maxS3Attempts)}
	})
}

type promptRetryer struct{ aws.Retryer }

func (promptRetryer) RetryDelay(attempt int, _ error) (time.Duration, error) {
	return rand.N(backoff.Doubled(firstS3Pause, attempt-1, longestS3Pause)), nil
}
