package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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
	if name == "manifest" {
		p.first()
	}
	return p.Place.(archive.SharedPlace).PutNew(ctx, name, data)
}

// withTwoBackups returns a client of a cluster that has the backups slow and quick.
func withTwoBackups(t *testing.T) *tern.Client {
	ctx := t.Context()
	c, err := tern.Connect(ctx, clustertest.Start(t, clustertest.Options{Servers: 1}).Seeds()...)
	testkit.Check(t, err)
	t.Cleanup(c.Close)
	for _, name := range []string{"slow", "quick"} {
		testkit.Check(t, c.CreateTable(ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}))
		_, err := c.CreateBackup(ctx, name, name, time.Time{})
		testkit.Check(t, err)
	}
	return c
}

func TestBugOnlyOneOfTwoBackupsGetsAPlace(t *testing.T) {
	ctx, c := t.Context(), withTwoBackups(t)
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

// interrupted is a place where something happens before each write.
type interrupted struct {
	archive.SharedPlace
	before func()
}

func (p interrupted) Put(ctx context.Context, name string, data []byte) error {
	p.before()
	return p.SharedPlace.Put(ctx, name, data)
}

func (p interrupted) PutNew(ctx context.Context, name string, data []byte) error {
	p.before()
	return p.SharedPlace.PutNew(ctx, name, data)
}

// A whole other copy comes before each write in turn.
func TestBugAtMostOneBackupGetsABucketWithoutConditionalWrites(t *testing.T) {
	ctx, c, bucket := t.Context(), withTwoBackups(t), s3test.Start(t)
	for turn := 1; ; turn++ {
		place, err := openPlace(fmt.Sprint(bucket.URL, "/", turn))
		testkit.Check(t, err)
		place = unconditional{place}
		var quick error
		writes := 0
		slow := c.CopyOut(ctx, "slow", &tern.Copy{Workers: 1, Place: interrupted{place, func() {
			if writes++; writes == turn {
				quick = c.CopyOut(ctx, "quick", &tern.Copy{Place: place})
			}
		}}})
		if writes < turn {
			testkit.Check(t, slow)
			return
		}
		if !errors.Is(slow, tern.ErrExists) && !errors.Is(quick, tern.ErrExists) {
			t.Fatalf("at write %d, the copies ended with %v and %v", turn, slow, quick)
		}
		for backup, first := range map[string]error{"slow": slow, "quick": quick} {
			if again := c.CopyOut(ctx, backup, &tern.Copy{Place: place}); (again == nil) != (first == nil) {
				t.Fatalf("at write %d, %s ended with %v, and then with %v", turn, backup, first, again)
			}
		}
	}
}

// unconditional is a bucket that ignores If-None-Match.
type unconditional struct{ archive.Place }

func (p unconditional) PutNew(ctx context.Context, name string, data []byte) error {
	return p.Put(ctx, name, data)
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
