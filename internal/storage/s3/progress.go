package s3

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// progress tells when the bytes of a request, or of its answer, last moved. It is safe for concurrent use.
type progress struct {
	began    time.Time
	moved    atomic.Int64 // So long after began.
	answered atomic.Bool  // The bytes of an object have begun to arrive.
}

type progressKey struct{}

// watched returns a context whose requests note their progress, which is the one that it has already, if any.
func watched(ctx context.Context) (context.Context, *progress) {
	if p, ok := ctx.Value(progressKey{}).(*progress); ok {
		return ctx, p
	}
	p := &progress{began: time.Now()}
	return context.WithValue(ctx, progressKey{}, p), p
}

func (p *progress) note() { p.moved.Store(int64(time.Since(p.began))) }

func (p *progress) silence() time.Duration {
	return time.Since(p.began) - time.Duration(p.moved.Load())
}

// notingProgress is the transport of watched requests.
type notingProgress struct{ http.RoundTripper }

func (t notingProgress) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, p := watched(request.Context())
	if request.ContentLength > 0 {
		request = request.WithContext(ctx)
		request.Body = watchedBody{request.Body, p}
	}
	answer, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		p.note()
		p.answered.Store(answer.StatusCode == http.StatusPartialContent)
		answer.Body = watchedBody{answer.Body, p}
	}
	return answer, err
}

type watchedBody struct {
	io.ReadCloser
	progress *progress
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.progress.note()
	}
	return n, err
}
