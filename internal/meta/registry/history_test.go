package registry

import (
	"testing"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/timeline"
)

// B372. A node votes again at each start.
func TestBugANodesRestartUndoesForgetDisk(t *testing.T) {
	type vote = timeline.Vote
	for name, c := range map[string]struct{ earlier, cast, want vote }{
		"the same empty folder": {vote{Disk: "A", Excused: true, Meant: true}, vote{Disk: "A", Empty: true}, vote{Disk: "A", Excused: true, Meant: true}},
		"the same used folder":  {vote{Disk: "A", Meant: true, RanOn: true}, vote{Disk: "A"}, vote{Disk: "A", Meant: true}},
		"another folder":        {vote{Disk: "A", Excused: true, Meant: true}, vote{Disk: "B", Empty: true}, vote{Disk: "B", Empty: true}},
		"a node given up":       {vote{Disk: "A", Excused: true}, vote{Disk: "A"}, vote{Disk: "A"}},
	} {
		ctx, store := t.Context(), memkv.New()
		r := New(store)
		check(r.Found(ctx, "CLUSTER"))
		on := must(r.Identity(ctx))
		c.earlier.Node, c.cast.Node, c.want.Node = "a", "a", "a"
		check(r.PutVote(ctx, on, c.earlier))
		check(r.PutVote(ctx, on, c.cast))
		if got, _, err := keyspace.Get[vote](ctx, store, keyspace.VotesPrefix+"a"); err != nil || got != c.want {
			t.Errorf("%s: the vote is %+v (%v), and should be %+v", name, got, err, c.want)
		}
	}
}
