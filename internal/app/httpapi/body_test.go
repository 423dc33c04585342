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

// receiveAtOnce reads a body that comes with no pause. The call keeps its room.
func receiveAtOnce(c *call, b bodies, token *access.Token, size int) error {
	ctx := access.WithCaller(c.ctx, access.Caller{Token: token})
	_, err := b.read(c, httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(strings.Repeat("v", size))), maxBodyBytes)
	return err
}

func TestBugSlowUploadsBlockAllOthers(t *testing.T) {
	for _, test := range []struct{ bytesPerS, other int }{{15_000, 1_000_000}, {15_000, maxBodyBytes}, {128 << 10, 1_000_000}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			b := newBodies()
			var uploads sync.WaitGroup
			for range 3 {
				c := newCall(ctx)
				uploads.Go(func() { _ = receiveLargest(c, b, nil, slowBody{c.ctx, test.bytesPerS / 10, time.Second / 10}) })
			}
			time.Sleep(10 * time.Second)
			if err := receiveAtOnce(newCall(ctx), b, nil, test.other); err != nil || ctx.Err() != nil {
				t.Errorf("%+v: the other body waited for 10 s, or got %v", test, err)
			}
			uploads.Wait()
		})
	}
}

func TestBugALimitedTokenEvictsItsOwnWrite(t *testing.T) {
	token := &access.Token{Name: "limited", Grants: access.Grants{RowsPerSecond: 10}}
	for _, size := range []int{1_000_000, 2_800_000} {
		synctest.Test(t, func(t *testing.T) {
			b, silent := newBodies(), newCall(t.Context())
			var writes sync.WaitGroup
			writes.Go(func() {
				body := io.MultiReader(strings.NewReader(strings.Repeat("v", 2*smallBytes)), slowBody{silent.ctx, 1, time.Hour})
				if err := receiveLargest(silent, b, token, body); !errors.Is(err, errMadeWay) {
					t.Errorf("its silent upload got %v", err)
				}
			})
			synctest.Wait()
			for _, size := range []int{size, size, size, size, size, size, maxBodyBytes} {
				writes.Go(func() {
					c := newCall(t.Context())
					defer c.end()
					err := receiveAtOnce(c, b, token, size)
					if time.Sleep(10 * time.Second); err != nil || c.ctx.Err() != nil {
						t.Errorf("a write of %d bytes that waits out the limit got %v, %v", size, err, context.Cause(c.ctx))
					}
				})
			}
			writes.Wait()
		})
	}
}

// B472. Each takes four minutes, and three fit.
func TestBugSlowUploadsThatAreRetriedAllFinish(t *testing.T) { retrySlowUploads(t, nil, 5) }

// They finish one after another.
func TestALimitedTokensSlowUploadsThatAreRetriedAllFinish(t *testing.T) {
	retrySlowUploads(t, &access.Token{Name: "limited", Grants: access.Grants{RowsPerSecond: 10}}, 3)
}

func retrySlowUploads(t *testing.T, token *access.Token, count int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
		defer cancel()
		b := newBodies()
		var uploads sync.WaitGroup
		for range count {
			uploads.Go(func() {
				err := error(errMadeWay)
				for ; errors.Is(err, errMadeWay); time.Sleep(time.Second) {
					c := newCall(ctx)
					err = receiveLargest(c, b, token, slowBody{c.ctx, 35_000, time.Second / 2})
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		uploads.Wait()
	})
}

// B583. The token has room for one large body at a time.
func TestBugASlowUploadHoldsUpItsTokensOtherWrites(t *testing.T) {
	token := &access.Token{Name: "limited", Grants: access.Grants{RowsPerSecond: 10}}
	for _, slow := range []int{1, 2, 5} {
		for _, size := range []int{5_000_000, maxBodyBytes} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				b := newBodies()
				var uploads sync.WaitGroup
				for range slow {
					c := newCall(ctx)
					body := io.MultiReader(strings.NewReader(strings.Repeat("v", 2*smallBytes)), slowBody{c.ctx, 500, time.Second / 2})
					uploads.Go(func() { _ = receiveLargest(c, b, token, body) })
				}
				time.Sleep(time.Second)
				c := newCall(ctx)
				if err := receiveAtOnce(c, b, token, size); err != nil || ctx.Err() != nil {
					t.Errorf("beside %d slow uploads, a body of %d bytes waited for a minute, or got %v", slow, size, err)
				}
				c.end()
				cancel()
				uploads.Wait()
				testkit.Equal(t, "the tokens that are remembered", len(b.large.byToken), 0)
			})
		}
	}
}
