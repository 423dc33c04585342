package clustertest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/rpc/access"
)

// B1129. A bridge writes to a companion in every round, and so stopped with the bucket though its table did not.
func TestBugTheCompanionsOfATieredTableAreInTheBucket(t *testing.T) {
	r, _ := startWithBucket(t)
	c := r.catalog()
	inBucket := func(table string) bool {
		return slices.ContainsFunc(r.rows(c, table)[0].Contents.Slices, func(s tablet.Slice) bool { return s.InBucket() })
	}
	fill := func(name string) {
		table := r.client.Table(name)
		for i := range 2 {
			r.must(table.Apply(r.ctx, key(i), tern.Put("f", nil, 1000, nil)))
			r.must(r.client.Flush(r.ctx, name))
		}
		r.must(r.client.Compact(r.ctx, name))
	}
	const early, late = "t" + access.SessionsSuffix, "t" + access.OffsetsSuffix
	r.create(early)
	if fill(early); !inBucket(early) {
		t.Fatal("the companion of a table that is not tiered is not in the bucket")
	}
	r.must(r.client.AlterTable(r.ctx, "t", tern.SetRule("f", tern.Rule{MaxAge: 1000 * time.Hour}), tern.SetTierAfter(time.Hour)))
	r.create(late)
	if fill(late); inBucket(late) {
		t.Error("a new companion of a tiered table has a file in the bucket")
	}
	r.eventually(func() error {
		if inBucket(early) {
			return fmt.Errorf("table %s has stayed in the bucket", early)
		}
		return nil
	})
	if n := r.count(r.client.Table(early)); n != 2 {
		t.Errorf("%d of its 2 rows have come back", n)
	}
}
