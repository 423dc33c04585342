package registry

import (
	"fmt"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestBugARepeatedFoundingGetsItsOwnPointOrFails(t *testing.T) {
	ctx, r := t.Context(), New(memkv.New())
	found := func(point string, names ...string) error {
		from := &Restoring{Source: Source{Volume: ids.FirstOffsite, URL: "s3://far/copy", Original: point}}
		return r.FoundAs(ctx, "CLUSTER", Founding{NeedsStores: true, Instances: wire.Instances{Names: names}, Restoring: from})
	}
	check(found("older"))
	check(found("newer"))
	check(found("newer", "fleet"))
	proposed := must(r.Identity(ctx))
	check(found("newer", "fleet"))
	testkit.Equal(t, "the timeline after the same order", must(r.Identity(ctx)).Current, proposed.Current)
	if err := r.Found(ctx, "CLUSTER"); !errs.Is(err, errs.Precondition) {
		t.Errorf("a founding that forgets the restore gives %v", err)
	}

	confirmed := proposed.History
	confirmed.State = timeline.Confirmed
	check(r.ReplaceHistory(ctx, proposed, confirmed))
	if err := found("newest", "fleet"); !errs.Is(err, errs.Precondition) {
		t.Errorf("a founding that comes too late gives %v", err)
	}
	testkit.Equal(t, "the point and the names", fmt.Sprint(must(r.Source(ctx, ids.FirstOffsite)).Original, must(r.Instances(ctx)).Names), "newer[fleet]")
}
