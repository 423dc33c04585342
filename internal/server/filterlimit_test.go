package server

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/filter"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/testkit"
	"github.com/terntables/tern/internal/wire"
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
