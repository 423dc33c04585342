package s3_test

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3"
)

// trickle takes a request, and gives its answer, at 10 kB a second. It stores nothing.
func trickle(ctx context.Context, w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
	to, from := io.Discard, io.Reader(r.Body)
	if r.Method == http.MethodGet {
		answer := httptest.NewRecorder()
		pass(answer)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		to, from = w, answer.Body
	}
	for onlyError(io.CopyN(to, from, 1000)) == nil && backoff.Sleep(ctx, 100*time.Millisecond) == nil {
		if f, ok := to.(http.Flusher); ok {
			f.Flush()
		}
	}
}

func TestBugOneSlowConnectionHoldsUpNoRequest(t *testing.T) {
	t.Parallel()
	data := noise(1 << 20)
	uploading := func(data []byte) func(context.Context, *s3.Bucket) error {
		return func(ctx context.Context, b *s3.Bucket) error {
			u := b.Upload(ctx, "o")
			defer u.Close()
			if _, err := u.Write(data); err != nil {
				return err
			}
			return u.Finish()
		}
	}
	for name, request := range map[string]func(context.Context, *s3.Bucket) error{
		"put":    func(ctx context.Context, b *s3.Bucket) error { return b.Put(ctx, "o", data) },
		"upload": uploading(data),
		"parts":  uploading(noise(9 << 20)),
		"read": func(ctx context.Context, b *s3.Bucket) error {
			return b.ReadAt(ctx, "o", 0, make([]byte, len(data)), is(data))
		},
	} {
		t.Run(name, func(t *testing.T) {
			server, b := start(t)
			testkit.Check(t, b.Put(t.Context(), "o", data))
			var taken atomic.Bool
			server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
				if r.Method == http.MethodPost || !strings.HasSuffix(r.URL.Path, "/o") || taken.Swap(true) {
					pass(w)
				} else {
					trickle(t.Context(), w, r, pass)
				}
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			testkit.Check(t, request(ctx, b))
		})
	}
}
