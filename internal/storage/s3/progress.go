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
	moved    atomic.Int64             // So long after began.
	answered atomic.Bool              // The bytes of an object have begun to arrive.
	bytes    atomic.Int64             // Of both bodies, since the request was last sent.
	whole    atomic.Pointer[progress] // That of the race which this request leads, if any.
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

func (p *progress) note(bytes int) {
	p.moved.Store(int64(time.Since(p.began)))
	p.bytes.Add(int64(bytes))
	if whole := p.whole.Load(); whole != nil {
		whole.answered.Store(p.answered.Load())
		whole.note(bytes)
	}
}

func (p *progress) silence() time.Duration {
	return time.Since(p.began) - time.Duration(p.moved.Load())
}

// notingProgress is the transport of watched requests.
type notingProgress struct{ http.RoundTripper }

func (t notingProgress) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, p := watched(request.Context())
	p.bytes.Store(0)
	if request.ContentLength > 0 {
		request = request.WithContext(ctx)
		request.Body = watchedBody{request.Body, p}
	}
	answer, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		p.answered.Store(answer.StatusCode == http.StatusPartialContent)
		p.note(0)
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
		b.progress.note(n)
	}
	return n, err
}
