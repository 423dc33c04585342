package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc/access"
)

// slowBody yields so many bytes after each pause.
type slowBody struct {
	ctx   context.Context
	bytes int
	pause time.Duration
}

func (b slowBody) Read(p []byte) (int, error) {
	select {
	case <-time.After(b.pause):
		return min(len(p), b.bytes), nil
	case <-b.ctx.Done():
		return 0, b.ctx.Err()
	}
}

// receiveLargest reads a body of the largest size, and ends the call.
func receiveLargest(c *call, b bodies, token *access.Token, body io.Reader) error {
	defer c.end()
	r := httptest.NewRequestWithContext(access.WithCaller(c.ctx, access.Caller{Token: token}), http.MethodPost, "/", io.LimitReader(body, maxBodyBytes))
	r.ContentLength = maxBodyBytes
	_, err := b.read(c, httptest.NewRecorder(), r, maxBodyBytes)
	return err
}

// B283. Each takes over two minutes, and some wait for as long.
func TestOnlyAnUploadThatBringsNothingMakesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBodies()
		var uploads sync.WaitGroup
		for _, pause := range []time.Duration{time.Hour, time.Second, time.Second, time.Second, time.Second} {
			uploads.Go(func() {
				c := newCall(t.Context())
				err := receiveLargest(c, b, nil, io.MultiReader(strings.NewReader(strings.Repeat("v", 2*smallBytes)), slowBody{c.ctx, 128 << 10, pause}))
				if want := map[time.Duration]error{time.Hour: errMadeWay}[pause]; !errors.Is(err, want) {
					t.Errorf("an upload with pauses of %v got %v", pause, err)
				}
			})
			synctest.Wait()
		}
		uploads.Wait()
	})
}

func TestBugOneTokenHoldsAllTheRoomForBodies(t *testing.T) {
	for _, rowsPerSecond := range []int64{0, 10} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			b, greedy := newBodies(), &access.Token{Name: "greedy", Grants: access.Grants{RowsPerSecond: rowsPerSecond}}
			var uploads sync.WaitGroup
			for range 20 {
				uploads.Go(func() { _ = receiveLargest(newCall(ctx), b, greedy, slowBody{ctx, 1, time.Second}) })
			}
			synctest.Wait()
			time.AfterFunc(time.Second, cancel)
			testkit.Check(t, receiveLargest(newCall(ctx), b, &access.Token{Name: "other"}, strings.NewReader(strings.Repeat("v", maxBodyBytes))))
			uploads.Wait()
			testkit.Equal(t, "the tokens that are remembered", len(b.large.byToken), 0)
		})
	}
}
