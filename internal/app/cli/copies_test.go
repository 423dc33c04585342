package cli

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client/archive"
	"github.com/terntables/tern/internal/storage/s3/s3test"
	"github.com/terntables/tern/test/clustertest"
)

// overtaken is a place where something happens just before the manifest is written.
type overtaken struct {
	archive.Place
	first func()
}

func (p overtaken) Put(ctx context.Context, name string, data []byte) error {
	if name == "manifest" {
		p.first()
	}
	return p.Place.Put(ctx, name, data)
}

func (p overtaken) PutNew(ctx context.Context, name string, data []byte) error {
	p.first()
	return p.Place.(archive.SharedPlace).PutNew(ctx, name, data)
}

func TestBugOnlyOneOfTwoBackupsGetsAPlace(t *testing.T) {
	ctx := t.Context()
	c, err := tern.Connect(ctx, clustertest.Start(t, clustertest.Options{Servers: 1}).Seeds()...)
	testkit.Check(t, err)
	defer c.Close()
	for _, name := range []string{"slow", "quick"} {
		testkit.Check(t, c.CreateTable(ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}))
		_, err := c.CreateBackup(ctx, name, name, time.Time{})
		testkit.Check(t, err)
	}
	for _, where := range []string{t.TempDir(), s3test.Start(t).URL} {
		place, err := openPlace(where)
		testkit.Check(t, err)
		overtake := sync.OnceFunc(func() { testkit.Check(t, c.CopyOut(ctx, "quick", &tern.Copy{Place: place})) })
		if err := c.CopyOut(ctx, "slow", &tern.Copy{Place: overtaken{place, overtake}}); !errors.Is(err, tern.ErrExists) {
			t.Errorf("the second copy to %s ended with %v", where, err)
		}
		testkit.Check(t, c.CopyOut(ctx, "quick", &tern.Copy{Place: place}))
	}
}

func TestBugWritersOfOnePieceDoNotSpoilEachOther(t *testing.T) {
	place, piece := folderPlace(t.TempDir()), bytes.Repeat([]byte("piece"), 100_000)
	testkit.Check(t, parallel.Times(t.Context(), 8, 64, func(ctx context.Context, _ int) error {
		if err := place.Put(ctx, "piece", piece); err != nil {
			return err
		}
		if found, err := place.Get(ctx, "piece", len(piece)); !bytes.Equal(found, piece) {
			t.Errorf("the piece has %d bytes: %v", len(found), err)
		}
		return nil
	}))
}
