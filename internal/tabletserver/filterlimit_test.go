package tabletserver

import (
	"bytes"
	"context"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// B87: this one would take many minutes.
func TestBugAReadsFilterWorksWithoutEnd(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	row := &oneCell{value: bytes.Repeat([]byte("a"), 1<<20)}
	f, err := compileLimited(ctx, &filter.Tree{Op: filter.ValueRegex, Text: []byte(strings.Repeat("(?:.*a){1000}", 15) + "b")}, 0)
	testkit.Check(t, err)
	defer f.stop()
	err = f.stream(row, new(wire.ReadRequest), keys.Range{}, nil, func(*wire.Chunk) error { return nil })
	if !errs.Is(err, errs.Precondition) {
		t.Errorf("it ended with %v", err)
	}
}

func TestSlowStorageAndSlowCallersAreNotTheFiltersFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		row, chunks := &oneCell{bytes.Repeat([]byte("a"), 1<<20), 2 * filterGrace}, 0
		f, err := compileLimited(t.Context(), &filter.Tree{Op: filter.PassAll}, filterGrace)
		testkit.Check(t, err)
		defer f.stop()
		err = f.stream(row, new(wire.ReadRequest), keys.Range{}, nil, func(*wire.Chunk) error {
			chunks++
			time.Sleep(2 * filterGrace)
			return nil
		})
		if err != nil || chunks == 0 || f.ctx.Err() != nil {
			t.Errorf("after %d chunks: %v, %v", chunks, err, context.Cause(f.ctx))
		}
	})
}

// B87: a server runs 256 reads at once, however few cores it has. Each of these has had a core for only half of its time.
func TestBugFiltersThatShareTheCoresFailForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perCore = 4
		filters := make([]*limitedFilter, perCore*runtime.GOMAXPROCS(0))
		for i := range filters {
			var err error
			filters[i], err = compileLimited(t.Context(), &filter.Tree{Op: filter.PassAll}, filterGrace)
			testkit.Check(t, err)
			defer filters[i].stop()
			filters[i].working.Store(true)
		}
		time.Sleep(perCore * filterGrace / 2)
		for _, f := range filters {
			if f.ctx.Err() != nil {
				t.Fatal(context.Cause(f.ctx))
			}
		}
		// Those that have ended, or wait for storage, take no core.
		for i, f := range filters[1:] {
			if i%2 == 0 {
				f.stop()
			} else {
				f.working.Store(false)
			}
		}
		time.Sleep(filterGrace/2 + time.Second)
		if filters[0].ctx.Err() == nil {
			t.Error("a filter that is left alone has more than its time")
		}
	})
}
